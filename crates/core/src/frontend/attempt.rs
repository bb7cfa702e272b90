//! One more try at a task: how long its job may queue, and when it is in trouble.

use std::time::Duration;

use super::latency::Schedule;
use super::servers::{Flight, Route, Watch};
use super::tasks::Task;
use crate::protocol::{Job, JobId};
use crate::{Code, Time};

/// Each server that turns a job away makes it this much more patient at the next.
const PATIENCE_GROWTH: f32 = 1.4;
/// From this try on, or at the last server that there is, a job waits as long as it can instead of
/// hoping for a free lane elsewhere.
const PATIENT_TRY: usize = 6;
/// Even a job that is not watched for stalls has this, so that a hang is not taken for a dead link.
const SLOWEST_HEARTBEAT: Duration = Duration::from_millis(500);

pub struct Attempt {
    pub route: Route,
    /// The longest queue that it may join.
    pub longest_wait: Duration,
    /// How many could run it.
    pub servers: usize,
    /// Whether it takes whatever queue it finds.
    pub is_blind: bool,
    pub extra: bool,
    pub alone: bool,
}

impl Attempt {
    /// Notes the try in the task. Returns what its server is sent, and what we keep of that.
    pub fn make_job<C: Code, T>(
        self,
        id: JobId,
        task: &mut Task<C, T>,
        now: Time,
    ) -> (Job<C::Input>, Flight) {
        let Self { route, extra, alone, .. } = self;
        task.tried.push(route.place.link);
        task.had_to_queue |= !route.is_batch && !route.wait.is_zero();

        let Schedule { timing, last_start, expires, .. } = task.schedule;
        let patience = self.patience(&task.schedule, task.tried.len(), now);
        let watch = task.plan.heartbeat.map(|heartbeat| Watch {
            // Where heartbeats are far apart, there is no hurry to call a late one missed.
            longest_silence: heartbeat + timing.grace.max(heartbeat / 8),
            overdue_at: now + task.schedule.overdue_after(patience),
        });
        let (start_by, patience) = if alone {
            // A trial waits for its server to empty, and is worth running though its answer be too late.
            (expires, expires - now)
        } else if timing.measured || extra {
            (last_start, patience)
        } else {
            // With no idea of the queues, a query is as well off in this one as in any other.
            (last_start, last_start - now)
        };
        let job = Job {
            id,
            bundle: task.code.digest(),
            role: task.role,
            input: task.input.clone(),
            sent_at: now,
            start_by,
            patience,
            extra,
            alone,
            heartbeat: Some(task.plan.heartbeat.unwrap_or(Duration::MAX).min(SLOWEST_HEARTBEAT)),
            keep: task.keep(),
        };
        let flight = Flight::of(&job, expires, watch);
        (job, flight)
    }

    fn patience(&self, schedule: &Schedule, tries: usize, now: Time) -> Duration {
        let (wait, growth) = (self.route.wait, PATIENCE_GROWTH.powi(tries as i32 - 1));
        if self.is_blind {
            schedule.last_start - now
        } else if tries < PATIENT_TRY.min(self.servers) {
            (wait + schedule.patience().mul_f32(growth)).min(self.longest_wait.max(wait))
        } else {
            self.longest_wait
        }
    }
}
