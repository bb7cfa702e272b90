//! What a frontend keeps for each bundle that it has had queries for.

use std::sync::Arc;

use super::VersionStatus;
use super::agreement::Agreement;
use super::groups::Group;
use super::latency::Stopwatch;
use super::tenants::Tenants;
use crate::{Code, Digest, Time};

pub struct Version<C> {
    pub code: Arc<C>,
    pub stopwatch: Stopwatch,
    pub tenants: Tenants,
}

impl<C: Code> Version<C> {
    /// Checks a group that has ended. Returns the news if its tenant has just crossed the floor.
    pub fn sample(&mut self, group: Group<C>, now: Time) -> Option<VersionStatus<C>> {
        let tenant = self.tenants.get_mut(group.tenant());
        let was_too_low = tenant.is_too_low();
        tenant.sample(group, now);
        let (agreement, withheld) = (tenant.average(), tenant.is_too_low());
        (withheld != was_too_low).then(|| VersionStatus { agreement, withheld, ..self.status() })
    }

    pub fn status(&self) -> VersionStatus<C> {
        VersionStatus {
            code: self.code.clone(),
            service_time: self.stopwatch.learned().map(|timing| timing.median),
            agreement: self.tenants.agreement(),
            agreement_floor: self.tenants.floor(),
            agreement_checks: self.tenants.checks(),
            withheld: self.tenants.any_withheld() && !self.code.sizes().is_empty(),
        }
    }
}

/// A cluster has only a few versions live at once, so a list will do.
pub struct Versions<C> {
    list: Vec<Version<C>>,
    chosen_floor: Option<f32>,
}

impl<C: Code> Versions<C> {
    pub fn new(chosen_floor: Option<f32>) -> Self {
        Self { list: Vec::new(), chosen_floor }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Version<C>> {
        self.list.iter()
    }

    pub fn get(&self, bundle: Digest) -> Option<&Version<C>> {
        self.iter().find(|version| version.code.digest() == bundle)
    }

    pub fn get_mut(&mut self, bundle: Digest) -> Option<&mut Version<C>> {
        self.list.iter_mut().find(|version| version.code.digest() == bundle)
    }

    pub fn get_or_add(&mut self, code: &Arc<C>) -> &mut Version<C> {
        let known = self.iter().position(|version| version.code.digest() == code.digest());
        let index = known.unwrap_or_else(|| {
            self.list.push(Version {
                code: code.clone(),
                stopwatch: Stopwatch::default(),
                tenants: Tenants::new(Agreement::new(&**code, self.chosen_floor)),
            });
            self.list.len() - 1
        });
        &mut self.list[index]
    }

    /// A version that nobody else refers to can get no more queries.
    pub fn forget_unused(&mut self) {
        self.list.retain(|version| Arc::strong_count(&version.code) > 1);
    }
}
