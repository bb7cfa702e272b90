//! What a frontend can tell an operator about itself.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::servers::{Health, ServerInfo};

/// Counts since the frontend started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    /// Parity queries, by the number of members in their group.
    pub groups_by_size: Vec<u64>,
    /// Groups that have ended, by the number of members whose output never came.
    pub groups_by_losses: Vec<u64>,
    /// Jobs sent within the frontend's zone, and to others.
    #[serde(default)]
    pub jobs_by_zone: [u64; 2],
    /// Second jobs sent as a precaution.
    pub copies: u64,
    /// Jobs sent again because their server was in trouble.
    pub resends: u64,
    /// Jobs sent on because a server had no room.
    pub reroutes: u64,
    /// Times that a server fell silent, let a job go overdue or kept failing jobs.
    pub suspicions: u64,
    /// Queries answered with the output of another frontend's job.
    #[serde(default)]
    pub collected: u64,
    /// Comparisons of servers' outputs.
    #[serde(default)]
    pub checks: Checks,
    /// The fleet's servers that are fenced now.
    #[serde(default)]
    pub fenced: usize,
    /// Those that failed a recheck when the fleet had no room for another fence.
    #[serde(default)]
    pub suspended: usize,
    /// Inputs that are in quarantine now.
    #[serde(default)]
    pub quarantined: usize,
    /// Inputs that were lately in a backend as it failed.
    #[serde(default)]
    pub flagged: usize,
    /// Answers that a smaller job gave, because no server had room for the query's own.
    #[serde(default)]
    pub rebuilt_for_room: u64,
}

/// How comparisons have ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Checks {
    pub agreed: u64,
    pub differed: u64,
    /// Votes on an output that found no majority.
    pub unsettled: u64,
}

impl Stats {
    pub(super) fn count_group(&mut self, size: usize) {
        count(&mut self.groups_by_size, size);
    }

    pub(super) fn count_losses(&mut self, losses: usize) {
        count(&mut self.groups_by_losses, losses);
    }
}

fn count(counts: &mut Vec<u64>, value: usize) {
    counts.resize(counts.len().max(value + 1), 0);
    counts[value] += 1;
}

pub struct Status<C> {
    pub stats: Stats,
    /// The share of queries that get parity or a copy. It falls as servers fill up.
    pub cover: f32,
    pub servers: Vec<(ServerInfo, Health)>,
    pub versions: Vec<VersionStatus<C>>,
}

pub struct VersionStatus<C> {
    pub code: Arc<C>,
    /// The median time to get an output, once that has been learned.
    pub service_time: Option<Duration>,
    /// The recent share of checked reconstructions that had the model's own label.
    pub agreement: f32,
    pub agreement_floor: f32,
    pub agreement_checks: u64,
    /// Whether a tenant's agreement is below the floor, so that it gets no reconstructions.
    pub withheld: bool,
}

/// How quickly a version answers, by the best that its median has been. If this rose while servers
/// were slow, queries would be refused for it, and nothing would show when they had recovered.
#[derive(Clone, Copy, Default)]
pub struct LeastTimes {
    pub exact: Duration,
    /// With a smaller job, if there is one.
    pub any: Duration,
}

/// Where a job has gone, and what it is for.
pub struct JobStatus<'a, T> {
    pub server: &'a ServerInfo,
    /// `None` for a parity query.
    pub client: Option<&'a T>,
    pub group: Option<u64>,
    pub slot: Option<usize>,
}
