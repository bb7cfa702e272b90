//! A note in etcd that it lacks no order of the ledger, so that a node can start while the bundle store is down.
//!
//! To lose an order takes a new term, and an old disk has only the notes of earlier ones.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::records::checksum::Checksum;
use crate::records::{Contents, Kind, StoreId};
use crate::store::{Lease, Section, Store};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct CheckedTerm {
    store: StoreId,
    cluster: u64,
    term: u64,
    /// The store's last order then, since a note may be delayed until another disk is in place.
    order: u64,
}

/// In a secured store, each kind of node may write only keys that start as its own do.
fn key(kind: Kind) -> String {
    format!("{}[checked]", kind.keys())
}

impl CheckedTerm {
    pub fn of(contents: &Contents) -> Option<Self> {
        let (key, election) = contents.key.as_ref().zip(contents.election)?;
        Some(Self {
            store: key.id(),
            cluster: election.cluster,
            term: election.term,
            order: key.order,
        })
    }

    pub fn covers(self, later: Self) -> bool {
        Self { order: later.order, ..self } == later && self.order <= later.order
    }

    pub async fn is_noted(self, store: &dyn Store) -> Result<bool> {
        let keys = [Kind::Server, Kind::Frontend].map(key);
        let notes = store.get_all(&keys.each_ref().map(|it| (Section::Reports, &**it))).await?;
        let mut notes = notes.iter().flatten().filter_map(|it| Checksum::FIELD.read::<Self>(it));
        Ok(notes.any(|it| it.covers(self)))
    }

    pub async fn note(self, store: &dyn Store, by: Kind) -> Result<()> {
        if self.is_noted(store).await? {
            return Ok(());
        }
        store.put(Section::Reports, &key(by), &Checksum::FIELD.write(&self)?, Lease::NONE).await
    }
}
