//! Settles where a store's [ledger](Ledger) is, and which cluster of etcd it belongs to.
//!
//! A restored etcd and one with an old disk can hold the same bytes, and a missing ledger looks like a
//! folder that is not mounted. So none of this is inferred: a command says it, and etcd's
//! [`LedgerKey`] records it. Only an etcd that is empty has nothing to lose, and is refilled unasked.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;

use super::contents::{Claim, Contents, LedgerKey};
use super::copies::Copy;
use super::fences::FenceList;
use super::ledger::{Alias, Ledger, LedgerError, Recorded};
use super::reconcile::{Reading, Reconciler};
use super::store_key::{Signed, Signer, StoreId, StoreKey};
use crate::files::create_dir_durably;

/// The bundle store that was left may be gone.
const TIME_TO_FORWARD: Duration = Duration::from_secs(2);

impl Reconciler<'_> {
    /// Makes etcd's state the latest order. Says whether it became a store of its own, which leaves the
    /// old ledger as it is. It does unless it is known to stand where that ledger's etcd stood, since
    /// that one may still be running.
    pub async fn restore(&self) -> Result<bool> {
        loop {
            let now = self.read().await?;
            let contents = &now.contents;
            let location = contents.ledger_location().context(
                "this etcd is empty, so no backup was restored to it\n\
                 hint: to fill it with the latest orders, leave out `--restored`",
            )?;
            let old = contents.key.clone().or(contents.deleted_key());
            let old = old.map_or_else(|| self.next_key(None), Ok)?;
            let mut ledger = self.ledger_in(location, contents);
            let elsewhere = self.location.filter(|it| *it != location);
            let (recorded, is_copy) = match (ledger.read(&old, contents).await, elsewhere) {
                (Ok(recorded), _) => {
                    self.check_token(&old, &ledger, &recorded)?;
                    let is_ours = ledger.check_owner(&recorded, old.id()).is_ok();
                    ensure!(
                        !(is_ours && old.is_repair),
                        "etcd's later orders have been put back already, since a restore with a cluster \
                         token that was used before looks like an old disk\n\
                         hint: restore it again with a new `--initial-cluster-token`, and run this again"
                    );
                    let is_copy = !self.stands_in(&ledger, &recorded).await?.unwrap_or(is_ours);
                    (recorded, is_copy)
                }
                (Err(error), Some(place)) if LedgerError::is_outage(&error) => {
                    ledger = self.ledger_in(place, contents);
                    (Recorded::default(), true)
                }
                (Err(error), None) if LedgerError::is_missing(&error) => {
                    ledger.check_place(contents).await?;
                    // Nothing shows where a backup's own etcd stood, and its ledger may have moved since.
                    let is_copy = contents.is_from_another_cluster();
                    if !is_copy {
                        ledger.begin(old.id()).await?;
                    }
                    (Recorded::default(), is_copy)
                }
                (Err(error), _) => return Err(error),
            };
            let id = if is_copy { rand::random() } else { old.id() };
            let key = StoreKey::of_store(id, Some(&old)).after(recorded.latest_serial());
            let key = key.with_token(self.store.admin_token())?;
            if is_copy {
                ledger.add_copy(Copy { store: id, of: old.id(), at: key.order }).await?;
                ledger.begin(id).await?;
            }
            let restored = LedgerKey {
                location: ledger.location,
                claim: Some(Claim::of(contents, key.order)),
                restored_at: key.order,
                has_lost_nodes: contents.has_lost_nodes(),
                left: contents.ledger.as_ref().and_then(|it| it.left.clone()).filter(|_| !is_copy),
                ..LedgerKey::default()
            };
            if self.write_keys(&now, &key, Some(&restored)).await? {
                return Ok(is_copy);
            }
        }
    }

    /// Whether our etcd is at an address of the one that these orders belong to, if those are known.
    async fn stands_in(&self, ledger: &Ledger, recorded: &Recorded) -> Result<Option<bool>> {
        let store = recorded.orders().next().map(|it| it.store).unwrap_or_default();
        let owner = ledger.last_seen(recorded.owner().unwrap_or_default(), store).await?;
        let theirs = owner.map(|it| it.addresses).filter(|it| !it.is_empty());
        Ok(theirs.map(|it| !it.is_disjoint(&self.store.addresses())))
    }

    /// Has the orders of the store `id` belong to this etcd, if that has an earlier state of the same store.
    pub async fn claim(&self, id: StoreId) -> Result<()> {
        loop {
            let now = self.read().await?;
            let contents = &now.contents;
            let key = contents.key.as_ref().filter(|it| it.id() == id);
            let Some((key, location)) = key.zip(contents.ledger_location()) else { return Ok(()) };
            let mut ledger = self.ledger_in(location, contents);
            let at = key.clone().after(ledger.read(key, contents).await?.latest_serial()).order;
            let (location, claim) = (ledger.location, Some(Claim::of(contents, at)));
            let claimed =
                LedgerKey { location, claim, ..contents.ledger.clone().unwrap_or_default() };
            if self.write_keys(&now, key, Some(&claimed)).await? {
                return Ok(());
            }
        }
    }

    /// Begins a ledger in the place of one that is missing, if a bundle shows that this is that place.
    /// Says whether it did.
    pub async fn replace_missing_ledger(&self) -> Result<bool> {
        let now = self.read().await?.contents;
        let Some((key, location)) = now.key.as_ref().zip(now.ledger_location()) else {
            return Ok(false);
        };
        let ledger = self.ledger_in(location, &now);
        // On a restored backup, running nodes would put back the orders that it was meant to undo.
        if now.versions_in(location).next().is_none() || now.is_from_another_cluster() {
            return Ok(false);
        }
        ledger.check_place(&now).await?;
        self.check_for_another_store(&ledger, &now).await?;
        ledger.begin(key.id()).await.map(|()| true)
    }

    /// Whether another bundle store has our ledger too, as it does if the first was moved there whole.
    pub async fn has_ledger_in(&self, location: &str) -> Result<bool> {
        let now = self.read().await?.contents;
        let mut ledger = self.ledger_in(location, &now);
        let recorded = ledger.read(&now.key.clone().unwrap_or_default(), &now).await;
        Ok(now.ledger_location() != Some(location) && recorded.is_ok_and(|it| !it.is_empty()))
    }

    /// Has the ledger kept in this bundle store from now on.
    pub async fn move_to(&self, location: &str) -> Result<()> {
        loop {
            let now = self.read().await?;
            let key = self.next_key(now.contents.key.clone())?;
            let (ledger, old) = (self.ledger_in(location, &now.contents), &now.contents.ledger);
            let orders = Vec::from_iter(now.contents.orders());
            ledger.begin(key.id()).await?;
            ledger.record(&key, &key.signer(self.store.admin_token())?, &orders).await?;
            let old = old.clone().unwrap_or_default();
            let left = now.contents.ledger_location().map(str::to_owned);
            let left = left.filter(|it| it != location).or(old.left.clone());
            let moved = LedgerKey { location: location.into(), left, ..old };
            if self.write_keys(&now, &key, Some(&moved)).await? {
                self.run().await?;
                // Those that are out of reach name the place that was left, which sends its readers on.
                let _ = self.leave_signposts().await;
                return FenceList::reconcile(self.store, self.patience).await;
            }
        }
    }

    /// Moves the ledger out of a bundle store that no version is left in, which may soon be deleted.
    pub async fn follow_bundles(&self) -> Result<()> {
        let now = self.read().await?.contents;
        let is_left =
            now.ledger.as_ref().is_some_and(|it| now.versions_in(&it.location).next().is_none());
        match now.oldest_models_location().filter(|_| is_left && now.damage.is_empty()) {
            Some(location) => {
                self.ledger_in(location, &now).check_place(&now).await?;
                self.move_to(location).await
            }
            None => Ok(()),
        }
    }

    /// Notes in this bundle store where the ledger is, so that an empty etcd begins no new one there.
    pub async fn leave_signpost(&self, location: &str) -> Result<()> {
        let now = self.read().await?.contents;
        let Some(home) = now.ledger_location().filter(|it| *it != location) else { return Ok(()) };
        if !location.contains("://") {
            create_dir_durably(location.as_ref())
                .with_context(|| format!("cannot make the bundle store `{location}`"))?;
        }
        self.ledger_in(location, &now).point_to(home, now.key.as_ref()).await
    }

    /// Does that in each bundle store that has a version.
    pub async fn leave_signposts(&self) -> Result<()> {
        let now = self.read().await?.contents;
        let Some(home) = now.ledger_location() else { return Ok(()) };
        let versions = now.models.values().flat_map(|it| it.versions.values());
        let places = versions.filter_map(|it| it.stored_in.as_deref()).filter(|it| *it != home);
        let leave = async |location| {
            let mut ledger = self.ledger_in(location, &now);
            ledger.patience = TIME_TO_FORWARD;
            ledger.check_place(&now).await?;
            ledger.point_to(home, now.key.as_ref()).await
        };
        let left = join_all(Vec::from_iter(BTreeSet::from_iter(places).into_iter().map(leave)));
        left.await.into_iter().collect()
    }

    /// Has the ledger that was [left](LedgerKey::left) send its readers on, and says whether it does.
    pub(super) async fn forward(&self, now: &Contents, to: &LedgerKey, signer: &Signer) -> bool {
        let Some((left, key)) = to.left.as_ref().zip(now.key.as_ref()) else { return false };
        let mut ledger = self.ledger_in(left, now);
        ledger.patience = TIME_TO_FORWARD;
        let Ok(location) = Signed::new(&to.location, signer) else { return false };
        ledger.forward(key.id(), location).await.is_ok()
    }

    /// Gives a blank etcd the key of the store that was here before, if we have its orders. Says whether we do.
    pub(super) async fn begin_refill(&self, now: &Reading, mut ledger: Ledger) -> Result<bool> {
        let contents = &now.contents;
        let found = match self.store_id {
            None => self.store_before_wipe(&ledger, contents).await?,
            known => known,
        };
        let Some(id) = found.filter(|id| contents.key.as_ref().is_none_or(|it| it.id() != *id))
        else {
            return Ok(false);
        };
        let key = self.next_key(Some(StoreKey::of_store(id, contents.key.as_ref())))?;
        let named = ledger.location.clone();
        let recorded = ledger.read(&key, contents).await?;
        if recorded.is_empty() && self.remembered.is_empty() {
            return Ok(false);
        }
        if let Some(home) = ledger.original_of(&recorded, &key).await? {
            let or = format!(
                "; if that place is lost, delete `{}/{}` to go by the older copy there",
                ledger.location,
                ledger.signpost_name()
            );
            bail!(orders_are_elsewhere(&ledger.location, &home, &or));
        }
        // A place that the ledger has left knows of no restore since.
        if self.store_id.is_none() && ledger.location != named {
            let is_latest = self.store_before_wipe(&ledger, contents).await? == Some(id);
            ensure!(is_latest, orders_are_elsewhere(&named, &ledger.location, ""));
        }
        ensure!(
            recorded.is_empty() || recorded.has_any_by(&key),
            "etcd is empty, and its orders in `{}` were not signed with this admin token\n\
             hint: to get them back, give etcd and this command the token of that time; to start \
             afresh, delete that file",
            ledger.path(id)
        );
        // The fleet has left this cluster for one at other addresses, where it may be running.
        let is_told = self.is_command && self.store_id.is_some();
        let has_left = !is_told
            && ledger.has_owned(&recorded)
            && self.stands_in(&ledger, &recorded).await? == Some(false);
        if has_left {
            ledger.check_owner(&recorded, id)?;
        }
        let at = key.clone().after(recorded.latest_serial()).order;
        let (location, claim) = (ledger.location, Some(Claim::of(contents, at)));
        let (refills, has_lost_nodes) = (true, true);
        let refilling =
            LedgerKey { location, refills, has_lost_nodes, claim, ..LedgerKey::default() };
        self.write_keys(now, &key, Some(&refilling)).await.map(|_| true)
    }

    /// On the operator's word that the nodes which [a wipe lost](LedgerKey::has_lost_nodes) are back or down.
    pub async fn write_off_lost_nodes(&self) -> Result<()> {
        loop {
            let now = self.read().await?;
            let lost = now.contents.ledger.clone().filter(|it| it.has_lost_nodes);
            let Some((old, key)) = lost.zip(now.contents.key.as_ref()) else { return Ok(()) };
            self.write_keys(&now, key, Some(&LedgerKey { has_lost_nodes: false, ..old })).await?;
        }
    }

    /// The store that was on this cluster, unless another may have taken its place since.
    async fn store_before_wipe(&self, ledger: &Ledger, now: &Contents) -> Result<Option<StoreId>> {
        let on_this_etcd = Alias::OnEtcd(now.election.unwrap_or_default().cluster);
        let Some(ours) = ledger.find(on_this_etcd).await? else { return Ok(None) };
        let is_replaced = ledger.find(Alias::Latest).await?.is_some_and(|latest| {
            latest.store != ours.store && !latest.addresses.is_disjoint(&self.store.addresses())
        });
        let copies = ledger.copies().await?;
        let mut has_heir = false;
        if !copies.since(ours.store, 0).is_empty() {
            let last = self.last_orders(ledger, [ours.store].into()).await?;
            let later = copies.since(ours.store, last.first().map_or(0, |it| it.1));
            has_heir = !self.last_orders(ledger, later).await?.is_empty();
        }
        Ok((!is_replaced && !has_heir).then_some(ours.store))
    }

    /// Those of the `stores` that have orders beside this ledger, with their last serials, latest first.
    async fn last_orders(
        &self,
        beside: &Ledger,
        stores: BTreeSet<StoreId>,
    ) -> Result<Vec<(StoreId, u64)>> {
        let (mut found, nothing) = (Vec::new(), Contents::default());
        for store in stores {
            let mut ledger = self.ledger_in(&beside.location, &nothing);
            let recorded = ledger.read(&StoreKey::of_store(store, None), &nothing).await?;
            found.extend((!recorded.is_empty()).then(|| (store, recorded.latest_serial())));
        }
        found.sort_by_key(|it| Reverse(it.1));
        Ok(found)
    }

    /// The models on which another cluster has given orders that ours lacks.
    pub async fn overruled_models(&self) -> Result<BTreeSet<String>> {
        let now = self.read().await?.contents;
        let Some((key, location)) = now.key.clone().zip(now.ledger_location()) else {
            return Ok(BTreeSet::new());
        };
        let mut ledger = self.ledger_in(location, &now);
        let recorded = ledger.read(&key, &now).await?;
        let is_anothers = ledger.check_owner(&recorded, key.id()).is_err();
        let [lacking, _] = recorded.beyond(&now, &[key]);
        Ok(lacking.into_iter().filter(|_| is_anothers).map(|it| it.name).collect())
    }

    /// Before an empty etcd begins a ledger.
    pub(super) async fn check_for_signpost(&self, ledger: &Ledger) -> Result<()> {
        let Some(home) = ledger.signpost().await? else { return Ok(()) };
        let (place, name) = (&ledger.location, ledger.signpost_name());
        let or =
            format!("; if they are another fleet's or are not wanted, delete `{place}/{name}`");
        bail!(orders_are_elsewhere(place, &home, &or))
    }

    /// Before a store begins its ledger. It may have taken the place of one whose orders are there.
    pub(super) async fn check_for_another_store(
        &self,
        ledger: &Ledger,
        now: &Contents,
    ) -> Result<()> {
        let on_this_etcd = Alias::OnEtcd(now.election.unwrap_or_default().cluster);
        let alias = if now.is_blank() { Alias::Latest } else { on_this_etcd };
        let seen = ledger.find(alias).await?;
        let Some(other) = seen.filter(|it| now.key.as_ref().is_none_or(|key| key.id() != it.store))
        else {
            return Ok(());
        };
        let (place, copies) = (&ledger.location, ledger.copies().await?);
        let stores =
            if now.is_blank() { copies.family_of(other.store) } else { [other.store].into() };
        let found = self.last_orders(ledger, stores).await?;
        let Some(&(store, _)) = found.first() else { return Ok(()) };
        if found.len() > 1 {
            let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
            let line = |&(store, serial): &(StoreId, u64)| {
                let what = if copies.is_copy(store) { "a restored backup" } else { "the original" };
                let (id, minutes) = (hex::encode(store), now_ms.saturating_sub(serial) / 60_000);
                format!(
                    "\n  {what}, last changed {minutes} min ago: \
                     `tailcut sync --bundle-store {place} --from {id}`"
                )
            };
            bail!(LedgerError::Untrusted(format!(
                "`{place}` has the orders of a fleet and of its restored backups, and nothing shows \
                 whether those took its place or were only tried\n\
                 hint: bring back the one that was in use:{}",
                String::from_iter(found.iter().rev().map(line))
            )));
        }
        let (whose, first) = match alias {
            Alias::Latest => ("a store on another cluster of etcd", ""),
            _ => ("a store that this etcd had before", "wipe etcd and "),
        };
        let at = other.addresses.first().filter(|_| store == other.store);
        let at = at.map(|it| format!(", at {it}")).unwrap_or_default();
        bail!(LedgerError::Untrusted(format!(
            "`{place}` has the orders of {whose}{at}\n\
             hint: to get them back, {first}run `tailcut sync --bundle-store {place} --from {}`; if \
             they are another fleet's or are not wanted, delete `{}` there",
            hex::encode(store),
            ledger.alias_name(alias)
        )))
    }
}

fn orders_are_elsewhere(place: &str, home: &str, or: &str) -> LedgerError {
    LedgerError::Untrusted(format!(
        "etcd is empty, and the fleet that used `{place}` keeps its orders in `{home}`\n\
         hint: to get them back, run `tailcut sync --bundle-store {home}`{or}"
    ))
}
