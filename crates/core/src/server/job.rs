//! A job as a server holds it, and the lanes that it has while it runs.

use std::time::Duration;

use super::api::{PeerId, StopId};
use super::times::Kind;
use crate::protocol::{JobId, Keep, Priority, Sharing, TenantSize};
use crate::{Scaling, Time};

/// A job holds several lanes for at most so many of its usual times.
const OVERDUE: u32 = 4;

/// A job that is queued or running.
pub struct Held {
    pub peer: PeerId,
    pub id: JobId,
    pub received: Time,
    pub extra: bool,
    pub cpu_only: bool,
    /// Had it started any later, it would not be in time.
    pub last_start: Time,
    pub size: TenantSize,
    pub displaces: bool,
    pub priority: Priority,
    /// The lanes that it holds, and the most that it can use.
    pub width: u8,
    pub widest: u8,
    pub borrows_at: Option<Time>,
    pub heartbeat: Option<Duration>,
    pub quiet: Duration,
    /// On our own clock.
    pub keep: Option<Keep>,
}

impl Held {
    /// For how long its frontend need hear nothing more, having heard from us `now`.
    pub fn silence(&self, now: Time) -> Option<Duration> {
        Some(self.heartbeat?.max((self.received + self.quiet) - now))
    }

    pub fn yields(&self) -> bool {
        self.priority.yields()
    }

    /// Whether a client waits for it, and it yields to no other.
    pub fn is_query(&self) -> bool {
        !self.extra && !self.yields()
    }

    pub fn demote(&mut self) {
        (self.priority, self.width) = (self.priority.max(Priority::PATIENT), 1);
    }
}

pub fn lanes_held<'a>(jobs: impl Iterator<Item = &'a Held>) -> usize {
    jobs.map(|it| usize::from(it.width)).sum()
}

pub struct Running {
    pub job: Held,
    pub started: Time,
    pub expected_end: Time,
    pub share: Share,
    pub kind: Kind,
    /// The lanes in use as it started, its own included.
    pub crowd: usize,
    pub is_preempted: bool,
    pub has_overrun: bool,
    pub stop: Option<StopId>,
}

/// The lanes that a running job has had.
pub struct Share {
    pub lanes: u8,
    since: Time,
    /// Until then, summed over those lanes.
    lane_time: Duration,
    /// Its speed on them, over that on the lanes that it holds.
    pub pace: f32,
    /// What it would have taken longer on one lane, as its driver has measured.
    pub saved: Duration,
}

impl Share {
    pub fn one_lane(pace: f32, since: Time) -> Self {
        Self { lanes: 1, since, lane_time: Duration::ZERO, pace, saved: Duration::ZERO }
    }

    fn lane_time(&self, now: Time) -> Duration {
        self.lane_time + (now - self.since) * self.lanes.into()
    }
}

impl Running {
    pub fn sharing(&self, now: Time) -> Sharing {
        let ran = now - self.started;
        let over_ran = |time: Duration| time.div_duration_f32(ran);
        let (lane_time, work) = (self.share.lane_time(now), ran + self.share.saved);
        Sharing::new(self.job.widest, over_ran(lane_time), over_ran(work))
    }

    /// When it should end, if from `now` on it has just the lanes that it holds.
    pub fn end_as_held(&self, now: Time) -> Time {
        let passed = now - self.share.since;
        self.expected_end + passed - passed.mul_f64(self.share.pace.into())
    }

    pub fn resize(&mut self, lanes: u8, scaling: Scaling, now: Time) {
        self.expected_end = self.end_as_held(now);
        let pace = scaling.speedup(lanes) / scaling.speedup(self.job.width);
        let lane_time = self.share.lane_time(now);
        self.share = Share { lanes, since: now, lane_time, pace, ..self.share };
    }

    /// The lanes that it holds. While it borrows, it counts for as many as would keep up with it, or a
    /// server would seem idler for lending.
    pub fn load(&self) -> f32 {
        f32::from(self.job.width) * self.share.pace.max(1.0)
    }

    /// When it will have taken so long that it may be stuck, if it holds more lanes than one.
    pub fn overdue_at(&self) -> Option<Time> {
        let usual = self.expected_end - self.started;
        (self.job.width > 1 && !usual.is_zero()).then(|| self.started + OVERDUE * usual)
    }

    /// A job that has overrun borrows nothing, since it may hang.
    pub fn borrows_at(&self) -> Option<Time> {
        self.job.borrows_at.filter(|_| self.job.widest > self.job.width && !self.has_overrun)
    }
}
