//! A job's priority at its server. A slow model defers to a quick one.

use super::Tasks;
use super::task::{Precedence, Task};
use super::timers::Timer;
use crate::frontend::plan::Schedule;
use crate::frontend::servers::{Route, TaskId};
use crate::protocol::{Priority, TenantSize};
use crate::{Code, Time};

/// A query yields on any lane only while it has time for this many of its jobs.
const JOBS_TO_SPARE: u32 = 3;

impl<C: Code, T> Tasks<C, T> {
    /// Defers a new query, if its job would hold a lane for longer than another model's can wait.
    pub(super) fn defer_if_slow(&mut self, id: TaskId, now: Time) {
        // A flood leaves no lane idle.
        let is_beside_a_flood = self.overload.is_surge(now) && self.is_dwarfed(id, now);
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
            && !is_beside_a_flood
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
    /// that come together would shut the other model out.
    pub(super) fn priority_of_job(&self, id: TaskId, route: &Route) -> Priority {
        let task @ Task { code, priority, .. } = &self.table[&id];
        let yields = task.is_deferred()
            && self.cx.servers.may_be_the_last_lane(route.place.link, code.digest());
        if yields { Priority::PATIENT } else { *priority }
    }

    /// A deferred query that is short of time leaves not even the last lane to a much larger tenant.
    pub(super) fn stop_deferring_to_a_flood(&mut self, id: TaskId, now: Time) {
        let task = &self.table[&id];
        if task.is_deferred() && !task.priority.yields() && self.is_dwarfed(id, now) {
            self.table.entry(id).and_modify(|it| it.precedence = Precedence::Normal);
        }
    }

    fn is_dwarfed(&self, id: TaskId, now: Time) -> bool {
        self.cx.servers.hold_a_larger_tenant(self.table[&id].code.digest(), self.size_of(id, now))
    }

    /// The size of its tenant.
    pub(super) fn size_of(&self, id: TaskId, now: Time) -> TenantSize {
        let task = &self.table[&id];
        self.cx.servers.holdings.size(
            task.tenant.0,
            task.priority,
            self.overload.is_surge(now),
            now,
        )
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
