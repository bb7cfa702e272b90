//! Keeps one tenant's flood from getting the others' queries refused, with nothing to configure.
//!
//! Under overload, the less lane time a tenant has lately claimed beside the largest, the further ahead
//! of its deadline its query stands in the backlog. So the queries that wait until they are refused are
//! the largest tenant's, and two floods get about equal time. A head start is short, so that a query
//! which can wait for long still leaves the lanes to those that cannot.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::api::Tenant;
use super::plan::Schedule;
use crate::Time;

/// Lane time is forgotten over about this long.
const MEMORY: Duration = Duration::from_secs(1);
/// The head start of a tenant that has claimed nothing.
const MOST_TURNS_AHEAD: u32 = 8;
/// There is overload once what was lately refused comes to this share of all claims. Short of
/// that, the order of deadlines misses fewest.
const OVERLOAD: f32 = 0.02;
/// One burst can refuse this many queries, which at a quiet frontend is that share already.
const BURST: f32 = 6.0;
/// No burst has this share of all claims refused.
const SURGE: f32 = 0.3;
/// All claims must exceed the largest by more than rounding does.
const SHARED: f32 = 1.001;
/// Beyond this many tenants, all are forgotten.
const REMEMBERED: usize = 4096;

#[derive(Default)]
pub struct Fairness {
    /// The lane time of each tenant's queries, but for those that were refused.
    claims: FxHashMap<Tenant, Recent>,
    largest: (Tenant, Recent),
    all: Recent,
    refused: Recent,
    /// How many queries were lately refused, where `refused` has their lane time.
    refusals: Recent,
}

#[derive(Clone, Copy, Default)]
struct Recent {
    seconds: f32,
    as_of: Time,
}

impl Recent {
    fn at(self, now: Time) -> f32 {
        self.seconds * (-(now - self.as_of).div_duration_f32(MEMORY)).exp()
    }

    fn add(&mut self, seconds: f32, now: Time) {
        *self = Self { seconds: (self.at(now) + seconds).max(0.0), as_of: now };
    }
}

impl Fairness {
    /// Counts a new query, and returns its head start.
    pub fn admit(&mut self, tenant: Tenant, schedule: &Schedule) -> Duration {
        let (turn, now) = (schedule.timing.turn, schedule.began);
        let own = self.claim(tenant, turn.as_secs_f32(), now);
        let share = own / self.largest.1.at(now);
        if self.is_overloaded(now) && share < 1.0 {
            (MOST_TURNS_AHEAD * turn).mul_f32(1.0 - share)
        } else {
            Duration::ZERO
        }
    }

    pub fn is_overloaded(&self, now: Time) -> bool {
        self.refused.at(now) > OVERLOAD * self.all.at(now) && self.refusals.at(now) > BURST
    }

    /// Whether one tenant's overload is too large to be chance, however lately it began. Where several
    /// contend, the frontend that shed first would leave its lanes to the others (journal 6001).
    pub fn is_surge(&self, now: Time) -> bool {
        self.refused.at(now) > SURGE * self.all.at(now)
            && self.refusals.at(now) > 2.0 * BURST
            && !self.is_contended(now)
    }

    /// Whether there is overload, and some tenant but the largest has lately had queries.
    pub fn is_contended(&self, now: Time) -> bool {
        self.is_overloaded(now) && self.all.at(now) > SHARED * self.largest.1.at(now)
    }

    /// A query has been refused for want of room.
    pub fn refuse(&mut self, tenant: Tenant, schedule: &Schedule, now: Time) {
        let claim = Recent { seconds: schedule.timing.turn.as_secs_f32(), as_of: schedule.began };
        self.claim(tenant, -claim.at(now), now);
        self.refused.add(claim.seconds, now);
        self.refusals.add(1.0, now);
    }

    fn claim(&mut self, tenant: Tenant, seconds: f32, now: Time) -> f32 {
        if self.claims.len() > REMEMBERED {
            *self = Self::default();
        }
        self.all.add(seconds, now);
        let own = self.claims.entry(tenant).or_default();
        own.add(seconds, now);
        if tenant == self.largest.0 || own.seconds >= self.largest.1.at(now) {
            self.largest = (tenant, *own);
        }
        own.seconds
    }
}
