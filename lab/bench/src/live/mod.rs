//! `tailcut demo --live`: a fleet under load, the live page, and controls to do it harm.
//!
//! The controls are signals that this process sends to its own children. No frontend or server has
//! any, so nothing here can be turned on a real fleet.

mod controls;
mod freezer;
mod traffic;

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use tailcut_observe::live::{Page, refuse_foreign_host};
use tailcut_observe::web::{self, Request};
use tailcut_workload::Workload;
use tokio::net::TcpListener;

use self::controls::Controls;
use self::freezer::Freezer;
use self::traffic::Traffic;
use crate::assets::{BundleArgs, Images, inference_time};
use crate::cluster::{Cluster, Setup};

/// Kestrel's timing, on a fleet that two cores can run and that can spare a rack. The traffic is
/// played over and over.
const WORKLOAD: &str = "
    duration_s = 300
    deadline_ms = 60
    fleet = { servers = 16, spare = 0.25, frontends = 1, racks = 5 }
    service = { lanes = 3, median_ms = 32, sigma = 0.1 }
    traffic = { qps = [[0, 700]] }
";
const LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args, Debug)]
#[group(skip)]
pub struct Args {
    /// The page's port, on loopback. 0 picks a free one.
    #[arg(long, requires = "live", default_value_t = 8080)]
    port: u16,
    /// Open the page in a browser.
    // Saves pasting the address. Off, as the machine may have no browser. Use it on a desktop.
    // Nothing was measured, and it has no journal entry.
    #[arg(long, requires = "live")]
    open: bool,
    /// Serve this bundle. Its model really takes the time: no delay is injected.
    #[arg(long, value_name = "DIR", requires = "data")]
    pub bundle: Option<PathBuf>,
    /// The photos to send to that bundle.
    #[arg(long, value_name = "DIR", requires = "bundle")]
    pub data: Option<PathBuf>,
}

/// Runs until interrupted.
pub fn run(Args { port, open, bundle, data }: Args) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = (runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, port))))
        .with_context(|| format!("cannot listen on port {port}; pass another `--port`"))?;
    let mut workload: Workload = WORKLOAD.parse()?;
    let bundles = BundleArgs { dirs: Vec::from_iter(bundle) }.open(&workload)?;
    let images = Images::load(&bundles[0], data.as_deref(), data.is_some(), &workload)?;
    let mut inference = Duration::from_secs_f64(workload.service.median_ms / 1e3);
    if images.are_photos {
        inference = inference_time(&bundles[0], 1)?.wall;
        workload = workload_for(inference)?;
    }
    let dir = tempfile::tempdir()?;
    let setup = Setup::new(&workload, &bundles, dir.path());
    eprintln!("starting {} servers", setup.servers());
    let cluster = Cluster::start(&setup, &[])?;
    let traffic = Traffic::new(&workload, bundles[0].manifest(), images, cluster.frontends());
    let store = cluster.store().clone();
    let freezer = Freezer::new(cluster, &setup);
    let (controls, page) = (Controls::new(&freezer, &traffic, &store, inference)?, Page::default());

    let respond = async |request: Request| match refuse_foreign_host(&request) {
        Some(refusal) => refusal,
        None if request.uri().path().starts_with("/controls") => controls.respond(request).await,
        None => page.respond(&request),
    };
    let serve = async {
        let following = page.follow(&store, LOOK_EVERY)?;
        eprintln!("Open this in a browser. Ctrl-C stops the fleet.");
        let address = format!("http://{}", listener.local_addr()?);
        println!("{address}");
        if open {
            // With no desktop there is nothing to open, and the address is on the screen.
            _ = Command::new("xdg-open")
                .arg(address)
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn();
        }
        tokio::select! {
            interrupted = freezer.run() => interrupted,
            never = following => match never {},
            never = web::serve(listener, respond) => match never {},
        }
    };
    traffic.flowing_during(|| runtime.block_on(serve))
}

/// Traffic that keeps an eighth of this machine busy, since all of the servers and the browser share
/// it, and a deadline that leaves little time to ask twice.
fn workload_for(inference: Duration) -> Result<Workload> {
    let cores = std::thread::available_parallelism()?.get().min(12) as f64;
    let milliseconds = inference.as_secs_f64() * 1e3;
    let qps = (125.0 * (cores - 1.0) / milliseconds).clamp(1.0, 300.0);
    // Decoding the photo and the way there and back take their share too.
    let deadline_ms = (2.3 * milliseconds + 8.0).ceil();
    eprintln!(
        "the model takes {milliseconds:.1} ms here: sending {qps:.0} photos a second, \
         due in {deadline_ms} ms"
    );
    Ok(format!(
        "duration_s = 300
         deadline_ms = {deadline_ms}
         fleet = {{ servers = 8, spare = 0.25, frontends = 1, racks = 5 }}
         service = {{ lanes = 1, median_ms = 0, sigma = 0 }}
         traffic = {{ qps = [[0, {qps}]] }}"
    )
    .parse()?)
}
