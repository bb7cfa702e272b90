//! Which job a task sends next, to which server, and whether it is to wait first.

use std::time::Duration;

use super::Tasks;
use super::task::{MOST_REJECTIONS, Reason, Setback, Task};
use crate::frontend::api::Refusal;
use crate::frontend::plan::{LateChoice, Schedule, Use};
use crate::frontend::servers::{Needs, Route, TaskId};
use crate::frontend::versions::Version;
use crate::protocol::Priority;
use crate::{Code, Role, Time};

/// A task goes to no more servers than this, however many reject it.
const MOST_TRIES: usize = 10;
/// This many of a task's last tries are kept for a query that has nothing else running, and may go to a smaller job.
const TRIES_KEPT: usize = 2;
/// A patient query displaces no other tenant's while it has longer than this left.
const PRESSED_WITHIN: Duration = Duration::from_secs(1);
/// In lasting overload another query is always waiting, so one is shed that would spend more than this
/// share of its slack before it starts. The jobs that do run are then seldom late or rejected.
const SHED_AFTER: f32 = 0.66;
/// Patience grows with the queues up to this share of a risky wait. Beyond that it would keep them growing.
const USUAL_WAIT_BORNE: f32 = 0.4;

/// One job, as far as it differs from its task.
pub(super) struct Attempt {
    pub role: Role,
    pub schedule: Schedule,
    /// The queue that it expects.
    pub wait: Duration,
    pub start_by: Time,
    /// Whether it is so likely to be late that another should have the lane.
    is_hopeless: bool,
}

impl<C: Code, T> Tasks<C, T> {
    /// Which job goes where, or `None` if the task has joined the backlog.
    pub(super) fn place(
        &mut self,
        id: TaskId,
        why: Reason,
        has_waited: bool,
        now: Time,
    ) -> Result<Option<(Route, Attempt)>, Refusal> {
        self.stop_deferring_to_a_flood(id, now);
        let depth = self.depth(id, why, now);
        if let Some(at) = self.wait_for_network(id, why, depth.is_some(), now)? {
            return self.join_backlog(id, why, Some(at), now).map(|()| None);
        }
        let mut route = self.route(id, why, depth, now);
        // It was quick to leave those that were full, since it counted on servers that have gone.
        let Task { code, servers_then, .. } = &self.table[&id];
        if route.is_err() && self.cx.servers.holding(code.digest()) < *servers_then {
            self.forget_full_servers(id);
            route = self.route(id, why, depth, now);
        }
        let route = route?;
        let attempt = self.best_job(id, &route, now);
        let Task { role, schedule, priority, rejections, tenant, .. } = &self.table[&id];
        if attempt.is_hopeless && (has_waited || !attempt.wait.is_zero()) {
            // A server that keeps a lane from background work gives it to a job that cannot wait. But
            // such jobs of a flood would keep the queues too long for any other tenant's.
            let may_ask = (*priority, *role, *rejections) == (Priority::BACKGROUND, Role::Model, 0)
                && !attempt.wait.is_zero()
                && !(self.cx.servers.has_job_to_stop(route.place.link)
                    && self.cx.servers.holdings.have_background_beside(tenant.0));
            return if may_ask { Ok(Some((route, attempt))) } else { Err(Refusal::Overloaded) };
        }
        let Some(depth) = depth else { return Ok(Some((route, attempt))) };
        let is_short =
            attempt.role.is_parity() && attempt.wait <= depth.max(attempt.schedule.safe_wait());
        let wake_at = if route.is_suspect {
            // A suspect is better than no server. But one that is silent will speak as it wakes.
            let until = schedule.began + schedule.safe_wait();
            if now >= until
                || !self.cx.servers.has_stalled(route.place.link, schedule.timing.median, now)
            {
                return Ok(Some((route, attempt)));
            }
            self.retry_later(id, now);
            Some(until)
        } else if route.is_open || is_short {
            return Ok(Some((route, attempt)));
        } else {
            (attempt.wait > depth).then(|| now + (attempt.wait - depth).max(depth / 8))
        };
        self.join_backlog(id, why, wake_at, now).map(|()| None)
    }

    /// The most faithful job that can still be in time there. For a query that may be a smaller one than
    /// its own: the parity model's, on a group of one.
    fn best_job(&self, id: TaskId, route: &Route, now: Time) -> Attempt {
        let task @ Task { schedule, .. } = &self.table[&id];
        let version = self.cx.versions.get(task.code.digest()).expect("its task keeps it");
        let Schedule { began, slack, expires, timing, .. } = *schedule;
        let (has_other, used) = (self.healthy_jobs(id) > 0, version.rebuilt_used(task.tenant));
        // A deadline that is too short for the model is no want of room. Where idle lanes cost nothing,
        // the plan sees to that.
        let is_only_hurried = slack.is_zero()
            && route.wait.is_zero()
            && task.tries() == 0
            && !version.budget.is_on_cores();
        let may_shrink = !is_only_hurried && self.may_shrink(task, version, has_other, used);
        let is_paid = has_other || task.setback >= Setback::CrowdedOut;
        let smaller = may_shrink.then(|| {
            (
                version.ceiling_used(task.tenant).max(if is_paid { 0.0 } else { used }),
                expires - (now + route.wait_if_first + route.lag / 2),
            )
        });
        let start = now + route.wait + route.lag;
        // Its last tries are for a smaller job, which goes first in any queue.
        let must_shrink = may_shrink && task.tries() + TRIES_KEPT >= MOST_TRIES;
        let left = if must_shrink { Duration::ZERO } else { expires - start };
        let is_overloaded = self.floods(id, now) && !task.had_trouble() && !route.passes;
        let (role, is_unlikely) = match version.late_choice(left, timing.width.lanes) {
            Some(choice) if task.role == Role::Model => choice.job(smaller, is_overloaded),
            // Parity is no gamble worth a place in a long queue.
            Some(_) => (task.role, true),
            None => (task.role, start >= schedule.last_start),
        };
        let is_shed = is_overloaded && timing.measured && !schedule.is_patient(began);
        // Even a query that had too little time from the start waits a moment for its chance. And to
        // wait for the batch that is running is no gamble on a queue.
        let patience = match task.role {
            _ if is_shed => slack.mul_f32(SHED_AFTER),
            Role::Model => schedule.risky_wait(began).max(slack),
            Role::Parity(_) => slack,
        };
        let patience =
            patience.max((expires - began) / 8).max(timing.turn.min(slack) * route.is_batch.into());
        let is_hopeless = (is_unlikely || is_shed && role == task.role) && start > began + patience;
        if role != task.role {
            let timing = version.latency.timing_on(timing.width.lanes, role, expires - now);
            let schedule = Schedule::new(timing, now, expires);
            let (wait, start_by) = (route.wait_if_first, schedule.last_start);
            return Attempt { role, schedule, wait, start_by, is_hopeless };
        }
        // It gives up its place in a queue while there is still time for a smaller job.
        let needed =
            || version.latency.needed_from_start(LateChoice::price(used), timing.width.lanes);
        let shrinks_at = (route.may_queue && may_shrink && !has_other)
            .then(|| expires - (needed() + route.lag))
            .filter(|&at| at > start + timing.round_trip);
        let start_by = shrinks_at.unwrap_or(schedule.last_start);
        Attempt { role, schedule: *schedule, wait: route.wait, start_by, is_hopeless }
    }

    /// Whether its servers have more queries than they can answer, not only for a moment, and its tenant
    /// is the largest. Patient work saturates servers too, but gets nobody refused.
    pub(super) fn floods(&self, id: TaskId, now: Time) -> bool {
        let Task { code, tenant, .. } = &self.table[&id];
        self.cx.versions.get(code.digest()).is_some_and(|Version { budget, .. }| {
            budget.stays_saturated() && self.overload.is_overloaded(now)
                || budget.is_saturated() && self.overload.is_surge(now)
        }) && self.cx.servers.holdings.is_largest(tenant.0, now)
    }

    /// The longest queue that its server is to let the job join.
    pub(super) fn patience(
        &self,
        id: TaskId,
        (priority, route): (Priority, &Route),
        attempt: &Attempt,
        now: Time,
    ) -> Duration {
        let (task, &Attempt { schedule, wait, .. }) = (&self.table[&id], attempt);
        let Schedule { timing, began, expires, .. } = schedule;
        let tries = task.tries() + 1;
        // One that can wait in the backlog must not lengthen a queue for those that cannot.
        let can_wait = schedule.is_patient(began)
            && !route.displaces
            && task.role == Role::Model
            && self.rules.is_budgeted()
            && timing.measured
            && tries <= MOST_REJECTIONS;
        if priority.yields() || can_wait {
            return wait + 2 * timing.round_trip;
        }
        if route.displaces && schedule.is_patient(began) {
            return wait + schedule.patience().min((schedule.last_start - now) / 4);
        }
        // A queue that is no longer than the others is not worth sending the photo again.
        let wait =
            wait.max(route.wait_elsewhere.min(schedule.risky_wait(now).mul_f32(USUAL_WAIT_BORNE)));
        let safe = ((expires - timing.nearly_all) - (now + route.lag))
            .max(wait + timing.round_trip * 3 / 2);
        let gamble = safe.max(schedule.risky_wait(now));
        let asked = task.tried.len() + 1 + task.kept_back.len();
        if tries >= MOST_TRIES || asked >= task.servers_then {
            return gamble;
        }
        // Each server that rejects it makes a free lane elsewhere less likely.
        (wait + schedule.patience() * (tries as u32 + 1) / 2).min(if route.is_batch {
            gamble
        } else {
            safe
        })
    }

    /// Whether the model is too slow for the task, and no more answers may be rebuilt for that.
    pub(super) fn is_rebuild_budget_spent(&self, id: TaskId) -> bool {
        let Task { code, tenant, schedule: Schedule { began, timing, expires, .. }, .. } =
            &self.table[&id];
        let is_spent = |it: &Version<C>| it.rebuilt_used(*tenant) > 1.0;
        *began + timing.nearly_all > *expires
            && self.cx.versions.get(code.digest()).is_some_and(is_spent)
    }

    /// Whether the task may have a smaller job than its own.
    fn may_shrink(
        &self,
        task: &Task<C, T>,
        version: &Version<C>,
        has_other: bool,
        used: f32,
    ) -> bool {
        // If nothing is wrong, it would run in place of the query's own, for want of room.
        let may_replace = self.rules.parity == Use::AsPlanned
            && (used <= 1.0 || task.setback == Setback::CrowdedOut);
        let may_be_alone = task.may_rebuild && task.group().is_none();
        may_be_alone
            && self.rules.chooses_sizes()
            && (has_other || task.had_trouble() || may_replace)
            && version.ceiling_used(task.tenant) <= 1.0
            && version.has_smaller()
    }

    /// A server that has not had the task, and if possible runs nothing else that could answer it.
    fn route(
        &mut self,
        id: TaskId,
        why: Reason,
        depth: Option<Duration>,
        now: Time,
    ) -> Result<Route, Refusal> {
        let task = &self.table[&id];
        if task.tries() + if self.healthy_jobs(id) > 0 { TRIES_KEPT } else { 0 } >= MOST_TRIES {
            return Err(Refusal::Overloaded);
        }
        let (bundle, schedule) = (task.code.digest(), &task.schedule);
        let joins_now =
            why == Reason::First && task.plan.seat.is_some_and(|it| it.join_after.is_zero());
        let filling = (joins_now && task.may_rebuild)
            .then(|| self.groups.filling(bundle, task.tenant))
            .flatten();
        let mut apart_from = match task.group().or(filling) {
            Some(group) => self.places_of(group),
            None => self.flights_of(id).map(|(place, _)| place).collect(),
        };
        apart_from.extend(self.places_of_copies(id));
        // Deferred queries would only stop each other, so they claim no more than background work's.
        let claims_little = task.is_deferred() && !task.had_trouble();
        // One with time to spare spends half of it or more before it keeps a larger tenant's queries waiting.
        let is_pressed = !schedule.is_patient(schedule.began)
            || !schedule.timing.measured
            || now >= schedule.began + schedule.safe_wait()
                && now + PRESSED_WITHIN >= schedule.expires
            || self.overload.is_surge(now);
        let anywhere = Needs {
            bundle,
            turn: schedule.timing.turn,
            width: schedule.timing.width,
            safe_wait: if schedule.is_patient(schedule.began) {
                (schedule.safe_start - now) / 2
            } else {
                schedule.safe_wait()
            },
            apart_from: &[],
            tried: &task.tried,
            tries: task.tries(),
            kept_back: &task.kept_back,
            priority: if claims_little {
                task.priority.max(Priority::PATIENT)
            } else {
                task.priority
            },
            size: (is_pressed && why != Reason::Hedge && task.role == Role::Model)
                .then(|| self.size_of(id, now)),
            depth,
            most_delay: ((schedule.expires - schedule.timing.median) - now) / 2,
            may_leave_zone: now >= schedule.began + schedule.safe_wait(),
            is_flooded: self.floods(id, now),
            needs_a_lane: !schedule.timing.measured
                && (schedule.is_patient(now) || task.priority.yields()),
            blind: self.rules.is_blind,
        };
        let apart = self.cx.servers.route(
            &Needs { apart_from: &apart_from, ..anywhere },
            &mut self.cx.rng,
            now,
        );
        // Sharing a server with the group beats a long queue, and in a small fleet not running at all.
        let is_good = |route: &Route| {
            apart_from.is_empty()
                || route.wait <= anywhere.safe_wait && !route.is_wasteful
                || filling.is_none()
        };
        let route = apart
            .filter(is_good)
            .or_else(|| self.cx.servers.route(&anywhere, &mut self.cx.rng, now));
        route.ok_or(if why != Reason::Trouble && self.cx.servers.holding(bundle) > 0 {
            Refusal::Overloaded
        } else {
            Refusal::Unavailable
        })
    }
}
