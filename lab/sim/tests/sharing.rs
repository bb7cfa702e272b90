//! Jobs on several lanes, on servers of four that are frozen 1% of the time.

use clap::Parser;
use tailcut_core::frontend::Policy;
use tailcut_sim::command::Assumptions;
use tailcut_sim::simulate;
use tailcut_workload::Summary;

/// 8,000 queries for a model that takes `model_ms` on one lane.
fn play(model_ms: f64, busy: f64, sharing: &str) -> Summary {
    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        assumptions: Assumptions,
    }
    let rate = busy * 24_000.0 / model_ms;
    let text = format!(
        "seed = 1\nduration_s = {}\nwarmup_s = 2\ndeadline_ms = 60
        fleet = {{ servers = 6, spare = 0.0, frontends = 2, racks = 6 }}
        traffic = {{ qps = [[0, {rate}]] }}
        faults = [{{ kind = 'stalls', share = 0.01, median_ms = 100, sigma = 0.8 }}]
        [service]\nlanes = 4\nmedian_ms = {model_ms}\nsigma = 0.1\nfixed_share = 0.1\n{sharing}",
        (8000.0 / rate).ceil()
    );
    let mut settings = Flags::parse_from(["sim"]).assumptions.settings(Policy::Resend).unwrap();
    settings.on_cores = true;
    let summary = simulate(&text.parse().unwrap(), &settings).summary;
    assert_eq!(summary.violations, 0);
    summary
}

#[test]
fn a_model_that_takes_most_of_the_deadline_on_one_lane_holds_it() {
    let [alone, shared] = ["", "serial_share = 0.07"].map(|it| play(45.0, 0.5, it).missed);
    assert!(alone > 0.005 && shared < 0.001, "{alone}, {shared}");
}

#[test]
fn a_model_that_takes_longer_than_the_deadline_on_one_lane_is_served() {
    let missed = play(90.0, 0.3, "serial_share = 0.07").missed;
    assert!(missed < 0.003, "{missed}");
}

#[test]
fn a_quick_model_or_one_that_gains_nothing_keeps_to_one_lane_on_busy_servers() {
    for (model_ms, sharing) in [(10.0, "serial_share = 0.2"), (35.0, "serial_share = 0.9")] {
        let [alone, shared] = ["", sharing].map(|it| play(model_ms, 0.85, it).missed);
        assert!(shared <= 1.5 * alone + 0.001, "{model_ms} ms: {alone}, {shared}");
    }
}
