//! A client that has stopped reading keeps its responses until others may need their room.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static TIMES: AtomicU64 = AtomicU64::new(0);

/// Somebody has asked for a part of something that is `size` large, which would leave so much `held`.
/// Background work is refused from three eighths on, so a quarter is a shortage already.
pub(crate) fn note(held: usize, size: usize) {
    if held > size / 4 {
        note_refusal();
    }
}

/// Somebody has found no room.
pub(crate) fn note_refusal() {
    TIMES.fetch_add(1, Relaxed);
}

/// Tells of shortages of memory and of calls, anywhere in this process.
pub(crate) struct Shortages(u64);

impl Shortages {
    pub fn from_now() -> Self {
        Self(TIMES.load(Relaxed))
    }

    /// Whether there has been one since the last call.
    pub fn take(&mut self) -> bool {
        std::mem::replace(self, Self::from_now()).0 != self.0
    }
}
