//! `tailcut demo`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tailcut_bundle::Bundle;
use tailcut_workload::{Row, Spent, Summary, Tally, Workload, table};

use crate::assets::{BundleArgs, Images, Times, inference_time};
use crate::cluster::Setup;
use crate::interrupt;
use crate::plot::{self, Curve};
use crate::record::Record;
use crate::report::Report;

const WORKLOAD: &str = include_str!("../../../../workloads/demo.toml");
const RUNS: [(&str, &str); 3] =
    [("plain", "plain"), ("re-sending", "resend"), ("with parity", "auto")];
/// A machine's speed drifts, so the policies take short turns, and each is first once.
const TURNS: u8 = RUNS.len() as u8;
const TURN: [&str; 2] = ["duration_s=6", "warmup_s=2"];
/// The share of CPU time that a virtual machine may lose before it shows in the misses.
const MUCH_STOLEN: f64 = 0.02;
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
    /// How often each policy plays, with another seed each time [default: 3 short turns, or 1 of a
    /// workload that is given].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..), conflicts_with = "live")]
    turns: Option<u8>,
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
    let turn = TURN.map(String::from);
    let (workload, text) = match (&args.workload, &bundle) {
        (Some(path), _) => Workload::load_with(path, &[])?,
        (None, Some(dir)) => Workload::parse_with(real_job(&Bundle::open(dir)?)?, &turn)?,
        (None, None) => {
            eprintln!("The model is tiny, so a delay of 32 ms stands in for an inference.");
            Workload::parse_with(WORKLOAD.into(), &turn)?
        }
    };
    crate::hardware::prepare_for(&workload)?;
    let bundles = BundleArgs { dirs: Vec::from_iter(bundle) }.open(&workload)?;
    let images = Images::load(&bundles[0], data.as_deref(), data.is_some(), &workload)?;
    let images = Images { are_stamped: true, ..images };
    eprintln!(
        "The deadline is {} ms, and servers freeze at random.\n\
         The same servers get the same queries and the same freezes, in turns:\n\
         with no redundancy, with stalled queries sent again, and with parity as well.",
        workload.deadline_ms
    );

    let turns = args.turns.unwrap_or(if args.workload.is_some() { 1 } else { TURNS });
    let mut totals = RUNS.map(|_| Total::new(&workload));
    for turn in 0..turns {
        let seed = workload.seed.wrapping_add(turn.into());
        let workload = Workload { seed, ..workload.clone() };
        for place in (0..RUNS.len()).map(|place| (place + usize::from(turn)) % RUNS.len()) {
            let (title, policy) = RUNS[place];
            eprint!("\n{title}, turn {} of {turns}: ", turn + 1);
            let dir = tempfile::tempdir()?;
            let setup = Setup {
                policy: policy.parse().expect("a known policy"),
                audited: true,
                ..Setup::new(&workload, &bundles, dir.path())
            };
            totals[place].add(crate::run::run(&setup, &text, &images)?, &bundles)?;
        }
    }
    show(&totals, workload.deadline())?;
    totals.iter().flat_map(|total| &total.reports).try_for_each(Report::conclude)
}

/// One policy's turns.
struct Total {
    tally: Tally,
    spent: Spent,
    reports: Vec<Report>,
}

impl Total {
    fn new(workload: &Workload) -> Self {
        Self { tally: Tally::new(workload), spent: Spent::default(), reports: Vec::new() }
    }

    fn add(&mut self, record: Record, bundles: &[Bundle]) -> Result<()> {
        self.spent = self.spent.plus(record.usage.inference);
        let report = Report::new(&[record], bundles)?;
        self.tally.merge(&report.verdict.tally);
        self.reports.push(report);
        Ok(())
    }

    fn summary(&self) -> Summary {
        let violations = self.reports.iter().map(|report| report.summary.violations).sum();
        Summary { violations, ..self.tally.summary(self.spent, self.reports[0].summary.servers) }
    }

    fn stolen(&self) -> f64 {
        let stolen: f64 = self.reports.iter().map(|report| report.hosts[0].stolen).sum();
        stolen / self.reports.len() as f64
    }

    fn rows(&self) -> Vec<Row> {
        let mut rows = self.summary().rows();
        rows.retain(|(label, _)| ROWS.contains(&label.trim()));
        rows.push(("CPU that the host took", format!("{:.1}%", self.stolen() * 100.0)));
        rows
    }
}

fn show(totals: &[Total], deadline: Duration) -> Result<()> {
    let titled = || RUNS.iter().map(|&(title, _)| title).zip(totals);
    let columns = Vec::from_iter(titled().map(|(title, total)| (title, total.rows())));
    let curves = Vec::from_iter(titled().map(|(title, total)| Curve {
        title,
        answers: total.tally.answers(),
        offered: total.summary().counts.offered,
    }));
    println!("\n{}\n{}", table(&columns), plot::text(&curves, deadline));
    std::fs::write(PLOT, plot::svg(&curves, deadline)?)
        .with_context(|| format!("cannot write `{PLOT}`"))?;
    println!("Every answer was checked against the model. The plot is also in {PLOT}");

    let reports = totals.iter().flat_map(|total| &total.reports);
    let lag_ms = reports.map(|report| report.generator_lag_p999_ms).fold(0.0, f64::max);
    if lag_ms > BUSY_LAG_MS {
        eprintln!(
            "warning: this machine was busy, and held up even the sending of queries by up to \
             {lag_ms:.0} ms. No policy can hide that, so all miss fewer on an idle one."
        );
    }
    if totals.iter().any(|total| total.stolen() > MUCH_STOLEN) {
        eprintln!(
            "warning: this virtual machine's host took some of its CPU, as the table shows. \
             A policy that lost more is at a disadvantage."
        );
    }
    Ok(())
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
