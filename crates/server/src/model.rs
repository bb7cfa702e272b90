//! A bundle that is loaded and warm, and inferences on it.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tailcut_bundle::{Bundle, Manifest};
use tailcut_core::protocol::{DropReason, Job};
use tailcut_core::{Digest, Output, Role};

use crate::examiner::Examiner;
use crate::mailbox::Mailbox;
use crate::priority::Priority;
use crate::probes::Probe;

/// What runs a bundle: the embedded runtime, or a backend.
pub(crate) trait Engine: Send + Sync {
    /// `thread` is the worker's number, or 0 on the serving loop.
    fn run(&self, thread: usize, role: Role, inputs: &[&[u8]]) -> Result<Vec<Output>, DropReason>;

    /// The largest batch, if it is cheap enough to run on the serving loop.
    fn most_rows_inline(&self, _: Role) -> Option<usize> {
        None
    }

    fn probes(&self) -> &[Probe];

    /// Puts these probes to whatever has been running the jobs.
    fn check(&self, probes: &[&Probe]) -> anyhow::Result<()>;

    /// Loads the bundle's files again, and checks the result. Jobs can run meanwhile.
    fn reload(&self, probes: &[&Probe], priority: Priority) -> anyhow::Result<()>;

    /// It was wrong, and a reload has not mended it.
    fn give_up(&self, why: &anyhow::Error);
}

pub struct Model {
    bundle: Arc<Bundle>,
    used: AtomicBool,
    /// It is let go of before the examiner, so that freeing it never falls to the serving loop.
    engine: Arc<dyn Engine>,
    examiner: Examiner,
}

impl Model {
    pub(crate) fn new(
        bundle: &Arc<Bundle>,
        engine: Arc<dyn Engine>,
        mailbox: Mailbox,
    ) -> io::Result<Self> {
        let examiner = Examiner::start(bundle, engine.clone(), mailbox)?;
        Ok(Self { bundle: Arc::clone(bundle), used: false.into(), engine, examiner })
    }

    /// Why it is out of service, if it is.
    pub fn trouble(&self) -> Option<String> {
        self.examiner.trouble()
    }

    /// A frontend has seen another server's output differ from one of ours.
    pub fn doubt(&self) {
        self.examiner.doubt();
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
        self.engine.most_rows_inline(role)
    }

    /// Whether it has run a job since the last call.
    pub fn take_used(&self) -> bool {
        self.used.swap(false, Relaxed)
    }

    fn run(&self, thread: usize, role: Role, inputs: &[&[u8]]) -> Result<Vec<Output>, DropReason> {
        self.used.store(true, Relaxed);
        let in_service = || self.trouble().map_or(Ok(()), |_| Err(DropReason::NotServing));
        in_service()?;
        let outputs =
            self.engine.run(thread, role, inputs).inspect_err(|_| self.examiner.check_soon())?;
        in_service().map(|()| outputs)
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
        let Self { lane, model, role, input } = self;
        let outputs = model.run(thread, role, &[&input]);
        Outcome { lane, result: outputs.map(|mut outputs| (model.digest(), outputs.remove(0))) }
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
        batch.into_iter().for_each(|inference| report(inference.run(0)));
    }
}
