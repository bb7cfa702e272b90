//! Small fleets whose servers compute on their own cores, and have few to spare.

use clap::Parser;
use tailcut_core::frontend::Policy;
use tailcut_sim::command::Assumptions;
use tailcut_sim::{Report, simulate};

/// Twelve lanes, which answer 775 queries a second with a model of 15 ms.
const ZONES: &str = "fleet = { servers = 6, spare = 0.0, frontends = 6, racks = 6, zones = 3 }
    network = { round_trip_ms = 2 }";

/// The mean of some figures over eight seeds.
fn play<const N: usize>(workload: &str, figures: fn(&Report) -> [f64; N]) -> [f64; N] {
    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        assumptions: Assumptions,
    }
    let mut settings = Flags::parse_from(["sim"]).assumptions.settings(Policy::Auto).unwrap();
    settings.on_cores = true;
    let runs = [1, 2, 3, 4, 5, 6, 7, 8].map(|seed| {
        let text = format!("seed = {seed}\ndeadline_ms = 60\n{workload}");
        let report = simulate(&text.parse().unwrap(), &settings);
        assert_eq!(report.summary.violations, 0);
        figures(&report)
    });
    std::array::from_fn(|at| runs.iter().map(|it| it[at]).sum::<f64>() / runs.len() as f64)
}

#[test]
fn a_slow_server_that_answers_queries_is_not_also_probed() {
    let workload = "duration_s = 10
        fleet = { servers = 5, spare = 0.0, frontends = 2, racks = 5 }
        service = { lanes = 1, median_ms = 15, sigma = 0.1, fixed_share = 0.1 }
        traffic = { qps = [[0, 230]] }
        faults = [{ kind = 'slow', target = 'server', count = 2, at_s = 0, factor = 1.6 }]";
    let [work] = play(workload, |it| [it.summary.work]);
    assert!(work < 1.07, "{work}");
}

#[test]
fn new_frontends_do_not_copy_their_first_queries_onto_busy_servers() {
    let workload = format!(
        "duration_s = 1\nwarmup_s = 0\n{ZONES}
        service = {{ lanes = 2, median_ms = 15, sigma = 0.25, fixed_share = 0.1 }}
        traffic = {{ qps = [[0, 620]] }}"
    );
    let [jobs, missed] = play(&workload, |it| [it.jobs, it.summary.missed]);
    assert!(jobs < 1.2 && missed < 0.005, "{jobs}, {missed}");
}

#[test]
fn a_surge_is_shed_from_its_first_second_and_soon_stays_in_its_zones() {
    let workload = format!(
        "duration_s = 2\n{ZONES}
        service = {{ lanes = 2, median_ms = 15, sigma = 0.25, fixed_share = 0.1 }}
        traffic = {{ qps = [[0, 540], [0.01, 540], [0.01, 3000]] }}"
    );
    let [exact, crossed] =
        play(&workload, |it| [it.summary.counts.exact as f64, it.summary.cross_zone]);
    assert!(exact > 0.93 * 2.0 * 775.0 && crossed < 0.5, "{exact}, {crossed}");
}

#[test]
fn a_quick_model_leaves_a_full_zone_long_before_its_deadline() {
    let workload = format!(
        "duration_s = 3\nwarmup_s = 2\n{ZONES}
        service = {{ lanes = 2, median_ms = 5, sigma = 0.25, fixed_share = 0.1 }}
        traffic = {{ qps = [[0, 2000]] }}"
    );
    let [slowest, crossed] =
        play(&workload, |it| [it.summary.p999_ms.unwrap(), it.summary.cross_zone]);
    assert!(slowest < 32.0 && crossed < 0.02, "{slowest}, {crossed}");
}

#[test]
fn smaller_jobs_make_up_for_a_restarting_server_though_the_rest_are_saturated() {
    let workload = format!(
        "duration_s = 4\nwarmup_s = 2\n{ZONES}
        service = {{ lanes = 2, median_ms = 5, sigma = 0.25, fixed_share = 0.1 }}
        traffic = {{ qps = [[0, 1930]] }}
        faults = [{{ kind = 'kill', target = 'server', at_s = 0, for_s = 3 }}]"
    );
    let [missed] = play(&workload, |it| [it.summary.missed]);
    assert!(missed < 0.001, "{missed}");
}

#[test]
fn a_flooded_zone_uses_the_others_free_lanes_as_soon_as_they_have_any() {
    let workload = format!(
        "duration_s = 4\nwarmup_s = 1\n{ZONES}
        service = {{ lanes = 2, median_ms = 15, sigma = 0.25, fixed_share = 0.1 }}
        traffic = {{ qps = [[0, 2500], [2, 2500], [2, 500]], zone_weights = [4, 1, 1] }}"
    );
    let [missed] = play(&workload, |it| {
        [it.summary.seconds[2..].iter().map(|it| (it.offered - it.answered()) as f64).sum()]
    });
    assert!(missed < 14.0, "{missed}");
}
