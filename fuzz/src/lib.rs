//! A real edge on loopback, for the targets that play a client. It has no servers, so a request
//! that passes every check is refused.

use std::cell::LazyCell;
use std::net::SocketAddr;
use std::sync::Arc;

use clap::Parser;
use tailcut_bundle::Bundle;
use tailcut_core::frontend::Config;
use tailcut_fleet::Served;
use tailcut_frontend::catalog::Catalog;
use tailcut_frontend::dispatch::Dispatcher;
use tailcut_frontend::edge;
use tailcut_transport::Listener;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};

pub fn demo_bundle() -> Arc<Bundle> {
    Arc::new(Bundle::open(concat!(env!("CARGO_MANIFEST_DIR"), "/../demo/bundles/1")).unwrap())
}

pub fn config() -> Config {
    let (policy, margin) = (Default::default(), Config::DEFAULT_MARGIN);
    Config { name: "fuzz".into(), policy, spare: 0.25, margin, agreement_floor: None, seed: 0 }
}

#[derive(Clone, Copy)]
pub enum Port {
    Http,
    Grpc,
}

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    settings: edge::Settings,
}

thread_local!(static EDGE: LazyCell<(Runtime, [SocketAddr; 2])> = LazyCell::new(start));

fn start() -> (Runtime, [SocketAddr; 2]) {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let addresses = runtime.block_on(async {
        let [(http, for_http), (grpc, for_grpc)] =
            ["127.0.0.1:0"; 2].map(|any| Listener::tcp(any.parse().unwrap()).unwrap());
        let catalog = Catalog::default();
        catalog.replace(&[Served::only(demo_bundle())], &[]);
        let (dispatcher, _) = Dispatcher::start(config(), Default::default(), None).unwrap();
        // Longer than the fuzzer's own limit, so that the edge's time-out cannot hide a hang.
        let Flags { settings } = Flags::parse_from(["fuzz", "--read-timeout-ms=600000"]);
        let (open, forever) = (edge::Access::default(), std::future::pending());
        tokio::spawn(edge::serve(http, grpc, catalog, dispatcher, settings, open, forever));
        [for_http, for_grpc]
    });
    (runtime, addresses)
}

/// Runs `client` on a new connection. The edge shares its thread, so both count as coverage.
pub fn connect(port: Port, client: impl AsyncFnOnce(&mut TcpStream)) {
    EDGE.with(|edge| {
        let (runtime, addresses) = &**edge;
        runtime.block_on(async {
            let mut socket = TcpStream::connect(addresses[port as usize]).await.unwrap();
            // Closed sockets would otherwise use up the machine's ports.
            socket.set_zero_linger().unwrap();
            client(&mut socket).await;
        });
    });
}
