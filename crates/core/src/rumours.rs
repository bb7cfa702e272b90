//! Spreads the inputs that a model has failed on to every frontend, so that none rebuilds them.
//!
//! They come with clients' traffic, so the store must not carry them. Instead each node, frontend or
//! server, tells all of its peers once of each that is new to it. It tells a few peers at a time, so its
//! messages do not grow with its links, or with the failures.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;

use crate::protocol::Rumour;
use crate::{Fingerprint, Time};

/// It fills 70 kB.
const PER_MESSAGE: usize = 4096;
const TELL_EVERY: Duration = Duration::from_millis(200);
/// A peer that is new, or has fallen behind, hears only this many of the latest.
const MOST_UNTOLD: usize = 16_384;
/// At least this many of the latest are remembered.
const MOST_REMEMBERED: usize = 32_768;
/// Several times the way across any fleet. It ends even a rumour that nodes have forgotten hearing.
const MOST_HOPS: u8 = 24;

/// The latest inputs of some kind.
#[derive(Default)]
pub(crate) struct Recent {
    newer: FxHashSet<Fingerprint>,
    older: FxHashSet<Fingerprint>,
}

impl Recent {
    pub fn is_empty(&self) -> bool {
        self.newer.is_empty() && self.older.is_empty()
    }

    pub fn contains(&self, input: Fingerprint) -> bool {
        self.newer.contains(&input) || self.older.contains(&input)
    }

    pub fn insert(&mut self, input: Fingerprint) {
        if self.newer.len() >= MOST_REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(input);
    }

    pub fn remove(&mut self, input: Fingerprint) {
        self.newer.remove(&input);
        self.older.remove(&input);
    }
}

/// What one node has heard, and how much of it each peer has been told.
#[derive(Default)]
pub struct Rumours {
    /// How many peers it tells at a time.
    fan_out: usize,
    heard: Recent,
    latest: VecDeque<Rumour>,
    /// For each peer, how many at the end of `latest` it has yet to hear.
    untold: BTreeMap<u64, usize>,
    due: Option<Time>,
    rests_until: Time,
}

impl Rumours {
    pub fn of_frontend() -> Self {
        Self { fan_out: 2, ..Self::default() }
    }

    /// In a small fleet every frontend hears from the same few servers, so they tell more at a time.
    pub fn of_server() -> Self {
        Self { fan_out: 16, ..Self::default() }
    }

    pub fn add_peer(&mut self, peer: u64) {
        self.untold.entry(peer).or_insert(self.latest.len());
        self.plan();
    }

    pub fn remove_peer(&mut self, peer: u64) {
        self.untold.remove(&peer);
    }

    /// Returns those that are new.
    pub fn hear(&mut self, rumours: impl Iterator<Item = Rumour>) -> Vec<Fingerprint> {
        let (mut new, before) = (Vec::new(), self.latest.len());
        for Rumour { input, hops } in rumours {
            if !self.heard.contains(input) {
                self.heard.insert(input);
                self.latest.extend((hops < MOST_HOPS).then(|| Rumour { input, hops: hops + 1 }));
                new.push(input);
            }
        }
        if let added @ 1.. = self.latest.len() - before {
            self.latest.drain(..self.latest.len().saturating_sub(MOST_UNTOLD));
            self.untold.values_mut().for_each(|it| *it = self.latest.len().min(*it + added));
            self.plan();
        }
        new
    }

    fn plan(&mut self) {
        self.due = self.untold.values().any(|&it| it > 0).then_some(self.rests_until);
    }

    /// When to call [`tell`](Self::tell). The time may already have passed.
    pub fn next_tick(&self) -> Option<Time> {
        self.due
    }

    /// The messages that are due. `backlog` gives the bytes that a peer's link has yet to write, and one
    /// that is not being read is passed over.
    pub fn tell(&mut self, backlog: impl Fn(u64) -> usize, now: Time) -> Vec<(u64, Arc<[Rumour]>)> {
        if self.due.is_none_or(|due| now < due) {
            return Vec::new();
        }
        let has_room = |peer| backlog(peer) < PER_MESSAGE * size_of::<Rumour>();
        let waiting = self.untold.iter_mut().filter(|it| *it.1 > 0 && has_room(*it.0));
        let mut waiting = Vec::from_iter(waiting);
        waiting.sort_by_key(|it| Reverse(*it.1));
        let messages =
            Vec::from_iter(waiting.into_iter().take(self.fan_out).map(|(&peer, untold)| {
                let first = self.latest.len() - *untold;
                *untold = untold.saturating_sub(PER_MESSAGE);
                (peer, self.latest.range(first..).take(PER_MESSAGE).copied().collect())
            }));
        self.rests_until = now + TELL_EVERY;
        self.plan();
        messages
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    const FRONTENDS: u64 = 20;

    /// Each frontend has links to 8 of 60 servers. Returns the nodes, frontends first.
    fn fleet() -> Vec<Rumours> {
        let mut nodes =
            Vec::from_iter((0..4 * FRONTENDS).map(|it| {
                if it < FRONTENDS { Rumours::of_frontend() } else { Rumours::of_server() }
            }));
        let mut rng = rand_pcg::Pcg32::seed_from_u64(1);
        for frontend in (0..8 * FRONTENDS).map(|it| it % FRONTENDS) {
            link(&mut nodes, frontend, rng.random_range(FRONTENDS..4 * FRONTENDS));
        }
        nodes
    }

    fn link(nodes: &mut [Rumours], one: u64, other: u64) {
        nodes[one as usize].add_peer(other);
        nodes[other as usize].add_peer(one);
    }

    fn fail(node: &mut Rumours, inputs: std::ops::Range<u64>) {
        node.hear(inputs.map(|it| Rumour::of(Fingerprint::new(it))));
    }

    fn knows(node: &Rumours, mut inputs: std::ops::Range<u64>) -> bool {
        inputs.all(|it| node.heard.contains(Fingerprint::new(it)))
    }

    /// Runs until nobody has more to say. Returns the most that any link carried one way.
    fn spread(nodes: &mut [Rumours], now: &mut Time) -> usize {
        let mut carried = BTreeMap::<_, usize>::new();
        while nodes.iter().any(|it| it.next_tick().is_some()) {
            let told = Vec::from_iter(nodes.iter_mut().map(|it| it.tell(|_| 0, *now)));
            for (from, messages) in told.into_iter().enumerate() {
                assert!(messages.len() <= nodes[from].fan_out);
                for (to, rumours) in messages {
                    *carried.entry((from, to)).or_default() += rumours.len();
                    nodes[to as usize].hear(rumours.iter().copied());
                }
            }
            *now = *now + TELL_EVERY;
        }
        carried.into_values().max().unwrap_or(0)
    }

    #[test]
    fn every_frontend_hears_of_a_whole_batch_and_no_link_carries_an_input_twice() {
        let (nodes, now) = (&mut fleet(), &mut Time::default());
        fail(&mut nodes[0], 0..256);
        assert_eq!(spread(nodes, now), 256);
        assert!(nodes[..FRONTENDS as usize].iter().all(|it| knows(it, 0..256)));
        assert!(*now - Time::ZERO < Duration::from_secs(3));
    }

    #[test]
    fn a_frontend_that_restarts_hears_of_earlier_failures() {
        let (nodes, now) = (&mut fleet(), &mut Time::default());
        fail(&mut nodes[0], 0..5000);
        spread(nodes, now);
        for server in std::mem::replace(&mut nodes[1], Rumours::of_frontend()).untold.into_keys() {
            nodes[server as usize].remove_peer(1);
            link(nodes, 1, server);
        }
        spread(nodes, now);
        assert!(knows(&nodes[1], 0..5000));
    }

    #[test]
    fn a_flood_of_more_than_nodes_remember_dies_down() {
        let (nodes, now) = (&mut fleet(), &mut Time::default());
        for (node, first) in nodes.iter_mut().zip((0..FRONTENDS).map(|it| it * 5000)) {
            fail(node, first..first + 5000);
        }
        spread(nodes, now);
        assert!(*now - Time::ZERO < Duration::from_secs(60));
    }

    #[test]
    fn a_peer_that_reads_nothing_is_sent_nothing_until_it_does() {
        let node = &mut Rumours::of_server();
        node.add_peer(1);
        fail(node, 0..3);
        assert!(node.tell(|_| usize::MAX, Time::ZERO).is_empty());
        assert_eq!(node.tell(|_| 0, node.next_tick().unwrap())[0].1.len(), 3);
    }
}
