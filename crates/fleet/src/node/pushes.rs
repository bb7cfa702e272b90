//! What a server is told on its own port, for when it cannot hear it from the store.

use std::sync::Arc;

use tokio::sync::{broadcast, watch};

const ENDS_WAITING: usize = 256;

/// Takes what was pushed from the serving loop to the node, which judges it.
#[derive(Clone)]
pub struct Pushes {
    /// Senders repeat theirs, so the last is enough.
    pub(super) epochs: watch::Sender<Arc<[u8]>>,
    pub(super) ends: broadcast::Sender<String>,
}

impl Default for Pushes {
    fn default() -> Self {
        Self { epochs: watch::Sender::default(), ends: broadcast::Sender::new(ENDS_WAITING) }
    }
}

impl Pushes {
    pub fn pass_on_epoch(&self, signed: Arc<[u8]>) {
        self.epochs.send_replace(signed);
    }

    /// A link that [closes with](crate::Notice::ClosesWith) this process has closed cleanly.
    pub fn pass_on_end(&self, process: String) {
        let _ = self.ends.send(process);
    }
}
