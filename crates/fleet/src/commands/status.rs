use anyhow::Result;

use crate::store::StoreArgs;
use crate::{Kind, Member, Report, Status};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreArgs,
    /// Print one JSON object, which also lists every node
    #[arg(long)]
    json: bool,
    /// Print a line for each node: its kind, name, address, rack and release
    #[arg(long, conflicts_with = "json")]
    nodes: bool,
}

pub fn run(args: Args) -> Result<()> {
    let store = args.store.address().open_existing()?;
    let status = super::block_on(Status::read(&*store))?;
    if args.json {
        println!("{}", serde_json::to_string(&status)?);
    } else if args.nodes {
        for Report { member, release, .. } in &status.nodes {
            let Member { kind, name, address, rack, .. } = member;
            let (kind, rack) =
                if *kind == Kind::Server { ("server", &**rack) } else { ("frontend", "-") };
            println!("{kind:8}  {name:24}  {address:21}  {rack:16}  {}", release.name);
        }
    } else {
        print!("{status}");
    }
    Ok(())
}
