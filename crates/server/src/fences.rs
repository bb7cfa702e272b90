//! The failed rechecks that keep this server's bundles out of service, until an operator lifts them.

use std::collections::{BTreeSet, VecDeque};

use tailcut_core::Digest;
use tailcut_core::protocol::RecheckId;

const LIFTS_REMEMBERED: usize = 64;

#[derive(Default)]
pub struct Fences {
    failed: BTreeSet<(Digest, RecheckId)>,
    /// A frontend that has not yet heard of a lift may still send its fence.
    lifted: VecDeque<RecheckId>,
}

impl Fences {
    /// Returns whether it is news.
    pub fn add(&mut self, bundle: Digest, id: RecheckId) -> bool {
        !self.lifted.contains(&id) && self.failed.insert((bundle, id))
    }

    /// Returns the bundles that it was on. Another may still be on some of them.
    pub fn lift(&mut self, id: RecheckId) -> Vec<Digest> {
        let bundles = Vec::from_iter(self.failed.extract_if(.., |it| it.1 == id).map(|it| it.0));
        if !bundles.is_empty() {
            self.lifted.truncate(LIFTS_REMEMBERED - 1);
            self.lifted.push_front(id);
        }
        bundles
    }

    pub fn are_on(&self, bundle: Digest) -> bool {
        self.failed.iter().any(|it| it.0 == bundle)
    }

    pub fn all(&self) -> Vec<(Digest, RecheckId)> {
        self.failed.iter().copied().collect()
    }
}
