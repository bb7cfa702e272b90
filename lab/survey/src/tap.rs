//! A relay in front of each server, which passes HTTP and gRPC through and times the inferences.

use std::fs::File;
use std::io::{LineWriter, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use http_body_util::{BodyExt, Collected, Either};
use hyper::body::Incoming;
use hyper::http::uri::Authority;
use hyper::service::service_fn;
use hyper::{HeaderMap, Request, Response, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use serde_json::json;
use signal_hook::consts::{SIGINT, SIGTERM};
use tailcut_transport::PlainAuthority;
use tokio::net::{TcpListener, TcpStream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;

use crate::upstream::{Failure, Upstream, dial, reopen};

/// What nginx logs when the client went away first.
const CLIENT_GONE: u16 = 499;

type Body = Either<Incoming, Collected<Bytes>>;

#[derive(Clone, Debug)]
pub struct Route {
    pub listen: SocketAddr,
    server: Authority,
}

impl FromStr for Route {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let route = text.split_once('=').and_then(|(listen, server)| {
            let server = server.parse().ok().filter(|server: &Authority| server.port().is_some());
            Some(Self { listen: listen.parse().ok()?, server: server? })
        });
        route.context("write LISTEN=SERVER, as in `127.0.0.1:9000=10.0.0.5:8000`")
    }
}

/// Relays until SIGINT or SIGTERM, and adds each inference to the `log`.
pub fn watch(routes: &[Route], log: &Path) -> Result<()> {
    let cannot_write = || format!("cannot write to `{}`", log.display());
    let file = File::options().create(true).append(true).open(log).with_context(cannot_write)?;
    let (lines, written) = mpsc::channel::<String>();
    // On a thread of its own, so that a slow or full disk holds up no request.
    let writer = std::thread::spawn(move || {
        let mut file = LineWriter::new(file);
        written.into_iter().try_for_each(|line| writeln!(file, "{line}"))
    });
    let runtime = tokio::runtime::Runtime::new()?;
    let relayed = runtime.block_on(relay(routes, lines));
    drop(runtime);
    // The runtime leaves its handlers behind, and they would swallow a second Ctrl-C.
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, Arc::new(true.into()))?;
    }
    writer.join().expect("writing does not panic").with_context(cannot_write)?;
    relayed
}

async fn relay(routes: &[Route], lines: Sender<String>) -> Result<()> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tailcut_wire::raise_open_file_limit();
    let mut addresses = Vec::new();
    for Route { listen, server } in routes {
        let listener = TcpListener::bind(listen)
            .await
            .with_context(|| format!("cannot listen on {listen}"))?;
        let address = *addresses.push_mut(listener.local_addr()?);
        let tap = Tap { server: server.clone(), lines: lines.clone() };
        tokio::spawn(tap.accept(listener, address));
    }
    println!("{}", json!({ "listening": addresses }));
    eprintln!(
        "Send the traffic here. After some minutes, move it back and press Ctrl-C for the report."
    );
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}

#[derive(Clone)]
struct Tap {
    server: Authority,
    lines: Sender<String>,
}

impl Tap {
    async fn accept(self, mut listener: TcpListener, address: SocketAddr) {
        let mut is_dead = Arc::new(Notify::new());
        loop {
            tokio::select! {
                accepted = listener.accept() => match accepted {
                    Ok((socket, _)) => _ = tokio::spawn(self.clone().serve(socket, is_dead.clone())),
                    // Most likely we are out of descriptors, and retrying at once would only spin.
                    Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
                },
                () = is_dead.notified() => {
                    drop(listener);
                    (listener, is_dead) = (reopen(address, &self.server).await, Arc::default());
                }
            }
        }
    }

    /// The client's connection ends when the server's does.
    async fn serve(self, socket: TcpStream, is_dead: Arc<Notify>) {
        let Ok(upstream) = dial(&self.server).await.map(Upstream::new) else {
            // It stands for the request that the connection was opened for.
            Entry::begin(&self).status = StatusCode::BAD_GATEWAY.as_u16();
            return is_dead.notify_one();
        };
        _ = socket.set_nodelay(true);
        let upstream = Arc::new(upstream);
        let service = service_fn(|request| self.clone().pass(upstream.clone(), request));
        let mut http = auto::Builder::new(TokioExecutor::new());
        http.http1().half_close(true).http2().max_concurrent_streams(None);
        // Calls expire unseen during a pause of ours, and twenty would close the connection.
        http.http2().max_pending_accept_reset_streams(usize::MAX);
        let socket = TokioIo::new(PlainAuthority::new(socket));
        let mut serving = std::pin::pin!(http.serve_connection(socket, service));
        tokio::select! {
            _ = &mut serving => return,
            () = upstream.has_ended.notified() => {}
        }
        serving.as_mut().graceful_shutdown();
        _ = serving.await;
    }

    /// If the server gives no response, nor do we.
    async fn pass(
        self,
        upstream: Arc<Upstream>,
        request: Request<Incoming>,
    ) -> Result<Response<Body>, Failure> {
        let path = request.uri().path();
        let is_inference = path.ends_with("/infer") || path.ends_with("/ModelInfer");
        let mut entry = is_inference.then(|| Entry::begin(&self));
        let passed = Self::forward(&upstream, request, is_inference).await;
        let status = passed.as_ref().map_or(StatusCode::BAD_GATEWAY, |it| it.1);
        entry.iter_mut().for_each(|entry| entry.status = status.as_u16());
        Ok(passed?.0)
    }

    /// An inference's response is read `whole`, to time its end and see how it went. Any other may
    /// be a stream.
    async fn forward(
        upstream: &Upstream,
        request: Request<Incoming>,
        whole: bool,
    ) -> Result<(Response<Body>, StatusCode), Failure> {
        let (head, body) = upstream.send(request).await?.into_parts();
        let grpc_in_head = grpc_status(&head.headers);
        let status = grpc_in_head.unwrap_or(head.status);
        // A gRPC error that comes in the head must go on as a head alone.
        if !whole || grpc_in_head.is_some() {
            return Ok((Response::from_parts(head, Either::Left(body)), status));
        }
        let body = body.collect().await?;
        let status = body.trailers().and_then(grpc_status).unwrap_or(status);
        Ok((Response::from_parts(head, Either::Right(body)), status))
    }
}

/// As the HTTP status that the log would have for the same outcome.
fn grpc_status(headers: &HeaderMap) -> Option<StatusCode> {
    Some(match headers.get("grpc-status")?.as_bytes() {
        b"0" => StatusCode::OK,
        // Invalid argument, not found, permission denied, and unauthenticated.
        b"3" | b"5" | b"7" | b"16" => StatusCode::BAD_REQUEST,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    })
}

/// Logged when dropped, which is also how a request ends whose client gives up.
struct Entry<'a> {
    tap: &'a Tap,
    since_1970: Duration,
    began: Instant,
    status: u16,
}

impl<'a> Entry<'a> {
    fn begin(tap: &'a Tap) -> Self {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { tap, since_1970, began: Instant::now(), status: CLIENT_GONE }
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        let line = json!({
            "start_s": self.since_1970.as_micros() as f64 / 1e6,
            "duration_us": self.began.elapsed().as_micros() as u64,
            "server": self.tap.server.as_str(),
            "status": self.status,
        });
        _ = self.tap.lines.send(line.to_string());
    }
}
