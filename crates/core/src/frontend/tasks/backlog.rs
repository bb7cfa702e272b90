//! A job waits here until some server's queue is short, and is then sent ahead of its lane.
//!
//! So no lane waits for the network, few jobs are stuck behind a slow or frozen one, and what to run
//! is chosen when the time left is nearly known. The [smallest](crate::frontend::servers::Holdings) tenant goes first, with its most urgent job.

use std::time::Duration;

use rand::Rng;

use super::task::{BacklogEntry, Precedence, QueueId, Reason, Setback, Task, WaitingFor};
use super::{MOST_STEPS, Tasks};
use crate::frontend::api::Refusal;
use crate::frontend::plan::Schedule;
use crate::frontend::servers::TaskId;
use crate::protocol::QUEUED_PER_LANE;
use crate::{Code, Time};

/// A job joins a queue of this length, however near its server is and however long it could wait.
const LEAST_DEPTH: Duration = Duration::from_millis(1);
/// A job joins no longer queue, unless the round trip is longer. This is about the default deadline's slack.
const MOST_DEPTH: Duration = Duration::from_millis(40);

impl<C: Code, T> Tasks<C, T> {
    /// The longest queue at a server that the task may join. `None` if it never waits in the backlog:
    /// redundant work is of use only at once, and the policies that are for comparison have no backlog.
    pub(super) fn depth(&self, id: TaskId, why: Reason, now: Time) -> Option<Duration> {
        let Task { code, role, priority, schedule, precedence, .. } = &self.table[&id];
        let budget = &self.cx.versions.get(code.digest())?.budget;
        let lead = schedule.timing.round_trip.max(LEAST_DEPTH);
        let (slack, left) = (schedule.slack.min(MOST_DEPTH), schedule.safe_start - now);
        let depth = match why {
            _ if why == Reason::Hedge || role.is_parity() => return None,
            // Frontends that heard the same report would otherwise all send at the same moment.
            _ if priority.yields() => lead.mul_f32(1.0 + 2.0 * self.backlog.jitter),
            _ if !self.rules.is_budgeted() => return None,
            _ if *precedence == Precedence::Boosted => slack,
            // A new frontend must get some jobs through a flood, or it would never time them.
            _ if !schedule.timing.measured && !schedule.is_patient(now) => MOST_DEPTH,
            // One that came with time to spare leaves the queues to others until that has run out.
            _ if schedule.is_patient(schedule.began) => left / 4 * (left <= MOST_DEPTH).into(),
            _ if self.floods(id, now) => slack / 2,
            // Servers' queues keep all frontends' queries in order, which backlogs cannot. To wait here
            // pays only where we hear of each job that runs long, and one such delays the next by much.
            _ => self.cx.servers.fewest_lanes_in_touch(code.digest()).map_or(MOST_DEPTH, |lanes| {
                slack.saturating_sub(schedule.timing.turn / (2 * u32::from(lanes))).max(slack / 2)
            }),
        };
        Some(depth.max(lead) + schedule.timing.turn * budget.runs_batches().into())
    }

    /// While it is among the first, the task is looked at again after every event, and at `wake_at`.
    pub(super) fn join_backlog(
        &mut self,
        id: TaskId,
        why: Reason,
        wake_at: Option<Time>,
        now: Time,
    ) -> Result<(), Refusal> {
        let task = self.table.get_mut(&id).expect("it needs a job");
        let (bundle, Schedule { timing, expires, .. }) = (task.code.digest(), task.schedule);
        let queue = QueueId {
            yields_as: Some(task.priority).filter(|it| it.yields()),
            tenant: task.tenant,
            bundle,
            has_tried_servers: !task.tried.is_empty(),
        };
        let rank = (task.priority, task.due(), id);
        // One that goes last of its tenant's is refused at once if it would be late though every lane were ours.
        if let Some(ahead) = self.backlog.ahead_of_last(queue, rank)
            && let Some(room) = self.cx.servers.room(bundle, now)
        {
            let turns = (ahead as f32 / room.reached) as u32;
            if turns as usize >= QUEUED_PER_LANE || now + timing.turn * turns > expires {
                return Err(Refusal::Overloaded);
            }
        }
        self.backlog.wake_at = self.backlog.wake_at.into_iter().chain(wake_at).min();
        task.note_setback(Setback::Queued);
        task.waiting_for = WaitingFor::Lane(BacklogEntry { why, queue, rank });
        self.backlog.insert(queue, rank, &self.cx.servers.holdings, now);
        Ok(())
    }

    /// Returns why the task needed a job, if it was there.
    pub(super) fn leave_backlog(&mut self, id: TaskId, now: Time) -> Option<Reason> {
        let task = self.table.get_mut(&id)?;
        let WaitingFor::Lane(BacklogEntry { why, queue, rank }) = task.waiting_for else {
            return None;
        };
        task.waiting_for = WaitingFor::Nothing;
        self.backlog.remove(queue, rank, &self.cx.servers.holdings, now);
        Some(why)
    }

    /// Call this after every event, so that no job waits while it could be sent.
    pub fn dispatch_backlog(&mut self, now: Time) {
        for _ in 0..MOST_STEPS {
            self.backlog.wake_at = None;
            if self.backlog.is_empty() {
                return;
            }
            if !self
                .backlog
                .candidates(&self.cx.servers.holdings, now)
                .into_iter()
                .any(|id| self.try_to_start(id, now))
            {
                return self.backlog.pass_turn(now);
            }
        }
        self.backlog.wake_at = Some(now);
    }

    /// A task that began before its version was timed goes by what is known now.
    fn refresh_schedule(&mut self, id: TaskId) {
        let Task { code, role, schedule, .. } = self.table.get_mut(&id).expect("it is waiting");
        if !schedule.timing.measured {
            let Schedule { began, expires, .. } = *schedule;
            let timing = self.cx.versions.get_or_add(code).latency.timing(*role, expires - began);
            *schedule = Schedule::new(timing, began, expires);
        }
    }

    /// Returns whether the task has left the backlog. It may have already, if the last one that was
    /// looked at dissolved its group.
    pub(super) fn try_to_start(&mut self, id: TaskId, now: Time) -> bool {
        let waiting_for = self.table.get(&id).map(|it| it.waiting_for);
        let Some(WaitingFor::Lane(BacklogEntry { why, .. })) = waiting_for else { return true };
        self.refresh_schedule(id);
        match self.next_job(id, why, now) {
            Ok(()) if why == Reason::First => self.plan_cover(id, now),
            Ok(()) => {}
            Err(refusal) => {
                self.retry_later(id, now);
                self.give_up_if_hopeless(id, refusal, now);
            }
        }
        let has_left = self.table.get(&id).is_none_or(|task| !task.awaits_a_lane());
        if has_left {
            self.backlog.jitter = self.cx.rng.random();
        }
        has_left
    }
}
