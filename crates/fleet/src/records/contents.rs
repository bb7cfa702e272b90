//! What a [`Snapshot`] of the store means.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use super::checksum::Checksum;
use super::epoch::{Epoch, Number, Terms};
use super::metadata::Metadata;
use super::model::{Model, Version};
use super::order::{Order, Serials};
use super::settings::Settings;
use super::store_key::{Signed, StoreId, StoreKey};
use crate::store::{Election, Section, Snapshot, Store};

/// Where the [ledger](super::Ledger) is. It lies in the section `lasting`.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LedgerKey {
    pub location: String,
    /// etcd was wiped, and has not got all of the ledger's orders back yet.
    pub refills: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<Claim>,
    /// The serial of the last `sync --restored`, which undid every earlier order that etcd lacked.
    #[serde(default)]
    pub restored_at: u64,
    /// The bundle store that had the ledger before, until that sends its readers on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left: Option<String>,
    /// A wipe took etcd's records of the nodes, and no operator has said since that all are back or down.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_lost_nodes: bool,
}

impl LedgerKey {
    pub const KEY: &str = "ledger";
}

/// What a store in a folder has in place of [`LedgerKey::restored_at`].
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Restore {
    at: u64,
}

impl Restore {
    const KEY: &str = "restored";

    pub async fn record(store: &dyn Store) -> Result<()> {
        let at = Contents::read(store).await?.key.unwrap_or_default().after(0).order;
        let json = Checksum::FIELD.write(&Self { at })?;
        store.write_if(&[], &[(Section::Metadata, Self::KEY, Some(&json))]).await.map(drop)
    }
}

/// Gives the ledger to a cluster of etcd, unless another has recorded an order since.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub cluster: u64,
    /// A serial.
    pub at: u64,
}

impl Claim {
    pub fn of(now: &Contents, at: u64) -> Self {
        Self { cluster: now.election.unwrap_or_default().cluster, at }
    }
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
    restore: Restore,
    /// A folder has none of these three.
    pub ledger: Option<LedgerKey>,
    /// By model, the [summary](Order::summary) of its latest order.
    pub summaries: BTreeMap<String, Signed>,
    latest: BTreeMap<String, Order>,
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
        let restore = snapshot.metadata.get(Restore::KEY).and_then(|it| Checksum::FIELD.read(it));
        all.restore = restore.unwrap_or_default();
        let summaries = snapshot.metadata.iter().filter_map(|(key, json)| {
            Some((key.strip_prefix(Order::KEYS)?.into(), Checksum::FIELD.read(json)?))
        });
        all.summaries = summaries.collect();
        let orders = all.summaries.values().filter_map(Order::read);
        all.latest = orders.map(|it| (it.name.clone(), it)).collect();
        all.election = snapshot.election;
        all
    }

    /// A store of release 0.5 or earlier names none, and keeps it with its oldest model.
    pub fn ledger_location(&self) -> Option<&str> {
        self.ledger.as_ref().map(|it| &*it.location).or_else(|| self.oldest_models_location())
    }

    pub fn oldest_models_location(&self) -> Option<&str> {
        self.models.values().min_by_key(|it| it.rank)?.default_version().stored_in.as_deref()
    }

    /// The versions whose bundles are in this bundle store.
    pub fn versions_in(&self, location: &str) -> impl Iterator<Item = &Version> {
        let all = self.models.values().flat_map(|it| it.versions.values());
        all.filter(move |it| it.stored_in.as_deref() == Some(location))
    }

    /// Which store this is, and on which cluster of etcd.
    pub fn identity(&self) -> Option<(StoreId, u64)> {
        Some((self.key.as_ref()?.id(), self.election?.cluster))
    }

    /// What the summaries tell of the store's key, for when somebody has deleted that.
    pub fn deleted_key(&self) -> Option<StoreKey> {
        let last = self.last_order()?;
        Some(StoreKey::of_store(last.store, None).after(last.serials.latest()))
    }

    fn last_order(&self) -> Option<&Order> {
        self.latest.values().max_by_key(|it| it.serials.latest())
    }

    /// The serial of the last order that its own command may not have recorded in the ledger, or 0.
    pub fn last_unrecorded(&self) -> u64 {
        let unrecorded = self.latest.values().filter(|it| !it.keeps_ledger);
        unrecorded.map(|it| it.serials.latest()).max().unwrap_or(0)
    }

    /// Whether etcd may lack confirmed orders: it has had another leader, or is another cluster.
    pub fn may_lack_orders(&self) -> bool {
        self.election.is_some_and(|it| it.may_have_lost_writes()) || self.is_from_another_cluster()
    }

    /// Whether its last order was given on another cluster of etcd, as a restored backup's was.
    pub fn is_from_another_cluster(&self) -> bool {
        let both = self.election.zip(self.last_order());
        both.is_some_and(|(now, last)| last.election.cluster != now.cluster)
    }

    /// As in [`LedgerKey::restored_at`].
    pub fn restored_at(&self) -> u64 {
        self.ledger.as_ref().map_or(self.restore.at, |it| it.restored_at)
    }

    /// The serial of the last restore or [`Claim`], by which an operator chose this store.
    pub fn chosen_at(&self) -> u64 {
        let claimed_at = self.ledger.as_ref().and_then(|it| it.claim).map_or(0, |it| it.at);
        self.restored_at().max(claimed_at)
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

    /// As in [`LedgerKey::has_lost_nodes`].
    pub fn has_lost_nodes(&self) -> bool {
        self.ledger.as_ref().is_some_and(|it| it.has_lost_nodes)
    }

    pub fn serials_of(&self, model: &str) -> Serials {
        self.latest.get(model).map(|it| it.serials.clone()).unwrap_or_default()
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
            keeps_ledger: false,
            is_merged: self.lost.get(name).is_some_and(|it| it.is_merged),
        };
        (!self.damage.contains_key(name)).then_some(order)
    }

    pub fn orders(&self) -> impl Iterator<Item = Order> {
        let names = self.models.keys().chain(self.settings.keys()).chain(self.latest.keys());
        BTreeSet::from_iter(names).into_iter().filter_map(|name| self.order_of(name))
    }

    /// Whether the order was given to this store, whose state is damaged or is not built on it, and no
    /// restore has undone it.
    pub fn has_lost(&self, order: &Order) -> bool {
        self.identity().is_some_and(|(store, _)| store == order.store)
            && order.serials.latest() >= self.restored_at()
            && self.order_of(&order.name).map_or(order.is_whole(), |it| !it.follows(order))
    }

    /// A model's state, with what is damaged taken from a `sound` order and from its summary.
    fn salvage(&self, sound: &Order) -> Order {
        let name = &sound.name;
        let is_signed = |_: &&Order| {
            self.summaries.get(name).zip(self.key.as_ref()).is_some_and(|(it, key)| it.is_by(key))
        };
        let summary = self.latest.get(name).filter(is_signed);
        let mut order = match summary.filter(|it| it.serials.latest() > sound.serials.latest()) {
            Some(later) => sound.clone().merge(later.clone()),
            None => sound.clone(),
        };
        if summary.is_some_and(|it| it.serials.latest() >= sound.serials.latest()) {
            order.model = self.models.get(name).cloned().or(order.model);
            order.settings = self.settings.get(name).cloned().unwrap_or(order.settings);
        }
        order
    }

    /// After a restore, the state of the next model that has yet to become a new order. That is built
    /// on the ones that were `undone`, so that the ledger and every node take it for the later.
    pub fn next_restored<'a>(&mut self, undone: impl Iterator<Item = &'a Order>) -> Option<Order> {
        let undone = Vec::from_iter(undone.filter(|it| it.serials.latest() < self.restored_at()));
        let mut all = self.orders().chain(undone.iter().filter_map(|it| self.order_of(&it.name)));
        let mut order = all.find(|it| it.serials.latest() < self.restored_at())?;
        drop(all);
        for old in undone.iter().filter(|it| it.name == order.name) {
            order.serials = order.serials.union(&old.serials);
            order.settings.undeployed |= order.model.is_none() && old.model.is_some();
        }
        // Nodes may have the model from the store that this one is a copy of.
        if order.model.is_some()
            && self.latest.get(&order.name).is_none_or(|it| it.store != order.store)
        {
            self.metadata.impose(&order.name);
        }
        Some(Order { is_merged: true, ..order })
    }

    /// Takes in those of the `orders` that etcd has lost. Their signatures must have been checked.
    pub fn make_up_for<'a>(&mut self, orders: impl IntoIterator<Item = &'a Order>) {
        let mut orders = Vec::from_iter(orders);
        orders.sort_by_key(|it| it.position());
        for lost in orders {
            if !self.has_lost(lost) {
                continue;
            }
            let ours = self.order_of(&lost.name).unwrap_or_else(|| self.salvage(lost));
            self.damage.remove(&lost.name);
            let (name, mut order) = (&lost.name, ours.merge(lost.clone()));
            self.metadata.set(name, order.metadata.clone().unwrap_or_default());
            self.models.remove(name);
            if let Some(model) = &mut order.model {
                model.rank = self.metadata.rank(name);
                self.models.insert(name.clone(), model.clone());
            }
            self.settings.insert(name.clone(), order.settings.clone());
            self.latest.insert(name.clone(), Order { keeps_ledger: true, ..order.clone() });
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
             hint: run `tailcut sync`, which mends etcd from the bundle store; failing that, restore the \
             store, or give them again with `tailcut configure {name}` and their flags, or with `--default-deadline-ms 0` if it is to have none"
        ),
        None => Ok(Settings::default()),
    }
}
