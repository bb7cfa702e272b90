//! A bundle that is loaded and warm, and inferences on it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tailcut_bundle::{Bundle, Manifest};
use tailcut_core::protocol::{DropReason, Job};
use tailcut_core::{Digest, Output, Role};

use crate::backend::Remote;
use crate::embedded::Embedded;

pub struct Model {
    bundle: Arc<Bundle>,
    used: AtomicBool,
    engine: Engine,
}

pub(crate) enum Engine {
    Embedded(Embedded),
    Remote(Remote),
}

impl Model {
    pub(crate) fn new(bundle: &Arc<Bundle>, engine: Engine) -> Self {
        Self { bundle: Arc::clone(bundle), used: false.into(), engine }
    }

    /// Why its backend is out of service, if it is.
    pub fn trouble(&self) -> Option<String> {
        match &self.engine {
            Engine::Embedded(_) => None,
            Engine::Remote(remote) => remote.trouble(),
        }
    }

    pub fn digest(&self) -> Digest {
        self.bundle.digest()
    }

    /// Whether the job names this bundle, and a size that it has.
    pub fn can_run<I>(&self, job: &Job<I>) -> bool {
        self.digest() == job.bundle && self.bundle.roles().any(|role| role == job.role)
    }

    pub fn bundle(&self) -> &Bundle {
        &self.bundle
    }

    pub fn manifest(&self) -> &Manifest {
        self.bundle.manifest()
    }

    /// The largest batch, if it is cheap enough to run on the serving loop.
    pub fn most_rows_inline(&self, role: Role) -> Option<usize> {
        match &self.engine {
            Engine::Embedded(embedded) => embedded.most_rows_inline(role),
            Engine::Remote(_) => None,
        }
    }

    /// Whether it has run a job since the last call.
    pub fn take_used(&self) -> bool {
        self.used.swap(false, Relaxed)
    }

    fn run(&self, thread: usize, role: Role, inputs: &[&[u8]]) -> Result<Vec<Output>, DropReason> {
        self.used.store(true, Relaxed);
        match &self.engine {
            Engine::Embedded(embedded) => embedded.run(thread, role, inputs),
            Engine::Remote(remote) => inputs.iter().map(|input| remote.run(role, input)).collect(),
        }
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
    pub fn run(self, thread: usize, report: impl FnOnce(Outcome)) {
        let Self { lane, model, role, input } = self;
        let output = model.run(thread, role, &[&input]).map(|mut outputs| outputs.remove(0));
        let failed = output == Err(DropReason::Failed);
        // First, because until the frontend hears of a failure it may rebuild the query.
        report(Outcome { lane, result: output.map(|output| (model.digest(), output)) });
        if let (Engine::Embedded(embedded), true) = (&model.engine, failed) {
            embedded.check_itself(thread);
        }
    }

    /// Takes the oldest inference, and those behind it that can run with it.
    pub fn take_batch(ready: &mut VecDeque<Self>) -> Vec<Self> {
        let Some(oldest) = ready.front() else { return Vec::new() };
        let (model, role) = (Arc::clone(&oldest.model), oldest.role);
        let fits = |other: &Self| other.role == role && Arc::ptr_eq(&other.model, &model);
        let next = || ready.remove(ready.iter().position(fits)?);
        std::iter::from_fn(next).take(model.most_rows_inline(role).unwrap_or(1)).collect()
    }

    /// Runs a batch from [`Self::take_batch`] on the serving loop.
    pub fn run_together(batch: Vec<Self>, mut report: impl FnMut(Outcome)) {
        if let [Self { model, role, .. }, _, ..] = &batch[..] {
            let inputs: Vec<&[u8]> = batch.iter().map(|inference| &inference.input[..]).collect();
            if let Ok(outputs) = model.run(0, *role, &inputs) {
                for (&Self { lane, .. }, output) in batch.iter().zip(outputs) {
                    report(Outcome { lane, result: Ok((model.digest(), output)) });
                }
                return;
            }
        }
        // Alone, a bad input fails no job but its own.
        batch.into_iter().for_each(|inference| inference.run(0, &mut report));
    }
}
