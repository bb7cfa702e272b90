//! One model's whole state, as a command has left it.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::checksum::Checksum;
use super::metadata::ModelMetadata;
use super::model::{Model, Phase};
use super::settings::Settings;
use super::store_key::{Signed, Signer, StoreId};
use crate::store::Election;

const MOST_SERIALS: usize = 32;

/// The ids of the clusters of etcd that a ledger has belonged to.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Clusters(BTreeMap<u64, u64>);

impl Clusters {
    /// Each id's value. Release 0.6 lets the ledger win unless it counts more restores than this.
    const RESTORES: u64 = u32::MAX as u64;

    /// Those of the `orders`, and the one that it belongs to `now`.
    pub fn of<'a>(orders: impl Iterator<Item = &'a Order>, now: u64) -> Self {
        let ids = orders.flat_map(|it| it.clusters.0.keys()).chain([&now]);
        Self(ids.map(|id| (*id, Self::RESTORES)).collect())
    }

    pub fn contains(&self, cluster: u64) -> bool {
        self.0.contains_key(&cluster)
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Which orders a model's state is built on. A serial is an order's [`StoreKey::order`](super::StoreKey::order).
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Serials {
    /// The last few, in rising order.
    ids: Vec<u64>,
    /// The last order that said what is to serve. Some orders of release 0.5 do not.
    settled_by: Option<u64>,
}

impl Serials {
    pub fn then(mut self, serial: u64) -> Self {
        self.ids.push(serial);
        self.ids.drain(..self.ids.len().saturating_sub(MOST_SERIALS));
        Self { settled_by: Some(serial), ..self }
    }

    pub fn union(&self, other: &Self) -> Self {
        let mut ids = [&self.ids[..], &other.ids].concat();
        ids.sort_unstable();
        ids.dedup();
        Self { ids, ..*self }
    }

    /// 0 if no command since release 0.4 has given the model an order.
    pub fn latest(&self) -> u64 {
        self.ids.last().copied().unwrap_or(0)
    }

    fn include(&self, serial: u64) -> bool {
        let is_too_old_to_list = self.ids.len() >= MOST_SERIALS && serial < self.ids[0];
        serial == 0 || is_too_old_to_list || self.ids.contains(&serial)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    pub store: StoreId,
    /// Of the etcd in which this was the model's state.
    pub election: Election,
    /// Only the ledger has these.
    #[serde(default, skip_serializing_if = "Clusters::is_empty")]
    pub clusters: Clusters,
    pub name: String,
    #[serde(rename = "history")]
    pub serials: Serials,
    /// `None` if it is not deployed.
    pub model: Option<Model>,
    pub settings: Settings,
    /// `None` in a [summary](Self::summary).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metadata: Option<ModelMetadata>,
    /// Its writer records orders in the ledger, as release 0.5 does not. Only a summary says so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_ledger: bool,
    /// It is a new state, such as one that was put together from two, and has no serial of its own yet.
    #[serde(skip)]
    pub is_merged: bool,
}

impl Order {
    /// Begins the keys of the summaries, in etcd's section `lasting`. The model's name follows.
    pub const KEYS: &str = "order-";

    pub fn read(signed: &Signed) -> Option<Self> {
        signed.read::<Self>().filter(|it| it.model.as_ref().is_none_or(Model::has_live_versions))
    }

    /// As etcd holds it, and as release 0.5 writes it: without the versions that are not live.
    pub fn summary(&self, signer: &Signer) -> Result<String> {
        let model = self.model.as_ref().map(|it| {
            let live = it.live_by_name().map(|(name, version)| (name.clone(), version.clone()));
            Model { versions: live.collect(), earlier: Vec::new(), ..it.clone() }
        });
        let settings = Settings { retired: [].into(), ..self.settings.clone() };
        let (metadata, clusters) = Default::default();
        let summary =
            Self { model, settings, metadata, clusters, keeps_ledger: true, ..self.clone() };
        Checksum::FIELD.write(&Signed::new(&summary, signer)?)
    }

    pub fn is_whole(&self) -> bool {
        self.metadata.is_some()
    }

    /// For one that etcd has lost, and whose signature does not fit etcd's key.
    pub fn why_untrusted(&self) -> String {
        format!(
            "etcd has lost orders on `{}` that were signed with another admin token, so new nodes \
             refuse that model\n\
             hint: if etcd has gone back to before the token was replaced, set the newer token again \
             with `etcdctl user passwd tailcut-admin`, and run `tailcut sync` with it; if they are \
             forged, delete `orders.*.{}` in the bundle store",
            self.name,
            hex::encode(self.store)
        )
    }

    /// Grows with each order, and with each step of a rollout between two orders. The model's epoch
    /// starts anew after an `undeploy`, which raises that of its settings.
    pub fn position(&self) -> (u64, u64, u64) {
        (self.serials.latest(), self.settings.epoch, self.model_epoch())
    }

    fn model_epoch(&self) -> u64 {
        self.model.as_ref().map_or(0, |it| it.epoch)
    }

    /// Whether it is the `other`, or was built on that.
    pub fn follows(&self, other: &Self) -> bool {
        self.position() >= other.position() && self.serials.include(other.serials.latest())
    }

    /// The later of two, which is nearly always built on the earlier and has all of it. But a summary
    /// lacks some versions, and an order may be given on a state that etcd has gone back to: by release
    /// 0.5, or while the bundle store is down. Then the later takes what it lacks from the earlier.
    pub fn merge(self, other: Self) -> Self {
        let (old, new) =
            if self.position() < other.position() { (self, other) } else { (other, self) };
        let is_fork = !new.follows(&old);
        if !is_fork && new.is_whole() {
            return new;
        }
        let keeps_settings =
            is_fork && old.settings.epoch > new.settings.epoch && !new.settings.undeployed;
        let mut settings = if keeps_settings { &old } else { &new }.settings.clone();
        settings.epoch += u64::from(is_fork);
        settings.retired = old.settings.retired.clone();
        settings.retired.extend(new.settings.retired.clone());

        let says_what_serves = new.serials.settled_by.is_some_and(|it| !old.serials.include(it));
        let keeps_model = is_fork && !says_what_serves && old.model_epoch() > new.model_epoch();
        let [chosen, other] = if keeps_model { [&old, &new] } else { [&new, &old] };
        let mut model = chosen.model_with_versions_of(other, &settings);
        if let Some(removed) = model.take_if(|_| settings.undeployed) {
            settings
                .retired
                .extend(removed.versions.into_iter().map(|(name, it)| (name, it.digest)));
        }
        if let Some(model) = model.as_mut().filter(|_| is_fork) {
            model.epoch = model.epoch.max(other.model_epoch()) + 1;
        }
        // Release 0.5 records no steps, and a rollout without a trial has only one end.
        if let Some(rollout) = model.as_mut().and_then(|it| it.rollout.as_mut())
            && !chosen.is_whole()
            && !rollout.plan.has_trial()
            && matches!(rollout.phase, Phase::Loading | Phase::Canary)
        {
            rollout.phase = Phase::Promoting;
        }
        let mut alike =
            [chosen, other].into_iter().filter(|it| it.model.is_some() == model.is_some());
        let metadata = Some(alike.find_map(|it| it.metadata.clone()).unwrap_or_default());
        let serials = new.serials.union(&old.serials);
        Self { serials, model, settings, metadata, is_merged: true, ..new.clone() }
    }

    /// Its model with the versions of both, but for those that either has undeployed.
    fn model_with_versions_of(&self, other: &Self, settings: &Settings) -> Option<Model> {
        let Some((ours, theirs)) = self.model.as_ref().zip(other.model.as_ref()) else {
            return self.model.clone().or(other.model.clone());
        };
        let mut versions = theirs.versions.clone();
        versions.extend(ours.versions.clone());
        versions.retain(|name, _| {
            let is_in_both = ours.versions.contains_key(name) && theirs.versions.contains_key(name);
            is_in_both || ours.is_live(name) || !settings.retired.contains_key(name)
        });
        Some(Model { versions, ..ours.clone() })
    }
}

#[cfg(test)]
mod tests;
