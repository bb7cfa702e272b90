//! A quick model and a slow one on the same few lanes.

use clap::Parser;
use rayon::prelude::*;
use tailcut_core::frontend::Policy;
use tailcut_sim::command::Assumptions;
use tailcut_sim::{Sender, Settings, simulate};

const SLOW_MS: f64 = 100.0;
const SEEDS: u64 = 8;

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    assumptions: Assumptions,
}

/// The shares that each model misses. The slow one needs 30% of the lanes, and has ten times its length.
fn missed((servers, lanes): (u32, u32), quick_ms: f64, quick_rate: u32) -> [f64; 2] {
    let slow_rate = 0.3 * f64::from(servers * lanes) * 1000.0 / SLOW_MS;
    let play = |seed| {
        let text = format!(
            "seed = {seed}\nduration_s = 30\nwarmup_s = 10\ndeadline_ms = 60
            fleet = {{ servers = {servers}, spare = 0.0, frontends = 1, racks = {servers} }}
            service = {{ lanes = {lanes}, median_ms = {quick_ms:?}, sigma = 0.2 }}
            [traffic]\nqps = [[0, 1]]
            [[traffic.streams]]\nname = 'quick'\nshare = {quick_rate}
            [[traffic.streams]]\nname = 'slow'\nshare = {slow_rate}\ndeadline_ms = 1000"
        );
        let slow = Sender { own_model: Some(SLOW_MS / quick_ms), ..Sender::default() };
        let settings = Flags::parse_from(["sim"]).assumptions.settings(Policy::Auto).unwrap();
        let settings =
            Settings { on_cores: true, senders: vec![Sender::default(), slow], ..settings };
        let summary = simulate(&text.parse().unwrap(), &settings).summary;
        assert_eq!(summary.violations, 0);
        ["quick", "slow"].map(|it| summary.streams[it].missed)
    };
    let runs: Vec<_> = (0..SEEDS).into_par_iter().map(play).collect();
    [0, 1].map(|model| runs.iter().map(|it| it[model]).sum::<f64>() / SEEDS as f64)
}

fn assert_both_are_answered(fleets: &[(u32, u32)]) {
    let loads = [(0.04, 300), (0.3, 400), (1.0, 200), (3.0, 100)];
    let cases = fleets.iter().flat_map(|&fleet| loads.map(|load| (fleet, load)));
    let runs = cases.map(|(fleet, (ms, rate))| (fleet, ms, missed(fleet, ms, rate)));
    let bad = Vec::from_iter(runs.filter(|(.., [quick, slow])| *quick > 0.001 || *slow > 0.01));
    assert!(bad.is_empty(), "too many missed: {bad:.4?}");
}

#[test]
fn a_quick_model_that_needs_little_of_the_lanes_leaves_a_slow_one_its_answers() {
    assert_both_are_answered(&[(1, 2), (1, 3), (6, 1)]);
}

#[test]
#[should_panic(expected = "too many missed")]
fn known_issue_a_slow_model_is_answered_beside_a_quick_one_on_two_servers_of_one_lane() {
    assert_both_are_answered(&[(2, 1)]);
}
