//! How much of the servers each tenant holds, which is what keeps a flood from shutting others out.
//!
//! The smallest tenant goes first in the backlog, and only the largest has its queries shed. Each job tells
//! its server its tenant's size, and there it goes ahead of a [much larger](TenantSize::dwarfs) tenant's.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Flight;
use crate::Time;
use crate::protocol::{Priority, TenantSize};

/// A size is a mean over about this long.
const MEMORY: Duration = Duration::from_millis(500);
/// The lanes that a tenant holds at this moment add so much each, so that a flood shows as it begins.
const WEIGHT_OF_NOW: f32 = 0.25;
/// Every tenant has this size to begin with, so that a few jobs make none much larger than another.
const LEAST: f32 = 0.5;
/// In a surge some tenant must lose anyway, and several floods may each be small.
const LEAST_IN_A_SURGE: f32 = 0.3;
/// A tenant of this share of the largest's size is treated like the largest.
const AS_LARGE: f32 = 0.9;

#[derive(Default)]
pub struct Holdings {
    /// By tenant. Its jobs that yield keep no query waiting, and are counted apart.
    all: FxHashMap<(u64, bool), Holding>,
    largest: u64,
}

/// The lanes that some jobs hold or wait for at servers.
#[derive(Clone, Copy, Default)]
struct Holding {
    lanes: f32,
    mean: f32,
    as_of: Time,
}

impl Holding {
    fn mean_at(self, now: Time) -> f32 {
        self.lanes + (self.mean - self.lanes) * (-(now - self.as_of).div_duration_f32(MEMORY)).exp()
    }
}

impl Holdings {
    /// By the tenant's jobs that yield if this priority does, and else by its others.
    fn lanes(&self, tenant: u64, priority: Priority, now: Time) -> f32 {
        let holding = self.all.get(&(tenant, priority.yields())).copied().unwrap_or_default();
        holding.mean_at(now) + WEIGHT_OF_NOW * holding.lanes
    }

    fn mean(&self, tenant: u64, now: Time) -> f32 {
        self.all.get(&(tenant, false)).map_or(0.0, |it| it.mean_at(now))
    }

    pub fn size(&self, tenant: u64, priority: Priority, is_surge: bool, now: Time) -> TenantSize {
        let lanes =
            self.lanes(tenant, priority, now) + if is_surge { LEAST_IN_A_SURGE } else { LEAST };
        TenantSize { tenant, millilanes: (1000.0 * lanes) as u32 }
    }

    /// Whether no other tenant's queries have lately held much more.
    pub fn is_largest(&self, tenant: u64, now: Time) -> bool {
        let size = |tenant| self.mean(tenant, now) + LEAST;
        tenant == self.largest || size(tenant) >= AS_LARGE * size(self.largest)
    }

    /// Whether another tenant has lately had jobs that yield.
    pub fn have_background_beside(&self, tenant: u64) -> bool {
        self.all.keys().any(|&(other, yields)| yields && other != tenant)
    }

    pub fn add(&mut self, flight: &Flight) {
        let (tenant, now) = (flight.size.tenant, flight.sent_at);
        let lanes = |tenant| self.mean(tenant, now);
        if tenant != self.largest && lanes(tenant) > lanes(self.largest) {
            self.largest = tenant;
        }
        self.change(flight, 1.0, now);
    }

    pub fn remove(&mut self, flight: &Flight, now: Time) {
        self.change(flight, -1.0, now);
    }

    /// Redundant jobs are the frontend's choice, and count against no tenant.
    fn change(&mut self, flight: &Flight, sign: f32, now: Time) {
        if !flight.extra {
            let it = self.all.entry((flight.size.tenant, flight.priority.yields())).or_default();
            let lanes = it.lanes + sign * f32::from(flight.width);
            *it = Holding { lanes, mean: it.mean_at(now), as_of: now };
        }
    }

    pub fn forget_idle(&mut self, now: Time) {
        self.all.retain(|_, it| it.lanes > 0.0 || now < it.as_of + 8 * MEMORY);
    }
}
