//! An output that we want: a client's prediction, or a group's parity.

use std::sync::Arc;

use smallvec::SmallVec;

use super::group::{GroupId, Place};
use super::link::Flight;
use super::routing::Route;
use super::{Action, Answer, Frontend, Refusal};
use crate::protocol::{Job, JobId, ToServer};
use crate::{Code, Role, Time};

/// A task's id is that of its jobs, as it never has two on one connection.
pub struct Task<C: Code, T> {
    pub code: Arc<C>,
    pub input: C::Input,
    /// When to give up: the deadline, less the time that a response needs to reach the client.
    pub expires: Time,
    pub purpose: Purpose<T>,
    /// Everywhere that it has been sent.
    pub tried: SmallVec<[Place; 2]>,
}

pub enum Purpose<T> {
    Query(Waiting<T>),
    Parity(GroupId),
}

/// A client that has had no response yet.
pub struct Waiting<T> {
    pub client: T,
    pub deadline: Time,
    pub min_confidence: f32,
    /// A reconstruction is held back until then, as the exact output is probably on its way.
    pub hold_until: Time,
    /// Its group and slot.
    pub seat: Option<(GroupId, usize)>,
}

impl<C: Code, T> Task<C, T> {
    pub fn role(&self) -> Role {
        match self.purpose {
            Purpose::Query(_) => Role::Model,
            Purpose::Parity(_) => Role::Parity,
        }
    }

    pub fn group(&self) -> Option<GroupId> {
        match &self.purpose {
            Purpose::Query(waiting) => waiting.seat.map(|(group, _)| group),
            Purpose::Parity(group) => Some(*group),
        }
    }
}

impl<C: Code, T> Frontend<C, T> {
    pub(super) fn new_task_id(&mut self) -> JobId {
        self.last_id += 1;
        JobId(self.last_id)
    }

    /// Sends one job for the task.
    pub(super) fn send(&mut self, id: JobId, route: Route, now: Time) {
        let Some(task) = self.tasks.get_mut(&id) else { return };
        let (bundle, role) = (task.code.digest(), task.role());
        let timing = self.versions.timing(bundle, task.expires - now);
        let extra = role == Role::Parity || !task.tried.is_empty();
        task.tried.push(route.place);
        if let Some(group) = task.group().and_then(|group| self.groups.get_mut(&group)) {
            group.places.push(route.place);
        }

        let link = &mut self.subset.links[route.index];
        link.flights.push(Flight { job: id, bundle, role, sent_at: now, expires: task.expires });
        // Even a job that looks hopeless gets a chance, or a wrong estimate could never be corrected.
        let start_by = (task.expires - timing.quick).max(now + (task.expires - now) / 8);
        let input = task.input.clone();
        let job = Job { id, bundle, role, input, sent_at: now, start_by, extra, pulse: None };
        self.actions.push_back(Action::Send { link: link.id, message: ToServer::Run(job) });
    }

    /// Whether any server is still working on the task.
    pub(super) fn is_in_flight(&self, id: JobId) -> bool {
        self.subset.links.iter().any(|link| link.carries(id))
    }

    /// Ends a task. This is the only way for a client to leave the task table, so each one gets
    /// exactly one response.
    pub(super) fn finish(&mut self, id: JobId, outcome: Result<Answer<C>, Refusal>, now: Time) {
        let Some(task) = self.tasks.remove(&id) else { return };
        for place in &task.tried {
            let link = self.subset.links.iter().find(|link| link.id == place.link);
            if link.is_some_and(|link| link.carries(id)) {
                self.actions
                    .push_back(Action::Send { link: place.link, message: ToServer::Cancel(id) });
            }
        }
        let group = task.group();
        if let Purpose::Query(Waiting { client, deadline, .. }) = task.purpose {
            // If we were paused ourselves, an output may be waiting that is no longer wanted.
            let outcome = if now > deadline { Err(Refusal::Deadline) } else { outcome };
            self.actions.push_back(Action::Respond { client, outcome });
        }
        if let Some(group) = group {
            self.leave_group(group);
        }
    }
}
