//! What the real benchmark and the simulator share: the world they play and how they count.
//!
//! A [`Workload`] is a file in the format of `workloads/README.md`. It expands, by its seed alone,
//! into [`Arrivals`] for each frontend and a schedule of [`FaultEvent`]s. Its [`Service`] says
//! how long each inference takes. A [`Tally`] counts how the queries ended and gives the [`Summary`].
//!
//! Every `Duration` that names a moment counts from the start of the run, warm-up included.

mod args;
mod arrivals;
mod client;
mod file;
mod histogram;
mod node;
mod schedule;
mod service;
mod summary;
mod tally;
mod validate;
mod work_log;

pub use args::{WorkloadArgs, share};
pub use arrivals::{Arrival, Arrivals};
pub use client::Client;
pub use file::{
    Count, Fault, FaultKind, Fleet, Network, Rollout, Stream, Target, Thief, Traffic, Workload,
    WorkloadError,
};
pub use histogram::Histogram;
pub use node::Node;
pub use schedule::{Change, FaultEvent};
pub use service::{Job, ModelClock, Progress, Service, Spent};
pub use summary::{Counts, Row, StreamSummary, Summary, table};
pub use tally::{Attempt, Ending, Tally};
pub use work_log::WorkLog;

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;

/// An independent random stream for each `path` under one seed, so that adding a node or a fault
/// changes nothing that is drawn for the others.
fn stream(seed: u64, path: [usize; 3]) -> Pcg64Mcg {
    let mix = |state: u64, part: usize| {
        rand::Rng::random::<u64>(&mut Pcg64Mcg::seed_from_u64(state)).wrapping_add(part as u64)
    };
    Pcg64Mcg::seed_from_u64(path.into_iter().fold(seed, mix))
}
