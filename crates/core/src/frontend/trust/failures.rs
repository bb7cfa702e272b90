//! The inputs that the model is known to fail on, which have no answer to be rebuilt.

use rustc_hash::FxHashSet;

use crate::Fingerprint;

/// At least this many of the latest are remembered.
const REMEMBERED: usize = 32_768;

/// Nothing here expires, since it refuses no exact answer, and the first of those ends it.
#[derive(Default)]
pub struct Failures {
    newer: FxHashSet<Fingerprint>,
    older: FxHashSet<Fingerprint>,
}

impl Failures {
    pub fn add(&mut self, input: Fingerprint) {
        if self.newer.len() >= REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(input);
    }

    pub fn remove(&mut self, input: Fingerprint) {
        self.newer.remove(&input);
        self.older.remove(&input);
    }

    pub fn contains(&self, input: Fingerprint) -> bool {
        self.newer.contains(&input) || self.older.contains(&input)
    }
}
