//! What a server is told on its own port, for when it cannot hear it from the store.

use std::sync::Arc;

use tailcut_core::protocol::Recall;
use tokio::sync::{broadcast, watch};
use tokio::time::{Instant, sleep};

use super::records::{Pushed, Records};
use crate::server_link::TIME_TO_CONTRADICT;
use crate::session::Session;

const RECALLS_WAITING: usize = 4096;
const ENDS_WAITING: usize = 256;

/// Takes what was pushed from the serving loop to the node, which judges it.
#[derive(Clone)]
pub struct Pushes {
    /// Senders repeat theirs, so the last is enough.
    epochs: watch::Sender<Arc<[u8]>>,
    recalls: broadcast::Sender<Recall>,
    ends: broadcast::Sender<String>,
}

impl Default for Pushes {
    fn default() -> Self {
        Self {
            epochs: watch::Sender::default(),
            recalls: broadcast::Sender::new(RECALLS_WAITING),
            ends: broadcast::Sender::new(ENDS_WAITING),
        }
    }
}

impl Pushes {
    pub fn pass_on_epoch(&self, signed: Arc<[u8]>) {
        self.epochs.send_replace(signed);
    }

    /// From a command of the previous release.
    pub fn pass_on_recall(&self, recall: Recall) {
        let _ = self.recalls.send(recall);
    }

    /// A link that [closes with](crate::Notice::ClosesWith) this process has closed cleanly.
    pub fn pass_on_end(&self, process: String) {
        let _ = self.ends.send(process);
    }

    pub(super) fn ends(&self) -> broadcast::Receiver<String> {
        self.ends.subscribe()
    }
}

/// A push may be late, or come from a copy of the store, and a store may have been restored. So it
/// first prompts a reading, and holds only if that does not come in time.
pub async fn follow(pushes: Pushes, records: watch::Sender<Records>, session: Arc<Session>) {
    let (mut epochs, mut recalls) = (pushes.epochs.subscribe(), pushes.recalls.subscribe());
    loop {
        let first = tokio::select! {
            _ = epochs.changed() => None,
            recall = recalls.recv() => recall.ok(),
        };
        let mut pushed = records.borrow().pushed.clone();
        let mut take_in = |pushed: &mut Pushed| {
            let known = records.borrow();
            let Some(key) = &known.key else { return };
            let signed = epochs.borrow_and_update().clone();
            let number = pushed.epoch.as_ref().map_or(known.number, |it| it.number);
            let later = key.verify(&signed).filter(|it| it.number > number);
            pushed.epoch = later.or(pushed.epoch.take());
            let recalls = first.into_iter().chain(std::iter::from_fn(|| recalls.try_recv().ok()));
            let recalls = recalls.take(RECALLS_WAITING).filter(|it| key.vouches_for(it));
            pushed.recalled.extend(recalls.map(|it| it.bundle.to_string()));
        };
        take_in(&mut pushed);
        if pushed == records.borrow().pushed {
            continue;
        }
        pushed.heard_at = Some(Instant::now());
        session.reread.notify_one();
        sleep(TIME_TO_CONTRADICT).await;
        if records.borrow().asked_at < pushed.heard_at {
            take_in(&mut pushed);
            tracing::warn!("letting go of what we are told has ended, until the store answers");
            records.send_modify(|records| records.pushed = pushed);
        }
    }
}
