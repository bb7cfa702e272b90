//! Keeps a node's keys in the store, under one lease.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tailcut_core::frontend::Suspect;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::contact::{Contact, Standing};
use super::follower::State;
use crate::backoff::{Backoff, jittered};
use crate::store::{Lease, Section, Store};
use crate::{Findings, Report};

/// Leases only tidy up after the dead. Stalls are noticed from traffic, a thousand times sooner.
const LEASE: Duration = Duration::from_secs(12);
const RENEW_EVERY: Duration = Duration::from_secs(4);

/// A lease, and what is known to be stored under it.
struct Registration {
    lease: Lease,
    renew_at: Instant,
    renewed: bool,
    member: Option<String>,
    report: Option<String>,
    suspects: Option<String>,
}

impl Registration {
    fn forget_writes(&mut self) {
        (self.member, self.report) = (None, None);
        self.suspects.iter_mut().for_each(String::clear);
    }
}

pub async fn keep(
    store: Arc<dyn Store>,
    mut states: watch::Receiver<State>,
    mut contact: watch::Receiver<Contact>,
    (mut findings, mut suspects): (watch::Receiver<Findings>, watch::Receiver<Vec<Suspect>>),
    mut leaving: watch::Receiver<bool>,
    standing: watch::Sender<Standing>,
) {
    let (mut registration, mut backoff, mut cut_off) = (None, Backoff::default(), false);
    let mut written_after = 0;
    loop {
        let State { mut report, snapshots, .. } = states.borrow_and_update().clone();
        // A restored store may hold our lease, and under it what we wrote long ago.
        if std::mem::replace(&mut written_after, snapshots) != snapshots {
            registration.iter_mut().for_each(Registration::forget_writes);
        }
        report.unreached = *contact.borrow_and_update() == Contact::Overdue;
        report.member.leaving = *leaving.borrow_and_update();
        Findings { withdrawn: report.withdrawn, was_wrong: report.was_wrong } =
            findings.borrow_and_update().clone();
        let suspected = suspects.borrow_and_update().clone();
        let renew_at = match write(&*store, &mut registration, &report, &suspected).await {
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
        } else if !report.joining {
            standing.send_replace(Standing::Joined);
        }
        tokio::select! {
            () = sleep_until(renew_at) => {}
            Ok(()) = states.changed() => {}
            Ok(()) = contact.changed() => {}
            Ok(()) = findings.changed() => {}
            Ok(()) = suspects.changed() => {}
            Ok(()) = leaving.changed() => {}
        }
    }
}

/// Brings the store up to date, and says when the lease is next due.
async fn write(
    store: &dyn Store,
    registration: &mut Option<Registration>,
    report: &Report,
    suspects: &[Suspect],
) -> Result<Instant> {
    let next_renewal = || Instant::now() + jittered(RENEW_EVERY);
    if let Some(held) = registration.as_mut().filter(|held| held.renew_at <= Instant::now()) {
        if store.renew(held.lease).await? {
            held.renew_at = next_renewal();
            // The process that had our name before may have said its goodbye after our hello.
            if !std::mem::replace(&mut held.renewed, true) {
                held.forget_writes();
            }
        } else {
            tracing::warn!("this node's lease expired; registering again");
            *registration = None;
        }
    }
    let held = match registration {
        Some(held) => held,
        None => {
            let lease = store.grant(LEASE).await?;
            let renew_at = next_renewal();
            registration.insert(Registration {
                lease,
                renew_at,
                renewed: false,
                member: None,
                report: None,
                suspects: None,
            })
        }
    };

    // The report is there from the start, so that `status` can say why a node has not joined.
    let member = (!report.joining).then(|| serde_json::to_string(&report.member)).transpose()?;
    let writes = [
        (Section::Reports, &mut held.report, Some(serde_json::to_string(report)?)),
        (Section::Members, &mut held.member, member),
    ];
    for (section, stored, wanted) in writes {
        if let Some(value) = wanted.filter(|wanted| stored.as_ref() != Some(wanted)) {
            *stored = None;
            store.put(section, &report.member.key(), &value, held.lease).await?;
            *stored = Some(value);
        }
    }

    // A frontend that has never had a suspect writes no key, for every other one to hear of.
    let value = serde_json::to_string(suspects)?;
    if held.suspects.as_ref().map_or(!suspects.is_empty(), |stored| *stored != value) {
        // Roles that were set up for release 0.1 forbid this, which must not cost us our place.
        let put = store.put(Section::Suspects, &report.member.key(), &value, held.lease).await;
        if let (Err(error), None) = (&put, &held.suspects) {
            tracing::warn!(
                "cannot warn other frontends of a harmful input: {error:#}; with etcd's roles, let \
                 frontends write `suspects/`, as docs/security.md shows"
            );
        }
        held.suspects = Some(put.map_or(String::new(), |()| value));
    }
    Ok(held.renew_at)
}
