//! Counts what the serving loop does.

use std::sync::Arc;
use std::time::Instant;

use tailcut_core::Role;
use tailcut_core::protocol::{DropReason, Update};
use tailcut_core::server::Action;
use tailcut_observe::metrics::{JobCounts, ServerSnapshot};

use crate::Model;

pub struct Meter {
    started: Instant,
    lanes: u16,
    jobs: JobCounts,
    pub lapses: u64,
    pub disputes: u64,
}

impl Meter {
    pub fn new(lanes: u16) -> Self {
        Self { started: Instant::now(), lanes, jobs: JobCounts::default(), lapses: 0, disputes: 0 }
    }

    pub fn count<I, O>(&mut self, action: &Action<I, O>) {
        let jobs = &mut self.jobs;
        match action {
            Action::Start { role: Role::Model, .. } => jobs.model_runs += 1,
            Action::Start { role: Role::Parity(_), .. } => jobs.parity_runs += 1,
            Action::Send { message, .. } => match message.update {
                Update::Done { queued, ran, .. } => {
                    jobs.queued.record(queued);
                    jobs.ran.record(ran);
                }
                Update::Dropped { why: DropReason::Busy, .. } => jobs.busy += 1,
                Update::Dropped { why: DropReason::Cancelled, .. } => jobs.cancelled += 1,
                Update::Dropped { why: DropReason::NotServing, .. } => jobs.not_serving += 1,
                Update::Dropped { why: DropReason::Failed, .. } => jobs.failed += 1,
                Update::Dropped { why: DropReason::Lost, .. } => jobs.lost += 1,
                Update::Serving { .. } | Update::Collected { .. } | Update::Heartbeat => {}
            },
        }
    }

    pub fn snapshot(&self, models: &[Arc<Model>], draining: bool) -> ServerSnapshot {
        let versions = |are_withdrawn| {
            let models = models.iter().filter(|it| it.trouble().is_some() == are_withdrawn);
            models.map(|it| (it.manifest().model.clone(), it.manifest().version.clone())).collect()
        };
        ServerSnapshot {
            uptime_s: self.started.elapsed().as_secs_f64(),
            lanes: self.lanes,
            draining,
            versions: versions(false),
            withdrawn: versions(true),
            jobs: self.jobs.clone(),
            lapses: self.lapses,
            disputes: self.disputes,
            ..ServerSnapshot::default()
        }
    }
}
