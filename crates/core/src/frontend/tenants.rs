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
    /// What a tenant starts from.
    trained: Agreement,
}

impl Tenants {
    pub fn new(trained: Agreement) -> Self {
        Self { states: FxHashMap::default(), trained }
    }

    pub fn get(&self, tenant: Tenant) -> &Agreement {
        self.states.get(&tenant).unwrap_or(&self.trained)
    }

    pub fn get_mut(&mut self, tenant: Tenant) -> &mut Agreement {
        if self.states.len() >= REMEMBERED && !self.states.contains_key(&tenant) {
            self.states.clear();
        }
        self.states.entry(tenant).or_insert_with(|| self.trained.clone())
    }

    pub fn floor(&self) -> f32 {
        self.trained.floor()
    }

    pub fn any_withheld(&self) -> bool {
        self.states.values().chain([&self.trained]).any(Agreement::is_too_low)
    }

    pub fn checks(&self) -> u64 {
        self.states.values().map(Agreement::checks).sum()
    }

    /// Each tenant counts by how often it has been checked.
    pub fn agreement(&self) -> f32 {
        let weighted = self.states.values().map(|it| it.average() * it.checks() as f32);
        match self.checks() {
            0 => self.trained.average(),
            checks => weighted.sum::<f32>() / checks as f32,
        }
    }
}
