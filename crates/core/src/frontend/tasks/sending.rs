//! The one way by which a job reaches a server.

use std::time::Duration;

use smallvec::SmallVec;

use super::Tasks;
use super::task::{Cover, Setback, Task, WaitingFor, Why};
use super::timers::Timer;
use crate::frontend::api::Refusal;
use crate::frontend::context::SLOWEST_HEARTBEAT;
use crate::frontend::plan::{Schedule, Use};
use crate::frontend::quarantine::Limit;
use crate::frontend::servers::{Flight, Needs, Pace, Route, Watch};
use crate::frontend::versions::Version;
use crate::protocol::{Job, JobId, LinkId, ToServer};
use crate::{Code, Role, Time};

/// A task goes to no more servers than this, however many turn it away.
const MOST_TRIES: usize = 10;
/// The last of those are kept for a query that has nothing else running, and may go to a smaller job.
const TRIES_KEPT: usize = 2;

/// A job that is this much later than any should be may never end.
const HANGS_AFTER: Duration = Duration::from_millis(300);

/// One job, as far as it differs from its task.
pub(super) struct Attempt {
    role: Role,
    schedule: Schedule,
    /// The queue that it expects, and the longest that it may join.
    wait: Duration,
    longest_wait: Duration,
    start_by: Time,
    /// Whether its server has a lane for it, as far as we know.
    has_lane: bool,
    /// Whether it is sent [ahead](super::ahead) of that lane's coming free.
    is_ahead: bool,
}

impl<C: Code, T> Tasks<C, T> {
    /// Sends one more job for the task, has it wait for a lane, or says why there is none.
    pub(super) fn next_job(&mut self, id: JobId, why: Why, now: Time) -> Result<(), Refusal> {
        let why = match self.leave_backlog(id).or_else(|| self.stop_waiting_for_copy(id)) {
            Some(waited_for) if why == Why::Precaution => waited_for,
            _ => why,
        };
        let task = self.table.get(&id).filter(|it| now < it.schedule.expires);
        if task.ok_or(Refusal::Deadline)?.servers_left == 0
            || self.limit_of(id, now) == Limit::Quarantined
        {
            return Err(Refusal::Unavailable);
        }
        if !self.claim_a_job(id, now) {
            if why == Why::Precaution {
                return Err(Refusal::Unavailable);
            }
            self.wait_for_copy(id, why);
            return Ok(());
        }
        let Some((route, attempt)) = self.place(id, why, now)? else { return Ok(()) };
        if now >= attempt.start_by {
            return Err(Refusal::Deadline);
        }
        let is_useless =
            why == Why::Precaution && attempt.role.is_parity() && self.is_past_rebuilding(id);
        let is_spare = why == Why::Precaution || self.table[&id].role.is_parity();
        let is_wasteful = is_spare && route.is_wasteful && self.rules.may_bind_late();
        if attempt.wait > attempt.longest_wait || is_useless || is_wasteful {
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

    /// A parity query has none, since its members' were heeded as they came.
    pub(super) fn limit_of(&self, id: JobId, now: Time) -> Limit {
        let query = Some(&self.table[&id]).filter(|it| it.role == Role::Model);
        query.map_or(Limit::None, |it| self.quarantine.limit(|| it.fingerprint(), now))
    }

    /// Whether its jobs must stay off the backends. A parity query's must if any member's do.
    pub(super) fn is_cpu_only(&self, id: JobId, now: Time) -> bool {
        let cpu_only = &self.cx.cpu_only;
        let inputs = |it: &Task<C, T>| it.fingerprints(Role::Model);
        !cpu_only.is_empty()
            && self.table.get(&id).into_iter().flat_map(inputs).any(|it| cpu_only.contains(it, now))
    }

    /// Which job goes where, or `None` if the task has joined the backlog.
    fn place(
        &mut self,
        id: JobId,
        why: Why,
        now: Time,
    ) -> Result<Option<(Route, Attempt)>, Refusal> {
        let binds_late = self.binds_late(id);
        if self.wait_for_network(id, why, binds_late, now)?.is_some() {
            return self.join_backlog(id, why, now).map(|()| None);
        }
        if binds_late && let Ok(route) = self.route(id, why, true, now) {
            let attempt = match self.queue_depth(id) {
                Some(_) => self.in_a_short_queue(id, why, &route, now)?,
                None => self.on_a_lane(id, route.lag, now).0,
            };
            return Ok(Some((route, attempt)));
        }
        let route = self.route(id, why, false, now)?;
        // Only healthy servers get reservations, and suspects are better than none. But one that is
        // silent will speak as it wakes, which a query with time to spare can wait for.
        let schedule = &self.table[&id].schedule;
        let may_wake = self.cx.servers.has_stalled(route.place.link, schedule.timing.median, now)
            && now < schedule.began + schedule.safe_wait();
        if binds_late && (!route.is_suspect || may_wake) {
            return self.join_backlog(id, why, now).map(|()| None);
        }
        Ok(Some((route, self.most_faithful(id, &route, now))))
    }

    /// The best job to start now on a server with this `lag`, and whether even that is too likely to
    /// be late to be worth waiting for.
    pub(super) fn on_a_lane(&self, id: JobId, lag: Duration, now: Time) -> (Attempt, bool) {
        let task @ Task { schedule, .. } = &self.table[&id];
        let version = self.cx.versions.get(task.code.digest()).expect("its task keeps it");
        let (has_other, left) = (self.counted_on(id) > 0, schedule.expires - now);
        let used = version.rebuilt_used(task.tenant);
        let is_paid = has_other || task.setback >= Setback::CrowdedOut;
        let used = (self.may_shrink(task, version, has_other, used)).then_some(if is_paid {
            0.0
        } else {
            used
        });
        let choice =
            version.late_choice(left.saturating_sub(lag)).filter(|_| task.role == Role::Model);
        let (role, is_hopeless) =
            choice.map_or((task.role, now >= schedule.last_start), |it| it.job(used));
        let schedule = if role == task.role {
            *schedule
        } else {
            Schedule::new(version.latency.timing(role, left), now, schedule.expires)
        };
        let (wait, longest_wait) = (Duration::ZERO, schedule.timing.round_trip);
        let attempt = Attempt {
            role,
            schedule,
            wait,
            longest_wait,
            start_by: schedule.last_start,
            has_lane: true,
            is_ahead: false,
        };
        (attempt, is_hopeless)
    }

    /// The best job for the route's queue.
    fn in_a_short_queue(
        &self,
        id: JobId,
        why: Why,
        route: &Route,
        now: Time,
    ) -> Result<Attempt, Refusal> {
        let (attempt, is_hopeless) = self.on_a_lane(id, route.lag + route.wait, now);
        // A backup that queued would make other queries need one too.
        if !route.wait.is_zero() && (is_hopeless || why == Why::Precaution) {
            return Err(Refusal::Overloaded);
        }
        let wait = if attempt.role.is_parity() { route.wait_if_first } else { route.wait };
        let (timing, expires) = (attempt.schedule.timing, attempt.schedule.expires);
        let safe = (expires - timing.nearly_all) - (now + route.lag);
        let longest_wait = safe.max(wait + timing.round_trip);
        Ok(Attempt { wait, longest_wait, is_ahead: true, ..attempt })
    }

    /// A query's own job has been given a lane, from `start`.
    fn plan_backup(&mut self, id: JobId, start: Time) {
        let task @ Task { schedule, .. } = &self.table[&id];
        let version = self.cx.versions.get(task.code.digest()).expect("its job has been sent");
        let may_shrink = self.may_shrink(task, version, true, 0.0);
        // Timers are late too, and a job must be encoded.
        let margin = schedule.timing.grace.as_secs_f32() / 4.0;
        let choice =
            version.late_choice(schedule.expires - start).filter(|_| task.plan.seat.is_none());
        if let Some(age) = choice.and_then(|it| it.backup_after(may_shrink, margin)) {
            self.timers.set(start + age, Timer::Cover(id));
        }
    }

    /// The most faithful job that can still be in time. For a query that may be a smaller one than its
    /// own: the parity model's, on a group of one.
    fn most_faithful(&self, id: JobId, route: &Route, now: Time) -> Attempt {
        let task @ Task { schedule, .. } = &self.table[&id];
        let version = self.cx.versions.get(task.code.digest()).expect("`next_job` has added it");
        // A short burst is worth a gamble on the deadline. In lasting overload that would only swap
        // prompt refusals for late ones.
        let longest_wait = match &version.budget {
            budget if task.had_trouble() || route.passes || !budget.is_saturated() => {
                schedule.risky_wait(now)
            }
            budget if budget.stays_saturated() => schedule.safe_wait(),
            _ => schedule.slack,
        };
        // To wait for the batch that is running is no gamble on a queue.
        let next_batch = schedule.timing.turn.min(schedule.slack) * route.is_batch.into();
        let longest_wait = longest_wait.max(next_batch);
        let own = Attempt {
            role: task.role,
            schedule: *schedule,
            wait: route.wait,
            longest_wait,
            start_by: schedule.last_start,
            has_lane: false,
            is_ahead: false,
        };
        let has_other = self.counted_on(id) > 0;
        // A deadline that is too short for the model is no want of room. The plan sees to that.
        let is_only_hurried =
            schedule.slack.is_zero() && route.wait.is_zero() && task.tried.is_empty();
        let used = version.rebuilt_used(task.tenant);
        if is_only_hurried || !self.may_shrink(task, version, has_other, used) {
            return own;
        }
        let has_tries_to_spare = task.tried.len() + TRIES_KEPT < MOST_TRIES;
        let start_by = schedule.shrinks_at(used);
        let longest_wait = start_by - now;
        if route.wait < longest_wait && has_tries_to_spare && !has_other {
            // It gives up its place in a queue while there is still time for a smaller job.
            return Attempt { longest_wait, start_by, ..own };
        }

        let wait = route.wait_if_first;
        let left = schedule.expires - (now + wait);
        let role = if has_other { version.best_role(1, left) } else { version.best_smaller(left) };
        let Some(role) = role.filter(|role| role.is_parity()) else { return own };
        let timing = version.latency.timing(role, schedule.expires - now);
        let schedule = Schedule::new(timing, now, schedule.expires);
        let longest_wait = (schedule.expires - timing.median) - now;
        Attempt { role, schedule, wait, longest_wait, start_by: schedule.last_start, ..own }
    }

    /// Whether the model is too slow for the task, and no more answers may be rebuilt for that.
    fn is_past_rebuilding(&self, id: JobId) -> bool {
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
            && version.has_smaller()
    }

    fn send(&mut self, id: JobId, route: Route, attempt: Attempt, now: Time) {
        let Attempt { role, schedule, wait, longest_wait, start_by, has_lane, is_ahead } = attempt;
        let task = &self.table[&id];
        // A job that we have written off still takes up a lane, so its replacement is extra work.
        let extra = task.role.is_parity() || self.flights_of(id).any(|(_, flight)| !flight.extra);
        let tries = task.tried.len() + 1;
        let patience = if tries < MOST_TRIES
            && tries + task.kept_back.len() < self.cx.servers.holding(task.code.digest())
        {
            // Each server that turns it away makes a free lane elsewhere less likely.
            (wait + schedule.patience() * (tries as u32 + 1) / 2).min(longest_wait)
        } else {
            longest_wait
        };

        let overdue_at = now + schedule.overdue_after(patience);
        // With no idea of the queues, a query is as well off in this one as in any other.
        let takes_any_queue = self.rules.is_blind || !schedule.timing.measured && !extra;
        let patience = if takes_any_queue { start_by - now } else { patience };

        let is_alone = self.counted_on(id) == 0;
        let priority = self.priority_of_job(id, route.place.link);
        let cpu_only = self.is_cpu_only(id, now);
        let task = self.table.get_mut(&id).expect("it was just there");
        task.tried.push(route.place.link);
        task.servers_left -= 1;
        (task.must_retry, task.waiting_for) = (false, WaitingFor::Nothing);
        if !route.is_batch && !route.wait.is_zero() {
            task.suffer(Setback::Queued);
        }
        let mut input = task.input.clone();
        if let (Role::Model, Role::Parity(size)) = (task.role, role) {
            input = task.code.encode(size, &[input]);
            if is_alone && task.setback < Setback::CrowdedOut {
                self.cx.versions.get_or_add(&task.code).tenants.stream(task.tenant).rebuilt.spend();
                task.suffer(Setback::CrowdedOut);
            }
            if let Cover::None = task.cover {
                task.cover = Cover::Alone;
                self.stats.count_group(1);
            }
        }
        let (mut heartbeat, Schedule { mut timing, expires, .. }) = (task.plan.heartbeat, schedule);
        if is_ahead {
            // A stalled server is sent more jobs until it is noticed, and they have less time to spare.
            timing.grace = timing.grace.saturating_sub(timing.round_trip);
            heartbeat = heartbeat.map(|it| it / 2);
        }
        let overdue = (overdue_at - now).saturating_sub(timing.round_trip + timing.grace);
        let quiet = overdue.min(SLOWEST_HEARTBEAT) * task.plan.is_one_heartbeat_enough.into();
        // One that is long overdue must show before it expires whether its server or its model is slow.
        let slowest = timing.overdue.max((expires - now) / 4).min(SLOWEST_HEARTBEAT);
        let job = Job {
            id,
            bundle: task.code.digest(),
            role,
            input,
            tenant: task.tenant.0,
            sent_at: now,
            start_by,
            patience,
            extra,
            cpu_only,
            priority,
            heartbeat: Some(heartbeat.map_or(slowest, |it| it.min(slowest))),
            quiet,
            keep: task.keep(role),
        };

        let watch = heartbeat.map(|heartbeat| Watch {
            // Where heartbeats are far apart, there is no hurry to call a late one missed.
            grace: timing.grace.max(heartbeat / 8),
            heartbeat,
            quiet,
            overdue_at,
        });
        let hangs_at = now + wait + timing.overdue * timing.measured.into() + HANGS_AFTER;
        let planned_wait = wait * is_ahead.into();
        let flight = Flight {
            had_lane: has_lane,
            planned_wait,
            hangs_at,
            watch,
            ..Flight::of(&job, expires)
        };
        // A queue that hides the round trip moves at the pace of its jobs alone.
        let turn = timing.turn.saturating_sub(timing.round_trip * is_ahead.into());
        self.cx.launch(
            route.place.link,
            job,
            flight,
            Some(Pace { turn, round_trip: timing.round_trip }),
        );
        if has_lane && is_alone && role == Role::Model {
            self.plan_backup(id, now + wait);
        }
    }

    /// A server that has not had the task, and if possible runs nothing else that could answer it.
    fn route(
        &mut self,
        id: JobId,
        why: Why,
        needs_a_lane: bool,
        now: Time,
    ) -> Result<Route, Refusal> {
        let task = &self.table[&id];
        if task.tried.len() + if self.counted_on(id) > 0 { TRIES_KEPT } else { 0 } >= MOST_TRIES {
            return Err(Refusal::Overloaded);
        }
        let (bundle, schedule) = (task.code.digest(), &task.schedule);
        let joins_now =
            why == Why::Begun && task.plan.seat.is_some_and(|it| it.join_after.is_zero());
        let filling = (joins_now && task.may_rebuild)
            .then(|| self.groups.filling(bundle, task.tenant))
            .flatten();
        let mut apart_from = match task.group().or(filling) {
            Some(group) => self.places_of(group),
            None => self.flights_of(id).map(|(place, _)| place).collect(),
        };
        apart_from.extend(self.places_of_copies(id));
        let anywhere = Needs {
            bundle,
            turn: schedule.timing.turn,
            safe_wait: schedule.safe_wait(),
            apart_from: &[],
            tried: &task.tried,
            kept_back: &task.kept_back,
            lane: needs_a_lane.then(|| self.lane_needs(id, now)),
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
        route.ok_or(if why != Why::Trouble && self.cx.servers.holding(bundle) > 0 {
            Refusal::Overloaded
        } else {
            Refusal::Unavailable
        })
    }

    fn pay_for(&mut self, id: JobId, why: Why, role: Role) -> Result<(), Refusal> {
        // A job that takes the place of one that has ended adds nothing to the servers' load.
        let is_free = self.flights_of(id).next().is_none();
        let version = self.cx.versions.get_or_add(&self.table[&id].code);
        let is_copy = u64::from(role == Role::Model);
        match why {
            Why::Begun => {}
            Why::Precaution => {
                version.pay_for_precaution(role);
                self.stats.copies += is_copy;
            }
            Why::TurnedAway => self.stats.reroutes += 1,
            Why::Trouble if is_free || version.budget.spend_resend() => {
                self.stats.resends += is_copy
            }
            Why::Trouble => return Err(Refusal::Unavailable),
        }
        Ok(())
    }

    /// Cancels what is left of a task's jobs.
    pub(super) fn cancel(&mut self, id: JobId) {
        let links: SmallVec<[LinkId; 2]> = self.flights_of(id).map(|(at, _)| at.link).collect();
        links.into_iter().for_each(|link| self.cx.send(link, ToServer::Cancel(id)));
    }
}
