//! The way back to the client: an exact output, a reconstruction, or a refusal.

use smallvec::SmallVec;

use super::Tasks;
use super::task::{Cover, Setback, Task};
use super::timers::Timer;
use crate::frontend::api::{Action, Answer, Cause, Miss, Refusal};
use crate::frontend::groups::Group;
use crate::frontend::servers::Flight;
use crate::protocol::JobId;
use crate::{Code, Role, Time};

impl<C: Code, T> Tasks<C, T> {
    /// The task has the output that it was for.
    pub(super) fn take_output(&mut self, id: JobId, output: C::Output, now: Time) {
        let group = self.table[&id].group();
        if let Some(group) = group.and_then(|group| self.groups.get_mut(group)) {
            group.take_output(id, output.clone());
        }
        if let Some(mut alone) = self.group_of_one(id) {
            alone.take_output(id, output.clone());
            self.group_ended(alone, now);
        }
        self.finish(id, Ok(Answer { output, reconstruction: None }), now);
        let members = group.and_then(|group| self.groups.get(group)).map(Group::members);
        for member in SmallVec::<[JobId; 8]>::from(members.unwrap_or_default()) {
            self.release(member, now);
        }
    }

    /// Answers the query with a reconstruction, if there is one and it is time.
    pub(super) fn release(&mut self, id: JobId, now: Time) {
        let is_time = self.table.contains_key(&id) && now >= self.hold_until(id);
        if is_time && let Some(answer) = self.reconstruction(id) {
            self.group_of_one(id).into_iter().for_each(|alone| self.group_ended(alone, now));
            self.finish(id, Ok(answer), now);
        }
    }

    /// What the query could be answered with now, that its client would take.
    pub(super) fn reconstruction(&mut self, id: JobId) -> Option<Answer<C>> {
        let task = &self.table[&id];
        let (tenant, least) = (task.tenant?, task.waiting.as_ref()?.min_confidence);
        if self.versions.get_or_add(&task.code).tenants.agreement_of(tenant).is_too_low() {
            return None;
        }
        let alone = self.group_of_one(id);
        let answer = alone.as_ref().or(self.group_of(id))?.rebuild_member(id)?;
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
        holds.max().unwrap_or(schedule.began)
    }

    /// What a query's smaller job has given, as the group that it is.
    fn group_of_one(&mut self, id: JobId) -> Option<Group<C>> {
        let Task { cover: Cover::Alone(Some(parity)), code, tenant, input, fingerprints, .. } =
            self.table.get(&id)?
        else {
            return None;
        };
        Some(self.groups.of_one(
            code,
            (*tenant)?,
            (id, input.clone(), fingerprints[0]),
            parity.clone(),
        ))
    }

    /// For a task that has lost a job. It turns to its cover, or is refused if nothing could answer it.
    pub(super) fn give_up_if_hopeless(&mut self, id: JobId, refusal: Refusal, now: Time) {
        self.release(id, now);
        let Some(task) = self.table.get(&id) else { return };
        if task.waiting.is_some() && self.hold_until(id) > now {
            self.timers.set(self.hold_until(id), Timer::Release(id));
        }
        // A query that has lost its last job cannot wait for its group to fill.
        let is_stranded = task.had_trouble() && self.flights_of(id).next().is_none();
        let is_filling = !self.rules.is_blind && self.group_of(id).is_some_and(Group::is_open);
        if let Some(group) = task.group().filter(|_| is_stranded && is_filling) {
            self.seal(group, now);
            return self.give_up_if_hopeless(id, refusal, now);
        }
        let is_covered = task.waiting.is_some()
            && task.tenant.is_some()
            && self.group_of(id).is_some_and(Group::may_rebuild);
        if is_covered || self.flights_of(id).next().is_some() {
            return;
        }
        match task.group().filter(|_| task.role.is_parity()) {
            Some(group) if task.had_trouble() => {
                self.groups.get_mut(group).into_iter().for_each(Group::lose_parity);
                // Members that had only the parity left must not wait for it.
                let members = self.groups.get(group).map(|it| it.members().to_vec());
                for member in members.unwrap_or_default() {
                    if self.flights_of(member).next().is_none() {
                        self.job_in_trouble(member, true, now);
                    }
                }
            }
            Some(group) => self.dissolve(group, now),
            None => {}
        }
        self.refuse(id, refusal, now);
    }

    /// Drops the clients that have gone, and ends their work unless a group needs it for another.
    pub fn abandon(&mut self, is_gone: impl Fn(&T) -> bool, now: Time) {
        let take_client = |(&id, task): (&JobId, &mut Task<C, T>)| {
            task.waiting.take_if(|waiting| is_gone(waiting.client())).map(|_| id)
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
        let Some(task) = self.table.get(&id) else { return };
        let servers = self.servers.holding(task.code.digest());
        let is_in_quarantine = || self.strikes.is_in_quarantine(task.fingerprints[0]);
        let refusal = match refusal {
            _ if task.failed_on.len() >= 2 => Refusal::ModelFailed,
            Refusal::Overloaded if servers == 0 => Refusal::Unavailable,
            // A client with time left would take an `unavailable` input to the next frontend.
            Refusal::Unavailable if servers > 0 && is_in_quarantine() => Refusal::Quarantined,
            refusal => refusal,
        };
        self.finish(id, Err(Miss { refusal, cause: task.cause(refusal, self.paused) }), now);
    }

    /// Ends a task, and responds to its client.
    fn finish(&mut self, id: JobId, mut outcome: Result<Answer<C>, Miss>, now: Time) {
        self.cancel(id);
        let task = self.table.remove(&id).expect("only a task that we have can end");
        let version = self.versions.get_or_add(&task.code);
        match (&outcome, task.role) {
            (Ok(answer), Role::Model) => {
                let for_want_of_room =
                    answer.reconstruction.is_some() && task.setback == Setback::CrowdedOut;
                version.rebuilt.answered();
                self.stats.rebuilt_for_room += u64::from(for_want_of_room);
            }
            (Err(Miss { cause: Cause::NoRoom | Cause::ServerQueue, .. }), Role::Model) => {
                version.budget.crowded_out();
            }
            _ => {}
        }
        if task.waiting.is_some() {
            version.review(&mut outcome);
        }
        if let Some(group) = task.group().and_then(|group| self.groups.leave(group)) {
            self.group_ended(group, now);
        }
        self.actions.extend(task.waiting.map(|waiting| waiting.respond(outcome, now)));
    }

    fn group_ended(&mut self, group: Group<C>, now: Time) {
        self.stats.count_losses(group.lost());
        let crossed = self.versions.get_or_add(&group.code().clone()).sample(group, now);
        self.actions.extend(crossed.map(Action::CrossedFloor));
    }
}
