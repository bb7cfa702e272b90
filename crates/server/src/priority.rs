//! Work that can wait, such as loading and self-checks, runs in the time that queries leave over.

use std::ops::Range;
use std::time::{Duration, Instant};
use std::{panic, thread};

use rustix::time::{ClockId, clock_gettime};
use tailcut_bundle::Endless;

/// A server that is never idle must still be able to change its version. Each gives up at its own
/// time within these, or all would slow down together.
const PATIENCE: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(60);
const LOWEST: i32 = 19;
/// On a busy core, work of that priority takes this many times as long.
const SLOWDOWN: u32 = 70;
const TIMED_RUNS: usize = 5;
/// Cold caches are a small part of a run that takes this much CPU time.
const TIMED_ONCE: Duration = Duration::from_millis(5);

/// The priority of one piece of work, which is done in steps.
#[derive(Clone, Copy)]
pub struct Priority {
    low_until: Instant,
}

impl Priority {
    pub fn normal() -> Self {
        Self { low_until: Instant::now() }
    }

    pub fn low() -> Self {
        Self { low_until: Instant::now() + rand::random_range(PATIENCE) }
    }

    /// Low only if steps of this cost would end in about this time, even on a busy core.
    pub fn low_within(time: Duration, step: Duration) -> Self {
        Self { low_until: Instant::now() + time.saturating_sub(step * SLOWDOWN) }
    }

    /// Like [`run`](Self::run), but a model that seemed endless at a low priority has another try.
    pub fn run_or_hurry<T: Send>(
        self,
        mut step: impl FnMut() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        let is_low = Instant::now() < self.low_until;
        match self.run(&mut step) {
            Err(error) if is_low && error.is::<Endless>() => step(),
            result => result,
        }
    }

    /// How long `step` takes. The fastest run counts, because the others also measure cold caches
    /// and a busy machine. The last has the usual priority, or all might measure the wait for a core.
    pub fn time(
        self,
        mut step: impl FnMut() -> anyhow::Result<()> + Send,
    ) -> anyhow::Result<Duration> {
        let mut timed = || {
            let (start, cpu_before) = (Instant::now(), thread_cpu_time());
            step().map(|()| (start.elapsed(), thread_cpu_time() - cpu_before))
        };
        let mut fastest = Duration::MAX;
        for _ in 1..TIMED_RUNS {
            match self.run(&mut timed)? {
                (_, cpu) if cpu.min(fastest) >= TIMED_ONCE => return Ok(cpu),
                (took, _) => fastest = fastest.min(took),
            }
        }
        Ok(fastest.min(timed()?.0))
    }

    /// A thread cannot get its priority back, so each step has a new one. Nor can the threads that
    /// it starts, so `step` must start none that will serve queries.
    pub fn run<T: Send>(self, step: impl FnOnce() -> T + Send) -> T {
        if Instant::now() >= self.low_until {
            return step();
        }
        let lowered = || {
            // On Linux this is the calling thread's alone. A sandbox may forbid it.
            let _ = rustix::process::setpriority_process(None, LOWEST);
            step()
        };
        thread::scope(|scope| scope.spawn(lowered).join())
            .unwrap_or_else(|it| panic::resume_unwind(it))
    }
}

pub fn thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_for_a_core_at_a_low_priority_is_not_timed() {
        let (ours, wait) = (thread::current().id(), Duration::from_secs(1));
        let starved_if_lowered = || {
            if thread::current().id() != ours {
                thread::sleep(wait);
            }
            Ok(())
        };
        assert!(Priority::low().time(starved_if_lowered).unwrap() < wait);
    }
}
