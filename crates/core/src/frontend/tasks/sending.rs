//! The one way by which a job reaches a server.

use std::time::Duration;

use smallvec::SmallVec;

use super::Tasks;
use super::placing::Attempt;
use super::task::{Cover, Reason, Setback, Task, WaitingFor};
use crate::frontend::api::Refusal;
use crate::frontend::context::SLOWEST_HEARTBEAT;
use crate::frontend::plan::Schedule;
use crate::frontend::quarantine::Limit;
use crate::frontend::servers::{Flight, Pace, Route, TaskId, Watch};
use crate::protocol::{Job, ToServer};
use crate::{Code, Role, Time};

/// From this round trip on, cores are watched more closely.
const FAR: Duration = Duration::from_millis(1);
/// A job that is this much later than any should be may never end.
const HANGS_AFTER: Duration = Duration::from_millis(300);

impl<C: Code, T> Tasks<C, T> {
    /// Sends one more job for the task, has it wait for a lane, or says why there is none.
    pub(super) fn next_job(&mut self, id: TaskId, why: Reason, now: Time) -> Result<(), Refusal> {
        let waited_for = self.leave_backlog(id, now);
        let why = match waited_for.or_else(|| self.stop_waiting_for_copy(id)) {
            Some(waited_for) if why == Reason::Hedge => waited_for,
            _ => why,
        };
        let task = self.table.get(&id).filter(|it| now < it.schedule.expires);
        if task.ok_or(Refusal::Deadline)?.servers_left == 0
            || self.limit_of(id, now) == Limit::Quarantined
        {
            return Err(Refusal::Unavailable);
        }
        if !self.claim_a_job(id, now) {
            if why == Reason::Hedge {
                return Err(Refusal::Unavailable);
            }
            self.wait_for_copy(id, why);
            return Ok(());
        }
        let Some((route, attempt)) = self.place(id, why, waited_for.is_some(), now)? else {
            return Ok(());
        };
        if now >= attempt.start_by {
            return Err(Refusal::Deadline);
        }
        let is_useless =
            why == Reason::Hedge && attempt.role.is_parity() && self.is_rebuild_budget_spent(id);
        let is_spare = why == Reason::Hedge || self.table[&id].role.is_parity();
        let is_wasteful = is_spare && route.is_wasteful && self.rules.is_thrifty();
        // On cores, a backup that queued would make other queries need one too. So would a whole copy
        // that took the last of a server's lanes.
        let is_in_the_way = why == Reason::Hedge
            && (!attempt.wait.is_zero() || route.is_nearly_full && attempt.role == Role::Model)
            && self.cx.versions.get_or_add(&self.table[&id].code).spares_cores(self.rules);
        if is_in_the_way || is_useless || is_wasteful {
            return Err(Refusal::Overloaded);
        }
        self.pay_for(id, why, attempt.role)?;
        self.send(id, route, attempt, now);
        // No alarm watches a job on a suspect, since it was never counted on.
        if route.is_suspect {
            self.retry_later(id, now);
        }
        Ok(())
    }

    /// How the quarantine limits the task. A parity query has no limit, since its members' were heeded.
    pub(super) fn limit_of(&self, id: TaskId, now: Time) -> Limit {
        let query = Some(&self.table[&id]).filter(|it| it.role == Role::Model);
        query.map_or(Limit::None, |it| self.quarantine.limit(|| it.fingerprint(), now))
    }

    /// Whether its jobs must stay off the backends. A parity query's must if any member's do.
    pub(super) fn is_cpu_only(&self, id: TaskId, now: Time) -> bool {
        let cpu_only = &self.cx.cpu_only;
        let inputs = |it: &Task<C, T>| it.fingerprints(Role::Model);
        !cpu_only.is_empty()
            && self.table.get(&id).into_iter().flat_map(inputs).any(|it| cpu_only.contains(it, now))
    }

    fn send(&mut self, id: TaskId, route: Route, attempt: Attempt, now: Time) {
        let Attempt { role, schedule, wait, start_by, .. } = attempt;
        let Schedule { mut timing, expires, .. } = schedule;
        let task = self.table.get_mut(&id).expect("it has been placed");
        task.servers_then = self.cx.servers.holding(task.code.digest());
        let task = &self.table[&id];
        // A job that we have written off still takes up a lane, so its replacement is extra work.
        let extra = task.role.is_parity() || self.flights_of(id).any(|(_, flight)| !flight.extra);
        let priority = self.priority_of_job(id, &route);
        let patience = self.patience(id, (priority, &route), &attempt, now);
        // There is no hurry to give up on one that has time to spare.
        let leeway = patience.max(schedule.patience() * schedule.is_patient(now).into());
        let overdue_at = now
            + schedule.overdue_after(leeway)
            + 2 * route.gray_lag
            + timing.width.loss(timing.overdue, route.widest);
        // With no idea of the queues, a query is as well off in this one as in any other.
        let must_come_back = task.is_deferred() && priority.yields() || route.displaces;
        let takes_any_queue =
            self.rules.is_blind || !(schedule.timing.measured || extra || must_come_back);
        let patience = if takes_any_queue { start_by - now } else { patience };

        let is_alone = self.healthy_jobs(id) == 0;
        let cpu_only = self.is_cpu_only(id, now);
        let (job, size) = (self.cx.fresh_id(), self.size_of(id, now));
        let task = self.table.get_mut(&id).expect("it was just there");
        task.jobs.retain(|&mut (link, job)| self.cx.servers.flight(link, job).is_some());
        task.jobs.push((route.place.link, job));
        task.tried.push(route.place.link);
        task.servers_left -= 1;
        (task.retry.is_forced, task.waiting_for) = (false, WaitingFor::Nothing);
        if !route.is_batch && !route.wait.is_zero() {
            task.note_setback(Setback::Queued);
        }
        let mut input = task.input.clone();
        if let (Role::Model, Role::Parity(size)) = (task.role, role) {
            input = task.code.encode(size, &[input]);
            if is_alone && task.setback < Setback::CrowdedOut {
                self.cx.versions.get_or_add(&task.code).tenants.stream(task.tenant).rebuilt.spend();
                task.note_setback(Setback::CrowdedOut);
            }
            if let Cover::None = task.cover {
                task.cover = Cover::Alone;
                self.stats.count_group(1);
            }
        }
        let mut heartbeat = task.plan.heartbeat;
        let is_far = timing.measured && timing.round_trip >= FAR;
        if is_far && self.cx.versions.get_or_add(&task.code).spares_cores(self.rules) {
            // A stalled server is sent more jobs until it is noticed, and they have less time to spare.
            timing.grace = timing.grace.saturating_sub(timing.round_trip);
            heartbeat = heartbeat.map(|it| it / 2);
        }
        let overdue = (overdue_at - now).saturating_sub(timing.round_trip + timing.grace);
        let quiet = overdue.min(SLOWEST_HEARTBEAT) * task.plan.is_one_heartbeat_enough.into();
        // One that is long overdue must show before it expires whether its server or its model is slow.
        let slowest = timing.overdue.max((expires - now) / 4).min(SLOWEST_HEARTBEAT);
        let job = Job {
            id: job,
            bundle: task.code.digest(),
            role,
            input,
            tenant: task.tenant.0,
            // Or a flood at other frontends could keep it from ever being timed.
            displaces: route.displaces || takes_any_queue && !self.rules.is_blind,
            tenant_millilanes: size.millilanes,
            sent_at: now,
            start_by,
            patience,
            width: timing.width.lanes.min(route.widest),
            borrows_at: Some(expires - timing.short_of_time()),
            extra,
            cpu_only,
            priority,
            heartbeat: Some(heartbeat.map_or(slowest, |it| it.min(slowest))),
            quiet,
            keep: task.keep(role),
        };

        let watch = heartbeat.map(|heartbeat| Watch {
            // Where heartbeats are far apart, there is no hurry to call a late one missed.
            grace: timing.grace.max(heartbeat / 8) + route.gray_lag,
            heartbeat,
            quiet,
            overdue_at,
        });
        // A wait for the next batch is part of every query's time, so the planner must see it.
        let planned_wait = wait * (!route.is_batch).into();
        let hangs_at = now + wait + timing.overdue * timing.measured.into() + HANGS_AFTER;
        let flight =
            Flight { task: id, planned_wait, hangs_at, watch, ..Flight::of(&job, expires) };
        // A queue that hides the round trip moves at the pace of its jobs alone.
        let turn = timing.turn.saturating_sub(timing.round_trip).max(timing.turn / 8);
        self.cx.launch(
            route.place.link,
            job,
            flight,
            Some(Pace { turn, round_trip: timing.round_trip }),
        );
    }

    fn pay_for(&mut self, id: TaskId, why: Reason, role: Role) -> Result<(), Refusal> {
        // A job that takes the place of one that has ended adds nothing to the servers' load.
        let is_free = self.flights_of(id).next().is_none();
        let version = self.cx.versions.get_or_add(&self.table[&id].code);
        let is_copy = u64::from(role == Role::Model);
        match why {
            Reason::First => {}
            Reason::Hedge => {
                version.pay_for_precaution(role);
                self.stats.copies += is_copy;
            }
            Reason::Rejected => self.stats.reroutes += 1,
            Reason::Trouble if is_free || version.budget.spend_resend() => {
                self.stats.resends += is_copy
            }
            Reason::Trouble => return Err(Refusal::Unavailable),
        }
        Ok(())
    }

    /// Cancels what is left of a task's jobs.
    pub(super) fn cancel(&mut self, id: TaskId, now: Time) {
        let jobs = self.flights_of(id).map(|(at, flight)| (at.link, flight.job));
        for (link, job) in SmallVec::<[_; 2]>::from_iter(jobs) {
            self.cx.servers.cancel(link, job, now);
            self.cx.send(link, ToServer::Cancel(job));
        }
    }
}
