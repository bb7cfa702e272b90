//! The outputs that we want, clients' predictions and groups' parity, and the clients that wait.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::groups::GroupId;
use super::latency::Schedule;
use super::plan::Plan;
use super::{Action, Answer, Claim, LinkId, Refusal, Tenant};
use crate::protocol::{JobId, Keep, Tag};
use crate::{Code, Role, Time};

/// A task's id is that of its jobs, as it never has two on one connection.
pub struct Task<C: Code, T> {
    pub code: Arc<C>,
    pub role: Role,
    pub input: C::Input,
    pub schedule: Schedule,
    pub plan: Plan,
    /// Whose groups it may join. `None` if it takes no reconstruction.
    pub tenant: Option<Tenant>,
    pub group: Option<GroupId>,
    /// Where its jobs have been sent.
    pub tried: SmallVec<[LinkId; 2]>,
    /// Whether one of them came to more than being turned away.
    pub had_trouble: bool,
    /// Whether one of them was expected to wait for a lane.
    pub had_to_queue: bool,
    /// `None` for a parity query, and once its client has gone.
    pub waiting: Option<Waiting<T>>,
}

impl<C: Code, T> Task<C, T> {
    pub fn new(code: Arc<C>, role: Role, input: C::Input, schedule: Schedule, plan: Plan) -> Self {
        let tried = SmallVec::new();
        Self {
            code,
            role,
            input,
            schedule,
            plan,
            tenant: None,
            group: None,
            tried,
            had_trouble: false,
            had_to_queue: false,
            waiting: None,
        }
    }

    /// Whether its client would have had an answer from emptier servers, for all we know.
    pub fn was_crowded_out(&self, refusal: Refusal) -> bool {
        let waited_too_long = self.had_to_queue && !self.had_trouble && self.waiting.is_some();
        refusal == Refusal::Overloaded || refusal == Refusal::Deadline && waited_too_long
    }

    /// What its servers should keep, in case we fall silent.
    pub fn keep(&self) -> Option<Keep> {
        let waiting = self.waiting.as_ref().filter(|_| self.role == Role::Model)?;
        Some(Keep { tag: waiting.tag?, until: waiting.deadline })
    }
}

/// A client that has had no response yet.
pub struct Waiting<T> {
    client: T,
    deadline: Time,
    tag: Option<Tag>,
    pub min_confidence: f32,
    /// A reconstruction is held back until then. It is the last moment, unless a job is in trouble.
    pub hold_until: Time,
}

impl<T> Waiting<T> {
    pub fn new(
        client: T,
        deadline: Time,
        min_confidence: f32,
        hold_until: Time,
        claim: Option<Claim>,
    ) -> Self {
        Self { client, deadline, tag: claim.map(|claim| claim.tag), min_confidence, hold_until }
    }

    pub fn client(&self) -> &T {
        &self.client
    }

    /// The only way to get the client back, so each one gets exactly one response.
    pub fn respond<C: Code>(self, outcome: Result<Answer<C>, Refusal>, now: Time) -> Action<C, T> {
        // If we were paused ourselves, an output may be waiting that is no longer wanted.
        let outcome = if now > self.deadline { Err(Refusal::Deadline) } else { outcome };
        Action::Respond { client: self.client, outcome }
    }
}

pub struct Tasks<C: Code, T> {
    table: FxHashMap<JobId, Task<C, T>>,
    last_id: u64,
}

impl<C: Code, T> Tasks<C, T> {
    pub fn new() -> Self {
        Self { table: FxHashMap::default(), last_id: 0 }
    }

    pub fn add(&mut self, task: Task<C, T>) -> JobId {
        let id = self.fresh_id();
        self.table.insert(id, task);
        id
    }

    pub fn fresh_id(&mut self) -> JobId {
        self.last_id += 1;
        JobId(self.last_id)
    }

    pub fn get(&self, id: JobId) -> Option<&Task<C, T>> {
        self.table.get(&id)
    }

    pub fn get_mut(&mut self, id: JobId) -> Option<&mut Task<C, T>> {
        self.table.get_mut(&id)
    }

    pub fn contains(&self, id: JobId) -> bool {
        self.table.contains_key(&id)
    }

    pub fn remove(&mut self, id: JobId) -> Option<Task<C, T>> {
        self.table.remove(&id)
    }

    /// Drops the clients that have gone, and returns their tasks.
    pub fn abandon(&mut self, is_gone: impl Fn(&T) -> bool) -> Vec<JobId> {
        let abandon = |(&id, task): (&JobId, &mut Task<C, T>)| {
            task.waiting.take_if(|waiting| is_gone(&waiting.client)).map(|_| id)
        };
        self.table.iter_mut().filter_map(abandon).collect()
    }

    /// Whether a client waits for this task's response.
    pub fn is_awaited(&self, id: JobId) -> bool {
        self.get(id).is_some_and(|task| task.waiting.is_some())
    }

    pub fn is_empty(&self) -> bool {
        self.table.is_empty()
    }
}
