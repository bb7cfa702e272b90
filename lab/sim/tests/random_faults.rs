//! Random fleets, traffic, faults and rollouts, with every response held to the promises.
//!
//! To replay one: `TAILCUT_SEED=17 cargo test -p tailcut-sim --test random_faults`.

use std::fmt::Write;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;
use tailcut_core::ParitySize;
use tailcut_core::frontend::Policy;
use tailcut_sim::{Report, Settings, simulate};
use tailcut_workload::{Client, Job, Workload};

const SCHEDULES: u64 = 400;
/// Faults and rollouts are over by 6 s, and by the last second the fleet must have recovered.
const DURATION_S: u64 = 11;

fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).unwrap()
}

fn scenario(seed: u64) -> (String, Settings) {
    let rng = &mut Pcg64Mcg::seed_from_u64(seed);
    let (servers, frontends) = (rng.random_range(1..=24), rng.random_range(1..=5));
    let (lanes, median_ms) = (pick(rng, &[1, 2, 10]), pick(rng, &[3.0, 20.0, 32.0, 40.0]));
    let capacity = f64::from(servers * lanes) * 1000.0 / median_ms;
    let [busy, calm] =
        [pick(rng, &[0.05, 0.6, 0.9, 2.0]), 0.3].map(|load| (load * capacity).min(2500.0));
    let mut text = format!(
        "seed = {seed}\nduration_s = {DURATION_S}\nwarmup_s = 0.2\ndeadline_ms = 60\n\
         fleet = {{ servers = {servers}, spare = 0.25, frontends = {frontends}, racks = {} }}\n\
         service = {{ lanes = {lanes}, median_ms = {median_ms:?}, sigma = 0.1 }}\n\
         [traffic]\nqps = [[0, {busy:.1}], [6, {busy:.1}], [6.1, {calm:.1}]]\nfrontend_zipf = {}\n\
         [[faults]]\nkind = 'stalls'\nshare = {}\nmedian_ms = {}\nsigma = 0.8\nfor_s = 6\n",
        rng.random_range(1..=servers.min(8)),
        rng.random_range(0..=2),
        pick(rng, &[0.01, 0.05, 0.3]),
        pick(rng, &[5, 100, 500]),
    );
    for _ in 0..rng.random_range(1..=8) {
        let kind = pick(rng, &["kill", "pause", "slow", "cut"]);
        let targets = ["server", "rack", "frontend"];
        let target = pick(rng, &targets[..if kind == "slow" { 2 } else { 3 }]);
        let count = pick(rng, &["1", "1", "1", "'all'"]);
        let (at_s, for_s) = (rng.random_range(0.0..3.0), rng.random_range(0.01..3.0));
        let more = match kind {
            "kill" => format!("wipe = {}", rng.random_bool(0.5)),
            "slow" => format!("factor = {}", pick(rng, &[1.3, 3.0, 10.0])),
            _ => String::new(),
        };
        let fault = format!("kind = '{kind}'\ntarget = '{target}'\ncount = {count}\n{more}");
        writeln!(text, "[[faults]]\n{fault}\nat_s = {at_s:.3}\nfor_s = {for_s:.3}").unwrap();
    }
    for to in 2..rng.random_range(2..=4) {
        writeln!(text, "[[rollouts]]\nat_s = {:.3}\nto = '{to}'", rng.random_range(0.0..2.0))
            .unwrap();
    }

    let group_size = pick(rng, &[2, 3, 4, 9]);
    let job = Job::Parity { size: 1.0, measured_cost: 1.0 };
    let size = |members| (ParitySize { members, time: 1.0, agreement: 0.9 }, job);
    let settings = Settings {
        policy: if rng.random_bool(0.5) { Policy::Auto } else { pick(rng, &Policy::ALL) },
        group_size,
        losses_covered: pick(rng, &[1, 1, group_size]),
        agreement: 0.9,
        sizes: (1..=group_size).map(size).collect(),
        round_trip: Duration::from_micros(pick(rng, &[0, 200, 2300])),
        jitter: Duration::from_micros(pick(rng, &[0, 50, 500])),
        abortable: rng.random_bool(0.2),
        repeat_images: true,
        poison: None,
        client: Client::Stock,
    };
    (text, settings)
}

fn play(seed: u64, client: Client) -> Report {
    let (text, settings) = scenario(seed);
    simulate(&text.parse().unwrap(), &Settings { client, ..settings })
}

fn complaint(report: &Report) -> Option<String> {
    let last = report.summary.seconds.last().unwrap();
    if report.summary.violations > 0 {
        Some(report.violation_examples.join("\n"))
    } else if last.offered >= 200 && last.missed() > 0.1 {
        Some(format!("it never recovered: the last second was {last:?}"))
    } else {
        None
    }
}

#[test]
fn the_promises_hold_and_the_fleet_recovers() {
    check_every_schedule(Client::Stock);
}

#[test]
fn the_promises_hold_across_frontends() {
    check_every_schedule(Client::Tailcut);
}

#[test]
fn the_promises_hold_when_every_input_is_new() {
    (2 * SCHEDULES..2 * SCHEDULES + 100).into_par_iter().for_each(|seed| {
        let (text, settings) = scenario(seed);
        let settings = Settings { repeat_images: false, ..settings };
        assert_eq!(complaint(&simulate(&text.parse().unwrap(), &settings)), None, "seed {seed}");
    });
}

fn check_every_schedule(client: Client) {
    let replay = std::env::var("TAILCUT_SEED").ok().map(|seed| seed.parse().unwrap());
    let seeds = replay.map_or(0..SCHEDULES, |seed| seed..seed + 1);
    let failure = |seed| {
        let panicked = |_| Some("it panicked".to_owned());
        let why =
            std::panic::catch_unwind(|| complaint(&play(seed, client))).unwrap_or_else(panicked)?;
        let (text, settings) = scenario(seed);
        let settings = Settings { client, ..settings };
        Some(format!("replay with TAILCUT_SEED={seed}: {why}\n{settings:?}\n{text}"))
    };
    let failures: Vec<String> = seeds.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_poison_input_reaches_few_servers_and_no_other_is_blamed() {
    (SCHEDULES..SCHEDULES + 60).into_par_iter().for_each(|seed| {
        let (text, settings) = scenario(seed);
        // About one query in 200.
        let settings = Settings { poison: Some(20), ..settings };
        let mut workload: Workload = text.parse().unwrap();
        assert_eq!(complaint(&simulate(&workload, &settings)), None, "seed {seed}");

        // A frontend that is restarted may have forgotten, and a server that is cut off does not count.
        workload.faults.clear();
        workload.rollouts.clear();
        let reached = simulate(&workload, &settings).poisoned_servers;
        assert!(reached <= (2 * workload.fleet.frontends).min(7), "seed {seed}: {reached}");
    });
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for client in [Client::Stock, Client::Tailcut] {
        (0..8).into_par_iter().for_each(|seed| assert_eq!(play(seed, client), play(seed, client)));
    }
}
