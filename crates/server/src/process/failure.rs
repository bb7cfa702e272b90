//! Why a worker gave no output.

use std::time::Duration;

use tailcut_bundle::Endless;
use tailcut_bundle::memory::NoMemory;
use tailcut_core::Output;
use tailcut_core::protocol::DropReason;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The model raised an error or gave NaN.
    #[error("{0}")]
    Failed(String),
    #[error("a photo in its input could not be decoded")]
    Undecodable,
    #[error("it was cancelled")]
    Stopped,
    #[error("its worker crashed")]
    Crashed,
    /// By some other hand than the kernel's, and before its job was overdue.
    #[error("its worker was killed")]
    Killed,
    #[error("it was stopped at `--inference-timeout-ms`")]
    Endless(Duration),
    /// Memory ran short, and this job's own worker had taken much of it.
    #[error(transparent)]
    Greedy(NoMemory),
    #[error(transparent)]
    NoMemory(#[from] NoMemory),
    /// It is frozen or blocked, which no input is known to cause.
    #[error("its process has stood still for too long")]
    Stalled,
    /// It got too little of a core in idle time.
    #[error("it got no idle time")]
    Starved,
    #[error("no worker could take it: {0:#}")]
    NoWorker(anyhow::Error),
    /// With the output that must not leave, if there was one.
    #[error("{0}")]
    Damaged(Damaged, Option<Output>),
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Damaged {
    #[error("its weights have changed in memory")]
    Weights,
    #[error("ONNX Runtime's code has changed in memory")]
    Code,
}

#[derive(Debug, thiserror::Error)]
#[error("the process that held its weights has ended")]
pub struct LoaderEnded;

/// Whether a load has failed for want of a process, a thread or a descriptor, and not for its model.
pub fn is_the_machines(error: &anyhow::Error) -> bool {
    error.root_cause().is::<std::io::Error>()
        || error.is::<LoaderEnded>()
        || matches!(error.downcast_ref(), Some(Failure::Killed | Failure::Stalled))
}

impl Failure {
    /// A frontend blames the input for the first two, and so the machine's own faults must be neither.
    pub fn drop_reason(&self) -> DropReason {
        match self {
            Self::Failed(_) => DropReason::Failed,
            Self::Crashed | Self::Endless(_) | Self::Greedy(_) => DropReason::Crashed,
            Self::Undecodable => DropReason::Undecodable,
            Self::Stopped => DropReason::Cancelled,
            Self::Killed
            | Self::NoMemory(_)
            | Self::Stalled
            | Self::Starved
            | Self::NoWorker(_)
            | Self::Damaged(..) => DropReason::NotServing,
        }
    }

    /// Whether the same input could well end the same way in another worker.
    pub fn may_be_the_inputs(&self) -> bool {
        self.drop_reason() == DropReason::Crashed || matches!(self, Self::NoMemory(_))
    }

    /// As an error whose type says what the caller should do.
    pub fn into_error(self) -> anyhow::Error {
        match self {
            Self::Endless(limit) => Endless(limit).into(),
            Self::Damaged(damaged, _) => damaged.into(),
            Self::Greedy(full) | Self::NoMemory(full) => full.into(),
            Self::NoWorker(error) => error,
            other => other.into(),
        }
    }

    pub fn without_worker(error: anyhow::Error) -> Self {
        error.downcast().map_or_else(Self::NoWorker, |damaged| Self::Damaged(damaged, None))
    }
}
