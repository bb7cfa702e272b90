//! What a node learns of the store from the peers on its links.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::sync::Notify;

use crate::records::{LeaseState, Number};
use crate::validation::check_name;

/// A peer without a lease repeats that every few seconds.
const FORGET_AFTER: Duration = Duration::from_secs(120);

#[derive(Clone, Default)]
pub struct Partners {
    /// Those that have lost the store: by process, the last round that it read, and when it told us.
    cut_off: Arc<Mutex<BTreeMap<String, (u64, Instant)>>>,
    /// The latest epoch that any has announced.
    latest: Arc<(Mutex<Number>, Notify)>,
}

impl Partners {
    pub fn note(&self, LeaseState { process, is_held, round, number }: LeaseState) {
        let mut latest = self.latest.0.lock().unwrap();
        if number > *latest {
            *latest = number;
            self.latest.1.notify_one();
        }
        let mut peers = self.cut_off.lock().unwrap();
        if is_held {
            peers.remove(&process);
        } else if check_name(&process).is_ok() {
            peers.insert(process, (round, Instant::now()));
        }
    }

    /// Waits for announcements, and gives the latest epoch since the last call.
    pub(crate) async fn next_epoch(&self) -> Number {
        self.latest.1.notified().await;
        std::mem::take(&mut self.latest.0.lock().unwrap())
    }

    /// Those that have missed this `round`. In an outage of the whole store, none has.
    pub(super) fn behind(&self, round: u64) -> BTreeSet<String> {
        let mut peers = self.cut_off.lock().unwrap();
        peers.retain(|_, (_, heard_at)| heard_at.elapsed() < FORGET_AFTER);
        peers.iter().filter(|(_, (read, _))| *read != round).map(|(id, _)| id.clone()).collect()
    }
}
