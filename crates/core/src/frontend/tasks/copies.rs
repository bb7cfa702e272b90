//! Queries that wait because other jobs have the three servers that their input may reach.
//!
//! An input that has had no answer may be harmful, however many queries bring it. So the rest wait
//! for the first output, which is theirs too, or for a job to end without one.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::Tasks;
use super::sending::Why;
use crate::frontend::api::Refusal;
use crate::frontend::trust::Leave;
use crate::protocol::JobId;
use crate::{Code, Fingerprint, Role, Time};

/// By input, in the order that they came, and with why each needs a job.
pub type Copies = FxHashMap<Fingerprint, VecDeque<(JobId, Why)>>;

impl<C: Code, T> Tasks<C, T> {
    /// Whether the task's inputs may reach one more server. If it is to wait for that, it is made to.
    pub(super) fn may_leave(&mut self, id: JobId, why: Why, now: Time) -> Result<bool, Refusal> {
        let task = self.table.get_mut(&id).filter(|it| now < it.schedule.expires);
        let task = task.ok_or(Refusal::Deadline)?;
        if task.role.is_parity() {
            let may_go =
                task.fingerprints.iter().all(|&it| self.strikes.allows_parity(it, task.owner, now));
            return (may_go && task.servers_left > 0).then_some(true).ok_or(Refusal::Unavailable);
        }
        let input = task.fingerprints[0];
        match self.strikes.leave(input, task.owner, now) {
            Leave::Go if task.servers_left > 0 => Ok(true),
            Leave::Wait if why != Why::Precaution => {
                if !std::mem::replace(&mut task.awaits_a_copy, true) {
                    self.copies.entry(input).or_default().push_back((id, why));
                }
                Ok(false)
            }
            _ => Err(Refusal::Unavailable),
        }
    }

    /// The queries that wait with the very same input as the task, and so can have its exact output.
    pub(super) fn copies_of(&self, id: JobId) -> Vec<JobId> {
        let task = &self.table[&id];
        // Each query of a model that draws random numbers is owed a draw of its own.
        let is_shared = task.role == Role::Model && !task.code.is_random(Role::Model);
        let copies = self.copies.get(&task.fingerprints[0]).filter(|_| is_shared);
        let is_same = |it: &JobId| self.table.get(it).is_some_and(|it| it.input == task.input);
        copies.into_iter().flatten().map(|it| it.0).filter(is_same).collect()
    }

    pub(super) fn share_output(&mut self, copies: Vec<JobId>, output: &C::Output, now: Time) {
        for copy in copies {
            if self.table.contains_key(&copy) {
                self.take_output(copy, output.clone(), now);
            }
        }
    }

    /// Sends or refuses as many of the queries that wait with these inputs as need wait no longer.
    pub(super) fn wake_copies(&mut self, inputs: &[Fingerprint], now: Time) {
        for &input in inputs {
            while let Some(copies) = self.copies.get_mut(&input) {
                let first = copies.front().and_then(|(id, _)| self.table.get(id));
                match first.map(|task| self.strikes.leave(input, task.owner, now)) {
                    Some(Leave::Wait) => break,
                    Some(Leave::Refuse) if self.strikes.is_overdue(input) => break,
                    Some(Leave::Go | Leave::Refuse) | None => {}
                }
                let Some((id, why)) = copies.pop_front() else {
                    self.copies.remove(&input);
                    break;
                };
                let Some(task) = self.table.get_mut(&id) else { continue };
                task.awaits_a_copy = false;
                if let Err(refusal) = self.next_job(id, why, now) {
                    self.give_up_if_hopeless(id, refusal, now);
                }
            }
        }
    }

    pub fn wake_all_copies(&mut self, now: Time) {
        self.copies.retain(|_, copies| {
            copies.retain(|(id, _)| self.table.contains_key(id));
            !copies.is_empty()
        });
        self.wake_copies(&Vec::from_iter(self.copies.keys().copied()), now);
    }
}
