//! A job waits here until some server's queue is short, and is then sent ahead of its lane.
//!
//! So no lane waits for the network, few jobs are stuck behind a slow or frozen one, and what to run
//! is chosen when the time left is nearly known. The most urgent goes first.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;

use super::Tasks;
use super::task::{Order, Setback, Task, Ticket, WaitingFor, Why};
use super::timers::Timer;
use crate::backoff::retry_after;
use crate::frontend::api::Refusal;
use crate::frontend::plan::Schedule;
use crate::frontend::servers::Flight;
use crate::protocol::{DropReason, JobId, LinkId, Priority, QUEUED_PER_LANE};
use crate::{Code, Role, Time};

/// A job joins a queue of this length, however near its server is and however long it could wait.
const LEAST_DEPTH: Duration = Duration::from_millis(1);
/// It joins none longer than this, unless the round trip is. That is about the default deadline's slack.
const MOST_DEPTH: Duration = Duration::from_millis(40);
/// After so many refusals a query asks no server twice, and a job that yields waits before each try.
pub const MOST_COLLISIONS: usize = 6;
/// A query yields on any lane only while it has time for this many of its jobs.
const JOBS_TO_SPARE: u32 = 3;
/// A tenant with a shorter head start than this is nearly as large as the largest.
const FLOODS_BELOW_TURNS: u32 = 2;

impl<C: Code, T> Tasks<C, T> {
    /// The longest queue that the task joins, if it can wait here for a shorter one. The policies that
    /// are only for comparison cannot, and nor can redundant work, which is of use only at once.
    pub(super) fn depth(&self, id: JobId, why: Why, now: Time) -> Option<Duration> {
        let Task { code, role, priority, schedule, head_start, order, .. } = &self.table[&id];
        let budget = &self.cx.versions.get(code.digest())?.budget;
        let lead = schedule.timing.round_trip.max(LEAST_DEPTH);
        let (slack, left) = (schedule.slack.min(MOST_DEPTH), schedule.safe_start - now);
        let is_flooded = || self.fairness.is_overloaded(now) && budget.stays_saturated();
        let depth = match why {
            _ if why == Why::Precaution || role.is_parity() => return None,
            // Frontends that heard the same report would otherwise all send at the same moment.
            _ if priority.yields() => lead.mul_f32(1.0 + 2.0 * self.backlog.luck),
            _ if !self.rules.is_budgeted() => return None,
            _ if *order == Order::First => slack,
            // A new frontend must get some jobs through a flood, or it would never time them.
            _ if !schedule.timing.measured && !schedule.is_patient(now) => MOST_DEPTH,
            // One that came with time to spare leaves the queues to others until that has run out.
            _ if schedule.is_patient(if head_start.is_zero() { schedule.began } else { now }) => {
                left / 4 * (left <= MOST_DEPTH).into()
            }
            // With a head start, it joins queues that a flood at any frontend does not.
            _ if self.fairness.is_contended(now) || !head_start.is_zero() => {
                slack.min(slack / 5 + *head_start)
            }
            _ if is_flooded() => slack / 2,
            // Servers' queues keep all frontends' queries in order, which backlogs cannot. To wait here
            // pays only where we hear of each job that runs long, and one such delays the next by much.
            _ => self.cx.servers.fewest_lanes_in_touch(code.digest()).map_or(MOST_DEPTH, |lanes| {
                slack.saturating_sub(schedule.timing.turn / (2 * u32::from(lanes))).max(slack / 2)
            }),
        };
        Some(depth.max(lead) + schedule.timing.turn * budget.runs_batches().into())
    }

    /// Has a new query yield, if its job would hold a lane for longer than another model's can wait.
    pub(super) fn make_way(&mut self, id: JobId, now: Time) {
        let task = self.table.get_mut(&id).expect("it has just been added");
        let Schedule { timing, slack, expires, .. } = task.schedule;
        let version = self.cx.versions.get_or_add(&task.code);
        if task.priority.yields() {
            return;
        }
        if task.priority == Priority::LIVE {
            version.note_slack(slack, now);
        }
        // One run is enough to show that a model is slow.
        let Some(takes) =
            timing.measured.then_some(timing.median).or_else(|| version.latency.median_run())
        else {
            return;
        };
        let until =
            expires - JOBS_TO_SPARE * if timing.measured { timing.nearly_all } else { takes };
        let makes_way = (now < until || slack >= (JOBS_TO_SPARE - 1) * takes)
            && version.spares_cores(self.rules)
            && self.cx.versions.would_hold_up_another(
                (task.code.digest(), takes),
                &self.cx.servers,
                now,
            );
        if !makes_way {
            return;
        }
        let goes_first =
            std::mem::take(&mut self.cx.versions.get_or_add(&task.code).is_owed_a_turn);
        task.order = if goes_first { Order::First } else { Order::MakesWay };
        if !goes_first && now < until {
            let own = std::mem::replace(&mut task.priority, Priority::PATIENT);
            self.timers.set(until, Timer::Hurry(id, own));
        }
    }

    /// On the last lane, a query that makes way yields however little time it has left. Otherwise a few
    /// that come together would shut the other model out. Other tenants' jobs pass a flood's at servers.
    pub(super) fn priority_of_job(&self, id: JobId, link: LinkId, now: Time) -> Priority {
        let task @ Task { code, priority, head_start, schedule, .. } = &self.table[&id];
        let yields = task.makes_way() && self.cx.servers.may_be_the_last_lane(link, code.digest());
        let floods = task.order == Order::ByDeadline
            && *head_start < FLOODS_BELOW_TURNS * schedule.timing.turn
            && self.fairness.is_contended(now);
        let lower =
            Some(Priority(priority.0.saturating_add(1))).filter(|it| floods && !it.yields());
        if yields { Priority::PATIENT } else { lower.unwrap_or(*priority) }
    }

    pub(super) fn hurry(&mut self, id: JobId, priority: Priority, now: Time) {
        let Some(task) = self.table.get_mut(&id) else { return };
        (task.priority, task.collisions) = (priority, 0);
        if task.awaits_a_lane() {
            self.try_to_start(id, now);
        }
    }

    /// It is looked at again after every event, and at `wake_at`.
    pub(super) fn join_backlog(
        &mut self,
        id: JobId,
        why: Why,
        wake_at: Option<Time>,
        now: Time,
    ) -> Result<(), Refusal> {
        let task = self.table.get_mut(&id).expect("it needs a job");
        let (bundle, Schedule { timing, expires, .. }) = (task.code.digest(), task.schedule);
        let queue = (task.priority, bundle, !task.tried.is_empty());
        // One that goes last is refused at once if it would be late though every lane were ours.
        let is_last = |jobs: &&BTreeSet<_>| jobs.last() < Some(&(task.due(), id));
        if let Some(jobs) = self.backlog.queues.get(&queue).filter(is_last)
            && let Some(room) = self.cx.servers.room(bundle, now)
        {
            let turns = (jobs.len() as f32 / room.reached) as u32;
            if turns as usize >= QUEUED_PER_LANE || now + timing.turn * turns > expires {
                return Err(Refusal::Overloaded);
            }
        }
        self.backlog.wake_at = self.backlog.wake_at.into_iter().chain(wake_at).min();
        task.suffer(Setback::Queued);
        task.waiting_for = WaitingFor::Lane(Ticket { why, queue });
        self.backlog.queues.entry(queue).or_default().insert((task.due(), id));
        Ok(())
    }

    /// Returns why the task needed a job, if it was there.
    pub(super) fn leave_backlog(&mut self, id: JobId) -> Option<Why> {
        let task = self.table.get_mut(&id)?;
        let WaitingFor::Lane(Ticket { why, queue }) = task.waiting_for else { return None };
        task.waiting_for = WaitingFor::Nothing;
        let jobs = self.backlog.queues.get_mut(&queue)?;
        jobs.remove(&(task.due(), id));
        if jobs.is_empty() {
            self.backlog.queues.remove(&queue);
        }
        Some(why)
    }

    /// A server has had no room for the task, which says nothing of its next opening. Returns whether
    /// it may be asked again.
    pub(super) fn forgive(&mut self, id: JobId, link: LinkId) -> bool {
        let task =
            self.table.get_mut(&id).filter(|it| it.tried.contains(&link) && it.role == Role::Model);
        let Some(task) =
            task.filter(|it| self.rules.is_budgeted() && it.collisions < MOST_COLLISIONS)
        else {
            return false;
        };
        task.tried.retain(|tried| *tried != link);
        task.collisions += 1;
        true
    }

    /// A job that yields has been turned away, or stopped for a query. Returns whether its task must
    /// wait before it asks again.
    pub(super) fn back_off(
        &mut self,
        link: LinkId,
        flight: &Flight,
        why: DropReason,
        now: Time,
    ) -> bool {
        let task = self.table.get_mut(&flight.job).expect("its job has just been dropped");
        task.tried.retain(|tried| *tried != link);
        // It takes a query to stop a job, so stops cannot come faster than those do.
        if why == DropReason::Cancelled {
            task.collisions = 0;
            return false;
        }
        task.collisions += 1;
        let must_wait = task.collisions >= MOST_COLLISIONS;
        if must_wait {
            task.must_retry = true;
            task.retry_at = now + retry_after((task.collisions - MOST_COLLISIONS) as u32);
            self.timers.set(task.retry_at, Timer::Retry(flight.job));
        }
        must_wait
    }

    /// To follow every event, so that no job waits while it could be sent.
    pub fn dispatch_backlog(&mut self, now: Time) {
        loop {
            self.backlog.wake_at = None;
            if self.backlog.is_empty()
                || !self.backlog.first().into_iter().any(|(.., id)| self.try_to_start(id, now))
            {
                return;
            }
        }
    }

    /// A task that began before its version was timed goes by what is known now.
    fn revise_guess(&mut self, id: JobId) {
        let Task { code, role, schedule, .. } = self.table.get_mut(&id).expect("it is waiting");
        if !schedule.timing.measured {
            let Schedule { began, expires, .. } = *schedule;
            let timing = self.cx.versions.get_or_add(code).latency.timing(*role, expires - began);
            *schedule = Schedule::new(timing, began, expires);
        }
    }

    /// Returns whether the task has left the backlog.
    fn try_to_start(&mut self, id: JobId, now: Time) -> bool {
        let WaitingFor::Lane(Ticket { why, .. }) = self.table[&id].waiting_for else {
            unreachable!("it is in the backlog")
        };
        self.revise_guess(id);
        match self.next_job(id, why, now) {
            Ok(()) if why == Why::Begun => self.plan_cover(id, now),
            Ok(()) => {}
            Err(refusal) => {
                self.retry_later(id, now);
                self.give_up_if_hopeless(id, refusal, now);
            }
        }
        let has_left = self.table.get(&id).is_none_or(|task| !task.awaits_a_lane());
        if has_left {
            self.backlog.luck = self.cx.rng.random();
        }
        has_left
    }
}
