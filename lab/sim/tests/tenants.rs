//! Tenants with no shares, on five one-core servers that can answer 276 queries a second.

use clap::Parser;
use tailcut_core::frontend::Policy;
use tailcut_sim::command::Assumptions;
use tailcut_sim::{Settings, simulate};
use tailcut_workload::Summary;

const FULL_RATE: f64 = 276.0;
const SECONDS: f64 = 20.0;

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    assumptions: Assumptions,
}

/// Each tenant has its share of the full rate, and its deadline in milliseconds.
fn play(tenants: &[(f64, u32)]) -> Summary {
    let mut text = format!(
        "duration_s = {SECONDS}\nwarmup_s = 2\ndeadline_ms = 60
        fleet = {{ servers = 5, spare = 0.0, frontends = 2, racks = 5 }}
        service = {{ lanes = 1, median_ms = 18, sigma = 0.1 }}
        [traffic]\nqps = [[0, {FULL_RATE}]]"
    );
    for (name, (share, deadline_ms)) in tenants.iter().enumerate() {
        text += &format!(
            "\n[[traffic.streams]]\nname = '{name}'\ntenant = '{name}'
            share = {share}\ndeadline_ms = {deadline_ms}"
        );
    }
    let settings = Flags::parse_from(["sim"]).assumptions.settings(Policy::Resend).unwrap();
    let summary =
        simulate(&text.parse().unwrap(), &Settings { on_cores: true, ..settings }).summary;
    assert_eq!(summary.violations, 0);
    summary
}

fn lanes_used(exact: u64) -> f64 {
    exact as f64 / SECONDS / FULL_RATE
}

#[test]
fn a_small_tenant_beside_a_flood_is_answered_and_the_servers_stay_busy() {
    for tenants in
        [[(0.167, 60), (1.33, 60)], [(0.167, 60), (5.0, 2000)], [(0.167, 2000), (5.0, 60)]]
    {
        let summary = play(&tenants);
        let (missed, used) = (summary.streams["0"].missed, lanes_used(summary.counts.exact));
        assert!(missed <= 0.001 && used > 0.93, "{tenants:?}: missed {missed}, used {used}");
    }
}

#[test]
fn two_floods_get_about_equal_time() {
    for stream in play(&[(0.9, 60), (3.0, 60)]).streams.values() {
        assert!(lanes_used(stream.counts.exact) > 0.42, "{:?}", stream.counts);
    }
}

#[test]
fn with_room_for_all_neither_equal_tenants_nor_a_patient_one_cost_the_others() {
    for tenants in [&[(0.075, 60); 10][..], &[(0.7, 60), (0.25, 10_000)]] {
        let missed = play(tenants).missed;
        assert!(missed < 0.002, "{tenants:?}: missed {missed}");
    }
}
