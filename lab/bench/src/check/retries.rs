//! Which attempts belong to one query. Each is checked like any other, and the query counts once.

use anyhow::Result;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::record::{Entry, QueryId, Record};

#[derive(Default)]
pub struct Retries {
    /// The attempt before each retry.
    earlier: FxHashMap<QueryId, QueryId>,
    retried: FxHashSet<QueryId>,
}

impl Retries {
    pub fn of(records: &[Record]) -> Result<Self> {
        let mut retries = Self::default();
        for entry in records.iter().flat_map(|record| &record.logs).flat_map(|log| log.entries()) {
            if let Entry::Retry { query, of } = entry? {
                retries.earlier.insert(query, of);
                retries.retried.insert(of);
            }
        }
        Ok(retries)
    }

    pub fn before(&self, attempt: QueryId) -> Option<QueryId> {
        self.earlier.get(&attempt).copied()
    }

    pub fn is_last(&self, attempt: QueryId) -> bool {
        !self.retried.contains(&attempt)
    }
}
