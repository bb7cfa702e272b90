//! The end of a task, and the one response that its client gets.

use smallvec::SmallVec;

use super::Tasks;
use super::task::{Setback, Task};
use crate::frontend::api::{Action, Answer, Cause, Miss, Refusal};
use crate::frontend::groups::Group;
use crate::frontend::plan::Schedule;
use crate::frontend::quarantine::Limit;
use crate::frontend::servers::TaskId;
use crate::protocol::Priority;
use crate::{Code, Role, Time};

impl<C: Code, T> Tasks<C, T> {
    /// The task has the output that it was for.
    pub(super) fn take_output(&mut self, id: TaskId, output: C::Output, now: Time) {
        let group = self.table[&id].group();
        if let Some(group) = group.and_then(|group| self.groups.get_mut(group)) {
            group.take_output(id, output.clone());
        }
        self.finish(id, Ok(Answer { output, reconstruction: None }), now);
        let members = group.and_then(|group| self.groups.get(group)).map(Group::members);
        for member in SmallVec::<[TaskId; 8]>::from(members.unwrap_or_default()) {
            self.rebuild_if_due(member, now);
        }
    }

    /// Drops the clients that have gone, and ends their work unless a group needs it for another.
    pub fn abandon(&mut self, is_gone: impl Fn(&T) -> bool, now: Time) {
        let take_client = |(&id, task): (&TaskId, &mut Task<C, T>)| {
            task.client.take_if(|client| is_gone(client.handle())).map(|_| id)
        };
        for id in Vec::from_iter(self.table.iter_mut().filter_map(take_client)) {
            if !self.is_needed(id) {
                let group = self.group_of(id).into_iter().flat_map(Group::tasks);
                for task in SmallVec::<[TaskId; 8]>::from_iter(group.chain([id])) {
                    self.refuse(task, Refusal::Deadline, now);
                }
            }
        }
    }

    pub(super) fn refuse(&mut self, id: TaskId, refusal: Refusal, now: Time) {
        let is_stalled = (self.flights_of(id))
            .any(|(at, flight)| flight.stalled || self.cx.servers.owes_a_heartbeat(at.link, now));
        let Some(task) = self.table.get_mut(&id) else { return };
        if is_stalled || self.cx.servers.silent_share(task.code.digest()) == 1.0 {
            task.note_setback(Setback::Stalled);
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

    /// Ends a task, and responds to its client.
    pub(super) fn finish(&mut self, id: TaskId, mut outcome: Result<Answer<C>, Miss>, now: Time) {
        self.cancel(id, now);
        self.leave_backlog(id, now);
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
                    let absent = self.cx.servers.absent_share(task.code.digest(), now);
                    version
                        .tenants
                        .stream(task.tenant)
                        .rebuilt
                        .answered(answer.reconstruction.is_some(), absent);
                }
                if task.is_deferred() {
                    version.had_a_lane_at = now;
                }
                self.stats.rebuilt_for_room += u64::from(for_want_of_room);
            }
            (
                Err(Miss { cause: Cause::Network | Cause::NoRoom | Cause::ServerQueue, .. }),
                Role::Model,
            ) if task.priority != Priority::BACKGROUND => {
                version.budget.crowded_out();
                self.overload.refuse(&task.schedule, now);
                version.is_starved = task.is_deferred()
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
