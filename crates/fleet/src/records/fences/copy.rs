//! The second copy of the fences and their lifts, in a file beside the [ledger](Ledger).
//!
//! Anyone who can write there can add a fence, as any frontend can. A lift counts only if the admin
//! has signed it.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{FenceList, Lifts};
use crate::backoff::jittered;
use crate::bundles::{SmallFile, SmallFiles};
use crate::records::checksum::Checksum;
use crate::records::contents::Contents;
use crate::records::ledger::Ledger;
use crate::records::store_key::{Signed, StoreKey};
use crate::store::Store;

const SWAP_AGAIN_AFTER: Duration = Duration::from_millis(100);

#[derive(Default, Serialize, Deserialize)]
struct File {
    list: FenceList,
    lifts: Option<Signed>,
}

impl File {
    fn parse(file: &SmallFile) -> Option<Self> {
        let Self { list, lifts } = Checksum::FIELD.read(str::from_utf8(&file.content).ok()?)?;
        Some(Self { list: list.without_acquittals(), lifts })
    }

    fn lifts(&self, key: &StoreKey) -> Lifts {
        self.lifts.as_ref().filter(|it| it.is_by(key)).and_then(Signed::read).unwrap_or_default()
    }
}

impl FenceList {
    fn without_acquittals(mut self) -> Self {
        self.lifted.clear();
        self.accusations.cleared.clear();
        self
    }

    /// Gives etcd what only the copy has, and then the copy what only etcd has.
    pub async fn reconcile(store: &dyn Store, patience: Duration) -> Result<()> {
        let Some(fleet) = store.fleet_name() else { return Ok(()) };
        let ended = timeout(patience, reconcile(store, fleet, patience)).await;
        let ended = ended.unwrap_or_else(|_| Err(anyhow!("it does not answer")));
        ended.context("the bundle store may lack the latest fences and lifts")
    }
}

async fn reconcile(store: &dyn Store, fleet: &str, patience: Duration) -> Result<()> {
    let contents = Contents::read(store).await?;
    let Some((location, key)) = contents.ledger_location().zip(contents.key.as_ref()) else {
        return Ok(());
    };
    // A backup names the place that the ledger has left since, and the fences went with that.
    let mut ledger = Ledger::new(location, fleet, &contents, patience);
    if contents.may_lack_orders() {
        let _ = ledger.read(key, &contents).await;
    }
    let location = &ledger.location;
    let name = format!("fences.{}.{}", fleet.replace('/', "-"), hex::encode(key.id()));
    let files = SmallFiles::open(location)?;
    loop {
        let stored = files.get(&name).await?;
        let old = stored.as_ref().map_or(Some(File::default()), File::parse);
        let old = old.with_context(|| format!("`{location}/{name}` is damaged; delete it"))?;
        let (old_lifts, signer) = (old.lifts(key), key.signer(store.admin_token()));
        let signer = signer.ok().filter(|_| key.can_sign(store.admin_token()));
        if signer.is_some() {
            Lifts::with_claims(store, &old_lifts.rechecks).await?;
        }
        let restore = |list: &mut FenceList| {
            list.restore(&FenceList { lifted: old_lifts.rechecks.clone(), ..old.list.clone() });
            list.clone().without_acquittals()
        };
        let (list, lifts) = (FenceList::update(store, restore).await?, Lifts::read(store).await?);
        let signer = signer.filter(|_| lifts.rechecks != old_lifts.rechecks);
        if list == old.list && signer.is_none() {
            return Ok(());
        }
        // A backup that is tried on another etcd names the same file.
        let recorded = ledger.clone().read(key, &contents).await?;
        ledger.check_owner(&recorded, key.id())?;
        ledger.check_not_cloned(store, key.id()).await?;
        let lifts = signer.map(|it| Signed::new(&lifts, &it)).transpose()?.or(old.lifts);
        if files.swap(&name, stored, Checksum::FIELD.write(&File { list, lifts })?.into()).await? {
            return Ok(());
        }
        sleep(jittered(SWAP_AGAIN_AFTER)).await;
    }
}
