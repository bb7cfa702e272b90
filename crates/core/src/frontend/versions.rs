//! What a frontend keeps for each bundle that it has had queries for.

use std::sync::Arc;
use std::time::Duration;

use super::Frontend;
use super::group::GroupId;
use super::timing::{Stopwatch, Timing};
use crate::{Code, Digest};

pub struct Version<C> {
    pub code: Arc<C>,
    pub stopwatch: Stopwatch,
    /// The group that is taking members. Having one for each version keeps versions apart.
    pub open_group: Option<GroupId>,
}

/// A cluster has only a few versions live at once, so a list will do.
pub struct Versions<C>(Vec<Version<C>>);

impl<C: Code> Versions<C> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn get(&mut self, bundle: Digest) -> Option<&mut Version<C>> {
        self.0.iter_mut().find(|version| version.code.digest() == bundle)
    }

    pub fn get_or_add(&mut self, code: &Arc<C>) -> &mut Version<C> {
        let known = self.0.iter().position(|version| version.code.digest() == code.digest());
        let index = known.unwrap_or_else(|| {
            let stopwatch = Stopwatch::default();
            self.0.push(Version { code: code.clone(), stopwatch, open_group: None });
            self.0.len() - 1
        });
        &mut self.0[index]
    }

    /// `allowed` is the time that the job has, which is all there is to guess from at first.
    pub fn timing(&mut self, bundle: Digest, allowed: Duration) -> Timing {
        match self.get(bundle) {
            Some(version) => version.stopwatch.timing(allowed),
            None => Stopwatch::default().timing(allowed),
        }
    }
}

impl<C: Code, T> Frontend<C, T> {
    /// A version that nobody else refers to can get no more queries.
    pub(super) fn forget_unused_versions(&mut self) {
        self.versions.0.retain(|version| Arc::strong_count(&version.code) > 1);
    }
}
