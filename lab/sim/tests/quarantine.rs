//! What quarantine promises, on ten servers behind four frontends.

use std::fmt::Write;
use std::time::Duration;

use rayon::prelude::*;
use tailcut_core::ParitySize;
use tailcut_core::frontend::{Config, Policy};
use tailcut_sim::{Harm, Poison, Report, Settings, simulate};
use tailcut_workload::{Client, Job};

/// A quick model, a slow one on CPUs, the same on accelerators, and clients that wait for long.
const FLEETS: [&str; 4] = [
    "deadline_ms = 60\nservice = { lanes = 4, median_ms = 3, sigma = 0.1 }",
    "deadline_ms = 60\nservice = { lanes = 4, median_ms = 32, sigma = 0.1, fixed_share = 0.1 }",
    "deadline_ms = 60\nservice = { lanes = 4, median_ms = 32, sigma = 0.1 }",
    "deadline_ms = 10000\nservice = { lanes = 4, median_ms = 32, sigma = 0.1 }",
];

fn settings(policy: Policy) -> Settings {
    let size = |members| {
        let size = members as f64 / 4.0;
        (
            ParitySize { members, time: size as f32, agreement: 0.9 },
            Job::Parity { size, measured_cost: 1.0 },
        )
    };
    Settings {
        policy,
        client: Client::Stock,
        group_size: 4,
        // So that a parity query has its members' poison in it.
        losses_covered: 4,
        agreement: 0.9,
        sizes: (1..=4).map(size).collect(),
        round_trip: Duration::from_micros(200),
        jitter: Duration::from_micros(50),
        most_rebuilt: Config::DEFAULT_MOST_REBUILT,
        abortable: false,
        on_cores: false,
        repeat_images: false,
        poison: None,
        canary: None,
        senders: Vec::new(),
        machines: Default::default(),
    }
}

fn play(seed: usize, fleet: &str, rest: &str, settings: &Settings) -> Report {
    let text = format!(
        "seed = {seed}\nduration_s = 300\nwarmup_s = 0\n{fleet}\n\
         fleet = {{ servers = 10, spare = 0.0, frontends = 4, racks = 5 }}\n{rest}"
    );
    let report = simulate(&text.parse().unwrap(), settings);
    assert_eq!(report.violation_examples, [""; 0]);
    report
}

/// Sends an input that does this harm every second, and limits the jobs that it costs.
fn check_cost(of: Harm, most_at_first: usize, most_later: usize) {
    let mut cases = Vec::new();
    use Harm::*;
    let on_backends = [CrashesBackend, HangsBackend, CrashesSampledBackend, HangsSampledBackend];
    for harm in [CrashesWorker, HangsWorker].into_iter().chain(on_backends) {
        for policy in Policy::ALL {
            for fleet in FLEETS {
                cases.extend([0.01, 200.0].map(|qps| (harm, policy, fleet, qps)));
            }
        }
    }
    let cases = cases.into_par_iter().enumerate().filter(|(_, case)| case.0 == of);
    cases.for_each(|(seed, case @ (harm, policy, fleet, qps))| {
        let poison = Some(Poison { harm, every: Duration::from_secs(1) });
        let traffic = format!("traffic = {{ qps = [[0, {qps:?}]] }}");
        let report = play(seed, fleet, &traffic, &Settings { poison, ..settings(policy) });
        // Those that shared a server with it are answered, but for the moments when it is harmed.
        let good = report.summary.counts.offered - 300;
        let missed =
            good.saturating_sub(report.summary.counts.exact + report.summary.counts.reconstructed);
        assert!(missed <= good / 100 + 1, "{case:?}: {missed} of {good}");
        let harmed = report.poisonings;
        let at_first = harmed.iter().filter(|at| at.as_secs() < 10).count();
        assert!(
            (1..=most_at_first).contains(&at_first)
                && harmed.len() <= at_first + most_later
                && harmed.iter().all(|at| !(7..60).contains(&at.as_secs())),
            "its cost is out of bounds: {case:?}: {harmed:.1?}"
        );
    });
}

#[test]
fn an_input_that_is_sent_every_second_harms_a_few_lanes_at_first_and_then_once_a_minute() {
    check_cost(Harm::CrashesWorker, 4, 4);
    check_cost(Harm::CrashesSampledBackend, 4, 4);
}

#[test]
fn an_input_that_crashes_backends_costs_four_jobs_at_first_and_none_later() {
    check_cost(Harm::CrashesBackend, 4, 0);
}

/// A hang is reported only after a second, by when the next query has reached another frontend.
#[test]
fn an_input_that_hangs_workers_costs_four_jobs_at_first_and_four_later() {
    check_cost(Harm::HangsWorker, 4, 4);
}

#[test]
fn an_input_that_hangs_backends_costs_four_jobs_at_first_and_more_only_if_they_are_sampled() {
    check_cost(Harm::HangsBackend, 4, 0);
    check_cost(Harm::HangsSampledBackend, 4, 4);
}

#[test]
fn no_fault_gets_a_good_input_quarantined() {
    const HEALED_S: f64 = 200.0;
    let again_and_again = |kind: &str, target: &str, every_s: f64, for_s: f64| {
        (1..(HEALED_S / every_s) as usize).fold(String::new(), |mut faults, turn| {
            let at_s = turn as f64 * every_s;
            _ = writeln!(
                faults,
                "[[faults]]\nkind = '{kind}'\n{target}\nat_s = {at_s:?}\nfor_s = {for_s:?}"
            );
            faults
        })
    };
    let (all, three) = ("target = 'server'\ncount = 'all'", "target = 'server'\ncount = 3");
    let faults = [
        again_and_again("kill", all, 2.0, 0.01),
        again_and_again("kill", all, 0.3, 0.01),
        again_and_again("kill", three, 0.2, 0.05),
        again_and_again("pause", all, 5.0, 4.0),
        again_and_again("cut", all, 5.0, 4.0),
        again_and_again("cut", "target = 'frontend'\ncount = 2", 5.0, 4.0),
        again_and_again("pause", "target = 'frontend'\ncount = 2", 5.0, 4.0),
        again_and_again("kill", all, 100.0, 100.0),
    ];
    let cases = faults.iter().flat_map(|faults| FLEETS.map(|fleet| (faults, fleet)));
    Vec::from_iter(cases).into_par_iter().enumerate().for_each(|(seed, (faults, fleet))| {
        let rest = format!("traffic = {{ qps = [[0, 400]], image_zipf = 1.5 }}\n{faults}");
        let report =
            play(seed, fleet, &rest, &Settings { repeat_images: true, ..settings(Policy::Auto) });
        assert_eq!(report.last_wrongly_quarantined, None, "case {seed}");
        assert!(
            report.summary.seconds[260..].iter().all(|second| second.missed() < 0.01),
            "case {seed}"
        );
    });
}
