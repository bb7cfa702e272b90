//! What redundancy a query gets, and when.
//!
//! There is one rule: of the plans that the budget allows, take the one with the fewest expected
//! misses, with a small price on its work and its heartbeats. Where a small parity query is quick,
//! that seals late, with the few members still waiting. Where it is not, groups fill at once. Where
//! there is time to ask twice, stragglers get an exact copy.

mod planner;
mod tools;

use std::time::Duration;

pub use planner::{Arrivals, Limits, Planner};
pub use tools::Tools;

use crate::SizeId;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Plan {
    /// An exact copy, if it is still unanswered then.
    pub copy_after: Option<Duration>,
    pub seat: Option<Seat>,
    /// How long its servers may stay silent. With `None`, nobody looks out for stalls.
    pub heartbeat: Option<Duration>,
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
    pub const NONE: Self = Self { copy_after: None, seat: None, heartbeat: None, cover: 1.0 };

    /// When an unanswered query gets its copy or its seat.
    pub fn cover_after(&self) -> Option<Duration> {
        self.seat.map(|seat| seat.join_after).or(self.copy_after)
    }

    /// The plan for a member of a group that tries `size`.
    pub fn trying(self, size: SizeId, members: usize, slack: Duration) -> Self {
        let seal_after = self.seat.map_or(slack, |seat| seat.seal_after.min(slack));
        let seat = Seat { join_after: Duration::ZERO, seal_after, members, trial: Some(size) };
        Self { copy_after: None, seat: Some(seat), ..self }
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
        Self { copy_after: self.copy_after.map(shift), seat, ..self }
    }
}
