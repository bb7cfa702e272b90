//! Which etcd answered, and whether it may have lost writes.

use serde::{Deserialize, Serialize};

/// A cluster of etcd, and its leader's term.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Election {
    /// It follows from the members' addresses and the cluster token.
    pub cluster: u64,
    pub term: u64,
}

impl Election {
    /// That of a new cluster's first leader.
    const FIRST_TERM: u64 = 2;

    /// To lose writes takes a restart or another leader.
    pub(crate) fn may_have_lost_writes(self) -> bool {
        self.term > Self::FIRST_TERM
    }
}
