//! A tenth of Kestrel with its servers 6 ms away, where every report of load is old.

use clap::Parser;
use tailcut_core::frontend::Policy;
use tailcut_sim::command::Assumptions;
use tailcut_sim::{Report, simulate};

const WORKLOAD: &str = "seed = 1\nduration_s = 5\nwarmup_s = 2\ndeadline_ms = 60
    fleet = { servers = 60, spare = 0.25, frontends = 20, racks = 15 }
    service = { lanes = 10, median_ms = 32, sigma = 0.1 }
    traffic = { qps = [[0, 12000]] }";

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    assumptions: Assumptions,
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
