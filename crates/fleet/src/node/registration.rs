//! Keeps a node's keys in the store, under one lease, and its process's record under none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tailcut_core::frontend::Suspect;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::Partners;
use super::contact::{Contact, Standing};
use super::follower::State;
use crate::backoff::{Backoff, jittered};
use crate::epoch::Bundles;
use crate::processes::trace::Trace;
use crate::processes::{Record, read_round};
use crate::store::{Lease, Section, Store};
use crate::{Findings, Kind, Member, Report};

/// Leases only tidy up after the dead. Stalls are noticed from traffic, a thousand times sooner.
pub const LEASE: Duration = Duration::from_secs(12);
const RENEW_EVERY: Duration = Duration::from_secs(4);
const REWRITE_RECORD_EVERY: Duration = Duration::from_secs(600);

/// What the store is certain to hold of this process.
#[derive(Clone, Default)]
pub struct Registered {
    /// Its report is there until then.
    pub until: Option<Instant>,
    /// The last round of the roll that we read before we found the report there.
    pub round: u64,
    /// Its record has at least these.
    pub bundles: Option<Bundles>,
    /// Its record names these, and theirs were still there once it did.
    pub partners: BTreeSet<String>,
}

impl Registered {
    pub fn covers(&self, bundles: &Bundles) -> bool {
        self.bundles.as_ref().is_some_and(|stored| {
            bundles.iter().all(|(name, all)| stored.get(name).is_some_and(|it| it.is_superset(all)))
        })
    }
}

/// A lease, and what is known to be stored under it.
struct Registration {
    lease: Lease,
    renew_at: Instant,
    written: BTreeMap<Section, String>,
    /// When the [`Record`] is next to be written.
    record_at: Instant,
    /// The partners that it names.
    partners: BTreeSet<String>,
}

impl Registration {
    fn forget_writes(&mut self) {
        self.written.values_mut().for_each(String::clear);
    }

    /// A process that says goodbye takes its record with it.
    async fn write_record(
        &mut self,
        store: &dyn Store,
        record: &Record,
        joined: bool,
    ) -> Result<()> {
        let lease = if record.node.leaving { self.lease } else { Lease::NONE };
        let record = Record { nonce: rand::random(), ..record.clone() };
        let (key, json) = (Record::key_of(&record.node), serde_json::to_string(&record)?);
        store.put(Section::Reports, &key, &json, lease).await?;
        Trace::write(store, &record, joined && !record.node.leaving, lease).await?;
        self.record_at = Instant::now() + jittered(REWRITE_RECORD_EVERY);
        Ok(())
    }

    /// A lease outlives its keys if they are deleted, or if the process that had our name before
    /// says its goodbye after our hello. And a member of etcd that was paused may carry out an old
    /// write of ours after a newer one. A key that a living namesake holds is left to it.
    ///
    /// Says whether our report is there.
    async fn find_lost_keys(&mut self, store: &dyn Store, me: &Member) -> Result<bool> {
        let mut is_listed = false;
        for (&section, written) in &mut self.written {
            let stored = store.get(section, &me.key()).await?;
            let holder = stored.as_deref().and_then(member_in);
            is_listed |=
                section == Section::Reports && holder.is_some_and(|it| it.process == me.process);
            let is_void = |it: Member| it.leaving || it.address == me.address;
            if stored.is_none_or(|json| json != *written && member_in(&json).is_some_and(is_void)) {
                written.clear();
                self.record_at = Instant::now();
            }
        }
        Ok(is_listed)
    }
}

/// A report has all of a member's fields too.
fn member_in(json: &str) -> Option<Member> {
    serde_json::from_str(json).ok()
}

/// Whether another process has taken our name, so that our goodbye would pass for its own.
async fn is_replaced(store: &dyn Store, me: &Member) -> Result<bool> {
    let holder = store.get(Section::Members, &me.key()).await?.and_then(|json| member_in(&json));
    Ok(holder.is_some_and(|holder| holder.address != me.address))
}

/// All that a node's keys are made of.
pub struct News {
    pub states: watch::Receiver<State>,
    pub contact: watch::Receiver<Contact>,
    pub findings: watch::Receiver<Findings>,
    pub suspects: watch::Receiver<Vec<Suspect>>,
    pub is_leaving: watch::Receiver<bool>,
    pub bundles: watch::Receiver<Bundles>,
    pub partners: Partners,
}

pub async fn keep(
    store: Arc<dyn Store>,
    mut record: Record,
    news: News,
    standing: watch::Sender<Standing>,
    registered: watch::Sender<Registered>,
) {
    let News {
        mut states,
        mut contact,
        mut findings,
        mut suspects,
        mut is_leaving,
        mut bundles,
        partners,
    } = news;
    let (mut registration, mut backoff, mut cut_off) = (None, Backoff::default(), false);
    let mut written_after = None;
    loop {
        let State { mut report, read_at, .. } = states.borrow_and_update().clone();
        // A restored store may hold our lease, and under it what we wrote long ago.
        if std::mem::replace(&mut written_after, read_at) != read_at {
            registration.iter_mut().for_each(Registration::forget_writes);
        }
        report.unreached = *contact.borrow_and_update() == Contact::Overdue;
        report.member.leaving = *is_leaving.borrow_and_update();
        report.findings = findings.borrow_and_update().clone();
        let suspected = suspects.borrow_and_update().clone();
        record.node.leaving = report.member.leaving;
        record.bundles = Some(bundles.borrow_and_update().clone());
        record.partners = partners.behind(registered.borrow().round);
        let written = write(&*store, &mut registration, &report, &suspected, &record, &registered);
        let renew_at = match written.await {
            Ok(renew_at) => renew_at,
            Err(error) => {
                if !std::mem::replace(&mut cut_off, true) {
                    tracing::warn!("carrying on without the store until it answers: {error:#}");
                }
                sleep(backoff.next()).await;
                continue;
            }
        };
        if std::mem::take(&mut cut_off) {
            tracing::info!("the store answers again");
        }
        if report.member.leaving {
            // The keys stay until the lease ends, so that even a slow watcher sees them.
            standing.send_replace(Standing::Left);
            return;
        }
        standing.send_replace(if report.joining { Standing::Joining } else { Standing::Joined });
        tokio::select! {
            () = sleep_until(renew_at) => {}
            Ok(()) = states.changed() => {}
            Ok(()) = contact.changed() => {}
            Ok(()) = findings.changed() => {}
            Ok(()) = suspects.changed() => {}
            Ok(()) = is_leaving.changed() => {}
            Ok(()) = bundles.changed() => {}
        }
    }
}

/// Brings the store up to date, and says when the lease is next due.
async fn write(
    store: &dyn Store,
    registration: &mut Option<Registration>,
    report: &Report,
    suspects: &[Suspect],
    record: &Record,
    registered: &watch::Sender<Registered>,
) -> Result<Instant> {
    let (me, next_renewal) = (&report.member, || Instant::now() + jittered(RENEW_EVERY));
    // A write that fails may still have happened.
    registered.send_if_modified(|it| {
        it.bundles.take_if(|it| record.bundles.as_ref() != Some(it)).is_some()
    });
    let confirm = |(began, round): (Instant, u64)| {
        registered.send_modify(|it| (it.until, it.round) = (Some(began + LEASE), round));
    };
    let mut unconfirmed = None;
    if registration.as_ref().is_none_or(|held| held.renew_at <= Instant::now()) {
        unconfirmed = Some((Instant::now(), read_round(store).await?));
    }
    if let Some(held) = registration.as_mut().filter(|_| unconfirmed.is_some()) {
        if store.renew(held.lease).await? {
            held.renew_at = next_renewal();
            if held.find_lost_keys(store, me).await? {
                unconfirmed.into_iter().for_each(confirm);
            }
            unconfirmed = None;
        } else {
            tracing::warn!("this node's lease expired; registering again");
            *registration = None;
        }
    }
    let held = match registration {
        Some(held) => held,
        None => {
            let (lease, written) = (store.grant(LEASE).await?, BTreeMap::new());
            let (renew_at, record_at) = (next_renewal(), Instant::now());
            registration.insert(Registration {
                lease,
                renew_at,
                written,
                record_at,
                partners: [].into(),
            })
        }
    };
    // Whatever has lost or changed our key among the members has done the same to our record.
    let member = serde_json::to_string(me)?;
    let is_stale = !report.joining && held.written.get(&Section::Members) != Some(&member);
    if is_stale
        || me.leaving
        || held.partners != record.partners
        || held.record_at <= Instant::now()
        || registered.borrow().bundles.is_none()
    {
        registered.send_modify(|it| it.partners.retain(|id| record.partners.contains(id)));
        held.record_at = Instant::now();
        held.write_record(store, record, !report.joining).await?;
        registered.send_modify(|it| it.bundles.clone_from(&record.bundles));
        let kind = if me.kind == Kind::Server { Kind::Frontend } else { Kind::Server };
        let new = &record.partners - &registered.borrow().partners;
        for id in new {
            if store.get(Section::Reports, &Record::key(kind, &id)).await?.is_some() {
                registered.send_modify(|it| _ = it.partners.insert(id));
            }
        }
        held.partners.clone_from(&record.partners);
    }
    if me.leaving && is_replaced(store, me).await? {
        return Ok(held.renew_at);
    }

    // The report is there from the start, so that `status` can say why a node has not joined. A
    // frontend that has never had a suspect writes no key, for every other one to hear of.
    let has_had_suspects = !suspects.is_empty() || held.written.contains_key(&Section::Suspects);
    for (section, is_due, value) in [
        (Section::Reports, true, serde_json::to_string(report)?),
        (Section::Members, !report.joining, member),
        (Section::Suspects, has_had_suspects, serde_json::to_string(suspects)?),
    ] {
        if is_due && held.written.get(&section) != Some(&value) {
            // A write that fails may still have happened.
            held.written.insert(section, String::new());
            store.put(section, &report.member.key(), &value, held.lease).await?;
            held.written.insert(section, value);
        }
    }
    unconfirmed.into_iter().for_each(confirm);
    Ok(held.renew_at)
}
