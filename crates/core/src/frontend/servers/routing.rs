//! Chooses the server for a job.

use std::time::Duration;

use rand::Rng;

use super::flight::Flight;
use super::link::{Link, Place};
use super::queue::Reports;
use crate::frontend::plan::Width;
use crate::point::ServerId;
use crate::protocol::{LinkId, Priority, TenantSize};
use crate::{Digest, Time, WASTEFUL_TURNS};

/// Where we have lost track of a server's batches, it is ranked as if this share of one were left.
/// It may well be idle, and if it is not, it says so at once.
const UNKNOWN_WAIT: f32 = 0.3;

/// A hot frontend has hundreds of links. It compares only this many, if one of them has nothing
/// against it.
const ENOUGH_CHOICE: usize = 64;
/// A job that has been to this many servers takes the best of any zone.
const ZONE_TRIES: usize = 4;
/// Until then it stays in its zone for a queue of this many turns, since few are longer (journal 6001).
const TURNS_AT_HOME: f32 = 1.5;
/// In safe waits, that queue is at least the first and at most the second.
const SAFE_WAITS_AT_HOME: (f32, f32) = (0.5, 1.5);

/// A queue of this many safe waits keeps a job out. To displace others at one doubled their misses (journal 7000).
const KEPT_OUT_AFTER: f32 = 1.5;

/// What a job needs of a server.
#[derive(Clone, Copy)]
pub struct Needs<'a> {
    pub bundle: Digest,
    /// What one lane's worth of jobs ahead in a queue is taken to cost.
    pub turn: Duration,
    pub width: Width,
    /// The longest queue that costs the job nothing.
    pub safe_wait: Duration,
    /// Where its copies and the rest of its group run. One fault should not take two of them.
    pub apart_from: &'a [Place],
    /// Servers that have had this job already.
    pub tried: &'a [LinkId],
    /// How many those are, with the ones that turned it away and may be asked again.
    pub tries: usize,
    /// Servers that it may never use.
    pub kept_back: &'a [ServerId],
    pub priority: Priority,
    /// Its tenant's, if it is to go ahead of much larger ones.
    pub size: Option<TenantSize>,
    /// If set, it would sooner stay in the backlog than queue for longer than this.
    pub depth: Option<Duration>,
    /// The most that it can lose to a queue, and to a server that is slow or far away.
    pub most_delay: Duration,
    /// Whether it has waited long enough for a server in our zone.
    pub may_leave_zone: bool,
    /// Whether there are more queries than our servers can answer. It then leaves its zone only for a
    /// free lane, since in a queue it would take another's place.
    pub is_flooded: bool,
    /// Its `turn` is only a guess, and it can wait. So only a count of jobs shows that a server has room.
    pub needs_a_lane: bool,
    /// Whether to ignore the servers' load.
    pub blind: bool,
}

impl Needs<'_> {
    pub fn any_server(bundle: Digest, turn: Duration) -> Self {
        Self {
            bundle,
            turn,
            width: Width::default(),
            safe_wait: Duration::ZERO,
            apart_from: &[],
            tried: &[],
            tries: 0,
            kept_back: &[],
            priority: Priority::LIVE,
            size: None,
            depth: None,
            most_delay: Duration::MAX,
            may_leave_zone: false,
            is_flooded: false,
            needs_a_lane: false,
            blind: false,
        }
    }

    fn wait_at_home(&self) -> Duration {
        let (least, most) = SAFE_WAITS_AT_HOME;
        let usual = self.turn.mul_f32(TURNS_AT_HOME);
        usual.clamp(self.safe_wait.mul_f32(least), self.safe_wait.mul_f32(most))
    }

    fn wait_if_small(&self, link: &Link, now: Time) -> Option<Duration> {
        link.wait_if_small(self.size?, self.safe_wait, now)
    }

    fn allow(&self, link: &Link, now: Time) -> bool {
        link.serves(self.bundle)
            && (!link.is_full()
                || link.wait_if_passing(self.safe_wait).or(self.wait_if_small(link, now)).is_some())
            && !self.tried.contains(&link.id)
            && !self.kept_back.contains(&link.server_id)
            && !self.apart_from.iter().any(|place| place.server == link.server_id)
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
    /// What it would be likely to find at another server, which other frontends fill unseen.
    pub wait_elsewhere: Duration,
    /// The `wait` of a smaller job, which goes ahead of the queries and so gets the next lane.
    pub wait_if_first: Duration,
    /// Whether the wait is for the next batch, and so no sign that the server is full.
    pub is_batch: bool,
    /// Whether it goes ahead of patient jobs or a larger tenant's, which may be all that keeps the server busy.
    pub passes: bool,
    /// See [`Job::displaces`](crate::protocol::Job::displaces).
    pub displaces: bool,
    pub is_suspect: bool,
    /// Whether its queue is short enough to join now.
    pub is_open: bool,
    pub may_queue: bool,
    /// Whether the server has several lanes, and may have none free.
    pub is_nearly_full: bool,
    /// Whether it would stop a job that has run for many times as long as itself.
    pub is_wasteful: bool,
    /// How much longer than usual the job will take there.
    pub lag: Duration,
    /// The part of that which is not its distance. Such a server's times vary by about as much.
    pub gray_lag: Duration,
    /// The most lanes that it can have there.
    pub widest: u8,
}

/// Lower is better, and each field outranks those below it.
#[derive(PartialEq, PartialOrd)]
struct Cost {
    suspect: bool,
    leaving: bool,
    /// Its queue is too long to join yet, or it is too slow for the time that the job has left.
    closed: bool,
    /// It would cost another tenant's job its place.
    displaces: bool,
    too_full: bool,
    /// Where a job is in danger anyway, only its delay counts.
    rack_mates: usize,
    delay: Duration,
    load: f32,
}

impl Cost {
    /// Whether no other server could be better, but by being a little emptier.
    fn is_flawless(&self) -> bool {
        !(self.suspect || self.leaving || self.too_full || self.closed || self.displaces)
            && self.rack_mates == 0
            && self.delay.is_zero()
    }
}

/// The best server that runs no other part of the job's group. It is in our zone, or in another if
/// the job `spills`, unless the job would be in danger there.
pub fn route(
    links: &[Link],
    needs: &Needs,
    (spills, recent): (bool, Reports),
    rng: &mut impl Rng,
    now: Time,
) -> Option<Route> {
    let first = if links.len() > ENOUGH_CHOICE { rng.random_range(0..links.len()) } else { 0 };
    let links = links[first..].iter().chain(&links[..first]);
    let mut cost = |link: &Link| rate(link, needs, recent, rng, now);
    let mut best_of = |is_remote: bool| {
        let mut rated = (links.clone())
            .filter(|link| link.remote.is_some() == is_remote)
            .filter(|link| needs.allow(link, now))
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
    let is_sound = |(cost, _): &(Cost, Route)| !(cost.suspect || cost.leaving);
    let will_do = |best @ (cost, route): &(Cost, Route)| {
        let has_room = match spills {
            true => !cost.too_full,
            false => route.wait + route.lag <= needs.wait_at_home(),
        };
        is_sound(best) && has_room && !(cost.closed && needs.may_leave_zone)
    };
    let will_do = best.as_ref().is_some_and(will_do) && needs.tries < ZONE_TRIES;
    let stays = needs.is_flooded && !spills && best.as_ref().is_some_and(is_sound);
    let other = if will_do { None } else { best_of(!spills) };
    let other = other.filter(|(_, route)| !stays || route.wait.is_zero());
    Some(best.into_iter().chain(other).reduce(|a, b| if b.0 < a.0 { b } else { a })?.1)
}

fn rate(
    link: &Link,
    needs: &Needs,
    recent: Reports,
    rng: &mut impl Rng,
    now: Time,
) -> (Cost, Route) {
    let Needs { turn, priority, depth, safe_wait, blind, .. } = *needs;
    let unless_blind = |time: Duration| if blind { Duration::ZERO } else { time };
    let widest = link.widest(needs.bundle);
    let width = needs.width.lanes.min(widest);
    let known = match priority {
        _ if blind => Some(Duration::ZERO),
        it if it.yields() => Some(link.wait_to_yield(it, turn, now)),
        _ => link.wait(width, turn, now),
    };
    let may_pass = !priority.yields() && known.is_none_or(|it| !it.is_zero());
    let passing = may_pass.then(|| link.wait_if_passing(safe_wait)).flatten();
    let passing = passing.filter(|&wait| known.is_none_or(|it| wait < it));
    let known = passing.or(known);
    // A larger tenant is displaced only where its jobs would keep this one out.
    let is_kept_out = |wait: Duration| {
        wait > depth.unwrap_or(Duration::MAX).min(safe_wait.mul_f32(KEPT_OUT_AFTER))
    };
    let may_displace = !priority.yields() && known.is_none_or(is_kept_out);
    let displacing = may_displace.then(|| needs.wait_if_small(link, now)).flatten();
    let displacing = displacing.filter(|&wait| known.is_none_or(|it| wait < it));
    let known = displacing.or(known);
    let lag = unless_blind(link.lag_for(turn) + needs.width.loss(turn, widest));
    let wait = known.unwrap_or_default();
    let lost = (wait + lag).saturating_sub(allowance(link));
    let is_rival = |it: &&Flight| !needs.size.is_some_and(|own| it.size.dwarfs(own));
    let has_room =
        !needs.needs_a_lane || link.flights().iter().filter(is_rival).count() < link.lanes.into();
    let is_open = depth.is_none_or(|depth| wait <= depth && has_room);
    let (too_full, would_stop) = (lost > safe_wait, link.would_stop().is_some());

    let fullness = if blind { 0.0 } else { link.fullness(turn, now) };
    let toll = unless_blind(link.toll(priority, fullness, turn, now));
    // A job that is in danger spares no other.
    let counted = if too_full && would_stop { Duration::ZERO } else { toll };
    // A gray server's queue is as unsure as its jobs' times are.
    let queueing = |wait| wait + link.lag.delay(wait) + counted;
    let mut delay = known.map_or(turn.mul_f32(UNKNOWN_WAIT), queueing) + lag;
    if let Some(most) =
        depth.map(|_| link.uncertainty(turn, recent.shared)).filter(|it| !it.is_zero())
    {
        // Chance leans to servers that are in use, and never stops a job. It leans only a little to
        // those with lanes to spare, or all frontends would race for the same ones.
        let leaning = f32::from(link.is_spare) / 2.0 + f32::from(would_stop);
        delay += most.mul_f32(rng.random::<f32>() + leaning);
        delay += (most / 2).min(turn / 16).mul_f32(fullness.min(1.0));
    }
    let handicap = if blind { 0.0 } else { link.handicap(turn, now) };
    let cost = Cost {
        suspect: link.is_suspect(),
        leaving: !link.wanted,
        closed: !is_open || !lag.is_zero() && lost > needs.most_delay,
        too_full,
        displaces: displacing.is_some(),
        rack_mates: needs.apart_from.iter().filter(|it| it.rack == link.rack && !too_full).count(),
        delay,
        load: fullness + handicap + rng.random::<f32>() * link.noise(),
    };
    let gap = turn * width.into() / link.lanes.into();
    let route = Route {
        place: link.place(),
        wait,
        wait_elsewhere: recent.wait.mul_f32(recent.shared) * link.is_on_cores().into(),
        wait_if_first: Duration::from_nanos((wait.as_nanos() % gap.as_nanos().max(1)) as u64),
        passes: passing.or(displacing).is_some(),
        displaces: displacing.is_some(),
        is_suspect: link.is_suspect(),
        is_open,
        may_queue: !link.surely_has_a_lane(),
        is_nearly_full: !link.surely_has_a_lane() && link.lanes > 1,
        is_wasteful: would_stop && toll > WASTEFUL_TURNS * turn,
        lag,
        gray_lag: link.lag.delay(turn),
        widest,
        is_batch: link.runs_batches(),
    };
    (cost, route)
}
