//! What a frontend keeps for each bundle that it has had queries for.

use std::sync::Arc;

use super::tenants::Tenants;
use super::timing::Stopwatch;
use crate::{Code, Digest};

pub struct Version<C> {
    pub code: Arc<C>,
    pub stopwatch: Stopwatch,
    /// The open groups are in here, which keeps versions apart.
    pub tenants: Tenants,
}

/// A cluster has only a few versions live at once, so a list will do.
pub struct Versions<C>(Vec<Version<C>>);

impl<C: Code> Versions<C> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Version<C>> {
        self.0.iter()
    }

    pub fn get(&self, bundle: Digest) -> Option<&Version<C>> {
        self.iter().find(|version| version.code.digest() == bundle)
    }

    pub fn get_mut(&mut self, bundle: Digest) -> Option<&mut Version<C>> {
        self.0.iter_mut().find(|version| version.code.digest() == bundle)
    }

    pub fn get_or_add(&mut self, code: &Arc<C>) -> &mut Version<C> {
        let known = self.iter().position(|version| version.code.digest() == code.digest());
        let index = known.unwrap_or_else(|| {
            self.0.push(Version {
                code: code.clone(),
                stopwatch: Stopwatch::default(),
                tenants: Tenants::new(code.measured_agreement()),
            });
            self.0.len() - 1
        });
        &mut self.0[index]
    }

    /// A version that nobody else refers to can get no more queries.
    pub fn forget_unused(&mut self) {
        self.0.retain(|version| Arc::strong_count(&version.code) > 1);
    }
}
