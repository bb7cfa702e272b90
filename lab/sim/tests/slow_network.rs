//! A tenth of Kestrel with its servers 6 ms away, where every report of load is old.

use clap::Parser;
use tailcut_core::frontend::Policy;
use tailcut_sim::command::Assumptions;
use tailcut_sim::{Report, simulate};
use tailcut_workload::Workload;

const WORKLOAD: &str = "seed = 1\nduration_s = 5\nwarmup_s = 2\ndeadline_ms = 60
    fleet = { servers = 60, spare = 0.25, frontends = 20, racks = 15 }
    service = { lanes = 10, median_ms = 32, sigma = 0.1 }
    traffic = { qps = [[0, 12000]] }";

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    assumptions: Assumptions,
}

fn missed(more: &str, flags: &[&str]) -> f64 {
    let workload = WORKLOAD
        .replace("servers = 60", "servers = 15")
        .replace("frontends = 20", "frontends = 5")
        .replace("12000", "3000");
    let settings = Flags::parse_from(flags).assumptions.settings(Policy::Auto).unwrap();
    simulate(&format!("{workload}\n{more}").parse().unwrap(), &settings).summary.missed
}

#[test]
fn a_network_with_room_for_the_queries_alone_is_not_swamped_by_their_cover() {
    // Its false alarms and re-sends once kept it full, and all were missed.
    let missed =
        missed("network = { round_trip_ms = 2, jitter_ms = 1, packet_us = 400 }", &["sim"]);
    assert!(missed < 0.2, "{missed}");
}

#[test]
fn a_reconstruction_is_not_held_until_it_is_too_late_for_a_far_proxy() {
    let stalls = "faults = [{ kind = 'stalls', share = 0.02, median_ms = 100, sigma = 0.1 }]
        network = { round_trip_ms = 5 }";
    let missed = missed(stalls, &["sim", "--client", "tailcut"]);
    assert!(missed < 0.002, "{missed}");
}

#[test]
fn a_slow_rack_among_stuttering_ones_is_left_and_pauses_buy_no_heartbeats() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/noisy.toml");
    let (workload, _) = Workload::load_with(file, &["duration_s=6".into()]).unwrap();
    let play = |round_trip_ms| {
        let flags = Flags::parse_from(["sim", "--round-trip-ms", round_trip_ms]);
        simulate(&workload, &flags.assumptions.settings(Policy::Auto).unwrap())
    };
    // With the rack in use it is over 2%. With alarms that cost nothing there are four heartbeats.
    let (missed, heartbeats) = (play("4").summary.missed, play("0.2").health_messages);
    assert!(missed < 0.007 && heartbeats < 1.0, "{missed}, {heartbeats}");
}

#[test]
fn frontends_do_not_all_choose_the_server_that_looked_emptiest() {
    let flags = Flags::parse_from(["sim", "--round-trip-ms", "4"]);
    let settings = flags.assumptions.settings(Policy::Auto).unwrap();
    let Report { summary, jobs, .. } = simulate(&WORKLOAD.parse().unwrap(), &settings);
    let turned_away = jobs - summary.work;
    // Eight seeds give 0.033 to 0.039, and over 0.22 if frontends go by the reports alone.
    assert!(turned_away < 0.045, "{turned_away} jobs for each query");
}

/// Servers of four cores that are 7 ms from their frontends.
fn play_on_far_cores(job_ms: u32, more: &str) -> Report {
    let text = format!(
        "seed = 1\nduration_s = 8\nwarmup_s = 3\ndeadline_ms = 62
        service = {{ lanes = 4, median_ms = {job_ms}, sigma = 0.1 }}
        network = {{ round_trip_ms = 7 }}\n{more}"
    );
    let mut settings = Flags::parse_from(["sim"]).assumptions.settings(Policy::Resend).unwrap();
    settings.on_cores = true;
    let report = simulate(&text.parse().unwrap(), &settings);
    assert_eq!(report.summary.violations, 0);
    report
}

const FOUR_SERVERS: &str = "fleet = { servers = 4, spare = 0.0, frontends = 6, racks = 4 }";

#[test]
fn far_cores_that_are_four_fifths_busy_answer_nearly_every_query_exactly() {
    let report =
        play_on_far_cores(22, &format!("{FOUR_SERVERS}\ntraffic = {{ qps = [[0, 576]] }}"));
    assert!(report.summary.missed < 0.005, "{}", report.summary.missed);
}

#[test]
fn far_cores_stay_at_work_in_a_flood_and_few_rows_are_sent_in_vain() {
    let report =
        play_on_far_cores(10, &format!("{FOUR_SERVERS}\ntraffic = {{ qps = [[0, 4800]] }}"));
    let Report { summary, jobs, .. } = report;
    let share = summary.counts.exact as f64 / (8.0 * 1600.0);
    assert!(share > 0.9 && jobs < 0.6, "{share} of the full rate, {jobs} jobs for each query");
}

#[test]
fn jobs_that_are_sent_ahead_leave_their_zone_only_when_it_is_full() {
    let play = |weights| {
        let fleet = "fleet = { servers = 6, spare = 0.0, frontends = 6, racks = 6, zones = 3 }";
        let traffic = format!("traffic = {{ qps = [[0, 540]], zone_weights = {weights} }}");
        play_on_far_cores(22, &format!("{fleet}\n{traffic}")).summary
    };
    let (even, uneven) = (play("[1, 1, 1]"), play("[6, 1, 1]"));
    assert!(even.cross_zone < 0.02, "{}", even.cross_zone);
    assert!(uneven.missed < 0.005, "{}", uneven.missed);
}

#[test]
fn one_busy_frontend_learns_its_models_speed_though_every_message_is_late_by_chance() {
    let text = "seed = 1\nduration_s = 2\nwarmup_s = 2\ndeadline_ms = 56
        fleet = { servers = 8, spare = 0.0, frontends = 1, racks = 4 }
        service = { lanes = 6, median_ms = 12, sigma = 0.1 }
        network = { round_trip_ms = 4, jitter_ms = 3 }
        traffic = { qps = [[0, 3200]] }";
    let mut settings = Flags::parse_from(["sim"]).assumptions.settings(Policy::Auto).unwrap();
    settings.on_cores = true;
    let missed = simulate(&text.parse().unwrap(), &settings).summary.missed;
    assert!(missed < 0.01, "{missed}");
}

#[test]
fn frontends_do_not_all_race_for_the_free_ones_among_far_servers_of_one_lane() {
    let text = "seed = 1\nduration_s = 2\nwarmup_s = 2\ndeadline_ms = 61
        fleet = { servers = 96, spare = 0.0, frontends = 20, racks = 5 }
        service = { lanes = 1, median_ms = 22, sigma = 0.1 }
        network = { round_trip_ms = 6 }
        traffic = { qps = [[0, 3470]] }";
    let mut settings = Flags::parse_from(["sim"]).assumptions.settings(Policy::Resend).unwrap();
    settings.on_cores = true;
    let Report { summary, jobs, .. } = simulate(&text.parse().unwrap(), &settings);
    assert!(summary.missed < 0.02 && jobs < 1.8, "{}, with {jobs} jobs a query", summary.missed);
}

/// A proxy's limit on calls once took that for a full link, and let one call through at a time (journal 6101).
#[test]
fn a_proxy_sheds_little_on_a_way_that_is_slow_and_uneven_but_not_full() {
    let workload = "seed = 1\nduration_s = 3\nwarmup_s = 2\ndeadline_ms = 60
        fleet = { servers = 6, spare = 0.0, frontends = 3, racks = 6 }
        service = { lanes = 7, median_ms = 5, sigma = 0.25 }
        network = { round_trip_ms = 6, jitter_ms = 6 }
        traffic = { qps = [[0, 4800]], burst = 3 }";
    let flags = Flags::parse_from(["sim", "--client", "tailcut", "--stolen", "0.15"]);
    let settings = flags.assumptions.settings(Policy::Auto).unwrap();
    let Report { jobs, summary, .. } = simulate(&workload.parse().unwrap(), &settings);
    assert!(jobs > 0.8, "{jobs} jobs for each query, and {} missed", summary.missed);
}
