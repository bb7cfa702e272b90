//! Whether so many queries are refused for want of room that it is no longer chance.

use std::time::Duration;

use super::plan::Schedule;
use crate::Time;

/// Lane time is forgotten over about this long.
const MEMORY: Duration = Duration::from_secs(1);
/// There is overload once what was lately refused comes to this share of all claims. Short of
/// that, the order of deadlines misses fewest.
const OVERLOAD: f32 = 0.02;
/// One burst can refuse this many queries, which at a quiet frontend is that share already.
const BURST: f32 = 6.0;
/// No burst has this share of all claims refused.
const SURGE: f32 = 0.3;

#[derive(Default)]
pub struct Overload {
    /// The lane time that all queries have claimed, but for those that were refused.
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

impl Overload {
    /// Counts a new query.
    pub fn admit(&mut self, schedule: &Schedule) {
        self.all.add(schedule.timing.turn.as_secs_f32(), schedule.began);
    }

    pub fn is_overloaded(&self, now: Time) -> bool {
        self.refused.at(now) > OVERLOAD * self.all.at(now) && self.refusals.at(now) > BURST
    }

    /// Whether the overload is too large to be chance, however lately it began.
    pub fn is_surge(&self, now: Time) -> bool {
        self.refused.at(now) > SURGE * self.all.at(now) && self.refusals.at(now) > 2.0 * BURST
    }

    /// A query has been refused for want of room.
    pub fn refuse(&mut self, schedule: &Schedule, now: Time) {
        let claim = Recent { seconds: schedule.timing.turn.as_secs_f32(), as_of: schedule.began };
        self.all.add(-claim.at(now), now);
        self.refused.add(claim.seconds, now);
        self.refusals.add(1.0, now);
    }
}
