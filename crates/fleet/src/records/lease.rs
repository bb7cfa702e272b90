//! When a process's lease ends, for threads that cannot wait to be told.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

/// Clones share one time, so a renewal is no change to whatever holds one.
#[derive(Clone, Debug)]
pub(crate) struct LeaseEnd {
    origin: Instant,
    after_us: Arc<AtomicU64>,
}

impl LeaseEnd {
    pub fn new() -> Self {
        Self { origin: Instant::now(), after_us: Arc::default() }
    }

    pub fn set(&self, end: Option<Instant>) {
        let after = end.unwrap_or(self.origin).saturating_duration_since(self.origin);
        self.after_us.store(after.as_micros() as u64, Relaxed);
    }

    pub fn is_ahead(&self) -> bool {
        self.origin.elapsed().as_micros() < self.after_us.load(Relaxed).into()
    }
}

impl PartialEq for LeaseEnd {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.after_us, &other.after_us)
    }
}
