//! Whether the versions that clients are given can answer.

use tailcut_core::frontend::{ServerId, Verdict};

use super::fences::{FenceState, FenceStatus};
use super::fleet::Status;
use super::model::ModelStatus;
use super::warnings::{foreign, names, stalled};
use crate::records::{Model, Phase, Report, Version};

/// Whether the node has loaded the version, and is not kept from using it.
pub fn is_serving(node: &Report, Version { digest, .. }: &Version, fences: &[FenceStatus]) -> bool {
    node.loaded.contains(digest)
        && (!node.findings.withdrawn.contains_key(digest) || node.findings.on_cpu.contains(digest))
        && !fences.iter().any(|it| {
            matches!(it.state, FenceState::Fenced) && it.servers.contains(&node.member.name)
        })
}

impl Status {
    /// Why some model's queries are not answered as the store says, if any are not.
    pub fn outage(&self) -> Option<String> {
        let outage = self.models.iter().find_map(|it| self.outage_of(&it.model));
        self.lost_orders.clone().or(outage).or(self.lost_model()).or(self.unproven_version())
    }

    /// One that a wrong machine could serve, since nothing says what it should answer. While a node
    /// of another release is left, the upgrade is not over.
    fn unproven_version(&self) -> Option<String> {
        if self.nodes.iter().any(|it| it.release.name != env!("CARGO_PKG_VERSION")) {
            return None;
        }
        self.models.iter().find_map(|ModelStatus { model, .. }| {
            let mut versions = model.versions.iter();
            let (name, _) = versions.find(|(_, it)| it.answers.is_none() && !it.waives_answers)?;
            Some(format!(
                "version {name} of `{}` has no known answers; run `tailcut record-answers`, or \
                 deploy it again with `--no-known-answers`",
                model.name
            ))
        })
    }

    /// One that nodes have, and whose record was lost with no order or restore to remove it.
    fn lost_model(&self) -> Option<String> {
        let mut kept = (self.nodes.iter())
            .flat_map(|node| node.foreign.iter().filter(|it| node.epochs.contains_key(*it)));
        let name = kept.find(|name| self.models.iter().all(|it| it.model.name != **name))?;
        Some(format!(
            "the store has lost `{name}`; deploy it again, or run `tailcut undeploy {name} --force`"
        ))
    }

    /// Whether accusations leave it no server, or only one while two must agree.
    fn is_in_dispute(&self, model: &str, version: &Version) -> bool {
        let accused =
            self.accused.iter().filter(|it| it.culprit.bundle.to_string() == version.digest);
        let is_clear = |node: &&Report| {
            accused.clone().all(|it| it.culprit.server != ServerId::of(&node.member.address))
        };
        let servers = self
            .nodes
            .iter()
            .filter(|it| it.is_server_of(model) && is_serving(it, version, &self.fences));
        let needs_two = accused.clone().any(|it| matches!(it.verdict, Verdict::Disputed { .. }));
        servers.filter(is_clear).count() <= usize::from(needs_two)
    }

    fn outage_of(&self, model: &Model) -> Option<String> {
        if model.closing {
            return Some(format!("`{}` is being undeployed", model.name));
        }
        if let Some(warning) = foreign(model, &self.nodes).or(stalled(model, &self.nodes)) {
            return Some(warning);
        }
        let canary = model.rollout.iter();
        let canary = canary.filter(|it| it.phase == Phase::Canary && it.plan.canary_share > 0.0);
        [model.default_name()].into_iter().chain(canary.map(|it| &*it.to)).find_map(|name| {
            let version = &model.versions[name];
            let serves = |node: &Report| is_serving(node, version, &self.fences);
            let model = &model.name;
            if !self.nodes.iter().any(|it| it.is_server_of(model) && serves(it)) {
                return Some(format!(
                    "no server has loaded `{model}` and can serve version {name}"
                ));
            }
            if self.is_in_dispute(model, version) {
                return Some(format!(
                    "the servers of `{model}` differ on version {name}, and too few others are left"
                ));
            }
            let lacking = names(self.nodes.iter().filter(|it| !it.is_server() && !serves(it)))?;
            Some(format!("version {name} of `{model}` is not loaded on {lacking}"))
        })
    }
}
