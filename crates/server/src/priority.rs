//! Work that can wait, such as loading and self-checks, runs in the time that queries leave over.

use std::time::{Duration, Instant};
use std::{panic, thread};

/// A server that is never idle must still be able to change its version.
const PATIENCE: Duration = Duration::from_secs(20);
const LOWEST: i32 = 19;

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
        Self { low_until: Instant::now() + PATIENCE }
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
