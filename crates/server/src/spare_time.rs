//! The CPU time that a server gives to checking answers which it has no reason to doubt.
//!
//! A backend may share the server's cores, and a fleet has only a quarter to spare. So all such
//! checks of all models draw on one account. As it runs low, the least needed stop first.

use std::cell::Cell;
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use crate::priority::thread_cpu_time;

/// To run a model this quick once more adds about as much to an answer's time as the call to a backend.
const CHEAP: Duration = Duration::from_millis(1);
/// Comparisons take turns, and a backend's whole batch comes at once.
const LONGEST_QUEUE: Duration = Duration::from_millis(5);
/// Checks have a sixth of a core, which leaves room for what they do to the backend's caches.
const REST_ON_ONE_CORE: u32 = 6;
/// Further cores may be other servers'.
const MOST_CORES: usize = 2;
/// Triton takes about as long to give its statistics as we take to ask for them.
const COUNT_IN_OUR_PARTS: u32 = 2;

thread_local! {
    /// The CPU time that worker processes have spent for this thread.
    static WORKERS_CPU: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Each kind of check, and for how many seconds ahead it may draw.
#[derive(Clone, Copy)]
pub enum Check {
    /// Of an answer that has yet to leave.
    Comparison = 1,
    /// Reading Triton's statistics. That is done in any case, and must not starve the audits.
    Count = 2,
    /// Of answers that have left.
    Audit = 3,
}

pub struct SpareTime {
    /// How much time pays for each unit of CPU time.
    rest: u32,
    /// When the checks so far will have been paid for.
    paid_at: Option<Instant>,
    /// What the comparisons that have not ended are expected to take.
    queue: Duration,
}

impl SpareTime {
    fn on(cores: usize) -> Self {
        let rest = REST_ON_ONE_CORE / cores.min(MOST_CORES) as u32;
        Self { rest, paid_at: None, queue: Duration::ZERO }
    }

    pub fn get() -> MutexGuard<'static, Self> {
        static ALL: LazyLock<Mutex<SpareTime>> = LazyLock::new(|| {
            SpareTime::on(thread::available_parallelism().map_or(1, usize::from)).into()
        });
        ALL.lock().unwrap()
    }

    pub fn count_worker(cpu: Duration) {
        WORKERS_CPU.set(WORKERS_CPU.get() + cpu);
    }

    /// Does `work`, and charges the CPU time of this thread and its workers for it.
    pub fn spend<T>(check: Check, work: impl FnOnce() -> T) -> T {
        let cpu_time = || thread_cpu_time() + WORKERS_CPU.get();
        let (began, before) = (Instant::now(), cpu_time());
        let result = work();
        let took = cpu_time().saturating_sub(before);
        Self::get().charge(check, began, took);
        result
    }

    pub fn allows(&self, check: Check, now: Instant) -> bool {
        self.paid_at <= Some(now + Duration::from_secs(check as u64))
    }

    /// Whether there is time for a comparison of this cost. If so, it must be [ended](Self::end).
    pub fn begin(&mut self, cost: Duration, now: Instant) -> bool {
        let has_time = cost < CHEAP
            && self.queue + cost <= LONGEST_QUEUE
            && self.allows(Check::Comparison, now);
        self.queue += cost * u32::from(has_time);
        has_time
    }

    pub fn end(&mut self, cost: Duration) {
        self.queue -= cost;
    }

    fn charge(&mut self, check: Check, began: Instant, took: Duration) {
        let took = match check {
            Check::Count if self.allows(check, began) => COUNT_IN_OUR_PARTS * took,
            Check::Count => Duration::ZERO,
            // Or one slow input would stop them all for long.
            Check::Comparison | Check::Audit => took.min(Duration::from_secs(1) / self.rest),
        };
        self.paid_at = self.paid_at.max(Some(began)).map(|it| it + self.rest * took);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Duration = Duration::from_micros(900);

    #[test]
    fn the_last_of_a_batch_does_not_wait_for_all_the_others() {
        let (mut time, now) = (SpareTime::on(1), Instant::now());
        assert_eq!((0..64).filter(|_| time.begin(COST, now)).count(), 5);
        time.end(COST);
        assert!(time.begin(COST, now + COST));
    }

    /// The seconds that comparisons and audits get of 100, with an answer and a count each millisecond.
    fn shares(cores: usize, count: Duration) -> [u64; 2] {
        let (mut time, start, mut spent) =
            (SpareTime::on(cores), Instant::now(), [Duration::ZERO; 2]);
        for (ms, now) in (0..100_000).map(|ms| (ms, start + Duration::from_millis(ms))) {
            time.charge(Check::Count, now, count);
            if time.begin(COST, now) {
                time.charge(Check::Comparison, now, COST);
                time.end(COST);
                spent[0] += COST;
            }
            if ms % 17 == 0 && time.allows(Check::Audit, now) {
                time.charge(Check::Audit, now, COST);
                spent[1] += COST;
            }
        }
        spent.map(|it| it.as_secs())
    }

    #[test]
    fn all_checks_together_take_a_sixth_of_a_core_for_each_of_two() {
        assert_eq!(shares(1, Duration::ZERO), [11, 5]);
        assert_eq!(shares(1, Duration::from_micros(30)), [5, 5]);
        assert_eq!(shares(32, Duration::ZERO), [28, 5]);
    }

    #[test]
    fn audits_go_on_however_dear_the_counts_are() {
        assert_eq!(shares(1, COST), [0, 5]);
    }
}
