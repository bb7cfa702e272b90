//! Gives etcd the orders that only the [ledger](Ledger) has, and the ledger those that only etcd has.
//!
//! An order that etcd lacks was lost, and is put back, unless an operator has said that a
//! [restore](super::home) undid it.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};

use super::checksum::Checksum;
use super::contents::{Contents, LedgerKey};
use super::ledger::{Ledger, LedgerError, Recorded};
use super::metadata::Metadata;
use super::order::Order;
use super::store_key::{StoreId, StoreKey};
use crate::files::create_dir_durably;
use crate::store::{Entry, Section, Snapshot, Store};

pub struct Reconciler<'a> {
    pub(super) store: &'a dyn Store,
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
    /// As in [`LedgerKey::left`].
    pub left: Option<String>,
}

/// One reading of etcd, on which a write may depend.
pub(super) struct Reading {
    snapshot: Snapshot,
    pub contents: Contents,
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
        let mut recovered = BTreeSet::new();
        loop {
            let Some((first, mut ledger)) = self.find_ledger().await? else {
                return Ok(Reconciled { recovered, ..Reconciled::default() });
            };
            let key = first.key.clone().unwrap_or_default();
            let recorded = match ledger.read(&key, &first).await {
                // What we remember is better than an empty etcd. The ledger's absence is reported later.
                Err(error) if LedgerError::is_missing(&error) && self.can_refill(&first) => {
                    Recorded::default()
                }
                read => read?,
            };
            ledger.check_owner(&recorded, key.id())?;
            ledger.check_not_cloned(self.store, key.id()).await?;
            // The ledger was read first, so an order that it has and etcd lacks is not merely new.
            let now = loop {
                let mut now = self.read().await?;
                ensure!(
                    now.contents.identity() == first.identity(),
                    "etcd has lost its data just now\nhint: run this again"
                );
                let Some(order) = self.next_repair(&mut now.contents, &ledger, &recorded, &key)?
                else {
                    break now;
                };
                let (name, is_lost) = (order.name.clone(), !now.contents.lost.is_empty());
                if self.write_order(&now, order, is_lost).await? && is_lost {
                    recovered.insert(name);
                }
            };
            if !self.records || self.record(&now, &ledger, &recorded).await? {
                let left = now.contents.ledger.and_then(|it| it.left);
                return Ok(Reconciled { recovered, ledger: Some(ledger), left });
            }
        }
    }

    fn can_refill(&self, now: &Contents) -> bool {
        now.is_being_refilled() && !self.remembered.is_empty()
    }

    /// A reading of etcd that has a key, and that store's ledger. An etcd that was wiped gets its key back.
    async fn find_ledger(&self) -> Result<Option<(Contents, Ledger)>> {
        if self.store.fleet_name().is_none() {
            return Ok(None);
        }
        loop {
            let now = self.read().await?;
            let Some(location) = now.contents.ledger_location().or(self.location) else {
                return Ok(None);
            };
            let ledger = self.ledger_in(location, &now.contents);
            if now.contents.is_blank() && self.begin_refill(&now, ledger.clone()).await? {
                continue;
            }
            if now.contents.ledger.is_none() {
                self.check_for_another_store(&ledger, &now.contents).await?;
            }
            if now.contents.is_blank() {
                self.check_for_signpost(&ledger).await?;
                if now.contents.settings.is_empty() || !self.is_command || !self.records {
                    return Ok(None);
                }
                if !location.contains("://") {
                    create_dir_durably(location.as_ref())?;
                }
            }
            if now.contents.key.is_some() {
                return Ok(Some((now.contents, ledger)));
            }
            self.write_keys(&now, &self.next_key(now.contents.deleted_key())?, None).await?;
        }
    }

    pub(super) fn ledger_in(&self, location: &str, now: &Contents) -> Ledger {
        Ledger::new(location, self.store.fleet_name().unwrap_or_default(), now, self.patience)
    }

    pub(super) async fn read(&self) -> Result<Reading> {
        let snapshot = self.store.snapshot().await?;
        let contents = Contents::of(&snapshot);
        if let Some(why) = &contents.blocked {
            bail!("{why}");
        }
        Ok(Reading { snapshot, contents })
    }

    pub(super) fn next_key(&self, last: Option<StoreKey>) -> Result<StoreKey> {
        StoreKey::for_next_order(last, self.store.admin_token())
    }

    /// The next state to write to etcd. The `first` key is the one that it had before any repair.
    fn next_repair(
        &self,
        now: &mut Contents,
        ledger: &Ledger,
        recorded: &Recorded,
        first: &StoreKey,
    ) -> Result<Option<Order>> {
        let mut keys = vec![first.clone()];
        keys.extend(self.store.admin_token().map(|it| first.with_token(Some(it))).transpose()?);
        let [signed, unknown] = recorded.beyond(now, &keys);
        if let Some(order) = unknown.first() {
            bail!(LedgerError::Untrusted(order.why_untrusted()));
        }
        self.check_token(&now.key.clone().unwrap_or_default(), ledger, recorded)?;
        now.make_up_for(signed.iter().chain(&self.remembered));
        Ok(now.lost.values().next().cloned().or_else(|| now.next_restored(recorded.orders())))
    }

    /// Fails if the ledger shows that our token was replaced, whatever else is amiss there.
    pub async fn check_ledgers_token(&self) -> Result<()> {
        let now = self.read().await?.contents;
        let Some((key, location)) = now.key.as_ref().zip(now.ledger_location()) else {
            return Ok(());
        };
        let mut ledger = self.ledger_in(location, &now);
        let recorded = ledger.read(key, &now).await?;
        self.check_token(key, &ledger, &recorded)
    }

    pub(super) fn check_token(
        &self,
        key: &StoreKey,
        ledger: &Ledger,
        recorded: &Recorded,
    ) -> Result<()> {
        ensure!(
            !(recorded.supersedes(key) && key.can_sign(self.store.admin_token())),
            LedgerError::ReplacedToken(format!(
                "etcd has gone back to before its admin token was replaced, and this is the old one\n\
                 hint: replace it again with `etcdctl user passwd tailcut-admin`; if it never was, \
                 `{}` is damaged, so delete that",
                ledger.path(key.id())
            ))
        );
        Ok(())
    }

    /// The key that checks signatures stays, since other orders that it signed may be waiting.
    async fn write_order(&self, now: &Reading, mut order: Order, is_lost: bool) -> Result<bool> {
        let Contents { key, election, metadata, .. } = &now.contents;
        let mut key = key.clone().unwrap_or_default().after(order.serials.latest());
        key.is_repair = is_lost;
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

    pub(super) async fn write_keys(
        &self,
        now: &Reading,
        key: &StoreKey,
        ledger: Option<&LedgerKey>,
    ) -> Result<bool> {
        let key = Checksum::FIELD.write(key)?;
        let ledger = ledger.map(|it| Checksum::FIELD.write(it)).transpose()?;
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
    async fn record(&self, now: &Reading, ledger: &Ledger, recorded: &Recorded) -> Result<bool> {
        let (contents, token) = (&now.contents, self.store.admin_token());
        let key = contents.key.clone().unwrap_or_default();
        if !key.can_sign(token) {
            if token.is_some() {
                self.write_keys(now, &self.next_key(Some(key))?, None).await?;
                return Ok(false);
            }
            // The summaries are signed already, and are all there is of release 0.5's orders.
            let summaries = contents.summaries.values().filter(|it| it.is_by(&key));
            if !self.is_command {
                ledger.record_summaries(&key, &Vec::from_iter(summaries.cloned())).await?;
            }
            return Ok(true);
        }
        let (signer, old) = (key.signer(token)?, contents.ledger.as_ref());
        let stored = async {
            let has_written =
                ledger.record(&key, &signer, &Vec::from_iter(contents.orders())).await?;
            let has_new_owner = recorded.owner() != contents.election.map(|it| it.cluster);
            if self.is_command || has_new_owner || old.is_none_or(|it| it.refills) {
                ledger.name(&key, &signer, self.store).await?;
            }
            anyhow::Ok(has_written)
        };
        let stored = stored.await;
        let location = ledger.location.clone();
        let mut wanted = LedgerKey { location, refills: false, ..old.cloned().unwrap_or_default() };
        if self.forward(contents, &wanted, &signer).await {
            wanted.left = None;
        }
        // A refill has ended though we cannot write, but no ledger has begun.
        if old.map_or(stored.is_ok(), |it| *it != wanted) {
            let is_written = self.write_keys(now, &key, Some(&wanted)).await?;
            return stored.map(|_| is_written);
        }
        // An S3 with no conditional writes may have let us replace an order that came meanwhile.
        let last = now.snapshot.get(Section::Metadata, StoreKey::KEY);
        Ok(!stored? || self.store.get(Section::Metadata, StoreKey::KEY).await?.as_deref() == last)
    }
}
