//! `tailcut proxy`.

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tailcut_core::client::Config;
use tailcut_secure::{CallerTls, EdgeTls, Exposure};
use tailcut_transport::gate::Gate;
use tailcut_transport::memory::{Memory, TenantMemory};
use tailcut_transport::{Acceptor, Limits, Listener, Port, Protocol, Reserved, runtime};

use crate::driver::Driver;
use crate::link::Dialing;
use crate::names::{Name, Names, resolve};
use crate::requests::Proxy;
use crate::tokens::Tokens;

/// Stands in for the frontends' usual deadline until one of them has spoken.
const GUESSED_DEADLINE: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The frontends' HTTP ports, as `[https://]HOST:PORT`. Each address of a name is a frontend,
    /// and names are looked up again every few seconds. Do not name a load balancer.
    #[arg(long, value_name = "A,B,...", value_delimiter = ',', required = true)]
    frontends: Vec<Name>,
    /// Where HTTP callers connect: an address, `unix:PATH`, or `unix:@NAME` for an abstract socket
    /// that serves only this user. Port 0 picks a free one, which the ready line on stdout names.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8000")]
    http: String,
    /// Where gRPC callers connect.
    #[arg(long, value_name = "ADDR")]
    grpc: Option<String>,
    /// The share of a request's time for which a frontend may leave a ping unanswered. With 0, it
    /// is left only when its connection ends or a request on it runs out of time.
    #[arg(long, value_name = "SHARE", default_value_t = Config::DEFAULT_PATIENCE)]
    patience: f32,
    /// The availability zone that it runs in. It prefers the frontends that have the same `--zone`.
    // Keeps requests from crossing zones, as two in three otherwise do. Unset, as only you know the
    // zones. Set it whenever the frontends have theirs (journal 1502).
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// A PEM file of the authorities that sign `https://` frontends [default: the system's].
    #[arg(long, value_name = "FILE")]
    frontends_ca: Option<PathBuf>,
    /// Serve callers over TLS only, with tls.crt and tls.key from this folder.
    // Keeps callers' queries from being read on the way. Off, as a proxy usually shares its
    // callers' machine. Turn it on if it does not. Its cost was not measured (journal 306).
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
    /// Also serve `/metrics` here in plain HTTP, to anyone who reaches it, and `/ready`, which says
    /// whether a frontend is.
    // Lets Prometheus and a probe reach a sidecar whose callers' port is on loopback. Off, as that port
    // has `/metrics` too. Nothing was measured (journal 1522).
    #[arg(long, value_name = "ADDR")]
    metrics_address: Option<std::net::SocketAddr>,
    #[command(flatten)]
    exposure: Exposure,
    #[command(flatten)]
    limits: Limits,
    /// Also stop when stdin ends, so as not to outlive a parent that holds its other end.
    // Leaves no proxy behind when its parent is killed. Off, as a service's stdin ends at once. Use
    // it for a child process, as the Python client does. Nothing was measured (journal 102).
    #[arg(long)]
    until_stdin_ends: bool,
}

/// Serves until SIGTERM or SIGINT, then finishes the requests that it has accepted.
pub fn run(args: Args) -> Result<()> {
    tailcut_wire::raise_open_file_limit();
    args.limits.reserve_descriptors();
    crate::peek::start_threads();
    let runtime = runtime::build()?;
    let served = runtime.block_on(serve(args));
    // A read of stdin or a name's look-up may never end.
    runtime.shutdown_background();
    served
}

/// Where callers will connect.
enum Place {
    Tcp(Reserved),
    Unix(String),
}

fn taken(address: impl Display, flag: &str) -> String {
    format!("cannot listen on {address}; pass another address to `{flag}`")
}

async fn serve(args: Args) -> Result<()> {
    let Args { patience, limits, .. } = args;
    ensure!((0.0..1.0).contains(&patience), "`--patience` is {patience}; pass 0 or more, below 1");
    let (mut places, mut needs_tokens) = (Vec::new(), false);
    let mut reserve = |address: &str, flag, protocol| {
        let (place, address) = if let Some(path) = address.strip_prefix("unix:") {
            ensure!(args.tls.is_none(), "`--tls` is not for a Unix socket");
            (Place::Unix(path.to_owned()), address.to_owned())
        } else {
            let advice = || format!("`{flag}` is `{address}`; write `IP:PORT` or `unix:PATH`");
            let address = address.parse().with_context(advice)?;
            args.exposure.check(address, &[("--tls", args.tls.is_some())])?;
            needs_tokens |= args.exposure.needs_guards(address);
            let (port, address) = Reserved::tcp(address).with_context(|| taken(address, flag))?;
            (Place::Tcp(port), address.to_string())
        };
        let tls = args.tls.as_ref().map(|dir| EdgeTls::new(dir, Protocol::alpn(protocol)));
        places.push((place, taken(&address, flag), protocol, tls.transpose()?));
        Ok(address)
    };
    let http = reserve(&args.http, "--http", Protocol::Http)?;
    let grpc = args.grpc.as_ref().map(|it| reserve(it, "--grpc", Protocol::Grpc)).transpose()?;
    let is_encrypted = args.frontends.iter().any(|name| name.tls);
    ensure!(
        is_encrypted || args.frontends_ca.is_none(),
        "`--frontends-ca` is for TLS; write the frontends as `https://HOST:PORT`"
    );
    let tls = is_encrypted.then(|| CallerTls::new(args.frontends_ca.as_deref())).transpose()?;
    let metrics = match args.metrics_address {
        Some(address) => Some(tailcut_observe::metrics::MetricsPort::bind(address).await?),
        None => None,
    };
    let signalled = runtime::shutdown_signal()?;

    let config = Config { patience: (patience > 0.0).then_some(patience), seed: rand::random() };
    let gate = Arc::new(Gate::new(GUESSED_DEADLINE));
    let dialing =
        Dialing { tls, zone: args.zone.clone(), needs_tokens, heard_of_tokens: false.into() };
    let client = Driver::start(config, Arc::new(dialing), gate.clone())?;
    let (names, follower) = (Names::look_up(args.frontends.clone(), resolve).await, client.clone());
    client.set_frontends(names.found());
    tokio::spawn(tailcut_wire::vital(names.follow(move |found| follower.set_frontends(found))));
    client.connected().await;
    // Only now, since a request's time runs while it waits to be accepted.
    let mut ports = Vec::new();
    for (place, taken, protocol, tls) in places {
        let listening = match place {
            Place::Tcp(port) => port.listen(),
            Place::Unix(path) => Listener::unix(&path),
        };
        ports.push(Port { listener: listening.context(taken)?, protocol, tls });
    }
    tailcut_observe::log::announce(serde_json::json!({ "http": http, "grpc": grpc }));

    let (mut stdin, mut nowhere) = (tokio::io::stdin(), tokio::io::sink());
    let shutdown = async {
        tokio::select! {
            () = signalled => {}
            _ = tokio::io::copy(&mut stdin, &mut nowhere), if args.until_stdin_ends => {}
        }
    };
    let [memory, response_memory] = Memory::with_twin(&limits).map(|it| TenantMemory::new(it, []));
    let (tokens, refusals) = (Tokens::new(client.clone()), Arc::default());
    let proxy = Arc::new(Proxy {
        limits,
        is_exposed: needs_tokens,
        memory,
        response_memory,
        gate: gate.clone(),
        client,
        tokens,
        refusals,
        hidden_timeouts: Default::default(),
    });
    let serve_metrics = async {
        Some(metrics?.serve_text(|| proxy.metrics(), || proxy.client.status().ready > 0).await)
    };
    tokio::select! {
        () = Acceptor::serve(ports, proxy.clone(), gate, limits, shutdown) => {}
        Some(never) = serve_metrics => match never {},
    }
    Ok(())
}
