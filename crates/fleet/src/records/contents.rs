//! What a [`Snapshot`] of the store means.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};

use super::epoch::{Epoch, Number, Terms};
use super::metadata::Metadata;
use super::model::Model;
use super::order::{History, LostOrder, Order, SignedOrder};
use super::settings::Settings;
use super::store_key::StoreKey;
use crate::store::{Election, Snapshot, Store};

#[derive(Default)]
pub(crate) struct Contents {
    /// Those that can be read, as with `settings`.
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
    /// By model, its latest order. A folder has none.
    pub orders: BTreeMap<String, SignedOrder>,
    /// Those that nodes have reported, if they are in force, by their reports' keys.
    pub lost: BTreeMap<String, LostOrder>,
    /// The keys of the reports that have been made up for.
    pub settled: Vec<String>,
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
        let orders = snapshot.metadata.iter().filter_map(|(key, json)| {
            Some((key.strip_prefix(SignedOrder::KEYS)?.into(), SignedOrder::parse(json)?))
        });
        all.orders = orders.collect();
        let orders = all.orders.values().filter_map(SignedOrder::read);
        let last = orders.max_by_key(|it| it.history.latest()).map(|it| it.election);
        all.election = snapshot.election.map(|it| it.counted_from(last.unwrap_or_default()));
        for (key, json) in &snapshot.lost {
            let Ok(lost) = serde_json::from_str::<LostOrder>(json) else { continue };
            if all.vouches_for(&lost) {
                all.lost.insert(key.clone(), lost);
            } else if lost.outcome().is_none_or(|it| !all.lacks(&it)) {
                all.settled.push(key.clone());
            }
        }
        all
    }

    pub fn history_of(&self, model: &str) -> History {
        self.orders.get(model).and_then(SignedOrder::read).map(|it| it.history).unwrap_or_default()
    }

    /// Whether this store once confirmed the order, and has nothing in its place.
    pub fn lacks(&self, order: &Order) -> bool {
        self.key.as_ref().is_some_and(|key| key.id() == order.store)
            && !self.history_of(&order.name).supersedes(&order.history)
            && (!order.is_by_node || self.contradicts(order))
    }

    /// A store that has no record of the model has either removed it, or leaves the nodes to keep it.
    fn contradicts(&self, Order { name, model, settings, .. }: &Order) -> bool {
        let terms =
            |model, settings: &Settings| Terms::of(model, settings.defaults, Number::default());
        self.models.get(name).zip(self.settings.get(name)).is_some_and(|(ours, our_settings)| {
            model.as_ref().map(|it| terms(it, settings)) != Some(terms(ours, our_settings))
                || settings.placement != our_settings.placement
        })
    }

    /// Whether it lacks the order, and no restore is the cause.
    pub fn has_lost(&self, order: &Order) -> bool {
        self.lacks(order) && self.election.is_some_and(|now| now.follows(order.election))
    }

    /// Whether a node's report is of an order that somebody had the right to, and the store has lost.
    pub fn vouches_for(&self, lost: &LostOrder) -> bool {
        self.key.as_ref().is_some_and(|key| lost.signed.is_signed_by(key))
            && lost.outcome().is_some_and(|it| self.has_lost(&it))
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
