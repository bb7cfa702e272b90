//! A rollout as a timetable: servers load the new version, frontends move to it one by one, and
//! the old one is unloaded. A node that is paused or cut off falls behind, as it would in life.

use std::time::Duration;

use rand::Rng;
use tailcut_core::server;
use tailcut_workload::Node;

use crate::events::{Event, Request};
use crate::settings::Outage;
use crate::symbols::digest_of;
use crate::world::{START, World};

// Each step is this long after the rollout starts, and nodes hear of it up to `SPREAD` later.
const LOAD: Duration = Duration::ZERO;
const SWITCH: Duration = Duration::from_secs(1);
const UNLOAD: Duration = Duration::from_secs(3);
const SPREAD: Duration = Duration::from_millis(800);

impl World<'_> {
    pub fn schedule_rollouts(&mut self, node: Node) {
        for Outage { during, .. } in self.settings.machines.outage.iter().filter(|it| it.unloads) {
            [during.start, during.end]
                .into_iter()
                .for_each(|at| self.agenda.add(START + at, Event::Rollout(node)));
        }
        for rollout in &self.workload.rollouts {
            for step in [LOAD, SWITCH, UNLOAD] {
                let heard = step + SPREAD.mul_f64(self.rng.random());
                let at = START + self.workload.moment(rollout.at_s) + heard;
                self.agenda.add(at, Event::Rollout(node));
            }
        }
    }

    pub fn follow_rollouts(&mut self, node: Node) -> Option<Node> {
        match node {
            Node::Server(index) => {
                let versions = self.rollouts_past(UNLOAD)..=self.rollouts_past(LOAD);
                let versions = versions.chain(self.own_models().map(|(version, _)| version));
                let is_loaded = self.outage_at(index).is_none_or(|it| !it.unloads);
                let versions = versions.filter(|_| is_loaded);
                self.tell_server(index, server::Event::Serving(versions.map(digest_of).collect()))
            }
            Node::Frontend(index) => {
                self.frontends[index].version = self.rollouts_past(SWITCH);
                self.frontends[index].old_version = self.rollouts_past(UNLOAD);
                Some(node)
            }
            Node::Control(_) => None,
        }
    }

    /// The [streams' own models](crate::Sender::own_model), each with its number, which follows every rollout's.
    pub fn own_models(&self) -> impl Iterator<Item = (usize, f64)> {
        let senders = (self.workload.rollouts.len() + 1..).zip(&self.settings.senders);
        senders.filter_map(|(version, it)| Some((version, it.own_model?)))
    }

    pub fn version_for(&self, frontend: usize, request: &Request) -> usize {
        if self.settings.sender(request.stream).own_model.is_some() {
            return self.workload.rollouts.len() + 1 + usize::from(request.stream);
        }
        let (node, luck) = (&self.frontends[frontend], (request.input % 1024) as f64 / 1024.0);
        let is_new = self.settings.canary.is_none_or(|share| luck < share);
        if is_new { node.version } else { node.old_version }
    }

    pub fn rollouts_finished(&self) -> usize {
        self.rollouts_past(UNLOAD + SPREAD)
    }

    fn rollouts_past(&self, step: Duration) -> usize {
        let past = |at_s| START + self.workload.moment(at_s) + step <= self.now;
        self.workload.rollouts.iter().filter(|rollout| past(rollout.at_s)).count()
    }
}
