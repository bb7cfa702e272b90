//! What only commands write of each model, such as its rank. It has a single key, so that two models
//! which are deployed at once still get an order.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use super::checksum::Checksum;
use super::model::Model;
use super::report::Report;
use super::store_key::StoreKey;
use crate::store::{Entries, Section};

/// By model.
#[derive(Default, Serialize, Deserialize)]
pub struct Metadata(BTreeMap<String, ModelMetadata>);

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ModelMetadata {
    /// [`Model::rank`], for as long as the model is deployed.
    rank: Option<u64>,
    /// An operator wants this store's record followed, whatever nodes have from another store.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    imposed: bool,
    /// The version and the key of the last `rollout start --once`.
    #[serde(skip_serializing_if = "Option::is_none")]
    last_order: Option<String>,
    /// By digest, the copies of [`Version::answers`](crate::Version::answers) that releases up to 0.5 kept.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    answers: BTreeMap<String, String>,
    /// Another release's fields.
    #[serde(flatten)]
    unknown: serde_json::Map<String, serde_json::Value>,
}

impl Metadata {
    pub const KEY: &str = "models";

    /// If it cannot be read, the records' own copies are all that there is.
    pub fn parse(section: &Entries) -> Self {
        let read = section.get(Self::KEY).and_then(|json| Checksum::ENTRY.read(json));
        let mut metadata: Self = read.unwrap_or_default();
        metadata.0.remove(Checksum::ENTRY_KEY);
        metadata
    }

    /// Fails if a value in this section is damaged. A command would write over it, as if there had been none.
    pub fn check(section: &Entries) -> Result<()> {
        let is_whole = |json: &String| Checksum::ENTRY.read::<Self>(json).is_some();
        let key = section.get(StoreKey::KEY);
        let (name, loss) = if !section.get(Self::KEY).is_none_or(is_whole) {
            (Self::KEY, "an order with `--once` would then be carried out again")
        } else if key.is_some() && StoreKey::parse(key).is_none() {
            (StoreKey::KEY, "nodes that are away would then take the store for another")
        } else {
            return Ok(());
        };
        bail!(
            "the store's key `{}/{name}` is damaged, so it takes no order\n\
             hint: restore the store, or delete that key; {loss}",
            Section::Metadata.name()
        )
    }

    /// Gives the records their ranks. One that has none here comes after all that have.
    pub fn rank_all(&mut self, models: &mut BTreeMap<String, Model>) {
        let next = self.next_rank();
        for (name, model) in models {
            let kept = self.0.entry(name.clone()).or_default();
            model.rank = *kept.rank.get_or_insert(next.saturating_add(model.rank));
        }
    }

    /// The rank of a model that is being written. One that is new comes last.
    pub fn rank(&mut self, model: &str) -> u64 {
        let next = self.next_rank();
        *self.0.entry(model.to_owned()).or_default().rank.get_or_insert(next)
    }

    pub fn of(&self, model: &str) -> ModelMetadata {
        self.0.get(model).cloned().unwrap_or_default()
    }

    /// Gives a model what it had in an order that etcd lost.
    pub fn set(&mut self, model: &str, metadata: ModelMetadata) {
        self.0.insert(model.to_owned(), metadata);
    }

    /// For a model that has no record. One that `was_lost` gets its rank back from the nodes, and any
    /// other comes after all that they know of, which the store may have lost too.
    pub fn rank_among(&mut self, model: &str, was_lost: bool, fleet: &[Report]) {
        let memories = || fleet.iter().flat_map(|node| &*node.memories);
        let is_free = |rank: &u64| self.0.values().all(|kept| kept.rank != Some(*rank));
        let own = memories().filter(|(name, _)| was_lost && *name == model);
        let own = own.map(|(_, it)| it.rank).filter(is_free).min();
        let last =
            memories().map(|(_, it)| it.rank.saturating_add(1)).fold(self.next_rank(), u64::max);
        self.0.entry(model.to_owned()).or_default().rank.get_or_insert(own.unwrap_or(last));
    }

    /// Release 0.3 dropped them from any record that it rewrote.
    pub fn restore_answers(&self, model: &mut Model) {
        let Some(kept) = self.0.get(&model.name) else { return };
        for version in model.versions.values_mut().filter(|it| it.answers.is_none()) {
            version.answers = kept.answers.get(&version.digest).cloned();
        }
    }

    /// Has the nodes follow this store's record, even if they have another store's.
    pub fn impose(&mut self, model: &str) {
        self.0.entry(model.to_owned()).or_default().imposed = true;
    }

    pub fn is_imposed(&self, model: &str) -> bool {
        self.0.get(model).is_some_and(|kept| kept.imposed)
    }

    pub fn remember_order(&mut self, model: &str, order: &str) {
        self.0.entry(model.to_owned()).or_default().last_order = Some(order.to_owned());
    }

    pub fn last_order(&self, model: &str) -> Option<&str> {
        self.0.get(model)?.last_order.as_deref()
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
