//! A job's priority at its server. A slow model defers to a quick one, and a flooding tenant to the rest.

use super::Tasks;
use super::task::{Precedence, Task};
use super::timers::Timer;
use crate::frontend::plan::Schedule;
use crate::frontend::servers::TaskId;
use crate::protocol::{LinkId, Priority};
use crate::{Code, Time};

/// A query yields on any lane only while it has time for this many of its jobs.
const JOBS_TO_SPARE: u32 = 3;
/// A tenant with a shorter head start than this is nearly as large as the largest.
const FLOODS_BELOW_TURNS: u32 = 2;

impl<C: Code, T> Tasks<C, T> {
    /// Defers a new query, if its job would hold a lane for longer than another model's can wait.
    pub(super) fn defer_if_slow(&mut self, id: TaskId, now: Time) {
        let task = self.table.get_mut(&id).expect("it has just been added");
        let Schedule { timing, slack, expires, .. } = task.schedule;
        let version = self.cx.versions.get_or_add(&task.code);
        if task.priority.yields() {
            return;
        }
        if task.priority == Priority::LIVE {
            version.haste.note(slack, now);
        }
        // One run is enough to show that a model is slow.
        let Some(takes) =
            timing.measured.then_some(timing.median).or_else(|| version.latency.median_run())
        else {
            return;
        };
        let until =
            expires - JOBS_TO_SPARE * if timing.measured { timing.nearly_all } else { takes };
        let is_deferred = (now < until || slack >= (JOBS_TO_SPARE - 1) * takes)
            && version.spares_cores(self.rules)
            && self.cx.versions.would_hold_up_another(
                (task.code.digest(), takes),
                &self.cx.servers,
                now,
            );
        if !is_deferred {
            return;
        }
        let goes_first = std::mem::take(&mut self.cx.versions.get_or_add(&task.code).is_starved);
        task.precedence = if goes_first { Precedence::Boosted } else { Precedence::Deferred };
        if !goes_first && now < until {
            let own = std::mem::replace(&mut task.priority, Priority::PATIENT);
            self.timers.set(until, Timer::RestorePriority(id, own));
        }
    }

    /// On the last lane, a deferred query yields however little time it has left. Otherwise a few
    /// that come together would shut the other model out. Other tenants' jobs pass a flood's at servers.
    pub(super) fn priority_of_job(&self, id: TaskId, link: LinkId, now: Time) -> Priority {
        let task @ Task { code, priority, head_start, schedule, .. } = &self.table[&id];
        let yields =
            task.is_deferred() && self.cx.servers.may_be_the_last_lane(link, code.digest());
        let floods = task.precedence == Precedence::Normal
            && *head_start < FLOODS_BELOW_TURNS * schedule.timing.turn
            && self.fairness.is_contended(now);
        let lower =
            Some(Priority(priority.0.saturating_add(1))).filter(|it| floods && !it.yields());
        if yields { Priority::PATIENT } else { lower.unwrap_or(*priority) }
    }

    /// A deferred query no longer has time to yield.
    pub(super) fn restore_priority(&mut self, id: TaskId, priority: Priority, now: Time) {
        let Some(task) = self.table.get_mut(&id) else { return };
        (task.priority, task.rejections) = (priority, 0);
        if task.awaits_a_lane() {
            self.try_to_start(id, now);
        }
    }
}
