//! A bundle that is loaded and warm, and inferences on it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tailcut_bundle::Bundle;
use tailcut_core::protocol::{Dispute, DropReason, Job};
use tailcut_core::{Digest, Output, Role};
use tailcut_runtime::Damaged;

use crate::cancellation::Cancellation;
use crate::engine::{Engine, Mishap};
use crate::examiner::Examiner;
use crate::probes::Wrong;
use crate::reference::Reference;
use crate::tolerance::Tolerance;

pub struct Model {
    pub bundle: Arc<Bundle>,
    /// Of the model's own file.
    pub(crate) file_bytes: u64,
    /// Every job sets it.
    pub(crate) used: AtomicBool,
    pub(crate) tolerance: Tolerance,
    /// These two are let go of before the examiner, so that freeing them never falls to the serving loop.
    pub(crate) engine: Arc<dyn Engine>,
    pub(crate) reference: Option<Arc<Reference>>,
    pub(crate) examiner: Examiner,
}

impl Model {
    /// Whether the job names this bundle, and a size that it has.
    pub fn can_run<I>(&self, job: &Job<I>) -> bool {
        self.bundle.digest() == job.bundle && self.bundle.roles().any(|role| role == job.role)
    }

    /// Takes a frontend's word that we differ from other servers, unless our tolerance explains it.
    pub(crate) fn heeds(&self, &Dispute { by, ref outvoted_on, .. }: &Dispute) -> bool {
        if self.tolerance.explains(by) {
            return false;
        } else if outvoted_on.is_some() {
            // A version 4 frontend sends no output to recheck against, and tries the input itself.
            let how = format!(
                "two other servers agree on an output, and its own is off by {by:.1e} of the \
                 largest value (if its processor is of another kind, see `--tolerance`)"
            );
            self.examiner.accuse(Wrong { how, is_steady: false }.into());
        } else {
            self.examiner.doubt();
        }
        true
    }

    fn run(
        &self,
        thread: usize,
        role: Role,
        input: &Bytes,
        cancellation: &Cancellation,
    ) -> Result<(Digest, Output), DropReason> {
        self.used.store(true, Relaxed);
        let in_service = || self.examiner.trouble().map_or(Ok(()), |_| Err(DropReason::NotServing));
        in_service()?;
        let reference = self.reference.as_ref().filter(|_| role == Role::Model);
        let loads = self.engine.loads();
        let result = match (self.engine.run(thread, role, input, cancellation), reference) {
            (Ok(output), Some(reference)) => reference.vet(input, output, &*self.engine),
            (Err(Mishap::Dropped(DropReason::Failed)), Some(reference)) => {
                Err(Mishap::Dropped(reference.blame(input)))
            }
            (result, _) => result,
        };
        match result {
            Ok(output) => in_service().map(|()| (self.bundle.digest(), output)),
            Err(Mishap::Dropped(why @ DropReason::Cancelled)) => Err(why),
            Err(Mishap::Dropped(why)) => {
                self.examiner.check_soon();
                Err(why)
            }
            Err(Mishap::Wrong(error)) => {
                // Every lane finds damage to shared weights, and a reload may have mended it since.
                if !error.is::<Damaged>() || self.engine.loads() == loads {
                    self.examiner.accuse(error);
                }
                Err(DropReason::NotServing)
            }
        }
    }
}

/// A job that has been given a lane.
pub struct Inference {
    pub lane: usize,
    pub model: Arc<Model>,
    pub role: Role,
    pub input: Bytes,
    pub(crate) cancellation: Cancellation,
}

pub struct Outcome {
    pub lane: usize,
    /// The bundle that ran and its output, unless it failed.
    pub result: Result<(Digest, Output), DropReason>,
}

impl Inference {
    /// `thread` is the worker's number, or 0 on the serving loop.
    pub fn run(self, thread: usize) -> Outcome {
        let result = self.model.run(thread, self.role, &self.input, &self.cancellation);
        Outcome { lane: self.lane, result }
    }
}
