//! `tailcut sync`.

use anyhow::{Result, bail, ensure};
use hex::FromHex;

use super::common::block_on;
use super::durable::{catch_up, follow_bundles};
use crate::records::{
    Contents, FenceList, Ledger, LedgerError, Reconciled, Reconciler, Restore, StoreId, precedents,
};
use crate::store::StoreArgs;
use crate::withdrawal::LOST_NODES;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// etcd was restored from a backup, so go on from what it has, and undo the orders given since.
    /// An etcd at other addresses becomes a fleet of its own, and the first fleet keeps its orders
    // Off, as an etcd that has lost orders looks the same, and they must then come back. Use it as the
    // last step of each restore (journal 5210).
    #[arg(long, conflicts_with = "from")]
    restored: bool,
    /// Give this etcd the orders of this store, though they were given on another cluster of etcd.
    /// The id ends the name of their file in the bundle store
    #[arg(long, value_name = "ID", value_parser = |it: &str| StoreId::from_hex(it))]
    from: Option<StoreId>,
    /// After a wipe of etcd, `status` lists every node that is running, so confirm withdrawals again
    // Off, as a node that is cut off leaves no trace in a wiped etcd, and goes on serving. Use it as
    // the last step of a recovery, once you have counted the nodes (journal 5250).
    #[arg(long)]
    forget_absent: bool,
    #[command(flatten)]
    store: StoreArgs,
}

pub fn run(args: Args) -> Result<()> {
    let (store, location) = (args.store.address().open_existing()?, args.store.bundle_store()?);
    if store.fleet_name().is_none() {
        if args.restored {
            block_on(Restore::record(&*store))?;
        }
        println!("a store in a folder keeps no second copy of its orders");
        return Ok(());
    }
    block_on(async {
        let mut reconciler = Reconciler::new(&*store, location.as_deref());
        reconciler.store_id = args.from;
        if let Some(id) = args.from {
            reconciler.claim(id).await?;
        }
        if args.restored {
            // The restore may draw another id, which names another copy. Until then we may only read it.
            let _ = FenceList::reconcile(&*store, Ledger::PATIENCE).await;
        }
        if args.restored && reconciler.restore().await? {
            eprintln!(
                "note: the etcd that this backup came from may still be in use elsewhere, so its \
                 orders were left as they are, and this is now a fleet of its own"
            );
        }
        let Reconciled { ledger, left, .. } = catch_up_or_begin_anew(&reconciler).await?;
        if let Some(left) = left {
            eprintln!(
                "warning: `{left}` could not be told that the orders have left it, so an old disk of \
                 etcd would go by those there; unless it is gone, run this where it is in reach"
            );
        }
        let now = Contents::read(&*store).await?;
        let Some((ledger, key)) = ledger.zip(now.key.as_ref()) else {
            bail!(
                "etcd is empty, and no orders of its own were found\n\
                 hint: name the bundle store with `--bundle-store`, and check the `/NAME` in `--store`"
            );
        };
        ensure!(
            args.from.is_none_or(|id| id == key.id()),
            "this etcd has orders of its own\nhint: `--from` fills only an empty one"
        );
        ensure!(
            key.can_sign(store.admin_token()),
            "only the admin may record orders\nhint: set TAILCUT_ADMIN_TOKEN"
        );
        FenceList::reconcile(&*store, Ledger::PATIENCE).await?;
        if let Err(error) = reconciler.leave_signposts().await {
            eprintln!(
                "warning: after a wipe of etcd, a deploy to another bundle store could begin a new \
                 fleet: {error:#}"
            );
        }
        if let Err(error) = precedents::copy_all(&*store, &args.store.address()).await {
            eprintln!("warning: a version's scores may change if etcd loses its data: {error:#}");
        }
        if let Some(why) = now.damage.values().next() {
            eprintln!("warning: the bundle store has no copy to mend this with: {why}");
        }
        if args.forget_absent {
            reconciler.write_off_lost_nodes().await?;
        } else if now.has_lost_nodes() {
            eprintln!(
                "note: {LOST_NODES}; once `tailcut status` lists every node that is running, run \
                 `tailcut sync --forget-absent`, or no withdrawal will be confirmed"
            );
        }
        println!("etcd and `{}` hold the same orders", ledger.path(key.id()));
        follow_bundles(&*store).await;
        Ok(())
    })
}

async fn catch_up_or_begin_anew(reconciler: &Reconciler<'_>) -> Result<Reconciled> {
    let ended = catch_up(reconciler).await;
    if ended.as_ref().is_err_and(LedgerError::is_outage)
        && let Some(named) = reconciler.location
        && reconciler.has_ledger_in(named).await?
    {
        reconciler.move_to(named).await?;
        return catch_up(reconciler).await;
    }
    let missing = match ended {
        Err(error) if LedgerError::is_missing(&error) => error,
        ended => return ended,
    };
    ensure!(
        reconciler.replace_missing_ledger().await?,
        "{missing}\n\
         hint: mount the bundle store here, or check the AWS_* variables; if that file is really lost, \
         run `tailcut sync --restored`"
    );
    let done = catch_up(reconciler).await?;
    eprintln!("warning: the file of orders was missing, so it was begun anew from what etcd has");
    Ok(done)
}
