//! A task that has lost a job gets another, waits to ask again, or is given up.

use std::time::Duration;

use super::Tasks;
use super::task::{Reason, Task, WaitingFor};
use super::timers::Timer;
use crate::frontend::api::{Cause, Refusal};
use crate::frontend::groups::Group;
use crate::frontend::plan::Schedule;
use crate::frontend::quarantine::Limit;
use crate::frontend::servers::{Flight, TaskId};
use crate::{Code, Digest, Time};

/// A query that is refused a re-send asks again this often, for as long as it has time.
const RETRY_EVERY: Duration = Duration::from_millis(100);
/// A proxy's query waits here for no longer, while no link is open and another frontend might have some.
const KEPT_FROM_OTHERS: Duration = Duration::from_secs(8);

impl<C: Code, T> Tasks<C, T> {
    /// For a task that has lost a job or its cover. It gets another job, unless something that we
    /// count on will answer it.
    pub(super) fn try_again(&mut self, id: TaskId, or_else: Refusal, now: Time) {
        let Some(task) = self.table.get(&id) else { return };
        let may_rebuild = task.may_rebuild;
        let could_answer = |it: &Flight| !it.written_off && (it.role == task.role || may_rebuild);
        // A reconstruction is no hope if its client may not have it.
        let has_hope = self.flights_of(id).any(|(_, flight)| could_answer(flight))
            || may_rebuild
                && now >= self.can_run_again_until(id)
                && self.group_of(id).is_some_and(Group::can_rebuild)
                && (task.client.is_none() || self.reconstruction(id).is_some());
        let task = &self.table[&id];
        // One failure may be the server's fault, so every policy asks again.
        let has_failed = !task.failed_on.is_empty();
        let asks_again =
            self.rules.resends || has_failed || task.retry.is_forced || task.awaits_servers();
        if !has_hope && asks_again && self.is_needed(id) {
            let why =
                if has_failed || task.had_trouble() { Reason::Trouble } else { Reason::Rejected };
            if self.next_job(id, why, now).is_err() {
                self.retry_later(id, now);
            }
        }
        self.give_up_if_hopeless(id, or_else, now);
    }

    /// There was no server, no room or no re-send for a task whose other jobs may never end.
    pub(super) fn retry_later(&mut self, id: TaskId, now: Time) {
        let task = self.table.get_mut(&id).filter(|it| it.retry.at <= now);
        if let Some(task) = task {
            task.retry.at = now + RETRY_EVERY;
            self.timers.set(task.retry.at, Timer::Retry(id));
        }
    }

    pub(super) fn retry(&mut self, id: TaskId, now: Time) {
        self.forget_rejections(id);
        self.try_again(id, Refusal::Unavailable, now);
    }

    /// Lets the task ask the servers that rejected it again, since they may have room by now.
    pub(super) fn forget_rejections(&mut self, id: TaskId) {
        if let Some(task) = self.table.get_mut(&id) {
            task.rejections *= usize::from(task.priority.yields());
            task.allow_again(&self.cx.servers, |task, link| !task.failed_on.contains(&link));
        }
    }

    /// The task turns to its cover, or is refused if nothing could answer it.
    pub(super) fn give_up_if_hopeless(&mut self, id: TaskId, refusal: Refusal, now: Time) {
        self.rebuild_if_due(id, now);
        let Some(task) = self.table.get(&id) else { return };
        if task.awaits_a_lane() || self.flights_of(id).next().is_some() {
            return;
        }
        let (servers, bundle) = (&self.cx.servers, task.code.digest());
        match task.group() {
            Some(group) if task.role.is_parity() => self.dissolve(group, now),
            Some(group) if task.client.is_some() && task.may_rebuild => {
                // It has only its group left, and so cannot wait for that to fill.
                if task.had_trouble() && !self.rules.is_blind {
                    self.seal(group, now);
                }
                return;
            }
            _ if self.waits_for_copy(id) || self.may_share_an_output(id, now) => return,
            _ if self.is_better_off_elsewhere(id, now) => {
                return self.finish(
                    id,
                    Err(Refusal::Overloaded.because(Cause::StalledServer)),
                    now,
                );
            }
            _ if self.may_await_servers(id, now) => return self.await_servers(id, now),
            _ if task.retry.is_forced
                && (servers.holding(bundle) == 0 || servers.silent_share(bundle) == 1.0) =>
            {
                return self.retry_later(id, now);
            }
            _ => {}
        }
        self.refuse(id, refusal, now);
    }

    /// We have been without a server for so long that we may be the one who is cut off. A proxy takes an
    /// `overloaded` call to another frontend, in the first half of its time. So no server must have reported it.
    fn is_better_off_elsewhere(&self, id: TaskId, now: Time) -> bool {
        let task @ Task { schedule: Schedule { began, expires, .. }, .. } = &self.table[&id];
        let (servers, bundle, allowed) = (&self.cx.servers, task.code.digest(), *expires - *began);
        let kept_for = match servers.are_out_of_reach(bundle) {
            true => KEPT_FROM_OTHERS.min(allowed / 3),
            false => KEPT_FROM_OTHERS,
        };
        (task.retry.is_forced || task.awaits_servers())
            && task.is_from_a_proxy()
            && self.limit_of(id, now) < Limit::OneServer
            && servers.have_other_frontends()
            && servers.may_come_back_with(bundle)
            && (kept_for..allowed / 2).contains(&(now - *began))
    }

    /// Whether it has no server, and may have one in time. One with little time is refused at once, so
    /// that its client can go elsewhere.
    pub(super) fn may_await_servers(&self, id: TaskId, now: Time) -> bool {
        let Task { code, schedule, .. } = &self.table[&id];
        let (servers, bundle) = (&self.cx.servers, code.digest());
        let may_be_renewed = now < self.renewal_due && self.renewal_due < schedule.safe_start;
        let has_time = schedule.is_patient(schedule.began) && now < schedule.last_start;
        may_be_renewed && servers.holding(bundle) == 0
            || has_time && servers.may_come_back_with(bundle)
    }

    pub(super) fn await_servers(&mut self, id: TaskId, now: Time) {
        self.table.entry(id).and_modify(|it| it.waiting_for = WaitingFor::Servers);
        self.retry_later(id, now);
    }

    /// Refuses the queries that wait for servers, if their version has been withdrawn.
    pub fn withdraw(&mut self, is_withdrawn: impl Fn(Digest) -> bool, now: Time) {
        let waiting = self
            .table
            .iter()
            .filter(|(_, it)| it.awaits_servers() && is_withdrawn(it.code.digest()));
        for id in Vec::from_iter(waiting.map(|(&id, _)| id)) {
            self.refuse(id, Refusal::Unavailable, now);
        }
    }
}
