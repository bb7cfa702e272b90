//! The links on which outputs are collected.
//!
//! Dialling a server takes four round trips and a handshake, and a query that moves late has no time
//! for that. So while proxies use this frontend, it keeps idle links to the servers nearest to its
//! [`Point`], and a proxy picks the collector that is nearest to the server.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::Time;
use crate::numerics::Numerics;
use crate::point::{MOST_CONNECTIONS, Point, ServerId};
use crate::protocol::LinkId;

/// Ours are numbered from here, far above the subset's.
const FIRST_LINK: u64 = 1 << 62;
/// A server has links from about this many of one proxy's frontends. One in 150 then has none.
const COLLECTORS: usize = 5;
const MOST_STANDBY: usize = 256;
/// One server at a time, so that the handshakes never hold up a query for long.
const STANDBY_EVERY: Duration = Duration::from_millis(20);
const STANDBY_LINGERS: Duration = Duration::from_secs(600);
/// Any other link is kept for this long, as a frontend that has stalled once may well do so again.
const LINGERS: Duration = Duration::from_secs(5);

pub struct Link {
    pub id: LinkId,
    pub greeted: bool,
    pub server: ServerId,
    pub numerics: Numerics,
    close_at: Time,
}

pub struct Links {
    point: Point,
    addresses: FxHashMap<ServerId, Arc<str>>,
    open: Vec<Link>,
    to_dial: Vec<(LinkId, Arc<str>)>,
    last_link: u64,
    /// No link is due to close before this.
    next_sweep: Option<Time>,
    /// The servers nearest to us, which take turns to be seen to.
    standby: Vec<ServerId>,
    turn: usize,
    next_turn: Time,
}

impl Links {
    pub fn new(point: Point) -> Self {
        Self {
            point,
            addresses: FxHashMap::default(),
            open: Vec::new(),
            to_dial: Vec::new(),
            last_link: FIRST_LINK,
            next_sweep: None,
            standby: Vec::new(),
            turn: 0,
            next_turn: Time::ZERO,
        }
    }

    pub fn follow<'a>(&mut self, servers: impl Iterator<Item = &'a Arc<str>>, frontends: usize) {
        let entry = |address: &Arc<str>| (ServerId::of(address), address.clone());
        self.addresses = servers.map(entry).collect();
        self.standby = self.addresses.keys().copied().collect();
        self.standby.sort_unstable_by_key(|server| self.point.distance(server.point()));
        // A frontend that is alone has nobody to collect for.
        let others = frontends.saturating_sub(1).min(MOST_CONNECTIONS);
        let count = (COLLECTORS * self.standby.len()).checked_div(others).unwrap_or(0);
        self.standby.truncate(count.min(MOST_STANDBY));
    }

    pub fn owns(link: LinkId) -> bool {
        link.0 > FIRST_LINK
    }

    pub fn get_mut(&mut self, id: LinkId) -> Option<&mut Link> {
        self.open.iter_mut().find(|link| link.id == id)
    }

    /// A link that stays open until after `until`, or `None` if the fleet has no such server.
    pub fn reach(&mut self, server: ServerId, until: Time) -> Option<&Link> {
        let (address, close_at) = (self.addresses.get(&server)?, until + LINGERS);
        let index = self.open.iter().position(|link| link.server == server).unwrap_or_else(|| {
            self.last_link += 1;
            let id = LinkId(self.last_link);
            self.to_dial.push((id, address.clone()));
            let numerics = Numerics::default();
            self.open.push(Link { id, greeted: false, server, numerics, close_at });
            self.next_sweep = Some(self.next_sweep.map_or(close_at, |at| at.min(close_at)));
            self.open.len() - 1
        });
        let link = &mut self.open[index];
        link.close_at = link.close_at.max(close_at);
        Some(link)
    }

    /// Opens or keeps one standby link. Proxies' queries drive this, so it needs no timer, and a
    /// frontend that they do not use has no such links.
    pub fn stand_by(&mut self, now: Time) {
        if now < self.next_turn || self.standby.is_empty() {
            return;
        }
        (self.turn, self.next_turn) = ((self.turn + 1) % self.standby.len(), now + STANDBY_EVERY);
        let server = self.standby[self.turn];
        self.reach(server, now + STANDBY_LINGERS);
    }

    pub fn poll_dial(&mut self) -> Option<(LinkId, Arc<str>)> {
        self.to_dial.pop()
    }

    pub fn forget(&mut self, id: LinkId) {
        self.open.retain(|link| link.id != id);
    }

    pub fn next_sweep(&self) -> Option<Time> {
        self.next_sweep
    }

    /// Forgets and returns the links that are no longer needed.
    pub fn sweep(&mut self, now: Time) -> Vec<LinkId> {
        if self.next_sweep.is_none_or(|at| now < at) {
            return Vec::new();
        }
        let done = self.open.extract_if(.., |link| now >= link.close_at).map(|it| it.id).collect();
        self.next_sweep = self.open.iter().map(|link| link.close_at).min();
        done
    }
}
