//! Where a job stands among those that wait for a lane.

use std::time::Duration;

use super::Server;
use super::job::Held;
use super::times::Kind;
use crate::protocol::{Job, Largest, Passing, Priority, QUEUED_PER_LANE, TenantSize};
use crate::{Digest, Role, SMALLER, Time};

/// A queue that is full still has some room for jobs that are short of time.
const FULLEST: f32 = 1.125;
/// It has a little more for tenants that are much smaller than those that fill it.
const FULLEST_FOR_SMALL: f32 = 1.25;

/// A small tenant's query waits until then for a much larger tenant's job to end.
pub fn displace_by(last_start: Time, now: Time) -> Time {
    now + (last_start - now) / 4
}

pub struct Queued<I> {
    pub job: Held,
    pub bundle: Digest,
    pub role: Role,
    pub input: I,
    /// Its priority, if it has asked to yield. It then leaves some lanes to queries.
    pub yields_as: Option<Priority>,
    /// Until then it takes a lane that comes free, sooner than stop a job that yields.
    pub stops_others_at: Time,
    /// If it is still first in the queue then, it stops a much larger tenant's job, whose end is overdue.
    pub displaces_at: Option<Time>,
    /// When it gives up its place here, and when it would be of no use anywhere.
    pub start_by: Time,
    pub last_start: Time,
}

impl<I> Queued<I> {
    pub fn kind(&self) -> Kind {
        (self.bundle, self.role)
    }

    pub fn booking(&self) -> (Kind, u8) {
        (self.kind(), self.job.width)
    }

    /// See [`Passing::below`]. A frontend's checks are few, and are not sent again.
    fn passed_below(&self, now: Time) -> Option<Duration> {
        Passing::allowed_by(self.last_start - now)
            .filter(|_| !self.job.extra && !self.job.displaces)
    }
}

impl<I, O: Clone> Server<I, O> {
    /// Finds the job a place. If it has little time to look elsewhere, it takes a much larger tenant's lane.
    pub(super) fn make_place(
        &mut self,
        (job, yields_as): (&Job<I>, Option<Priority>),
        (start_by, last_start): (Time, Time),
        now: Time,
    ) -> Option<usize> {
        let place_by = |it: &Self, by| it.place_for((job, yields_as), (by, last_start), now);
        let place = place_by(self, start_by);
        let size = job.tenant_size();
        let takes_a_lane = place.is_none()
            && self.is_on_cores
            && job.displaces
            && !job.priority.yields()
            && place_by(self, displace_by(last_start, now)).is_none();
        if !(takes_a_lane && self.lanes.demote_for(size, now)) {
            return place;
        }
        self.reports.note_change(None);
        place_by(self, start_by)
    }

    /// A long job's end is known too roughly to keep a much smaller tenant's query waiting for it.
    pub(super) fn displace_if_due(&mut self, now: Time) {
        let is_crowded = self
            .queue
            .front()
            .is_some_and(|it| it.displaces_at.is_some() && self.holds_a_larger_tenant(it.job.size));
        if let Some(first) = self.queue.front_mut()
            && first.displaces_at.take_if(|at| *at <= now).is_some()
            && self.lanes.room() == 0
            && is_crowded
            && self.lanes.demote_for(first.job.size, now)
        {
            first.start_by = first.last_start;
            self.reports.note_change(None);
        }
    }

    /// `None` if the queue is full, or would keep it waiting past `start_by`.
    fn place_for(
        &self,
        (job, yields_as): (&Job<I>, Option<Priority>),
        (start_by, last_start): (Time, Time),
        now: Time,
    ) -> Option<usize> {
        let (claim, usual) =
            (self.claim_of(job.priority), self.lanes.usual((job.bundle, job.role)));
        // Its frontend knows that a job in a query's place is smaller, though we have timed few or none.
        let own = self.lanes.usual((job.bundle, Role::Model));
        let usual = if job.extra { usual } else { usual.min(own / 2) };
        // A smaller job is for a query that is late already, and it holds the others up very little.
        // In a batch of its own it would cost them a whole turn.
        let is_larger = |it: &Queued<I>| {
            (job.role.is_parity() && it.role == Role::Model)
                && usual < self.lanes.usual(it.kind()).mul_f32(SMALLER)
                && !self.lanes.batches
        };
        let size = job.tenant_size();
        let passes = |it: &Queued<I>| {
            job.priority < it.job.priority
                || job.priority == it.job.priority && is_larger(it)
                || job.displaces && !job.priority.yields() && it.job.size.dwarfs(size)
        };
        // No priority takes a job past a smaller tenant's query, or a check past any.
        let is_check = job.extra && size.millilanes == 0;
        let is_spared =
            |it: &Queued<I>| it.job.is_query() && (is_check || size.exceeds(it.job.size));
        let first = self.queue.iter().rposition(is_spared).map_or(0, |it| it + 1);
        let place = first + self.queue.range(first..).take_while(|it| !passes(it)).count();
        let kind = Some((job.bundle, job.role));
        let wait_at = |place| {
            let ahead = self.queue.iter().take(place).map(Queued::booking);
            match yields_as {
                Some(it) => self.opening_to_yield((kind, it), ahead, last_start, now).wait,
                None => self.lanes.opening((kind, job.width), ahead, claim, 0, now).wait,
            }
        };
        let (room, bytes_of) = self.room;
        let waiting = self.queue.iter().skip(self.lanes.count() - self.lanes.in_use());
        let queued_bytes: usize = waiting.map(|queued| bytes_of(&queued.input)).sum();
        let fullness = f32::max(
            self.queue.len() as f32 / (QUEUED_PER_LANE * self.lanes.count()) as f32,
            queued_bytes as f32 / room as f32,
        );
        // One that is passed for longer than its patience goes back to its frontend, and is never overdue.
        let passing = || {
            // A check may run out of time far back in the queue, and must not keep queries behind it.
            let goes_first = |it: &Queued<I>| {
                !it.job.extra && (it.job.priority < job.priority || it.last_start <= last_start)
            };
            let first = self.queue.range(..place).rposition(goes_first).map_or(0, |it| it + 1);
            (first..place).find(|&at| self.queue[at].passed_below(now) > Some(last_start - now))
        };
        let fits =
            |place, most| (fullness < most && now + wait_at(place) <= start_by).then_some(place);
        // Redundant work passes only if it must.
        let own = fits(place, if job.displaces { FULLEST_FOR_SMALL } else { 1.0 });
        own.filter(|_| job.extra).or_else(|| fits(passing()?, FULLEST)).or(own)
    }

    pub(super) fn holds_a_larger_tenant(&self, size: TenantSize) -> bool {
        self.lanes.jobs().chain(self.queue.iter().map(|it| &it.job)).any(|it| it.size.dwarfs(size))
    }

    pub(super) fn largest(&self, now: Time) -> Option<Largest> {
        let held = self.lanes.jobs().chain(self.queue.iter().map(|it| &it.job));
        let size =
            held.filter(|it| !it.yields()).map(|it| it.size).max_by_key(|it| it.millilanes)?;
        let ahead = self.queue.iter().filter(|it| size.dwarfs(it.job.size) && it.job.is_query());
        let claim = self.claim_of(Priority::LIVE);
        let stoppable = self.lanes.jobs().filter(|it| self.is_on_cores && !size.dwarfs(it.size));
        Some(Largest {
            size,
            stoppable: stoppable.count().saturating_sub(ahead.clone().count()).min(255) as u8,
            wait: self.lanes.opening((None, 1), ahead.map(Queued::booking), claim, 0, now).wait,
        })
    }

    pub(super) fn passing(&self, now: Time) -> Option<Passing> {
        let place = self.queue.iter().position(|it| it.passed_below(now).is_some())?;
        let below = self.queue.range(place..).filter_map(|it| it.passed_below(now)).max()?;
        let ahead = self.queue.range(..place).map(Queued::booking);
        Some(Passing {
            below,
            wait: self.lanes.opening((None, 1), ahead, self.claim_of(Priority::LIVE), 0, now).wait,
        })
    }
}
