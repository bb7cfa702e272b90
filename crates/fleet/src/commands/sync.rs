//! `tailcut sync`.

use anyhow::{Result, bail, ensure};
use hex::FromHex;

use super::common::block_on;
use super::durable::catch_up;
use crate::records::{Contents, Reconciler, StoreId};
use crate::store::StoreArgs;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Fill an empty etcd with the orders of this store, though they were given on another cluster of
    /// etcd. The id ends the name of their file in the bundle store
    #[arg(long, value_name = "ID", requires = "bundle_store", value_parser = |it: &str| StoreId::from_hex(it))]
    from: Option<StoreId>,
    #[command(flatten)]
    store: StoreArgs,
}

pub fn run(args: Args) -> Result<()> {
    let (store, location) = (args.store.address().open_existing()?, args.store.bundle_store()?);
    if store.fleet_name().is_none() {
        println!("a store in a folder keeps no second copy of its orders");
        return Ok(());
    }
    block_on(async {
        let mut reconciler = Reconciler::new(&*store, location.as_deref());
        reconciler.store_id = args.from;
        let ledger = catch_up(&reconciler).await?.ledger;
        let key = Contents::read(&*store).await?.key;
        let Some((ledger, key)) = ledger.zip(key) else {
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
        println!("etcd and `{}` hold the same orders", ledger.path(key.id()));
        Ok(())
    })
}
