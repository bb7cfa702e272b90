//! A relay in front of each server, which passes HTTP and gRPC through and times the inferences.

use std::fs::File;
use std::io::{LineWriter, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::StatusCode;
use hyper::http::uri::Authority;
use serde_json::json;
use signal_hook::consts::{SIGINT, SIGTERM};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;

use crate::recording::Recorder;
use crate::upstream::{dial, hung_up, reopen};
use crate::{http1, http2};

const HTTP2_START: &[u8; 4] = b"PRI ";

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
        let log = Recorder { server: server.clone(), lines: lines.clone() };
        tokio::spawn(accept(log, listener, address));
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

async fn accept(log: Recorder, mut listener: TcpListener, address: SocketAddr) {
    let mut is_dead = Arc::new(Notify::new());
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((socket, _)) => _ = tokio::spawn(serve(log.clone(), socket, is_dead.clone())),
                // Most likely we are out of descriptors, and retrying at once would only spin.
                Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
            },
            () = is_dead.notified() => {
                drop(listener);
                (listener, is_dead) = (reopen(address, &log.server).await, Arc::default());
            }
        }
    }
}

/// The client's connection ends when the server's does, even if it has sent nothing.
async fn serve(log: Recorder, mut client: TcpStream, is_dead: Arc<Notify>) {
    let Ok(server) = dial(&log.server).await else {
        // It stands for the request that the connection was opened for.
        log.begin().end(StatusCode::BAD_GATEWAY);
        return is_dead.notify_one();
    };
    _ = client.set_nodelay(true);
    let start = tokio::select! {
        start = first_bytes(&mut client) => start,
        () = hung_up(&server) => None,
    };
    match start {
        Some(it) if it.starts_with(HTTP2_START) => http2::relay(it, client, server, &log).await,
        Some(it) => http1::relay(it, client, server, &log).await,
        None => {}
    }
}

/// Enough of them to show the protocol.
async fn first_bytes(client: &mut TcpStream) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(http1::READ_BYTES);
    while bytes.len() < HTTP2_START.len() {
        client.read_buf(&mut bytes).await.ok().filter(|&count| count > 0)?;
    }
    Some(bytes)
}
