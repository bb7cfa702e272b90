//! Work that can wait, such as loading and self-checks, runs in the time that queries leave over.
//!
//! No process can leave the idle class without a privilege. So one that starves there is ended, and its
//! step starts again at the usual priority.

use std::ops::Range;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// A server that is never idle must still be able to change its version. Each gives up at its own
/// time within these, or all would slow down together.
const PATIENCE: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(20);
/// For a load that queries are waiting for, such as a rollback's.
const URGENT_PATIENCE: Duration = Duration::from_secs(1);
/// The least share of a core that work stays in idle time for.
const LEAST_SHARE: f64 = 0.1;

/// The priority of one piece of work, which is done in steps.
#[derive(Clone, Copy)]
pub struct Priority {
    low_until: Option<Instant>,
    patience_per_cpu: f64,
}

impl Priority {
    pub fn normal() -> Self {
        Self { low_until: None, patience_per_cpu: 0.0 }
    }

    /// For as long as it gets anywhere.
    pub fn low() -> Self {
        Self::low_beside(1.0, false)
    }

    /// For as long as it gets half of what queries leave, which keep that share of the cores `busy`.
    /// With less, it would be giving way to other programs.
    pub(crate) fn low_beside(busy: f64, is_urgent: bool) -> Self {
        let patience_per_cpu = ((1.0 - busy) / 2.0).max(LEAST_SHARE).recip();
        let patience = if is_urgent { URGENT_PATIENCE } else { rand::random_range(PATIENCE) };
        Self { patience_per_cpu, ..Self::low_for(patience) }
    }

    /// It waits for a core for this long in all.
    pub(crate) fn low_for(time: Duration) -> Self {
        Self { low_until: Some(Instant::now() + time), patience_per_cpu: 1.0 }
    }

    pub(crate) fn is_low(self) -> bool {
        self.low_until.is_some()
    }

    pub(crate) fn count(&mut self, cpu: Duration) {
        self.low_until = self.low_until.map(|until| until + cpu.mul_f64(self.patience_per_cpu));
    }

    /// Returns whether its patience has just ended.
    pub(crate) fn raise_if_due(&mut self) -> bool {
        self.low_until.take_if(|until| *until <= Instant::now()).is_some()
    }
}

pub fn thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_stays_at_a_low_priority_for_longer_the_more_it_gets_done_there() {
        let mut starved = Priority { low_until: Some(Instant::now()), ..Priority::low() };
        let mut fed = starved;
        fed.count(Duration::from_secs(60));
        assert!(!fed.raise_if_due() && fed.is_low());
        assert_eq!(fed.low_until, starved.low_until.map(|it| it + Duration::from_secs(600)));
        assert!(starved.raise_if_due() && !starved.is_low());
    }

    #[test]
    fn an_urgent_load_that_gets_no_idle_time_soon_stops_waiting_for_it() {
        let until = [true, false].map(|is_urgent| Priority::low_beside(1.0, is_urgent).low_until);
        assert_eq!(
            until.map(|it| it < Some(Instant::now() + Duration::from_secs(2))),
            [true, false]
        );
    }

    #[test]
    fn a_fifth_of_a_core_will_do_only_if_queries_have_the_rest() {
        let lasts = |busy| {
            let (mut priority, minute) =
                (Priority::low_beside(busy, false), Duration::from_secs(60));
            priority.count(minute);
            priority.low_until > Some(Instant::now() + 5 * minute)
        };
        assert_eq!([0.0, 0.8].map(lasts), [false, true]);
    }
}
