//! The monotonic clock, and a timer as precise as it is.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::{Duration, Instant};

use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tailcut_core::Time;

const NANOS_PER_SECOND: u64 = 1_000_000_000;

pub fn now() -> Time {
    let Timespec { tv_sec, tv_nsec } = clock_gettime(ClockId::Monotonic);
    Time::ZERO + Duration::new(tv_sec as u64, tv_nsec as u32)
}

/// `instant` on the clock of [`now`], or the present if it has passed.
pub fn time_of(instant: Instant) -> Time {
    // In this order, a pause between the two readings makes a deadline early, never late.
    now() + instant.saturating_duration_since(Instant::now())
}

/// A descriptor that becomes readable at a given time. Tokio's and epoll's own time-outs round up
/// to a millisecond, which is a third of a fast model.
pub struct Timer {
    fd: OwnedFd,
    armed: Option<Time>,
}

impl Timer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let fd = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Self { fd, armed: None })
    }

    /// Costs a system call only if the time has changed.
    pub fn set(&mut self, at: Option<Time>) -> io::Result<()> {
        if at == self.armed {
            return Ok(());
        }
        // Zero disarms. The time is absolute, so that a pause just here does not postpone it.
        let nanos = at.map_or(0, |at| at.as_nanos().max(1));
        let setting = Itimerspec { it_interval: timespec(0), it_value: timespec(nanos) };
        timerfd_settime(&self.fd, TimerfdTimerFlags::ABSTIME, &setting)?;
        self.armed = at;
        Ok(())
    }

    /// There is no need to read the descriptor: it is watched for edges, and re-arming resets it.
    pub fn fired(&mut self) {
        self.armed = None;
    }
}

impl AsFd for Timer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_fd()
    }
}

fn timespec(nanos: u64) -> Timespec {
    Timespec { tv_sec: (nanos / NANOS_PER_SECOND) as _, tv_nsec: (nanos % NANOS_PER_SECOND) as _ }
}
