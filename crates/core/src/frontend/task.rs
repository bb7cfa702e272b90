//! An output that we want, a client's prediction or a group's parity, and the jobs sent to get it.

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use super::group::{GroupId, Place};
use super::link::{Flight, Watch};
use super::routing::{Needs, Route};
use super::timers::Timer;
use super::timing::Schedule;
use super::{Action, Answer, Frontend, LinkId, Refusal};
use crate::protocol::{Job, JobId, ToServer};
use crate::{Code, Role, Time};

/// A task goes to no more servers than this, however many turn it away or fail.
const MOST_TRIES: usize = 5;
/// From this try on a job waits as long as it can, instead of hoping for a free lane elsewhere.
const PATIENT_TRY: usize = 3;

/// A task's id is that of its jobs, as it never has two on one connection.
pub struct Task<C: Code, T> {
    pub code: Arc<C>,
    pub role: Role,
    pub input: C::Input,
    pub schedule: Schedule,
    pub group: Option<GroupId>,
    /// `None` for a parity query.
    pub waiting: Option<Waiting<T>>,
    pub tried: SmallVec<[LinkId; 2]>,
}

/// A client that has had no response yet.
pub struct Waiting<T> {
    pub client: T,
    pub deadline: Time,
    pub min_confidence: f32,
    /// A reconstruction is held back until then. It is the last moment, unless a job is in trouble.
    pub hold_until: Time,
}

impl<C: Code, T> Frontend<C, T> {
    pub(super) fn add_task(&mut self, task: Task<C, T>) -> JobId {
        self.last_id += 1;
        let id = JobId(self.last_id);
        self.timers.set(task.schedule.expires, Timer::Expire(id));
        self.tasks.insert(id, task);
        id
    }

    /// A server for one more job of the task, if there is one with room and time left to use it.
    pub(super) fn route_again(&mut self, id: JobId, now: Time) -> Option<Route> {
        let task = self.tasks.get(&id)?;
        if task.tried.len() >= MOST_TRIES || now >= task.schedule.last_start {
            return None;
        }
        let longest_wait = self.longest_wait(&task.schedule, self.is_precaution(id), now);
        let places = match task.group.and_then(|group| self.groups.get(&group)) {
            Some(group) => group.places.clone(),
            None => self.flights_of(id).map(|(place, _)| place).collect(),
        };
        let (bundle, schedule, tried) = (task.code.digest(), task.schedule, task.tried.clone());
        let needs = Needs { bundle, schedule: &schedule, apart_from: &places, tried: &tried };
        // In a small fleet, sharing a server with the group beats not running at all.
        let route = self.route(&needs, now);
        route
            .or_else(|| self.route(&Needs { apart_from: &[], ..needs }, now))
            .filter(|route| route.wait <= longest_wait)
    }

    /// Whether one more job for the task would be a precaution, and not a client's best hope.
    fn is_precaution(&self, id: JobId) -> bool {
        self.tasks[&id].role.is_parity() || self.counted_on(id) > 0
    }

    /// The longest queue that a job may join. A short burst is worth a gamble on the deadline. In
    /// lasting overload that would only swap prompt refusals for late ones.
    pub(super) fn longest_wait(
        &self,
        schedule: &Schedule,
        precaution: bool,
        now: Time,
    ) -> Duration {
        if precaution || self.budget.is_saturated() {
            schedule.safe_wait()
        } else {
            schedule.risky_wait(now)
        }
    }

    /// Sends one job for the task.
    pub(super) fn send(&mut self, id: JobId, route: Route, now: Time) {
        let Some(task) = self.tasks.get(&id) else { return };
        // A job that we have written off still takes up a lane, so its replacement is extra work.
        let extra = task.role.is_parity() || self.flights_of(id).next().is_some();
        let longest_wait = self.longest_wait(&task.schedule, self.is_precaution(id), now);
        let pulse = self.pulse_for(&task.schedule);
        let task = self.tasks.get_mut(&id).expect("it was just there");
        let (link, policy) = (&mut self.subset.links[route.index], self.config.policy);
        task.tried.push(link.id);
        if let Some(group) = task.group.and_then(|group| self.groups.get_mut(&group)) {
            group.places.push(Place { link: link.id, rack: link.rack });
        }

        let Schedule { timing, slack, last_start, expires, .. } = task.schedule;
        let patience = if policy.is_blind() {
            last_start - now
        } else if task.tried.len() < PATIENT_TRY {
            // The cap is for long timeouts: a job counts as overdue only after its patience.
            route.wait + (slack / 5).min(4 * timing.median)
        } else {
            longest_wait
        };
        let watch = pulse.map(|pulse| Watch {
            longest_silence: pulse + timing.grace,
            overdue_at: now + patience + timing.overdue + timing.grace,
        });

        let (bundle, role, input) = (task.code.digest(), task.role, task.input.clone());
        let (sent_at, written_off) = (now, link.is_suspect());
        link.flights.push(Flight { job: id, bundle, role, sent_at, expires, watch, written_off });
        let start_by = last_start;
        let job = Job { id, bundle, role, input, sent_at, start_by, patience, extra, pulse };
        self.actions.push_back(Action::Send { link: link.id, message: ToServer::Run(job) });
    }

    /// Sends a second job for a task that may not need one, if some server has room.
    pub(super) fn copy(&mut self, id: JobId, now: Time) {
        if self.counted_on(id) < 2
            && let Some(route) = self.route_again(id, now)
        {
            self.stats.copies += 1;
            self.send(id, route, now);
        }
    }

    /// The task's jobs that no server has ended yet.
    pub(super) fn flights_of(&self, id: JobId) -> impl Iterator<Item = (Place, &Flight)> {
        let tried = self.tasks.get(&id).into_iter().flat_map(|task| &task.tried);
        tried.filter_map(move |&link_id| {
            let link = &self.subset.links[self.subset.position(link_id)?];
            Some((Place { link: link.id, rack: link.rack }, link.flight(id)?))
        })
    }

    /// How many of the task's jobs show no sign of trouble.
    pub(super) fn counted_on(&self, id: JobId) -> usize {
        self.flights_of(id).filter(|(_, flight)| !flight.written_off).count()
    }

    /// Ends a task. This is the only way for a client to leave the task table, so each one gets
    /// exactly one response.
    pub(super) fn finish(&mut self, id: JobId, outcome: Result<Answer<C>, Refusal>, now: Time) {
        let unwanted: SmallVec<[LinkId; 2]> = self.flights_of(id).map(|(at, _)| at.link).collect();
        let Some(task) = self.tasks.remove(&id) else { return };
        for link in unwanted {
            self.actions.push_back(Action::Send { link, message: ToServer::Cancel(id) });
        }
        if let Some(Waiting { client, deadline, .. }) = task.waiting {
            // If we were paused ourselves, an output may be waiting that is no longer wanted.
            let outcome = if now > deadline { Err(Refusal::Deadline) } else { outcome };
            self.actions.push_back(Action::Respond { client, outcome });
        }
        if let Some(group) = task.group {
            self.leave_group(group);
        }
    }
}
