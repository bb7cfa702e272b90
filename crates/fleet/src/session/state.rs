use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tokio::sync::{Notify, watch};

use crate::records::{Layout, Member};
use crate::store::Store;

/// What the parts of one node's session have in common.
pub struct Session {
    pub(crate) store: Arc<dyn Store>,
    pub(crate) me: Member,
    pub(crate) layout: watch::Sender<Option<Layout>>,
    /// Has the registration check its keys and the layout now.
    pub(crate) recheck: Notify,
    /// As [`Store::changes`] last gave it.
    pub(super) connection: AtomicU64,
    /// Has the replica read the store now.
    pub(crate) reread: Notify,
}

impl Session {
    pub fn new(store: Arc<dyn Store>, me: Member) -> Arc<Self> {
        let (layout, recheck, connection, reread) = Default::default();
        Arc::new(Self { store, me, layout, recheck, connection, reread })
    }

    /// As it was last read.
    pub fn layout(&self) -> Layout {
        self.layout.borrow().unwrap_or_default()
    }

    /// A node asks little else of the store before this, in case that is already too busy.
    pub async fn wait_for_layout(&self) {
        let _ = self.layout.subscribe().wait_for(Option::is_some).await;
    }
}
