//! Runs that are no query's, for a thread that can wait for them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tailcut_bundle::Bundle;
use tailcut_core::{Output, Role};
use tailcut_runtime::{Alignment, Device};

use super::failure::Failure;
use super::footprint::Footprint;
use super::messages::Ending;
use super::source::Source;
use super::timer::Limits;
use super::worker::Worker;
use crate::priority::Priority;
use crate::settings::Settings;

/// A worker, which it replaces whenever it must.
pub struct Runner {
    pub source: Arc<Source>,
    pub limits: Limits,
    pub priority: Priority,
    pub alignment: Alignment,
    pub(super) worker: Option<Worker>,
    /// The quickest run in each role. The others also measure cold caches.
    costs: HashMap<Role, Duration>,
    /// What all of its runs have taken.
    pub spent: Duration,
}

impl Runner {
    pub fn load(
        bundle: &Arc<Bundle>,
        device: Device,
        settings: &Arc<Settings>,
        mut priority: Priority,
    ) -> Result<Self> {
        let source = Source::load(bundle, device, settings, &mut priority)?;
        let (worker, limits) = (Some(source.worker()?), Limits::of(settings.loading_limit()));
        Ok(Self { priority, worker, ..Self::of(source, limits) })
    }

    /// It has no worker until its first run.
    pub fn of(source: Arc<Source>, limits: Limits) -> Self {
        let (priority, alignment) = (Priority::normal(), Alignment::Aligned);
        let (worker, costs, spent) = Default::default();
        Self { source, limits, priority, alignment, worker, costs, spent }
    }

    /// Runs it again after a crash. Anyone may kill a worker, but hardly two in a row.
    pub fn run_probe(&mut self, role: Role, input: &[u8]) -> Result<Output, Failure> {
        match self.run(role, input) {
            Err(Failure::Crashed | Failure::Killed) => self.run(role, input),
            result => result,
        }
    }

    pub fn run(&mut self, role: Role, input: &[u8]) -> Result<Output, Failure> {
        // The old one goes first, as it may hold a copy of the model.
        let kept = self.worker.take().filter(|it| self.priority.is_low() || !it.is_in_idle_class);
        let is_fresh = kept.is_none();
        let mut worker =
            kept.map_or_else(|| self.source.worker(), Ok).map_err(Failure::without_worker)?;
        worker.alignment = self.alignment;
        let result = worker.run((role, input), self.limits, &mut self.priority).and_then(|reply| {
            if let Ending::Output { .. } = reply.ending {
                let cost = self.costs.entry(role).or_insert(reply.took);
                *cost = reply.took.min(*cost);
            }
            self.spent += reply.took;
            self.source.accept(&mut worker, (role, input), reply, self.limits)
        });
        self.worker = Some(worker).filter(Worker::is_ready);
        match result {
            Err(Failure::Starved) => return self.run(role, input),
            Err(Failure::NoWorker(_) | Failure::Stalled) if !is_fresh => {
                return self.run(role, input);
            }
            Err(Failure::Endless(limit)) => self.spent += limit,
            _ => {}
        }
        result
    }

    /// Whether its present worker can share a job among lanes: the model's, and the parity model's.
    pub fn can_share(&self) -> [bool; 2] {
        self.worker.as_ref().map(|it| it.can_share).unwrap_or_default()
    }

    /// Of the runs that its present worker has had.
    pub fn footprint(&self) -> Footprint {
        self.worker.as_ref().map(Worker::footprint).unwrap_or_default()
    }

    /// What a run takes in the slowest of these roles, with the reading of its seal.
    pub fn cost(&self, roles: impl IntoIterator<Item = Role>) -> Duration {
        let costs = roles.into_iter().filter_map(|role| self.costs.get(&role).copied());
        costs.max().unwrap_or_default()
    }
}
