//! The client against frontends that freeze, die, drain and refuse at random, behind paths that
//! forget connections. Calls have deadlines from a few milliseconds to many seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_core::client::{
    Action, CallId, Client, Config, Event, FromClient, FromFrontend, Payload,
};
use tailcut_core::frontend::{LinkId, Refusal};
use tailcut_core::{Point, Time};

const USUAL: Duration = Duration::from_millis(60);
const FAULTS_END_MS: u64 = 20_000;
/// The longest wait before a stuck connection is replaced, and a little more.
const RECOVERED_MS: u64 = FAULTS_END_MS + 35_000;

struct Numbers;

impl Payload for Numbers {
    type Caller = u64;
    type Request = ();
    type Receipt = ();
    type Response = u64;
}

struct Chaos {
    client: Client<Numbers>,
    rng: Pcg32,
    ms: u64,
    links: Vec<LinkId>,
    /// Those that carry nothing until then, which may be never.
    silent: BTreeMap<LinkId, u64>,
    /// With when each arrives.
    messages: Vec<(u64, LinkId, FromFrontend<Numbers>)>,
    /// The calls that have had no outcome, with their deadlines.
    open: BTreeMap<u64, u64>,
    refused: BTreeSet<u64>,
}

impl Chaos {
    fn now(&self) -> Time {
        Time::ZERO + Duration::from_millis(self.ms)
    }

    fn handle(&mut self, event: Event<Numbers>) {
        self.client.handle(event, self.now());
        while let Some(action) = self.client.poll_action() {
            match action {
                Action::Connect { link, .. } => self.links.push(link),
                Action::Disconnect(gone) => self.links.retain(|&link| link != gone),
                Action::Send { link, message } => self.reply(link, message),
                Action::Respond { caller, outcome } => {
                    self.open.remove(&caller).expect("it has one outcome");
                    match outcome {
                        Ok(reply) if reply.response == caller => {}
                        Ok(reply) if reply.response != 0 => panic!("it got another's response"),
                        _ => _ = self.refused.insert(caller),
                    }
                }
            }
        }
    }

    fn reply(&mut self, link: LinkId, message: FromClient<Numbers>) {
        let is_faulty = self.ms < FAULTS_END_MS && self.rng.random_bool(0.1);
        let (point, held) = (Point(link.0 << 56), Duration::ZERO);
        let mut send = |after, message| self.messages.push((self.ms + after, link, message));
        match message {
            FromClient::Ping { .. } => send(
                0,
                FromFrontend::Alive {
                    ready: !is_faulty,
                    usual_timeout: Some(USUAL),
                    point,
                    is_remote: false,
                },
            ),
            FromClient::Call { id, .. } if is_faulty && id.0 % 2 == 0 => {
                send(1, FromFrontend::Unknown { id, response: 0 })
            }
            FromClient::Call { id, .. } => {
                let refusal = is_faulty.then_some(Refusal::Overloaded);
                send(
                    0,
                    FromFrontend::Receipt { id, receipt: (), timeout: USUAL, held, server: point },
                );
                let response = if is_faulty { 0 } else { id.0 };
                send(3, FromFrontend::Response { id, response, refusal });
            }
            FromClient::Cancel(_) => {}
        }
    }

    fn list(&mut self, frontends: usize) {
        self.handle(Event::Frontends((0..frontends).map(|it| format!("f{it}").into()).collect()));
    }

    fn upset(&mut self) {
        let Some(&link) = self.links.choose(&mut self.rng) else { return };
        let longest = *[100, 100, 3000].choose(&mut self.rng).unwrap();
        match self.rng.random_range(0..6) {
            0 => {
                self.links.retain(|&it| it != link);
                self.handle(Event::LinkDown(link));
            }
            1 if self.rng.random_bool(0.1) => {
                self.silent.extend(self.links.iter().map(|&it| (it, u64::MAX)))
            }
            2 => {
                let frontends = self.rng.random_range(1..=5);
                self.list(frontends);
            }
            3 => self.ms += self.rng.random_range(1..100),
            _ => _ = self.silent.insert(link, self.ms + self.rng.random_range(1..longest)),
        }
    }

    fn step(&mut self) {
        self.ms += 1;
        let (ms, silent) = (self.ms, &self.silent);
        self.messages.retain(|(_, link, _)| silent.get(link) != Some(&u64::MAX));
        let arrives = |(at, link, _): &mut (u64, LinkId, _)| {
            *at.max(&mut silent.get(link).copied().unwrap_or(0)) <= ms
        };
        for (_, link, message) in Vec::from_iter(self.messages.extract_if(.., arrives)) {
            self.handle(Event::Message { link, message });
        }
        if self.client.next_tick().is_some_and(|tick| tick <= self.now()) {
            self.handle(Event::Tick);
        }
        assert!(self.open.values().all(|&deadline| ms <= deadline), "a call has had no outcome");
    }
}

fn play(seed: u64) {
    let (links, silent, messages, open, refused) = Default::default();
    let client = Client::new(Config { patience: Some(Config::DEFAULT_PATIENCE), seed });
    let rng = Pcg32::seed_from_u64(seed);
    let it = &mut Chaos { client, rng, ms: 0, links, silent, messages, open, refused };
    it.list(1 + seed as usize % 4);
    let (upsets, calls) = if seed.is_multiple_of(3) { (0.005, 0.05) } else { (0.05, 0.7) };
    while it.ms < RECOVERED_MS + 1000 {
        if it.ms < FAULTS_END_MS && it.rng.random_bool(upsets) {
            it.upset();
        }
        it.step();
        if it.rng.random_bool(if it.ms < FAULTS_END_MS { calls } else { 0.05 }) {
            let (caller, timeout_ms) =
                (it.ms, *[10, 60, 60, 2000, 30_000].choose(&mut it.rng).unwrap());
            it.open.insert(caller, it.ms + timeout_ms);
            let (id, arrived, timeout) =
                (CallId(caller), it.now(), Some(Duration::from_millis(timeout_ms)));
            it.handle(Event::Call { id, caller, request: (), arrived, timeout });
        }
    }
    assert!(it.refused.last() < Some(&RECOVERED_MS), "it never recovered");
}

#[test]
fn every_call_has_one_outcome_in_time_and_the_client_recovers() {
    let seeds = std::env::var("TAILCUT_SEEDS").map_or(40, |it| it.parse().unwrap());
    let failed = (0..seeds).filter(|&seed| std::panic::catch_unwind(|| play(seed)).is_err());
    assert_eq!(Vec::from_iter(failed), [0; 0]);
}
