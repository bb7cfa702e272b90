//! Reservations of lanes, for the jobs that wait at this frontend.

use std::time::Duration;

use super::link::{Link, Reserved};
use super::{Needs, Servers};
use crate::protocol::{LinkId, Priority, Reservation, ToServer};
use crate::{Digest, Time};

/// Reservations cover enough lanes for the first to come free within about a round trip, as one that
/// is granted in vain stands idle for that long. That is within these bounds, and one more for each
/// job that waits.
const ENOUGH_LANES: (f32, f32) = (2.0, 32.0);
/// See [`Link::race_risk`]. Beyond this, a free lane is reserved before a row is sent to it.
const RISK_BORNE: f32 = 0.02;
/// A reservation is sent again when its slack is out by this share of a job's time, or of itself.
const TOLERANCE: f32 = 0.25;
/// A server whose grant is late by this share of the job's slack, or by this long, is pinged.
const PING_AFTER: (f32, Duration) = (0.125, Duration::from_millis(100));

impl Link {
    /// A server that we have a reservation with will grant us any lane that it has free. Jobs that
    /// yield always ask first, since reports do not count each other's.
    pub(super) fn has_lane_for(
        &self,
        priority: Priority,
        can_ask_first: bool,
        may_stop: bool,
    ) -> bool {
        let Reserved { standing, granted, .. } = self.reserved;
        let covers = |ours: Priority| !ours.yields() || priority.yields();
        let must_ask = priority.yields()
            || can_ask_first && self.race_risk() > RISK_BORNE
            || !may_stop && self.would_stop().is_some()
            || standing.is_some_and(|it| covers(it.priority) && (it.may_stop || !may_stop));
        (granted.is_some_and(covers) || !must_ask && self.has_free_lane()) && !self.is_suspect()
    }

    /// A server that holds no job of ours sends no heartbeats, so only a ping shows whether it is
    /// full or has stalled.
    fn ping_due(&self, Reservation { slack, hold, .. }: Reservation) -> Time {
        self.grant_due() + slack.mul_f32(PING_AFTER.0).min(PING_AFTER.1).max(hold)
    }
}

impl Servers {
    pub fn take_reservations(&self, bundle: Digest) -> bool {
        self.links.iter().filter(|link| link.serves(bundle)).all(Link::takes_reservations)
    }

    pub fn has_lane_for(&self, priority: Priority, may_stop: bool) -> bool {
        self.links.iter().any(|link| link.has_lane_for(priority, false, may_stop))
    }

    /// Whether some server is full, but for jobs that yield.
    pub fn have_jobs_to_stop(&self) -> bool {
        self.links.iter().any(|link| link.would_stop().is_some())
    }

    /// Whether work that yields fills the fleet. A spot check yields too, but is on one server.
    pub fn most_have_jobs_to_stop(&self) -> bool {
        let full = self.links.iter().filter(|link| link.would_stop().is_some());
        2 * full.count() > self.in_service()
    }

    pub fn has_job_to_stop(&self, id: LinkId) -> bool {
        self.link(id).is_some_and(|link| link.would_stop().is_some())
    }

    pub fn granted(&mut self, id: LinkId) {
        if let Some(Link { reserved, .. }) = self.link_mut(id) {
            let asked = reserved.standing.take();
            reserved.granted = Some(asked.map_or(Priority::BACKGROUND, |it| it.priority));
        }
    }

    /// Returns whether the server had granted a lane that no job has taken.
    pub fn release(&mut self, id: LinkId) -> bool {
        self.link_mut(id).is_some_and(|link| link.reserved.granted.take().is_some())
    }

    /// Brings our reservations up to date, and has `send` take those that change. `first` are the
    /// most urgent of the jobs that are `waiting`, in order. Returns when to do so again, if no
    /// server has spoken by then.
    pub fn reserve<I>(
        &mut self,
        first: &[(Needs, Reservation)],
        (waiting, round_trip): (usize, Duration),
        now: Time,
        mut send: impl FnMut(LinkId, ToServer<I>),
    ) -> Option<Time> {
        let &(Needs { turn, .. }, _) = first.first()?;
        let enough =
            (0.7 * turn.div_duration_f32(round_trip)).clamp(ENOUGH_LANES.0, ENOUGH_LANES.1);
        let mut lanes_left = vec![enough as usize + waiting; first.len()];
        let is_usable = |link: &&mut Link| link.wanted && !link.is_suspect();
        let mut links = Vec::from_iter(self.links.iter_mut().filter(is_usable));
        links.sort_by_cached_key(|link| {
            let is_soon = link.reserved.standing.is_some() || link.has_free_lane();
            let wait = link.wait(link.fullness(turn, now), turn, now);
            (!is_soon, wait, link.race_risk().to_bits())
        });
        let mut next_ping = None;
        for link in links {
            let is_for = |&at: &usize| lanes_left[at] > 0 && first[at].0.allow(link);
            let Some(at) = (0..first.len()).find(is_for) else { continue };
            let (Needs { turn, .. }, new) = first[at];
            let tolerance = Duration::max(turn, new.slack).mul_f32(TOLERANCE);
            let is_like = |old: Reservation| {
                (old.priority, old.may_stop) == (new.priority, new.may_stop)
                    && old.slack.abs_diff(new.slack) <= tolerance
            };
            if link.takes_reservations() && !link.reserved.standing.is_some_and(is_like) {
                if link.reserved.standing.replace(new).is_none() {
                    link.reserved.since = now;
                }
                send(link.id, ToServer::Reserve(new));
            }
            if link.owes_reply() {
                continue;
            }
            let ping_due = link.ping_due(new);
            if now >= ping_due {
                link.expect_reply(now + new.hold);
                send(link.id, ToServer::Ping);
            } else {
                lanes_left[at] = lanes_left[at].saturating_sub(link.lanes.into());
                next_ping = Some(ping_due.min(next_ping.unwrap_or(ping_due)));
            }
        }
        next_ping
    }
}
