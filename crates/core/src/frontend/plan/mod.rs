//! What redundancy a query gets, and when.
//!
//! There is one rule: of the plans that the budget allows, take the one with the fewest expected
//! misses, with a small price on its work and its heartbeats. Where a small parity query is quick,
//! that seals late, with the few members still waiting. Where it is not, groups fill at once. Where
//! there is time to ask twice, stragglers get an exact copy.

mod budget;
mod late;
mod latency;
mod overflow;
mod planner;
mod policy;
mod rebuilt;
mod tools;
mod tuning;

use std::time::Duration;

pub use budget::Budget;
pub use late::LateChoice;
pub use latency::{Latency, Sample, Schedule, Width};
pub use planner::{Arrivals, Planner};
pub use policy::{Policy, Rules, UnknownPolicy, Use};
pub use rebuilt::Rebuilt;
pub use tools::Tools;

use crate::SizeId;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Plan {
    /// A second job of its own, if it is still unanswered then.
    pub backup_after: Option<Duration>,
    pub seat: Option<Seat>,
    /// How long its servers may stay silent. With `None`, nobody looks out for stalls.
    pub heartbeat: Option<Duration>,
    /// Whether a server that has spoken once since it took the job need not again, until that is overdue.
    pub is_one_heartbeat_enough: bool,
    /// The share of queries that there is room to do this for.
    pub cover: f32,
}

/// A place in a group, for a query that is still unanswered at `join_after`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Seat {
    pub join_after: Duration,
    /// The group is sealed by then, or as soon as it has `members`.
    pub seal_after: Duration,
    pub members: usize,
    /// The size to send, if it is being tried rather than chosen.
    pub trial: Option<SizeId>,
}

impl Plan {
    pub const NONE: Self = Self {
        backup_after: None,
        seat: None,
        heartbeat: None,
        is_one_heartbeat_enough: false,
        cover: 1.0,
    };

    /// The plan that needs no odds, and so is also the one for a model that is still being timed.
    /// `k` is 1 for a query that takes no reconstruction.
    pub fn standing(rules: Rules, k: usize, schedule: &Schedule) -> Self {
        let Schedule { slack, timing, .. } = *schedule;
        let beats = if rules.copies == Use::Sparingly { 8 } else { 2 };
        let bare = Self {
            heartbeat: rules.resends.then(|| (slack / beats).max(timing.grace)),
            ..Self::NONE
        };
        let seal_after = if rules.is_blind { Duration::MAX } else { slack };
        let seat = Seat { join_after: Duration::ZERO, seal_after, members: k, trial: None };
        match (rules.parity, rules.copies) {
            (Use::AsPlanned, _) if slack >= timing.nearly_all => bare,
            (Use::AsPlanned | Use::Always, _) if k > 1 => Self { seat: Some(seat), ..bare },
            (_, Use::AsPlanned) => Self { backup_after: Some(slack), ..bare },
            (_, Use::Always) => Self { backup_after: Some(Duration::ZERO), ..bare },
            _ => bare,
        }
    }

    /// When an unanswered query gets its second job or its seat.
    pub fn cover_after(&self) -> Option<Duration> {
        self.seat.map(|seat| seat.join_after).or(self.backup_after)
    }

    /// The plan for a member of a group that tries `size`.
    pub fn trying(self, size: SizeId, members: usize, slack: Duration) -> Self {
        let seal_after = self.seat.map_or(slack, |seat| seat.seal_after.min(slack));
        let seat = Seat { join_after: Duration::ZERO, seal_after, members, trial: Some(size) };
        Self { backup_after: None, seat: Some(seat), ..self }
    }

    /// For a query with a little more or less time. What is to happen at once still does.
    pub fn shifted(self, from: Duration, to: Duration) -> Self {
        let shift =
            |age: Duration| if age.is_zero() { age } else { (age + to).saturating_sub(from) };
        let seat = self.seat.map(|seat| Seat {
            join_after: shift(seat.join_after),
            seal_after: shift(seat.seal_after),
            ..seat
        });
        Self { backup_after: self.backup_after.map(shift), seat, ..self }
    }
}
