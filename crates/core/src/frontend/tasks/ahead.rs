//! Across a network, a job is sent ahead to a server's queue, so that no lane waits for a row.
//!
//! The queue that it may join is at most a round trip long. Until some server's is that short, it
//! waits in the [backlog](super::backlog), most urgent first, and reserves nothing.

use std::time::Duration;

use super::Tasks;
use super::task::Task;
use crate::frontend::plan::Timing;
use crate::protocol::JobId;
use crate::{Code, Time};

/// A job that loses a race for a lane waits for its server's next. Where that takes more round trips
/// than this, a reservation is cheaper, as it saves sending the row twice.
const LONGEST_GAP: f32 = 4.0;
/// A lane that is kept for a shorter round trip than this costs next to nothing.
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(1);
/// Sending ahead ends only this far past those limits, since frontends that reserve lose their lanes
/// to those that do not.
const HYSTERESIS: f32 = 1.5;
/// Only a reservation keeps a lane from a slow model's job. Such a model is taken to be in use for this
/// long after an answer.
const NEIGHBOUR_STAYS: Duration = Duration::from_secs(60);

impl<C: Code, T> Tasks<C, T> {
    /// Decides for a new task's version whether its servers are far enough.
    pub(super) fn review_distance(&mut self, id: JobId, now: Time) {
        let Task { code, schedule, .. } = &self.table[&id];
        let Timing { median, round_trip, .. } = schedule.timing;
        let made_way = self.cx.versions.iter().map(|it| it.had_a_lane_at).max();
        let has_slow_neighbour =
            made_way.is_some_and(|at| at > Time::ZERO && now < at + NEIGHBOUR_STAYS);
        let version = self.cx.versions.get_or_add(code);
        let trip = round_trip.mul_f32(if version.sends_ahead { HYSTERESIS } else { 1.0 });
        let is_far = |lanes: u16| {
            median.saturating_sub(round_trip) / lanes.into() <= trip.mul_f32(LONGEST_GAP)
        };
        version.sends_ahead = version.binds_late(self.rules)
            && !has_slow_neighbour
            && trip >= LEAST_ROUND_TRIP
            && self.cx.servers.fewest_lanes(code.digest()).is_some_and(is_far);
    }

    /// The longest queue that the task may join. `None` if it needs a lane of its own.
    pub(super) fn queue_depth(&self, id: JobId) -> Option<Duration> {
        let task @ Task { code, priority, schedule, .. } = &self.table[&id];
        // Only a reservation can wait for a job that yields to end.
        let shares_lanes =
            || priority.yields() || task.makes_way() || self.cx.servers.most_have_jobs_to_stop();
        (self.cx.versions.get(code.digest())?.sends_ahead && !shares_lanes())
            .then_some(schedule.timing.round_trip.max(LEAST_ROUND_TRIP))
    }
}
