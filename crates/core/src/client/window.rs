//! [Congestion control](Congestion) for a client's calls. A queue on their way may be of
//! others' making, and may do no harm. So the window begins and shrinks only while most calls fail too.

use std::time::Duration;

use super::CallId;
use super::congestion::Congestion;
use crate::Time;
use crate::protocol::LinkId;

/// The network is full if calls keep queueing in it for one part in this many of their time.
const QUEUEING_BORNE: u32 = 8;
/// A call is in transit for only a part of its life, so it counts as this many jobs.
const JOBS_PER_CALL: usize = 4;
/// Each outcome counts for one part in this many.
const MEMORY: f32 = 16.0;
/// The window goes this long after most calls last failed. Only that shows whether it is still needed.
const KEPT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Window {
    congestion: Congestion,
    /// The share of the calls that were sent lately and got no answer.
    failed: f32,
    failing_at: Time,
}

impl Window {
    pub fn note_outcome(&mut self, is_answer: bool, now: Time) {
        self.failed += (f32::from(!is_answer) - self.failed) / MEMORY;
        if self.is_failing() {
            self.failing_at = now;
        }
    }

    fn is_failing(&self) -> bool {
        self.failed > 0.5
    }

    pub fn note_trip(&mut self, id: CallId, queued: Duration, timeout: Duration, now: Time) {
        if self.is_failing() {
            // Each counts as if it had a link of its own, since the way to one frontend can be full too.
            let allowed = timeout / QUEUEING_BORNE;
            self.congestion.record(LinkId(id.0), [allowed, allowed, queued], now);
        } else if now - self.failing_at < KEPT {
            self.congestion.widen(now);
        } else {
            self.congestion = Congestion::default();
        }
    }

    pub fn is_full(&self) -> bool {
        self.congestion.is_full()
    }

    /// Whether to refuse a call with this `timeout`.
    pub fn sheds(&mut self, timeout: Duration, in_transit: impl Fn() -> usize, now: Time) -> bool {
        self.congestion.sheds(timeout / QUEUEING_BORNE, || JOBS_PER_CALL * in_transit(), now)
    }
}
