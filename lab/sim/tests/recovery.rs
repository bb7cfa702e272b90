//! Fleets that once went on missing long after their trouble had begun.

use std::time::Duration;

use clap::Parser;
use rayon::prelude::*;
use tailcut_core::ParitySize;
use tailcut_core::frontend::{Config, Policy};
use tailcut_sim::command::Assumptions;
use tailcut_sim::{Settings, simulate};
use tailcut_workload::{Client, Job};

#[test]
fn a_small_job_that_was_never_timed_is_not_replaced_by_whole_copies_for_long() {
    // As in a bundle that was measured on an accelerator, no size is expected to be quicker.
    let size = |members| {
        let job = Job::Parity { size: members as f64 / 9.0, measured_cost: 1.0 };
        (ParitySize { members, time: 1.0, agreement: 0.9 }, job)
    };
    let settings = Settings {
        policy: Policy::Coded,
        client: Client::Tailcut,
        group_size: 9,
        losses_covered: 1,
        agreement: 0.9,
        sizes: (1..=9).map(size).collect(),
        round_trip: Duration::from_micros(2300),
        jitter: Duration::from_micros(50),
        most_rebuilt: Config::DEFAULT_MOST_REBUILT,
        abortable: false,
        on_cores: false,
        repeat_images: false,
        poison: None,
        canary: None,
        senders: Vec::new(),
        machines: Default::default(),
    };
    (0..24).into_par_iter().for_each(|seed| {
        let text = format!(
            "seed = {seed}\nduration_s = 30\nwarmup_s = 0.2\ndeadline_ms = 60\n\
             fleet = {{ servers = 12, spare = 0.25, frontends = 2, racks = 6 }}\n\
             service = {{ lanes = 2, median_ms = 40.0, sigma = 0.1, fixed_share = 0.1, crowding = 0.5 }}\n\
             traffic = {{ qps = [[0, 360.0], [6, 360.0], [6.1, 180.0]] }}"
        );
        let seconds = simulate(&text.parse().unwrap(), &settings).summary.seconds;
        let missed = seconds[10..].iter().map(|it| it.missed()).sum::<f64>() / 20.0;
        assert!(missed < 0.15, "seed {seed} missed {missed:.2}");
    });
}

fn plain_settings(round_trip_ms: &str, policy: Policy) -> Settings {
    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        assumptions: Assumptions,
    }
    let flags = Flags::parse_from(["sim", "--round-trip-ms", round_trip_ms]);
    flags.assumptions.settings(policy).unwrap()
}

#[test]
fn servers_whose_batch_does_not_end_draw_no_queries() {
    let text = "seed = 1\nduration_s = 8\nwarmup_s = 3\ndeadline_ms = 60
        fleet = { servers = 21, spare = 0.25, frontends = 2, racks = 2 }
        service = { lanes = 10, median_ms = 40.0, sigma = 0.1, fixed_share = 0.5, batches = true }
        traffic = { qps = [[0, 1575.0]] }
        faults = [{ kind = 'slow', target = 'rack', factor = 1000, at_s = 0.1, for_s = 0.2 }]";
    let summary = simulate(&text.parse().unwrap(), &plain_settings("0", Policy::Plain)).summary;
    let missed = summary.seconds.last().unwrap().missed();
    assert!(missed < 0.1, "it missed {missed:.2}");
}
