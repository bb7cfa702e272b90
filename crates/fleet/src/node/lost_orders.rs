//! Keeps a node to the [orders that the store has lost](LostOrder), and to what else it has read
//! and the store has forgotten: a rollout's steps, and the unsigned orders of the previous release.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;

use crate::records::{Contents, Kind, LostOrder, Model, Order, SignedOrder, StoreKey};
use crate::store::{Section, Snapshot, Store};

/// All but the last are by model.
#[derive(Clone, Default)]
pub struct LostOrders {
    /// The latest order that we go by, whether the store has it or not.
    followed: BTreeMap<String, SignedOrder>,
    /// The outcomes of those that it has lost.
    lost: BTreeMap<String, Order>,
    /// Those that we know of only by another node's reading, which may be stale, or from nodes that
    /// have no right to change a version.
    hearsay: BTreeSet<String>,
    /// Those that no node has reported yet.
    unreported: BTreeMap<String, LostOrder>,
    /// The id of the latest order that we saw a restore undo.
    undone: BTreeMap<String, u64>,
    /// The id of the latest reading that the store has gone back from. Another node's may be older.
    furthest: BTreeMap<String, u64>,
    /// The last that we followed.
    readings: BTreeMap<String, Reading>,
    /// As in [`Contents`].
    settled: Vec<String>,
}

/// How far the store had come with one model.
#[derive(Clone)]
struct Reading {
    state: Order,
    is_lost: bool,
}

impl Reading {
    fn of(name: &str, store: &Contents) -> Option<Self> {
        let (key, settings, model) =
            (store.key.as_ref()?, store.settings.get(name)?, store.models.get(name));
        // Of two nodes' readings, the later has the higher id.
        let id = key.order.saturating_add(model.map_or(0, |it| it.epoch)).saturating_add(1);
        let history = store.history_of(name).then(id, false);
        let state = Order::new((key.id(), store.election?), name, history, model, settings);
        let state = Order { is_by_node: true, ..state };
        (!store.damage.contains_key(name)).then_some(Self { state, is_lost: false })
    }

    /// Those of its settings and of its record. The second starts anew only as the first grows.
    fn epochs(&self) -> (u64, u64) {
        (self.state.settings.epoch, self.state.model.as_ref().map_or(0, |it| it.epoch))
    }

    /// Nobody else will heed it if it takes a token to sign.
    fn to_report(&self, store: &Contents) -> Option<LostOrder> {
        let signed = SignedOrder::new(&self.state, &store.key.as_ref()?.signer(None).ok()?).ok()?;
        Some(LostOrder::new(signed, self.state.model.as_ref())).filter(|it| store.vouches_for(it))
    }
}

impl LostOrders {
    /// Returns the outcomes that must take the place of `ours`.
    pub fn follow(&mut self, ours: &BTreeMap<String, Model>, fresh: &Contents) -> Vec<Order> {
        let before = std::mem::take(self);
        let own =
            before.followed.iter().map(|(name, it)| LostOrder::new(it.clone(), ours.get(name)));
        self.followed.clone_from(&fresh.orders);
        self.settled.clone_from(&fresh.settled);
        self.undone.clone_from(&before.undone);
        self.furthest.clone_from(&before.furthest);
        for (name, ours) in &before.readings {
            if Reading::of(name, fresh).is_some_and(|now| now.epochs() < ours.epochs()) {
                self.furthest.insert(name.clone(), ours.state.history.latest());
            }
        }
        let all = fresh.lost.values().map(|it| (it.clone(), true)).chain(own.map(|it| (it, false)));
        for (lost, is_reported) in all {
            let Some(order) = lost.outcome().filter(|it| fresh.lacks(it)) else { continue };
            let (name, id) = (order.name.clone(), order.history.latest());
            if !fresh.has_lost(&order) {
                self.undone.insert(name, id);
            } else if self.undone.get(&name) < Some(&id)
                && !(order.is_by_node && self.furthest.get(&name) > Some(&id))
                && self.lost.get(&name).is_none_or(|it| it.history.latest() < id)
            {
                self.followed.insert(name.clone(), lost.signed.clone());
                self.lost.insert(name.clone(), order);
                if !is_reported && fresh.vouches_for(&lost) {
                    self.unreported.insert(name, lost);
                }
            }
        }
        for name in fresh.settings.keys().filter(|name| !self.lost.contains_key(*name)) {
            let Some(now) = Reading::of(name, fresh) else { continue };
            let ahead =
                before.readings.get(name).filter(|it| it.is_lost || now.epochs() < it.epochs());
            let lost = ahead.filter(|it| fresh.has_lost(&it.state));
            self.unreported.extend(lost.and_then(|it| Some((name.clone(), it.to_report(fresh)?))));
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
        let is_news = |order: &Order| {
            let known = before.followed.get(&order.name).and_then(SignedOrder::read);
            known.is_none_or(|it| it.history.latest() != order.history.latest())
        };
        let is_hearsay = |order: &Order| {
            order.is_by_node && !self.furthest.contains_key(&order.name)
                || fresh.key.as_ref().is_some_and(StoreKey::needs_token)
        };
        let hearsay = self
            .lost
            .values()
            .filter(|it| before.hearsay.contains(&it.name) || is_news(it) && is_hearsay(it));
        self.hearsay = hearsay.map(|it| it.name.clone()).collect();
        // No driver will take a withdrawal's next step.
        let is_due = |order: &&Order| {
            is_news(order) || ours.get(&order.name).is_some_and(|it| it.withdrawn().is_some())
        };
        self.lost.values().filter(is_due).cloned().collect()
    }

    pub fn are_hearsay(&self, model: &str) -> bool {
        self.hearsay.contains(model)
    }

    pub fn concern(&self, model: &str) -> bool {
        self.lost.contains_key(model) || self.readings.get(model).is_some_and(|it| it.is_lost)
    }

    /// The models whose removal was lost, each with that order's id.
    pub fn undeployed(&self) -> impl Iterator<Item = (String, u64)> {
        let unsigned = self.readings.values().filter(|it| it.is_lost).map(|it| &it.state);
        let removals = self.lost.values().chain(unsigned).filter(|it| it.model.is_none());
        removals.map(|it| (it.name.clone(), it.history.latest()))
    }

    /// Tells the other nodes, and removes what has been settled, unless one has since the store was `read`.
    pub async fn report(&self, store: &dyn Store, by: Kind, read: &Snapshot) -> Result<()> {
        let start = Snapshot::LOST_KEYS[usize::from(by == Kind::Server)];
        let old = |key: &str| read.lost.get(key).map(String::as_str);
        for (name, lost) in &self.unreported {
            let key = [start, name].concat();
            store.swap(Section::Reports, &key, old(&key), &serde_json::to_string(lost)?).await?;
        }
        for key in self.settled.iter().filter(|it| it.starts_with(start)) {
            store
                .write_if(&[(Section::Reports, key, old(key))], &[(Section::Reports, key, None)])
                .await?;
        }
        Ok(())
    }
}
