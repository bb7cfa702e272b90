//! The stores that began as restored backups of others.
//!
//! Nothing shows whether a backup was only tried, or took its original's place. So an empty etcd is
//! given the orders of neither unasked, and an operator is shown both.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::store_key::StoreId;

/// One file beside the ledgers lists them all. It only ever makes a command ask, so it is not signed.
#[derive(Default, Serialize, Deserialize)]
pub struct Copies {
    all: Vec<Copy>,
}

#[derive(Serialize, Deserialize)]
pub struct Copy {
    pub store: StoreId,
    pub of: StoreId,
    /// The serial of its restore.
    pub at: u64,
}

impl Copies {
    pub fn add(&mut self, copy: Copy) {
        self.all.push(copy);
    }

    pub fn is_copy(&self, store: StoreId) -> bool {
        self.all.iter().any(|it| it.store == store)
    }

    /// Those that were made of this store after the order with this serial, and their own copies.
    pub fn since(&self, store: StoreId, serial: u64) -> BTreeSet<StoreId> {
        let mut found = BTreeSet::new();
        for copy in &self.all {
            if copy.of == store && copy.at > serial || found.contains(&copy.of) {
                found.insert(copy.store);
            }
        }
        found
    }

    /// The store's first original, and every copy that stems from that.
    pub fn family_of(&self, store: StoreId) -> BTreeSet<StoreId> {
        let up = |store, copy: &Copy| if copy.store == store { copy.of } else { store };
        let first = self.all.iter().rev().fold(store, up);
        BTreeSet::from_iter(self.since(first, 0).into_iter().chain([first]))
    }
}
