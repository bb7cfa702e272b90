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
use http_body_util::{BodyExt, Collected, Either, Full};
use hyper::body::Incoming;
use hyper::http::uri::{Authority, Scheme};
use hyper::service::service_fn;
use hyper::{HeaderMap, Request, Response, StatusCode, Uri, Version};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use serde_json::json;
use signal_hook::consts::{SIGINT, SIGTERM};
use tokio::net::{TcpListener, TcpStream};
use tokio::signal::unix::{SignalKind, signal};
use tower::util::BoxCloneSyncService;

/// What nginx logs when the client went away first.
const CLIENT_GONE: u16 = 499;

type Body = Either<Incoming, Either<Collected<Bytes>, Full<Bytes>>>;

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
        addresses.push(listener.local_addr()?);
        let tap = Tap { server: server.clone(), lines: lines.clone() };
        tokio::spawn(tap.accept(listener));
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

/// Dials one server, whichever a request names.
type Dialer = BoxCloneSyncService<Uri, TokioIo<TcpStream>, std::io::Error>;

#[derive(Clone)]
struct Tap {
    server: Authority,
    lines: Sender<String>,
}

impl Tap {
    async fn accept(self, listener: TcpListener) {
        loop {
            let Ok((socket, _)) = listener.accept().await else {
                // Most likely we are out of descriptors, and retrying at once would only spin.
                tokio::time::sleep(Duration::from_millis(50)).await;
                continue;
            };
            _ = socket.set_nodelay(true);
            let tap = self.clone();
            tokio::spawn(async move {
                // Each connection has its own to the server, whose limits then apply as they would
                // without us.
                let clients = [false, true].map(|http2| tap.client(http2));
                let service = service_fn(|request: Request<Incoming>| {
                    let client = &clients[usize::from(request.version() == Version::HTTP_2)];
                    tap.clone().pass(client.clone(), request)
                });
                let mut http = auto::Builder::new(TokioExecutor::new());
                http.http1().half_close(true).http2().max_concurrent_streams(None);
                // Calls expire unseen during a pause of ours, and twenty would close the connection.
                http.http2().max_pending_accept_reset_streams(usize::MAX);
                _ = http.serve_connection(TokioIo::new(socket), service).await;
            });
        }
    }

    fn client(&self, http2: bool) -> Client<Dialer, Incoming> {
        let server = self.server.to_string();
        let dial = tower::service_fn(move |_: Uri| {
            let socket = TcpStream::connect(server.clone());
            async {
                let socket = socket.await?;
                socket.set_nodelay(true).map(|()| TokioIo::new(socket))
            }
        });
        Client::builder(TokioExecutor::new()).http2_only(http2).build(Dialer::new(dial))
    }

    async fn pass(
        self,
        client: Client<Dialer, Incoming>,
        request: Request<Incoming>,
    ) -> hyper::http::Result<Response<Body>> {
        let path = request.uri().path();
        let is_inference = path.ends_with("/infer") || path.ends_with("/ModelInfer");
        let mut entry = is_inference.then(|| Entry::begin(&self));
        let (response, status) = match self.forward(client, request, is_inference).await {
            Ok(passed) => passed,
            Err(error) => {
                let error = json!({ "error": format!("cannot reach {}: {error:#}", self.server) });
                let body = Either::Right(Either::Right(error.to_string().into()));
                let status = StatusCode::BAD_GATEWAY;
                (Response::builder().status(status).body(body)?, status)
            }
        };
        entry.iter_mut().for_each(|entry| entry.status = status.as_u16());
        Ok(response)
    }

    /// An inference's response is read `whole`, to time its end and see how it went. Any other may
    /// be a stream.
    async fn forward(
        &self,
        client: Client<Dialer, Incoming>,
        mut request: Request<Incoming>,
        whole: bool,
    ) -> Result<(Response<Body>, StatusCode)> {
        let mut uri = request.uri().clone().into_parts();
        uri.scheme.get_or_insert(Scheme::HTTP);
        uri.authority.get_or_insert_with(|| self.server.clone());
        *request.uri_mut() = Uri::from_parts(uri)?;
        let (head, body) = client.request(request).await?.into_parts();
        let grpc_in_head = grpc_status(&head.headers);
        let status = grpc_in_head.unwrap_or(head.status);
        // A gRPC error that comes in the head must go on as a head alone.
        if !whole || grpc_in_head.is_some() {
            return Ok((Response::from_parts(head, Either::Left(body)), status));
        }
        let body = body.collect().await?;
        let status = body.trailers().and_then(grpc_status).unwrap_or(status);
        Ok((Response::from_parts(head, Either::Right(Either::Left(body))), status))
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
