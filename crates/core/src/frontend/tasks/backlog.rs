//! Late binding: a job waits here, and not at a server, until some server has a lane for it.
//!
//! So its row crosses the network once, it never waits behind a slow or frozen job while another lane
//! is free, and what to run is chosen when the time left is known. The most urgent goes first.

use std::collections::BTreeSet;
use std::time::Duration;

use smallvec::SmallVec;

use super::Tasks;
use super::task::{Order, Setback, Task, Ticket, WaitingFor, Why};
use super::timers::Timer;
use crate::backoff::retry_after;
use crate::frontend::api::{Action, Refusal};
use crate::frontend::plan::Schedule;
use crate::frontend::servers::{Flight, LaneNeeds, Needs};
use crate::protocol::{
    DropReason, JobId, LinkId, Priority, QUEUED_PER_LANE, Reservation, ToServer,
};
use crate::{Code, Role, Time};

/// After this many, a query takes its place in a server's queue, so that it is not turned away for ever.
/// A job that yields waits before each further try.
const MOST_COLLISIONS: usize = 6;
/// A query yields on any lane only while it has time for this many of its jobs.
const JOBS_TO_SPARE: u32 = 3;

impl<C: Code, T> Tasks<C, T> {
    /// Work that yields does so on any hardware, since it must never stand in a server's queue.
    /// A version that has not been timed may be slow, and is treated so.
    pub(super) fn binds_late(&mut self, id: JobId) -> bool {
        let Task { code, priority, collisions, .. } = &self.table[&id];
        let (version, servers) = (self.cx.versions.get_or_add(code), &self.cx.servers);
        let may_be_slow = version.latency.measured(Role::Model).is_none()
            && self.rules.may_bind_late()
            && servers.are_on_cores(code.digest())
            && servers.take_reservations(code.digest());
        (version.binds_late(self.rules) || may_be_slow) && *collisions < MOST_COLLISIONS
            || priority.yields() && servers.take_reservations(code.digest())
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
            && version.can_bind_late(self.rules)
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
    /// that come together would shut the other model out.
    pub(super) fn priority_of_job(&self, id: JobId, link: LinkId) -> Priority {
        let task @ Task { code, priority, .. } = &self.table[&id];
        let yields = task.makes_way() && self.cx.servers.may_be_the_last_lane(link, code.digest());
        if yields { Priority::PATIENT } else { *priority }
    }

    pub(super) fn hurry(&mut self, id: JobId, priority: Priority, now: Time) {
        let Some(task) = self.table.get_mut(&id) else { return };
        task.priority = priority;
        if task.awaits_a_lane() {
            self.try_to_start(id, true, now);
        }
    }

    pub(super) fn join_backlog(&mut self, id: JobId, why: Why, now: Time) -> Result<(), Refusal> {
        // A backup that took a lane from a waiting query would make that one need a backup too.
        if why == Why::Precaution || self.is_hopeless(id, now) {
            return Err(Refusal::Overloaded);
        }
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
        if task.priority == Priority::LIVE
            && now < task.schedule.stops_others_at()
            && self.cx.servers.have_jobs_to_stop()
        {
            self.timers.set(task.schedule.stops_others_at(), Timer::Hurry(id, Priority::LIVE));
        }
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

    /// Even a query that had too little time from the start waits a moment for its chance.
    fn is_hopeless(&self, id: JobId, now: Time) -> bool {
        let Schedule { began, safe_start, expires, .. } = self.table[&id].schedule;
        now > safe_start.max(began + (expires - began) / 8)
            && self.on_a_lane(id, Duration::ZERO, now).1
    }

    /// A query waits for a lane in its own zone for as long as that costs it nothing.
    pub(super) fn lane_needs(&self, id: JobId, now: Time) -> LaneNeeds {
        let task @ Task { priority, schedule, .. } = &self.table[&id];
        // Queries that make way would only stop each other, so they claim no more than background work's.
        let is_modest =
            task.makes_way() && !task.had_trouble() && self.cx.servers.have_jobs_to_stop();
        LaneNeeds {
            priority: if is_modest { Priority::PATIENT } else { *priority },
            may_stop: self.may_stop_others(id, now),
            queue_depth: self.queue_depth(id),
            can_ask_first: self.flights_of(id).next().is_none(),
            most_lag: ((schedule.expires - schedule.timing.median) - now) / 2,
            may_leave_zone: now >= schedule.began + schedule.safe_wait()
                || !self.cx.servers.suffice_nearby(&task.needs()),
        }
    }

    fn may_stop_others(&self, id: JobId, now: Time) -> bool {
        let task = &self.table[&id];
        now >= task.schedule.stops_others_at()
            || task.priority.yields()
            || task.had_trouble()
            || !self.cx.servers.have_jobs_to_stop()
    }

    pub(super) fn take_grant(&mut self, link: LinkId, now: Time) {
        self.cx.servers.granted(link);
        self.start_waiting_jobs(now);
        if self.cx.servers.release(link) {
            self.cx.send(link, ToServer::Release);
        }
    }

    /// Its server had just given the lane to another, or has stopped it for a query. That says
    /// nothing of the server's next lane. Returns whether the task must wait before it asks again.
    pub(super) fn forgive_collision(
        &mut self,
        link: LinkId,
        flight: &Flight,
        why: DropReason,
        now: Time,
    ) -> bool {
        let task = self.table.get_mut(&flight.job).expect("its job has just been dropped");
        task.tried.retain(|tried| *tried != link);
        // It takes a query to stop a job, so stops cannot come faster than those do.
        if why == DropReason::Cancelled && flight.priority.yields() {
            return false;
        }
        task.collisions += 1;
        let must_wait = flight.priority.yields() && task.collisions >= MOST_COLLISIONS;
        if must_wait {
            task.must_retry = true;
            task.retry_at = now + retry_after((task.collisions - MOST_COLLISIONS) as u32);
            self.timers.set(task.retry_at, Timer::Retry(flight.job));
        }
        must_wait
    }

    /// To follow every event, so that no job waits while it could have a lane.
    pub fn dispatch_backlog(&mut self, now: Time) {
        self.backlog.next_ping = None;
        if !self.backlog.is_empty() {
            self.start_waiting_jobs(now);
            self.reserve_lanes(now);
        }
    }

    fn start_waiting_jobs(&mut self, now: Time) {
        let is_review = std::mem::take(&mut self.backlog.is_due_a_review);
        while self.backlog.first().into_iter().any(|(.., id)| self.try_to_start(id, is_review, now))
        {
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
    fn try_to_start(&mut self, id: JobId, is_review: bool, now: Time) -> bool {
        let Task { priority, waiting_for: WaitingFor::Lane(Ticket { why, .. }), .. } =
            self.table[&id]
        else {
            unreachable!("it is in the backlog")
        };
        self.revise_guess(id);
        let sent = if self.is_hopeless(id, now) {
            self.leave_backlog(id);
            Err(Refusal::Overloaded)
        } else if is_review
            || !self.binds_late(id)
            || self.queue_depth(id).is_some()
            || self.cx.servers.has_lane_for(priority, self.may_stop_others(id, now))
        {
            self.next_job(id, why, now)
        } else {
            return false;
        };
        if let Err(refusal) = sent {
            self.retry_later(id, now);
            self.give_up_if_hopeless(id, refusal, now);
        }
        self.table.get(&id).is_none_or(|task| !task.awaits_a_lane())
    }

    fn reserve_lanes(&mut self, now: Time) {
        let Some(&(.., most_urgent)) = self.backlog.first().first() else { return };
        if let Some(at) = self.cx.congestion.room_at(now) {
            self.backlog.next_ping = Some(at);
            return;
        }
        if let Some(depth) = self.queue_depth(most_urgent) {
            // Queues shorten with no word from their servers.
            self.backlog.next_ping = Some(now + depth / 2);
            return;
        }
        let round_trip = self.table[&most_urgent].schedule.timing.round_trip;
        let first = self.backlog.first().into_iter().map(|(.., id)| (id, self.lane_needs(id, now)));
        let first = SmallVec::<[_; 8]>::from_iter(first).into_iter().map(|(id, lane)| {
            let task = &self.table[&id];
            let Schedule { timing, expires, .. } = task.schedule;
            let needs = Needs { lane: Some(lane), ..task.needs() };
            let (slack, hold) = (
                (expires - timing.median - task.head_start) - now,
                timing.round_trip + timing.grace,
            );
            (needs, Reservation { priority: lane.priority, slack, hold, may_stop: lane.may_stop })
        });
        let waiting = self.backlog.queues.values().map(BTreeSet::len).sum();
        self.backlog.next_ping = self.cx.servers.reserve(
            &SmallVec::<[_; 8]>::from_iter(first),
            (waiting, round_trip),
            now,
            |link, message| self.cx.actions.push_back(Action::Send { link, message }),
        );
    }
}
