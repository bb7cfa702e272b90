//! When a query is answered with a reconstruction, and how that is checked afterwards.

use super::Tasks;
use super::task::{Setback, Task};
use super::timers::Timer;
use crate::frontend::api::{Answer, Miss};
use crate::frontend::checks::Unchecked;
use crate::frontend::groups::Group;
use crate::frontend::plan::Schedule;
use crate::frontend::quarantine::Limit;
use crate::frontend::servers::{Flight, TaskId};
use crate::frontend::versions::Version;
use crate::{Code, Role, Time};

/// Reconstructions leave early for a proxy only while less than this share of their budget is used.
const MOST_USED_EARLY: f32 = 0.9;
/// Until a version has been timed, another job needs the time of so many of its first runs.
const UNTIMED_RUNS: u32 = 4;

impl<C: Code, T> Tasks<C, T> {
    /// Answers the query with a reconstruction, if there is one and it is time.
    pub(super) fn rebuild_if_due(&mut self, id: TaskId, now: Time) {
        if !self.group_of(id).is_some_and(Group::can_rebuild) {
            return;
        }
        let hold_until = self.hold_until(id);
        if now < hold_until {
            self.timers.set(hold_until, Timer::Rebuild(id));
        } else if let Some(answer) = self.reconstruction(id)
            && self.pay_for_reconstruction(id, now)
        {
            self.finish(id, Ok(answer), now);
        }
    }

    /// Rebuilding is for servers that stall or die. Where it would stand in for a model that is too
    /// slow, or for servers that are too few, only so many answers may be rebuilt.
    fn pay_for_reconstruction(&mut self, id: TaskId, now: Time) -> bool {
        let task = &self.table[&id];
        let Schedule { timing, began, expires, .. } = task.schedule;
        let own = || self.flights_of(id).filter(|(_, it)| it.role == Role::Model);
        let is_silent = own().any(|(at, _)| self.cx.servers.is_silent(at.link));
        let is_straggler = own().any(|(_, it)| it.sent_at + timing.nearly_all <= now);
        // Where the model has too little time, a stall that is over has made no difference.
        let had_time = began + timing.nearly_all <= expires;
        let is_free = match task.setback {
            _ if is_silent || !timing.measured || self.rules.is_blind => true,
            Setback::None => is_straggler,
            Setback::Queued => false,
            // It paid when its smaller job was sent.
            Setback::CrowdedOut => true,
            Setback::Overdue | Setback::Stalled => had_time || own().next().is_none(),
        };
        let version = self.cx.versions.get_or_add(&task.code);
        let stays_saturated = version.budget.stays_saturated();
        is_free || version.tenants.stream(task.tenant).rebuilt.spend_if_allowed(stays_saturated)
    }

    /// What the query could be answered with now, that its client would take.
    pub(super) fn reconstruction(&mut self, id: TaskId) -> Option<Answer<C>> {
        let task = &self.table[&id];
        let least = task.client.as_ref().filter(|_| task.may_rebuild)?.min_confidence;
        let agreement = self.cx.versions.get_or_add(&task.code).tenants.agreement_of(task.tenant);
        if agreement.is_too_low() || self.quarantine.has_failed(|| task.fingerprint()) {
            return None;
        }
        let answer = self.group_of(id)?.rebuild_member(id)?;
        (answer.reconstruction.as_ref()?.confidence >= least).then_some(answer)
    }

    /// A reconstruction waits while the query has time for another job, whatever keeps it from having
    /// one now. After that it waits for as long as an exact output is likely to come.
    fn hold_until(&self, id: TaskId) -> Time {
        let Task { schedule, setback, .. } = &self.table[&id];
        let jobs = self.flights_of(id).map(|(_, it)| it).chain(self.flights_of_copies(id));
        let exact = jobs.filter(|it| it.role == Role::Model && !self.rules.is_blind);
        let is_likely =
            |it: &Flight| !it.written_off && it.sent_at + schedule.timing.median < schedule.expires;
        let holds =
            exact.map(|it| if is_likely(it) { schedule.expires } else { schedule.overdue_at });
        // A hasty query had a smaller job because no lane would have opened in time for its own.
        let has_no_lane = *setback == Setback::CrowdedOut && !schedule.is_patient(schedule.began);
        let least = if has_no_lane { schedule.began } else { self.can_run_again_until(id) };
        holds.fold(least, Time::max).min(self.latest_rebuild(id))
    }

    /// Until this time a query that loses its job gets another, though it could be rebuilt. A blind
    /// policy sends none.
    pub(super) fn can_run_again_until(&self, id: TaskId) -> Time {
        let Task { code, schedule: Schedule { timing, began, expires, .. }, .. } = &self.table[&id];
        // The guess for a version that has not been timed would leave no query any time.
        let needed = if timing.measured {
            2 * timing.nearly_all
        } else {
            let run = self.cx.versions.get(code.digest()).and_then(|it| it.latency.median_run());
            run.map_or(timing.median, |it| UNTIMED_RUNS * it)
        };
        if self.rules.is_blind { *began } else { *expires - needed }
    }

    /// An answer that leaves for a proxy at the last moment often comes too late. So a reconstruction
    /// leaves sooner, unless that could use up those that are allowed.
    fn latest_rebuild(&self, id: TaskId) -> Time {
        let task @ Task { schedule: Schedule { timing, began, expires, .. }, .. } =
            &self.table[&id];
        let has_spare = |it: &Version<C>| it.rebuilt_used(task.tenant) < MOST_USED_EARLY;
        let is_early = task.is_from_a_proxy()
            && self.cx.versions.get(task.code.digest()).is_some_and(has_spare);
        *expires - (timing.round_trip * 2 / 3).min((*expires - *began) / 8) * is_early.into()
    }

    /// The task is about to end. If it has no exact output but could be rebuilt, that is kept until
    /// its own job ends. One that has not started is cancelled, so now and then it gets another.
    pub(super) fn check_later(&mut self, id: TaskId, outcome: &Result<Answer<C>, Miss>, now: Time) {
        let own = self.flights_of(id).map(|(_, it)| it).filter(|it| it.role == Role::Model);
        let running = own.min_by_key(|it| it.stalled).map(|it| it.job);
        let rebuilt = match outcome {
            Ok(Answer { reconstruction: Some(_), output }) => Some(output.clone()),
            Err(_) => self.group_of(id).and_then(|it| Some(it.rebuild_member(id)?.output)),
            Ok(_) => None,
        };
        let Some(rebuilt) = rebuilt else { return };
        let task = &self.table[&id];
        let (code, input) = (task.code.clone(), task.input.clone());
        let unchecked = Unchecked { code, tenant: task.tenant, input, rebuilt, is_check: false };
        // Its input may have caused the trouble, so the check is one of its query's servers.
        let is_barred = task.had_trouble() && task.servers_left == 0
            || self.limit_of(id, now) == Limit::Quarantined;
        let (kept_back, takes) =
            ((!is_barred).then_some(&task.kept_back[..]), task.schedule.timing.median);
        let check = outcome
            .as_ref()
            .ok()
            .and_then(|_| unchecked.served(&mut self.cx, kept_back, takes, now));
        if let Some(job) = check.or(running) {
            let is_check = check.is_some();
            self.checks.reconstructions.expect(job, Unchecked { is_check, ..unchecked });
        }
    }
}
