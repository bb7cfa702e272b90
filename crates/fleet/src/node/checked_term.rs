//! A note in etcd that it lacks no order of the ledger, so that a node can start while the bundle store is down.
//!
//! To lose an order takes a new term, and an old disk has only the notes of earlier ones. A restored
//! backup counts its terms from the start again, so a note also has a [mark](Store::run_mark) of etcd's run.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::records::checksum::Checksum;
use crate::records::{Contents, Kind, StoreId};
use crate::store::{Lease, Section, Store};

/// Between two nodes' marks of one run. A node whose clock is further off waits for the ledger.
const MARKS_DIFFER_BY_MS: u64 = 2000;

#[derive(Serialize, Deserialize)]
struct Note {
    checked: CheckedTerm,
    run_mark: u64,
}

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
        let mut notes = notes.iter().flatten().filter_map(|it| Checksum::FIELD.read::<Note>(it));
        let mark = store.run_mark().await?;
        Ok(notes
            .any(|it| it.checked.covers(self) && it.run_mark.abs_diff(mark) <= MARKS_DIFFER_BY_MS))
    }

    pub async fn note(self, store: &dyn Store, by: Kind) -> Result<()> {
        if self.is_noted(store).await? {
            return Ok(());
        }
        let note = Note { checked: self, run_mark: store.run_mark().await? };
        store.put(Section::Reports, &key(by), &Checksum::FIELD.write(&note)?, Lease::NONE).await
    }
}
