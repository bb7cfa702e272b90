//! Random canaries beside two deadlines, with every code and size of group.
//!
//! Each version's patient queries then yield to the other's hasty ones. So jobs are stopped, turned away
//! and sent to the same server again, and smaller jobs follow them there.

use std::fmt::Write;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;
use tailcut_core::ParitySize;
use tailcut_core::frontend::Policy;
use tailcut_sim::{Report, Settings, simulate};
use tailcut_workload::{Client, Job};

const LARGEST_GROUP: usize = 9;
const SEEDS_FOR_EACH: u64 = 8;

/// Each k, with a code that covers one loss and one that covers all.
fn codes() -> Vec<(usize, usize, u64)> {
    let codes = (2..=LARGEST_GROUP).flat_map(|k| [(k, 1), (k, k)]).zip(0..);
    let seeds = |number| number * SEEDS_FOR_EACH..(number + 1) * SEEDS_FOR_EACH;
    codes.flat_map(|((k, losses), at)| seeds(at).map(move |seed| (k, losses, seed))).collect()
}

/// The patient queries are allowed so many `inferences`.
fn play((k, losses_covered, seed): (usize, usize, u64), inferences: [f64; 2]) -> Report {
    let rng = &mut Pcg64Mcg::seed_from_u64(seed);
    let (servers, lanes) = (rng.random_range(2..=6), rng.random_range(1..=2));
    let median_ms = rng.random_range(15.0..40.0);
    let qps = rng.random_range(0.5..0.9) * f64::from(servers * lanes) * 1000.0 / median_ms;
    let [hasty, patient] =
        [1.7..2.1, inferences[0]..inferences[1]].map(|it| rng.random_range(it) * median_ms);
    let mut text = format!(
        "seed = {seed}\nduration_s = 16\nwarmup_s = 2\ndeadline_ms = {hasty:.0}
        fleet = {{ servers = {servers}, spare = 0.0, frontends = {}, racks = {servers} }}
        service = {{ lanes = {lanes}, median_ms = {median_ms}, sigma = 0.1, fixed_share = 0.0 }}
        faults = [{{ kind = 'stalls', share = 0.05, median_ms = {}, sigma = 0.5 }}]
        [traffic]\nqps = [[0, {qps}]]
        streams = [
            {{ name = 'hasty', share = 0.5 }},
            {{ name = 'patient', share = 0.5, deadline_ms = {patient:.0} }},
        ]\n",
        rng.random_range(1..=2),
        [10, 30].choose(rng).unwrap(),
    );
    for turn in 0..4 {
        writeln!(text, "[[rollouts]]\nat_s = {}\nto = '{}'", 4 * turn, turn + 2).unwrap();
    }
    let size = |members| {
        let time = 0.2 + 0.5 * members as f32 / k as f32;
        let job = Job::Parity { size: 1.0, measured_cost: time.into() };
        (ParitySize { members, time, agreement: 0.9 }, job)
    };
    let settings = Settings {
        policy: if seed % 4 == 3 { Policy::Coded } else { Policy::Auto },
        client: if seed % 8 < 6 { Client::Stock } else { Client::Tailcut },
        group_size: k,
        losses_covered,
        agreement: 0.9,
        sizes: (1..=k).map(size).collect(),
        round_trip: Duration::from_micros(*[100, 2000].choose(rng).unwrap()),
        jitter: Duration::from_micros(100),
        most_rebuilt: *[0.05, 1.0].choose(rng).unwrap(),
        abortable: false,
        on_cores: true,
        repeat_images: false,
        poison: None,
        canary: Some(rng.random_range(0.1..0.6)),
        senders: Vec::new(),
        machines: Default::default(),
    };
    let report = simulate(&text.parse().unwrap(), &settings);
    assert_eq!(report.violation_examples, [""; 0], "seed {seed}, {settings:?}\n{text}");
    report
}

#[test]
fn no_output_of_the_parity_model_passes_for_the_models() {
    let rebuilt = |code| play(code, [4.0, 6.0]).summary.counts.reconstructed;
    assert!(codes().into_par_iter().map(rebuilt).sum::<u64>() > 1000, "too few had a smaller job");
}

#[test]
fn a_query_with_time_to_run_again_is_not_rebuilt() {
    codes().into_par_iter().for_each(|code| {
        let left = play(code, [300.0, 400.0]).most_left_when_rebuilt;
        assert!(left < Duration::from_secs(1), "{code:?} was rebuilt with {left:?} left");
    });
}
