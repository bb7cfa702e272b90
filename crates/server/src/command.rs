//! `tailcut server`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use tailcut_bundle::Bundle;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::{Handle, Settings};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Where frontends connect. Port 0 picks a free one, which the ready line on stdout names.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7000")]
    listen: SocketAddr,
    /// A bundle to serve. Repeat it to serve several.
    #[arg(long = "bundle", value_name = "DIR", required = true)]
    bundles: Vec<PathBuf>,
    #[command(flatten)]
    settings: Settings,
}

/// Serves until SIGTERM or SIGINT, then finishes the jobs that it holds.
pub fn run(args: Args) -> anyhow::Result<()> {
    tailcut_wire::raise_open_file_limit();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(args))
}

async fn serve(args: Args) -> anyhow::Result<()> {
    let bundles = args.bundles.iter().map(|dir| Bundle::open(dir).map(Arc::new));
    let bundles = bundles.collect::<Result<Vec<_>, _>>()?;
    let (server, stopped) = crate::start(&args.settings)?;
    server.serve(&bundles)?;
    if args.settings.inject_median_ms > 0.0 {
        let server = server.clone();
        std::thread::spawn(move || obey_stdin(&server));
    }

    let listener = TcpListener::bind(args.listen).await.with_context(|| {
        format!("cannot listen on {}; pass another address to `--listen`", args.listen)
    })?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    println!("{}", serde_json::json!({ "address": listener.local_addr()? }));

    tokio::pin!(stopped);
    tokio::select! {
        result = &mut stopped => return result,
        () = server.accept(listener) => {}
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    server.drain();
    stopped.await
}

/// Lets a benchmark make this server slow without the frontends being told.
fn obey_stdin(server: &Handle) {
    for line in std::io::stdin().lines().map_while(Result::ok) {
        match line.strip_prefix("slow ").and_then(|factor| factor.trim().parse::<f64>().ok()) {
            Some(factor) if factor.is_finite() && factor >= 0.0 => server.slow(factor),
            _ => tracing::warn!("ignored `{line}` on stdin; write `slow FACTOR`, as in `slow 3`"),
        }
    }
}
