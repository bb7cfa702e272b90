//! What a [full network](crate::frontend::congestion) means for a task's next job.

use std::time::Duration;

use super::Tasks;
use super::task::{Reason, Task};
use crate::frontend::api::Refusal;
use crate::frontend::congestion::Trip;
use crate::frontend::plan::Schedule;
use crate::frontend::servers::{Flight, TaskId};
use crate::{Code, Time};

/// A query waits for the network while it has this share of an inference to spare.
const SPARE_IN_A_BURST: f32 = 0.1;
/// Where the network stays full, it keeps this share of its slack, since a fresher one can have the bytes.
const SPARE_IN_A_FLOOD: f32 = 0.4;
/// What we read this soon after a pause of our own came during it, and so seems to have taken longer.
const READ_AFTER_A_PAUSE: Duration = Duration::from_millis(3);

impl<C: Code, T> Tasks<C, T> {
    /// Until when the task must wait for the network, if it must. One that cannot wait in the backlog
    /// joins the network's queue if that costs it nothing. Redundant work never joins a queue.
    pub(super) fn wait_for_network(
        &mut self,
        id: TaskId,
        why: Reason,
        can_wait: bool,
        now: Time,
    ) -> Result<Option<Time>, Refusal> {
        let (Task { code, role, input, schedule, .. }, network) =
            (&self.table[&id], &mut self.cx.congestion);
        if self.rules.is_blind
            || network.queue(now).is_zero() && !network.was_full_since(schedule.began)
        {
            return Ok(None);
        }
        if why == Reason::Hedge || role.is_parity() {
            return Err(Refusal::Overloaded);
        }
        let Some(room_at) = network.room_at(now) else { return Ok(None) };
        let Schedule { timing, began, expires, .. } = *schedule;
        let run = timing.median.saturating_sub(timing.round_trip) * timing.measured.into();
        let spare = match network.stays_full() {
            true => (expires - began)
                .saturating_sub(run)
                .min(4 * timing.median)
                .mul_f32(SPARE_IN_A_FLOOD),
            false => run.mul_f32(SPARE_IN_A_BURST),
        };
        let is_late = now + network.trip(code.bytes(*role, input), now) + run + spare > expires;
        if is_late || !can_wait && network.queue(now) > schedule.safe_wait() {
            return Err(Refusal::Overloaded);
        }
        Ok(can_wait.then_some(room_at))
    }

    /// For a job that has come back, and that its server `held` for so long.
    pub(super) fn note_trip(&mut self, flight: &Flight, held: Duration, now: Time) {
        let Flight { sent_at, bytes, .. } = *flight;
        let trip =
            Trip { sent_at, bytes, took: (now - sent_at).saturating_sub(held), back_at: now };
        if now > self.pauses.woke_at + READ_AFTER_A_PAUSE {
            self.cx.congestion.record(trip);
        }
    }
}
