//! A node's copy of the durable sections.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::state::Session;
use crate::backoff::Backoff;
use crate::records::Kind;
use crate::store::Snapshot;

/// A member of etcd whose disk hangs answers pings and renews leases, and its watches say nothing. Only
/// a read shows that, since no member serves one before it has caught up.
const READ_EVERY: Duration = Duration::from_secs(5);

pub struct Replica {
    session: Arc<Session>,
    /// It only says when to read.
    changes: watch::Receiver<u64>,
    pub snapshot: Snapshot,
}

impl Replica {
    /// Waits until no later change can be missed.
    pub async fn open(session: Arc<Session>) -> Self {
        let mut changes = session.store.changes();
        let _ = changes.changed().await;
        Self { session, changes, snapshot: Snapshot::default() }
    }

    /// Tries until it has read the store. Says when it asked for that reading, and whether it differs.
    pub async fn read(&mut self) -> (Instant, bool) {
        let mut backoff = Backoff::default();
        loop {
            let (asked_at, connection) = (Instant::now(), *self.changes.borrow_and_update());
            if ![0, connection].contains(&self.session.connection.swap(connection, Relaxed)) {
                self.session.recheck.notify_one();
            }
            if let Ok(has_changed) = self.session.store.refresh(&mut self.snapshot).await {
                return (asked_at, has_changed);
            }
            tokio::select! {
                () = sleep(backoff.next_in_fleet(self.session.layout().spread())) => {}
                () = self.session.reread.notified() => {}
            }
        }
    }

    /// Waits until it is time to read again.
    pub async fn wait(&mut self) {
        let interval = self.session.layout().check_interval().max(READ_EVERY);
        tokio::select! {
            Ok(()) = self.changes.changed() => sleep(self.spread()).await,
            () = self.session.reread.notified() => {}
            () = sleep(interval.mul_f64(rand::random_range(0.6..1.0))) => {}
        }
    }

    /// Frontends go first, since they move the traffic.
    fn spread(&self) -> Duration {
        let share = if self.session.me.kind == Kind::Frontend { 0.0..0.3 } else { 0.1..1.0 };
        self.session.layout().spread().mul_f64(rand::random_range(share))
    }
}
