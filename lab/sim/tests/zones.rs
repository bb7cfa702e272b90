//! Three zones: traffic stays in its own until that is too full, or dark.

use clap::Parser;
use tailcut_core::frontend::Policy;
use tailcut_sim::command::Assumptions;
use tailcut_sim::simulate;
use tailcut_workload::Summary;

/// 55% busy.
const WORKLOAD: &str = "seed = 1\nduration_s = 6\nwarmup_s = 2\ndeadline_ms = 60
    fleet = { servers = 15, spare = 0.0, frontends = 18, racks = 15, zones = 3 }
    service = { lanes = 10, median_ms = 32, sigma = 0.1 }
    [traffic]\nqps = [[0, 2550]]";

fn play(client: &str, more: &str) -> Summary {
    play_apart(1, client, more)
}

fn play_apart(round_trip_ms: u32, client: &str, more: &str) -> Summary {
    let text = format!("{WORKLOAD}\n{more}\n[network]\nzone_round_trip_ms = {round_trip_ms}");
    play_workload(&text, client, false)
}

fn play_workload(text: &str, client: &str, on_cores: bool) -> Summary {
    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        assumptions: Assumptions,
    }
    let flags = Flags::parse_from(["sim", "--client", client]);
    let mut settings = flags.assumptions.settings(Policy::Auto).unwrap();
    settings.on_cores = on_cores;
    let summary = simulate(&text.parse().unwrap(), &settings).summary;
    assert_eq!(summary.violations, 0);
    summary
}

#[test]
fn rows_stay_in_their_zone_while_all_is_well() {
    let Summary { cross_zone, missed, .. } = play("tailcut", "");
    assert!(cross_zone < 0.02 && missed < 0.0005, "{cross_zone}, {missed}");
}

/// There queries often wait for a lane, and the load swings widely.
#[test]
fn so_they_do_in_small_zones_of_one_core_servers() {
    let text = "seed = 1\nduration_s = 60\ndeadline_ms = 80
        fleet = { servers = 21, spare = 0.0, frontends = 3, racks = 21, zones = 3 }
        service = { lanes = 1, median_ms = 26, sigma = 0.1 }
        traffic = { qps = [[0, 444]] }";
    let Summary { cross_zone, missed, .. } = play_workload(text, "tailcut", true);
    assert!(cross_zone < 0.003 && missed < 0.0005, "{cross_zone}, {missed}");
}

#[test]
fn a_zone_with_more_queries_than_lanes_spills_what_it_must() {
    let Summary { cross_zone, missed, .. } = play("stock", "zone_weights = [4, 1, 1]");
    assert!((0.2..0.4).contains(&cross_zone) && missed < 0.001, "{cross_zone}, {missed}");
}

#[test]
fn it_also_spills_to_zones_that_take_most_of_a_querys_slack_to_reach() {
    let Summary { cross_zone, missed, .. } = play_apart(10, "stock", "zone_weights = [2, 1, 1]");
    assert!(cross_zone > 0.1 && missed < 0.001, "{cross_zone}, {missed}");
}

#[test]
fn a_dark_zone_costs_only_the_queries_that_it_had_and_none_when_it_returns() {
    let fault = "[[faults]]\nkind = 'pause'\ntarget = 'zone'\nat_s = 1\nfor_s = 2";
    let seconds = play("tailcut", fault).seconds;
    let missed = Vec::from_iter(seconds.iter().map(|it| it.offered - it.answered()));
    // It has 28 at a time.
    assert!(missed[1] < 50 && missed[3..].iter().sum::<u64>() == 0, "{missed:?}");
}
