//! The memory that a model's jobs need, going by a worker that has run its probes.

use anyhow::{Context, Result};
use tailcut_bundle::memory::{self, Reserve};

/// Besides twice what the probes took, a job may take this much and still be a usual one.
const LEEWAY_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, Default)]
pub struct Footprint {
    /// The most that the worker has held, with its weights.
    pub(super) peak: u64,
    /// The part of that which its jobs took, and the part which they gave back as they ended.
    pub(super) working: u64,
    pub(super) transient: u64,
}

impl Footprint {
    /// Fails unless so many more workers could run such jobs, all at once.
    pub fn ensure_room_for(self, workers: usize) -> Result<()> {
        memory::room_for_jobs(self.working * workers as u64)
            .map(drop)
            .with_context(|| self.explain())
    }

    /// Keeps later loads from the room that so many workers need only while they run.
    pub fn reserve_for(self, workers: usize) -> Result<Reserve> {
        memory::reserve(self.transient * workers as u64).with_context(|| self.explain())
    }

    pub fn usual_bytes(self) -> u64 {
        if self.peak == 0 { u64::MAX } else { self.peak + self.working + LEEWAY_BYTES }
    }

    fn explain(self) -> String {
        format!("each of its `--lanes` takes {} MiB to run", self.working >> 20)
    }
}
