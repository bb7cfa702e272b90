//! How the nodes use the store, which depends on the fleet's size.
//!
//! The first frontend by name publishes it, and every node reads it as it checks its own keys. A small
//! fleet has no such key, and the default holds.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// It lies among the frontends' reports, where frontends may write.
pub(crate) const KEY: &str = "frontend-[layout]";
/// Begins the keys that copy each cell's members.
pub(crate) const CELL_KEYS: &str = "frontend-[cell]";

/// Leases only tidy up after the dead. Stalls are noticed from traffic, a thousand times sooner.
pub const SHORTEST_LEASE: Duration = Duration::from_secs(12);
/// How many nodes check the store each second, however many there are.
const CHECKS_PER_SECOND: usize = 160;
/// Up to this many nodes check it at every renewal of their leases.
const SMALL_FLEET: usize = 640;
/// How many nodes read a change each second.
const READS_PER_SECOND: f64 = 5000.0;
/// A cell has at least this part of the size above which a fleet is split.
const CELLS_PER_LIMIT: usize = 6;
/// A cell keeps a frontend for each this many nodes of that size, so that its load evens out.
const NODES_PER_FRONTEND: usize = 100;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Layout {
    /// These follow the real counts in steps, and downwards only slowly.
    pub nodes: usize,
    pub frontends: usize,
    /// Nodes store what they have in common [only once](crate::records::shared).
    pub compact: bool,
    /// If there are several, each frontend follows only its own cell's members.
    pub cells: usize,
}

/// The fleet as it is now.
#[derive(Clone, Copy)]
pub(crate) struct FleetSize {
    pub nodes: usize,
    pub frontends: usize,
    pub models: usize,
}

impl Layout {
    /// The counts fall only if they `may_shrink`, since an outage of the store can end every lease.
    pub(crate) fn next(self, size: FleetSize, split_above: usize, may_shrink: bool) -> Self {
        let follow = |old: usize, new: usize| match new {
            _ if new > old + old / 10 => new,
            _ if may_shrink && new < old * 3 / 4 => old * 3 / 4,
            _ => old,
        };
        let nodes = follow(self.nodes, size.nodes);
        let frontends = follow(self.frontends, size.frontends);
        let compact = nodes * size.models > 5 * split_above;
        let by_size = if nodes > split_above { CELLS_PER_LIMIT * nodes / split_above } else { 1 };
        let cells = by_size.min(frontends / split_above.div_ceil(NODES_PER_FRONTEND)).max(1);
        let next = Self { nodes, frontends, compact, cells: 1 << cells.ilog2() };
        if compact || next.is_large() || next.cells > 1 { next } else { Self::default() }
    }

    pub(crate) fn is_large(self) -> bool {
        self.nodes > SMALL_FLEET
    }

    /// The longest that a node goes on renewing its lease without reading the store.
    pub(crate) fn check_interval(self) -> Duration {
        Duration::from_secs(if self.is_large() { self.nodes / CHECKS_PER_SECOND } else { 0 } as u64)
    }

    /// Renewals are most of what an idle fleet asks of etcd, so a large one's leases are longer.
    pub(crate) fn lease(self) -> Duration {
        SHORTEST_LEASE + Duration::from_secs(self.check_interval().as_secs() / 3)
    }

    /// The time over which the nodes spread their reads of a change.
    pub(crate) fn spread(self) -> Duration {
        let nodes = if self.is_large() { self.nodes } else { 0 };
        Duration::from_secs_f64(nodes as f64 / READS_PER_SECOND)
    }

    pub(crate) fn cell_of(self, frontend: &str) -> Option<usize> {
        (self.cells > 1).then(|| hash(frontend) as usize % self.cells)
    }

    /// Begins the keys of one cell's members.
    pub(crate) fn keys_of(self, cell: usize) -> String {
        format!("{CELL_KEYS}{cell}of{}-", self.cells)
    }
}

/// The same in every process and release.
pub(crate) fn hash(name: &str) -> u32 {
    u32::from_be_bytes(*Sha256::digest(name).first_chunk().expect("a digest has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn size(nodes: usize, models: usize) -> FleetSize {
        FleetSize { nodes, frontends: nodes / 5, models }
    }

    #[test]
    fn only_a_large_fleet_changes_how_it_uses_the_store() {
        let of = |size| Layout::default().next(size, 1500, false);
        assert_eq!(of(size(600, 10)), Layout::default());
        assert_eq!((of(size(950, 50)).compact, of(size(950, 50)).cells), (true, 1));
        assert_eq!(of(size(10_000, 50)).cells, 32);
        assert_eq!(of(FleetSize { frontends: 40, ..size(10_000, 50) }).cells, 2);
    }

    #[test]
    fn the_end_of_every_lease_changes_little() {
        let large = Layout::default().next(size(10_000, 50), 1500, false);
        assert_eq!(large.next(size(0, 50), 1500, false), large);
        assert_eq!(large.next(size(9000, 50), 1500, true), large);
        let shrunk = large.next(size(0, 50), 1500, true);
        assert!(
            shrunk.compact && 4 * shrunk.check_interval() >= 3 * large.check_interval() * 9 / 10
        );
    }
}
