//! What a run assumes.

use std::ops::Range;
use std::time::Duration;

use tailcut_core::ParitySize;
use tailcut_core::frontend::Policy;
use tailcut_core::protocol::{DropReason, Priority, RanOn};
use tailcut_workload::{Client, Job};

/// Everything about a run that its workload leaves open.
#[derive(Clone, Debug)]
pub struct Settings {
    pub policy: Policy,
    pub client: Client,
    pub group_size: usize,
    pub losses_covered: usize,
    /// The share of reconstructions that have the model's own label.
    pub agreement: f64,
    /// The ways to run the parity model: as the frontends see each, and as a server does.
    pub sizes: Vec<(ParitySize, Job)>,
    /// The least time that a message and its reply take between two nodes.
    pub round_trip: Duration,
    /// The mean of an exponential extra delay on each message.
    pub jitter: Duration,
    /// The largest share of answers that may be rebuilt for want of room.
    pub most_rebuilt: f32,
    /// Whether cancelling a job also stops it once it has started.
    pub abortable: bool,
    /// Whether servers compute on their own cores, as they do where no delay is injected.
    pub on_cores: bool,
    /// Whether queries of one image have the same input. Real uploads never do.
    pub repeat_images: bool,
    pub poison: Option<Poison>,
    /// The share of queries that a rollout's new version gets while both are loaded, if not all.
    pub canary: Option<f64>,
    pub machines: Machines,
    /// For each of the workload's first streams.
    pub senders: Vec<Sender>,
}

/// How a stream's queries differ from the usual.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sender {
    pub priority: Priority,
    /// The one frontend that they go to.
    pub frontend: Option<usize>,
    /// They are for a model of their own, which takes so many times as long.
    pub own_model: Option<f64>,
}

impl Settings {
    pub(crate) fn sender(&self, stream: u16) -> Sender {
        self.senders.get(usize::from(stream)).copied().unwrap_or_default()
    }

    /// Has each job take a core for the time that was measured for it.
    pub(crate) fn use_cores(&mut self) {
        self.on_cores = true;
        for (size, job) in &mut self.sizes {
            *job = Job::Parity { size: 1.0, measured_cost: size.time.into() };
        }
    }
}

/// What only real machines suffer from.
#[derive(Clone, Debug, Default)]
pub struct Machines {
    /// What a query's row takes on a link, and a parity query of each size.
    pub row_bytes: usize,
    pub parity_bytes: Vec<usize>,
    /// The mean size of the files that travel in their place, if any do.
    pub file_bytes: Option<usize>,
    /// The share of each core that its host gives to others.
    pub stolen: f64,
    /// One query in so many has a row of so many bytes, in place of the usual.
    pub large_rows: Option<(u64, usize)>,
    pub bad_spell: Option<BadSpell>,
    pub outage: Option<Outage>,
}

/// A time in which some servers run, and their model does not.
#[derive(Clone, Debug)]
pub struct Outage {
    pub during: Range<Duration>,
    /// It is the first so many.
    pub servers: usize,
    /// How the jobs end that start meanwhile.
    pub why: DropReason,
    /// Smaller inputs are spared, as they may be when memory is full.
    pub least_bytes: usize,
    /// Whether the servers stop offering the model, as when their loaders are killed.
    pub unloads: bool,
}

/// A time in which the whole network is worse.
#[derive(Clone, Debug)]
pub struct BadSpell {
    pub during: Range<Duration>,
    /// Added to each message.
    pub delay: Duration,
    /// The share of messages that are lost, and so wait for TCP to send them again.
    pub loss: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct Poison {
    pub harm: Harm,
    /// How often it is sent, to each frontend in turn.
    pub every: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    CrashesWorker,
    /// The server goes on with its other lanes, and names the input at its timeout.
    HangsWorker,
    /// It harms only a backend, so the server's CPU can finish the job.
    CrashesBackend,
    HangsBackend,
    /// The server samples its backend's answers, so it gives the job back.
    CrashesSampledBackend,
    HangsSampledBackend,
}

impl Harm {
    pub fn needs_a_backend(self) -> bool {
        !matches!(self, Self::CrashesWorker | Self::HangsWorker)
    }

    /// How its server ends the job, and how long the harm takes to show.
    pub fn report(self) -> (Result<RanOn, DropReason>, Duration) {
        let (at_once, timeout) = (Duration::from_millis(5), Duration::from_secs(1));
        match self {
            Self::CrashesWorker => (Err(DropReason::Crashed), at_once),
            Self::HangsWorker => (Err(DropReason::Crashed), timeout),
            Self::CrashesBackend => (Ok(RanOn::CpuAfterFailure), at_once),
            Self::HangsBackend => (Ok(RanOn::CpuAfterFailure), timeout),
            Self::CrashesSampledBackend => (Err(DropReason::BackendFailed), at_once),
            Self::HangsSampledBackend => (Err(DropReason::BackendFailed), timeout),
        }
    }
}
