//! Notices that the frontend's own thread has more work than it can do, and sheds some.
//!
//! Its work waits in one queue, and a query goes through that queue four times: to be read, sent,
//! heard of and answered. Left to grow, the queue makes every answer late. A refusal costs less than
//! half of an answer, so refusing some queries keeps the queue short for the others.

use std::time::Duration;

/// A pause makes one round slow, and is over. Only a wait that this many in a row have is a queue.
const ROUNDS: usize = 3;
/// A query is shed unless it can spare this many waits. That is the three that it has ahead of it,
/// and as much again for a model that is slower than usual.
const WAITS_TO_SPARE: u32 = 6;
/// A wait shorter than one part in this many of a query's time is never the reason for a refusal.
const NEGLIGIBLE: u32 = 64;

#[derive(Default)]
pub struct Lag {
    /// The longest that a query waited for the dispatch task in each of the last rounds, newest first.
    waits: [Duration; ROUNDS],
    is_in_round: bool,
}

impl Lag {
    pub fn record(&mut self, waited: Duration) {
        if !std::mem::replace(&mut self.is_in_round, true) {
            self.waits.rotate_right(1);
            self.waits[0] = waited;
        }
        self.waits[0] = self.waits[0].max(waited);
    }

    /// No more queries are waiting.
    pub fn end_round(&mut self) {
        self.is_in_round = false;
    }

    fn standing(&self) -> Duration {
        self.waits.into_iter().min().unwrap_or_default()
    }

    /// How long an output or a refusal will wait on its way to the client.
    pub fn way_back(&self) -> Duration {
        2 * self.standing()
    }

    /// Whether to refuse a query that has this long `left`, given what its model usually takes.
    pub fn sheds(&self, left: Duration, service_time: impl FnOnce() -> Duration) -> bool {
        let wait = self.standing();
        wait > left / NEGLIGIBLE && service_time() + wait * WAITS_TO_SPARE > left
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sheds(waits_us: &[u64], left_ms: u64) -> bool {
        let mut lag = Lag::default();
        for &wait in waits_us {
            lag.record(Duration::from_micros(wait));
            lag.record(Duration::ZERO);
            lag.end_round();
        }
        lag.sheds(Duration::from_millis(left_ms), || Duration::from_millis(32))
    }

    #[test]
    fn only_a_standing_queue_sheds_and_only_what_it_would_make_late() {
        assert!(sheds(&[6000; 3], 60));
        assert!(!sheds(&[6000; 3], 1000), "this query has time");
        assert!(!sheds(&[2000; 3], 60), "the queue is short");
        assert!(!sheds(&[50, 40_000, 9000], 60), "it was a pause");
        assert!(!sheds(&[6000, 6000, 6000, 50], 60), "it has cleared");
        assert!(!sheds(&[50; 3], 20), "a deadline that is too short is the core's business");
    }
}
