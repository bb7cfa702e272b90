//! What runs a bundle: the embedded runtime, or a backend.

use anyhow::{Error, Result};
use tailcut_core::protocol::DropReason;
use tailcut_core::{Output, Role};

use crate::priority::Priority;
use crate::probes::Probe;

pub trait Engine: Send + Sync {
    /// `thread` is the worker's number, or 0 on the serving loop.
    fn run(&self, thread: usize, role: Role, input: &[u8]) -> Result<Output, DropReason>;

    /// Whether it is cheap enough to run on the serving loop.
    fn is_inline(&self) -> bool;

    fn probes(&self) -> &[Probe];

    /// Puts these probes to whatever has been running the jobs.
    fn check(&self, probes: &[&Probe]) -> Result<()>;

    /// Loads the bundle's files again, and checks the result. Jobs can run meanwhile.
    fn reload(&self, probes: &[&Probe], priority: Priority) -> Result<()>;

    /// It was wrong, and a reload has not mended it.
    fn give_up(&self, why: &Error);
}
