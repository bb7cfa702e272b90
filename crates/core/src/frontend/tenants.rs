//! What each tenant has to itself.
//!
//! A reconstruction depends on the other members of its group: their inputs can spoil it, and its
//! error says something about them. So groups never mix tenants. Nor does live agreement, or one
//! tenant's strange inputs would switch off everyone's reconstructions.

use rustc_hash::FxHashMap;

use super::agreement::Agreement;

/// Beyond this many for one version, all are forgotten.
const REMEMBERED: usize = 4096;

/// Clients that trust each other. Where nobody is told apart, all are the default one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tenant(pub u64);

/// The tenants of one version.
pub struct Tenants {
    states: FxHashMap<Tenant, Agreement>,
    measured_agreement: f32,
}

impl Tenants {
    pub fn new(measured_agreement: f32) -> Self {
        Self { states: FxHashMap::default(), measured_agreement }
    }

    pub fn agreement_of(&mut self, tenant: Tenant) -> &mut Agreement {
        if self.states.len() >= REMEMBERED && !self.states.contains_key(&tenant) {
            self.states.clear();
        }
        self.states.entry(tenant).or_insert_with(|| Agreement::new(self.measured_agreement))
    }

    /// Whether this tenant's agreement is too low for it to get reconstructions.
    pub fn is_withheld(&self, tenant: Tenant) -> bool {
        self.states.get(&tenant).is_some_and(Agreement::is_too_low)
    }

    pub fn any_withheld(&self) -> bool {
        self.agreements().any(Agreement::is_too_low)
    }

    pub fn checks(&self) -> u64 {
        self.agreements().map(Agreement::checks).sum()
    }

    /// Each tenant counts by how often it has been checked.
    pub fn agreement(&self) -> f32 {
        let weighted = self.agreements().map(|it| it.average() * it.checks() as f32);
        match self.checks() {
            0 => self.measured_agreement,
            checks => weighted.sum::<f32>() / checks as f32,
        }
    }

    fn agreements(&self) -> impl Iterator<Item = &Agreement> {
        self.states.values()
    }
}
