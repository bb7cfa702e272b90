//! A model's record in the store: its versions, and which of them serve.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

use super::checksum::Checksum;
use super::pauses::{Pauses, Stage};
use crate::store::{Section, Store};
use crate::validation::as_share;

/// One key holds all of it, so every change is a single compare-and-swap.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Model {
    pub name: String,
    /// Grows with every change, so that nodes can say how far they have followed.
    pub epoch: u64,
    /// Above that of every model that was there when this one came. The copy that
    /// counts is in [`Metadata`](crate::records::metadata::Metadata).
    #[serde(default)]
    pub rank: u64,
    /// Those that were undeployed move to [`Settings::retired`](crate::Settings::retired).
    pub versions: BTreeMap<String, Version>,
    /// The version that serves, or that served before the rollout under way.
    pub current: String,
    pub rollout: Option<Rollout>,
    /// How the latest rollout ended.
    pub outcome: Option<Outcome>,
    /// What [`Model::predecessors`] were before that.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier: Vec<String>,
    /// The versions that no rollout has tried.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub untried: BTreeSet<String>,
    /// It is being undeployed: frontends take no more requests, and servers keep it for the last ones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub closing: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub digest: String,
    /// The bundle store that holds it. `None` is the one inside a folder store.
    pub stored_in: Option<String>,
    /// The code's k.
    pub group_size: usize,
    /// What clients send and get, in words, such as `image UINT8 [1, 28, 28] -> scores [10]`.
    pub tensors: String,
    /// The rest that clients may rely on, in words. A version that was stored long ago has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    // Some records have a shorter list, under the field's own name.
    #[serde(rename = "interface")]
    pub offers: Option<BTreeSet<String>>,
    /// Why its bundle is good for exact answers only, at the default agreement floor.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exact_only: Option<String>,
    /// The SHA-256 of its known answers, which lie beside its bundle.
    /// [`Metadata`](crate::records::metadata::Metadata) has a copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub answers: Option<String>,
    /// The `--compute-as` that they were recorded with, which must outlast their file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub compute_as: Option<String>,
    /// It has no known answers because its `deploy` was told to record none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub waives_answers: bool,
    /// A server has not heard of its `answers`, so a copy that was loaded for others may serve on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub answers_were_missed: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum Outcome {
    Finished { from: String, to: String },
    RolledBack { version: String, reason: String },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollout {
    pub to: String,
    pub phase: Phase,
    pub plan: Plan,
    /// The model's epoch when this began. A failure reported before then belongs to an earlier try.
    pub began: u64,
    /// How many servers there were at the start. Without it, a fleet whose leases have all lapsed
    /// would look like one in which every server is ready.
    pub servers: usize,
    /// This undoes the rollout before it.
    pub reverts: bool,
    /// It has taken the place of a rollback to this version, which goes on if this one fails.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub instead_of: Option<String>,
    /// The version that it leaves is being undeployed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub vacates: bool,
    /// The [`Report::life`](crate::Report::life) of each frontend that was there when the canary or
    /// the mirror began. One that has gone since took its counts with it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub witnesses: BTreeSet<u32>,
    #[serde(default, skip_serializing_if = "Pauses::is_default")]
    pub pauses: Pauses,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Nodes fetch and warm the new version. No traffic moves.
    Loading,
    /// The new version takes [`Plan::canary_share`] of the queries.
    Canary,
    /// The new version takes every query, and frontends confirm that.
    Promoting,
    /// The old version takes every query again, and frontends confirm that.
    RollingBack { reason: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub canary_share: f64,
    /// How long the canary runs before promotion. `None` waits for an operator.
    pub hold_s: Option<u64>,
    /// How long loading may take before the rollout is given up.
    pub load_timeout_s: u64,
    /// The share of requests that the new version is also asked, only to compare its answers.
    #[serde(default)]
    pub mirror_share: f64,
    /// Do not roll back by itself, however much the canary misses.
    #[serde(default)]
    pub keep_if_worse: bool,
}

impl Plan {
    pub const DEFAULT: Self = Self {
        canary_share: 0.1,
        hold_s: Some(10),
        load_timeout_s: 300,
        mirror_share: 0.0,
        keep_if_worse: false,
    };

    /// Whether a canary or a mirror comes before the promotion.
    pub fn has_trial(&self) -> bool {
        self.hold_s != Some(0)
    }
}

impl Rollout {
    /// Nothing more happens until an operator says so.
    pub fn is_held(&self) -> bool {
        self.phase == Phase::Canary && self.plan.hold_s.is_none()
    }

    /// Whether trouble pauses its canary. It does not if the other version must go in any case.
    pub fn is_judged(&self) -> bool {
        self.phase == Phase::Canary && !(self.plan.keep_if_worse || self.reverts || self.vacates)
    }

    /// That of its canary's pauses.
    pub fn stage(&self) -> Stage {
        if self.is_judged() { self.pauses.stage } else { Stage::Excused }
    }
}

impl Model {
    /// A model's first version has nothing to take over from, so it serves at once.
    pub fn new(name: &str, first: &str, version: Version) -> Self {
        let versions = [(first.to_owned(), version)].into();
        Self { name: name.to_owned(), versions, current: first.to_owned(), ..Self::default() }
    }

    /// The versions that served until a rollout replaced them, latest first.
    pub fn predecessors(&self) -> impl Iterator<Item = &String> {
        let last = match &self.outcome {
            Some(Outcome::Finished { from, .. }) => Some(from),
            _ => None,
        };
        last.into_iter().chain(self.earlier.iter().filter(move |it| Some(*it) != last))
    }

    /// Whether it is certain that this stored version has never been turned down.
    pub fn is_untried(&self, version: &str) -> bool {
        // Each deployment takes an epoch, and here that leaves none for a rollout.
        self.untried.contains(version) || self.epoch <= self.versions.len() as u64
    }

    /// With `current` serving and no rollout under way.
    pub fn settled(&self, current: &str, outcome: Option<Outcome>) -> Self {
        let earlier = self.predecessors().filter(|it| *it != current).cloned().collect();
        let untried = self.untried.iter().filter(|it| *it != current).cloned().collect();
        Self { current: current.into(), rollout: None, outcome, earlier, untried, ..self.clone() }
    }

    /// The one that has been deployed for longest, if the ranks tell.
    pub fn oldest<'a>(models: impl Iterator<Item = &'a Self> + Clone) -> Option<&'a Self> {
        let least = models.clone().map(|model| model.rank).min()?;
        let mut oldest = models.filter(|model| model.rank == least);
        oldest.next().filter(|_| oldest.next().is_none())
    }

    /// The versions that every node keeps loaded.
    pub fn live(&self) -> impl Iterator<Item = &Version> {
        let next = self.rollout.as_ref().map(|rollout| &rollout.to);
        [&self.current].into_iter().chain(next).map(|name| &self.versions[name])
    }

    /// The [live](Self::live) versions, with their names.
    pub fn live_by_name(&self) -> impl Iterator<Item = (&String, &Version)> {
        self.versions.iter().filter(|(name, _)| self.is_live(name))
    }

    /// The version that a rollback is bringing back, or would if it were ordered now.
    pub fn fallback(&self) -> Option<&Version> {
        match (&self.rollout, &self.outcome) {
            (Some(Rollout { to: name, reverts: true, .. }), _)
            | (None, Some(Outcome::Finished { from: name, .. })) => self.versions.get(name),
            _ => None,
        }
    }

    /// The version that would serve if the current one were rolled back or undeployed.
    pub fn way_back(&self) -> Option<&Version> {
        self.predecessors().find_map(|name| self.versions.get(name))
    }

    /// The live version that a rollback or an `undeploy` is taking out.
    pub fn withdrawn(&self) -> Option<&str> {
        match self.rollout.as_ref()? {
            Rollout { to, phase: Phase::RollingBack { .. }, .. } => Some(to),
            Rollout { reverts, vacates, .. } => (*reverts || *vacates).then_some(&self.current),
        }
    }

    /// The version that must load before the serving one, which has been withdrawn, can go.
    pub fn replacement(&self) -> Option<&Version> {
        let to = &self.rollout.as_ref()?.to;
        (self.withdrawn()? == self.current).then(|| &self.versions[to])
    }

    /// The other end of the rollout.
    pub fn other_live(&self, version: &str) -> Option<&str> {
        self.live_by_name().map(|(name, _)| name.as_str()).find(|name| *name != version)
    }

    pub fn is_live(&self, version: &str) -> bool {
        self.current == version || self.rollout.as_ref().is_some_and(|it| it.to == version)
    }

    pub fn version(&self, name: &str) -> Result<&Version> {
        self.versions.get(name).with_context(|| {
            format!(
                "`{}` has no version `{name}`\n\
                 hint: `tailcut deploy BUNDLE` adds one; the deployed versions are: {}",
                self.name,
                self.versions.keys().cloned().collect::<Vec<_>>().join(", ")
            )
        })
    }

    /// The version that answers a query which names none, unless the canary takes it.
    pub fn default_version(&self) -> &Version {
        &self.versions[self.default_name()]
    }

    pub(crate) fn default_name(&self) -> &str {
        match &self.rollout {
            Some(Rollout { to, phase: Phase::Promoting, .. }) => to,
            _ => &self.current,
        }
    }

    pub(crate) fn has_live_versions(&self) -> bool {
        let has = |name| self.versions.contains_key(name);
        has(&self.current) && self.rollout.as_ref().is_none_or(|rollout| has(&rollout.to))
    }

    /// As it is stored.
    pub(crate) fn to_json(&self) -> Result<String> {
        Checksum::FIELD.write(self)
    }

    pub(crate) fn parse(key: &str, json: &str) -> Result<Self> {
        // A copy under another key, such as a backup beside its file, must not pass for the model.
        let whole = |model: &Self| model.name == key && model.has_live_versions();
        let mut model = Checksum::FIELD.read(json).filter(whole).with_context(|| {
            format!(
                "the store's record of model `{key}` is damaged, or is not one that this tailcut can read\n\
                 hint: use the same release as the rest of the fleet, and run `tailcut sync`, which mends \
                 etcd from the bundle store; failing that, restore the store, or run `tailcut undeploy {key} --force` and deploy it again; if it is a stray copy, remove it"
            )
        })?;
        if let Some(Rollout { plan, .. }) = &mut model.rollout {
            plan.canary_share = as_share(plan.canary_share);
            plan.mirror_share = as_share(plan.mirror_share);
        }
        Ok(model)
    }

    /// Leaves out a record that cannot be read, so that it costs only its own model.
    pub async fn list(store: &dyn Store) -> Result<Vec<Self>> {
        let entries = store.list(Section::Models).await?;
        Ok(entries.iter().filter_map(|(key, json)| Self::parse(key, json).ok()).collect())
    }

    pub async fn exists(store: &dyn Store, name: &str) -> Result<bool> {
        Ok(store.list(Section::Models).await?.contains_key(name))
    }

    /// The model called `name`, or the only one there is.
    pub async fn find(store: &dyn Store, name: Option<&str>) -> Result<Self> {
        let mut entries = store.list(Section::Models).await?;
        let all = entries.keys().cloned().collect::<Vec<_>>().join(", ");
        let key = match name {
            _ if entries.is_empty() => {
                bail!("no model is deployed\nhint: run `tailcut deploy BUNDLE` first")
            }
            Some(name) => name,
            None if entries.len() == 1 => &all,
            None => bail!("there are several models\nhint: pass `--model` with one of: {all}"),
        };
        let missing = || format!("there is no model `{key}`\nhint: the models are: {all}");
        Self::parse(key, &entries.remove(key).with_context(missing)?)
    }
}
