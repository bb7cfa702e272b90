//! What a frontend can tell an operator about itself.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::agreement::Agreement;
use super::link::State;
use super::versions::Version;
use super::{Frontend, LinkId, ServerInfo};
use crate::Code;
use crate::protocol::JobId;

/// Counts since the frontend started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    /// Parity queries, by the number of members in their group.
    pub groups_by_size: Vec<u64>,
    /// Groups that have ended, by the number of members whose output never came.
    pub groups_by_losses: Vec<u64>,
    /// Second jobs sent as a precaution.
    pub copies: u64,
    /// Jobs sent again because their server was in trouble.
    pub resends: u64,
    /// Jobs sent on because a server had no room.
    pub reroutes: u64,
    /// Times that a server fell silent, let a job go overdue or kept failing jobs.
    pub suspicions: u64,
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

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    Healthy,
    Slow,
    Silent,
    /// Not connected, draining, or still loading.
    Out,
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

/// Where a job has gone, and what it is for.
pub struct JobStatus<'a, T> {
    pub server: &'a ServerInfo,
    /// `None` for a parity query.
    pub client: Option<&'a T>,
    pub group: Option<u64>,
    pub slot: Option<usize>,
}

impl<C: Code, T> Frontend<C, T> {
    /// `None` once its output is no longer wanted.
    pub fn job_status(&self, link: LinkId, job: JobId) -> Option<JobStatus<'_, T>> {
        let task = self.tasks.get(&job)?;
        let group = task.group.and_then(|id| self.groups.get(&id));
        Some(JobStatus {
            server: &self.subset.links[self.subset.position(link)?].server,
            client: task.waiting.as_ref().map(|waiting| &waiting.client),
            group: task.group.map(|id| id.0),
            slot: group.and_then(|group| group.members.iter().position(|&member| member == job)),
        })
    }

    pub fn status(&self) -> Status<C> {
        let servers = self.subset.links.iter().map(|link| {
            let health = match link.state {
                State::Up if link.is_healthy() => Health::Healthy,
                State::Up if link.silent => Health::Silent,
                State::Up if link.is_suspect() => Health::Slow,
                _ => Health::Out,
            };
            (link.server.clone(), health)
        });
        let versions = self.versions.iter().map(|it| it.status(self.config.agreement_floor));
        Status {
            stats: self.stats.clone(),
            cover: self.budget.cover(),
            servers: servers.collect(),
            versions: versions.collect(),
        }
    }
}

impl<C: Code> Version<C> {
    pub(super) fn status(&self, chosen_floor: Option<f32>) -> VersionStatus<C> {
        VersionStatus {
            code: self.code.clone(),
            service_time: self.stopwatch.learned().map(|timing| timing.median),
            agreement: self.tenants.agreement(),
            agreement_floor: Agreement::floor(&*self.code, chosen_floor),
            agreement_checks: self.tenants.checks(),
            withheld: self.tenants.any_withheld(),
        }
    }
}
