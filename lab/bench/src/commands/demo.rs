//! `tailcut demo`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tailcut_bundle::Bundle;
use tailcut_workload::{Workload, table};

use crate::assets::{BundleArgs, Images, Times, inference_time};
use crate::cluster::Setup;
use crate::interrupt;
use crate::plot::{self, Curve};
use crate::report::Report;

const WORKLOAD: &str = include_str!("../../../../workloads/demo.toml");
const RUNS: [(&str, &str); 3] =
    [("plain", "plain"), ("re-sending", "resend"), ("with parity", "auto")];
/// Twice the margin that a frontend keeps for the way to its client and back.
const BUSY_LAG_MS: f64 = 5.0;
/// Idle servers, for each square root of their number. That leaves twenty 70% busy, and gives a
/// smaller fleet queues that are about as short.
const IDLE: f64 = 1.34;
const MOST_PHOTOS_A_SECOND: f64 = 600.0;
const PLOT: &str = "demo-latency.svg";
const ROWS: [&str; 13] = [
    "missed",
    "good",
    "violations",
    "p50",
    "p99",
    "p99.9",
    "offered",
    "exact",
    "reconstructed",
    "refused",
    "late",
    "inferences per query",
    "servers",
];

#[derive(clap::Args, Debug)]
pub struct Args {
    /// Another workload to compare the policies on [default: workloads/demo.toml].
    workload: Option<PathBuf>,
    /// Instead, keep a fleet running behind a web page where you can freeze servers and send photos.
    // Lets you cause the faults yourself. Off, as it needs a browser and never ends. Use it to show
    // tailcut to somebody. Nothing was measured (journal 052).
    #[arg(long, conflicts_with = "workload")]
    live: bool,
    #[command(flatten)]
    page: crate::live::Args,
}

pub fn run(args: Args) -> Result<()> {
    interrupt::catch()?;
    if args.live {
        return crate::live::run(args.page);
    }
    let crate::live::Args { bundle, data, .. } = args.page;
    let (workload, text) = match (&args.workload, &bundle) {
        (Some(path), _) => Workload::load_with(path, &[])?,
        (None, Some(dir)) => {
            let text = real_job(&Bundle::open(dir)?)?;
            (text.parse()?, text)
        }
        (None, None) => {
            eprintln!("The model is tiny, so a delay of 32 ms stands in for an inference.");
            (WORKLOAD.parse()?, WORKLOAD.into())
        }
    };
    crate::hardware::prepare_for(&workload)?;
    let bundles = BundleArgs { dirs: Vec::from_iter(bundle) }.open(&workload)?;
    let images = Images::load(&bundles[0], data.as_deref(), data.is_some(), &workload)?;
    let images = Images { are_stamped: true, ..images };
    eprintln!(
        "The deadline is {} ms, and servers freeze at random.\n\
         The same servers get the same queries and the same freezes, three times:\n\
         with no redundancy, with stalled queries sent again, and with parity as well.",
        workload.deadline_ms
    );

    let mut reports = Vec::new();
    for (title, policy) in RUNS {
        eprint!("\n{title}: ");
        let (dir, policy) = (tempfile::tempdir()?, policy.parse().expect("a known policy"));
        let setup = Setup {
            workload: &workload,
            policy,
            most_rebuilt: None,
            bundles: &bundles,
            dir: dir.path(),
            audited: true,
            client: tailcut_workload::Client::Stock,
            other_proxy: None,
            program: None,
            rolling_restart: false,
            split: None,
        };
        reports.push((title, Report::new(&[crate::run::run(&setup, &text, &images)?], &bundles)?));
    }

    let rows = |report: &Report| {
        report.rows().into_iter().filter(|(label, _)| ROWS.contains(&label.trim())).collect()
    };
    let columns: Vec<_> = reports.iter().map(|(title, report)| (*title, rows(report))).collect();
    let curves: Vec<_> = reports
        .iter()
        .map(|(title, report)| Curve {
            title,
            answers: report.verdict.tally.answers(),
            offered: report.summary.counts.offered,
        })
        .collect();
    println!("\n{}\n{}", table(&columns), plot::text(&curves, workload.deadline()));
    std::fs::write(PLOT, plot::svg(&curves, workload.deadline())?)
        .with_context(|| format!("cannot write `{PLOT}`"))?;
    println!("Every answer was checked against the model. The plot is also in {PLOT}");
    let lags = reports.iter().map(|(_, report)| report.generator_lag_p999_ms);
    let lag_ms = lags.fold(0.0, f64::max);
    if lag_ms > BUSY_LAG_MS {
        eprintln!(
            "warning: this machine was busy, and held up even the sending of queries by up to \
             {lag_ms:.0} ms. No policy can hide that, so all miss fewer on an idle one."
        );
    }
    reports.iter().try_for_each(|(_, report)| report.conclude())
}

/// `workloads/uploads.toml`, scaled to this model and this machine. The cores that servers do not get
/// are for the frontend and the clients.
fn real_job(bundle: &Bundle) -> Result<String> {
    let servers = (std::thread::available_parallelism()?.get() * 5 / 8).clamp(2, 20);
    let milliseconds = undisturbed(|| inference_time(bundle, servers))?.as_secs_f64() * 1e3;
    let busy = (servers as f64 - IDLE * (servers as f64).sqrt()).max(0.5);
    let qps = (busy * 1e3 / milliseconds).min(MOST_PHOTOS_A_SECOND).ceil();
    let (deadline_ms, racks) = ((2.5 * milliseconds + 6.0).ceil(), servers.min(5));
    eprintln!(
        "{} takes {milliseconds:.0} ms here, so {servers} servers of one core get {qps} photos a second.",
        bundle.manifest().model
    );
    Ok(format!(
        "seed = 1
         duration_s = 20
         warmup_s = 3
         deadline_ms = {deadline_ms}
         fleet = {{ servers = {servers}, spare = 0, frontends = 1, racks = {racks} }}
         service = {{ lanes = 1, median_ms = 0, sigma = 0 }}
         traffic = {{ qps = [[0, {qps}]], image_zipf = 0 }}
         faults = [{{ kind = 'stalls', share = 0.01, median_ms = 100, sigma = 0.8 }}]"
    ))
}

/// The load and the deadline follow from this time, so it must not be mostly a wait for a core.
fn undisturbed(mut measure: impl FnMut() -> Result<Times>) -> Result<Duration> {
    const TRIES: usize = 8;

    let mut least = Duration::MAX;
    for _ in 0..TRIES {
        let Times { wall, cpu } = measure()?;
        if wall <= cpu.mul_f32(1.5) {
            return Ok(wall);
        }
        least = least.min(wall);
    }
    eprintln!(
        "warning: this machine is so busy that the model waits for a core. Its deadline is longer \
         to match, and may hide the stalls, so run the demo again on an idle one."
    );
    Ok(least)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_model_that_waited_for_a_core_is_timed_again() {
        let ms = Duration::from_millis;
        for (walls, expected) in [([555, 300, 48], 48), ([555, 300, 400], 300)] {
            let mut walls = walls.into_iter().cycle();
            let time = undisturbed(|| Ok(Times { wall: ms(walls.next().unwrap()), cpu: ms(46) }));
            assert_eq!(time.unwrap(), ms(expected));
        }
    }
}
