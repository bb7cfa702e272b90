//! Work that yields: when it may have a lane, and when it is stopped for a query.

use std::time::Duration;

use super::Server;
use super::api::Action;
use super::job::{Held, Running, lanes_held};
use super::queue::Queued;
use super::times::Kind;
use crate::protocol::{Opening, Priority};
use crate::{Time, WASTEFUL_TURNS};

/// Where one job would hold up every query, none that yields starts until there has been no query for
/// this long, and for so many inferences more.
const LULL: (Duration, u32) = (Duration::from_secs(2), 10);

/// What keeps lanes for queries.
#[derive(Default)]
pub struct Kept {
    /// The end of the [`LULL`] after the last query.
    lull_at: Time,
    /// A quick query has stopped a long job of that priority. Until then no such job that can wait
    /// gets the last lane, only to be stopped too. So quick queries gather here, and spare other jobs.
    last_lane: (Priority, Time),
}

impl Kept {
    pub fn note_query(&mut self, usual: Duration, now: Time) {
        self.lull_at = now + LULL.0 + usual * LULL.1;
    }
}

impl<I, O: Clone> Server<I, O> {
    /// What a job's priority is worth against those that run, which only cores can stop.
    pub(super) fn claim_of(&self, priority: Priority) -> Priority {
        if self.is_on_cores { priority } else { Priority::BACKGROUND }
    }

    /// How many lanes a job that yields must leave alone, and when that will change.
    fn lanes_kept(&self, priority: Priority, last_start: Time, now: Time) -> (usize, Time) {
        let (all, Kept { lull_at, last_lane: (kept_from, until) }) =
            (self.lanes.count(), &self.kept);
        if !self.is_on_cores {
            // It could not be stopped, and one batch would keep every query waiting.
            let needs_a_lull = (self.lanes.batches || all == 1) && now < *lull_at;
            return (if needs_a_lull { all } else { (all / 4).max(1).min(all - 1) }, *lull_at);
        }
        // A patient query becomes a live one in time.
        let can_wait = priority < Priority::BACKGROUND || last_start > *until;
        let is_kept = priority >= *kept_from && now < *until && can_wait;
        let stopping = self.stopping.iter().filter(|it| !it.1.priority.yields_to(priority));
        (usize::from(is_kept) + stopping.count(), *until)
    }

    /// When a job that yields could start, behind those `ahead` of it in the queue.
    pub(super) fn opening_to_yield(
        &self,
        (kind, priority): (Option<Kind>, Priority),
        ahead: impl Iterator<Item = (Kind, u8)> + Clone,
        last_start: Time,
        now: Time,
    ) -> Opening {
        let (kept, until) = self.lanes_kept(priority, last_start, now);
        let all = self.lanes.count();
        let opening =
            self.lanes.opening((kind, 1), ahead, self.claim_of(priority), kept.min(all - 1), now);
        if kept < all {
            return opening;
        }
        // Nothing tells how long a job will take to stop.
        let stopped = self.stopping.first().map_or(now, |it| now + (now - it.1.received));
        Opening { wait: opening.wait.max(until.max(stopped) - now), room: 1, ..opening }
    }

    /// Whether the job may take a lane that is free.
    pub(super) fn may_start(&self, queued: &Queued<I>, now: Time) -> bool {
        let Some(priority) = queued.yields_as else { return true };
        let claim = self.claim_of(priority);
        let taken = lanes_held(self.lanes.jobs().filter(|job| !job.priority.yields_to(claim)));
        taken + self.lanes_kept(priority, queued.last_start, now).0 < self.lanes.count()
    }

    /// Stops as many jobs as keep queries from their lanes, but none for a lane that is about to come free.
    pub(super) fn stop_for_queries(&mut self, now: Time) {
        if !self.is_on_cores || !self.lanes.jobs().any(Held::yields) {
            return;
        }
        for claim in [Priority::LIVE, Priority::PATIENT] {
            let waiting = (self.queue.iter())
                .filter(|it| !it.job.priority.yields_to(claim) && self.may_start(it, now));
            let by = waiting.clone().map(|it| it.stops_others_at).min().unwrap_or(now);
            // Jobs that can all run in turn by then need only one place among the lanes.
            let work: Duration = waiting.clone().map(|it| self.lanes.usual_on(it.booking())).sum();
            let wanted = match !work.is_zero() && now + work < by {
                true => waiting.map(|it| usize::from(it.job.width)).max().unwrap_or(0),
                false => lanes_held(waiting.map(|it| &it.job)),
            };
            while let Some(lane) = self.lanes.preempt(wanted, claim, by, now) {
                self.outbox.push_back(Action::Stop { lane });
            }
        }
    }

    /// The moments at which a queued job may start or stop another, with no other event.
    pub(super) fn yielding_ticks(&self) -> impl Iterator<Item = Time> {
        let may_stop = self.is_on_cores && self.lanes.jobs().any(Held::yields);
        let stops = self.queue.iter().filter(move |_| may_stop).map(|it| it.stops_others_at);
        let is_held_back = self.queue.back().is_some_and(|it| it.job.yields());
        let kept = [self.kept.lull_at, self.kept.last_lane.1].into_iter();
        stops.chain(kept.filter(move |_| is_held_back)).filter(|&at| at > self.last_tick)
    }

    pub(super) fn note_preempted(&mut self, stopped: &Running, now: Time) {
        let long = self.lanes.usual(stopped.kind);
        let is_quick = |it: &Queued<I>| self.lanes.usual(it.kind()) * WASTEFUL_TURNS < long;
        if self.queue.front().is_some_and(is_quick) {
            self.kept.last_lane = (stopped.job.priority, now + long);
        }
    }
}
