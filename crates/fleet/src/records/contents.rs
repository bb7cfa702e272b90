//! What a [`Snapshot`] of the store means.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use super::checksum::Checksum;
use super::epoch::{Epoch, Number, Terms};
use super::metadata::Metadata;
use super::model::Model;
use super::order::{Order, Serials};
use super::settings::Settings;
use super::store_key::{Signed, StoreKey};
use crate::store::{Election, Snapshot, Store};

/// Where the [ledger](super::Ledger) is. It lies in the section `lasting`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct LedgerKey {
    pub location: String,
    /// etcd was wiped, and has not got all of the ledger's orders back yet.
    pub refills: bool,
}

impl LedgerKey {
    pub const KEY: &str = "ledger";
}

#[derive(Default)]
pub(crate) struct Contents {
    /// Only the models that can be read. `settings` leaves out unreadable ones too.
    pub models: BTreeMap<String, Model>,
    pub settings: BTreeMap<String, Settings>,
    /// For each record that cannot be read, or whose settings cannot, the reason.
    pub damage: BTreeMap<String, String>,
    pub metadata: Metadata,
    /// Why no order can be given.
    pub blocked: Option<String>,
    /// The models that the store has no rank for, as between two writes to a folder.
    pub unranked: BTreeSet<String>,
    /// A store has none until a command has written to it.
    pub key: Option<StoreKey>,
    pub election: Option<Election>,
    /// A folder has none of these three.
    pub ledger: Option<LedgerKey>,
    /// By model, the [summary](Order::summary) of its latest order.
    pub summaries: BTreeMap<String, Signed>,
    serials: BTreeMap<String, Serials>,
    /// By model, what etcd has lost and the other fields have been [given](Self::make_up_for).
    pub lost: BTreeMap<String, Order>,
}

impl Contents {
    pub async fn read(store: &dyn Store) -> Result<Self> {
        Ok(Self::of(&store.snapshot().await?))
    }

    pub fn of(snapshot: &Snapshot) -> Self {
        let key = StoreKey::parse(snapshot.metadata.get(StoreKey::KEY));
        let mut all =
            Self { metadata: Metadata::parse(&snapshot.metadata), key, ..Self::default() };
        all.blocked = Metadata::check(&snapshot.metadata).err().map(|it| it.to_string());
        for (name, json) in &snapshot.settings {
            all.settings.extend(Settings::parse(name, json).map(|it| (name.clone(), it)));
        }
        for (name, json) in &snapshot.models {
            let read = Model::parse(name, json).and_then(|model| {
                let model = all.models.entry(name.clone()).or_insert(model);
                settings_of(name, Some(model), snapshot.settings.get(name))
            });
            all.damage.extend(read.err().map(|error| (name.clone(), error.to_string())));
        }
        let unranked = all.models.keys().filter(|name| all.metadata.rank_of(name).is_none());
        all.unranked = unranked.cloned().collect();
        all.metadata.rank_all(&mut all.models);
        all.models.values_mut().for_each(|model| all.metadata.restore_answers(model));
        all.ledger = snapshot.metadata.get(LedgerKey::KEY).and_then(|it| Checksum::FIELD.read(it));
        let summaries = snapshot.metadata.iter().filter_map(|(key, json)| {
            Some((key.strip_prefix(Order::KEYS)?.into(), Checksum::FIELD.read(json)?))
        });
        all.summaries = summaries.collect();
        let orders = Vec::from_iter(all.summaries.values().filter_map(Order::read));
        let last = orders.iter().max_by_key(|it| it.serials.latest()).map(|it| it.election);
        all.election = snapshot.election.map(|it| it.counted_from(last.unwrap_or_default()));
        all.serials = orders.into_iter().map(|it| (it.name, it.serials)).collect();
        all
    }

    /// A store of release 0.5 or earlier names none, and keeps it with its oldest model.
    pub fn ledger_location(&self) -> Option<&str> {
        let oldest = || {
            self.models.values().min_by_key(|it| it.rank)?.default_version().stored_in.as_deref()
        };
        self.ledger.as_ref().map(|it| &*it.location).or_else(oldest)
    }

    /// Whether it is an etcd that is new or was wiped, and has had no deploy since.
    pub fn is_blank(&self) -> bool {
        self.election.is_some()
            && self.ledger.is_none()
            && self.models.is_empty()
            && self.damage.is_empty()
    }

    pub fn is_being_refilled(&self) -> bool {
        self.ledger.as_ref().is_some_and(|it| it.refills)
    }

    pub fn serials_of(&self, model: &str) -> Serials {
        self.serials.get(model).cloned().unwrap_or_default()
    }

    /// The model's state. `None` if that is damaged, or this is no etcd that a command has written to.
    pub fn order_of(&self, name: &str) -> Option<Order> {
        let order = Order {
            store: self.key.as_ref()?.id(),
            election: self.election?,
            clusters: Default::default(),
            name: name.into(),
            serials: self.serials_of(name),
            model: self.models.get(name).cloned(),
            settings: self.settings.get(name).cloned().unwrap_or_default(),
            metadata: Some(self.metadata.of(name)),
            is_merged: self.lost.get(name).is_some_and(|it| it.is_merged),
        };
        (!self.damage.contains_key(name)).then_some(order)
    }

    pub fn orders(&self) -> impl Iterator<Item = Order> {
        let names = self.models.keys().chain(self.settings.keys()).chain(self.serials.keys());
        BTreeSet::from_iter(names).into_iter().filter_map(|name| self.order_of(name))
    }

    /// Whether the order was given to this store, whose state is not built on it.
    pub fn lacks(&self, order: &Order) -> bool {
        self.order_of(&order.name).is_some_and(|it| it.store == order.store && !it.follows(order))
    }

    /// Whether it lacks the order, and no restore is the cause.
    pub fn has_lost(&self, order: &Order) -> bool {
        // A restore takes an order's summary too, so here somebody has deleted the record alone.
        let is_deleted = !self.has_record(&order.name)
            && self.serials_of(&order.name).latest() == order.serials.latest();
        self.lacks(order)
            && (self.is_being_refilled()
                || is_deleted && order.serials.latest() > 0
                || self.election.is_some_and(|now| order.should_be_in(now)))
    }

    /// Takes in those of the `orders` that etcd has lost. Their signatures must have been checked.
    pub fn make_up_for<'a>(&mut self, orders: impl IntoIterator<Item = &'a Order>) {
        let mut orders = Vec::from_iter(orders);
        orders.sort_by_key(|it| it.position());
        for lost in orders {
            let Some(ours) = self.order_of(&lost.name).filter(|_| self.has_lost(lost)) else {
                continue;
            };
            let (name, mut order) = (&lost.name, ours.merge(lost.clone()));
            self.metadata.set(name, order.metadata.clone().unwrap_or_default());
            self.models.remove(name);
            if let Some(model) = &mut order.model {
                model.rank = self.metadata.rank(name);
                self.models.insert(name.clone(), model.clone());
            }
            self.settings.insert(name.clone(), order.settings.clone());
            self.serials.insert(name.clone(), order.serials.clone());
            self.key.iter_mut().for_each(|key| key.order = key.order.max(order.serials.latest()));
            self.lost.insert(name.clone(), order);
        }
    }

    pub fn epoch(&self) -> Epoch {
        let steps = self.models.values().map(|it| it.epoch);
        let steps = steps.chain(self.settings.values().map(|it| it.epoch));
        let order = self.key.as_ref().map_or(0, |key| key.order);
        let number = Number { order, steps: steps.fold(0, u64::saturating_add) };
        let gone = self.settings.keys().filter(|name| self.was_undeployed(name));
        let gone = gone.map(|name| (name.clone(), Terms { number, ..Terms::default() }));
        let live = self.models.iter().map(|(name, model)| {
            let defaults = self.settings.get(name).map(|it| it.defaults).unwrap_or_default();
            (name.clone(), Terms::of(model, defaults, number))
        });
        Epoch { number, models: gone.chain(live).collect() }
    }

    pub fn has_record(&self, model: &str) -> bool {
        self.models.contains_key(model) || self.damage.contains_key(model)
    }

    /// This tells a model that is gone from one that the store has lost.
    pub fn was_undeployed(&self, model: &str) -> bool {
        !self.has_record(model) && self.settings.get(model).is_some_and(|it| it.undeployed)
    }

    /// The name and the digest of each version that the model has or had.
    pub fn versions(&self, model: &str) -> impl Iterator<Item = (&String, &String)> {
        let deployed = self.models.get(model).into_iter().flat_map(|it| &it.versions);
        let retired = self.settings.get(model).into_iter().flat_map(|it| &it.retired);
        deployed.map(|(name, version)| (name, &version.digest)).chain(retired)
    }

    /// Whether it gives the name of this `version` of a node's model to another bundle.
    pub fn renames(&self, model: &Model, version: &str) -> bool {
        self.versions(&model.name)
            .any(|(name, digest)| name == version && *digest != model.versions[name].digest)
    }
}

/// What is `stored` under a model's key among the settings.
pub(crate) fn settings_of(
    name: &str,
    model: Option<&Model>,
    stored: Option<&String>,
) -> Result<Settings> {
    // Whichever release wrote a version's interface also gave its model a key for settings.
    let had_key = |model: &Model| model.versions.values().any(|it| it.offers.is_some());
    match stored {
        Some(json) => Settings::parse(name, json),
        None if model.is_some_and(had_key) => bail!(
            "the store has lost the settings of `{name}`\n\
             hint: restore the store, or give them again with `tailcut configure {name}` and their \
             flags, or with `--default-deadline-ms 0` if it is to have none"
        ),
        None => Ok(Settings::default()),
    }
}
