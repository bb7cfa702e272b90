//! The peers that a node hears from though they have lost the store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::LeaseState;

/// A peer without a lease repeats that every few seconds.
const FORGET_AFTER: Duration = Duration::from_secs(120);

/// By process, the last round that it read, and when it told us.
#[derive(Clone, Default)]
pub struct Partners(Arc<Mutex<BTreeMap<String, (u64, Instant)>>>);

impl Partners {
    pub fn note(&self, LeaseState { process, is_held, round }: LeaseState) {
        let mut peers = self.0.lock().unwrap();
        if is_held {
            peers.remove(&process);
        } else if crate::check_name(&process).is_ok() {
            peers.insert(process, (round, Instant::now()));
        }
    }

    /// Those that have missed this `round`. In an outage of the whole store, none has.
    pub(super) fn behind(&self, round: u64) -> BTreeSet<String> {
        let mut peers = self.0.lock().unwrap();
        peers.retain(|_, (_, heard_at)| heard_at.elapsed() < FORGET_AFTER);
        peers.iter().filter(|(_, (read, _))| *read != round).map(|(id, _)| id.clone()).collect()
    }
}
