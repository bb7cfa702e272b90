//! `tailcut watch`

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use tailcut_fleet::store::StoreArgs;
use tailcut_secure::Exposure;
use tokio::net::TcpListener;

use super::page::{Page, refuse_foreign_host};
use crate::web;

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreArgs,
    /// Where to serve the page. Its URL is printed on stdout.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8080")]
    listen: SocketAddr,
    /// Let `--listen` be beyond loopback. Anyone who reaches it can see the page, which shows no
    /// query and can change nothing.
    // Lets others see the page. Off, as it has no TLS and no tokens. Use it on a network that you
    // trust. Nothing was measured (journal 052).
    #[arg(long)]
    public: bool,
    #[command(flatten)]
    exposure: Exposure,
}

pub fn run(args: Args) -> Result<()> {
    args.exposure.check(args.listen, &[("--public", args.public)])?;
    // It keeps a connection to every node.
    tailcut_wire::raise_open_file_limit();
    tokio::runtime::Runtime::new()?.block_on(serve(args))
}

async fn serve(Args { store, listen, .. }: Args) -> Result<()> {
    let page = Page::default();
    let following = page.follow(&store.address(), LOOK_EVERY)?;
    let listener = (TcpListener::bind(listen).await).with_context(|| {
        format!("cannot listen on {listen}; pass another address to `--listen`")
    })?;
    println!("http://{}", listener.local_addr()?);
    let respond = async |request| {
        let refusal = refuse_foreign_host(&request).filter(|_| listen.ip().is_loopback());
        refusal.unwrap_or_else(|| page.respond(&request))
    };
    let (never, _) = tokio::join!(following, web::serve(listener, respond));
    match never {}
}
