//! `tailcut proxy`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use hyper_util::server::graceful::GracefulShutdown;
use tailcut_core::client::Config;
use tailcut_frontend::edge::relay::intake::Intake;
use tailcut_secure::{CallerTls, EdgeTls, Exposure};
use tokio::time::{sleep, timeout};

use crate::driver::Driver;
use crate::listener::{Address, Listener};
use crate::names::{Name, Names, resolve};
use crate::requests::Proxy;

/// How long the ready line waits for frontends that neither answer nor refuse.
const CONNECT_PATIENCE: Duration = Duration::from_millis(250);
/// Calls end by their deadlines, but a stream could keep us for ever.
const DRAIN_LIMIT: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The frontends' HTTP ports, as `[https://]HOST:PORT`. Each address of a name is a frontend,
    /// and names are looked up again every few seconds. Do not name a load balancer.
    #[arg(long, value_name = "A,B,...", value_delimiter = ',', required = true)]
    frontends: Vec<Name>,
    /// Where HTTP callers connect: an address, `unix:PATH`, or `unix:@NAME` for an abstract socket
    /// that serves only this user. Port 0 picks a free one, which the ready line on stdout names.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8000")]
    http: Address,
    /// Where gRPC callers connect.
    #[arg(long, value_name = "ADDR")]
    grpc: Option<Address>,
    /// The share of a request's time for which a frontend may leave a ping unanswered. With 0, it
    /// is left only when its connection ends or a request on it runs out of time.
    #[arg(long, value_name = "SHARE", default_value_t = Config::DEFAULT_PATIENCE)]
    patience: f32,
    /// A PEM file of the authorities that sign `https://` frontends [default: the system's].
    #[arg(long, value_name = "FILE")]
    frontends_ca: Option<PathBuf>,
    /// Serve callers over TLS only, with tls.crt and tls.key from this folder.
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
    #[command(flatten)]
    exposure: Exposure,
    /// The largest request body in MiB.
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u32).range(1..=1024))]
    max_body_mb: u32,
    /// Memory in MiB for the bodies of all requests under way; beyond it, requests are refused.
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u32).range(1..))]
    max_buffered_mb: u32,
    /// Also stop when stdin ends, so as not to outlive a parent that holds its other end.
    #[arg(long)]
    until_stdin_ends: bool,
}

/// Serves until SIGTERM or SIGINT, then finishes the requests that it has accepted.
pub fn run(args: Args) -> Result<()> {
    tailcut_wire::raise_open_file_limit();
    let runtime = tailcut_frontend::runtime::build(Duration::ZERO)?;
    let served = runtime.block_on(serve(args));
    // A read of stdin or a name's look-up may never end.
    runtime.shutdown_background();
    served
}

async fn serve(args: Args) -> Result<()> {
    let Args { patience, max_body_mb, max_buffered_mb, .. } = args;
    ensure!((0.0..1.0).contains(&patience), "`--patience` is {patience}; pass 0 or more, below 1");
    let listen = |address: &Address, flag, protocol| {
        if let Address::Tcp(address) = address {
            args.exposure.check(*address, &[("--tls", args.tls.is_some())])?;
        }
        let tls = args.tls.as_ref().map(|dir| EdgeTls::new(dir, protocol)).transpose()?;
        Listener::bind(address, tls).with_context(|| {
            format!("cannot listen on {address}; pass another address to `{flag}`")
        })
    };
    let http = listen(&args.http, "--http", "http/1.1")?;
    let grpc = args.grpc.as_ref().map(|address| listen(address, "--grpc", "h2")).transpose()?;
    let is_encrypted = args.frontends.iter().any(|name| name.tls);
    ensure!(
        is_encrypted || args.frontends_ca.is_none(),
        "`--frontends-ca` is for TLS; write the frontends as `https://HOST:PORT`"
    );
    let tls = is_encrypted.then(|| CallerTls::new(args.frontends_ca.as_deref())).transpose()?;
    let signalled = tailcut_frontend::runtime::shutdown_signal()?;

    let config = Config { patience: (patience > 0.0).then_some(patience), seed: rand::random() };
    let client = Driver::start(config, tls)?;
    let (names, follower) = (Names::look_up(args.frontends.clone(), resolve).await, client.clone());
    client.set_frontends(names.found());
    tokio::spawn(names.follow(move |found| follower.set_frontends(found)));
    let connected = async {
        while client.status().await.is_connecting {
            sleep(Duration::from_millis(1)).await;
        }
    };
    _ = timeout(CONNECT_PATIENCE, connected).await;
    let grpc_address = grpc.as_ref().map(|listener| listener.address.to_string());
    let ready = serde_json::json!({ "http": http.address.to_string(), "grpc": grpc_address });
    tailcut_observe::log::announce(ready);

    let intake = Intake::new((max_body_mb as usize) << 20, (max_buffered_mb as usize) << 20);
    let (proxy, connections) = (Arc::new(Proxy { intake, client }), GracefulShutdown::new());
    let accepting = grpc.into_iter().chain([http]).map(|it| it.accept(&proxy, &connections));
    let (mut stdin, mut nowhere) = (tokio::io::stdin(), tokio::io::sink());
    tokio::select! {
        _ = futures::future::join_all(accepting) => {}
        () = signalled => {}
        _ = tokio::io::copy(&mut stdin, &mut nowhere), if args.until_stdin_ends => {}
    }
    _ = timeout(DRAIN_LIMIT, connections.shutdown()).await;
    Ok(())
}
