//! The file in the bundle store that holds each model's latest [`Order`], whole and signed.
//!
//! It is one file for each store, replaced by compare-and-swap. So it does not grow with the orders, a
//! node reads it with one request, and nobody needs the right to list or to delete.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::checksum::Checksum;
use super::contents::Contents;
use super::order::{Clusters, Order};
use super::store_key::{Signed, Signer, StoreId, StoreKey};
use crate::backoff::jittered;
use crate::bundles::{self, BundleStore};
use crate::store::Election;

const MOST_SWAPS: u32 = 20;
const SWAP_AGAIN_AFTER: Duration = Duration::from_millis(30);

/// The bundle store is at fault, and not etcd.
#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    #[error("{0}")]
    Outage(String),
    /// It is damaged, or holds orders that we cannot verify.
    #[error("{0}")]
    Untrusted(String),
}

impl LedgerError {
    pub fn is_outage(&self) -> bool {
        matches!(self, Self::Outage(_))
    }
}

#[derive(Default, Serialize, Deserialize)]
struct File {
    /// For each model a whole order, and perhaps the summary of a later one.
    orders: Vec<Signed>,
    /// The [`StoreKey::order`] of the latest writer.
    as_of: u64,
    /// The bundle store that has the later orders.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    moved_to: Option<Signed>,
}

/// Which store a ledger is of, for when etcd is empty and cannot say.
#[derive(Clone, Copy)]
pub enum Alias {
    /// By etcd's cluster id, which is the same after a wipe if its flags are.
    OnEtcd(u64),
    Latest,
}

/// What the file of an [`Alias`] holds, signed.
#[derive(Serialize, Deserialize)]
struct Sighting {
    store: StoreId,
    election: Election,
    /// The serial that an order would have had then.
    at: u64,
}

#[derive(Clone)]
pub struct Ledger {
    pub location: String,
    /// As in [`Store::fleet_name`](crate::store::Store::fleet_name).
    fleet: String,
    /// For each call to the bundle store.
    patience: Duration,
}

/// What a ledger holds. No signature has been checked yet.
#[derive(Clone, Default)]
pub struct Recorded {
    orders: Vec<(Order, Signed)>,
    as_of: u64,
}

impl Recorded {
    fn of(file: &File, store: StoreId) -> Self {
        let all = file.orders.iter().filter_map(|it| Some((Order::read(it)?, it.clone())));
        Self { orders: all.filter(|(order, _)| order.store == store).collect(), as_of: file.as_of }
    }

    /// The orders that `contents` is not built on: first the ones that one of the `keys` has signed, and then the rest.
    pub fn beyond(&self, contents: &Contents, keys: &[StoreKey]) -> [Vec<Order>; 2] {
        let lacking = self.orders.iter().filter(|(order, _)| contents.lacks(order));
        let (signed, rest): (Vec<_>, Vec<_>) =
            lacking.partition(|(_, signed)| keys.iter().any(|key| signed.is_by(key)));
        [signed, rest].map(|all| all.into_iter().map(|it| it.0.clone()).collect())
    }

    /// Whether it has this order whole, or a later one. A rollout's steps since do not count.
    pub fn has(&self, order: &Order) -> bool {
        let mut ours = self.orders.iter().map(|it| &it.0).filter(|it| it.name == order.name);
        ours.any(|it| it.is_whole() && it.serials.latest() >= order.serials.latest())
    }

    pub fn is_empty(&self) -> bool {
        self.orders.is_empty()
    }

    /// Whether it was written after this key, and signed with another.
    pub fn supersedes(&self, key: &StoreKey) -> bool {
        self.as_of > key.order && self.orders.iter().any(|(_, signed)| !signed.is_by(key))
    }

    /// The clusters of etcd that the store has been on until `now`, by the orders that the `keys` have signed.
    pub fn clusters(&self, keys: &[StoreKey], now: Election) -> Clusters {
        let mut all = Clusters::default();
        all.add(now.cluster, now.restores);
        for (order, _) in self.orders.iter().filter(|it| keys.iter().any(|key| it.1.is_by(key))) {
            all.add_all(&order.clusters);
        }
        all
    }

    pub fn knows(&self, cluster: u64) -> bool {
        self.orders.iter().any(|(order, _)| order.clusters.contains(cluster))
    }

    pub fn has_any_by(&self, key: &StoreKey) -> bool {
        self.orders.iter().any(|(_, signed)| signed.is_by(key))
    }
}

impl Ledger {
    pub const PATIENCE: Duration = Duration::from_secs(30);

    pub fn new(location: &str, fleet: &str, patience: Duration) -> Self {
        Self { location: location.into(), fleet: fleet.replace('/', "-"), patience }
    }

    fn file_name(&self, store: StoreId) -> String {
        format!("orders.{}.{}", self.fleet, hex::encode(store))
    }

    pub fn path(&self, store: StoreId) -> String {
        format!("{}/{}", self.location, self.file_name(store))
    }

    pub fn alias_name(&self, alias: Alias) -> String {
        match alias {
            Alias::OnEtcd(cluster) => format!("orders.{}.etcd-{cluster:x}", self.fleet),
            Alias::Latest => format!("orders.{}.latest", self.fleet),
        }
    }

    async fn call<T>(&self, verb: &str, call: impl Future<Output = Result<T>>) -> Result<T> {
        let ended = timeout(self.patience, call).await;
        ended.unwrap_or_else(|_| Err(anyhow!("it does not answer"))).map_err(|error| {
            if error.is::<LedgerError>() {
                return error;
            }
            let why = format!("{error:#}");
            let why = why.lines().next().unwrap_or_default();
            LedgerError::Outage(format!("cannot {verb} the orders in `{}`: {why}", self.location))
                .into()
        })
    }

    /// Reads the orders of this `key`'s store, and follows them if they have moved.
    pub async fn read(&mut self, key: &StoreKey, contents: &Contents) -> Result<Recorded> {
        let (mut all, mut visited) = (Recorded::default(), BTreeSet::new());
        while visited.insert(self.location.clone()) {
            let file = self.call("read", self.read_file(key.id(), contents)).await?;
            all.orders.extend(Recorded::of(&file, key.id()).orders);
            all.as_of = all.as_of.max(file.as_of);
            let moved_to = file.moved_to.filter(|it| it.is_by(key)).and_then(|it| it.read());
            self.location = moved_to.unwrap_or(self.location.clone());
        }
        // A backup's file may have been copied over one that knew this cluster, whose alias is left.
        if let Some(now) = contents.election
            && all.orders.iter().any(|(it, _)| contents.lacks(it) && !contents.has_lost(it))
            && let Some((seen, signed)) = self.sighting(Alias::OnEtcd(now.cluster)).await?
            && seen.store == key.id()
            && signed.is_by(key)
        {
            for (order, _) in all.orders.iter_mut().filter(|it| it.0.serials.latest() > seen.at) {
                order.clusters.add(seen.election.cluster, seen.election.restores);
            }
        }
        Ok(all)
    }

    async fn read_file(&self, store: StoreId, contents: &Contents) -> Result<File> {
        if let Some(file) =
            BundleStore::open(&self.location)?.get_small(&self.file_name(store)).await?
        {
            return self.parse(store, &file.content);
        }
        // An empty mount point lacks the file too, and so does a bucket that refuses our keys.
        let versions = contents.models.values().flat_map(|it| it.versions.values());
        let here =
            Vec::from_iter(versions.filter(|it| it.stored_in.as_ref() == Some(&self.location)));
        let is_new = here.is_empty();
        for version in here {
            if bundles::is_stored(&self.location, &version.digest).await? {
                return Ok(File::default());
            }
        }
        ensure!(is_new, "it shows none of the bundles that were deployed to it");
        Ok(File::default())
    }

    fn parse(&self, store: StoreId, content: &[u8]) -> Result<File> {
        let file = str::from_utf8(content).ok().and_then(|it| Checksum::FIELD.read(it));
        file.ok_or_else(|| self.damaged(&self.file_name(store)))
    }

    fn damaged(&self, name: &str) -> anyhow::Error {
        anyhow!(LedgerError::Untrusted(format!(
            "`{}/{name}` is damaged, so nothing shows whether etcd has lost orders\n\
             hint: put it back from a backup, or delete it if `tailcut status` shows what you ordered; \
             then run `tailcut sync`",
            self.location
        )))
    }

    /// Adds each of these, unless a later order on its model is there.
    pub async fn record(&self, key: &StoreKey, orders: &[Signed]) -> Result<()> {
        self.update(key.id(), |file| {
            let slot = |order: &Order| (order.name.clone(), order.is_whole());
            let rank = |order: &Order| (order.position(), order.clusters.extent());
            let mut slots = BTreeMap::new();
            for (order, signed) in Recorded::of(file, key.id()).orders {
                // One that this key did not sign may be from after the admin token was replaced.
                if signed.is_by(key) || file.as_of > key.order {
                    slots.insert(slot(&order), (rank(&order), signed));
                }
            }
            for (order, signed) in orders.iter().filter_map(|it| Some((Order::read(it)?, it))) {
                if slots.get(&slot(&order)).is_none_or(|(old, _)| *old < rank(&order)) {
                    slots.insert(slot(&order), (rank(&order), signed.clone()));
                }
            }
            let is_needed = |((name, is_whole), (position, _)): &(&(String, bool), &(_, _))| {
                *is_whole || slots.get(&(name.clone(), true)).is_none_or(|it| it.0 < *position)
            };
            let orders = slots.iter().filter(is_needed).map(|(_, it)| it.1.clone()).collect();
            *file = File { orders, as_of: file.as_of.max(key.order), moved_to: None };
        })
        .await
    }

    /// Sends readers on, since an old disk of etcd would still send them here.
    pub async fn forward(&self, store: StoreId, location: Signed) -> Result<()> {
        self.update(store, |file| file.moved_to = Some(location.clone())).await
    }

    async fn update(&self, store: StoreId, change: impl Fn(&mut File)) -> Result<()> {
        self.call("write", async {
            let (files, name) = (BundleStore::open(&self.location)?, self.file_name(store));
            for tries in 0..MOST_SWAPS {
                let old = files.get_small(&name).await?;
                let file = old.as_ref().map(|it| self.parse(store, &it.content));
                let mut file = file.transpose()?.unwrap_or_default();
                change(&mut file);
                let new = Checksum::FIELD.write(&file)?.into_bytes();
                if old.as_ref().is_some_and(|it| it.content == new)
                    || files.swap_small(&name, old, new).await?
                {
                    return Ok(());
                }
                sleep(jittered(tries * SWAP_AGAIN_AFTER)).await;
            }
            bail!("`{name}` is not as we read it, time after time; check that we may read it")
        })
        .await
    }

    pub async fn find(&self, alias: Alias) -> Result<Option<StoreId>> {
        Ok(self.sighting(alias).await?.map(|it| it.0.store))
    }

    async fn sighting(&self, alias: Alias) -> Result<Option<(Sighting, Signed)>> {
        if !self.location.contains("://") && !std::fs::exists(&self.location).unwrap_or(true) {
            return Ok(None);
        }
        let read =
            async { BundleStore::open(&self.location)?.get_small(&self.alias_name(alias)).await };
        let file = self.call("read", read).await?;
        let parse = |content: &[u8]| {
            let signed: Signed = Checksum::FIELD.read(str::from_utf8(content).ok()?)?;
            Some((signed.read()?, signed))
        };
        file.map(|it| parse(&it.content).ok_or_else(|| self.damaged(&self.alias_name(alias))))
            .transpose()
    }

    /// Lets the store be [found](Self::find) after a wipe. That also shows that we may write here.
    pub async fn name(&self, key: &StoreKey, signer: &Signer, election: Election) -> Result<()> {
        let sighting = Sighting { store: key.id(), election, at: key.clone().after(0).order - 1 };
        let json = Checksum::FIELD.write(&Signed::new(&sighting, signer)?)?;
        self.call("write", async {
            let files = BundleStore::open(&self.location)?;
            for alias in [Alias::OnEtcd(election.cluster), Alias::Latest] {
                files.put_small(&self.alias_name(alias), json.clone().into()).await?;
            }
            Ok(())
        })
        .await
    }
}
