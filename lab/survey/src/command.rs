//! `tailcut survey`.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tailcut_core::frontend::Policy;
use tailcut_sim::command::Assumptions;
use tailcut_workload::Workload;

use crate::fit::Fit;
use crate::forecast::forecast;
use crate::log::Log;
use crate::picture;
use crate::report::Report;
use crate::tap::{self, Route};

#[derive(clap::Args)]
pub struct Args {
    /// Relays HTTP and gRPC from LISTEN to one of your servers, until Ctrl-C, and logs each
    /// inference. Give one for each server, and point your load balancer at them.
    #[arg(
        long,
        value_name = "LISTEN=SERVER",
        value_delimiter = ',',
        required_unless_present = "log"
    )]
    watch: Vec<Route>,
    /// Reads logs of the requests instead: a watch's, Envoy's or nginx's. See docs/survey.md.
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "watch")]
    log: Vec<PathBuf>,
    /// The time within which a request should have its answer.
    #[arg(long, value_name = "MS")]
    deadline_ms: f64,
    /// How many requests one server works on at once: for Triton, instances times batch size.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    lanes: u16,
    /// The share of requests that may miss the deadline.
    #[arg(long, value_name = "SHARE", default_value_t = 0.001)]
    missed: f64,
    /// Where workload.toml and report.html go, and a watch's requests.jsonl.
    #[arg(long, value_name = "DIR", default_value = "survey")]
    out: PathBuf,
    /// Replaces a key of the fitted workload, with what you know and a log cannot show: such as
    /// `fleet.racks=3`, or `service.fixed_share=0.1` for models on CPUs.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// About how many queries each simulated run has.
    #[arg(long, value_name = "N", default_value_t = 200_000)]
    queries: u64,
    #[command(flatten)]
    assumptions: Assumptions,
    /// Lets `--watch` listen beyond loopback. It has no TLS, and passes anyone's requests on.
    // Lets the tap see clients on other machines. Off, as it opens your servers to whoever reaches
    // it. Use it on a network that you trust. Nothing was measured (journal 066).
    #[arg(long)]
    insecure: bool,
    /// Prints the report as one JSON object.
    // Gives output that a program can parse. Off, as people read the usual form more easily: use it
    // in scripts. Nothing was measured, and it has no journal entry.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    ensure!((0.0..1.0).contains(&args.missed), "`--missed` is a share: 0.001 means 0.1%");
    ensure!(
        (0.001..=600_000.0).contains(&args.deadline_ms),
        "`--deadline-ms` must be from 0.001 to 600000"
    );
    let settings = args.assumptions.settings(Policy::Auto)?;
    let cannot_write =
        || format!("cannot write to `{}`; pass another folder to `--out`", args.out.display());
    fs::create_dir_all(&args.out).with_context(cannot_write)?;
    let (file, page) = (args.out.join("workload.toml"), args.out.join("report.html"));
    let is_ours = |path| fs::read_to_string(path).is_ok_and(|text| text.contains("tailcut survey"));
    // `--set` leaves a workload without its first comment.
    ensure!(
        is_ours(&page) || !page.exists() && (is_ours(&file) || !file.exists()),
        "`{}` has a workload.toml or a report.html that `survey` did not write\n\
         hint: pass a new folder to `--out`",
        args.out.display()
    );

    let log = if args.watch.is_empty() { args.log.clone() } else { vec![watch(&args)?] };
    let log = Log::read(&log)?;
    let mut fit = Fit::new(&log, args.lanes)?;
    // Each relay stands for one server, however the traffic went.
    if !args.watch.is_empty() {
        fit.servers = log.servers.len();
    }
    let (workload, text) =
        Workload::parse_with(fit.workload(args.deadline_ms, args.queries), &args.set)?;
    fs::write(&file, text).with_context(cannot_write)?;

    eprintln!("wrote {}; simulating it takes a few minutes of CPU", file.display());
    let forecasts = forecast(&workload, &settings, args.missed);
    let report = Report::new(&log, &fit, args.deadline_ms, args.missed, forecasts);
    fs::write(&page, report.page(&picture::svg(&report)?)).with_context(cannot_write)?;
    eprintln!("wrote {}", page.display());
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    Ok(())
}

/// Returns the log that it wrote.
fn watch(args: &Args) -> Result<PathBuf> {
    for route in &args.watch {
        ensure!(
            args.insecure || route.listen.ip().to_canonical().is_loopback(),
            "{} can be reached from other machines, and is not protected\n\
             hint: listen on 127.0.0.1 beside your load balancer, or pass `--insecure` on a network that you trust",
            route.listen
        );
    }
    let log = args.out.join("requests.jsonl");
    // The time between two watches would pass for a time with no traffic and no stalls.
    ensure!(
        !fs::metadata(&log).is_ok_and(|log| log.len() > 0),
        "`{}` is from an earlier watch\nhint: read it with `--log`, or pass another folder to `--out`",
        log.display()
    );
    tap::watch(&args.watch, &log)?;
    Ok(log)
}
