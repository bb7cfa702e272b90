//! The file in the bundle store that holds each model's latest [`Order`], whole and signed.
//!
//! It is one file for each store, replaced by compare-and-swap. So it does not grow with the orders, a
//! node reads it with one request, and nobody needs the right to list or to delete.
//!
//! It belongs to the cluster of etcd that gave its latest order. A backup of that etcd names it too,
//! so any other cluster writes to it only once an operator has [claimed](super::home) it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::checksum::Checksum;
use super::contents::{Claim, Contents};
use super::copies::{Copies, Copy};
use super::order::{Clusters, Order};
use super::store_key::{Signed, Signer, StoreId, StoreKey};
use crate::backoff::jittered;
use crate::bundles::{self, SmallFiles};
use crate::store::{Election, Store};

const MOST_SWAPS: u32 = 20;
const SWAP_AGAIN_AFTER: Duration = Duration::from_millis(30);

/// The bundle store is at fault, and not etcd.
#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    #[error("{0}")]
    Outage(String),
    /// etcd says that there is a ledger, so this is an outage too.
    #[error("cannot read the orders in `{0}`: the file is missing, or we may not read it")]
    Missing(String),
    /// It is damaged, is another etcd's, or holds orders that we cannot verify.
    #[error("{0}")]
    Untrusted(String),
    /// It was written after etcd's key and signed with another, and our token is that of etcd's key.
    #[error("{0}")]
    ReplacedToken(String),
}

impl LedgerError {
    pub fn is_outage(error: &anyhow::Error) -> bool {
        matches!(error.downcast_ref(), Some(Self::Outage(_) | Self::Missing(_)))
    }

    pub fn is_missing(error: &anyhow::Error) -> bool {
        matches!(error.downcast_ref(), Some(Self::Missing(_)))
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
    /// A store that began on a copy of another's disk, and so shares that one's cluster id.
    OnCopiedDisk(StoreId),
    Latest,
}

/// What the file of an [`Alias`] holds, signed.
#[derive(Serialize, Deserialize)]
pub struct Sighting {
    pub store: StoreId,
    election: Election,
    /// The serial that an order would have had then.
    at: u64,
    /// As in [`Store::addresses`].
    #[serde(default)]
    pub addresses: BTreeSet<String>,
    /// As in [`Store::advertised`].
    #[serde(default)]
    advertised: BTreeSet<String>,
}

/// Lies in a bundle store that has some of a fleet's bundles and not its ledger. It only ever makes a
/// command stop, so it is not signed. It stays if a ledger moves in, as that may be a trial's.
#[derive(Serialize, Deserialize)]
struct Signpost {
    /// The bundle store that has the ledger.
    orders_in: String,
    /// Whose ledger that is, and the serial that an order would have had when this was left.
    #[serde(default)]
    since: Option<(StoreId, u64)>,
}

impl Sighting {
    /// Another name for one etcd changes only where we reach it, and new members only what they advertise.
    async fn is_elsewhere_than(&self, store: &dyn Store) -> bool {
        let differ = |theirs: &BTreeSet<String>, ours: BTreeSet<String>| {
            !theirs.is_empty() && !ours.is_empty() && theirs.is_disjoint(&ours)
        };
        differ(&self.addresses, store.addresses())
            && differ(&self.advertised, store.advertised().await)
    }
}

/// The ledger, as one reading of etcd may use it.
#[derive(Clone)]
pub struct Ledger {
    pub location: String,
    /// As in [`Store::fleet_name`].
    fleet: String,
    /// For each call to the bundle store.
    pub patience: Duration,
    etcd: Election,
    claim: Option<Claim>,
    /// Whether the file is known to have been written.
    is_begun: bool,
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

    pub fn orders(&self) -> impl Iterator<Item = &Order> {
        self.orders.iter().map(|it| &it.0)
    }

    /// The orders that `contents` is not built on: first the ones that one of the `keys` has signed, and then the rest.
    pub fn beyond(&self, contents: &Contents, keys: &[StoreKey]) -> [Vec<Order>; 2] {
        let lacking = self.orders.iter().filter(|(order, _)| contents.has_lost(order));
        let (signed, rest): (Vec<_>, Vec<_>) =
            lacking.partition(|(_, signed)| keys.iter().any(|key| signed.is_by(key)));
        [signed, rest].map(|all| all.into_iter().map(|it| it.0.clone()).collect())
    }

    /// Whether it has this order whole, or a later one. A rollout's steps since do not count.
    pub fn has(&self, order: &Order) -> bool {
        let mut ours = self.orders().filter(|it| it.name == order.name);
        ours.any(|it| it.is_whole() && it.serials.latest() >= order.serials.latest())
    }

    pub fn is_empty(&self) -> bool {
        self.orders.is_empty()
    }

    /// Whether it was written after this key, and signed with another.
    pub fn supersedes(&self, key: &StoreKey) -> bool {
        self.as_of > key.order && self.orders.iter().any(|(_, signed)| !signed.is_by(key))
    }

    pub fn has_any_by(&self, key: &StoreKey) -> bool {
        self.orders.iter().any(|(_, signed)| signed.is_by(key))
    }

    pub fn latest_serial(&self) -> u64 {
        self.orders().map(|it| it.serials.latest()).max().unwrap_or(0)
    }

    /// The cluster of etcd that it belongs to, if it has any orders.
    pub fn owner(&self) -> Option<u64> {
        let whole = self.orders().filter(|it| it.is_whole());
        whole.max_by_key(|it| it.serials.latest()).map(|it| it.election.cluster)
    }
}

impl Ledger {
    pub const PATIENCE: Duration = Duration::from_secs(30);

    pub fn new(location: &str, fleet: &str, now: &Contents, patience: Duration) -> Self {
        Self {
            location: location.into(),
            fleet: fleet.replace('/', "-"),
            patience,
            etcd: now.election.unwrap_or_default(),
            claim: now.ledger.as_ref().and_then(|it| it.claim),
            is_begun: now.ledger.is_some(),
        }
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
            Alias::OnCopiedDisk(store) => {
                format!("orders.{}.copy-{}", self.fleet, hex::encode(store))
            }
            Alias::Latest => format!("orders.{}.latest", self.fleet),
        }
    }

    async fn call<T>(
        &self,
        verb: &str,
        call: impl AsyncFnOnce(SmallFiles) -> Result<T>,
    ) -> Result<T> {
        let ended =
            timeout(self.patience, call(self.outage(verb, SmallFiles::open(&self.location))?));
        self.outage(verb, ended.await.unwrap_or_else(|_| Err(anyhow!("it does not answer"))))
    }

    fn outage<T>(&self, verb: &str, result: Result<T>) -> Result<T> {
        result.map_err(|error| {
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
            let Some(file) = self.get(&self.file_name(key.id()), parse_file).await? else {
                ensure!(!self.is_begun, LedgerError::Missing(self.path(key.id())));
                self.check_place(contents).await?;
                break;
            };
            all.orders.extend(Recorded::of(&file, key.id()).orders);
            (all.as_of, self.is_begun) = (all.as_of.max(file.as_of), true);
            let moved_to = file.moved_to.filter(|it| it.is_by(key)).and_then(|it| it.read());
            self.location = moved_to.unwrap_or(self.location.clone());
        }
        Ok(all)
    }

    /// Before a ledger is begun. An empty mount point has none either, nor has a bucket that refuses our keys.
    pub async fn check_place(&self, contents: &Contents) -> Result<()> {
        let digests = Vec::from_iter(contents.versions_in(&self.location).map(|it| &it.digest));
        let look = async |_| {
            for digest in &digests {
                if bundles::is_stored(&self.location, digest).await? {
                    return Ok(());
                }
            }
            ensure!(digests.is_empty(), "it shows none of the bundles that were deployed to it");
            Ok(())
        };
        self.call("read", look).await
    }

    async fn get<T>(&self, name: &str, parse: fn(&str) -> Option<T>) -> Result<Option<T>> {
        let file = self.call("read", async |files| files.get(name).await).await?;
        file.map(|it| self.parse(name, &it.content, parse)).transpose()
    }

    fn parse<T>(&self, name: &str, content: &[u8], parse: fn(&str) -> Option<T>) -> Result<T> {
        str::from_utf8(content).ok().and_then(parse).ok_or_else(|| {
            anyhow!(LedgerError::Untrusted(format!(
                "`{}/{name}` is damaged, so nothing shows whether etcd has lost orders\n\
                 hint: put it back from a backup, or delete it if `tailcut status` shows what you \
                 ordered; then run `tailcut sync`",
                self.location
            )))
        })
    }

    /// Fails unless these orders belong to our cluster of etcd.
    pub fn check_owner(&self, recorded: &Recorded, store: StoreId) -> Result<()> {
        let ours = self.etcd.cluster;
        let is_claimed =
            self.claim.is_some_and(|it| it.cluster == ours && it.at > recorded.latest_serial());
        ensure!(
            is_claimed || recorded.owner().is_none_or(|it| it == ours),
            LedgerError::Untrusted(format!(
                "the orders in `{}` belong to another cluster of etcd, so this one is a restored \
                 backup, a copy, or one that was replaced\n\
                 hint: to go on from what this etcd has, run `tailcut sync --restored`; to give it \
                 those orders instead, run `tailcut sync --from {}`",
                self.location,
                hex::encode(store)
            ))
        );
        Ok(())
    }

    /// Fails if our etcd runs on a copy of the owner's disk, which has the owner's cluster id.
    pub async fn check_not_cloned(&self, store: &dyn Store, id: StoreId) -> Result<()> {
        // A damaged alias is written anew by the next order.
        let Ok(Some(seen)) = self.last_seen(self.etcd.cluster, id).await else { return Ok(()) };
        let is_clone = seen.store == id
            && self.claim.is_none_or(|it| it.at <= seen.at)
            && seen.is_elsewhere_than(store).await;
        ensure!(
            !is_clone,
            LedgerError::Untrusted(format!(
                "the orders in `{}` were given on an etcd at {}, so this one is a copy of its disk, or \
                 has moved\n\
                 hint: to make a copy a fleet of its own, run `tailcut sync --restored`; if etcd has \
                 moved, run `tailcut sync --from {}`",
                self.location,
                Vec::from_iter(seen.advertised).join(", "),
                hex::encode(id)
            ))
        );
        Ok(())
    }

    /// Whether these orders have ever belonged to our cluster of etcd.
    pub fn has_owned(&self, recorded: &Recorded) -> bool {
        recorded.orders().any(|it| it.clusters.contains(self.etcd.cluster))
    }

    /// Fails if another cluster has taken these orders over from ours, and has gone another way. Either
    /// may be the one that the fleet needs, so nodes take neither's word.
    pub fn check_not_replaced(&self, recorded: &Recorded, now: &Contents) -> Result<()> {
        let was_ours = self.has_owned(recorded);
        match recorded.orders().find(|it| was_ours && now.has_lost(it)) {
            Some(order) => self.check_owner(recorded, order.store),
            None => Ok(()),
        }
    }

    /// Adds each of these, unless a later order on its model is there. Says whether that changed it.
    pub async fn record(&self, key: &StoreKey, signer: &Signer, orders: &[Order]) -> Result<bool> {
        self.add(key, |clusters| {
            let with_clusters = |it: &Order| Order { clusters: clusters.clone(), ..it.clone() };
            orders.iter().map(|it| Signed::new(&with_clusters(it), signer)).collect()
        })
        .await
    }

    /// Does the same for [summaries](Order::summary), which are signed already.
    pub async fn record_summaries(&self, key: &StoreKey, summaries: &[Signed]) -> Result<bool> {
        self.add(key, |_| Ok(summaries.to_vec())).await
    }

    async fn add(
        &self,
        key: &StoreKey,
        sign: impl Fn(&Clusters) -> Result<Vec<Signed>>,
    ) -> Result<bool> {
        self.update(key.id(), self.is_begun, |file| {
            let recorded = Recorded::of(file, key.id());
            let clusters = Clusters::of(recorded.orders(), self.etcd.cluster);
            let slot = |order: &Order| (order.name.clone(), order.is_whole());
            let rank = |order: &Order| {
                (
                    order.position(),
                    order.election.cluster == self.etcd.cluster,
                    order.clusters == clusters,
                )
            };
            let mut slots = BTreeMap::new();
            for (order, signed) in recorded.orders {
                // One that this key did not sign may be from after the admin token was replaced.
                if signed.is_by(key) || file.as_of > key.order {
                    slots.insert(slot(&order), (rank(&order), signed));
                }
            }
            for signed in sign(&clusters)? {
                if let Some(order) = Order::read(&signed)
                    && slots.get(&slot(&order)).is_none_or(|(old, _)| *old < rank(&order))
                {
                    slots.insert(slot(&order), (rank(&order), signed));
                }
            }
            let is_needed = |((name, is_whole), (rank, _)): &(&(String, bool), &(_, _))| {
                *is_whole || slots.get(&(name.clone(), true)).is_none_or(|it| it.0 < *rank)
            };
            file.orders = slots.iter().filter(is_needed).map(|(_, it)| it.1.clone()).collect();
            file.as_of = file.as_of.max(key.order);
            Ok(())
        })
        .await
    }

    /// Makes the file if it is missing, or takes it back into use.
    pub async fn begin(&self, store: StoreId) -> Result<()> {
        let reopen = |file: &mut File| {
            file.moved_to = None;
            Ok(())
        };
        self.update(store, false, reopen).await.map(drop)
    }

    /// Sends readers on, since an old disk of etcd would still send them here.
    pub async fn forward(&self, store: StoreId, location: Signed) -> Result<()> {
        let point = |file: &mut File| {
            file.moved_to = Some(location.clone());
            Ok(())
        };
        self.update(store, true, point).await.map(drop)
    }

    /// Says whether the file has changed.
    async fn update(
        &self,
        store: StoreId,
        must_exist: bool,
        change: impl Fn(&mut File) -> Result<()>,
    ) -> Result<bool> {
        let name = self.file_name(store);
        self.call("write", async |files| {
            for tries in 0..MOST_SWAPS {
                let old = files.get(&name).await?;
                ensure!(old.is_some() || !must_exist, LedgerError::Missing(self.path(store)));
                let file = old.as_ref().map(|it| self.parse(&name, &it.content, parse_file));
                let mut file = file.transpose()?.unwrap_or_default();
                // One that was left says nothing of who has the orders now.
                if file.moved_to.is_none() || must_exist {
                    self.check_owner(&Recorded::of(&file, store), store)?;
                }
                change(&mut file)?;
                let new = Checksum::FIELD.write(&file)?.into_bytes();
                if old.as_ref().is_some_and(|it| it.content == new) {
                    return Ok(false);
                }
                if files.swap(&name, old, new).await? {
                    return Ok(true);
                }
                sleep(jittered(tries * SWAP_AGAIN_AFTER)).await;
            }
            bail!("`{name}` is not as we read it, time after time; check that we may read it")
        })
        .await
    }

    pub async fn find(&self, alias: Alias) -> Result<Option<Sighting>> {
        self.get(&self.alias_name(alias), |it| Checksum::FIELD.read::<Signed>(it)?.read()).await
    }

    /// Where this store was on that cluster, or else the store that was.
    pub async fn last_seen(&self, cluster: u64, store: StoreId) -> Result<Option<Sighting>> {
        let seen = self.find(Alias::OnEtcd(cluster)).await?;
        if seen.as_ref().is_none_or(|it| it.store == store) {
            return Ok(seen);
        }
        Ok(self.find(Alias::OnCopiedDisk(store)).await?.or(seen))
    }

    /// A copy leaves its original's alias alone, since that etcd may be running.
    async fn own_alias(&self, id: StoreId, store: &dyn Store) -> Result<Alias> {
        let on_etcd = Alias::OnEtcd(self.etcd.cluster);
        let is_originals = async {
            let Some(seen) = self.find(on_etcd).await?.filter(|it| it.store != id) else {
                return Ok(false);
            };
            let is_its_copy = self.copies().await?.since(seen.store, 0).contains(&id);
            Ok(is_its_copy && seen.is_elsewhere_than(store).await)
        };
        match is_originals.await {
            Ok(true) => Ok(Alias::OnCopiedDisk(id)),
            Err(error) if LedgerError::is_outage(&error) => Err(error),
            // A damaged alias is written anew.
            _ => Ok(on_etcd),
        }
    }

    fn copies_name(&self) -> String {
        format!("orders.{}.copies", self.fleet)
    }

    pub async fn copies(&self) -> Result<Copies> {
        Ok(self.get(&self.copies_name(), |it| Checksum::FIELD.read(it)).await?.unwrap_or_default())
    }

    pub async fn add_copy(&self, copy: Copy) -> Result<()> {
        let mut copies = self.copies().await?;
        copies.add(copy);
        let json = Checksum::FIELD.write(&copies)?;
        self.call("write", async |files| files.put(&self.copies_name(), json.into()).await).await
    }

    pub fn signpost_name(&self) -> String {
        format!("orders.{}.elsewhere", self.fleet)
    }

    /// The bundle store that a [`Signpost`] here names.
    pub async fn signpost(&self) -> Result<Option<String>> {
        Ok(self.read_signpost().await?.map(|it| it.orders_in))
    }

    async fn read_signpost(&self) -> Result<Option<Signpost>> {
        self.get(&self.signpost_name(), |it| Checksum::FIELD.read(it)).await
    }

    /// The bundle store that has later orders, if what is `recorded` here only came with a copy of its bundles.
    pub async fn original_of(&self, recorded: &Recorded, key: &StoreKey) -> Result<Option<String>> {
        let Some(Signpost { orders_in, since }) = self.read_signpost().await? else {
            return Ok(None);
        };
        let mut other = Self { location: orders_in.clone(), ..self.clone() };
        let theirs = other.read(key, &Contents::default()).await;
        let is_stale = match theirs.ok().filter(|it| !it.is_empty()) {
            Some(theirs) => other.location != self.location && theirs.as_of > recorded.as_of,
            // A ledger that has moved in was written after the signpost.
            None => since.is_some_and(|(store, at)| store == key.id() && at > recorded.as_of),
        };
        Ok(is_stale.then_some(orders_in))
    }

    /// Notes here that the ledger of this `key`'s store is in the bundle store `home`.
    pub async fn point_to(&self, home: &str, key: Option<&StoreKey>) -> Result<()> {
        let since = key.map(|it| (it.id(), it.clone().after(0).order - 1));
        let store_of = |since: Option<(StoreId, u64)>| since.map(|it| it.0);
        match self.read_signpost().await {
            Ok(Some(old)) if old.orders_in == home && store_of(old.since) == store_of(since) => {
                return Ok(());
            }
            Err(error) if LedgerError::is_outage(&error) => return Err(error),
            _ => {}
        }
        let json = Checksum::FIELD.write(&Signpost { orders_in: home.into(), since })?;
        self.call("write", async |files| files.put(&self.signpost_name(), json.into()).await).await
    }

    /// Lets the store be [found](Self::find) after a wipe. That also shows that we may write here.
    pub async fn name(&self, key: &StoreKey, signer: &Signer, store: &dyn Store) -> Result<()> {
        let (addresses, advertised) = (store.addresses(), store.advertised().await);
        let (election, at) = (self.etcd, key.clone().after(0).order - 1);
        let sighting = Sighting { store: key.id(), election, at, addresses, advertised };
        let json = Checksum::FIELD.write(&Signed::new(&sighting, signer)?)?;
        let own = self.own_alias(key.id(), store).await?;
        self.call("write", async |files| {
            for alias in [own, Alias::Latest] {
                files.put(&self.alias_name(alias), json.clone().into()).await?;
            }
            Ok(())
        })
        .await
    }
}

fn parse_file(json: &str) -> Option<File> {
    Checksum::FIELD.read(json)
}
