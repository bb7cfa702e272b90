//! Frontends that wait for a lane, and lanes that are kept for one until its row comes.

use std::time::Duration;

use super::api::PeerId;
use crate::Time;
use crate::protocol::{Priority, Reservation};

/// No frontend can keep a lane idle for longer than this.
const LONGEST_HOLD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Reservations {
    /// One for each frontend at most, the oldest first.
    waiting: Vec<(PeerId, Reservation)>,
    grants: Vec<Grant>,
    /// How long frontends have lately taken to reply to a grant.
    lead: Duration,
}

struct Grant {
    peer: PeerId,
    priority: Priority,
    made: Time,
    until: Time,
}

impl Reservations {
    pub fn add(&mut self, peer: PeerId, reservation: Reservation) {
        self.waiting.retain(|it| it.0 != peer);
        self.waiting.push((peer, reservation));
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.waiting.retain(|it| it.0 != peer);
        self.grants.retain(|it| it.peer != peer);
    }

    fn most_urgent(&self) -> Option<usize> {
        let urgency = |it: Reservation| (it.priority, !it.may_stop, it.slack);
        (0..self.waiting.len()).min_by_key(|&at| urgency(self.waiting[at].1))
    }

    /// The one that is next.
    pub fn first(&self) -> Option<Reservation> {
        Some(self.waiting[self.most_urgent()?].1)
    }

    /// Keeps a lane for that one.
    pub fn grant(&mut self, now: Time) -> PeerId {
        let at = self.most_urgent().expect("one is waiting");
        let (peer, Reservation { priority, hold, .. }) = self.waiting.remove(at);
        self.grants.push(Grant { peer, priority, made: now, until: now + hold.min(LONGEST_HOLD) });
        peer
    }

    /// Whom lanes are kept for, against a job of this priority. None is kept from a query for
    /// a job that yields.
    pub fn grants(&self, against: Priority) -> impl Iterator<Item = PeerId> + Clone {
        let holds = move |it: &&Grant| !it.priority.yields_to(against);
        self.grants.iter().filter(holds).map(|it| it.peer)
    }

    /// The frontend has sent a job, or has none. Returns whether a lane was kept for it.
    pub fn end_grant(&mut self, peer: PeerId, now: Time) -> bool {
        let Some(at) = self.grants.iter().position(|it| it.peer == peer) else { return false };
        self.lead = (15 * self.lead + (now - self.grants.remove(at).made)) / 16;
        true
    }

    /// Takes back one lane whose frontend has not replied in time.
    pub fn expire(&mut self, now: Time) -> Option<PeerId> {
        let at = self.grants.iter().position(|it| it.until <= now)?;
        Some(self.grants.remove(at).peer)
    }

    pub fn next_expiry(&self) -> Option<Time> {
        self.grants.iter().map(|it| it.until).min()
    }

    pub fn lead(&self) -> Duration {
        self.lead
    }
}
