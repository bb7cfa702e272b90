//! One frontend sends 430 photos a second to five one-core servers that could answer 620.

use clap::Parser;
use tailcut_core::frontend::Policy;
use tailcut_sim::command::Assumptions;
use tailcut_sim::{Settings, simulate};
use tailcut_workload::Summary;

/// What those photos take, at 200 kB each.
const MBIT: f64 = 731.0;

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    assumptions: Assumptions,
}

fn play(trouble: &str, stolen: &str) -> Summary {
    let text = format!(
        "duration_s = 10\nwarmup_s = 2\ndeadline_ms = 60
        fleet = {{ servers = 5, spare = 0.0, frontends = 1, racks = 5 }}
        service = {{ lanes = 1, median_ms = 8, sigma = 0.1, fixed_share = 0.1 }}
        traffic = {{ qps = [[0, 430]] }}\n{trouble}"
    );
    let flags = Flags::parse_from(["sim", "--stolen", stolen]);
    let mut settings = flags.assumptions.settings(Policy::Auto).unwrap();
    (settings.machines.row_bytes, settings.machines.parity_bytes) = (200_000, Vec::new());
    let summary =
        simulate(&text.parse().unwrap(), &Settings { on_cores: true, ..settings }).summary;
    assert_eq!(summary.violations, 0);
    summary
}

fn capped_at(load: f64) -> Summary {
    let mbit = MBIT / load;
    play(
        &format!("faults = [{{ kind = 'link', target = 'frontend', at_s = 0, mbit = {mbit} }}]"),
        "0",
    )
}

fn share_for_network(summary: &Summary) -> f64 {
    summary.counts.per_query(*summary.missed_by.get("network").unwrap_or(&0) as f64)
}

#[test]
fn a_link_that_is_four_fifths_full_costs_few_queries() {
    let missed = capped_at(0.8).missed;
    assert!(missed < 0.01, "{missed}");
}

#[test]
fn a_link_that_is_suddenly_too_slow_carries_nearly_all_it_can_and_is_named() {
    let summary = capped_at(1.9);
    // It cannot carry 47%.
    assert!(summary.missed < 0.53 && summary.seconds[0].missed() < 0.6, "{:?}", summary.seconds);
    assert!(share_for_network(&summary) > 0.95 * summary.missed, "{:?}", summary.missed_by);
}

#[test]
fn jitter_stalls_and_stolen_cpu_do_not_pass_for_a_full_link() {
    let stalls = "faults = [{ kind = 'stalls', share = 0.1, median_ms = 100, sigma = 0.8 }]";
    let jitter = "network = { round_trip_ms = 4, jitter_ms = 3 }";
    for (trouble, stolen) in [(jitter, "0"), (stalls, "0"), ("", "0.3")] {
        let summary = play(trouble, stolen);
        assert!(share_for_network(&summary) == 0.0, "{trouble}: {:?}", summary.missed_by);
    }
}
