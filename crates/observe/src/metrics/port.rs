//! Serves a node's counts.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::builder::BoolishValueParser;
use tailcut_secure::Exposure;
use tokio::net::TcpListener;

use super::scrapes::note_scrape;
use super::snapshot::{Minute, Snapshot};
use super::text::CONTENT_TYPE;
use crate::web::{self, Request, StatusCode};

/// A node keeps this many snapshots, this far apart, so that one look shows its last minute.
const KEPT: (usize, Duration) = (12, Duration::from_secs(5));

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
            "/ready" => readiness(is_ready()),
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
                    return readiness(snapshot().await.is_some_and(|it| it.is_ready()));
                }
                _ => return web::error(StatusCode::NOT_FOUND, "nothing is here; GET /metrics"),
            };
            let asked_at = Instant::now();
            match snapshot().await {
                Some(snapshot) if as_text => {
                    note_scrape(&request, asked_at);
                    web::ok(CONTENT_TYPE, snapshot.into_text())
                }
                Some(now) => web::json(&Minute { now, before: kept.borrow()[0].clone() }),
                None => web::error(StatusCode::SERVICE_UNAVAILABLE, "this node is stopping"),
            }
        };
        tokio::join!(web::serve(self.listener, respond), keep).0
    }
}

fn readiness(is_ready: bool) -> web::Response {
    match is_ready {
        true => web::ok("text/plain", "ready\n".to_owned()),
        false => web::error(StatusCode::SERVICE_UNAVAILABLE, "this node takes no queries"),
    }
}
