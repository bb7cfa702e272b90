//! `tailcut frontend`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use serde::Deserialize;
use tailcut_bundle::Bundle;
use tailcut_core::Digest;
use tailcut_core::frontend::{Config, Policy, Ring, ServerInfo};
use tokio::signal::unix::{SignalKind, signal};

use crate::catalog::Catalog;
use crate::dispatch::Dispatcher;
use crate::edge;

/// How long the ready line waits for a server.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// This frontend's name in the fleet, which decides the servers that it keeps to.
    #[arg(long, default_value = "frontend-0")]
    name: String,
    /// Where HTTP clients connect. Port 0 picks a free one, which the ready line on stdout names.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8000")]
    http: SocketAddr,
    /// Where gRPC clients connect.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8001")]
    grpc: SocketAddr,
    /// The bundle to answer with. The servers must hold the same one.
    #[arg(long, value_name = "DIR")]
    bundle: PathBuf,
    /// The fleet, as JSON: {"servers": [{"name", "address", "rack"}], "frontends": [names]}.
    #[arg(long, value_name = "FILE")]
    fleet: PathBuf,
    /// How to cope with slow and lost servers.
    #[arg(long, default_value_t)]
    policy: Policy,
    /// The servers beyond those that the traffic needs, as a share of them. Redundant work keeps
    /// within it.
    #[arg(long, value_name = "SHARE", default_value_t = 0.25)]
    spare: f64,
    /// The part of each deadline that is kept for the request's way here and the response's way
    /// back. Raise it if clients see late responses.
    #[arg(long, value_name = "MS", default_value_t = Config::DEFAULT_MARGIN.as_secs_f64() * 1e3)]
    margin_ms: f64,
    /// Appends one JSON line for each reconstruction, before its response leaves.
    #[arg(long, value_name = "FILE")]
    audit_log: Option<PathBuf>,
    #[command(flatten)]
    edge: edge::Settings,
}

impl Args {
    fn config(&self) -> anyhow::Result<Config> {
        let Self { spare, margin_ms, .. } = *self;
        ensure!(spare.is_finite() && spare >= 0.0, "`--spare` is {spare}; pass 0 or more");
        let margin = Duration::try_from_secs_f64(margin_ms / 1e3)
            .map_err(|_| anyhow!("`--margin-ms` is {margin_ms}; pass 0 or more"))?;
        let name = self.name.as_str().into();
        Ok(Config { name, policy: self.policy, spare, margin, seed: rand::random() })
    }
}

/// Serves until SIGTERM or SIGINT, then answers the queries that it has accepted.
pub fn run(args: Args) -> anyhow::Result<()> {
    tailcut_wire::raise_open_file_limit();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(args))
}

async fn serve(args: Args) -> anyhow::Result<()> {
    let bundle = Arc::new(Bundle::open(&args.bundle)?);
    let ring = read_fleet(&args.fleet, &args.name)
        .with_context(|| format!("cannot use the fleet file `{}`", args.fleet.display()))?;
    let (dispatcher, dispatching) = Dispatcher::start(args.config()?, args.audit_log.as_deref())?;
    dispatcher.set_fleet(Arc::new(ring));

    let listen = |address, flag| {
        edge::listen(address).with_context(|| {
            format!("cannot listen on {address}; pass another address to `{flag}`")
        })
    };
    let (http, grpc) = (listen(args.http, "--http")?, listen(args.grpc, "--grpc")?);
    let ready = serde_json::json!({ "http": http.local_addr()?, "grpc": grpc.local_addr()? });
    let shutdown = shutdown_signal()?;
    wait_for_servers(&dispatcher, bundle.digest()).await;
    println!("{ready}");

    // Our own dispatcher keeps the task alive, so it can only end first by failing.
    let catalog = Catalog::single(bundle);
    tokio::select! {
        served = edge::serve(http, grpc, catalog, dispatcher.clone(), args.edge, shutdown) => served?,
        dispatched = dispatching => dispatched?.context("dispatching failed")?,
    }
    Ok(())
}

async fn wait_for_servers(dispatcher: &Dispatcher, bundle: Digest) {
    let reachable = async {
        while !dispatcher.can_serve(bundle).await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    if tokio::time::timeout(PATIENCE, reachable).await.is_err() {
        tracing::warn!(
            "no server with this bundle is reachable, so queries are refused until one is; \
             check the servers' addresses and their `--bundle`"
        );
    }
}

fn shutdown_signal() -> std::io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

fn read_fleet(path: &Path, own_name: &str) -> anyhow::Result<Ring> {
    #[derive(Deserialize)]
    struct Fleet {
        servers: Vec<Server>,
        frontends: Vec<String>,
    }
    #[derive(Deserialize)]
    struct Server {
        name: String,
        address: String,
        rack: String,
    }

    let Fleet { servers, frontends } = serde_json::from_slice(&std::fs::read(path)?)?;
    ensure!(
        frontends.iter().any(|name| name == own_name),
        "`{own_name}` is not among its `frontends`; add it, or pass one of them to `--name`"
    );
    let servers = servers.into_iter().map(|Server { name, address, rack }| {
        ensure!(
            address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok()),
            "server `{name}` has the address `{address}`; write it as `host:port`"
        );
        Ok(ServerInfo { name: name.into(), address: address.into(), rack: rack.into() })
    });
    Ok(Ring::new(
        servers.collect::<Result<_, _>>()?,
        frontends.into_iter().map(Arc::from).collect(),
    ))
}
