//! What an older release would drop from a model's record or settings as it rewrites them.
//!
//! Those fields are kept in both places, since some releases know only the first. This one has a
//! single key for all models, so that two which are deployed at once still get an order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::store::Entries;
use crate::{Model, Report, Settings};

/// A rollout begins, is promoted or turned back, and ends, and each of those is an epoch.
const EPOCHS_OF_A_ROLLOUT: u64 = 3;

/// By model.
#[derive(Default, Serialize, Deserialize)]
pub struct Lasting(BTreeMap<String, Kept>);

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Kept {
    /// [`Model::rank`], for as long as the model is deployed.
    rank: Option<u64>,
    /// [`Defaults::most_rebuilt`](crate::Defaults::most_rebuilt).
    most_rebuilt: Option<f32>,
    /// [`Settings::undeployed`], to tell whether an older release has undeployed the model since.
    undeployed: bool,
    /// As a command of this release last wrote them.
    #[serde(skip_serializing_if = "Option::is_none")]
    predecessors: Option<Predecessors>,
    /// A later release's fields, so that we do not do the same to it.
    #[serde(flatten)]
    unknown: serde_json::Map<String, serde_json::Value>,
}

/// [`Model::predecessors`], and the state of the record that they are true of.
#[derive(Serialize, Deserialize)]
struct Predecessors {
    epoch: u64,
    current: String,
    versions: Vec<String>,
}

impl Lasting {
    pub const KEY: &str = "models";

    /// If it cannot be read, the records' own copies are all that there is.
    pub fn parse(section: &Entries) -> Self {
        section.get(Self::KEY).and_then(|json| serde_json::from_str(json).ok()).unwrap_or_default()
    }

    /// Gives the records back what was dropped from them, and takes in what is not kept here yet.
    pub fn reconcile(
        &mut self,
        models: &mut BTreeMap<String, Model>,
        settings: &mut BTreeMap<String, Settings>,
    ) {
        let undeployed = |name: &String| settings.get(name).is_some_and(|it| it.undeployed);
        self.0.retain(|name, kept| kept.undeployed || !undeployed(name));
        // A model that has no rank here was deployed by an older release, after all that have one.
        let next = self.next_rank();
        for (name, model) in models {
            let kept = self.0.entry(name.clone()).or_default();
            model.rank = *kept.rank.get_or_insert(next.saturating_add(model.rank));
        }
        for (name, settings) in settings {
            let kept = self.0.get(name).and_then(|kept| kept.most_rebuilt);
            settings.defaults.most_rebuilt = settings.defaults.most_rebuilt.or(kept);
            settings.defaults.tame();
            self.keep_settings(name, settings);
        }
    }

    /// The rank of a model that is being written. One that is new comes last.
    pub fn rank(&mut self, model: &str, settings: &Settings) -> u64 {
        let next = self.next_rank();
        let kept = self.0.entry(model.to_owned()).or_default();
        kept.undeployed = settings.undeployed;
        *kept.rank.get_or_insert(next)
    }

    /// For a model that has no record. One that `was_lost` gets its rank back from the nodes, and any
    /// other comes after all that they know of, which the store may have lost too.
    pub fn rank_among(&mut self, model: &str, was_lost: bool, fleet: &[Report]) {
        let memories = || fleet.iter().flat_map(|node| &node.memories);
        let is_free = |rank: &u64| self.0.values().all(|kept| kept.rank != Some(*rank));
        let own = memories().filter(|(name, _)| was_lost && *name == model);
        let own = own.map(|(_, it)| it.rank).filter(is_free).min();
        let last =
            memories().map(|(_, it)| it.rank.saturating_add(1)).fold(self.next_rank(), u64::max);
        self.0.entry(model.to_owned()).or_default().rank.get_or_insert(own.unwrap_or(last));
    }

    /// For a model that is being written, and so has a rank.
    pub fn keep_predecessors(&mut self, model: &Model) {
        let (epoch, current) = (model.epoch, model.current.clone());
        let versions = Vec::from_iter(model.predecessors().cloned());
        self.0.entry(model.name.clone()).or_default().predecessors =
            (!versions.is_empty()).then_some(Predecessors { epoch, current, versions });
    }

    /// Gives them back if they were dropped, unless a whole rollout could have come since the copy.
    pub fn restore_predecessors(&self, model: &mut Model) {
        if let Some(copy) = self.0.get(&model.name).and_then(|kept| kept.predecessors.as_ref())
            && model.predecessors().next().is_none()
            && model.current == copy.current
            && model.epoch.checked_sub(copy.epoch).is_some_and(|age| age < EPOCHS_OF_A_ROLLOUT)
        {
            let deployed = copy.versions.iter().filter(|it| model.versions.contains_key(*it));
            model.earlier = deployed.cloned().collect();
        }
    }

    pub fn keep_settings(&mut self, model: &str, settings: &Settings) {
        let most_rebuilt = settings.defaults.most_rebuilt;
        if most_rebuilt.is_some() || self.0.contains_key(model) {
            let kept = self.0.entry(model.to_owned()).or_default();
            (kept.most_rebuilt, kept.undeployed) = (most_rebuilt, settings.undeployed);
        }
    }

    pub fn most_rebuilt(&self, model: &str) -> Option<f32> {
        self.0.get(model)?.most_rebuilt
    }

    pub fn has_deployment(&self, model: &str) -> bool {
        self.rank_of(model).is_some()
    }

    pub fn rank_of(&self, model: &str) -> Option<u64> {
        self.0.get(model)?.rank
    }

    /// For a model that has been undeployed. What was set for its next deployment stays.
    pub fn forget_deployment(&mut self, model: &str) {
        self.0.retain(|name, kept| name != model || kept.rank.is_none());
    }

    fn next_rank(&self) -> u64 {
        self.0.values().filter_map(|kept| Some(kept.rank?.saturating_add(1))).max().unwrap_or(0)
    }
}
