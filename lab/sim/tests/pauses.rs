//! No query is refused while its servers are paused, if they wake in time for it.

use clap::Parser;
use rayon::prelude::*;
use tailcut_core::frontend::Policy;
use tailcut_sim::command::Assumptions;
use tailcut_sim::{Settings, simulate};

const WAKE_AT_S: usize = 15;

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    assumptions: Assumptions,
}

/// The misses among the queries that came from so many seconds before every server woke.
fn missed(seed: u64, pause_s: usize, deadline_ms: u32, judged_s: usize) -> u64 {
    let text = format!(
        "seed = {seed}\nduration_s = 20\nwarmup_s = 1\ndeadline_ms = {deadline_ms}
        fleet = {{ servers = {}, spare = 0.25, frontends = {}, racks = 3 }}
        service = {{ lanes = 4, median_ms = 10, sigma = 0.1 }}
        traffic = {{ qps = [[0, 100]] }}
        [[faults]]\nkind = 'pause'\ntarget = 'server'\ncount = 'all'\nat_s = {}\nfor_s = {pause_s}",
        [3, 6, 20][seed as usize % 3],
        1 + seed % 2,
        WAKE_AT_S - pause_s,
    );
    let policy =
        [Policy::Auto, Policy::Resend, Policy::Plain, Policy::Coded][seed as usize / 6 % 4];
    let settings = Flags::parse_from(["sim"]).assumptions.settings(policy).unwrap();
    let summary =
        simulate(&text.parse().unwrap(), &Settings { on_cores: true, ..settings }).summary;
    assert_eq!(summary.violations, 0);
    summary.seconds[WAKE_AT_S - judged_s..].iter().map(|it| it.offered - it.answered()).sum()
}

fn assert_none_missed(cases: &[(usize, u32, usize)]) {
    let runs =
        cases.par_iter().flat_map(|&case| (0..24).into_par_iter().map(move |seed| (case, seed)));
    let runs = runs.map(|(case, seed)| (case, seed, missed(seed, case.0, case.1, case.2)));
    assert_eq!(runs.filter(|it| it.2 > 0).collect::<Vec<_>>(), []);
}

#[test]
fn a_query_is_answered_if_its_servers_wake_a_second_before_its_deadline() {
    assert_none_missed(&[(1, 2000, 1), (3, 4000, 3), (6, 2000, 1), (6, 4000, 3), (12, 7000, 6)]);
}

#[test]
fn hasty_queries_are_answered_as_soon_as_the_servers_wake() {
    assert_none_missed(&[(1, 60, 0)]);
}
