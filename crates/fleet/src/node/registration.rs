//! Keeps a node's keys in the store, under one lease, and its trace under none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tailcut_core::frontend::Suspect;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::contact::{Contact, Standing};
use super::follower::State;
use crate::absent::Trace;
use crate::backoff::{Backoff, jittered};
use crate::process::Process;
use crate::store::{Lease, Section, Store};
use crate::{Findings, Member, Report};

/// Leases only tidy up after the dead. Stalls are noticed from traffic, a thousand times sooner.
const LEASE: Duration = Duration::from_secs(12);
const RENEW_EVERY: Duration = Duration::from_secs(4);
const RETRACE_EVERY: Duration = Duration::from_secs(600);

/// A lease, and what is known to be stored under it.
struct Registration {
    lease: Lease,
    renew_at: Instant,
    written: BTreeMap<Section, String>,
    /// When the [`Trace`] is next to be written.
    trace_at: Instant,
    /// What it is to say of [them](Trace::has_older_servers).
    has_older_servers: bool,
}

impl Registration {
    fn forget_writes(&mut self) {
        self.written.values_mut().for_each(String::clear);
    }

    /// A node that says goodbye takes its trace with it.
    async fn leave_trace(&mut self, store: &dyn Store, me: &Member) -> Result<()> {
        let lease = if me.leaving { self.lease } else { Lease::NONE };
        let (process, has_older_servers) = (Some(Process::ours()), self.has_older_servers);
        let trace =
            Trace { last_seen: me.clone(), process, nonce: rand::random(), has_older_servers };
        store
            .put(Section::Reports, &Trace::key_of(me), &serde_json::to_string(&trace)?, lease)
            .await?;
        self.trace_at = Instant::now() + jittered(RETRACE_EVERY);
        Ok(())
    }

    /// A lease outlives its keys if they are deleted, or if the process that had our name before
    /// says its goodbye after our hello. And a member of etcd that was paused may carry out an old
    /// write of ours after a newer one. A key that a living namesake holds is left to it.
    async fn find_lost_keys(&mut self, store: &dyn Store, me: &Member) -> Result<()> {
        for (&section, written) in &mut self.written {
            let stored = read(store, section, me).await?;
            let is_void = |it: Member| it.leaving || it.address == me.address;
            if stored.is_none_or(|json| json != *written && member_in(&json).is_some_and(is_void)) {
                written.clear();
                self.trace_at = Instant::now();
            }
        }
        Ok(())
    }
}

async fn read(store: &dyn Store, section: Section, me: &Member) -> Result<Option<String>> {
    Ok(store.list_some(section, &me.key(), 1).await?.remove(&me.key()))
}

/// A report has all of a member's fields too.
fn member_in(json: &str) -> Option<Member> {
    serde_json::from_str(json).ok()
}

/// Whether another process has taken our name, so that our goodbye would pass for its own.
async fn is_replaced(store: &dyn Store, me: &Member) -> Result<bool> {
    let holder = read(store, Section::Members, me).await?.and_then(|json| member_in(&json));
    Ok(holder.is_some_and(|holder| holder.address != me.address))
}

/// Whether the trace of our name is another node's. That one may be cut off and serve on, and we do
/// not take its place until we have joined.
async fn is_traced_elsewhere(store: &dyn Store, me: &Member) -> Result<bool> {
    let key = Trace::key_of(me);
    let stored = store.list_some(Section::Reports, &key, 1).await?.remove(&key);
    let trace = stored.and_then(|json| serde_json::from_str::<Trace>(&json).ok());
    Ok(trace.is_some_and(|Trace { last_seen, process, .. }| {
        let is_distant = process.is_some_and(|it| it.is_on_another_host_than(&Process::ours()));
        !last_seen.leaving && (is_distant || last_seen.address != me.address)
    }))
}

/// All that a node's keys are made of.
pub struct News {
    pub states: watch::Receiver<State>,
    pub contact: watch::Receiver<Contact>,
    pub findings: watch::Receiver<Findings>,
    pub suspects: watch::Receiver<Vec<Suspect>>,
    pub is_leaving: watch::Receiver<bool>,
    pub has_older_servers: watch::Receiver<bool>,
}

pub async fn keep(store: Arc<dyn Store>, news: News, standing: watch::Sender<Standing>) {
    let News {
        mut states,
        mut contact,
        mut findings,
        mut suspects,
        mut is_leaving,
        mut has_older_servers,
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
        let has_older = *has_older_servers.borrow_and_update();
        let renew_at = match write(&*store, &mut registration, &report, &suspected, has_older).await
        {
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
            Ok(()) = has_older_servers.changed() => {}
        }
    }
}

/// Brings the store up to date, and says when the lease is next due.
async fn write(
    store: &dyn Store,
    registration: &mut Option<Registration>,
    report: &Report,
    suspects: &[Suspect],
    has_older_servers: bool,
) -> Result<Instant> {
    let next_renewal = || Instant::now() + jittered(RENEW_EVERY);
    if report.member.leaving && is_replaced(store, &report.member).await? {
        return Ok(next_renewal());
    }
    if let Some(held) = registration.as_mut().filter(|held| held.renew_at <= Instant::now()) {
        if store.renew(held.lease).await? {
            held.renew_at = next_renewal();
            held.find_lost_keys(store, &report.member).await?;
        } else {
            tracing::warn!("this node's lease expired; registering again");
            *registration = None;
        }
    }
    let held = match registration {
        Some(held) => held,
        None => {
            let (lease, written) = (store.grant(LEASE).await?, BTreeMap::new());
            let (renew_at, trace_at) = (next_renewal(), Instant::now());
            registration.insert(Registration {
                lease,
                renew_at,
                written,
                trace_at,
                has_older_servers,
            })
        }
    };
    if std::mem::replace(&mut held.has_older_servers, has_older_servers) != has_older_servers {
        held.trace_at = Instant::now();
    }

    // The report is there from the start, so that `status` can say why a node has not joined. A
    // frontend that has never had a suspect writes no key, for every other one to hear of.
    let has_had_suspects = !suspects.is_empty() || held.written.contains_key(&Section::Suspects);
    for (section, is_due, value) in [
        (Section::Reports, true, serde_json::to_string(report)?),
        (Section::Members, !report.joining, serde_json::to_string(&report.member)?),
        (Section::Suspects, has_had_suspects, serde_json::to_string(suspects)?),
    ] {
        if is_due && held.written.get(&section) != Some(&value) {
            // A write that fails may still have happened.
            held.written.insert(section, String::new());
            store.put(section, &report.member.key(), &value, held.lease).await?;
            held.written.insert(section, value);
            // Whatever lost or changed the one key has done the same to the other.
            if section == Section::Members || report.joining {
                held.trace_at = Instant::now();
            }
        }
    }
    if held.trace_at <= Instant::now()
        && !(report.joining && is_traced_elsewhere(store, &report.member).await?)
    {
        held.leave_trace(store, &report.member).await?;
    }
    Ok(held.renew_at)
}
