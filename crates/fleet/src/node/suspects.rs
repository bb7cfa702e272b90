//! Tells a frontend which inputs and servers the others beware of, and records its failed rechecks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tailcut_core::protocol::RecheckId;
use tokio::sync::watch;

use super::Host;
use crate::Member;
use crate::fences::{self, FenceList};
use crate::store::{Section, Store};

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// What decides which servers are kept out.
#[derive(Clone, Default, PartialEq)]
pub struct KnownFences {
    pub list: FenceList,
    /// The failures that running frontends know of.
    pub remembered: BTreeSet<RecheckId>,
}

/// The servers that a frontend routes to, and how many of them have a lease.
pub type KnownServers = (Vec<Member>, usize);

/// `known` is `None` until the store has been read.
pub async fn follow(
    store: Arc<dyn Store>,
    own_key: String,
    host: Arc<dyn Host>,
    known: watch::Sender<Option<KnownFences>>,
) {
    let (mut changes, mut failed) = (store.watch(Section::Suspects), host.failed_rechecks());
    let (mut list, mut was_damaged) = (FenceList::default(), false);
    let Ok(()) = changes.changed().await else { return };
    loop {
        let (suspects, stored) = {
            let view = changes.borrow_and_update();
            let others = fences::suspects(&view.entries).filter(|(key, _)| **key != own_key);
            (Vec::from_iter(others.flat_map(|it| it.1)), FenceList::parse(&view.entries))
        };
        let has_told = std::mem::replace(&mut was_damaged, stored.is_err());
        match stored {
            Ok(stored) => list = stored,
            Err(error) if !has_told => tracing::error!("{error:#}"),
            Err(_) => {}
        }
        let mut remembered = BTreeSet::from_iter(failed.borrow_and_update().iter().map(|it| it.id));
        remembered.extend(suspects.iter().filter_map(|it| it.failed_recheck));
        host.set_suspects(suspects);
        let now = Some(KnownFences { list: list.clone(), remembered });
        if *known.borrow() != now {
            known.send_replace(now);
        }
        tokio::select! {
            Ok(()) = changes.changed() => {}
            Ok(()) = failed.changed() => {}
            else => return,
        }
    }
}

/// Writes each failure that the store lacks, so it does once the store is back, or has been wiped.
pub async fn record_failures(
    store: Arc<dyn Store>,
    host: Arc<dyn Host>,
    mut known: watch::Receiver<Option<KnownFences>>,
    mut servers: watch::Receiver<KnownServers>,
) {
    let (mut failed, mut has_told) = (host.failed_rechecks(), false);
    loop {
        let failures = failed.borrow_and_update().clone();
        if !failures.is_empty() {
            let stored = known.borrow_and_update().clone().unwrap_or_default().list;
            let (fleet, registered) = servers.borrow_and_update().clone();
            let record = |list: &mut FenceList| {
                failures.iter().for_each(|it| list.record(it, &fleet, registered))
            };
            let mut wanted = stored.clone();
            record(&mut wanted);
            if wanted != stored
                && let Err(error) = FenceList::update(&*store, record).await
            {
                if !std::mem::replace(&mut has_told, true) {
                    tracing::warn!("cannot store a fence yet, and will keep trying: {error:#}");
                }
                tokio::time::sleep(RETRY_AFTER).await;
                continue;
            }
        }
        has_told = false;
        tokio::select! {
            Ok(()) = failed.changed() => {}
            Ok(()) = known.changed() => {}
            Ok(()) = servers.changed() => {}
            else => return,
        }
    }
}
