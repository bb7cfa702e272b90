//! When to give up on a child that has not answered.
//!
//! It is judged by the CPU time that it has had, so a frozen or crowded machine gets no input blamed.

use std::time::Duration;

use rustix::process::Pid;
use tailcut_bundle::memory::{self, NoMemory};
use tailcut_core::Time;
use tailcut_runtime::{Device, Provider};
use tailcut_wire::now;

use super::channel::Channel;
use super::failure::Failure;
use super::idlers::IDLERS;
use super::system::{cpu_time, resident_bytes};
use crate::priority::Priority;

/// Each look may take a core from a job, so they are as far apart as they can be, within these.
const SHORTEST_WAIT: Duration = Duration::from_millis(5);
const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// Under a memory limit, a job's worker is weighed this often.
const WEIGH_EVERY: Duration = Duration::from_millis(20);
/// No process takes memory faster than this.
const BYTES_PER_NANOSECOND: u64 = 10;
/// However short the timeout, an inference has this many times what it took at first.
const LEAST_TIMEOUT_IN_RUNS: u32 = 20;
/// A crowded machine does not make an inference this much slower.
const OVERRUN_IN_RUNS: u32 = 4;

#[derive(Clone, Copy)]
pub struct Limits {
    /// A run that takes longer has *overrun*, and is the first to go if memory or lanes run short.
    pub usual: Duration,
    pub most: Duration,
    /// A process that holds more is the first to go too, if memory runs short.
    pub usual_bytes: u64,
}

impl Limits {
    /// For a model whose time is not yet known.
    pub fn of(most: Duration) -> Self {
        Self { usual: Duration::ZERO, most, usual_bytes: u64::MAX }
    }

    pub fn for_runs_of(cost: Duration, timeout: Duration) -> Self {
        let usual = cost * OVERRUN_IN_RUNS + 2 * SHORTEST_WAIT;
        Self { usual, ..Self::of(timeout.max(cost * LEAST_TIMEOUT_IN_RUNS)) }
    }

    /// Real inputs may take far longer than the probes. No one of them can more than double what is
    /// usual, and it takes hundreds to bring that down again.
    pub fn learn(&mut self, took: Duration) {
        let for_such_runs = Self::for_runs_of(took, self.most).usual;
        self.usual = for_such_runs.clamp(self.usual - self.usual / 1000, self.usual * 2);
    }
}

/// Of one run, or one step of a load.
pub struct Timer {
    process: Pid,
    device: Device,
    limits: Limits,
    /// Those that it has now, and the most since the last look.
    lanes: (u8, u8),
    pub next_look: Time,
    /// From the last look until then.
    wait: Duration,
    cpu_at_last_look: Duration,
    worked: Duration,
    /// Counted in looks, so that a freeze of the whole server is no stall.
    stalled: Duration,
}

impl Timer {
    pub fn start(process: Pid, device: Device, limits: Limits) -> Self {
        let wait = limits.usual + SHORTEST_WAIT;
        let wait = if memory::is_limited() { wait.min(WEIGH_EVERY) } else { wait };
        Self {
            process,
            device,
            limits,
            lanes: (1, 1),
            next_look: now() + wait,
            wait,
            cpu_at_last_look: cpu_time(process),
            worked: Duration::ZERO,
            stalled: Duration::ZERO,
        }
    }

    /// It now overruns unless it ends within about half of a run.
    pub fn expect_stop(&mut self) {
        let usual = self.limits.usual / (2 * OVERRUN_IN_RUNS);
        let afresh = Self::start(self.process, self.device, Limits { usual, ..self.limits });
        *self = Self { lanes: self.lanes, ..afresh };
    }

    /// The reverse of that.
    pub fn expect_no_stop(&mut self) {
        self.limits.usual *= 2 * OVERRUN_IN_RUNS;
    }

    /// A thread that waits for another's piece spins, so their CPU times must not be added up.
    pub fn resize(&mut self, lanes: u8) {
        self.lanes = (lanes, lanes.max(self.lanes.1));
    }

    pub fn has_overrun(&self) -> bool {
        self.worked > self.limits.usual
    }

    /// Call it at [`next_look`](Self::next_look). It returns how long the child has worked since the last.
    pub fn look(&mut self) -> Result<Duration, Failure> {
        let before = std::mem::replace(&mut self.cpu_at_last_look, cpu_time(self.process));
        let lanes = std::mem::replace(&mut self.lanes.1, self.lanes.0);
        let threads = self.device.inference_threads.get() as u32 * u32::from(lanes);
        let progress = match self.device.execution_provider {
            Provider::Cpu => self.cpu_at_last_look.saturating_sub(before) / threads,
            _ => self.wait,
        };
        self.worked += progress;
        self.stalled = if progress.is_zero() { self.stalled + self.wait } else { Duration::ZERO };
        if self.worked > self.limits.most {
            return Err(Failure::Endless(self.limits.most));
        } else if self.stalled > self.limits.most {
            return Err(Failure::Stalled);
        }
        let until_overrun = self.limits.usual.checked_sub(self.worked).unwrap_or(Duration::MAX);
        let until_news = until_overrun.min(self.until_memory_is_short()?);
        self.wait =
            until_news.min(self.limits.most - self.worked).clamp(SHORTEST_WAIT, LONGEST_WAIT);
        self.next_look = now() + self.wait;
        Ok(progress)
    }

    /// It fails if memory is short now, unless the child is behaving as usual.
    fn until_memory_is_short(&self) -> Result<Duration, NoMemory> {
        let room = if !memory::is_limited() {
            return Ok(Duration::MAX);
        } else if !self.has_overrun() && resident_bytes(self.process) <= self.limits.usual_bytes {
            return Ok(WEIGH_EVERY);
        } else if self.limits.usual.is_zero() {
            memory::room_after(0)?
        } else {
            memory::room_for_jobs(0)?
        };
        Ok(Duration::from_nanos(room / BYTES_PER_NANOSECOND))
    }

    /// Until the child has something to say. It runs in idle time if the `priority` is low.
    pub fn wait_for(&mut self, child: &Channel, priority: &mut Priority) -> Result<(), Failure> {
        let _idler = priority.is_low().then(|| IDLERS.add(self.process));
        while !child.is_ready_within(self.next_look - now()) {
            match self.look() {
                Err(Failure::Stalled) if priority.is_low() => self.stalled = Duration::ZERO,
                progress => priority.count(progress?),
            }
            if priority.raise_if_due() {
                return Err(Failure::Starved);
            }
        }
        Ok(())
    }
}
