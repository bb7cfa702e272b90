//! Reservations of lanes, for the jobs that wait at this frontend.

use std::time::Duration;

use super::link::Link;
use super::{Needs, Servers};
use crate::Digest;
use crate::protocol::{LinkId, Priority, Reservation};

/// Reservations cover this many lanes, besides one for each job that waits. The first of so many
/// comes free very soon.
const ENOUGH_LANES: usize = 32;
/// A reservation is sent again when its slack is out by this share of a job's time, or of itself.
const TOLERANCE: f32 = 0.25;

/// What we have asked of one server, and what it has granted.
#[derive(Default)]
pub struct Reserved {
    standing: Option<Reservation>,
    /// The priority that a lane is kept for. It is used or released before the next event.
    granted: Option<Priority>,
}

impl Reserved {
    pub fn use_grant(&mut self) {
        self.granted = None;
    }
}

impl Link {
    /// A server that we have a reservation with will grant us any lane that it has free. Jobs that
    /// yield always ask first, since reports do not count each other's.
    pub(super) fn has_lane_for(&self, priority: Priority) -> bool {
        let Reserved { standing, granted } = self.reserved;
        let covers = |ours: Priority| !ours.yields() || priority.yields();
        let may_take = || {
            !priority.yields()
                && !standing.is_some_and(|it| covers(it.priority))
                && self.has_free_lane()
        };
        (granted.is_some_and(covers) || may_take()) && !self.is_suspect()
    }
}

impl Servers {
    pub fn take_reservations(&self, bundle: Digest) -> bool {
        self.links.iter().filter(|link| link.serves(bundle)).all(Link::takes_reservations)
    }

    pub fn has_lane_for(&self, priority: Priority) -> bool {
        self.links.iter().any(|link| link.has_lane_for(priority))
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
    /// most urgent of the jobs that are `waiting`, in order.
    pub fn reserve(
        &mut self,
        first: &[(Needs, Reservation)],
        waiting: usize,
        mut send: impl FnMut(LinkId, Reservation),
    ) {
        let mut lanes_left = first.iter().map(|_| ENOUGH_LANES + waiting).collect::<Vec<_>>();
        for link in self.links.iter_mut().filter(|link| link.wanted && !link.is_suspect()) {
            let is_for = |&at: &usize| lanes_left[at] > 0 && first[at].0.allow(link);
            let Some(at) = (0..first.len()).find(is_for) else { continue };
            lanes_left[at] = lanes_left[at].saturating_sub(link.lanes.into());
            let (Needs { turn, .. }, new) = first[at];
            let tolerance = Duration::max(turn, new.slack).mul_f32(TOLERANCE);
            let is_like = |old: Reservation| {
                old.priority == new.priority && old.slack.abs_diff(new.slack) <= tolerance
            };
            if link.takes_reservations() && !link.reserved.standing.is_some_and(is_like) {
                link.reserved.standing = Some(new);
                send(link.id, new);
            }
        }
    }
}
