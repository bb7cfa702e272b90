//! When to give up on a child that has not answered.
//!
//! It is judged by the CPU time that it has had, so a frozen or crowded machine gets no input blamed.

use std::time::Duration;

use rustix::process::Pid;
use tailcut_core::Time;
use tailcut_runtime::{Device, Provider};
use tailcut_wire::now;

use super::channel::Channel;
use super::failure::Failure;
use super::memory;
use super::system::cpu_time;
use crate::priority::Priority;

const LOOK_EVERY: Duration = Duration::from_millis(5);
/// However short the timeout, an inference has this many times what it took at first.
const LEAST_TIMEOUT_IN_RUNS: u32 = 20;
/// A crowded machine does not make an inference this much slower.
const OVERRUN_IN_RUNS: u32 = 4;

#[derive(Clone, Copy)]
pub struct Limits {
    /// A run that takes longer has *overrun*, and is the first to go if memory or lanes run short.
    pub usual: Duration,
    pub most: Duration,
}

impl Limits {
    /// For a model whose time is not yet known.
    pub fn of(most: Duration) -> Self {
        Self { usual: Duration::ZERO, most }
    }

    pub fn for_runs_of(cost: Duration, timeout: Duration) -> Self {
        let usual = cost * OVERRUN_IN_RUNS + 2 * LOOK_EVERY;
        Self { usual, most: timeout.max(cost * LEAST_TIMEOUT_IN_RUNS) }
    }
}

/// Of one run, or one step of a load.
pub struct Timer {
    process: Pid,
    device: Device,
    limits: Limits,
    pub next_look: Time,
    cpu_at_last_look: Duration,
    worked: Duration,
    /// Counted in looks, so that a freeze of the whole server is no stall.
    stalled: Duration,
}

impl Timer {
    pub fn start(process: Pid, device: Device, limits: Limits) -> Self {
        let is_on_cpu = device.execution_provider == Provider::Cpu;
        Self {
            process,
            device,
            limits,
            next_look: now() + limits.usual + LOOK_EVERY,
            cpu_at_last_look: cpu_time(process),
            worked: if is_on_cpu { Duration::ZERO } else { limits.usual },
            stalled: Duration::ZERO,
        }
    }

    /// It now overruns unless it ends within about half of a run.
    pub fn expect_stop(&mut self) {
        let usual = self.limits.usual / (2 * OVERRUN_IN_RUNS);
        *self = Self::start(self.process, self.device, Limits { usual, ..self.limits });
    }

    pub fn has_overrun(&self) -> bool {
        self.worked > self.limits.usual
    }

    /// Call it at [`next_look`](Self::next_look). It returns how long the child has worked since the last.
    pub fn look(&mut self) -> Result<Duration, Failure> {
        self.next_look = now() + LOOK_EVERY;
        let before = std::mem::replace(&mut self.cpu_at_last_look, cpu_time(self.process));
        let threads = self.device.inference_threads.get() as u32;
        let progress = match self.device.execution_provider {
            Provider::Cpu => self.cpu_at_last_look.saturating_sub(before) / threads,
            _ => LOOK_EVERY,
        };
        self.worked += progress;
        self.stalled = if progress.is_zero() { self.stalled + LOOK_EVERY } else { Duration::ZERO };
        if self.worked > self.limits.most {
            Err(Failure::Endless(self.limits.most))
        } else if self.stalled > self.limits.most {
            Err(Failure::Stalled)
        } else if let Some(limit) = self.has_overrun().then(memory::nearly_reached_limit).flatten()
        {
            Err(Failure::NoMemory(limit))
        } else {
            Ok(progress)
        }
    }

    /// Until the child has something to say. It runs in idle time if the `priority` is low.
    pub fn wait_for(&mut self, child: &Channel, priority: &mut Priority) -> Result<(), Failure> {
        while !child.is_ready_within(self.next_look - now()) {
            match self.look() {
                Err(Failure::Stalled) if priority.is_low() => {}
                progress => priority.count(progress?),
            }
            if priority.raise_if_due() {
                return Err(Failure::Starved);
            }
        }
        Ok(())
    }
}
