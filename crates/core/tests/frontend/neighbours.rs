//! A quick model beside a slow one, with real frontends and one-core servers on a simulated clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_core::frontend::*;
use tailcut_core::protocol::DropReason;
use tailcut_core::server::{self, PeerId, Server};
use tailcut_core::{Code, Digest, Time};

use crate::harness::{Multiply, ring_among};

const STEP: Duration = Duration::from_micros(250);
/// A job stops only between its operators.
const STOPS_WITHIN: Duration = Duration::from_millis(3);
const DEADLINES: [Duration; 2] = [Duration::from_millis(55), Duration::from_millis(995)];
const QUICK_MS: f64 = 6.0;
const QUICK_SHARE: f64 = 0.15;

/// Every message takes one step.
struct Fleet {
    models: [Arc<Multiply>; 2],
    takes_ms: [f64; 2],
    /// The rows of a batch have none, as they end together.
    spread: f64,
    frontends: Vec<Frontend<Multiply, usize>>,
    servers: Vec<Server<i64, i64>>,
    /// By server and lane.
    running: BTreeMap<(usize, usize), (Time, server::Event<i64, i64>)>,
    /// Each link's frontend, id and server. Its place here is its peer id.
    links: Vec<(usize, LinkId, usize)>,
    to_frontends: Vec<(usize, Event<Multiply, usize>)>,
    to_servers: Vec<(usize, server::Event<i64, i64>)>,
    /// By model, whether each query missed.
    outcomes: [Vec<bool>; 2],
    /// Whether each model's clients have a frontend of their own.
    are_apart: bool,
    slow_priority: Priority,
    deadlines: [Duration; 2],
    rng: Pcg32,
    now: Time,
}

impl Fleet {
    fn new(servers: usize, slow_ms: f64, seed: u64) -> Self {
        let models = [1, 2].map(|it| Arc::new(Multiply { sizes: Vec::new(), ..Multiply::new(it) }));
        let frontend = |seed| {
            let (name, policy, margin) = ("f".into(), Policy::Auto, Duration::from_millis(2));
            Frontend::new(Config { name, policy, spare: 0.0, margin, agreement_floor: None, seed })
        };
        let ring = Arc::new(ring_among(&["f", "g"], &Vec::from_iter(0..servers)));
        let serving = || server::Event::Serving(models.iter().map(|it| it.digest()).collect());
        Self {
            takes_ms: [QUICK_MS, slow_ms],
            spread: 1.0,
            frontends: vec![frontend(2 * seed), frontend(2 * seed + 1)],
            servers: (0..servers).map(|_| Server::new(1).on_cores(true)).collect(),
            running: BTreeMap::new(),
            links: Vec::new(),
            to_frontends: (0..2).map(|it| (it, Event::Fleet(ring.clone()))).collect(),
            to_servers: (0..servers).map(|it| (it, serving())).collect(),
            outcomes: Default::default(),
            are_apart: false,
            deadlines: DEADLINES,
            slow_priority: Priority::LIVE,
            rng: Pcg32::seed_from_u64(seed),
            now: Time::ZERO,
            models,
        }
    }

    /// Returns the share of each model's queries that missed, where each takes a share of the servers.
    fn run(&mut self, shares: [f64; 2], seconds: u64) -> [f64; 2] {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.now = self.now + STEP;
            for (model, share) in shares.into_iter().enumerate() {
                let rate = 1e3 * share * self.servers.len() as f64 / self.takes_ms[model];
                if self.rng.random_bool(rate * STEP.as_secs_f64()) {
                    self.ask(model);
                }
            }
            let to_servers = std::mem::take(&mut self.to_servers);
            self.step_frontends();
            self.step_servers(to_servers);
        }
        let missed =
            |all: Vec<bool>| all.iter().filter(|&&it| it).count() as f64 / all.len() as f64;
        std::mem::take(&mut self.outcomes).map(missed)
    }

    fn ask(&mut self, model: usize) {
        let query = Query {
            client: model,
            code: self.models[model].clone(),
            input: self.now.as_nanos() as i64,
            deadline: self.now + self.deadlines[model],
            tenant: Default::default(),
            priority: [Priority::LIVE, self.slow_priority][model],
            exact_only: false,
            min_confidence: 0.0,
            most_rebuilt: Config::DEFAULT_MOST_REBUILT,
            claim: None,
            batch: None,
        };
        let frontend = if self.are_apart { model } else { self.rng.random_range(0..2) };
        self.to_frontends.push((frontend, Event::Query(query)));
    }

    fn step_frontends(&mut self) {
        for (at, event) in self.to_frontends.drain(..) {
            self.frontends[at].handle(event, self.now);
        }
        for (at, frontend) in self.frontends.iter_mut().enumerate() {
            if frontend.next_tick().is_some_and(|it| it <= self.now) {
                frontend.handle(Event::Tick, self.now);
            }
            while let Some(action) = frontend.poll_action() {
                match action {
                    Action::Connect { link, address } => {
                        let (to, peer) =
                            (address.parse().unwrap(), PeerId(self.links.len() as u64));
                        self.links.push((at, link, to));
                        self.to_servers.push((to, server::Event::Connected(peer)));
                    }
                    Action::Send { link, message } => {
                        let id =
                            self.links.iter().position(|it| (it.0, it.1) == (at, link)).unwrap();
                        let event = server::Event::Message { peer: PeerId(id as u64), message };
                        self.to_servers.push((self.links[id].2, event));
                    }
                    Action::Respond { client, outcome } => {
                        self.outcomes[client].push(outcome.is_err())
                    }
                    Action::Disconnect(_, why) => panic!("{why}"),
                    _ => {}
                }
            }
        }
    }

    fn step_servers(&mut self, events: Vec<(usize, server::Event<i64, i64>)>) {
        let now = self.now;
        let ended = self.running.extract_if(.., |_, it| it.0 <= now).map(|(at, it)| (at.0, it.1));
        ended.chain(events).for_each(|(at, event)| self.servers[at].handle(event, now));
        for (at, server) in self.servers.iter_mut().enumerate() {
            server.handle(server::Event::Tick, now);
            while let Some(action) = server.poll_action(now) {
                let (lane, takes, result) = match action {
                    server::Action::Start {
                        bundle: bundle @ Digest([version, ..]),
                        input,
                        lane,
                        ..
                    } => {
                        // Most take about their usual time, and a few nearly twice that.
                        let luck = 0.9 + self.spread * self.rng.random::<f64>().powi(9);
                        let takes_ms = luck * self.takes_ms[usize::from(version) - 1];
                        let output = input * i64::from(version);
                        (lane, Duration::from_secs_f64(takes_ms / 1e3), Ok((bundle, output)))
                    }
                    server::Action::Stop { lane } => {
                        (lane, STOPS_WITHIN.mul_f64(self.rng.random()), Err(DropReason::Cancelled))
                    }
                    server::Action::Resize { .. } => unreachable!("no job can be shared"),
                    server::Action::Send { peer, message } => {
                        let (to, link, _) = self.links[peer.0 as usize];
                        self.to_frontends.push((to, Event::Message { link, message }));
                        continue;
                    }
                };
                self.running.insert(
                    (at, lane),
                    (
                        now + takes,
                        server::Event::Finished { lane, result, ran_on: Default::default() },
                    ),
                );
            }
        }
    }
}

/// The shares of the quick and the slow queries that miss on six servers, for each of a few seeds.
fn missed(slow_ms: f64, shares: [f64; 2]) -> [[f64; 2]; 3] {
    [1, 2, 3].map(|seed| {
        let fleet = &mut Fleet::new(6, slow_ms, seed);
        fleet.run([0.0, 0.5], 10);
        fleet.run([QUICK_SHARE, 0.0], 2);
        fleet.run(shares, (7.5 / shares[0]) as u64)
    })
}

#[test]
fn a_slow_model_does_not_make_a_quick_one_miss_while_there_is_room() {
    for slow_ms in [120.0, 190.0] {
        let missed = missed(slow_ms, [QUICK_SHARE, 0.45]);
        assert!(missed.iter().all(|&[quick, slow]| quick < 0.001 && slow < 0.02), "{missed:?}");
    }
}

#[test]
fn a_slow_model_has_answers_though_a_quick_one_overloads_the_servers() {
    let missed = missed(190.0, [1.2, 0.2]);
    assert!(missed.iter().all(|&[_, slow]| slow < 0.85), "{missed:?}");
}

#[test]
fn a_slow_model_defers_to_one_whose_queries_only_another_frontend_sees() {
    let fleet = &mut Fleet { are_apart: true, ..Fleet::new(6, 190.0, 1) };
    fleet.run([0.0, 0.5], 10);
    fleet.run([QUICK_SHARE, 0.0], 2);
    let [quick, slow] = fleet.run([QUICK_SHARE, 0.45], 50);
    assert!(quick < 0.001 && slow < 0.02, "{quick} {slow}");
}

#[test]
fn a_trickle_of_quick_queries_does_not_keep_background_jobs_from_ending() {
    for are_apart in [false, true] {
        let (takes_ms, slow_priority) = ([0.1, 100.0], Priority::BACKGROUND);
        let fleet = &mut Fleet { takes_ms, are_apart, slow_priority, ..Fleet::new(3, 100.0, 1) };
        fleet.run([0.0, 0.5], 10);
        let [quick, slow] = fleet.run([0.01, 0.3], 30);
        assert!(quick < 0.001 && slow < 0.01, "{are_apart}: {quick} {slow}");
    }
}

#[test]
fn the_copies_and_groups_of_quick_queries_do_not_hold_up_a_slow_batch() {
    for slow_priority in [Priority::LIVE, Priority::BACKGROUND] {
        let (takes_ms, deadlines) = ([0.1, 150.0], [DEADLINES[0], Duration::from_secs(5)]);
        let fleet = &mut Fleet { takes_ms, deadlines, slow_priority, ..Fleet::new(3, 150.0, 1) };
        fleet.models = [1, 2].map(|it| Arc::new(Multiply::new(it)));
        fleet.run([0.0, 0.5], 20);
        fleet.run([0.01, 0.0], 2);
        for _ in 0..24 {
            fleet.now = fleet.now + Duration::from_nanos(1);
            fleet.ask(1);
        }
        assert_eq!(fleet.run([0.01, 0.0], 6), [0.0, 0.0], "{slow_priority:?}");
    }
}

#[test]
fn quick_queries_that_often_come_together_do_not_keep_background_jobs_from_ending() {
    let (takes_ms, slow_priority) = ([1.5, 120.0], Priority::BACKGROUND);
    let deadlines = [DEADLINES[0], Duration::from_secs(3)];
    let fleet = &mut Fleet { takes_ms, deadlines, slow_priority, ..Fleet::new(3, 120.0, 1) };
    fleet.run([0.0, 0.5], 20);
    let [quick, slow] = fleet.run([0.15, 0.4], 30);
    assert!(quick < 0.001 && slow < 0.01, "{quick} {slow}");
}

#[test]
fn quick_queries_do_not_keep_background_jobs_of_seconds_from_ending() {
    let (takes_ms, slow_priority) = ([0.1, 2000.0], Priority::BACKGROUND);
    let deadlines = [DEADLINES[0], Duration::from_secs(15)];
    let fleet = &mut Fleet { takes_ms, deadlines, slow_priority, ..Fleet::new(3, 2000.0, 1) };
    fleet.run([0.0, 0.5], 60);
    assert_eq!(fleet.run([0.01, 0.2], 90), [0.0, 0.0], "they were stopped");
}

/// A quick model's spot checks go to servers with no job to stop, and otherwise stop the youngest. Three
/// jobs that come together can still leave one too little time.
#[test]
fn background_jobs_of_seconds_end_beside_quick_queries_whatever_the_seed() {
    let has_missed = |&seed: &u64| {
        let (takes_ms, slow_priority) = ([0.1, 2000.0], Priority::BACKGROUND);
        let deadlines = [DEADLINES[0], Duration::from_secs(15)];
        let fleet =
            &mut Fleet { takes_ms, deadlines, slow_priority, ..Fleet::new(3, 2000.0, seed) };
        fleet.run([0.0, 0.5], 60);
        fleet.run([0.01, 0.2], 90) != [0.0, 0.0]
    };
    let unlucky = Vec::from_iter((1..=24).filter(has_missed));
    assert!(unlucky.len() <= 3, "{unlucky:?}");
}

#[test]
fn a_deferred_query_still_stops_background_work() {
    let (takes_ms, slow_priority) = ([75.0, 2000.0], Priority::BACKGROUND);
    let deadlines = [600, 60_000].map(Duration::from_millis);
    let fleet = &mut Fleet { takes_ms, deadlines, slow_priority, ..Fleet::new(2, 2000.0, 1) };
    fleet.run([0.1, 0.0], 60);
    assert_eq!(fleet.run([0.03, 2.0], 60)[0], 0.0);
}

#[test]
fn two_frontends_do_not_take_the_last_two_lanes_at_once() {
    for seed in 1..=3 {
        let fleet = &mut Fleet { takes_ms: [0.1, 100.0], ..Fleet::new(3, 100.0, seed) };
        fleet.run([0.0, 0.5], 10);
        let [quick, slow] = fleet.run([0.01, 0.5], 300);
        assert!(quick < 0.0001 && slow < 0.03, "every lane was held: {quick} {slow}");
    }
}

#[test]
fn a_slow_model_defers_at_a_lower_priority_too() {
    let fleet = &mut Fleet { slow_priority: Priority::of_triton(2), ..Fleet::new(6, 190.0, 1) };
    fleet.run([0.0, 0.5], 10);
    fleet.run([QUICK_SHARE, 0.0], 2);
    let [quick, slow] = fleet.run([QUICK_SHARE, 0.45], 50);
    assert!(quick < 0.001 && slow < 0.02, "{quick} {slow}");
}

#[test]
fn a_patient_batch_gets_no_live_query_refused_on_devices_that_batch() {
    for (are_apart, deadline_ms) in [(false, 70), (true, 70), (false, 250)] {
        let deadlines = [Duration::from_millis(deadline_ms), Duration::from_secs(60)];
        let fleet = &mut Fleet {
            takes_ms: [28.0; 2],
            spread: 0.0,
            deadlines,
            are_apart,
            ..Fleet::new(2, 28.0, 1)
        };
        fleet.models[1] = fleet.models[0].clone();
        fleet.servers = vec![Server::with_batches(4), Server::with_batches(4)];
        fleet.run([0.6, 0.1], 20);
        for _ in 0..1024 {
            fleet.now = fleet.now + Duration::from_nanos(1);
            fleet.ask(1);
        }
        assert_eq!(fleet.run([0.6, 0.0], 15), [0.0, 0.0], "{are_apart}, {deadline_ms} ms");
    }
}
