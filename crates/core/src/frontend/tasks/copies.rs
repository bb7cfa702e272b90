//! Queries of one input share its three jobs, until it has had an answer. On backends they always do.
//!
//! Reports come too late for copies that leave together, or while a job hangs. So jobs that are under
//! way count like reports, and further copies wait for one to end. They cover each other in return: the
//! first output answers them all, even those with a job of their own, and none is given up while one
//! may come. That takes a hash, so it holds only for the rows of one request, for backends, and for an
//! input that is under suspicion.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;

use super::Tasks;
use super::queues::{Copies, Queries};
use super::task::{CopyKey, Reason, Task};
use crate::frontend::plan::Schedule;
use crate::frontend::quarantine::Limit;
use crate::frontend::servers::{Flight, Place, TaskId};
use crate::protocol::LinkId;
use crate::{Code, Role, Time};

/// No more hanging jobs than this are looked at, since each is hashed and in overload all may be late.
const MOST_HANGING: usize = 16;

impl<C: Code, T> Tasks<C, T> {
    /// Whether the task's input may reach one more server. If so, that is counted from now on.
    pub(super) fn claim_a_job(&mut self, id: TaskId, now: Time) -> bool {
        let key = self.copy_key(id, now);
        if key != self.table[&id].copy_key {
            self.leave_copies(id);
            self.table.get_mut(&id).expect("it needs a job").copy_key = key;
        }
        let Some(key) = key else { return true };
        self.copies.by_input.entry(key).or_default().unanswered.insert(id);
        let was_answered = self.copies.was_answered(key.tenant, key.input);
        // A far more patient job may be deep in a queue, and must not hold up an input that is in use.
        let Schedule { began, expires, .. } = self.table[&id].schedule;
        let jobs = self.jobs_with(key, |it| !was_answered || it <= expires + (expires - began));
        let jobs = jobs + self.quarantine.hanging_elsewhere(key.input, now);
        let is_allowed = jobs == 0
            || jobs < self.quarantine.jobs_allowed(key.input, was_answered)
                && !self.cx.cpu_only.is_in_doubt(|| key.input);
        if is_allowed {
            self.count_among_copies(id, key);
        }
        is_allowed
    }

    /// `None` if the task need not heed its copies.
    fn copy_key(&mut self, id: TaskId, now: Time) -> Option<CopyKey> {
        let task = Some(&self.table[&id]).filter(|it| it.role == Role::Model)?;
        let has_backends = self.cx.servers.have_backends(task.code.digest());
        let spans_requests = has_backends || self.quarantine.suspects(|| task.fingerprint());
        let request = if spans_requests { None } else { Some(task.request?) };
        let (tenant, input) = (task.tenant, task.fingerprint());
        self.copies.forget_old_answers(now);
        // No worker contains a crash in a backend, and an input may crash one only now and then.
        let is_trusted = (!has_backends || task.code.is_random(Role::Model))
            && self.copies.was_answered(tenant, input)
            && self.limit_of(id, now) < Limit::OneServer;
        (!is_trusted).then_some(CopyKey { tenant, input, request })
    }

    fn count_among_copies(&mut self, id: TaskId, key: CopyKey) {
        let mut queries = self.copies.by_input.remove(&key).unwrap_or_default();
        queries.sent.retain(|it| *it != id && self.flights_of_any(*it).next().is_some());
        queries.sent.push(id);
        self.copies.by_input.insert(key, queries);
    }

    /// How many jobs an input has under way. A seat counts as one. A silent server's jobs count as none,
    /// and a slow one's as one, so that no single server can hold up an input. A query whose input has
    /// since run no longer counts.
    fn jobs_with(&self, key: CopyKey, heeds_expiry: impl Fn(Time) -> bool) -> usize {
        let counts = |it: &Task<C, T>| !it.is_harmless && heeds_expiry(it.schedule.expires);
        let (mut jobs, mut slow) = (0, BTreeSet::<LinkId>::new());
        let sent = self.copies.by_input.get(&key).into_iter().flat_map(|it| &it.sent);
        for &id in sent.filter(|&&id| self.any_task(id).is_some_and(counts)) {
            jobs +=
                usize::from(self.group_of(id).is_some() && self.flights_of(id).next().is_some());
            for (place, flight) in self.flights_of_any(id) {
                if self.cx.servers.is_silent(place.link) {
                    continue;
                } else if flight.written_off || !self.table.contains_key(&id) {
                    slow.insert(place.link);
                } else {
                    jobs += 1;
                }
            }
        }
        jobs + slow.len()
    }

    /// For a task that was [refused](Self::claim_a_job) a job.
    pub(super) fn wait_for_copy(&mut self, id: TaskId, why: Reason) {
        let key = self.table[&id].copy_key.expect("it has copies");
        self.copies.by_input.entry(key).or_default().waiting.insert(id, why);
    }

    pub(super) fn waits_for_copy(&self, id: TaskId) -> bool {
        let queries = self.table[&id].copy_key.and_then(|key| self.copies.by_input.get(&key));
        queries.is_some_and(|it| it.waiting.contains_key(&id))
    }

    /// Returns why the task needed a job, if it was waiting.
    pub(super) fn stop_waiting_for_copy(&mut self, id: TaskId) -> Option<Reason> {
        self.copies.by_input.get_mut(&self.table.get(&id)?.copy_key?)?.waiting.remove(&id)
    }

    /// One of the task's jobs has ended, in any way.
    pub(super) fn note_for_copies(&mut self, id: TaskId) {
        if !self.copies.is_empty() {
            self.copies.changed.extend(self.any_task(id).and_then(|it| it.copy_key));
        }
    }

    /// The task is about to end.
    pub(super) fn leave_copies(&mut self, id: TaskId) {
        self.stop_waiting_for_copy(id);
        if let Some(key) = self.table[&id].copy_key {
            self.copies.by_input.entry(key).and_modify(|it| _ = it.unanswered.remove(&id));
        }
    }

    /// The task's input has run and done no harm.
    pub(super) fn trust_copies(&mut self, id: TaskId, now: Time) {
        let input = self.any_task(id).and_then(|it| Some((it.tenant, *it.fingerprint.get()?)));
        if let Some(input) = input {
            self.copies.forget_old_answers(now);
            self.copies.answered[0].insert(input);
        }
    }

    /// The other queries to which the model would do as it does to this one.
    pub(super) fn unanswered_copies(&self, id: TaskId) -> Vec<TaskId> {
        let Some(task) = self.any_task(id) else { return Vec::new() };
        let copies = self.copies_of(task).flat_map(|it| it.unanswered.iter().copied());
        copies.filter(|it| *it != id && self.table[it].input == task.input).collect()
    }

    /// Whether another query has a job under way whose output would be this one's too.
    pub(super) fn may_share_an_output(&self, id: TaskId, now: Time) -> bool {
        self.flights_of_copies(id).any(|it| it.role == Role::Model)
            && self.limit_of(id, now) < Limit::Quarantined
    }

    pub(super) fn flights_of_copies(&self, id: TaskId) -> impl Iterator<Item = &Flight> {
        let sent = self.copies_of(&self.table[&id]).flat_map(|it| &it.sent);
        sent.flat_map(|&it| self.flights_of_any(it)).map(|(_, flight)| flight)
    }

    /// The queries with the task's input, in any request of its tenant. There are none for a model
    /// that draws random numbers, since each query is owed a draw of its own.
    fn copies_of(&self, task: &Task<C, T>) -> impl Iterator<Item = &Queries> {
        let input = task.fingerprint.get().filter(|_| task.role == Role::Model);
        input.filter(|_| !task.code.is_random(Role::Model)).into_iter().flat_map(|&input| {
            let key = |request| CopyKey { tenant: task.tenant, input, request };
            self.copies.by_input.range(key(None)..=key(Some(u64::MAX))).map(|(_, it)| it)
        })
    }

    /// Where the other queries of its input run.
    pub(super) fn places_of_copies(&self, id: TaskId) -> impl Iterator<Item = Place> {
        let queries = self.table[&id].copy_key.and_then(|key| self.copies.by_input.get(&key));
        let others = queries.into_iter().flat_map(|it| &it.sent).filter(move |&&it| it != id);
        others.flat_map(|&it| self.flights_of_any(it)).map(|(place, _)| place)
    }

    /// Call this after every event. It sends or refuses the queries that need wait no longer.
    pub fn dispatch_copies(&mut self, now: Time) {
        while let Some(key) = self.copies.changed.pop() {
            let first = |it: &Self| {
                it.copies.by_input.get(&key)?.waiting.first_key_value().map(|(&id, &why)| (id, why))
            };
            let mut last = None;
            while let Some((id, why)) = first(self).filter(|it| last.replace(it.0) != Some(it.0)) {
                if let Err(refusal) = self.next_job(id, why, now) {
                    self.retry_later(id, now);
                    self.give_up_if_hopeless(id, refusal, now);
                }
            }
            let has_jobs = |&id: &TaskId| self.flights_of_any(id).next().is_some();
            let is_over = |it: &Queries| it.unanswered.is_empty() && !it.sent.iter().any(has_jobs);
            if self.copies.by_input.get(&key).is_some_and(is_over) {
                self.copies.by_input.remove(&key);
            }
        }
    }

    /// Tells the quarantine of the jobs that hang, forgets the inputs that have neither queries nor jobs
    /// `in_flight`, and has every waiting query looked at again.
    pub(super) fn review_copies(&mut self, in_flight: &FxHashSet<TaskId>, now: Time) {
        self.copies.forget_old_answers(now);
        let is_open = |&id: &TaskId| self.any_task(id).is_some_and(|it| !it.is_harmless);
        let is_a_query = |&id: &TaskId| self.any_task(id).is_some_and(|it| it.role == Role::Model);
        let jobs = self.cx.servers.hanging_tasks().filter(is_open).take(MOST_HANGING);
        let (own, parity): (Vec<_>, Vec<_>) = jobs.partition(is_a_query);
        let mut hanging = BTreeMap::new();
        for id in own {
            let task = self.any_task_mut(id).expect("it was just there");
            let key = CopyKey { tenant: task.tenant, input: task.fingerprint(), request: None };
            task.copy_key.get_or_insert(key);
            if !self.copies.was_answered(key.tenant, key.input) {
                *hanging.entry(key.input).or_default() += 1;
                self.count_among_copies(id, key);
            }
        }
        for task in parity.iter().filter_map(|&id| self.any_task(id)) {
            for member in task.fingerprints(Role::Model) {
                if hanging.contains_key(&member)
                    || self.quarantine.limit(|| member, now) >= Limit::OneServer
                {
                    *hanging.entry(member).or_default() += 1;
                }
            }
        }
        self.quarantine.set_hanging(hanging);
        let Copies { by_input, changed, .. } = &mut self.copies;
        by_input.retain(|&key, it| {
            changed.extend((!it.waiting.is_empty()).then_some(key));
            !it.unanswered.is_empty() || it.sent.iter().any(|id| in_flight.contains(id))
        });
    }
}
