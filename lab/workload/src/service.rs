//! How long an inference takes. The simulator and a real server's injected delay both ask here.

use std::time::Duration;

use rand::Rng;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

/// A workload's `[service]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Service {
    pub lanes: u16,
    pub median_ms: f64,
    pub sigma: f64,
    /// `None` leaves it to what the bundle measured.
    pub parity_cost: Option<f64>,
    #[serde(default = "one")]
    pub fixed_share: f64,
    #[serde(default)]
    pub crowding: f64,
    #[serde(default)]
    pub slow_share: f64,
    #[serde(default = "one")]
    pub slow_factor: f64,
    /// `None` if a job cannot be shared among lanes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub serial_share: Option<f64>,
    // Plays an accelerator, which runs one batch at a time. Off, as a CPU's lanes are independent.
    // Set it to plan for such a device. It changes what is measured, and gains no speed (journals
    // 064 and 074).
    #[serde(default)]
    pub batches: bool,
}

pub(crate) fn one() -> f64 {
    1.0
}

/// What one job asks of a server.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Job {
    Query,
    Parity {
        /// Its multiply-adds over those of a full group.
        size: f64,
        /// A full group's time over a query's, as its bundle measured it.
        measured_cost: f64,
    },
}

impl Job {
    fn size(self) -> f64 {
        match self {
            Self::Query => 1.0,
            Self::Parity { size, .. } => size,
        }
    }
}

impl Service {
    /// Draws the time of jobs that start and end together: a batch, or else a single job.
    /// `lanes_in_use` counts their own, and `slowdown` is the factor of a `slow` fault.
    pub fn time(
        &self,
        jobs: &[Job],
        lanes_in_use: usize,
        slowdown: f64,
        rng: &mut impl Rng,
    ) -> Duration {
        let mut luck = (self.sigma * rng.sample::<f64, _>(StandardNormal)).exp();
        if self.slow_share > 0.0 && rng.random_bool(self.slow_share) {
            luck *= self.slow_factor;
        }
        let weight = match jobs[0] {
            Job::Query => 1.0,
            Job::Parity { measured_cost, .. } => self.parity_cost.unwrap_or(measured_cost),
        };
        let (lanes, size) = (f64::from(self.lanes), jobs.iter().map(|job| job.size()).sum::<f64>());
        let (size, crowd) = if self.batches {
            (size / lanes, 1.0)
        } else {
            (size, 1.0 - self.crowding + 2.0 * self.crowding * lanes_in_use as f64 / lanes)
        };
        let scale = self.fixed_share + (1.0 - self.fixed_share) * size;
        let ms = self.median_ms * luck * weight * scale * crowd * slowdown;
        Duration::from_nanos((ms * 1e6) as u64)
    }

    /// A job's time on one lane, over its time on so many.
    pub fn speedup(&self, lanes: u8) -> f64 {
        let serial = self.serial_share.unwrap_or(1.0);
        1.0 / (serial + (1.0 - serial) / f64::from(lanes))
    }
}

/// When a job will end, on the [`ModelClock`]. Lanes may join and leave it until then.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub due: Duration,
    due_on_one_lane: Duration,
    speedup: f64,
}

impl Progress {
    pub fn on_one_lane(due: Duration) -> Self {
        Self { due, due_on_one_lane: due, speedup: 1.0 }
    }

    /// Returns the time that is then left.
    pub fn set_speedup(&mut self, speedup: f64, now: Duration) -> Duration {
        let left = self.due.saturating_sub(now).mul_f64(self.speedup / speedup);
        (self.due, self.speedup) = (self.due.min(now) + left, speedup);
        left
    }

    pub fn saved(&self) -> Duration {
        self.due_on_one_lane.saturating_sub(self.due)
    }
}

/// The time that inference has had on one server. It stands still while the model is stalled.
#[derive(Clone, Copy, Debug, Default)]
pub struct ModelClock {
    stalled_since: Option<Duration>,
    lost: Duration,
}

impl ModelClock {
    pub fn set_stalled(&mut self, stalled: bool, now: Duration) {
        self.lost = now - self.read(now);
        self.stalled_since = stalled.then_some(now);
    }

    pub fn read(&self, now: Duration) -> Duration {
        self.stalled_since.unwrap_or(now) - self.lost
    }

    /// When it will show `reading`, if no stall comes between. `None` during one.
    pub fn when(&self, reading: Duration) -> Option<Duration> {
        self.stalled_since.is_none().then(|| reading + self.lost)
    }
}

/// What servers have spent on inference, from which come `work` and `cost`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spent {
    /// Runs of the model itself, repeats included.
    pub query_runs: u64,
    pub query_ns: u64,
    pub parity_runs: u64,
    pub parity_ns: u64,
}

impl Spent {
    /// Counts jobs that ran together for `time`. A batch's time is spent once.
    pub fn add(&mut self, jobs: &[Job], time: Duration) {
        let (runs, ns) = match jobs[0] {
            Job::Query => (&mut self.query_runs, &mut self.query_ns),
            Job::Parity { .. } => (&mut self.parity_runs, &mut self.parity_ns),
        };
        *runs += jobs.len() as u64;
        *ns = ns.saturating_add(time.as_nanos() as u64);
    }

    /// A job that was counted has been stopped with this long to go.
    pub fn cut_short(&mut self, job: Job, by: Duration) {
        let ns = if job == Job::Query { &mut self.query_ns } else { &mut self.parity_ns };
        *ns = ns.saturating_sub(by.as_nanos() as u64);
    }

    pub fn inferences(&self) -> u64 {
        self.query_runs + self.parity_runs
    }

    /// All the time spent, in runs of the model of average length.
    pub fn in_query_runs(&self) -> f64 {
        self.query_runs as f64 * (1.0 + self.parity_ns as f64 / self.query_ns.max(1) as f64)
    }

    pub fn plus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    pub fn since(self, earlier: Self) -> Self {
        self.combine(earlier, u64::saturating_sub)
    }

    fn combine(self, other: Self, by: fn(u64, u64) -> u64) -> Self {
        Self::from_fields(|index| by(self.fields()[index], other.fields()[index]))
    }

    pub(crate) fn fields(self) -> [u64; 4] {
        [self.query_runs, self.query_ns, self.parity_runs, self.parity_ns]
    }

    pub(crate) fn from_fields(field: impl FnMut(usize) -> u64) -> Self {
        let [query_runs, query_ns, parity_runs, parity_ns] = std::array::from_fn(field);
        Self { query_runs, query_ns, parity_runs, parity_ns }
    }
}
