//! Chooses the server for a job.

use std::time::Duration;

use rand::Rng;

use super::link::{Link, Place};
use crate::point::ServerId;
use crate::protocol::{LinkId, Priority};
use crate::{Digest, Time, WASTEFUL_TURNS};

/// Where we have lost track of a server's batches, it is ranked as if this share of one were left.
/// It may well be idle, and if it is not, it says so at once.
const UNKNOWN_WAIT: f32 = 0.3;

/// Frontends that send jobs ahead would all choose the shortest queue. So chance lengthens each by
/// up to this many jobs.
const QUEUE_NOISE: f32 = 2.0;

/// A hot frontend has hundreds of links. It compares only this many, if one of them has nothing
/// against it.
const ENOUGH_CHOICE: usize = 64;
/// A job that has been to this many servers takes the best of any zone.
const ZONE_TRIES: usize = 4;

/// What a job needs of a server.
#[derive(Clone, Copy)]
pub struct Needs<'a> {
    pub bundle: Digest,
    /// What one lane's worth of jobs ahead in a queue is taken to cost.
    pub turn: Duration,
    /// The longest queue that costs the job nothing.
    pub safe_wait: Duration,
    /// Where its copies and the rest of its group run. One fault should not take two of them.
    pub apart_from: &'a [Place],
    /// Servers that have had this job already.
    pub tried: &'a [LinkId],
    /// Servers that it may never use.
    pub kept_back: &'a [ServerId],
    /// If set, only a healthy server that has a lane for it will do.
    pub lane: Option<LaneNeeds>,
    /// Whether to ignore the servers' load.
    pub blind: bool,
}

/// What a job that can wait for a lane needs besides.
#[derive(Clone, Copy)]
pub struct LaneNeeds {
    pub priority: Priority,
    /// The most that it can lose to a server that is slow or far away.
    pub most_lag: Duration,
    pub may_leave_zone: bool,
    /// Whether it may reserve a lane that seems to be free. A second job has no time for that.
    pub can_ask_first: bool,
    /// Whether it takes a lane from a job that yields.
    pub may_stop: bool,
    /// If set, a place in a queue that is no longer than this will do for a lane.
    pub queue_depth: Option<Duration>,
}

impl Needs<'_> {
    pub fn any_server(bundle: Digest, turn: Duration) -> Self {
        let safe_wait = Duration::ZERO;
        Self {
            bundle,
            turn,
            safe_wait,
            apart_from: &[],
            tried: &[],
            kept_back: &[],
            lane: None,
            blind: false,
        }
    }

    pub(super) fn allow(&self, link: &Link) -> bool {
        link.serves(self.bundle)
            && (!link.is_full() || link.wait_if_passing(self.safe_wait).is_some())
            && !self.tried.contains(&link.id)
            && !self.kept_back.contains(&link.server_id)
            && !self.apart_from.iter().any(|place| place.server == link.server_id)
            && self.lane.is_none_or(|it| {
                link.lag_for(self.turn) <= it.most_lag + allowance(link)
                    && (it.may_leave_zone || link.remote.is_none())
            })
    }
}

/// A job gives only half of its slack to a queue or a slow server, since either may be worse than it
/// seems. The way to another zone is known, and may take it all.
fn allowance(link: &Link) -> Duration {
    link.detour() / 2
}

#[derive(Clone, Copy)]
pub struct Route {
    pub place: Place,
    /// How long the job is expected to queue there.
    pub wait: Duration,
    /// The same for a smaller job, which goes ahead of the queries.
    pub wait_if_first: Duration,
    /// Whether that is for the next batch, and so no sign that the server is full.
    pub is_batch: bool,
    /// Whether it goes ahead of patient jobs, which may be all that keeps the server busy.
    pub passes: bool,
    pub is_suspect: bool,
    /// Whether it would stop a job that has run for many times as long as itself.
    pub is_wasteful: bool,
    /// How much longer than usual the job will take there.
    pub lag: Duration,
}

/// Lower is better, and each field outranks those below it.
#[derive(PartialEq, PartialOrd)]
struct Cost {
    suspect: bool,
    leaving: bool,
    too_full: bool,
    /// Where a job is in danger anyway, only its delay counts.
    rack_mates: usize,
    delay: Duration,
    load: f32,
}

impl Cost {
    fn is_safe(&self) -> bool {
        !(self.suspect || self.leaving || self.too_full)
    }

    /// Whether no other server could be better, but by being a little emptier.
    fn is_flawless(&self) -> bool {
        self.is_safe() && self.rack_mates == 0 && self.delay.is_zero()
    }
}

/// The best server that runs no other part of the job's group. It is in our zone, or in another if
/// the job `spills`, unless the job would be in danger there.
pub fn route(
    links: &[Link],
    needs: &Needs,
    spills: bool,
    rng: &mut impl Rng,
    now: Time,
) -> Option<Route> {
    let Needs { turn, blind, .. } = *needs;
    let queue_depth = needs.lane.and_then(|it| it.queue_depth);
    let has_place = |link: &Link| match (needs.lane, queue_depth) {
        (None, _) => true,
        (Some(it), None) => link.has_lane_for(it.priority, it.can_ask_first, it.may_stop),
        (_, Some(depth)) => {
            let wait = link.wait(link.fullness(turn, now), turn, now);
            !link.is_suspect() && wait.is_some_and(|it| it <= depth)
        }
    };
    let first = if links.len() > ENOUGH_CHOICE { rng.random_range(0..links.len()) } else { 0 };
    let links = links[first..].iter().chain(&links[..first]);
    let mut cost = |link: &Link| {
        let fullness = if blind { 0.0 } else { link.fullness(turn, now) };
        let toll = if blind { Duration::ZERO } else { link.toll(fullness, turn, now) };
        let is_ready = blind || needs.lane.is_some() && queue_depth.is_none();
        let wait = if is_ready { Some(Duration::ZERO) } else { link.wait(fullness, turn, now) };
        let may_be_too_long = wait.is_none_or(|it| it > needs.safe_wait);
        let passing = may_be_too_long.then(|| link.wait_if_passing(needs.safe_wait)).flatten();
        let wait = passing.or(wait);
        let handicap = if blind { 0.0 } else { link.handicap(turn, now) };
        let lag = if blind { Duration::ZERO } else { link.lag_for(turn) };
        let too_full = wait.unwrap_or_default() + lag > needs.safe_wait + allowance(link);
        // A job that is in danger spares no other.
        let counted = if too_full && link.would_stop().is_some() { Duration::ZERO } else { toll };
        let jobs = queue_depth.map(|_| QUEUE_NOISE * rng.random::<f32>());
        let noise = jobs.map_or(Duration::ZERO, |it| (turn / link.lanes.into()).mul_f32(it));
        let cost = Cost {
            suspect: link.is_suspect(),
            leaving: !link.wanted,
            too_full,
            rack_mates: needs
                .apart_from
                .iter()
                .filter(|it| it.rack == link.rack && !too_full)
                .count(),
            delay: wait.map_or(turn.mul_f32(UNKNOWN_WAIT), |wait| wait + counted) + lag + noise,
            load: fullness + handicap + rng.random::<f32>() * link.noise(),
        };
        (
            cost,
            Route {
                place: link.place(),
                wait: wait.unwrap_or_default(),
                wait_if_first: wait.unwrap_or_default().min(turn / link.lanes.into()),
                passes: passing.is_some(),
                is_suspect: link.is_suspect(),
                is_wasteful: link.would_stop().is_some() && toll > WASTEFUL_TURNS * turn,
                lag,
                is_batch: link.runs_batches(),
            },
        )
    };
    let mut best_of = |is_remote: bool| {
        let mut rated = (links.clone())
            .filter(|link| link.remote.is_some() == is_remote)
            .filter(|link| has_place(link))
            .filter(|link| needs.allow(link))
            .map(&mut cost);
        let mut best = rated.next()?;
        for (compared, next) in (2..).zip(rated) {
            if next.0 < best.0 {
                best = next;
            }
            if compared >= ENOUGH_CHOICE && best.0.is_flawless() {
                break;
            }
        }
        Some(best)
    };
    let best = best_of(spills);
    let will_do = best.as_ref().is_some_and(|it| it.0.is_safe()) && needs.tried.len() < ZONE_TRIES;
    let other = if will_do { None } else { best_of(!spills) };
    Some(best.into_iter().chain(other).reduce(|a, b| if b.0 < a.0 { b } else { a })?.1)
}
