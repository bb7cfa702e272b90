//! What each tenant has to itself.
//!
//! A reconstruction depends on the other members of its group: their inputs can spoil it, and its
//! error says something about them. So groups never mix tenants. Nor does live agreement, or one
//! tenant's strange inputs would switch off everyone's reconstructions.

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::Time;
use crate::frontend::api::Tenant;
use crate::frontend::groups::Agreement;
use crate::frontend::plan::{Arrivals, Plan, Rebuilt};

/// Beyond this many for one version, all are forgotten.
const REMEMBERED: usize = 4096;
/// A tenant's rate is measured over about this many queries.
const RATE_WINDOW: f32 = 128.0;
/// Queries that are this close together came in one request, or one album.
const AT_ONCE: Duration = Duration::from_micros(100);
/// A plan is made afresh after this long.
const PLAN_LIFE: Duration = Duration::from_millis(200);
/// Queries share a plan if their times allowed differ by no more than one part in this many.
const ALIKE: u32 = 12;
/// Beyond this many plans for one tenant, a query makes do with the nearest. Planning takes time.
const MOST_PLANS: usize = 12;

/// One tenant's queries for one version.
pub struct Stream {
    pub agreement: Agreement,
    pub rebuilt: Rebuilt,
    last_query: Option<Time>,
    gaps: f32,
    mean_gap: f32,
    /// The share of gaps that were no longer than [`AT_ONCE`].
    at_once: f32,
    plans: SmallVec<[Planned; 1]>,
}

struct Planned {
    allowed: Duration,
    exact_only: bool,
    made: Time,
    plan: Plan,
}

impl Stream {
    pub fn count_query(&mut self, now: Time) {
        if let Some(last) = self.last_query.replace(now) {
            self.gaps = (self.gaps + 1.0).min(RATE_WINDOW);
            self.at_once += (f32::from(now - last <= AT_ONCE) - self.at_once) / self.gaps;
            // The cap lets the rate recover soon after a lull.
            self.mean_gap += ((now - last).as_secs_f32().min(0.25) - self.mean_gap) / self.gaps;
        }
    }

    pub fn arrivals(&self) -> Arrivals {
        let rate = 1.0 / self.mean_gap.max(1e-6);
        // Some are close together by chance.
        let share = (self.at_once - rate * AT_ONCE.as_secs_f32()).clamp(0.0, 0.9);
        Arrivals { rate, companions: share / (1.0 - share) }
    }

    /// The plan that a like query had a moment ago, or else a new one.
    pub fn plan(
        &mut self,
        allowed: Duration,
        exact_only: bool,
        now: Time,
        make: impl FnOnce() -> Plan,
    ) -> Plan {
        self.plans.retain(|it| now - it.made < PLAN_LIFE);
        let alike = self.plans.iter().filter(|it| it.exact_only == exact_only);
        if let Some(nearest) = alike.min_by_key(|it| it.allowed.abs_diff(allowed))
            && (nearest.allowed.abs_diff(allowed) <= allowed / ALIKE
                || self.plans.len() >= MOST_PLANS)
        {
            return nearest.plan.shifted(nearest.allowed, allowed);
        }
        let plan = make();
        self.plans.push(Planned { allowed, exact_only, made: now, plan });
        plan
    }
}

/// The tenants of one version.
pub struct Tenants {
    streams: FxHashMap<Tenant, Stream>,
    /// What a tenant starts from.
    trained: Agreement,
}

impl Tenants {
    pub fn new(trained: Agreement) -> Self {
        Self { streams: FxHashMap::default(), trained }
    }

    pub fn agreement_of(&self, tenant: Tenant) -> &Agreement {
        self.streams.get(&tenant).map_or(&self.trained, |stream| &stream.agreement)
    }

    pub fn rebuilt_of(&self, tenant: Tenant) -> Option<&Rebuilt> {
        Some(&self.streams.get(&tenant)?.rebuilt)
    }

    pub fn review(&mut self, missed: usize) {
        self.streams.values_mut().for_each(|stream| stream.rebuilt.review(missed));
    }

    pub fn stream(&mut self, tenant: Tenant) -> &mut Stream {
        if self.streams.len() >= REMEMBERED && !self.streams.contains_key(&tenant) {
            self.streams.clear();
        }
        self.streams.entry(tenant).or_insert_with(|| Stream {
            agreement: self.trained.clone(),
            rebuilt: Rebuilt::default(),
            last_query: None,
            gaps: 0.0,
            mean_gap: 0.0,
            at_once: 0.0,
            plans: SmallVec::new(),
        })
    }

    pub fn floor(&self) -> f32 {
        self.trained.floor()
    }

    pub fn any_withheld(&self) -> bool {
        self.agreements().chain([&self.trained]).any(Agreement::is_too_low)
    }

    pub fn checks(&self) -> u64 {
        self.agreements().map(Agreement::checks).sum()
    }

    /// Each tenant counts by how often it has been checked.
    pub fn agreement(&self) -> f32 {
        let weighted = self.agreements().map(|it| it.average() * it.checks() as f32);
        match self.checks() {
            0 => self.trained.average(),
            checks => weighted.sum::<f32>() / checks as f32,
        }
    }

    fn agreements(&self) -> impl Iterator<Item = &Agreement> {
        self.streams.values().map(|stream| &stream.agreement)
    }
}
