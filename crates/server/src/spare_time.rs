//! The time that a server gives to comparing answers which it has no reason to doubt.

use std::time::{Duration, Instant};

/// To run a model this quick once more adds about as much to an answer's time as the call to a backend.
const CHEAP: Duration = Duration::from_millis(1);
/// Comparisons take turns, and a backend's whole batch comes at once.
const LONGEST_QUEUE: Duration = Duration::from_millis(5);
/// They have a quarter of a core, and can save that up for this long.
const REST_IN_COMPARISONS: u32 = 4;
const LONGEST_SAVING: Duration = Duration::from_secs(4);

pub struct SpareTime {
    /// When the comparisons so far will have been paid for.
    paid_at: Option<Instant>,
    /// What those that have not ended are expected to take.
    queue: Duration,
}

impl SpareTime {
    pub const UNUSED: Self = Self { paid_at: None, queue: Duration::ZERO };

    /// Whether there is time for a comparison of this cost. If so, it must be [ended](Self::end).
    pub fn begin(&mut self, cost: Duration, now: Instant) -> bool {
        let has_time = cost < CHEAP
            && self.queue + cost <= LONGEST_QUEUE
            && self.paid_at <= Some(now + LONGEST_SAVING);
        self.queue += cost * u32::from(has_time);
        has_time
    }

    pub fn end(&mut self, cost: Duration, began: Instant, took: Duration) {
        self.queue -= cost;
        self.paid_at = self.paid_at.max(Some(began)).map(|it| it + REST_IN_COMPARISONS * took);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Duration = Duration::from_micros(900);

    #[test]
    fn the_last_of_a_batch_does_not_wait_for_all_the_others() {
        let (mut time, now) = (SpareTime::UNUSED, Instant::now());
        assert_eq!((0..64).filter(|_| time.begin(COST, now)).count(), 5);
        time.end(COST, now, COST);
        assert!(time.begin(COST, now + COST));
    }

    #[test]
    fn comparisons_take_a_quarter_of_a_core() {
        let (mut time, start, mut spent) = (SpareTime::UNUSED, Instant::now(), Duration::ZERO);
        for now in (0..100_000).map(|ms| start + Duration::from_millis(ms)) {
            if time.begin(COST, now) {
                time.end(COST, now, COST);
                spent += COST;
            }
        }
        assert!((25..=26).contains(&spent.as_secs()), "{spent:?}");
    }
}
