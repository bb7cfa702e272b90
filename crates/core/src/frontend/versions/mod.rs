//! What a frontend keeps for each bundle that it has had queries for.

mod haste;
mod tenants;

use std::sync::{Arc, Weak};
use std::time::Duration;

use haste::Haste;
use rustc_hash::FxHashMap;
use tenants::Tenants;

use super::api::{Answer, Cause, Miss, Tenant};
use super::config::Config;
use super::groups::{Agreement, ParityMode};
use super::plan::{
    Budget, LateChoice, Latency, Plan, Planner, Policy, Rules, Schedule, Tools, Use,
};
use super::servers::{Servers, Usage};
use super::status::{LeastTimes, VersionStatus};
use crate::{Code, Digest, Role, SMALLER, SizeId, Time};

/// One query in this many begins a group of the next size in turn, needed or not. Otherwise a size
/// that no plan uses would never be timed, and where parity is rare, agreement would go unchecked.
const TRIAL_EVERY: u64 = 512;
/// Whole copies can double the servers' load. Once this many more queries have had one than not, the
/// quickest size for one member is tried out of turn. It may lack only a time, or have had a bad one.
const COPIES_PER_TRIAL: u32 = 64;
/// This many overruns in a row are no chance.
const ALWAYS: u32 = 4;

/// Queries that only other frontends see are taken to have the default deadline, and so about this.
const UNSEEN_SLACK: Duration = Duration::from_millis(40);

pub struct Version<C> {
    pub code: Arc<C>,
    /// A bundle that is loaded again is another `Arc`, and queries may hold any of them.
    other_loads: Vec<Weak<C>>,
    pub latency: Latency,
    pub budget: Budget,
    pub tenants: Tenants,
    /// Of its live queries.
    pub haste: Haste,
    /// A deferred query has missed while none had a lane, so the next goes first.
    pub is_starved: bool,
    /// When a deferred query was last answered.
    pub had_a_lane_at: Time,
    /// Sizes with less agreement than this are never used.
    least_agreement: f32,
    queries: u64,
    /// Those that its last query held.
    lanes: u8,
    /// How many more queries have lately had a copy as a precaution than have not.
    copies: u32,
    /// Queries that the model was too slow for, since it last gave an answer.
    overruns: u32,
}

/// What a query's plan depends on, besides its version.
pub struct PlanInputs<'a> {
    pub rules: Rules,
    pub tenant: Tenant,
    pub exact_only: bool,
    pub schedule: &'a Schedule,
    pub most_rebuilt: f32,
    pub stall_risk: f32,
    pub false_alarms: f32,
    /// Of the frontend's own timers.
    pub lateness: Duration,
    pub is_network_full: bool,
    /// The size that the tenant's group is filling up to try, if any.
    pub trial: Option<SizeId>,
}

impl<C: Code> Version<C> {
    /// Where servers run one batch at a time, a parity query takes the turn of a whole one. That
    /// costs more queries than it saves, so only a policy that insists gets any.
    pub fn rules(&self, policy: Policy) -> Rules {
        if policy == Policy::Auto && self.budget.runs_batches() { Policy::Resend } else { policy }
            .rules()
    }

    /// Whether the tenant's queries may have parity at present.
    pub fn allows_parity(&self, tenant: Tenant, now: Time) -> bool {
        let mode = self.tenants.agreement_of(tenant).mode(now);
        !self.code.sizes().is_empty() && mode != ParityMode::Withhold
    }

    /// A model that never ends in time also fills the servers, and more of them would not help.
    /// Nor would a frontend that never paused.
    pub fn review(&mut self, outcome: &mut Result<Answer<C>, Miss>) {
        match outcome {
            Ok(Answer { reconstruction: None, .. }) => self.overruns = 0,
            Err(Miss { cause: Cause::SlowModel, .. }) => {
                self.overruns = ALWAYS.min(self.overruns + 1)
            }
            Err(Miss {
                cause: cause @ (Cause::NoRoom | Cause::ServerQueue | Cause::OwnPause),
                ..
            }) if self.overruns == ALWAYS => *cause = Cause::SlowModel,
            _ => {}
        }
    }

    fn tools(&self, lanes: u8) -> Option<Tools<'_>> {
        Tools::new(
            (self.code.sizes(), self.code.losses_covered()),
            (&self.latency, lanes),
            self.least_agreement,
        )
    }

    /// Whether its servers' idle lanes are cores, whose use slows the others, and the policy heeds that.
    pub fn spares_cores(&self, rules: Rules) -> bool {
        rules.is_thrifty() && self.budget.is_on_cores()
    }

    /// See [`Rebuilt::used`](super::plan::Rebuilt::used).
    pub fn rebuilt_used(&self, tenant: Tenant) -> f32 {
        self.tenants
            .rebuilt_of(tenant)
            .map_or(f32::INFINITY, |it| it.used(self.budget.stays_saturated()))
    }

    /// See [`Rebuilt::used_of_ceiling`](super::plan::Rebuilt::used_of_ceiling).
    pub fn ceiling_used(&self, tenant: Tenant) -> f32 {
        self.tenants.rebuilt_of(tenant).map_or(0.0, |it| it.used_of_ceiling())
    }

    /// `None` until queries have been timed.
    pub fn late_choice(&self, left: Duration, lanes: u8) -> Option<LateChoice<'_>> {
        Some(LateChoice { tools: self.tools(lanes)?, left: left.as_secs_f32() })
    }

    /// The most faithful job for this many members that fits the time left. For one member, that
    /// may be a copy.
    pub fn best_role(&self, members: usize, left: Duration) -> Option<Role> {
        match self.tools(self.lanes) {
            Some(tools) => Some(tools.best(members, left.as_secs_f32())?.role),
            None if members == 1 => Some(Role::Model),
            None => self.code.best_size(members).map(Role::Parity),
        }
    }

    /// Whether a query alone can have a job that is much quicker than its own.
    pub fn has_smaller(&self) -> bool {
        self.smaller().next().is_some()
    }

    /// How long a query usually takes, on as many lanes as the last one held.
    pub fn service_time(&self) -> Option<Duration> {
        Some(self.latency.measured_on(self.lanes, Role::Model)?.median)
    }

    /// How long a query usually takes that is `allowed` so long, on the lanes that it would get.
    pub fn service_time_within(&self, allowed: Duration) -> Option<Duration> {
        Some(self.latency.measured_on(self.latency.lanes_for(allowed), Role::Model)?.median)
    }

    pub fn least_times(&self, policy: Policy, allowed: Duration) -> Option<LeastTimes> {
        let sizes = self.smaller().filter(|_| self.rules(policy).chooses_sizes());
        let share = sizes.map(|role| self.latency.cost(role)).fold(1.0, f32::min);
        let exact = self.latency.best_median(self.latency.lanes_for(allowed))?;
        Some(LeastTimes { exact, any: exact.mul_f32(share) })
    }

    fn smaller(&self) -> impl Iterator<Item = Role> {
        let sizes = self.code.sizes_for(1).filter(|(_, it)| it.agreement >= self.least_agreement);
        let is_timed = self.latency.measured(Role::Model).is_some();
        sizes
            .map(|(size, _)| Role::Parity(size))
            .filter(move |&it| is_timed && self.latency.cost(it) < SMALLER)
    }

    /// Counts a new query, and gives it its plan.
    pub fn admit(&mut self, inputs: &PlanInputs) -> Plan {
        self.lanes = inputs.schedule.timing.width.lanes;
        let mut plan = self.plan(inputs);
        let may_try = inputs.rules.chooses_sizes() && !inputs.exact_only;
        if may_try && let Some(size) = inputs.trial.or_else(|| self.size_to_try()) {
            plan =
                plan.trying(size, self.code.sizes()[size.index()].members, inputs.schedule.slack);
        }
        self.budget.admitted(plan.cover);
        self.tenants.stream(inputs.tenant).rebuilt.allow(inputs.most_rebuilt);
        plan
    }

    fn plan(&mut self, inputs: &PlanInputs) -> Plan {
        let PlanInputs { mut rules, tenant, exact_only, schedule, stall_risk, .. } = *inputs;
        let (now, k) = (schedule.began, self.code.group_size());
        if exact_only {
            rules.parity = Use::Never;
        }
        let stream = self.tenants.stream(tenant);
        stream.count_query(now);
        // On a full network every alarm is false, and every extra message makes the rest later.
        if inputs.is_network_full && rules.is_budgeted() && rules.parity != Use::Always {
            return Plan { cover: 0.0, ..Plan::NONE };
        }
        // A trial of agreement needs groups, whatever they are worth.
        let is_on_trial = stream.agreement.mode(now) == ParityMode::Try && !exact_only;
        if !rules.is_planned() || !self.latency.knows_its_shape() || is_on_trial {
            // Where no member's output would come in time, only a group of one can be checked.
            let is_alone =
                exact_only || is_on_trial && rules.is_planned() && schedule.slack.is_zero();
            return Plan::standing(inputs.rules, if is_alone { 1 } else { k }, schedule);
        }
        let arrivals = stream.arrivals();
        stream.plan(schedule.expires - now, exact_only, now, || {
            let slack = schedule.slack.max(schedule.timing.grace);
            let lateness = inputs.lateness.div_duration_f32(slack);
            let room = self.budget.room(lateness, inputs.false_alarms / stall_risk);
            let floor =
                if rules.parity == Use::Never { f32::INFINITY } else { self.least_agreement };
            let tools = Tools::new(
                (self.code.sizes(), self.code.losses_covered()),
                (&self.latency, self.lanes),
                floor,
            )
            .expect("it has been timed");
            Planner::new(tools, schedule, arrivals, room, stall_risk, rules).plan()
        })
    }

    /// A query has had a second job that it may not need.
    pub fn pay_for_precaution(&mut self, role: Role) {
        let cost = self.latency.cost(role);
        self.budget.spend(if self.budget.is_on_cores() { LateChoice::charge(cost) } else { cost });
        if role == Role::Model {
            // One is taken off for every query.
            self.copies = COPIES_PER_TRIAL.min(self.copies) + 2;
        }
    }

    /// The size to try with this query, if it is time for one.
    fn size_to_try(&mut self) -> Option<SizeId> {
        self.copies = self.copies.saturating_sub(1);
        if self.copies >= COPIES_PER_TRIAL && !self.has_smaller() {
            self.copies = 0;
            let sizes =
                self.code.sizes_for(1).filter(|(_, it)| it.agreement >= self.least_agreement);
            return Some(sizes.min_by(|a, b| a.1.time.total_cmp(&b.1.time))?.0);
        }
        if let Some(size) = self.latency.size_to_retry() {
            return Some(size);
        }
        self.queries += 1;
        let turn =
            self.queries.is_multiple_of(TRIAL_EVERY).then_some(self.queries / TRIAL_EVERY)?;
        let size = SizeId((turn.checked_rem(self.code.sizes().len() as u64)?) as u8);
        (self.code.sizes()[size.index()].agreement >= self.least_agreement).then_some(size)
    }

    /// Has the tenant's agreement told something. Returns the news if it has just crossed the floor.
    pub fn watch(
        &mut self,
        tenant: Tenant,
        tell: impl FnOnce(&mut Agreement),
    ) -> Option<VersionStatus<C>> {
        let tenant = &mut self.tenants.stream(tenant).agreement;
        let was_too_low = tenant.is_too_low();
        tell(tenant);
        let (agreement, withheld) = (tenant.average(), tenant.is_too_low());
        (withheld != was_too_low).then(|| VersionStatus { agreement, withheld, ..self.status() })
    }

    pub fn status(&self) -> VersionStatus<C> {
        VersionStatus {
            code: self.code.clone(),
            service_time: self.service_time(),
            agreement: self.tenants.agreement(),
            agreement_floor: self.tenants.floor(),
            agreement_checks: self.tenants.checks(),
            withheld: self.tenants.any_withheld() && !self.code.sizes().is_empty(),
        }
    }
}

pub struct Versions<C> {
    by_bundle: FxHashMap<Digest, Version<C>>,
    chosen_floor: Option<f32>,
    spare: f64,
    rules: Rules,
}

impl<C: Code> Versions<C> {
    pub fn new(config: &Config) -> Self {
        let (spare, rules) = (config.spare, config.policy.rules());
        Self { by_bundle: FxHashMap::default(), chosen_floor: config.agreement_floor, spare, rules }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Version<C>> {
        self.by_bundle.values()
    }

    pub fn get(&self, bundle: Digest) -> Option<&Version<C>> {
        self.by_bundle.get(&bundle)
    }

    /// Whether another version's queries cannot wait for a job of this one that `takes` so long.
    pub fn would_hold_up_another(
        &self,
        (bundle, takes): (Digest, Duration),
        servers: &Servers,
        now: Time,
    ) -> bool {
        let slack_of = |it: &Version<C>| it.haste.slack(now);
        let others = self.iter().filter(|it| it.code.digest() != bundle);
        others.filter_map(slack_of).any(|slack| slack < takes)
            || UNSEEN_SLACK < takes
                && servers.have_other_frontends()
                && servers.neighbours(bundle).any(|it| self.get(it).and_then(slack_of).is_none())
    }

    pub fn get_mut(&mut self, bundle: Digest) -> Option<&mut Version<C>> {
        self.by_bundle.get_mut(&bundle)
    }

    pub fn get_or_add(&mut self, code: &Arc<C>) -> &mut Version<C> {
        let version = self.by_bundle.entry(code.digest()).or_insert_with(|| Version {
            code: code.clone(),
            other_loads: Vec::new(),
            latency: Latency::new(code.sizes()),
            budget: Budget::new(self.spare, self.rules),
            least_agreement: self.chosen_floor.unwrap_or(Config::DEFAULT_AGREEMENT_FLOOR),
            is_starved: false,
            had_a_lane_at: Time::ZERO,
            queries: 0,
            lanes: 1,
            copies: 0,
            overruns: 0,
            haste: Haste::default(),
            tenants: Tenants::new(Agreement::new(&**code, self.chosen_floor)),
        });
        if !Arc::ptr_eq(&version.code, code) {
            version.other_loads.retain(|it| it.as_ptr() != Arc::as_ptr(code));
            version.other_loads.push(Arc::downgrade(&version.code));
            version.code = code.clone();
        }
        version
    }

    /// Each has a budget of its own, since models may be placed on different servers.
    pub fn review(&mut self, missed: usize, usage: impl Fn(Digest) -> Usage) {
        // A version that nobody else refers to can get no more queries.
        self.by_bundle.retain(|_, version| {
            version.other_loads.retain(|it| it.strong_count() > 0);
            Arc::strong_count(&version.code) > 1 || !version.other_loads.is_empty()
        });
        for version in self.by_bundle.values_mut() {
            version.budget.review(usage(version.code.digest()), missed);
            version.latency.review(missed);
            version.latency.busy = version.budget.busy();
            version.tenants.review(missed);
        }
    }
}
