//! Tells an etcd that was restored from one that has lost writes.
//!
//! A restore keeps the revision, and begins Raft's log and its terms anew. Each revision takes an entry
//! in the log, so only a restore lets the revision gain on the log's index. And only a restore leaves
//! an order in a store whose term is lower than that order's.

use serde::{Deserialize, Serialize};

/// A cluster of etcd, and its leader's term.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Election {
    pub cluster: u64,
    pub term: u64,
    /// `None` if etcd does not let us know.
    pub position: Option<Position>,
    /// How many restores the store is known to have come through.
    pub restores: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Position {
    pub revision: u64,
    /// In Raft's log.
    pub index: u64,
}

impl Position {
    /// etcd does not read the two at one moment, so a small gain proves nothing.
    fn shows_restore_since(self, then: Self) -> bool {
        let revisions = self.revision.saturating_sub(then.revision);
        revisions > 0 && self.index + then.index / 8 < then.index + revisions
    }
}

impl Election {
    /// That of a new cluster's first leader. A restore makes a new cluster, even if its id is the old one's.
    const FIRST_TERM: u64 = 2;

    /// Counts its restores, given the election of the `last` order that the store has.
    pub(crate) fn counted_from(self, last: Self) -> Self {
        let then = last.position.unwrap_or_default();
        let is_restored = ![0, self.cluster].contains(&last.cluster)
            || self.term < last.term
            || self.position.is_some_and(|it| it.shows_restore_since(then));
        Self { restores: last.restores + u64::from(is_restored), ..self }
    }

    /// Whether etcd has gone on from the `earlier` one through an election, and not through a restore.
    pub(crate) fn follows(self, earlier: Self) -> bool {
        self.cluster == earlier.cluster
            && self.may_have_lost_writes()
            && self.restores <= earlier.restores
    }

    pub(crate) fn may_have_lost_writes(self) -> bool {
        self.term > Self::FIRST_TERM
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_under_a_new_token_counts_once_however_long_ago_it_was() {
        let at = |cluster, term| Election { cluster, term, ..Election::default() };
        let (in_backup, old_disk) = (at(1, 5), at(2, 3));
        let later_order = at(2, 9).counted_from(in_backup);
        assert!(old_disk.counted_from(in_backup).follows(later_order));
    }

    #[test]
    fn where_etcd_hides_its_log_only_a_term_below_a_stored_orders_shows_a_restore() {
        let at = |term| Election { term, ..Election::default() };
        let (stored, missing) = (at(4), at(9));
        assert!(at(5).counted_from(stored).follows(missing));
        assert!(!at(3).counted_from(stored).follows(missing));
    }
}
