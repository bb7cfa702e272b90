//! Random fleets, traffic, faults and rollouts, with every response held to the promises.
//!
//! To replay one: `TAILCUT_SEED=17 cargo test -p tailcut-sim --test random_faults`.

use std::fmt::Write;
use std::ops::Range;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;
use tailcut_core::ParitySize;
use tailcut_core::frontend::Policy;
use tailcut_sim::{Harm, Poison, Report, Settings, simulate};
use tailcut_workload::{Client, Job, Workload};

const SCHEDULES: u64 = 400;
/// From this seed on, servers are CPUs, slow down as they fill, or run batches.
const FIRST_WITH_OTHER_HARDWARE: u64 = 1000;
const OTHER_HARDWARE: [&str; 3] =
    ["fixed_share = 0.1", "fixed_share = 0.1, crowding = 0.5", "fixed_share = 0.5, batches = true"];
/// Faults and rollouts are over by 6 s, and by the last second the fleet must have recovered.
const DURATION_S: u64 = 11;

fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).unwrap()
}

fn scenario(seed: u64) -> (String, Settings) {
    let rng = &mut Pcg64Mcg::seed_from_u64(seed);
    let (servers, frontends) = (rng.random_range(1..=24), rng.random_range(1..=5));
    let (lanes, median_ms) = (pick(rng, &[1, 2, 10]), pick(rng, &[3.0, 20.0, 32.0, 40.0]));
    let hardware = seed
        .checked_sub(FIRST_WITH_OTHER_HARDWARE)
        .map_or("fixed_share = 1.0", |it| OTHER_HARDWARE[it as usize % 3]);
    let capacity = f64::from(servers * lanes) * 1000.0 / median_ms;
    let [busy, calm] =
        [pick(rng, &[0.05, 0.6, 0.9, 2.0]), 0.3].map(|load| (load * capacity).min(2500.0));
    let mut text = format!(
        "seed = {seed}\nduration_s = {DURATION_S}\nwarmup_s = 0.2\ndeadline_ms = 60\n\
         fleet = {{ servers = {servers}, spare = 0.25, frontends = {frontends}, racks = {} }}\n\
         service = {{ lanes = {lanes}, median_ms = {median_ms:?}, sigma = 0.1, {hardware} }}\n\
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
    let size = |members| {
        let job = Job::Parity { size: members as f64 / group_size as f64, measured_cost: 1.0 };
        (ParitySize { members, time: 1.0, agreement: 0.9 }, job)
    };
    let settings = Settings {
        policy: if rng.random_bool(0.5) { Policy::Auto } else { pick(rng, &Policy::ALL) },
        group_size,
        losses_covered: pick(rng, &[1, 1, group_size]),
        agreement: 0.9,
        sizes: (1..=group_size).map(size).collect(),
        round_trip: Duration::from_micros(pick(rng, &[0, 200, 2300])),
        jitter: Duration::from_micros(pick(rng, &[0, 50, 500])),
        abortable: rng.random_bool(0.2),
        on_cores: false,
        repeat_images: false,
        most_rebuilt: if seed.is_multiple_of(3) { 1.0 } else { 0.05 },
        poison: None,
        canary: None,
        senders: Vec::new(),
        machines: Default::default(),
        client: Client::Stock,
    };
    (text, settings)
}

fn play(seed: u64, client: Client) -> Report {
    let (text, settings) = scenario(seed);
    simulate(&text.parse().unwrap(), &Settings { client, ..settings })
}

fn complaint(text: &str, settings: &Settings) -> Option<String> {
    let mut workload: Workload = text.parse().unwrap();
    let report = simulate(&workload, settings);
    if report.summary.violations > 0 {
        return Some(report.violation_examples.join("\n"));
    }
    let last = report.summary.seconds.last().unwrap();
    if last.missed() <= 0.1 {
        return None;
    } else if last.offered >= 200 && workload.service.crowding == 0.0 {
        return Some(format!("it never recovered: the last second was {last:?}"));
    }
    // A small or crowded fleet can miss that much with no faults at all. So it plays on until it has
    // had enough queries to tell, and is held to what it would have missed of them with none.
    workload.duration_s += 400.0 / workload.traffic.qps.last().unwrap().1;
    let faulty = simulate(&workload, settings);
    workload.faults.clear();
    let [(missed, offered), (calm, _)] = [faulty, simulate(&workload, settings)].map(|report| {
        let last = report.summary.seconds.iter().skip(DURATION_S as usize - 1);
        last.fold((0, 0), |sum, it| (sum.0 + it.refused + it.late + it.broken, sum.1 + it.offered))
    });
    (missed > calm + offered / 10).then(|| {
        format!("it never recovered: it missed {missed} of the last {offered}, and {calm} with no faults")
    })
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
fn the_promises_hold_when_inputs_repeat() {
    (0..SCHEDULES).into_par_iter().for_each(|seed| {
        let (text, settings) = scenario(seed);
        for client in [Client::Stock, Client::Tailcut] {
            let settings = Settings { repeat_images: true, client, ..settings.clone() };
            assert_eq!(complaint(&text, &settings), None, "seed {seed}, {client:?}");
        }
    });
}

fn check_every_schedule(client: Client) {
    let replay = std::env::var("TAILCUT_SEED").ok().map(|seed| seed.parse().unwrap());
    let others = FIRST_WITH_OTHER_HARDWARE..FIRST_WITH_OTHER_HARDWARE + SCHEDULES * 3 / 4;
    let seeds = replay.map_or_else(|| (0..SCHEDULES).chain(others).collect(), |seed| vec![seed]);
    let failure = |seed| {
        let panicked = |_| Some("it panicked".to_owned());
        let (text, settings) = scenario(seed);
        let settings = Settings { client, ..settings };
        let why =
            std::panic::catch_unwind(|| complaint(&text, &settings)).unwrap_or_else(panicked)?;
        Some(format!("replay with TAILCUT_SEED={seed}: {why}\n{settings:?}\n{text}"))
    };
    let failures: Vec<String> = seeds.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn the_promises_hold_while_poison_is_sent() {
    (SCHEDULES..SCHEDULES + 60).into_par_iter().for_each(|seed| {
        let (text, settings) = scenario(seed);
        for harm in [Harm::CrashesBackend, Harm::CrashesSampledBackend] {
            let poison = Some(Poison { harm, every: Duration::from_secs(1) });
            assert_eq!(
                complaint(&text, &Settings { poison, ..settings.clone() }),
                None,
                "seed {seed}"
            );
        }
    });
}

#[test]
fn the_promises_hold_on_servers_that_stop_jobs_and_report_every_change() {
    let others = FIRST_WITH_OTHER_HARDWARE..FIRST_WITH_OTHER_HARDWARE + SCHEDULES / 2;
    others.into_par_iter().for_each(|seed| {
        let (text, settings) = scenario(seed);
        let client = if seed.is_multiple_of(2) { Client::Stock } else { Client::Tailcut };
        let settings = Settings { on_cores: true, client, ..settings };
        assert_eq!(complaint(&text, &settings), None, "seed {seed}");
    });
}

#[test]
fn the_promises_hold_when_lanes_share_jobs() {
    (FIRST_WITH_OTHER_HARDWARE..FIRST_WITH_OTHER_HARDWARE + 40).into_par_iter().for_each(|seed| {
        let (text, settings) = scenario(seed);
        let text = text.replace("sigma = 0.1,", "sigma = 0.1, serial_share = 0.1,");
        assert_eq!(complaint(&text, &Settings { on_cores: true, ..settings }), None, "seed {seed}");
    });
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for client in [Client::Stock, Client::Tailcut] {
        (0..8).into_par_iter().for_each(|seed| assert_eq!(play(seed, client), play(seed, client)));
    }
}

/// In both schedules the load rises sixfold at 6 s, on servers that slow as they fill.
fn assert_no_worse_than_plain(schedule: u64, policy: Policy, seconds: Range<usize>) {
    let (text, settings) = scenario(schedule);
    let [missed, plain] = [policy, Policy::Plain].map(|policy| {
        let shares = (schedule..schedule + 16).into_par_iter().map(|seed| {
            let duration_s = seconds.end as f64 + 1.0;
            let workload = Workload { seed, duration_s, ..text.parse().unwrap() };
            let settings = Settings { policy, client: Client::Tailcut, ..settings.clone() };
            let summary = simulate(&workload, &settings).summary;
            summary.seconds[seconds.clone()].iter().map(|it| it.missed()).sum::<f64>()
        });
        shares.sum::<f64>() / (16 * seconds.len()) as f64
    });
    assert!(missed < plain + 0.01, "redundancy did harm: {missed:.3} against {plain:.3}");
}

#[test]
fn copies_cost_nothing_as_the_load_rises_on_servers_that_slow_as_they_fill() {
    assert_no_worse_than_plain(7_700_675, Policy::Hedge, 7..17);
}

#[test]
fn auto_costs_nothing_long_after_the_load_has_risen_on_servers_that_slow_as_they_fill() {
    assert_no_worse_than_plain(7_700_675, Policy::Auto, 17..27);
}

#[test]
fn parity_costs_nothing_on_a_fleet_of_three_lanes() {
    assert_no_worse_than_plain(7_601_588, Policy::Coded, 7..17);
}
