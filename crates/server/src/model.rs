//! A bundle that is loaded and warm, and inferences on it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tailcut_bundle::Bundle;
use tailcut_core::protocol::{Dispute, DropReason, Job};
use tailcut_core::{Digest, Output, Role};

use crate::embedded::Embedded;
use crate::engine::{Engine, Mishap};
use crate::examiner::Examiner;
use crate::process::{Damaged, Failure, Lease, Reply};
use crate::reference::Reference;
use crate::tolerance::Tolerance;

pub struct Model {
    pub bundle: Arc<Bundle>,
    /// Every job sets it.
    pub(crate) used: AtomicBool,
    /// A rollout is judging it, and must see what it does to a backend.
    pub(crate) is_on_trial: AtomicBool,
    pub(crate) tolerance: Tolerance,
    /// These three are let go of before the examiner, so that freeing them never falls to the serving loop.
    pub(crate) engine: Arc<dyn Engine>,
    /// The engine again, unless that is a backend.
    pub(crate) embedded: Option<Arc<Embedded>>,
    pub(crate) reference: Option<Arc<Reference>>,
    pub(crate) examiner: Examiner,
}

impl Model {
    /// Whether the job names this bundle, and a size that it has.
    pub fn can_run<I>(&self, job: &Job<I>) -> bool {
        self.bundle.digest() == job.bundle && self.bundle.roles().any(|role| role == job.role)
    }

    /// Takes a frontend's word that we differ from other servers, unless our tolerance explains it.
    pub(crate) fn heeds(&self, dispute: &Dispute) -> bool {
        let is_heeded = !self.tolerance.explains(dispute.by);
        if is_heeded {
            self.examiner.doubt();
        }
        is_heeded
    }

    /// What answers in a backend's place, unless the server is accused of wrong answers.
    pub(crate) fn stand_in(&self) -> Option<&Reference> {
        let may = self.embedded.is_none() && !self.engine.may_be_harmed_by_trial();
        self.reference.as_deref().filter(|_| may && !self.examiner.is_accused())
    }

    pub(crate) fn takes_jobs(&self) -> bool {
        self.examiner.trouble().is_none() || self.stand_in().is_some()
    }

    fn check_in_service(&self) -> Result<(), DropReason> {
        self.examiner.trouble().map_or(Ok(()), |_| Err(DropReason::NotServing))
    }
}

/// A job that has been given a lane.
pub struct Inference {
    pub lane: usize,
    pub model: Arc<Model>,
    pub role: Role,
    pub input: Bytes,
    pub(crate) yields: bool,
    is_suspect: bool,
    /// Whether its frontend can be told that the CPU [stood in](tailcut_core::protocol::Load::stood_in).
    allows_stand_in: bool,
    /// The engine's count as it began.
    loads: u64,
}

pub struct Outcome {
    pub lane: usize,
    /// The bundle that ran and its output, unless it failed.
    pub result: Result<(Digest, Output), DropReason>,
    /// Then it may leave though the backend is out of service for giving no answers.
    pub is_the_references: bool,
}

impl Inference {
    pub(crate) fn new(
        lane: usize,
        model: Arc<Model>,
        role: Role,
        input: Bytes,
        yields: bool,
        is_suspect: bool,
        allows_stand_in: bool,
    ) -> Self {
        model.used.store(true, Relaxed);
        Self {
            lane,
            loads: model.engine.loads(),
            model,
            role,
            input,
            yields,
            is_suspect,
            allows_stand_in,
        }
    }

    /// Runs a backend's job from start to end, on this thread.
    pub(crate) fn run(self) -> Outcome {
        let Model { engine, examiner, .. } = &*self.model;
        if examiner.trouble().is_some() || engine.is_set_aside() && self.substitute().is_some() {
            return self.stand_in();
        }
        let result = match self.is_suspect {
            true => engine.run_suspect(self.role, &self.input),
            false => engine.run(self.role, &self.input),
        };
        self.conclude(result)
    }

    fn substitute(&self) -> Option<&Reference> {
        self.model.stand_in().filter(|_| self.allows_stand_in)
    }

    fn stand_in(self) -> Outcome {
        let Self { lane, ref model, role, ref input, .. } = self;
        let reference = self.substitute().ok_or(DropReason::NotServing);
        let output = reference.and_then(|it| it.stand_in(role, input));
        let result = output.map(|it| (model.bundle.digest(), it));
        Outcome { lane, result, is_the_references: true }
    }

    /// Hands it to a worker process, unless none is free yet.
    pub(crate) fn start(&self, is_alone: bool) -> Result<Option<Lease>, Mishap> {
        self.model.check_in_service().map_err(Mishap::Dropped)?;
        self.embedded().start(self.role, &self.input, self.yields, is_alone)
    }

    pub(crate) fn finish(self, worker: Lease, reply: Result<Reply, Failure>) -> Outcome {
        let result = self.embedded().finish(worker, (self.role, &self.input), reply);
        self.conclude(result)
    }

    fn embedded(&self) -> &Embedded {
        self.model.embedded.as_ref().expect("a backend has no workers")
    }

    /// It may wait for the model's reference.
    pub(crate) fn conclude(self, result: Result<Output, Mishap>) -> Outcome {
        let Self { lane, ref model, role, ref input, loads, .. } = self;
        let result = match (result, &model.reference) {
            (Ok(output), Some(reference)) => reference.vet(role, input, output, &*model.engine),
            (Err(Mishap::Dropped(DropReason::Failed)), Some(reference)) => Err(Mishap::Dropped(
                reference.stand_in(role, input).err().unwrap_or(DropReason::Faulty),
            )),
            (Err(Mishap::FailedAgain), Some(reference)) => Err(Mishap::Dropped(
                reference.stand_in(role, input).err().unwrap_or(DropReason::Crashed),
            )),
            (Err(Mishap::Declined), Some(_)) => {
                model.examiner.check_soon();
                return self.stand_in();
            }
            (result, _) => result,
        };
        let result = match result {
            Ok(output) => model.check_in_service().map(|()| (model.bundle.digest(), output)),
            Err(Mishap::Dropped(why)) => {
                model.examiner.check_soon();
                Err(why)
            }
            Err(Mishap::Declined | Mishap::FailedAgain) => {
                unreachable!("a backend has a reference")
            }
            Err(Mishap::Wrong(error)) => {
                // Every lane finds damage to shared weights, and a reload may have mended it since.
                if !error.is::<Damaged>() || model.engine.loads() == loads {
                    model.examiner.accuse(error);
                }
                Err(DropReason::NotServing)
            }
        };
        Outcome { lane, result, is_the_references: false }
    }
}
