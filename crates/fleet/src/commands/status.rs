use anyhow::Result;

use crate::Status;
use crate::store::StoreArgs;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreArgs,
    /// Print one JSON object, which also lists every node
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let store = args.store.address().open_existing()?;
    let status = super::block_on(Status::read(&*store))?;
    if args.json {
        println!("{}", serde_json::to_string(&status)?);
    } else {
        print!("{status}");
    }
    Ok(())
}
