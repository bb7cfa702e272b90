//! `tailcut demo --live`: a fleet under load, the live page, and controls to do it harm.
//!
//! The controls are signals that this process sends to its own children. No frontend or server has
//! any, so nothing here can be turned on a real fleet.

mod controls;
mod freezer;
mod traffic;

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result};
use tailcut_observe::live::{Page, refuse_foreign_host};
use tailcut_observe::web::{self, Request};
use tailcut_workload::Workload;
use tokio::net::TcpListener;

use self::controls::Controls;
use self::freezer::Freezer;
use self::traffic::Traffic;
use crate::assets::{BundleArgs, Images};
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

/// Runs until interrupted.
pub fn run(port: u16) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = (runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, port))))
        .with_context(|| format!("cannot listen on port {port}; pass another `--port`"))?;
    let workload: Workload = WORKLOAD.parse()?;
    let bundles = BundleArgs::default().open(&workload)?;
    let dir = tempfile::tempdir()?;
    let setup = Setup {
        workload: &workload,
        policy: Default::default(),
        bundles: &bundles,
        dir: dir.path(),
        audited: false,
        client: tailcut_workload::Client::Stock,
        other_proxy: None,
        rolling_restart: false,
        split: None,
    };
    eprintln!("starting {} servers", setup.servers());
    let cluster = Cluster::start(&setup, &[])?;
    let images = Images::load(&bundles[0], None, false, workload.seed)?;
    let traffic = Traffic::new(&workload, bundles[0].manifest(), images, cluster.frontends());
    let store = cluster.store().clone();
    let freezer = Freezer::new(cluster, &setup);
    let (controls, page) = (Controls::new(&freezer, &traffic, &store)?, Page::default());

    let respond = async |request: Request| match refuse_foreign_host(&request) {
        Some(refusal) => refusal,
        None if request.uri().path().starts_with("/controls") => controls.respond(request).await,
        None => page.respond(&request),
    };
    let serve = async {
        let following = page.follow(&store, LOOK_EVERY)?;
        eprintln!("Open this in a browser. Ctrl-C stops the fleet.");
        println!("http://{}", listener.local_addr()?);
        tokio::select! {
            interrupted = freezer.run() => interrupted,
            never = following => match never {},
            never = web::serve(listener, respond) => match never {},
        }
    };
    traffic.flowing_during(|| runtime.block_on(serve))
}
