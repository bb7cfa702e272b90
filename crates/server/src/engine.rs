//! What runs a bundle: the embedded runtime, or a backend.

use std::time::Duration;

use anyhow::{Error, Result};
use tailcut_core::protocol::DropReason;
use tailcut_core::{Output, Role};

use crate::priority::Priority;
use crate::probes::Probe;

/// Why a job has no output.
pub enum Mishap {
    Dropped(DropReason),
    /// A backend is down or failing its probes, so it was not sent this input.
    Declined,
    /// A backend, or one of its workers, may have died or hung with this input in it.
    Lost,
    /// A backend has answered with an error, or with no usable output.
    Erred,
    /// The model has shown itself to be wrong, and must leave service.
    Wrong(Error),
}

pub trait Engine: Send + Sync {
    /// It waits for the output, so the serving loop must not call it.
    fn run(&self, role: Role, input: &[u8]) -> Result<Output, Mishap>;

    /// Like [`run`](Self::run), but it asks `may_send` just before the input leaves for a backend.
    fn run_if(
        &self,
        may_send: &dyn Fn() -> bool,
        role: Role,
        input: &[u8],
    ) -> Result<Output, Mishap> {
        if may_send() { self.run(role, input) } else { Err(Mishap::Declined) }
    }

    /// Whether it should get no jobs for now, though it has not failed a check.
    fn is_set_aside(&self) -> bool {
        false
    }

    /// How often whatever runs the jobs may have been replaced behind our back.
    fn doubts(&self) -> u64 {
        0
    }

    /// Rises whenever the model is known to have been loaded again.
    fn loads(&self) -> u64;

    fn probes(&self) -> &[Probe];

    /// Whether a check that is due can be left out, if the last began this long ago.
    fn is_at_rest(&self, _since_check: Duration) -> bool {
        false
    }

    /// Puts these probes to whatever runs the jobs. If that fails, the next check begins with the
    /// same copy of the model.
    fn check(&self, probes: &[&Probe]) -> Result<()>;

    /// Loads the bundle's files again, and checks the result. Jobs can run meanwhile.
    fn reload(&self, probes: &[&Probe], priority: Priority) -> Result<()>;

    /// It was wrong, and a reload has not mended it.
    fn give_up(&self, why: &Error);
}
