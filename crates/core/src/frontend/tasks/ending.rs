//! The way back to the client: an exact output, a reconstruction, or a refusal.

use std::time::Duration;

use smallvec::SmallVec;

use super::task::{Setback, Task, WaitingFor, Why};
use super::timers::Timer;
use super::{MAY_WAKE_WITHIN, Tasks};
use crate::frontend::api::{Action, Answer, Cause, Miss, Refusal};
use crate::frontend::checks::Unchecked;
use crate::frontend::groups::Group;
use crate::frontend::plan::Schedule;
use crate::frontend::quarantine::Limit;
use crate::frontend::servers::Flight;
use crate::frontend::versions::Version;
use crate::protocol::{JobId, Priority};
use crate::{Code, Role, Time};

/// A query that is refused a re-send asks again this often, for as long as it has time.
const RETRY_EVERY: Duration = Duration::from_millis(100);
/// See [`Tasks::release_by`].
const MOST_USED_EARLY: f32 = 0.9;

impl<C: Code, T> Tasks<C, T> {
    /// The task has the output that it was for.
    pub(super) fn take_output(&mut self, id: JobId, output: C::Output, now: Time) {
        let group = self.table[&id].group();
        if let Some(group) = group.and_then(|group| self.groups.get_mut(group)) {
            group.take_output(id, output.clone());
        }
        self.finish(id, Ok(Answer { output, reconstruction: None }), now);
        let members = group.and_then(|group| self.groups.get(group)).map(Group::members);
        for member in SmallVec::<[JobId; 8]>::from(members.unwrap_or_default()) {
            self.release(member, now);
        }
    }

    /// Answers the query with a reconstruction, if there is one and it is time.
    pub(super) fn release(&mut self, id: JobId, now: Time) {
        if !self.group_of(id).is_some_and(Group::can_rebuild) {
            return;
        }
        let hold_until = self.hold_until(id);
        if now < hold_until {
            self.timers.set(hold_until, Timer::Release(id));
        } else if let Some(answer) = self.reconstruction(id)
            && self.pay_for_reconstruction(id, now)
        {
            self.finish(id, Ok(answer), now);
        }
    }

    /// Rebuilding is for servers that stall or die. Where it would stand in for a model that is too
    /// slow, or for servers that are too few, only so many answers may be rebuilt.
    fn pay_for_reconstruction(&mut self, id: JobId, now: Time) -> bool {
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
    pub(super) fn reconstruction(&mut self, id: JobId) -> Option<Answer<C>> {
        let task = &self.table[&id];
        let least = task.client.as_ref().filter(|_| task.may_rebuild)?.min_confidence;
        let agreement = self.cx.versions.get_or_add(&task.code).tenants.agreement_of(task.tenant);
        if agreement.is_too_low() || self.quarantine.has_failed(|| task.fingerprint()) {
            return None;
        }
        let answer = self.group_of(id)?.rebuild_member(id)?;
        (answer.reconstruction.as_ref()?.confidence >= least).then_some(answer)
    }

    /// A reconstruction waits for the exact output for as long as that is likely to come.
    fn hold_until(&self, id: JobId) -> Time {
        let schedule = &self.table[&id].schedule;
        let exact =
            self.flights_of(id).filter(|(_, it)| it.role == Role::Model && !self.rules.is_blind);
        let is_likely =
            |it: &Flight| !it.written_off && it.sent_at + schedule.timing.median < schedule.expires;
        let holds =
            exact.map(|(_, it)| if is_likely(it) { schedule.expires } else { schedule.overdue_at });
        let for_a_lane = self.table[&id].awaits_a_lane().then(|| self.can_run_again_until(id));
        holds.chain(for_a_lane).max().unwrap_or(schedule.began).min(self.release_by(id))
    }

    /// Until then a query that loses its job gets another, though it could be rebuilt. A blind policy
    /// sends none.
    fn can_run_again_until(&self, id: JobId) -> Time {
        let Schedule { timing, began, expires, .. } = self.table[&id].schedule;
        if self.rules.is_blind { began } else { expires - 2 * timing.nearly_all }
    }

    /// An answer that leaves for a proxy at the last moment often comes too late. So a reconstruction
    /// leaves sooner, unless that could use up those that are allowed.
    fn release_by(&self, id: JobId) -> Time {
        let task @ Task { schedule: Schedule { timing, began, expires, .. }, .. } =
            &self.table[&id];
        let has_spare = |it: &Version<C>| it.rebuilt_used(task.tenant) < MOST_USED_EARLY;
        let is_early = task.is_from_a_proxy()
            && self.cx.versions.get(task.code.digest()).is_some_and(has_spare);
        *expires - (timing.round_trip * 2 / 3).min((*expires - *began) / 8) * is_early.into()
    }

    /// For a task that has lost a job or its cover. It gets another job, unless something that we
    /// count on will answer it.
    pub(super) fn try_again(&mut self, id: JobId, or_else: Refusal, now: Time) {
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
            self.rules.resends || has_failed || task.must_retry || task.awaits_renewal();
        if !has_hope && asks_again && self.is_needed(id) {
            let why = if has_failed || task.had_trouble() { Why::Trouble } else { Why::TurnedAway };
            if self.next_job(id, why, now).is_err() {
                self.retry_later(id, now);
            }
        }
        self.give_up_if_hopeless(id, or_else, now);
    }

    /// There was no server, no room or no re-send for a task whose other jobs may never end.
    pub(super) fn retry_later(&mut self, id: JobId, now: Time) {
        let task = self.table.get_mut(&id).filter(|it| it.retry_at <= now);
        if let Some(task) = task {
            task.retry_at = now + RETRY_EVERY;
            self.timers.set(task.retry_at, Timer::Retry(id));
        }
    }

    pub(super) fn retry(&mut self, id: JobId, now: Time) {
        self.allow_second_tries(id);
        self.try_again(id, Refusal::Unavailable, now);
    }

    /// Those that turned it away may have room by now.
    pub(super) fn allow_second_tries(&mut self, id: JobId) {
        if let Some(Task { tried, failed_on, collisions, priority, .. }) = self.table.get_mut(&id) {
            *collisions *= usize::from(priority.yields());
            tried.retain(|link| {
                failed_on.contains(link) || self.cx.servers.flight(*link, id).is_some()
            });
        }
    }

    /// The task turns to its cover, or is refused if nothing could answer it.
    pub(super) fn give_up_if_hopeless(&mut self, id: JobId, refusal: Refusal, now: Time) {
        self.release(id, now);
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
            _ if self.may_await_renewal(id, now) => return self.await_renewal(id, now),
            _ if task.must_retry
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
    fn is_better_off_elsewhere(&self, id: JobId, now: Time) -> bool {
        let task @ Task { schedule: Schedule { began, expires, .. }, .. } = &self.table[&id];
        task.must_retry
            && task.is_from_a_proxy()
            && self.limit_of(id, now) < Limit::OneServer
            && self.cx.servers.have_other_frontends()
            && self.cx.servers.holding(task.code.digest()) == 0
            && (MAY_WAKE_WITHIN..(*expires - *began) / 2).contains(&(now - *began))
    }

    /// Whether it has no server, and its client would still have time to go elsewhere after the wait.
    pub(super) fn may_await_renewal(&self, id: JobId, now: Time) -> bool {
        let Task { code, schedule, .. } = &self.table[&id];
        now < self.renewal_due
            && self.renewal_due < schedule.safe_start
            && self.cx.servers.holding(code.digest()) == 0
    }

    pub(super) fn await_renewal(&mut self, id: JobId, now: Time) {
        self.table.entry(id).and_modify(|it| it.waiting_for = WaitingFor::Renewal);
        self.retry_later(id, now);
    }

    pub fn stop_awaiting_renewal(&mut self, now: Time) {
        self.renewal_due = now;
        let waiting = self.table.iter().filter(|(_, task)| task.awaits_renewal());
        for id in Vec::from_iter(waiting.map(|(&id, _)| id)) {
            self.refuse(id, Refusal::Unavailable, now);
        }
    }

    /// Drops the clients that have gone, and ends their work unless a group needs it for another.
    pub fn abandon(&mut self, is_gone: impl Fn(&T) -> bool, now: Time) {
        let take_client = |(&id, task): (&JobId, &mut Task<C, T>)| {
            task.client.take_if(|client| is_gone(client.handle())).map(|_| id)
        };
        for id in Vec::from_iter(self.table.iter_mut().filter_map(take_client)) {
            if !self.is_needed(id) {
                let group = self.group_of(id).into_iter().flat_map(Group::tasks);
                for task in SmallVec::<[JobId; 8]>::from_iter(group.chain([id])) {
                    self.refuse(task, Refusal::Deadline, now);
                }
            }
        }
    }

    pub(super) fn refuse(&mut self, id: JobId, refusal: Refusal, now: Time) {
        let is_stalled = (self.flights_of(id))
            .any(|(at, flight)| flight.stalled || self.cx.servers.owes_a_heartbeat(at.link, now));
        let Some(task) = self.table.get_mut(&id) else { return };
        if is_stalled || self.cx.servers.silent_share(task.code.digest()) == 1.0 {
            task.suffer(Setback::Stalled);
        }
        let servers = self.cx.servers.holding(task.code.digest());
        let is_in_quarantine =
            || self.quarantine.limit(|| task.fingerprint(), now) == Limit::Quarantined;
        let refusal = match refusal {
            _ if task.failed_on.len() >= 2 => Refusal::ModelFailed,
            Refusal::Overloaded if servers == 0 => Refusal::Unavailable,
            // A client with time left would take an `unavailable` input to the next frontend.
            Refusal::Unavailable if task.client.is_some() && servers > 0 && is_in_quarantine() => {
                Refusal::Quarantined
            }
            refusal => refusal,
        };
        let cause = match task.cause(refusal, self.pauses.total) {
            Cause::NoRoom | Cause::ServerQueue | Cause::SlowModel
                if self.cx.congestion.was_full_since(task.schedule.began) =>
            {
                Cause::Network
            }
            cause => cause,
        };
        let copies = (refusal == Refusal::ModelFailed).then(|| self.unanswered_copies(id));
        for id in [id].into_iter().chain(copies.into_iter().flatten()) {
            self.finish(id, Err(Miss { refusal, cause }), now);
        }
    }

    /// The task is about to end. If it has no exact output but could be rebuilt, that is kept until
    /// its own job ends. One that has not started is cancelled, so now and then it gets another.
    fn check_later(&mut self, id: JobId, outcome: &Result<Answer<C>, Miss>, now: Time) {
        let is_running = self.flights_of(id).any(|(_, it)| it.role == Role::Model);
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
        if let Some(job) = check.or(is_running.then_some(id)) {
            let is_check = check.is_some();
            self.checks.reconstructions.expect(job, Unchecked { is_check, ..unchecked });
        }
    }

    /// Ends a task, and responds to its client.
    pub(super) fn finish(&mut self, id: JobId, mut outcome: Result<Answer<C>, Miss>, now: Time) {
        self.cancel(id);
        self.leave_backlog(id);
        self.leave_copies(id);
        self.check_later(id, &outcome, now);
        let has_jobs = self.flights_of(id).next().is_some();
        let mut task = self.table.remove(&id).expect("only a task that we have can end");
        let version = self.cx.versions.get_or_add(&task.code);
        match (&outcome, task.role) {
            (Ok(answer), Role::Model) => {
                let Schedule { timing, began, expires, .. } = task.schedule;
                let lacked_time =
                    version.budget.is_on_cores() && began + timing.nearly_all > expires;
                let for_want_of_room = answer.reconstruction.is_some()
                    && task.setback == Setback::CrowdedOut
                    && !lacked_time;
                if task.priority != Priority::BACKGROUND {
                    let silent = self.cx.servers.silent_share(task.code.digest());
                    version
                        .tenants
                        .stream(task.tenant)
                        .rebuilt
                        .answered(answer.reconstruction.is_some(), silent);
                }
                if task.makes_way() {
                    version.had_a_lane_at = now;
                }
                self.stats.rebuilt_for_room += u64::from(for_want_of_room);
            }
            (
                Err(Miss { cause: Cause::Network | Cause::NoRoom | Cause::ServerQueue, .. }),
                Role::Model,
            ) if task.priority != Priority::BACKGROUND => {
                version.budget.crowded_out();
                self.fairness.refuse(task.tenant, &task.schedule, now);
                version.is_owed_a_turn = task.makes_way()
                    && version.had_a_lane_at < task.schedule.began
                    && !self.cx.servers.hold_a_lane_for(task.code.digest());
            }
            _ => {}
        }
        if task.client.is_some() {
            version.review(&mut outcome);
        }
        if let Some(group) = task.group().and_then(|group| self.groups.leave(group)) {
            self.stats.count_losses(group.lost());
            let news = version.watch(group.tenant(), |agreement| agreement.sample(group, now));
            self.cx.actions.extend(news.map(Action::CrossedFloor));
        }
        self.cx.actions.extend(task.client.take().map(|client| client.respond(outcome, now)));
        if has_jobs {
            // A frozen server must not keep whole requests in memory.
            for input in task.members.iter_mut().chain([&mut task.input]) {
                *input = task.code.detach(input);
            }
            self.ended.insert(id, task);
        }
    }
}
