//! A worker takes jobs only during a *term*, which begins when it passes a probe (journal 3720).
//!
//! No seal covers all of a worker's own memory, and no other process can show a fault in that.
//! A pool without jobs can give no wrong answer, so it rests, and its next job begins every term.

use std::ops::Range;
use std::time::{Duration, Instant};

/// Each is drawn from this, so that a server's workers are not all probed at once.
pub const TERM: Range<Duration> = Duration::from_millis(3000)..Duration::from_millis(3700);
/// A term counts from the start of its probing, or from this long before the end of a slower one. That
/// is time for a query and a probe of a model that takes half a second.
const LONGEST_PROBE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Term {
    pub ends: Instant,
    /// Whether any worker of the pool has been given a job during it.
    has_had_jobs: bool,
}

impl Term {
    pub fn since(probe_began: Instant) -> Self {
        let began = probe_began.max(Instant::now() - LONGEST_PROBE);
        Self { ends: began + rand::random_range(TERM), has_had_jobs: false }
    }

    /// Returns whether that job is its first.
    pub fn count_job(&mut self, now: Instant) -> bool {
        if !self.has_had_jobs && self.ends <= now {
            *self = Self::since(now);
        }
        !std::mem::replace(&mut self.has_had_jobs, true)
    }

    pub fn needs_probe_by(self, time: Instant) -> bool {
        self.has_had_jobs && self.ends <= time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_inferences_of_half_a_second_do_not_put_off_the_end_of_a_term() {
        for _ in 0..100 {
            let term = Term::since(Instant::now() - 2 * Duration::from_millis(500));
            assert!(term.ends + Duration::from_secs(1) <= Instant::now() + TERM.end);
        }
    }

    #[test]
    fn a_job_renews_a_term_only_if_all_of_it_has_passed_without_one() {
        let (began, second) = (Instant::now(), Duration::from_secs(1));
        let (mut busy, mut resting) = (Term::since(began), Term::since(began));
        assert!(busy.count_job(began + 2 * second));
        assert!(!busy.count_job(began + 4 * second) && busy.needs_probe_by(began + 4 * second));

        let later = began + 60 * second;
        assert!(!resting.needs_probe_by(later) && resting.count_job(later));
        assert!(!resting.needs_probe_by(later + 2 * second));
        assert!(resting.needs_probe_by(later + 4 * second));
    }
}
