//! `tailcut server`.

use std::cell::Cell;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, ensure};
use tailcut_fleet::{Member, Node, NodeArgs};
use tailcut_observe::metrics::{MetricsArgs, MetricsPort, ServerSnapshot};
use tailcut_secure::{Acceptor, Exposure};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::gate::Open;
use crate::handle::{self, Handle};
use crate::manager::ModelManager;
use crate::process::reap_orphans;
use crate::settings::Settings;

/// How long after saying that it drains a server still takes jobs: many round trips.
const DRAIN: Duration = Duration::from_millis(250);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Where frontends connect. Port 0 picks a free one, which the ready line on stdout names.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7000")]
    listen: SocketAddr,
    /// Where frontends should connect, if that is not the `--listen` address.
    #[arg(long, env = "TAILCUT_ADVERTISE", value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Unique among the servers. Keep it across restarts, and the server keeps its frontends
    /// [default: the advertised address].
    #[arg(long, env = "TAILCUT_NAME")]
    name: Option<String>,
    /// Names what fails together with this server: a rack or a machine, within one zone. A group's queries
    /// go to different ones [default: the advertised host].
    #[arg(long, env = "TAILCUT_RACK")]
    rack: Option<String>,
    /// The machine that it runs on. If it keeps giving wrong answers, every server of that machine is
    /// fenced, so in a container pass the name of the container's host [default: the host name].
    #[arg(long, env = "TAILCUT_MACHINE", value_name = "NAME")]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    machine: Option<String>,
    /// Words by which `tailcut configure --place-on` can choose this server, such as `gpu`.
    #[arg(long, value_name = "LABEL,...", value_delimiter = ',')]
    label: Vec<String>,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    exposure: Exposure,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    metrics: MetricsArgs,
}

/// Serves until SIGTERM or SIGINT, then finishes the jobs that it holds.
pub fn run(args: Args) -> anyhow::Result<()> {
    run_with(args, |settings| handle::start(settings, Open::new(settings.batches)))
}

/// Like [`run`], for a caller that calls [`start`](handle::start) with a gate of its own.
pub fn run_with<Stopped: Future<Output = anyhow::Result<()>>>(
    args: Args,
    start: impl FnOnce(&Settings) -> anyhow::Result<(Handle, Stopped)>,
) -> anyhow::Result<()> {
    tailcut_wire::raise_open_file_limit();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(args, start))
}

async fn serve<Stopped: Future<Output = anyhow::Result<()>>>(
    args: Args,
    start: impl FnOnce(&Settings) -> anyhow::Result<(Handle, Stopped)>,
) -> anyhow::Result<()> {
    let certificates = args.node.store.credentials.cluster_tls.as_deref();
    args.exposure.check(args.listen, &[("--cluster-tls", certificates.is_some())])?;
    let acceptor = Acceptor::new(certificates)?;
    // Found out later, this would look like a bad bundle, and stop the whole fleet's rollout.
    args.settings.device.check()?;
    let (server, stopped) = start(&args.settings)?;

    let listener = TcpListener::bind(args.listen).await.with_context(|| {
        format!("cannot listen on {}; pass another address to `--listen`", args.listen)
    })?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let address = listener.local_addr()?;
    let manager = ModelManager::new(server.clone());
    let metrics = MetricsPort::open(&args.metrics, &args.exposure).await?;
    let ready = serde_json::json!({ "address": address, "metrics": metrics.address });
    let mut member = args.member(address)?;
    member.metrics = Some(metrics.advertised(&member.address));
    let node = Node::start(&args.node, member, manager.clone())?;

    let is_settled = Cell::new(false);
    let work = async {
        let announce = async {
            node.joined().await;
            manager.settle().await;
            is_settled.set(true);
            tailcut_observe::log::announce(ready);
        };
        tokio::join!(
            server.accept(listener, acceptor),
            manager.unload_unwanted(),
            manager.make_room_for_reloads(),
            reap_orphans(),
            announce
        )
    };
    let snapshot = async || {
        let awaits_witness = server.findings.borrow().awaits_witness();
        Some(ServerSnapshot {
            joined: node.is_ready() && is_settled.get(),
            awaits_witness,
            ..server.snapshot().await?
        })
    };
    tokio::pin!(stopped);
    tokio::select! {
        result = &mut stopped => return result,
        _ = work => {}
        _ = metrics.serve(snapshot) => {}
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    server.drain();
    tokio::join!(node.leave(), tokio::time::sleep(DRAIN));
    server.stop();
    stopped.await
}

impl Args {
    fn member(&self, bound: SocketAddr) -> anyhow::Result<Member> {
        ensure!(
            self.advertise.is_some() || !bound.ip().is_unspecified(),
            "frontends cannot connect to {bound}\n\
             hint: pass `--advertise HOST:PORT` with an address that they can reach"
        );
        let address = self.advertise.clone().unwrap_or_else(|| bound.to_string());
        let (host, _) = (address.rsplit_once(':'))
            .filter(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
            .with_context(|| format!("`--advertise` is `{address}`; write it as HOST:PORT"))?;
        let (name, rack) = (self.name.as_deref(), self.rack.as_deref());
        let member = Member::server(name.unwrap_or(&address), &address, rack.unwrap_or(host));
        let host_name = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        Ok(Member {
            labels: self.label.iter().cloned().collect(),
            machine: Some(self.machine.clone().unwrap_or_else(host_name)),
            class: Some(self.settings.platform()?),
            ..member
        })
    }
}
