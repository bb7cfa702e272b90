//! A job between its sending and its end.

use std::time::Duration;

use crate::frontend::congestion::Bytes;
use crate::protocol::{Job, JobId, Priority, TenantSize};
use crate::{Digest, Role, Time};

/// Names an output that a frontend wants. No server hears of it: each job for it has an id of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskId(pub u64);

impl TaskId {
    /// That of a check, which no task waits for.
    pub const NONE: Self = Self(0);
}

/// A job that a server has not yet ended. It can outlive its task.
pub struct Flight {
    /// No other job ever has it, so an output that names it is of this bundle and role.
    pub job: JobId,
    pub task: TaskId,
    pub bundle: Digest,
    pub role: Role,
    /// Whether it is redundant work.
    pub extra: bool,
    pub cpu_only: bool,
    pub priority: Priority,
    pub size: TenantSize,
    /// The lanes that it holds.
    pub width: u8,
    /// For how long it was expected to queue.
    pub planned_wait: Duration,
    pub sent_at: Time,
    pub bytes: Bytes,
    /// For how long it is taken to hold its lane.
    pub turn: Duration,
    /// When its output stops being of use.
    pub expires: Time,
    /// When it `expires`, or when its task ended if that was sooner.
    pub wanted_until: Time,
    /// If its server still holds it then, its input may have hung the model.
    pub hangs_at: Time,
    /// Its server was asked to speak at least this often.
    pub longest_silence: Option<Duration>,
    pub watch: Option<Watch>,
    /// We no longer count on it, though its output is welcome if it comes.
    pub written_off: bool,
    /// Its server fell silent, so its time says nothing about the model.
    pub stalled: bool,
}

impl Flight {
    pub fn of<I>(job: &Job<I>, expires: Time) -> Self {
        Self {
            job: job.id,
            task: TaskId::NONE,
            bundle: job.bundle,
            role: job.role,
            extra: job.extra,
            cpu_only: job.cpu_only,
            priority: job.priority,
            size: job.tenant_size(),
            width: if job.priority.yields() { 1 } else { job.width },
            planned_wait: Duration::ZERO,
            sent_at: job.sent_at,
            bytes: Bytes::default(),
            turn: Duration::ZERO,
            expires,
            wanted_until: expires,
            hangs_at: expires,
            longest_silence: job.heartbeat.map(|it| it.max(job.quiet)),
            watch: None,
            written_off: false,
            stalled: false,
        }
    }

    /// The lanes that it holds, and those of them that it would yield.
    pub fn lanes(&self) -> (usize, usize) {
        (self.width.into(), if self.priority.yields() { self.width.into() } else { 0 })
    }
}

/// The signs that a job is in trouble.
#[derive(Clone, Copy)]
pub struct Watch {
    pub heartbeat: Duration,
    /// See [`Job::quiet`].
    pub quiet: Duration,
    /// How late a heartbeat may be.
    pub grace: Duration,
    pub overdue_at: Time,
}
