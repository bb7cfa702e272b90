//! A frontend's view of who is in the fleet.
//!
//! It is quick to add and slow to forget. An expired lease may only mean that the store was out of
//! reach, and a dead server costs little here, since the frontend sends only to those that answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crate::records::{Kind, Member, SHORTEST_LEASE};

const FORGET_AFTER: Duration = Duration::from_secs(30);
/// When most leases end together, the store or the path to it is the likelier culprit.
const FORGET_MANY_AFTER: Duration = Duration::from_secs(3600);
/// How long after its end we may hear of a lease.
const EXPIRY_LAG: Duration = Duration::from_secs(3);
/// A running server has written its key again by then, if the store had gone back to its predecessor's.
const TIME_TO_RECLAIM: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Roster {
    /// By key, with the time at which its lease was seen to end.
    known: BTreeMap<String, (Member, Option<Instant>)>,
    /// When each that is known was first seen, unless it was there at the start.
    arrivals: BTreeMap<String, Instant>,
    started: Option<Instant>,
    /// The expired that [may be dead](Self::take_doubtful), and whether they are.
    doubtful: BTreeMap<String, bool>,
    /// The expired whose leases ended together with most others.
    lost_together: BTreeSet<String>,
    /// The servers whose keys name other processes now, and since when. An old disk of etcd brings a
    /// dead predecessor's key back, so each stays a while if it answers.
    displaced: BTreeMap<String, Instant>,
    /// Of the cell that we have left, while we keep its members: how many servers and frontends it had.
    last_cell: Option<(usize, usize)>,
}

impl Roster {
    /// The next entries are of another cell, or else of the whole fleet. After a wipe a cell may have no
    /// server yet, so the last one's stay until it has over half as many for each frontend.
    pub fn change_cell(&mut self, is_cell: bool) {
        let size = (self.members(Kind::Server).count(), self.members(Kind::Frontend).count());
        self.last_cell = Some(size).filter(|_| is_cell);
    }

    /// `entries` are all that the store has now.
    pub fn update(&mut self, entries: &mut dyn Iterator<Item = (&str, &str)>, now: Instant) {
        for (_, expired) in self.known.values_mut() {
            expired.get_or_insert(now);
        }
        self.started.get_or_insert(now);
        let is_first = self.known.is_empty();
        for (key, json) in entries {
            if !is_first && !self.known.contains_key(key) {
                self.arrivals.insert(key.into(), now);
            }
            match serde_json::from_str::<Member>(json) {
                Ok(member) if self.holds_out(key, &member, now) => {}
                Ok(member) if member.leaving => _ = self.known.remove(key),
                Ok(member) => _ = self.known.insert(key.into(), (member, None)),
                Err(error) => tracing::warn!("ignoring member `{key}`: {error}"),
            }
        }
        let [servers, frontends] =
            [Kind::Server, Kind::Frontend].map(|it| self.registered(it).count());
        if self.last_cell.take_if(|last| 2 * servers * last.1 > last.0 * frontends).is_some() {
            self.known.retain(|_, (_, expired)| expired.is_none());
            self.arrivals.clear();
        }
        let is_expired = |key: &String| self.known.get(key).is_some_and(|it| it.1.is_some());
        self.doubtful.retain(|key, _| is_expired(key));
        self.lost_together.retain(is_expired);
        for kind in [Kind::Server, Kind::Frontend] {
            let registered = self.registered(kind).count();
            if self.lacks_most(kind) {
                let lost = self.known.iter().filter(|(_, it)| it.0.kind == kind && it.1.is_some());
                self.lost_together.extend(lost.map(|(key, _)| key.clone()));
            }
            if registered == 0 {
                continue;
            }
            self.known.retain(|key, (member, expired)| {
                let may_live =
                    self.lost_together.contains(key) && self.doubtful.get(key) != Some(&true);
                let grace = if may_live { FORGET_MANY_AFTER } else { FORGET_AFTER };
                member.kind != kind || expired.is_none_or(|expired| now - expired < grace)
            });
        }
        self.arrivals.retain(|key, _| self.known.contains_key(key));
        self.displaced.retain(|_, since| now - *since < TIME_TO_RECLAIM);
    }

    /// Whether the server that we know under this key stays for now, though the store has `stored`.
    fn holds_out(&mut self, key: &str, stored: &Member, now: Instant) -> bool {
        let is_displaced = |known: &Member| {
            known.kind == Kind::Server
                && known.process != stored.process
                && (stored.leaving || known.address != stored.address)
        };
        let was_there = |expired| expired == Some(now) || self.displaced.contains_key(key);
        let holds_out =
            self.known.get(key).is_some_and(|it| is_displaced(&it.0) && was_there(it.1))
                && self.doubtful.get(key) != Some(&true)
                && now - *self.displaced.entry(key.into()).or_insert(now) < TIME_TO_RECLAIM;
        if !holds_out {
            self.displaced.remove(key);
        }
        holds_out
    }

    fn lacks_most(&self, kind: Kind) -> bool {
        self.registered(kind).count() < self.unreplaced(kind)
    }

    /// By how many the expired outnumber those that have come since the first of them fell silent.
    fn unreplaced(&self, kind: Kind) -> usize {
        let known = self.known.iter().filter(|(_, (member, _))| member.kind == kind);
        let known = known.filter(|(key, _)| self.doubtful.get(*key) != Some(&true));
        let expiries = known.clone().filter_map(|(_, (_, expired))| *expired);
        let Some(first) = expiries.clone().min() else { return 0 };
        let arrivals = known.filter_map(|(key, _)| self.arrivals.get(key));
        expiries
            .count()
            .saturating_sub(arrivals.filter(|came| **came + SHORTEST_LEASE >= first).count())
    }

    /// Names, once, each whose lease ended so soon that it may have been replaced before we started,
    /// each that was lost with many others and has not come back with them, and each that is displaced.
    pub fn take_doubtful(&mut self) -> Vec<Member> {
        let is_early =
            |expired| self.started.is_some_and(|it| expired < it + SHORTEST_LEASE + EXPIRY_LAG);
        let back = [Kind::Server, Kind::Frontend].map(|it| (!self.lacks_most(it)).then_some(it));
        let doubtful = self.known.iter().filter(|(key, (member, expired))| {
            expired.is_some_and(is_early)
                || self.displaced.contains_key(*key)
                || self.lost_together.contains(*key) && back.contains(&Some(member.kind))
        });
        let new = doubtful.filter(|(key, _)| !self.doubtful.contains_key(*key));
        let new = Vec::from_iter(new.map(|(_, (member, _))| member.clone()));
        self.doubtful.extend(new.iter().map(|member| (member.key(), false)));
        new
    }

    /// For one of those that does not answer. It is no sign of trouble with the store.
    pub fn presume_dead(&mut self, member: &Member) {
        self.doubtful.entry(member.key()).and_modify(|is_dead| *is_dead = true);
    }

    pub fn has_started(&self) -> bool {
        self.started.is_some()
    }

    pub fn has_displaced_members(&self) -> bool {
        !self.displaced.is_empty()
    }

    pub fn has_expired_members(&self) -> bool {
        self.known.values().any(|(_, expired)| expired.is_some())
    }

    /// Those with a lease, in order of name.
    pub fn registered(&self, kind: Kind) -> impl Iterator<Item = &Member> {
        let live = self.known.values().filter(|(_, expired)| expired.is_none());
        live.map(|(member, _)| member).filter(move |member| member.kind == kind)
    }

    /// Those with a lease, and those not yet forgotten, in order of name.
    pub fn members(&self, kind: Kind) -> impl Iterator<Item = &Member> {
        self.known.values().map(|(member, _)| member).filter(move |member| member.kind == kind)
    }

    /// The servers to route to. One that expired gives way to a new one at its address, or that
    /// server would pass for two, perhaps on two racks.
    pub fn servers(&self) -> Vec<Member> {
        let taken: BTreeSet<_> = self.registered(Kind::Server).map(|new| &new.address).collect();
        let current = self.known.values().filter(|(member, expired)| {
            member.kind == Kind::Server && (expired.is_none() || !taken.contains(&member.address))
        });
        current.map(|(member, _)| member.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn server(i: usize) -> Member {
        Member::server(&format!("s{i}"), &format!("host:{i}"), "rack")
    }

    /// How many servers there are to route to, once the store has been seen to hold these.
    fn count(
        roster: &mut Roster,
        stored: impl IntoIterator<Item = Member>,
        time: Instant,
    ) -> usize {
        let entry = |member: Member| (member.key(), serde_json::to_string(&member).unwrap());
        let entries = Vec::from_iter(stored.into_iter().map(entry));
        roster.update(&mut entries.iter().map(|(key, json)| (&**key, &**json)), time);
        roster.servers().len()
    }

    fn ten_servers() -> (Roster, Instant) {
        let (mut roster, now) = (Roster::default(), Instant::now());
        count(&mut roster, (0..10).map(server), now);
        (roster, now)
    }

    #[test]
    fn a_clean_leave_is_immediate_and_an_expiry_is_not() {
        let (mut roster, now) = ten_servers();
        let stored = || (2..10).map(server).chain([Member { leaving: true, ..server(0) }]);
        assert_eq!(count(&mut roster, stored(), now), 9);
        assert_eq!(count(&mut roster, stored(), now + FORGET_AFTER), 8);
    }

    #[test]
    fn mass_expiry_does_not_empty_the_fleet() {
        let (mut roster, now) = ten_servers();
        count(&mut roster, [], now);
        assert_eq!(count(&mut roster, [], now + 2 * FORGET_AFTER), 10);
        assert_eq!(count(&mut roster, [server(0)], now + 3 * FORGET_AFTER), 10);
        assert_eq!(count(&mut roster, [server(0)], now + FORGET_MANY_AFTER), 1);
    }

    #[test]
    fn servers_that_were_replaced_are_forgotten_however_many_they_are() {
        let (mut roster, start) = (Roster::default(), Instant::now());
        // Of four, one is replaced every second, and its lease lasts ten more.
        for second in 0..=40 {
            let stored = (second.max(10) - 10..second.min(30) + 4).map(server);
            count(&mut roster, stored, start + Duration::from_secs(second as u64));
        }
        let later = start + Duration::from_secs(40) + FORGET_AFTER;
        assert_eq!(count(&mut roster, (30..34).map(server), later), 4);
    }

    #[test]
    fn servers_that_were_replaced_before_we_started_are_forgotten_unless_they_answer() {
        let (mut roster, start) = ten_servers();
        count(&mut roster, [server(0)], start + SHORTEST_LEASE);
        let doubtful = roster.take_doubtful();
        assert!(doubtful.len() == 9 && roster.take_doubtful().is_empty());
        doubtful[2..].iter().for_each(|it| roster.presume_dead(it));
        assert_eq!(count(&mut roster, [server(0)], start + SHORTEST_LEASE + FORGET_AFTER), 3);
    }

    #[test]
    fn when_half_come_back_the_rest_stay_unless_they_are_silent() {
        let (mut roster, start) = ten_servers();
        count(&mut roster, [], start + FORGET_AFTER);
        assert_eq!(count(&mut roster, (0..5).map(server), start + 3 * FORGET_AFTER), 10);
        let doubtful = roster.take_doubtful();
        assert_eq!(doubtful.len(), 5);
        roster.presume_dead(&doubtful[0]);
        assert_eq!(count(&mut roster, (0..5).map(server), start + 4 * FORGET_AFTER), 9);
    }

    #[test]
    fn a_cells_servers_stay_until_the_next_cell_has_enough() {
        let with_frontend = |servers: std::ops::Range<usize>| {
            servers.map(server).chain([Member::frontend("f", "")])
        };
        let (mut roster, now) = (Roster::default(), Instant::now());
        count(&mut roster, with_frontend(0..10), now);
        for is_cell in [false, true] {
            roster.change_cell(is_cell);
            assert_eq!(count(&mut roster, with_frontend(0..1), now), 10);
        }
        assert_eq!(count(&mut roster, with_frontend(8..14), now), 6);
    }

    #[test]
    fn a_server_whose_key_goes_back_to_a_predecessor_stays_a_while_if_it_answers() {
        let running = Member { process: Some("running".into()), ..server(0) };
        let moved = Member { address: "old:0".into(), ..server(0) };
        for other in [moved, Member { leaving: true, ..server(0) }] {
            for answers in [true, false] {
                let (mut roster, now) = (Roster::default(), Instant::now());
                let has_running = |roster: &mut Roster, stored: &Member, after| {
                    count(roster, [stored.clone()], now + FORGET_AFTER + after);
                    roster.servers().contains(&running)
                };
                count(&mut roster, [running.clone()], now);
                assert!(has_running(&mut roster, &other, Duration::ZERO));
                assert_eq!(roster.take_doubtful(), std::slice::from_ref(&running));
                if !answers {
                    roster.presume_dead(&running);
                }
                assert_eq!(has_running(&mut roster, &other, TIME_TO_RECLAIM / 2), answers);
                assert!(!has_running(&mut roster, &other, TIME_TO_RECLAIM));
            }
        }
    }

    #[test]
    fn the_last_servers_are_never_forgotten() {
        let (mut roster, now) = ten_servers();
        count(&mut roster, [], now);
        assert_eq!(count(&mut roster, [], now + 10 * FORGET_MANY_AFTER), 10);
    }

    #[test]
    fn a_new_server_replaces_the_expired_one_at_its_address() {
        let (mut roster, now) = ten_servers();
        let successor = Member::server("successor", "host:0", "elsewhere");
        assert_eq!(count(&mut roster, (1..10).map(server).chain([successor]), now), 10);
        assert!(!roster.servers().contains(&server(0)));
    }
}
