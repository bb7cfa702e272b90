//! `tailcut frontend`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use tailcut_core::frontend::{Config, FailedRecheck, Policy, Ring, Suspect};
use tailcut_fleet::store::Address;
use tailcut_fleet::{
    Announcement, FailedInputs, Findings, Host, Member, Node, NodeArgs, Partners, Served,
};
use tailcut_observe::metrics::{FrontendSnapshot, MetricsArgs, MetricsPort};
use tailcut_observe::trace::{Exporter, TraceArgs};
use tailcut_secure::{Dialer, EdgeTls, Exposure};
use tailcut_transport::{Protocol, Reserved, runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::catalog::Catalog;
use crate::dispatch::{AuditPaths, Dispatcher};
use crate::edge;

/// How long the ready line waits for a server.
const PATIENCE: Duration = Duration::from_secs(2);
const READ_AGREEMENT_EVERY: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Unique among the frontends. It decides the servers that this one keeps to [default: the
    /// host's name and the HTTP port].
    #[arg(long, env = "TAILCUT_NAME")]
    name: Option<String>,
    /// Where HTTP clients connect. Port 0 picks a free one, which the ready line on stdout names.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8000")]
    http: SocketAddr,
    /// The HTTP address that the fleet's list of members gives for this frontend [default: `--http`].
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Where gRPC clients connect.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8001")]
    grpc: SocketAddr,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    exposure: Exposure,
    /// How to cope with slow and lost servers.
    // With `resend`, every answer is exact. Not the default, as `busy` then missed 0.07% in place of
    // 0.003%. Choose it if no answer may be approximate. The rest are for comparison (journals 027
    // and 146).
    #[arg(long, default_value_t)]
    policy: Policy,
    /// The servers beyond those that the traffic needs, as a share of them. Redundant work takes
    /// idle lanes whatever this says, up to a quarter of all lanes at peak. A larger share allows more.
    #[arg(long, value_name = "SHARE", default_value_t = 0.25)]
    spare: f64,
    /// The part of each deadline that is kept for the request's way here and the response's way
    /// back. Raise it if clients see late responses.
    #[arg(long, value_name = "MS", default_value_t = Config::DEFAULT_MARGIN.as_secs_f64() * 1e3)]
    margin_ms: f64,
    /// Serve exact answers only, and spend nothing on parity, for a version whose agreement with the
    /// model is below this share, held out or live. 0 turns it off [default: 0.6, or four fifths of
    /// the held-out agreement if that is more].
    #[arg(long, value_name = "SHARE")]
    agreement_floor: Option<f32>,
    /// Appends one JSON line for each reconstruction, before its response leaves.
    // Lets every reconstruction be computed again. Off, as each then waits for the disk, and is
    // refused if that is stuck. Its cost in time was not measured. Turn it on if you must account
    // for approximate answers (journal 096).
    #[arg(long, value_name = "FILE")]
    audit_log: Option<PathBuf>,
    /// Stop using a server once neither it nor this frontend has reached the store for 12 s.
    // No withdrawn version then answers for longer than that, and no order fails for nodes that
    // vanished together. Off, as the whole fleet would refuse queries while the store is down. Turn
    // it on if a withdrawal matters more than that (journal 1241).
    #[arg(long)]
    needs_store: bool,
    #[command(flatten)]
    edge: edge::Settings,
    #[command(flatten)]
    access: edge::AccessArgs,
    #[command(flatten)]
    metrics: MetricsArgs,
    #[command(flatten)]
    traces: TraceArgs,
}

impl Args {
    fn guards(&self) -> [(&str, bool); 3] {
        let store = &self.node.store;
        // A folder is a fleet on one machine, and a server that leaves loopback has its own check.
        let alone = matches!(store.store, Address::Folder(_));
        [
            ("--tls", self.access.tls.is_some()),
            ("--tokens", self.access.tokens.is_some()),
            ("--cluster-tls", alone || store.credentials.cluster_tls.is_some()),
        ]
    }

    fn config(&self, name: &str) -> anyhow::Result<Config> {
        let Self { spare, margin_ms, .. } = *self;
        ensure!(spare.is_finite() && spare >= 0.0, "`--spare` is {spare}; pass 0 or more");
        let margin = Duration::try_from_secs_f64(margin_ms / 1e3)
            .map_err(|_| anyhow!("`--margin-ms` is {margin_ms}; pass 0 or more"))?;
        let floor_is_a_share =
            self.agreement_floor.is_none_or(|floor| (0.0..=1.0).contains(&floor));
        ensure!(floor_is_a_share, "`--agreement-floor` is a share; pass 0 to 1");
        let name = name.into();
        Ok(Config {
            name,
            policy: self.policy,
            spare,
            margin,
            agreement_floor: self.agreement_floor,
            seed: rand::random(),
        })
    }
}

/// Serves until SIGTERM or SIGINT, then answers the queries that it has accepted.
pub fn run(mut args: Args) -> anyhow::Result<()> {
    args.edge.zone = args.node.zone.clone().unwrap_or_default();
    tailcut_wire::raise_open_file_limit();
    args.edge.limits.reserve_descriptors();
    runtime::build()?.block_on(serve(args))
}

async fn serve(args: Args) -> anyhow::Result<()> {
    let taken =
        |address, flag| format!("cannot listen on {address}; pass another address to `{flag}`");
    let reserve = |address, flag| {
        args.exposure.check(address, &args.guards())?;
        Reserved::tcp(address).with_context(|| taken(address, flag))
    };
    let (http, address) = reserve(args.http, "--http")?;
    let (grpc, grpc_address) = reserve(args.grpc, "--grpc")?;
    let metrics = MetricsPort::open(&args.metrics, &args.exposure).await?;
    let ready = serde_json::json!({
        "http": address,
        "grpc": grpc_address,
        "metrics": metrics.address,
    });
    let name = args.name.clone().unwrap_or_else(|| {
        format!("{}-{}", rustix::system::uname().nodename().to_string_lossy(), address.port())
    });
    let access = edge::Access::new(&args.access)?;
    let audit = args.audit_log.clone().map(|log| AuditPaths { log, cache: args.node.cache() });
    let dialer = Dialer::new(args.node.store.credentials.cluster_tls.as_deref())?;
    let (dispatcher, dispatching) = Dispatcher::start(args.config(&name)?, dialer, audit)?;
    if let Some(exporter) = Exporter::start(&args.traces, &name)? {
        dispatcher.trace_to(exporter);
    }
    let signalled = runtime::shutdown_signal()?;
    if args.audit_log.is_some() {
        // Whatever rotates logs may send this. The log needs no telling, and we must not die of it.
        drop(signal(SignalKind::hangup())?);
    }
    let view = View {
        catalog: Catalog::default(),
        dispatcher,
        findings: watch::Sender::default(),
        needs_store: args.needs_store,
    };
    let mut member =
        Member::frontend(&name, &args.advertise.unwrap_or_else(|| address.to_string()));
    member.metrics = Some(metrics.advertised(&member.address));
    member.deadline_us = Some(args.edge.deadline().as_micros() as u64);
    let node = Node::start(&args.node, member, view.clone())?;
    let http = http.listen().with_context(|| taken(address, "--http"))?;
    let grpc = grpc.listen().with_context(|| taken(grpc_address, "--grpc"))?;

    // Until the node has caught up, the catalog is empty and the edge refuses every query.
    let announce = async {
        node.joined().await;
        view.wait_for_servers().await;
        tailcut_observe::log::announce(ready);
        std::future::pending().await
    };
    let deadline_ms = args.edge.deadline().as_micros() as f64 / 1e3;
    let is_draining = Cell::new(false);
    let signalled = async {
        signalled.await;
        is_draining.set(true);
    };
    let tls = access.tls(Protocol::Http);
    let snapshot = async || {
        let has_expired = tls.as_ref().is_some_and(EdgeTls::has_expired);
        let is_ready =
            !is_draining.get() && view.dispatcher.can_serve_any(view.catalog.defaults()).await;
        Some(FrontendSnapshot {
            deadline_ms,
            is_ready,
            has_expired,
            rollouts: view.catalog.rollouts(),
            ..view.dispatcher.snapshot().await?
        })
    };
    // Our own dispatcher keeps the task alive, so it can only end first by failing.
    let View { catalog, dispatcher, .. } = view.clone();
    tokio::select! {
        () = edge::serve(http, grpc, catalog, dispatcher, args.edge, access, signalled) => {}
        dispatched = dispatching => dispatched?.context("dispatching failed")?,
        () = announce => {}
        () = view.follow_agreement() => {}
        _ = metrics.serve(snapshot) => {}
    }
    // Only now, since a rollout must wait for a frontend for as long as it answers queries.
    node.leave().await;
    Ok(())
}

/// The two places where the control plane's news lands. Neither makes a query wait.
#[derive(Clone)]
struct View {
    catalog: Catalog,
    dispatcher: Dispatcher,
    /// What goes the other way, to `tailcut status`.
    findings: watch::Sender<Findings>,
    needs_store: bool,
}

impl Host for View {
    fn serve(&self, models: &[Served], missing: &[String]) {
        self.catalog.replace(models, missing);
    }

    fn take_stock(&self, settings: &BTreeMap<String, tailcut_fleet::Settings>) {
        self.catalog.take_stock(settings);
    }

    fn findings(&self) -> watch::Receiver<Findings> {
        self.findings.subscribe()
    }

    fn partners(&self) -> Partners {
        self.dispatcher.track_partners()
    }

    fn announce(&self, ours: Announcement) {
        self.dispatcher.announce(ours);
    }

    fn needs_store(&self) -> bool {
        self.needs_store
    }

    fn route(&self, ring: Ring) {
        self.dispatcher.set_fleet(Arc::new(ring));
    }

    fn suspects(&self) -> watch::Receiver<Vec<Suspect>> {
        self.dispatcher.suspects.clone()
    }

    fn failed_inputs(&self) -> watch::Receiver<FailedInputs> {
        self.dispatcher.failed_inputs.clone()
    }

    fn failed_rechecks(&self) -> watch::Receiver<Vec<FailedRecheck>> {
        self.dispatcher.failed_rechecks.clone()
    }

    fn set_suspects(&self, suspects: Vec<Suspect>) {
        self.dispatcher.set_suspects(suspects);
    }
}

impl View {
    async fn follow_agreement(&self) {
        loop {
            tokio::time::sleep(READ_AGREEMENT_EVERY).await;
            let next_event = self.dispatcher.next_event();
            let FrontendSnapshot { agreement: versions, unsettled, .. } =
                self.dispatcher.snapshot().await.unwrap_or_default();
            let withheld = versions.iter().filter(|version| version.withheld);
            let names = withheld.map(|it| format!("{}/{}", it.model, it.version));
            let may_lapse = unsettled.is_some() || versions.iter().any(|version| version.withheld);
            self.findings
                .send_modify(|it| (it.withheld, it.unsettled) = (names.collect(), unsettled));
            // An idle frontend finds nothing new, and need not wake.
            if !may_lapse {
                next_event.await;
            }
        }
    }

    async fn wait_for_servers(&self) {
        let reachable = async {
            for bundle in self.catalog.defaults() {
                while !self.dispatcher.can_serve(bundle.digest()).await {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            }
        };
        if tokio::time::timeout(PATIENCE, reachable).await.is_err() {
            tracing::warn!(
                "a model has no server in reach, so its queries are refused until it has; \
                 see `tailcut status`"
            );
        }
    }
}
