//! Keeps a node to the [orders that the store has lost](LostOrder).

use std::collections::BTreeMap;

use anyhow::Result;

use crate::records::{Contents, Kind, LostOrder, Model, Order, SignedOrder};
use crate::store::{Section, Snapshot, Store};

/// All are by model.
#[derive(Clone, Default)]
pub struct LostOrders {
    /// The latest order that we go by, whether the store has it or not.
    followed: BTreeMap<String, SignedOrder>,
    /// The outcomes of those that it has lost.
    lost: BTreeMap<String, Order>,
    /// Those that no node has reported yet.
    unreported: BTreeMap<String, LostOrder>,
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
        for model in self.lost.keys().filter(|name| !before.concern(name)) {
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
        self.lost.contains_key(model)
    }

    /// The models whose removal was lost, each with that order's id.
    pub fn undeployed(&self) -> impl Iterator<Item = (String, u64)> {
        let removals = self.lost.values().filter(|it| it.model.is_none());
        removals.map(|it| (it.name.clone(), it.history.latest()))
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
