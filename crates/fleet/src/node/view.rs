//! A node's copy of the models and their settings.
//!
//! It follows the store wherever that goes, even back to a backup, with two exceptions. A record that has
//! become unreadable, or has vanished without `undeploy` or `sync --restored`, stays in force. So does one for which a
//! store with another identity, as after a wipe, has something else that no order has asked for.
//! The orders that etcd has lost are [made up for](super::orders) before they get here.
//!
//! The store alone says what a version's name means. If it gives that of the serving version to another
//! bundle, there is no version left to keep, so its own take over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use tokio::time::Instant;

use crate::records::{
    Confirmed, Contents, Epoch, Model, Number, Order, Placement, Settings, StoreId, StoreKey,
    Terms, Version,
};

#[derive(Clone, Default)]
pub struct View {
    pub models: BTreeMap<String, Model>,
    /// By model.
    pub settings: BTreeMap<String, Settings>,
    /// The models that cannot be served, since we have never had both their record and their settings
    /// in a form that can be read. Each has its [`Model::rank`].
    pub damaged: BTreeMap<String, u64>,
    /// When we asked for the reading that these are from.
    pub asked_at: Option<Instant>,
    /// Of that reading's epoch.
    pub number: Number,
    /// By model, as they were when the store last had them.
    terms: BTreeMap<String, Terms>,
    /// The models that are wholly as that reading had them.
    current: BTreeSet<String>,
    /// These two are as in [`Confirmed`].
    declined: BTreeSet<String>,
    may_lack_orders: bool,
    pub pushed: Pushed,
    /// The last that the store had.
    pub key: Option<StoreKey>,
    store: Option<StoreId>,
    /// The store that each of the models came from.
    origins: BTreeMap<String, Option<StoreId>>,
    /// Each model with each store that it has ever come from. Such a store is back only by a restore.
    former_origins: BTreeSet<(String, StoreId)>,
    /// The models of which we keep a later state than etcd or the bundle store has.
    pub unrecorded: BTreeSet<String>,
    pub recovery: Option<Recovery>,
    /// These two are as in [`Contents`]. The second is the latest that we have seen.
    pub last_unrecorded: u64,
    restored_at: u64,
    /// The digests of those of our versions whose names now mean other bundles.
    refused: BTreeSet<String>,
    /// The model for requests that name none.
    oldest: Option<String>,
}

/// What a server was [told on its own port](super::Pushes). It overrides the records until the store has been read again.
#[derive(Clone, Default, PartialEq)]
pub struct Pushed {
    pub epoch: Option<Epoch>,
    pub heard_at: Option<Instant>,
}

impl Pushed {
    pub fn has_ended(&self, model: &str, digest: &str) -> bool {
        self.epoch.as_ref().is_some_and(|it| it.has_ended(model, digest))
    }
}

/// What a node needs to put lost orders back.
#[derive(Clone, Default)]
pub struct Recovery {
    /// The key of the last store that had a bundle store, and where that bundle store is.
    pub home: Option<(StoreKey, String)>,
    /// What it had read from etcd before the loss.
    pub remembered: Vec<Order>,
}

impl View {
    pub fn settings_of(&self, model: &Model) -> &Settings {
        static NONE: LazyLock<Settings> = LazyLock::new(Settings::default);
        self.settings.get(&model.name).unwrap_or(&NONE)
    }

    /// Of all the models.
    pub fn placements(&self) -> BTreeSet<Placement> {
        self.models.values().flat_map(|it| self.settings_of(it).placements()).cloned().collect()
    }

    /// Whether it is the one for requests that name no model.
    pub fn is_oldest(&self, model: &Model) -> bool {
        self.oldest.as_ref() == Some(&model.name)
    }

    /// Whether we have it from another store than the one that is there now.
    pub fn is_foreign(&self, model: &str) -> bool {
        self.origins.get(model).is_some_and(|origin| *origin != self.store)
    }

    /// Its live versions, but for those that a push has ended, or that we must refuse.
    pub fn standing<'a>(&'a self, model: &'a Model) -> impl Iterator<Item = &'a Version> {
        model.live().filter(|Version { digest, .. }| {
            !self.pushed.has_ended(&model.name, digest) && !self.refused.contains(digest)
        })
    }

    /// The one that this node goes by.
    pub fn epoch(&self) -> Epoch {
        let own = || Epoch { number: self.number, ..Epoch::default() };
        let mut epoch = self.pushed.epoch.clone().unwrap_or_else(own);
        for (name, terms) in &self.terms {
            epoch.models.entry(name.clone()).or_insert_with(|| terms.clone());
        }
        epoch
    }

    pub fn confirmed(&self) -> Confirmed {
        Confirmed {
            models: self.current.clone(),
            declined: self.declined.clone(),
            may_lack_orders: self.may_lack_orders,
            at: self.asked_at.map(Instant::into_std),
        }
    }

    /// What we read later gets a later number, even from a store that has gone back.
    fn renumber(&mut self, fresh: &Contents) {
        let is_current =
            |name: &&String| !fresh.damage.contains_key(*name) && !self.is_foreign(name);
        self.current = fresh.models.keys().filter(is_current).cloned().collect();
        self.declined = fresh.models.keys().filter(|it| self.is_foreign(it)).cloned().collect();
        let before = std::mem::take(&mut self.terms);
        for (name, model) in &self.models {
            let number = if self.current.contains(name) { self.number } else { Number::default() };
            let mut terms = Terms::of(model, self.settings_of(model).defaults, number);
            if let Some(old) = before.get(name) {
                let steps = old.number.steps.saturating_add(u64::from(!old.are_like(&terms)));
                terms.number = number.max(Number { steps, ..old.number });
            }
            self.terms.insert(name.clone(), terms);
        }
        // To leave one out would say only that we do not have it, as after a wipe.
        for name in fresh
            .settings
            .keys()
            .filter(|name| fresh.was_undeployed(name) && !self.models.contains_key(*name))
        {
            self.terms.insert(name.clone(), Terms { number: self.number, ..Terms::default() });
        }
    }

    pub fn adopt(&mut self, fresh: &Contents) {
        fresh.damage.values().for_each(|why| tracing::warn!("{why}"));
        self.store = fresh.key.as_ref().map(StoreKey::id);
        self.key = fresh.key.clone().or(self.key.take());
        self.number = fresh.epoch().number;
        self.may_lack_orders = fresh.election.is_some_and(|it| it.may_have_lost_writes());
        self.last_unrecorded = fresh.last_unrecorded();

        if fresh.restored_at() > self.restored_at {
            self.restored_at = fresh.restored_at();
            self.models.retain(|name, _| fresh.has_record(name));
        }
        self.models.retain(|name, _| !fresh.was_undeployed(name));
        self.origins.retain(|name, _| self.models.contains_key(name));
        for (name, model) in &fresh.models {
            if fresh.damage.contains_key(name) && !self.models.contains_key(name) {
                continue;
            }
            let origin = self.store.map(|store| (name.clone(), store));
            let is_back = origin.as_ref().is_some_and(|it| self.former_origins.contains(it));
            // We left that store by a restore, so it is back by an old disk, unless an operator says more.
            let follows = match is_back && fresh.chosen_at() < self.restored_at {
                true => !self.is_foreign(name) || self.is_ordered_since_restore(name, fresh),
                false => is_back || !self.is_foreign(name) || self.is_continued_by(model, fresh),
            };
            let ours = self.models.get(name);
            if follows || ours.is_some_and(|it| fresh.renames(it, it.default_name())) {
                let ranked = ours.filter(|_| !follows || fresh.unranked.contains(name));
                let rank = ranked.unwrap_or(model).rank;
                self.models.insert(name.clone(), Model { rank, ..model.clone() });
            }
            if follows {
                self.former_origins.extend(origin);
                self.origins.insert(name.clone(), self.store);
            }
        }
        let mut kept = std::mem::replace(&mut self.settings, fresh.settings.clone());
        kept.retain(|name, _| {
            let is_lost = !fresh.models.contains_key(name) || fresh.damage.contains_key(name);
            self.models.contains_key(name)
                && (self.is_foreign(name) && fresh.has_record(name)
                    || is_lost && fresh.settings.get(name).is_none_or(|it| it.epoch == 0))
        });
        self.settings.extend(kept);
        self.renumber(fresh);
        let versions =
            self.models.values().flat_map(|model| model.live_by_name().map(move |it| (model, it)));
        let refused = versions.filter(|(model, (name, _))| fresh.renames(model, name));
        self.refused = refused.map(|(_, (_, version))| version.digest.clone()).collect();

        // Any other file among the records is a stray, and no model.
        let damaged = fresh.damage.keys().filter(|name| !self.models.contains_key(*name));
        self.damaged = damaged
            .filter_map(|name| Some((name.clone(), fresh.metadata.rank_of(name)?)))
            .collect();
        if !self.oldest.as_ref().is_some_and(|name| self.is_foreign(name)) {
            let is_first = |model: &&Model| self.damaged.values().all(|rank| *rank > model.rank);
            let stored =
                self.models.values().filter(|it| !it.closing && !self.postdates(fresh, &it.name));
            let oldest = Model::oldest(stored).filter(is_first);
            self.oldest = oldest.map(|model| model.name.clone());
        }
    }

    /// Whether the store has been restored to before this model came, and to a time when it had
    /// others. The model's rank then says nothing of its place among those.
    fn postdates(&self, fresh: &Contents, model: &str) -> bool {
        let has_trace = fresh.has_record(model)
            || fresh.settings.contains_key(model)
            || fresh.metadata.rank_of(model).is_some();
        let is_whole = |it| fresh.settings.contains_key(it) && !fresh.unranked.contains(it);
        !has_trace && !self.is_foreign(model) && fresh.models.keys().any(is_whole)
    }

    fn is_ordered_since_restore(&self, model: &str, fresh: &Contents) -> bool {
        fresh.metadata.is_imposed(model) && fresh.serials_of(model).latest() > self.restored_at
    }

    /// Whether to follow another store's record of a model changes only what an order has asked for.
    fn is_continued_by(&self, model: &Model, fresh: &Contents) -> bool {
        let (name, ours) = (&model.name, &self.models[&model.name]);
        let served = [&model.current].into_iter().chain(model.predecessors());
        let served =
            served.filter_map(|it| model.versions.get(it)).chain([model.default_version()]);
        let keeps_version = { served }.any(|it| it.digest == ours.default_version().digest)
            || fresh.renames(ours, ours.default_name());
        let keeps_settings = self.settings_of(ours).summary().is_none()
            || fresh.settings.get(name).is_some_and(|it| it.epoch > 0);
        let keeps_rank =
            !self.is_oldest(ours) || Model::oldest(fresh.models.values()) == Some(model);
        keeps_version && keeps_settings && keeps_rank || fresh.metadata.is_imposed(name)
    }
}

#[cfg(test)]
mod tests;
