//! Keeps a node from following a store that has gone back in time with no restore.
//!
//! etcd does that if a member votes with an old or empty disk.

use std::collections::BTreeMap;

use crate::records::{Contents, StoreId, Terms};
use crate::store::Election;

#[derive(Clone, Default)]
pub struct LostOrders {
    /// Of the last reading: the store, its latest order and its leader.
    last: Option<(StoreId, u64, Election)>,
    /// By model, the terms that the store has forgotten.
    terms: BTreeMap<String, Terms>,
}

impl LostOrders {
    /// `ours` are the terms that we went by before this reading.
    pub fn follow(&mut self, ours: &BTreeMap<String, Terms>, fresh: &Contents) {
        let now = fresh.key.as_ref().zip(fresh.election).map(|(key, it)| (key.id(), key.order, it));
        match std::mem::replace(&mut self.last, now).zip(now) {
            Some((old, new)) if old.0 == new.0 && old.1 <= new.1 => {}
            Some((old, new)) if old.0 == new.0 && new.2.follows(old.2) => {
                tracing::error!(
                    "the store has lost orders that it confirmed; see `tailcut status`"
                );
                self.terms.clone_from(ours);
            }
            _ => self.terms.clear(),
        }
        let stored = fresh.epoch();
        self.terms.retain(|name, ours| {
            let Some(theirs) = stored.models.get(name) else { return false };
            let is_asked_for = theirs.number.order > ours.number.order
                && (theirs.shares.is_empty() || fresh.metadata.is_imposed(name));
            !is_asked_for && !ours.are_like(theirs)
        });
    }

    pub fn concern(&self, model: &str) -> bool {
        self.terms.contains_key(model)
    }

    /// The models whose removal was lost, with their terms.
    pub fn undeployed(&self) -> impl Iterator<Item = (String, Terms)> {
        self.terms.clone().into_iter().filter(|(_, terms)| terms.shares.is_empty())
    }
}
