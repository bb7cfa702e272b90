//! Keeps a node to the [orders that the store has lost](LostOrder), and to what else it has read
//! and the store has forgotten: a rollout's steps, and the unsigned orders of the previous release.

use std::collections::BTreeMap;

use anyhow::Result;

use crate::records::{
    Contents, History, Kind, LostOrder, Model, Number, Order, Placement, SignedOrder, StoreId,
    Terms,
};
use crate::store::{Election, Section, Snapshot, Store};

/// All are by model.
#[derive(Clone, Default)]
pub struct LostOrders {
    /// The latest order that we go by, whether the store has it or not.
    followed: BTreeMap<String, SignedOrder>,
    /// The outcomes of those that it has lost.
    lost: BTreeMap<String, Order>,
    /// Those that no node has reported yet.
    unreported: BTreeMap<String, LostOrder>,
    /// The last that we followed.
    readings: BTreeMap<String, Reading>,
}

/// How far the store had come with one model.
#[derive(Clone)]
struct Reading {
    store: StoreId,
    election: Election,
    history: History,
    /// Those of its settings and of its record. The second starts anew only as the first grows.
    epochs: (u64, u64),
    terms: Terms,
    placement: Placement,
    is_lost: bool,
}

impl Reading {
    fn of(name: &str, store: &Contents) -> Option<Self> {
        let (key, settings, model) =
            (store.key.as_ref()?, store.settings.get(name)?, store.models.get(name));
        let number = Number { order: key.order, steps: 0 };
        let terms = model.map(|it| Terms::of(it, settings.defaults, number));
        (!store.damage.contains_key(name)).then_some(Self {
            store: key.id(),
            election: store.election?,
            history: store.history_of(name),
            epochs: (settings.epoch, model.map_or(0, |it| it.epoch)),
            terms: terms.unwrap_or(Terms { number, ..Terms::default() }),
            placement: settings.placement.clone(),
            is_lost: false,
        })
    }

    /// A store that has no record of the model has either removed it, or leaves the nodes to keep it.
    fn is_lost_by(&self, now: &Self) -> bool {
        now.store == self.store
            && now.election.follows(self.election)
            && (self.is_lost || now.epochs < self.epochs)
            && !now.history.is_settled_since(&self.history)
            && !now.terms.shares.is_empty()
            && !(now.terms.are_like(&self.terms) && now.placement == self.placement)
    }
}

impl LostOrders {
    /// Returns the outcomes that must take the place of `ours`.
    pub fn follow(&mut self, ours: &BTreeMap<String, Model>, fresh: &Contents) -> Vec<Order> {
        let before = std::mem::take(self);
        let own = before.followed.iter().map(|(name, signed)| LostOrder {
            signed: signed.clone(),
            serving: ours.get(name).map(|it| it.default_name().into()),
        });
        self.followed.clone_from(&fresh.orders);
        let all = fresh.lost.iter().map(|it| (it.clone(), true)).chain(own.map(|it| (it, false)));
        for (lost, is_reported) in all {
            let Some(order) = lost.outcome().filter(|it| fresh.has_lost(it)) else { continue };
            let name = order.name.clone();
            if self.lost.get(&name).is_none_or(|it| it.history.latest() < order.history.latest()) {
                self.followed.insert(name.clone(), lost.signed.clone());
                self.lost.insert(name.clone(), order);
                if !is_reported && fresh.vouches_for(&lost) {
                    self.unreported.insert(name, lost);
                }
            }
        }
        for name in fresh.settings.keys().filter(|name| !self.lost.contains_key(*name)) {
            let Some(now) = Reading::of(name, fresh) else { continue };
            let lost = before.readings.get(name).filter(|it| it.is_lost_by(&now));
            let kept = lost.map_or(now, |it| Reading { is_lost: true, ..it.clone() });
            self.readings.insert(name.clone(), kept);
        }
        let names = self.lost.keys().chain(self.readings.keys());
        for model in names.filter(|name| self.concern(name) && !before.concern(name)) {
            tracing::error!(
                model,
                "the store has lost orders that it confirmed; see `tailcut status`"
            );
        }
        // No driver will take a withdrawal's next step.
        let is_due = |order: &&Order| {
            let known = before.followed.get(&order.name).and_then(SignedOrder::read);
            known.is_none_or(|it| it.history.latest() != order.history.latest())
                || ours.get(&order.name).is_some_and(|it| it.withdrawn().is_some())
        };
        self.lost.values().filter(is_due).cloned().collect()
    }

    pub fn concern(&self, model: &str) -> bool {
        self.lost.contains_key(model) || self.readings.get(model).is_some_and(|it| it.is_lost)
    }

    /// The models whose removal was lost, each with that order's id.
    pub fn undeployed(&self) -> impl Iterator<Item = (String, u64)> {
        let removals = self.lost.values().filter(|it| it.model.is_none());
        let unsigned =
            self.readings.iter().filter(|(_, it)| it.is_lost && it.terms.shares.is_empty());
        removals
            .map(|it| (it.name.clone(), it.history.latest()))
            .chain(unsigned.map(|(name, it)| (name.clone(), it.terms.number.order)))
    }

    /// Tells the other nodes, unless one has since the store was `read`.
    pub async fn report(&self, store: &dyn Store, by: Kind, read: &Snapshot) -> Result<()> {
        for (name, lost) in &self.unreported {
            let key = [Snapshot::LOST_KEYS[usize::from(by == Kind::Server)], name].concat();
            let old = read.lost.get(&key).map(String::as_str);
            store.swap(Section::Reports, &key, old, &serde_json::to_string(lost)?).await?;
        }
        Ok(())
    }
}
