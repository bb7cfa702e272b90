//! `tailcut unfence`.

use anyhow::{Result, ensure};

use super::common::block_on;
use crate::records::FenceList;
use crate::store::StoreArgs;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// As `tailcut status` names it. Its servers load afresh, and serve once they pass their checks
    #[arg(value_name = "MACHINE|SERVER")]
    target: String,
    #[command(flatten)]
    store: StoreArgs,
}

pub fn run(Args { target, store }: Args) -> Result<()> {
    let store = store.address().open_existing()?;
    let lifted = block_on(FenceList::update(&*store, |list| list.lift(&target)))?;
    ensure!(
        lifted > 0,
        "no machine or server called `{target}` is fenced\nhint: `tailcut status` lists the fences"
    );
    println!("lifted the fence on {target}");
    Ok(())
}
