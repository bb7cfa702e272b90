//! What each tenant has to itself.
//!
//! A reconstruction depends on the other members of its group: their inputs can spoil it, and its
//! error says something about them. So groups never mix tenants. Nor does live agreement, or one
//! tenant's strange inputs would switch off everyone's reconstructions.

use rustc_hash::FxHashMap;

use super::agreement::Agreement;
use super::group::GroupId;

/// Beyond this many for one version, those with no group open are forgotten.
const REMEMBERED: usize = 4096;

/// Clients that trust each other. Where nobody is told apart, all are the default one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tenant(pub u64);

pub struct TenantState {
    /// The group that is taking members.
    pub open_group: Option<GroupId>,
    pub agreement: Agreement,
}

/// The tenants of one version.
pub struct Tenants {
    states: FxHashMap<Tenant, TenantState>,
    measured_agreement: f32,
}

impl Tenants {
    pub fn new(measured_agreement: f32) -> Self {
        Self { states: FxHashMap::default(), measured_agreement }
    }

    pub fn open_group(&self, tenant: Tenant) -> Option<GroupId> {
        self.states.get(&tenant)?.open_group
    }

    pub fn get_or_add(&mut self, tenant: Tenant) -> &mut TenantState {
        if self.states.len() >= REMEMBERED && !self.states.contains_key(&tenant) {
            self.states.retain(|_, state| state.open_group.is_some());
        }
        self.states.entry(tenant).or_insert_with(|| TenantState {
            open_group: None,
            agreement: Agreement::new(self.measured_agreement),
        })
    }

    /// Whether this tenant's agreement is too low for it to get reconstructions.
    pub fn is_withheld(&self, tenant: Tenant) -> bool {
        self.states.get(&tenant).is_some_and(|state| state.agreement.is_too_low())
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
        self.states.values().map(|state| &state.agreement)
    }
}
