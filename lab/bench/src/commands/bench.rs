//! `tailcut bench`

use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::Result;
use tailcut_core::frontend::Policy;
use tailcut_workload::{Client, WorkloadArgs, share};

use crate::assets::{BundleArgs, Images};
use crate::cluster::Setup;
use crate::record::Record;
use crate::report::Report;
use crate::{hardware, interrupt, split};

#[derive(clap::Args, Debug)]
pub struct Args {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// How the frontends spend the spare servers.
    #[arg(long, default_value_t)]
    policy: Policy,
    /// The largest share of answers that may be rebuilt because no server has room or time for the model
    /// itself [default: 0.05].
    #[arg(long, value_name = "SHARE", value_parser = share)]
    most_rebuilt: Option<f32>,
    /// Who sends the queries.
    #[arg(long, value_enum, default_value_t)]
    client: Client,
    /// With `--client tailcut`, runs this shell command in place of each `tailcut proxy`. It must
    /// listen on $TAILCUT_HTTP, and $TAILCUT_FRONTENDS lists the frontends.
    #[arg(long, value_name = "COMMAND", requires = "client")]
    proxy: Option<String>,
    /// Another build of tailcut for the servers, frontends and proxies to run, such as the last
    /// release [default: this one].
    #[arg(long, value_name = "PROGRAM")]
    nodes: Option<PathBuf>,
    #[command(flatten)]
    bundles: BundleArgs,
    /// Images to send: a folder of photos or of IDX files [default: the demo's, or synthetic ones
    /// if the model takes another size].
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Sends the photos of `--data` as files, in place of tensors.
    // Counts the frontends' decoding too. Off, as it needs a folder of photos. Use it if your
    // clients upload them. It changes what is measured, and gains no speed (journal 097).
    #[arg(long, requires = "data")]
    photos: bool,
    /// Whether an image is the same bytes each time, unlike real uploads
    /// [default: only in a split run, whose records would be ten times the size].
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    repeat_images: Option<bool>,
    /// Keeps the nodes' logs here, and the record, which `tailcut check` reads.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Also restarts every server and every frontend with SIGTERM, evenly spaced over the run.
    // Shows what an upgrade costs clients. Off, as the workload names its own faults. Use it to
    // test draining. It gains nothing to measure (journal 013).
    #[arg(long)]
    rolling_restart: bool,
    /// One query in so many asks its frontend for a trace, whose id ends in the query's. Frontends
    /// send traces to $OTEL_EXPORTER_OTLP_ENDPOINT.
    // Shows where each query's time goes. Off, as it needs a collector. Use it with
    // benchmarks/phases.py (journal 4400).
    #[arg(long, value_name = "N")]
    trace_every: Option<NonZeroU32>,
    /// Plays the workload on another serving system, which this shell command runs. See
    /// docs/benchmarking.md.
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["policy", "client", "rolling_restart", "parts", "nodes"])]
    external: Option<String>,
    /// Prints the summary as one JSON object.
    // Gives output that a program can parse. Off, as people read the usual form more easily: use it
    // in scripts. Nothing was measured, and it has no journal entry.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    split: split::Args,
}

pub fn run(args: Args) -> Result<()> {
    interrupt::catch()?;
    let (workload, text) = args.workload.load()?;
    let split = args.split.resolve(&workload, args.client)?;
    hardware::prepare_for(&workload)?;
    let bundles = args.bundles.open(&workload)?;
    let mut images = Images::load(&bundles[0], args.data.as_deref(), args.photos, &workload)?;
    images.are_stamped = !args.repeat_images.unwrap_or(split.is_some());

    let scratch = tempfile::tempdir()?;
    let dir = args.out.as_deref().unwrap_or(scratch.path());
    if !dir.join(".fleet").is_dir() && !Record::is_at(&dir.join("record.bin")) {
        super::check_unused(dir, &["logs", "record.bin"], "--out")?;
    }
    let setup = Setup {
        workload: &workload,
        policy: args.policy,
        most_rebuilt: args.most_rebuilt,
        client: args.client,
        other_proxy: args.proxy.as_deref(),
        program: args.nodes.as_deref(),
        bundles: &bundles,
        dir,
        audited: true,
        rolling_restart: args.rolling_restart,
        trace_every: args.trace_every,
        split: split.as_ref(),
    };
    let record = match &args.external {
        Some(command) => crate::run::run_external(command, &setup, &text, &images)?,
        None => crate::run::run(&setup, &text, &images)?,
    };
    if let Some(out) = &args.out {
        record.save(&out.join("record.bin"))?;
    }

    if split.is_some() {
        eprintln!("this part is done: give `tailcut check` the record.bin of every host");
        return Ok(());
    }

    eprintln!("checking every response");
    let report = Report::new(&[record], &bundles)?;
    report.print(args.json)?;
    report.conclude()
}
