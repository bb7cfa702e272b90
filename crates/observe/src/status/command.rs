//! `tailcut status`

use std::time::Duration;

use anyhow::Result;
use tailcut_fleet::store::StoreArgs;
use tailcut_fleet::{Kind, Member, Report, Status};

use super::{Traffic, VersionTiming};
use crate::metrics::ask;
use crate::web;

/// How long a frozen node keeps the operator waiting.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreArgs,
    /// Print one JSON object, which also lists every node
    // Gives output that a program can parse. Off, as people read the usual form more easily: use it
    // in scripts. Nothing was measured, and it has no journal entry.
    #[arg(long)]
    json: bool,
    /// Print a line for each node: its kind, name, address, rack and release
    // Shows who is in the fleet. Off, as a large one would fill the screen. Use it to follow an
    // upgrade or find a node. Nothing was measured, and it has no journal entry.
    #[arg(long, conflicts_with = "json")]
    nodes: bool,
}

pub fn run(args: Args) -> Result<()> {
    // It opens a connection to every node.
    tailcut_wire::raise_open_file_limit();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(show(args))
}

async fn show(args: Args) -> Result<()> {
    let status = Status::read(&*args.store.address().open_existing()?).await?;
    if args.nodes {
        for Report { member, release, .. } in &status.nodes {
            let Member { kind, name, address, rack, .. } = member;
            let (kind, rack) =
                if *kind == Kind::Server { ("server", &**rack) } else { ("frontend", "-") };
            println!("{kind:8}  {name:24}  {address:21}  {rack:16}  {}", release.name);
        }
        return Ok(());
    }
    let members = Vec::from_iter(status.nodes.iter().map(|node| node.member.clone()));
    let (frontends, servers) = ask(&web::client(PATIENCE), &members).await;
    let timings = VersionTiming::all(&frontends, |name| {
        status.models.iter().find(|it| it.model.name == name)?.settings.defaults.deadline_ms()
    });
    let traffic = Traffic { timings, ..Traffic::new(&members, &frontends, &servers) };
    let advice = traffic.advice(&status.warnings);
    if args.json {
        let mut json = serde_json::to_value(&status)?;
        (json["traffic"], json["advice"]) = (serde_json::to_value(&traffic)?, advice.into());
        println!("{json}");
    } else {
        println!("{status}{traffic}\n{advice}");
    }
    Ok(())
}
