//! A job between its sending and its end.

use std::time::Duration;

use smallvec::SmallVec;

use crate::frontend::api::Tenant;
use crate::frontend::trust::Held;
use crate::protocol::{Job, JobId, LinkId, Priority};
use crate::{Digest, Fingerprint, Role, Time};

/// A job that a server has not yet ended. It can outlive its task.
pub struct Flight {
    pub job: JobId,
    pub bundle: Digest,
    pub role: Role,
    /// What gets a strike if it is never answered, and when, unless it has had it.
    pub inputs: SmallVec<[Fingerprint; 2]>,
    pub strike_at: Option<Time>,
    /// Whose inputs they are.
    pub owner: Option<Tenant>,
    /// Its input is in quarantine, which its output would end however late it came.
    pub may_end_quarantine: bool,
    /// Whether it is redundant work.
    pub extra: bool,
    pub priority: Priority,
    /// It was sent to a lane that should be free, and would not queue.
    pub had_lane: bool,
    pub sent_at: Time,
    /// When its output stops being of use.
    pub expires: Time,
    pub watch: Option<Watch>,
    /// We no longer count on it, though its output is welcome if it comes.
    pub written_off: bool,
    /// Its server fell silent, so its time says nothing about the model.
    pub stalled: bool,
}

impl Flight {
    pub fn held(&self, link: LinkId) -> impl Iterator<Item = Held> {
        self.inputs.iter().map(move |&input| Held {
            input,
            tenant: self.owner.unwrap_or_default(),
            link,
            job: self.job,
            sent_at: self.sent_at,
        })
    }

    /// Whom to suspect if its server is lost, and whether it was overdue already.
    pub fn suspect(&self) -> Option<(Tenant, bool)> {
        Some((self.owner?, self.strike_at.is_none()))
    }

    pub fn of<I>(job: &Job<I>, expires: Time) -> Self {
        Self {
            job: job.id,
            bundle: job.bundle,
            role: job.role,
            extra: job.extra,
            priority: job.priority,
            had_lane: false,
            sent_at: job.sent_at,
            expires,
            watch: None,
            inputs: SmallVec::new(),
            strike_at: None,
            owner: None,
            may_end_quarantine: false,
            written_off: false,
            stalled: false,
        }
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
