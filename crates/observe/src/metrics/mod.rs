//! A node's metrics port: `/metrics` for Prometheus, and the same as JSON at `/snapshot`.

mod frontend;
mod histogram;
mod server;
mod text;

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use clap::builder::BoolishValueParser;
pub use frontend::{Agreement, FrontendSnapshot, Outcomes, ServerHealth, ServiceTime, Usage};
use futures::{StreamExt, stream};
pub use histogram::Histogram;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use server::{JobCounts, ServerSnapshot};
use tailcut_fleet::{Kind, Member};
use tailcut_secure::Exposure;
pub use text::{CONTENT_TYPE, Text, render};
use tokio::net::TcpListener;

use crate::web::{self, Request, StatusCode};

/// A node keeps this many snapshots, this far apart, so that one look shows its last minute.
const KEPT: (usize, Duration) = (12, Duration::from_secs(5));

/// All that a node has counted since it started.
pub trait Snapshot: Serialize + DeserializeOwned + Clone + Default + Send + Sync + 'static {
    fn write(&self, text: &mut Text);

    /// What `/ready` says. Frontends have none here: theirs is on the port that clients use.
    fn is_ready(&self) -> Option<bool> {
        None
    }

    /// The body of `/metrics`.
    fn into_text(self) -> String {
        render(move |text| {
            self.write(text);
            write_process(text);
        })
    }
}

/// What `/snapshot` gives.
#[derive(Default, Serialize, Deserialize)]
pub struct Minute<S> {
    #[serde(flatten)]
    pub now: S,
    /// A minute ago, or else at the node's start.
    #[serde(default)]
    pub before: S,
}

/// The nodes that answered, by name.
pub type Minutes<S> = BTreeMap<String, Minute<S>>;

/// Of each kind. A request's time runs from when it is made, so more at once would wait for our own
/// threads. With fewer, a zone that is dark would hold the rest up for long.
const ASKED_AT_ONCE: usize = 400;

/// Asks every node, on all of the runtime's threads.
pub async fn ask(
    client: &web::Client,
    members: &[Member],
) -> (Minutes<FrontendSnapshot>, Minutes<ServerSnapshot>) {
    tokio::join!(ask_each(client, members, Kind::Frontend), ask_each(client, members, Kind::Server))
}

async fn ask_each<S: Snapshot>(client: &web::Client, members: &[Member], kind: Kind) -> Minutes<S> {
    let requests = members.iter().filter(|it| it.kind == kind).filter_map(|member| {
        let request = client.get(format!("http://{}/snapshot", member.metrics.as_ref()?));
        let name = member.name.clone();
        Some(tokio::spawn(async move {
            let body = request.send().await.ok()?.bytes().await.ok()?;
            Some((name, serde_json::from_slice(&body).ok()?))
        }))
    });
    let replies = stream::iter(requests).buffer_unordered(ASKED_AT_ONCE);
    replies.filter_map(async |reply| reply.ok()?).collect().await
}

#[derive(Clone, Debug, clap::Args)]
pub struct MetricsArgs {
    /// Where Prometheus, `tailcut status` and `watch` read this node's metrics, in plain HTTP. Port 0 picks a
    /// free one, which the ready line on stdout and `tailcut status --json` name.
    #[arg(long, env = "TAILCUT_METRICS", value_name = "ADDR", default_value = "127.0.0.1:0")]
    metrics: SocketAddr,
    /// Let `--metrics` listen beyond loopback. Anyone who reaches it can read counts and the names
    /// of servers, versions and tenants, but no query, and can change nothing.
    // Lets Prometheus scrape from another machine, at 46-57 us of CPU a scrape. Off, as the port
    // has no TLS and no tokens. Turn it on within a private network (journals 051 and 296).
    #[arg(long, env = "TAILCUT_PUBLIC_METRICS", value_parser = BoolishValueParser::new())]
    public_metrics: bool,
}

pub struct MetricsPort {
    listener: TcpListener,
    pub address: SocketAddr,
}

impl MetricsPort {
    pub async fn open(args: &MetricsArgs, exposure: &Exposure) -> anyhow::Result<Self> {
        let MetricsArgs { metrics, public_metrics } = *args;
        exposure.check(metrics, &[("--public-metrics", public_metrics)])?;
        Self::bind(metrics).await
    }

    pub async fn bind(metrics: SocketAddr) -> anyhow::Result<Self> {
        let listener = TcpListener::bind(metrics).await.with_context(|| {
            format!("cannot listen on {metrics}; pass another address to `--metrics`")
        })?;
        Ok(Self { address: listener.local_addr()?, listener })
    }

    /// Where others reach this port, on a node that they reach at `node`, a `HOST:PORT`.
    pub fn advertised(&self, node: &str) -> String {
        let port = self.address.port();
        let is_nowhere = node.parse().is_ok_and(|node: SocketAddr| node.ip().is_unspecified());
        match node.rsplit_once(':') {
            _ if !self.address.ip().is_unspecified() => self.address.to_string(),
            Some((host, _)) if !is_nowhere => format!("{host}:{port}"),
            _ => format!("{}:{port}", rustix::system::uname().nodename().to_string_lossy()),
        }
    }

    /// For a process that keeps no snapshots.
    pub async fn serve_text(
        self,
        text: impl Fn() -> String,
        is_ready: impl Fn() -> bool,
    ) -> Infallible {
        let respond = async |request: Request| match request.uri().path() {
            "/metrics" => web::ok(CONTENT_TYPE, text()),
            "/ready" => readiness(Some(is_ready())),
            _ => web::error(StatusCode::NOT_FOUND, "nothing is here; GET /metrics"),
        };
        web::serve(self.listener, respond).await
    }

    /// `snapshot` gives `None` once the node has stopped.
    pub async fn serve<S: Snapshot>(self, snapshot: impl AsyncFn() -> Option<S>) -> Infallible {
        let kept = RefCell::new(VecDeque::from(vec![S::default(); KEPT.0]));
        let keep = async {
            loop {
                tokio::time::sleep(KEPT.1).await;
                if let Some(now) = snapshot().await {
                    kept.borrow_mut().pop_front();
                    kept.borrow_mut().push_back(now);
                }
            }
        };
        let respond = async |request: Request| {
            let as_text = match request.uri().path() {
                "/metrics" => true,
                "/snapshot" => false,
                "/ready" => {
                    return readiness(snapshot().await.map_or(Some(false), |s| s.is_ready()));
                }
                _ => return web::error(StatusCode::NOT_FOUND, "nothing is here; GET /metrics"),
            };
            match snapshot().await {
                Some(snapshot) if as_text => web::ok(CONTENT_TYPE, snapshot.into_text()),
                Some(now) => web::json(&Minute { now, before: kept.borrow()[0].clone() }),
                None => web::error(StatusCode::SERVICE_UNAVAILABLE, "this node is stopping"),
            }
        };
        tokio::join!(web::serve(self.listener, respond), keep).0
    }
}

fn readiness(is_ready: Option<bool>) -> web::Response {
    match is_ready {
        Some(true) => web::ok("text/plain", "ready\n".to_owned()),
        Some(false) => web::error(StatusCode::SERVICE_UNAVAILABLE, "this node takes no queries"),
        None => web::error(StatusCode::NOT_FOUND, "GET /v2/health/ready on the `--http` port"),
    }
}

/// Under the names that every Prometheus client library uses.
fn write_process(text: &mut Text) {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    text.counter("process_cpu_seconds_total", "User and system CPU time.")
        .value(cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    if let Some(kib) = resident.and_then(|kib| kib.trim().parse::<u64>().ok()) {
        text.gauge("process_resident_memory_bytes", "Resident memory.").value(kib << 10);
    }
    text.gauge("tailcut_build_info", "Always 1, with the release as a label.")
        .with(&[("release", env!("CARGO_PKG_VERSION"))], 1);
}
