//! What the time that a job takes leaves of a deadline.

use std::time::Duration;

use super::Width;
use crate::Time;
use crate::protocol::Passing;

/// Times from sending one kind of job to holding its output, less any queueing.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// Whether all of this is more than a guess.
    pub measured: bool,
    /// One job in a hundred is quicker, even with the quickest trip.
    pub quick: Duration,
    pub median: Duration,
    /// 99.5% are done by then.
    pub nearly_all: Duration,
    /// A job that takes longer is no longer counted on.
    pub overdue: Duration,
    /// What one lane's worth of jobs ahead in a queue is taken to cost.
    pub turn: Duration,
    /// The times above are on so many lanes.
    pub width: Width,
    /// To a server and back, which the times above include.
    pub round_trip: Duration,
    /// How late a message can be before we wonder about its sender.
    pub grace: Duration,
}

/// The moments that matter in a task's life, worked out when it begins.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    pub timing: Timing,
    pub began: Time,
    /// From then to `safe_start`.
    pub slack: Duration,
    /// The last moment at which a new job can be relied on to finish in time.
    pub safe_start: Time,
    /// A job that starts later than this is almost sure to be wasted.
    pub last_start: Time,
    /// No reconstruction is released earlier, as an exact output may well come by then.
    pub overdue_at: Time,
    /// When to give up: the deadline, less the time that a response needs to reach the client.
    pub expires: Time,
}

impl Schedule {
    pub fn new(timing: Timing, now: Time, expires: Time) -> Self {
        let allowed = expires - now;
        // When the model barely fits the deadline, nothing can be relied on, so we split what is left.
        let slack = allowed.saturating_sub(timing.nearly_all);
        let slack = slack.max(allowed.saturating_sub(timing.median) / 2);
        Self {
            timing,
            began: now,
            slack,
            safe_start: now + slack,
            // Even a query that looks hopeless gets a chance, or a wrong estimate would stay wrong.
            last_start: (expires - timing.quick).max(now + allowed / 8),
            overdue_at: (now + timing.overdue.max(allowed * 4 / 5)).min(expires),
            expires,
        }
    }

    /// How much longer than expected a job will queue, before it would sooner spend a round trip on
    /// another server, which may be as full. The cap is for long timeouts: a job counts as overdue only after its patience.
    pub fn patience(&self) -> Duration {
        (self.slack / 5).min(4 * self.timing.median) + 3 * self.timing.round_trip
    }

    /// When a job that may queue for this long is no longer counted on.
    pub fn overdue_after(&self, patience: Duration) -> Duration {
        patience + self.timing.overdue + self.timing.grace
    }

    /// The longest queue after which a job is still well more likely than not to be on time.
    pub fn risky_wait(&self, now: Time) -> Duration {
        let even_odds = self.expires - self.timing.median;
        ((even_odds - (even_odds - self.safe_start) / 2) - now).max(self.safe_wait())
    }

    /// Whether it has so much time left that servers would let others [pass](Passing) its job.
    pub fn is_patient(&self, now: Time) -> bool {
        Passing::allowed_by(self.safe_start - now).is_some()
    }

    /// The longest queue that costs a job nothing. The other half of the slack is kept for trouble.
    pub fn safe_wait(&self) -> Duration {
        self.slack / 2
    }
}
