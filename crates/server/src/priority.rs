//! Work that can wait, such as loading and self-checks, runs in the time that queries leave over.

use std::cell::Cell;
use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, panic, thread};

use rustix::process::{Pid, getpriority_process, setpriority_process};
use rustix::thread::gettid;
use rustix::time::{ClockId, clock_gettime};
use tailcut_bundle::Endless;

/// A server that is never idle must still be able to change its version. Each gives up at its own
/// time within these, or all would slow down together.
const PATIENCE: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(20);
/// Patience grows by this many times the CPU time that steps get, so it lasts on a tenth of a core.
const PATIENCE_PER_CPU: u32 = 10;
const LOOK_EVERY: Duration = Duration::from_millis(500);
const LOWEST: i32 = 19;
/// On a busy core, work of that priority takes this many times as long.
const SLOWDOWN: u32 = 70;
const TIMED_RUNS: usize = 5;
/// Cold caches are a small part of a run that takes this much CPU time.
const TIMED_ONCE: Duration = Duration::from_millis(5);

thread_local! {
    /// The CPU time of all the steps that this thread has run at a low priority.
    static LOWERED_CPU: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// The priority of one piece of work, which one thread does in steps.
#[derive(Clone, Copy)]
pub struct Priority {
    low_until: Instant,
    /// [`LOWERED_CPU`] as the work began, if its progress adds to its patience.
    cpu_before: Option<Duration>,
}

impl Priority {
    pub fn normal() -> Self {
        Self { low_until: Instant::now(), cpu_before: None }
    }

    pub fn low() -> Self {
        let low_until = Instant::now() + rand::random_range(PATIENCE);
        Self { low_until, cpu_before: Some(LOWERED_CPU.get()) }
    }

    /// Low only if steps of this cost would end in about this time, even on a busy core.
    pub fn low_within(time: Duration, step: Duration) -> Self {
        Self { low_until: Instant::now() + time.saturating_sub(step * SLOWDOWN), cpu_before: None }
    }

    /// `step_cpu` is what the step under way has had.
    fn is_low_at(self, now: Instant, step_cpu: Duration) -> bool {
        let cpu = self.cpu_before.map(|before| step_cpu + LOWERED_CPU.get().saturating_sub(before));
        now < self.low_until + cpu.unwrap_or_default() * PATIENCE_PER_CPU
    }

    /// Like [`run`](Self::run), but a model that seemed endless at a low priority has another try.
    pub fn run_or_hurry<T: Send>(
        self,
        mut step: impl FnMut() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        let is_low = self.is_low_at(Instant::now(), Duration::ZERO);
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
            match self.run_or_hurry(&mut timed)? {
                (_, cpu) if cpu.min(fastest) >= TIMED_ONCE => return Ok(cpu),
                (took, _) => fastest = fastest.min(took),
            }
        }
        Ok(fastest.min(timed()?.0))
    }

    /// Only a privileged process can raise a thread's priority again, so each step has a new one.
    /// `step` must start no thread that will serve queries.
    pub fn run<T: Send>(self, step: impl FnOnce() -> T + Send) -> T {
        if !self.is_low_at(Instant::now(), Duration::ZERO) {
            return step();
        }
        let (report, running) = mpsc::channel();
        let lowered = move || {
            _ = report.send(gettid());
            _ = setpriority_process(None, LOWEST);
            (step(), thread_cpu_time())
        };
        let ended = thread::scope(|scope| {
            let (thread, id) = (scope.spawn(lowered), running.recv().expect("it sends first"));
            while running.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
                if !self.is_low_at(Instant::now(), cpu_time_of(id).unwrap_or_default()) {
                    _ = getpriority_process(None).and_then(|it| setpriority_process(Some(id), it));
                }
            }
            thread.join()
        });
        let (result, cpu) = ended.unwrap_or_else(|it| panic::resume_unwind(it));
        LOWERED_CPU.set(LOWERED_CPU.get() + cpu);
        result
    }
}

fn cpu_time_of(thread: Pid) -> Option<Duration> {
    let times = fs::read_to_string(format!("/proc/self/task/{thread}/schedstat")).ok()?;
    Some(Duration::from_nanos(times.split(' ').next()?.parse().ok()?))
}

pub fn thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_stays_at_a_low_priority_for_longer_the_more_it_gets_done_there() {
        let (priority, cpu) = (Priority::low(), Duration::from_millis(2));
        let later = priority.low_until + cpu * (PATIENCE_PER_CPU - 1);
        let is_low_at = |time| priority.is_low_at(time, Duration::ZERO);
        assert!(!is_low_at(later));
        priority.run(|| while thread_cpu_time() < cpu {});
        assert!(is_low_at(later) && !is_low_at(later + PATIENCE.end));
    }

    #[test]
    fn a_step_that_outlasts_its_patience_gets_the_usual_priority_where_that_is_allowed() {
        let usual = getpriority_process(None).unwrap();
        let go_back = || setpriority_process(None, LOWEST).and(setpriority_process(None, usual));
        let is_allowed = thread::scope(|scope| scope.spawn(go_back).join().unwrap().is_ok());
        let give_up = Instant::now() + if is_allowed { 120 } else { 3 } * LOOK_EVERY;
        let is_raised = Priority::low_within(LOOK_EVERY, Duration::ZERO).run(|| {
            while getpriority_process(None) != Ok(usual) && Instant::now() < give_up {
                thread::sleep(LOOK_EVERY / 10);
            }
            getpriority_process(None) == Ok(usual)
        });
        assert_eq!(is_raised, is_allowed);
    }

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
