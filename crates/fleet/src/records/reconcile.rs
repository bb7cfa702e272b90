//! Gives etcd the orders that only the [ledger](Ledger) has, and the ledger those that only etcd has.
//!
//! An order that etcd lacks was either lost, and is put back, or undone by a restore. The restored state
//! then becomes a new order, so that the question never comes up again.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};

use super::checksum::Checksum;
use super::contents::{Contents, LedgerKey};
use super::ledger::{Alias, Ledger, LedgerError, Recorded};
use super::metadata::Metadata;
use super::order::{Clusters, Order};
use super::store_key::{Signed, StoreId, StoreKey};
use crate::files::create_dir_durably;
use crate::store::{Entry, Section, Snapshot, Store};

/// The bundle store that is being left may be gone.
const TIME_TO_FORWARD: Duration = Duration::from_secs(5);

pub struct Reconciler<'a> {
    store: &'a dyn Store,
    /// For each call to the bundle store.
    pub patience: Duration,
    /// Where the ledger is, and whose, if etcd is too empty to say.
    pub location: Option<&'a str>,
    pub store_id: Option<StoreId>,
    /// What was read from etcd or written there before, which the ledger may lack.
    pub remembered: Vec<Order>,
    /// A node begins no ledger in a place that etcd does not name, and need not prove that it can write.
    pub is_command: bool,
    /// Whether it also writes to the ledger.
    pub records: bool,
}

/// What a [`Reconciler`] has done.
#[derive(Default)]
pub struct Reconciled {
    /// The models whose lost orders were put back.
    pub recovered: BTreeSet<String>,
    /// `None` for a folder, and until the store has a bundle store.
    pub ledger: Option<Ledger>,
    pub clusters: Clusters,
}

/// One reading of etcd, on which a write may depend.
struct Reading {
    snapshot: Snapshot,
    contents: Contents,
}

impl<'a> Reconciler<'a> {
    pub fn new(store: &'a dyn Store, location: Option<&'a str>) -> Self {
        let (store_id, remembered) = Default::default();
        Self {
            store,
            patience: Ledger::PATIENCE,
            location,
            store_id,
            remembered,
            is_command: true,
            records: true,
        }
    }

    /// For use within a command, which has named the ledger and shown that it can write there.
    pub fn again(store: &'a dyn Store) -> Self {
        Self { is_command: false, ..Self::new(store, None) }
    }

    pub async fn run(&self) -> Result<Reconciled> {
        let mut done = Reconciled::default();
        let Some(fleet) = self.store.fleet_name() else { return Ok(done) };
        let (ledger, recorded, key) = loop {
            let now = self.read().await?;
            let Some(location) = now.contents.ledger_location().or(self.location) else {
                return Ok(done);
            };
            let mut ledger = Ledger::new(location, fleet, self.patience);
            if now.contents.is_blank()
                && let Some(key) = self.key_before_wipe(&mut ledger, &now.contents).await?
            {
                self.write_keys(&now, key, Some((&ledger.location, true))).await?;
                continue;
            }
            if now.contents.ledger.is_none() {
                self.check_for_another_store(&ledger, &now.contents).await?;
            }
            if now.contents.is_blank() {
                if now.contents.settings.is_empty() || !self.is_command {
                    return Ok(done);
                }
                if !location.contains("://") {
                    create_dir_durably(location.as_ref())?;
                }
            }
            match &now.contents.key {
                Some(key) => {
                    let recorded = ledger.read(key, &now.contents).await?;
                    break (ledger, recorded, key.clone());
                }
                None => _ = self.write_keys(&now, self.next_key(None)?, None).await?,
            }
        };
        // The ledger was read first, so an order that it has and etcd lacks is not merely new.
        let token = self.store.admin_token();
        let keys = [key.clone(), key.with_token(token)?];
        let keys = &keys[..1 + usize::from(token.is_some())];
        let now = loop {
            let mut now = self.read().await?;
            ensure!(
                now.contents.key.as_ref().is_some_and(|it| it.id() == key.id()),
                "etcd has lost its data just now\nhint: run this again"
            );
            let Some((order, is_lost)) =
                self.next_repair(&mut now.contents, &ledger, &recorded, keys)?
            else {
                break now;
            };
            let name = order.name.clone();
            if self.write_order(&now, order).await? && is_lost {
                done.recovered.insert(name);
            }
        };
        done.clusters = recorded.clusters(keys, now.contents.election.unwrap_or_default());
        let is_new = now.contents.election.is_some_and(|it| !recorded.knows(it.cluster));
        if !self.records || self.record(&now, &ledger, &done.clusters, is_new).await? {
            done.ledger = Some(ledger);
            return Ok(done);
        }
        let again = Box::pin(self.run()).await?;
        Ok(Reconciled { recovered: &done.recovered | &again.recovered, ..again })
    }

    /// Has the ledger kept in this bundle store from now on, and begins one there.
    pub async fn move_to(&self, location: &str) -> Result<()> {
        let Some(fleet) = self.store.fleet_name() else { return Ok(()) };
        loop {
            let now = self.read().await?;
            let key = self.next_key(now.contents.key.clone())?;
            let ledger = Ledger::new(location, fleet, self.patience);
            ledger.record(&key, &[]).await?;
            if !self
                .write_keys(&now, key.clone(), Some((location, now.contents.is_being_refilled())))
                .await?
            {
                continue;
            }
            let signer = key.signer(self.store.admin_token())?;
            ledger.name(&key, &signer, now.contents.election.unwrap_or_default()).await?;
            if let Some(old) = now.contents.ledger_location().filter(|it| *it != location) {
                let signed = Signed::new(&location, &signer)?;
                let _ = Ledger::new(old, fleet, TIME_TO_FORWARD).forward(key.id(), signed).await;
            }
            return Ok(());
        }
    }

    async fn read(&self) -> Result<Reading> {
        let snapshot = self.store.snapshot().await?;
        let contents = Contents::of(&snapshot);
        if let Some(why) = &contents.blocked {
            bail!("{why}");
        }
        Ok(Reading { snapshot, contents })
    }

    fn next_key(&self, last: Option<StoreKey>) -> Result<StoreKey> {
        StoreKey::for_next_order(last, self.store.admin_token())
    }

    /// For a blank store, the key of the one that was here before, if the ledger has its orders.
    async fn key_before_wipe(
        &self,
        ledger: &mut Ledger,
        now: &Contents,
    ) -> Result<Option<StoreKey>> {
        let found = match (self.store_id, now.election) {
            (None, Some(etcd)) => ledger.find(Alias::OnEtcd(etcd.cluster)).await?,
            (id, _) => id,
        };
        let Some(id) = found.filter(|id| now.key.as_ref().is_none_or(|it| it.id() != *id)) else {
            return Ok(None);
        };
        let key = self.next_key(Some(StoreKey::of_store(id, now.key.as_ref())))?;
        let recorded = ledger.read(&key, now).await?;
        if recorded.is_empty() {
            return Ok((!self.remembered.is_empty()).then_some(key));
        }
        ensure!(
            recorded.has_any_by(&key),
            "etcd is empty, and its orders in `{}` were not signed with this admin token\n\
             hint: to get them back, give etcd and this command the token of that time; to start \
             afresh, delete that file",
            ledger.path(id)
        );
        Ok(Some(key))
    }

    /// Before a store begins its ledger. It may have taken the place of one whose orders are there.
    async fn check_for_another_store(&self, ledger: &Ledger, now: &Contents) -> Result<()> {
        let on_this_etcd = Alias::OnEtcd(now.election.unwrap_or_default().cluster);
        let alias = if now.is_blank() { Alias::Latest } else { on_this_etcd };
        let is_other = |id: &StoreId| now.key.as_ref().is_none_or(|it| it.id() != *id);
        let Some(id) = ledger.find(alias).await?.filter(is_other) else { return Ok(()) };
        if ledger.clone().read(&StoreKey::of_store(id, None), now).await?.is_empty() {
            return Ok(());
        }
        let (place, id) = (&ledger.location, hex::encode(id));
        let (whose, first) = match alias {
            Alias::Latest => ("a store on another cluster of etcd", ""),
            Alias::OnEtcd(_) => ("a store that this etcd had before", "wipe etcd and "),
        };
        bail!(LedgerError::Untrusted(format!(
            "`{place}` has the orders of {whose}\n\
             hint: to get them back, {first}run `tailcut sync --bundle-store {place} --from {id}`; if \
             they are another fleet's or are not wanted, delete `{}` there",
            ledger.alias_name(alias)
        )))
    }

    /// The next state to write to etcd, and whether that is one which it had lost.
    fn next_repair(
        &self,
        now: &mut Contents,
        ledger: &Ledger,
        recorded: &Recorded,
        keys: &[StoreKey],
    ) -> Result<Option<(Order, bool)>> {
        let [signed, unknown] = recorded.beyond(now, keys);
        if let Some(order) = unknown.iter().find(|it| now.has_lost(it)) {
            bail!(LedgerError::Untrusted(order.why_untrusted()));
        }
        let key = now.key.clone().unwrap_or_default();
        if recorded.supersedes(&key) && key.can_sign(self.store.admin_token()) {
            bail!(LedgerError::Untrusted(format!(
                "etcd has gone back to before its admin token was replaced, and this is the old one\n\
                 hint: replace it again with `etcdctl user passwd tailcut-admin`; if it never was, \
                 `{}` is damaged, so delete that",
                ledger.path(key.id())
            )));
        }
        now.make_up_for(signed.iter().chain(&self.remembered));
        if let Some(order) = now.lost.values().next() {
            return Ok(Some((order.clone(), true)));
        }
        Ok(signed.first().and_then(|undone| {
            let restored = now.order_of(&undone.name)?;
            let serials = restored.serials.union(&undone.serials);
            Some((Order { serials, is_merged: true, ..restored }, false))
        }))
    }

    /// The key that checks signatures stays, since other orders that it signed may be waiting.
    async fn write_order(&self, now: &Reading, mut order: Order) -> Result<bool> {
        let Contents { key, election, metadata, .. } = &now.contents;
        let key = key.clone().unwrap_or_default().after(order.serials.latest());
        if order.is_merged {
            order.serials = order.serials.then(key.order);
        }
        order.election = election.unwrap_or_default();
        let (name, summary_key) = (&*order.name, [Order::KEYS, &order.name].concat());
        let signer = key.with_token(self.store.admin_token())?.signer(self.store.admin_token())?;
        let model = order.model.as_ref().map(|it| it.to_json()).transpose()?;
        let has_settings = model.is_some() || order.settings != Default::default();
        let settings = has_settings.then(|| order.settings.to_json()).transpose()?;
        let (summary, metadata) = (order.summary(&signer)?, Checksum::ENTRY.write(metadata)?);
        let key = Checksum::FIELD.write(&key)?;
        let writes = [
            (Section::Models, name, model.as_deref()),
            (Section::Settings, name, settings.as_deref()),
            (Section::Metadata, &*summary_key, Some(&*summary)),
            (Section::Metadata, Metadata::KEY, Some(&*metadata)),
            (Section::Metadata, StoreKey::KEY, Some(&*key)),
        ];
        self.write(now, &writes).await
    }

    /// `ledger` is its location, and whether etcd is being refilled from there.
    async fn write_keys(
        &self,
        now: &Reading,
        key: StoreKey,
        ledger: Option<(&str, bool)>,
    ) -> Result<bool> {
        let key = Checksum::FIELD.write(&key)?;
        let ledger =
            ledger.map(|(location, refills)| LedgerKey { location: location.into(), refills });
        let ledger = ledger.map(|it| Checksum::FIELD.write(&it)).transpose()?;
        let mut writes = vec![(Section::Metadata, StoreKey::KEY, Some(&*key))];
        writes.extend(ledger.as_deref().map(|it| (Section::Metadata, LedgerKey::KEY, Some(it))));
        self.write(now, &writes).await
    }

    async fn write(&self, now: &Reading, writes: &[Entry<'_>]) -> Result<bool> {
        let read =
            writes.iter().map(|&(section, key, _)| (section, key, now.snapshot.get(section, key)));
        self.store.write_if(&Vec::from_iter(read), writes).await
    }

    /// Copies etcd's state to the ledger. False if etcd had to change first, or has changed meanwhile.
    /// It `is_new` to the ledger if that does not list its cluster yet.
    async fn record(
        &self,
        now: &Reading,
        ledger: &Ledger,
        clusters: &Clusters,
        is_new: bool,
    ) -> Result<bool> {
        let (Contents { key, election, .. }, token) = (&now.contents, self.store.admin_token());
        let (key, etcd) = (key.clone().unwrap_or_default(), election.unwrap_or_default());
        if !key.can_sign(token) {
            if token.is_some() {
                self.write_keys(now, self.next_key(Some(key))?, None).await?;
                return Ok(false);
            }
            // The summaries are signed already, and are all there is of release 0.5's orders.
            let summaries = now.contents.summaries.values().filter(|it| it.is_by(&key));
            if !self.is_command {
                ledger.record(&key, &Vec::from_iter(summaries.cloned())).await?;
            }
            return Ok(true);
        }
        let signer = key.signer(token)?;
        let orders: Result<Vec<_>> =
            now.contents.orders().map(|it| it.signed(clusters, &signer)).collect();
        let stored = async {
            ledger.record(&key, &orders?).await?;
            if self.is_command || is_new || now.contents.ledger.as_ref().is_none_or(|it| it.refills)
            {
                ledger.name(&key, &signer, etcd).await?;
            }
            anyhow::Ok(())
        };
        let stored = stored.await;
        let wanted = LedgerKey { location: ledger.location.clone(), refills: false };
        // A refill has ended though we cannot write, but no ledger has begun.
        if now.contents.ledger.as_ref().map_or(stored.is_ok(), |it| *it != wanted) {
            let is_written = self.write_keys(now, key, Some((&wanted.location, false))).await?;
            return stored.map(|()| is_written);
        }
        stored.map(|()| true)
    }
}
