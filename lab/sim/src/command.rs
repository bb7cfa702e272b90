//! `tailcut sim`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use tailcut_bundle::{Bundle, Manifest, demo_dir};
use tailcut_core::Code;
use tailcut_core::frontend::{Config, Policy};
use tailcut_workload::{Client, Job, Service, Workload, WorkloadArgs, share, table};

use crate::faults::playable;
use crate::{Machines, Settings, simulate};

/// A bundle measures no spread, and on virtual machines a real model's was 0.18 to 0.31 (journal 4001).
pub(crate) const ASSUMED_SIGMA: f64 = 0.25;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    scenario: Scenario,
    /// How to spend the spare capacity.
    #[arg(long, default_value_t)]
    policy: Policy,
    /// Print one JSON object instead of a table.
    // Gives output that a program can parse. Off, as people read the usual form more easily: use it
    // in scripts. Nothing was measured, and it has no journal entry.
    #[arg(long)]
    json: bool,
}

/// The world to simulate, as `sim` and `plan` both take it.
#[derive(clap::Args)]
pub struct Scenario {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// How long the real model takes on a busy server's core, where `service.median_ms` is 0 [default: what the bundle measured].
    #[arg(long, value_name = "MS", value_parser = milliseconds)]
    pub model_ms: Option<Duration>,
    #[command(flatten)]
    pub assumptions: Assumptions,
}

/// What a workload leaves open.
#[derive(clap::Args)]
pub struct Assumptions {
    /// Who sends the queries.
    #[arg(long, value_enum, default_value_t)]
    client: Client,
    /// The bundle whose sizes of parity query, with their times and agreement, to assume [default: the demo's].
    #[arg(long, value_name = "DIR")]
    bundle: Option<PathBuf>,
    /// The least round trip between a frontend and a server. On average it is half as long again. The default suits one machine.
    #[arg(long, value_name = "MS", default_value = "0.2", value_parser = milliseconds)]
    round_trip_ms: Duration,
    /// The largest share of answers that may be rebuilt because no server has room or time for the model itself.
    #[arg(long, value_name = "SHARE", default_value_t = Config::DEFAULT_MOST_REBUILT, value_parser = share)]
    most_rebuilt: f32,
    /// The mean size of the JPEGs, where the workload caps a link [default: they are too large to be sent, so the model's pixels are].
    #[arg(long, value_name = "KB")]
    jpeg_kb: Option<u16>,
    /// The share of each core that a shared host gives to others, in bursts. `top` shows it as `st`.
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = stolen)]
    stolen: f64,
}

fn stolen(text: &str) -> anyhow::Result<f64> {
    text.parse().ok().filter(|it| (0.0..=0.9).contains(it)).context("give a share from 0 to 0.9")
}

fn milliseconds(text: &str) -> anyhow::Result<Duration> {
    let ms = text.parse::<f64>().ok().filter(|ms| (0.0..=10_000.0).contains(ms));
    Ok(Duration::from_secs_f64(ms.context("give milliseconds from 0 to 10000")? / 1e3))
}

impl Scenario {
    pub fn int8_time(&self) -> anyhow::Result<f64> {
        Ok(self.assumptions.bundle()?.manifest().int8_time().unwrap_or(Manifest::USUAL_INT8_TIME))
    }

    /// Whether the workload leaves the model's time to a bundle that does not give it.
    pub fn lacks_model_ms(&self) -> anyhow::Result<bool> {
        let measured = self.assumptions.bundle()?.manifest().measured.model_ms;
        Ok(self.workload.load()?.0.has_real_model()
            && self.model_ms.is_none()
            && measured.is_none())
    }

    pub fn load(&self, policy: Policy) -> anyhow::Result<(Workload, Settings)> {
        let mut workload = playable(self.workload.load()?.0)?;
        let bundle = self.assumptions.bundle()?;
        let mut settings = self.assumptions.settings_for(&bundle, policy);
        ensure!(
            self.model_ms.is_none_or(|it| !it.is_zero() && workload.has_real_model()),
            "`--model-ms` needs a time above 0, and a workload that injects no delay\n\
             hint: pass `--set service.median_ms=0` to play a real model on cores"
        );
        if workload.has_real_model() {
            take_measured_times(&bundle, self.model_ms, &mut workload.service, &mut settings)?;
        }
        Ok((workload, settings))
    }
}

/// For a workload that injects no delay, and so leaves all times to the real models.
fn take_measured_times(
    bundle: &Bundle,
    given: Option<Duration>,
    service: &mut Service,
    settings: &mut Settings,
) -> anyhow::Result<()> {
    let given_ms = given.map(|it| it.as_secs_f64() * 1e3);
    let median_ms = given_ms.or(bundle.manifest().measured.model_ms).context(
        "`service.median_ms` is 0, which leaves the time to the real model, and the bundle does not say what that is\n\
         hint: pass `--model-ms MS`, with the time that `tailcut plan --bundle DIR --rate 100` measures",
    )?;
    let sigma = if service.sigma > 0.0 { service.sigma } else { ASSUMED_SIGMA };
    if given.is_none() {
        eprintln!(
            "taking the bundle's measured {median_ms:.2} ms for an inference, with a sigma of {sigma}"
        );
    }
    *service = Service { median_ms, sigma, parity_cost: None, fixed_share: 0.0, ..*service };
    settings.use_cores();
    Ok(())
}

impl Assumptions {
    pub fn settings(&self, policy: Policy) -> anyhow::Result<Settings> {
        Ok(self.settings_for(&self.bundle()?, policy))
    }

    pub fn bundle(&self) -> anyhow::Result<Bundle> {
        Ok(match &self.bundle {
            Some(dir) => Bundle::open(dir)?,
            None => Bundle::open(demo_dir()?.join("bundles/1"))?,
        })
    }

    fn settings_for(&self, bundle: &Bundle, policy: Policy) -> Settings {
        let measured_cost = bundle.parity_cost().into();
        let parity = || bundle.roles().filter(|role| role.is_parity());
        let jobs =
            parity().map(|role| Job::Parity { size: bundle.work(role).into(), measured_cost });
        Settings {
            policy,
            client: self.client,
            group_size: bundle.group_size(),
            losses_covered: bundle.losses_covered(),
            agreement: bundle.measured_agreement().into(),
            sizes: bundle.sizes().iter().copied().zip(jobs).collect(),
            round_trip: self.round_trip_ms,
            jitter: self.round_trip_ms / 4,
            most_rebuilt: self.most_rebuilt,
            abortable: false,
            on_cores: false,
            repeat_images: false,
            poison: None,
            canary: None,
            senders: Vec::new(),
            machines: Machines {
                row_bytes: bundle.manifest().input.size().values(),
                file_bytes: self.jpeg_kb.map(|it| 1000 * usize::from(it)),
                parity_bytes: parity().map(|role| bundle.input_bytes(role)).collect(),
                stolen: self.stolen,
                ..Machines::default()
            },
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (workload, settings) = args.scenario.load(args.policy)?;
    let report = simulate(&workload, &settings);
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        let mut rows = report.summary.rows();
        rows.push(("health messages per query", format!("{:.2}", report.health_messages)));
        rows.push(("most links of a frontend", report.most_frontend_links.to_string()));
        print!("{}", table(&[("simulated", rows)]));
    }
    ensure!(
        report.summary.violations == 0,
        "promises were broken; replay with `--seed {}`\n{}",
        workload.seed,
        report.violation_examples.join("\n")
    );
    Ok(())
}
