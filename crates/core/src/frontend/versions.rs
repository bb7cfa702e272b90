//! What a frontend keeps for each bundle that it has had queries for.

use std::sync::Arc;
use std::time::Duration;

use super::agreement::{Agreement, Stance};
use super::budget::Budget;
use super::groups::Group;
use super::latency::{Latency, Schedule};
use super::plan::{Plan, Planner, Tools};
use super::tenants::Tenants;
use super::{Config, Policy, Tenant, VersionStatus};
use crate::{Code, Digest, Role, SizeId, Time};

/// One query in this many begins a group of the next size in turn, needed or not. Otherwise a size
/// that no plan uses would never be timed, and where parity is rare, agreement would go unchecked.
const TRIAL_EVERY: u64 = 512;

pub struct Version<C> {
    pub code: Arc<C>,
    pub latency: Latency,
    pub tenants: Tenants,
    /// Sizes with less agreement than this are never used.
    least_agreement: f32,
    queries: u64,
}

/// What a query's plan depends on, besides its version.
pub struct Occasion<'a> {
    pub policy: Policy,
    pub tenant: Tenant,
    pub exact_only: bool,
    pub schedule: &'a Schedule,
    pub budget: &'a Budget,
    pub stall_risk: f32,
}

impl<C: Code> Version<C> {
    /// Whether the tenant's queries may have parity at present.
    pub fn allows_parity(&self, tenant: Tenant, now: Time) -> bool {
        let stance = self.tenants.agreement_of(tenant).stance(now);
        !self.code.sizes().is_empty() && stance != Stance::Withhold
    }

    /// The most faithful job for this many members that fits the time left. For one member, that
    /// may be a copy.
    pub fn best_role(&self, members: usize, left: Duration) -> Option<Role> {
        match Tools::new(&*self.code, &self.latency, self.least_agreement) {
            Some(tools) => Some(tools.best(members, left.as_secs_f32())?.role),
            None if members == 1 => Some(Role::Model),
            None => self.code.best_size(members).map(Role::Parity),
        }
    }

    pub fn plan(&mut self, occasion: &Occasion, now: Time) -> Plan {
        let Occasion { policy, tenant, exact_only, schedule, budget, stall_risk } = *occasion;
        let k = if exact_only { 1 } else { self.code.group_size() };
        let stream = self.tenants.stream(tenant);
        stream.count_query(now);
        // A trial of agreement needs groups, whatever they are worth.
        let is_on_trial = stream.agreement.stance(now) == Stance::Try && k > 1;
        let can_plan = self.latency.knows_its_shape() && !is_on_trial;
        let Some(limits) = policy.limits(k).filter(|_| can_plan) else {
            return policy.standing_plan(k, schedule);
        };
        let arrivals = stream.arrivals();
        stream.plan(schedule.expires - now, exact_only, now, || {
            let floor = if limits.parity { self.least_agreement } else { f32::INFINITY };
            let tools = Tools::new(&*self.code, &self.latency, floor).expect("it has been timed");
            Planner::new(tools, schedule, arrivals, budget.room(), stall_risk, limits).plan()
        })
    }

    /// The size to try with this query, if it is time for one.
    pub fn size_to_try(&mut self) -> Option<SizeId> {
        self.queries += 1;
        let turn =
            self.queries.is_multiple_of(TRIAL_EVERY).then_some(self.queries / TRIAL_EVERY)?;
        let size = SizeId((turn % self.code.sizes().len() as u64) as u8);
        (self.code.sizes()[size.index()].agreement >= self.least_agreement).then_some(size)
    }

    /// Checks a group that has ended. Returns the news if its tenant has just crossed the floor.
    pub fn sample(&mut self, group: Group<C>, now: Time) -> Option<VersionStatus<C>> {
        let tenant = &mut self.tenants.stream(group.tenant()).agreement;
        let was_too_low = tenant.is_too_low();
        tenant.sample(group, now);
        let (agreement, withheld) = (tenant.average(), tenant.is_too_low());
        (withheld != was_too_low).then(|| VersionStatus { agreement, withheld, ..self.status() })
    }

    pub fn status(&self) -> VersionStatus<C> {
        VersionStatus {
            code: self.code.clone(),
            service_time: self.latency.measured(Role::Model).map(|timing| timing.median),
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
                latency: Latency::new(code.sizes()),
                least_agreement: self.chosen_floor.unwrap_or(Config::DEFAULT_AGREEMENT_FLOOR),
                queries: 0,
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
