//! A bundle that is loaded and warm, and inferences on it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tailcut_bundle::Bundle;
use tailcut_core::protocol::{DropReason, Job};
use tailcut_core::{Digest, Output, Role};

use crate::engine::Engine;
use crate::examiner::Examiner;

pub struct Model {
    pub bundle: Arc<Bundle>,
    /// Every job sets it.
    pub(crate) used: AtomicBool,
    /// It is let go of before the examiner, so that freeing it never falls to the serving loop.
    pub(crate) engine: Arc<dyn Engine>,
    pub(crate) examiner: Examiner,
}

impl Model {
    /// Whether the job names this bundle, and a size that it has.
    pub fn can_run<I>(&self, job: &Job<I>) -> bool {
        self.bundle.digest() == job.bundle && self.bundle.roles().any(|role| role == job.role)
    }

    fn run(&self, thread: usize, role: Role, input: &[u8]) -> Result<(Digest, Output), DropReason> {
        self.used.store(true, Relaxed);
        let in_service = || self.examiner.trouble().map_or(Ok(()), |_| Err(DropReason::NotServing));
        in_service()?;
        let output =
            self.engine.run(thread, role, input).inspect_err(|_| self.examiner.check_soon())?;
        in_service().map(|()| (self.bundle.digest(), output))
    }
}

/// A job that has been given a lane.
pub struct Inference {
    pub lane: usize,
    pub model: Arc<Model>,
    pub role: Role,
    pub input: Bytes,
}

pub struct Outcome {
    pub lane: usize,
    /// The bundle that ran and its output, unless it failed.
    pub result: Result<(Digest, Output), DropReason>,
}

impl Inference {
    /// `thread` is the worker's number, or 0 on the serving loop.
    pub fn run(self, thread: usize) -> Outcome {
        Outcome { lane: self.lane, result: self.model.run(thread, self.role, &self.input) }
    }
}
