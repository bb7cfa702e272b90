//! `tailcut unfence`.

use anyhow::{Result, ensure};

use super::common::block_on;
use crate::records::{FenceList, Ledger, Lifts};
use crate::store::{Section, StoreArgs};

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
    block_on(async {
        let rechecks = FenceList::parse(&store.list(Section::Suspects).await?)?.against(&target);
        ensure!(
            !rechecks.is_empty(),
            "no machine or server called `{target}` is fenced\nhint: `tailcut status` lists the fences"
        );
        Lifts::add(&*store, &rechecks).await?;
        FenceList::update(&*store, |_| ()).await?;
        if let Err(error) = FenceList::reconcile(&*store, Ledger::PATIENCE).await {
            eprintln!(
                "warning: the fence would come back if etcd lost its data, since {error:#}\n\
                 hint: run `tailcut sync` once you can write to the bundle store"
            );
        }
        anyhow::Ok(())
    })?;
    println!("lifted the fence on {target}");
    Ok(())
}
