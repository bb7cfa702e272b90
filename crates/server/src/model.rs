//! A bundle that is loaded and warm, and inferences on it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tailcut_bundle::Bundle;
use tailcut_core::protocol::{Dispute, DropReason, Job, RanOn};
use tailcut_core::{Digest, Output, Role};

use crate::embedded::Embedded;
use crate::engine::{Engine, Mishap};
use crate::examiner::Examiner;
use crate::overdue::Calls;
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
    pub(crate) calls: Arc<Calls>,
    /// These three are let go of before the examiner, so that freeing them never falls to the serving loop.
    pub(crate) engine: Arc<dyn Engine>,
    /// The engine again, unless that is a backend.
    pub(crate) embedded: Option<Arc<Embedded>>,
    pub(crate) reference: Option<Arc<Reference>>,
    pub(crate) examiner: Arc<Examiner>,
}

impl Model {
    /// The same copy in memory, for the same bundle with other known answers.
    pub(crate) fn held_to(&self, bundle: Bundle) -> Self {
        Self {
            bundle: bundle.into(),
            used: false.into(),
            is_on_trial: false.into(),
            tolerance: self.tolerance,
            calls: self.calls.clone(),
            engine: self.engine.clone(),
            embedded: self.embedded.clone(),
            reference: self.reference.clone(),
            examiner: self.examiner.clone(),
        }
    }

    /// Whether the job names this bundle and a size that it has, and brings files only to our own workers.
    pub fn can_run(&self, job: &Job<Bytes>) -> bool {
        self.bundle.digest() == job.bundle
            && self.bundle.roles().any(|role| role == job.role)
            && (self.reference.is_none() || self.bundle.undecoded(job.role, &job.input).is_none())
    }

    pub(crate) fn can_share(&self, role: Role) -> bool {
        self.embedded.as_ref().is_some_and(|it| it.can_share(role))
    }

    /// Takes a frontend's word that we differ from other servers, unless our tolerance explains it.
    pub(crate) fn heeds(&self, dispute: &Dispute) -> bool {
        let is_heeded = !self.tolerance.explains(dispute.by);
        if is_heeded {
            self.examiner.doubt();
        }
        is_heeded
    }

    /// While its backend is down the reference answers, unless the server is accused of wrong answers.
    pub(crate) fn takes_jobs(&self) -> bool {
        self.examiner.trouble().is_none() || self.embedded.is_none() && !self.examiner.is_accused()
    }

    /// Whether an output from there may leave. The model may have left service while it was computed.
    pub(crate) fn may_send(&self, ran_on: RanOn) -> bool {
        if ran_on == RanOn::Usual { self.examiner.trouble().is_none() } else { self.takes_jobs() }
    }
}

/// A job that has been given a lane.
pub struct Inference {
    pub lane: usize,
    pub model: Arc<Model>,
    pub role: Role,
    pub input: Bytes,
    pub(crate) yields: bool,
    /// The lanes that it may use at present.
    pub(crate) lanes: u8,
    cpu_only: bool,
    /// How much later it could have started.
    slack: Duration,
    /// The engine's count as it began.
    loads: u64,
}

pub struct Outcome {
    pub lane: usize,
    /// The bundle that ran and its output, unless it failed.
    pub result: Result<(Digest, Output), DropReason>,
    pub ran_on: RanOn,
}

impl Inference {
    pub(crate) fn new(
        lane: usize,
        model: Arc<Model>,
        role: Role,
        input: Bytes,
        yields: bool,
        cpu_only: bool,
        slack: Duration,
    ) -> Self {
        model.used.store(true, Relaxed);
        Self {
            lane,
            loads: model.engine.loads(),
            model,
            role,
            input,
            yields,
            lanes: 1,
            cpu_only,
            slack,
        }
    }

    /// Runs a backend's job from start to end, on this thread.
    pub(crate) fn run(self) -> Outcome {
        let Model { engine, examiner, calls, .. } = &*self.model;
        let is_out =
            examiner.trouble().is_some() || engine.is_set_aside() || calls.is_any_overdue();
        if self.cpu_only || is_out {
            return self.run_on_cpu();
        }
        // Whichever comes first decides: the input's leaving, or the end of our patience.
        let is_sent = Arc::new(OnceLock::new());
        match self.call_backend(is_sent.clone()) {
            Some(result) => self.conclude(result),
            // Its input may be what hangs the backend, and must not go on to others.
            None if *is_sent.get_or_init(|| false) => self.recover(true),
            None => self.run_on_cpu(),
        }
    }

    /// `None` if it is overdue.
    fn call_backend(&self, is_sent: Arc<OnceLock<bool>>) -> Option<Result<Output, Mishap>> {
        let (model, role, input) = (self.model.clone(), self.role, self.input.clone());
        let (ask, examiner) = (
            move || model.engine.run_if(&|| *is_sent.get_or_init(|| true), role, &input),
            self.model.examiner.clone(),
        );
        let late = move |result| match result {
            Err(Mishap::Wrong(error)) => examiner.accuse(error),
            Err(_) => examiner.check_soon(),
            Ok(_) => {}
        };
        let (calls, reference) = (&self.model.calls, self.reference());
        match (!reference.samples()).then(|| calls.start(ask.clone(), late)).flatten() {
            Some(call) => call.result_within(calls.patience(self.slack, reference.cost)),
            None => Some(ask()),
        }
    }

    fn reference(&self) -> &Reference {
        self.model.reference.as_ref().expect("only a model that has one turns to it")
    }

    fn run_on_cpu(&self) -> Outcome {
        let output = self.reference().stand_in(self.role, &self.input);
        let result = output.map(|it| (self.model.bundle.digest(), it));
        Outcome { lane: self.lane, result, ran_on: RanOn::Cpu }
    }

    /// For a job that was in the backend as that was lost, or gave an error.
    fn recover(&self, is_lost: bool) -> Outcome {
        // A server that samples may have a CPU so slow that other backends are the better hope. It
        // asks the CPU only whether an error is the model's own.
        let samples = self.reference().samples();
        let result = match (!(samples && is_lost)).then(|| self.run_on_cpu().result) {
            Some(Ok(output)) if !samples => Ok(output),
            Some(Err(why @ (DropReason::Failed | DropReason::Crashed))) => Err(why),
            _ => Err(DropReason::BackendFailed),
        };
        Outcome { lane: self.lane, result, ran_on: RanOn::CpuAfterFailure }
    }

    /// Hands it to a worker process, unless none is free yet.
    pub(crate) fn start(&self, is_alone: bool) -> Result<Option<Lease>, Mishap> {
        if self.model.examiner.trouble().is_some() {
            return Err(Mishap::Dropped(DropReason::NotServing));
        }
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
            // An accelerator's error may not be the model's.
            (Err(Mishap::Dropped(DropReason::Failed)), Some(_)) => Err(Mishap::Declined),
            (result, _) => result,
        };
        if result.as_ref().is_err_and(|it| {
            !matches!(it, Mishap::Wrong(_) | Mishap::Dropped(DropReason::Undecodable))
        }) {
            model.examiner.check_soon();
        }
        let result = match result {
            Ok(output) if model.may_send(RanOn::Usual) => Ok((model.bundle.digest(), output)),
            Ok(_) if model.embedded.is_some() => Err(DropReason::NotServing),
            Ok(_) | Err(Mishap::Declined) => return self.run_on_cpu(),
            Err(Mishap::Lost) => return self.recover(true),
            Err(Mishap::Erred) => return self.recover(false),
            Err(Mishap::Dropped(why)) => Err(why),
            Err(Mishap::Wrong(error)) => {
                // Every lane finds damage to shared weights, and a reload may have mended it since.
                if !error.is::<Damaged>() || model.engine.loads() == loads {
                    model.examiner.accuse(error);
                }
                Err(DropReason::NotServing)
            }
        };
        Outcome { lane, result, ran_on: RanOn::Usual }
    }
}
