//! Keeps a node to the orders that etcd has lost, and has it put them back if it may.
//!
//! It knows of them from the [`Ledger`], which it reads at each new connection or term, and from its
//! own earlier readings of etcd. No change in etcd waits for the ledger, unless the node has no model yet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use super::checked_term::CheckedTerm;
use super::context::Context;
use super::trust::ReplacedKeys;
use super::view::Recovery;
use crate::backoff::Backoff;
use crate::records::{Contents, Kind, Ledger, Order, Reconciler, Recorded, StoreId, StoreKey};
use crate::session::Session;
use crate::store::Snapshot;

const TIME_TO_READ: Duration = Duration::from_secs(10);
/// A node that starts waits for this one, even if it could do without the ledger.
const FIRST_TIME_TO_READ: Duration = Duration::from_secs(2);
/// The first frontend has this long to put lost orders back, before the other nodes try.
const HEAD_START: Duration = Duration::from_secs(2);
/// Between the first frontend's tries to write to the ledger, which it may have no right to.
const RECORD_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default, PartialEq)]
enum Fetch {
    #[default]
    UnderWay,
    Failing,
    /// It is failing, but another node has [checked](CheckedTerm) etcd against it.
    Needless,
    Done,
}

/// How far it has come, and the ledger once it is done.
type Fetched = (Fetch, Recorded);

/// A loss takes an election or a restart, and so changes the connection or the term.
type Connection = (Option<u64>, Option<(u64, u64)>);

#[derive(Default)]
pub struct Orders {
    /// By model, the furthest that we have seen etcd come.
    remembered: BTreeMap<String, Order>,
    home: Option<(StoreKey, String)>,
    connection: Connection,
    /// For which the ledger was last asked, with its store and its location.
    asked_for: Option<(Connection, StoreId, String)>,
    fetches: Option<watch::Receiver<Fetched>>,
    fetch: Fetch,
    recorded: Recorded,
    lost: BTreeSet<String>,
    noted: Option<CheckedTerm>,
    keys: ReplacedKeys,
    /// On which the store's key was last read.
    keys_connection: Connection,
}

/// The store as a node must take it.
pub struct Corrected {
    pub contents: Contents,
    /// The models of which only this node's memory has the latest state.
    pub unrecorded: BTreeSet<String>,
    /// `None` if etcd lacks nothing.
    pub recovery: Option<Recovery>,
}

impl Orders {
    /// Says whether the ledger has answered. Call it before a reading of etcd, which is then the later
    /// of the two, so that no new order passes for a lost one.
    pub fn take_fetched(&mut self) -> bool {
        let Some(fetches) = &mut self.fetches else { return false };
        let fetched = fetches.borrow_and_update();
        if !fetched.has_changed() {
            return false;
        }
        self.fetch = fetched.0;
        if self.fetch == Fetch::Done {
            self.recorded = fetched.1.clone();
        }
        true
    }

    /// Says whether the snapshot is from another connection or term than the last one.
    pub fn note_connection(&mut self, snapshot: &Snapshot) -> bool {
        let now =
            (snapshot.revision.map(|it| it.0), snapshot.election.map(|it| (it.cluster, it.term)));
        std::mem::replace(&mut self.connection, now) != now
    }

    /// Whether etcd takes an admin token again that was replaced. Nothing that it holds is then an order.
    pub fn has_replaced_key(&mut self, snapshot: &Snapshot) -> bool {
        let Some(key) = StoreKey::parse(snapshot.metadata.get(StoreKey::KEY)) else { return false };
        let before = std::mem::replace(&mut self.keys_connection, self.connection);
        snapshot.election.is_some() && self.keys.is_back(&key, before != self.connection)
    }

    /// `None` until the ledger has been read, if that matters. It does to a node that `has_no_model` yet.
    pub fn correct(
        &mut self,
        session: &Arc<Session>,
        snapshot: &Snapshot,
        has_no_model: bool,
    ) -> Option<Corrected> {
        let mut contents = Contents::of(snapshot);
        let home = contents.key.clone().zip(contents.ledger_location().map(str::to_owned));
        let Some((key, location)) = home.filter(|_| contents.election.is_some()) else {
            let remembered = Vec::from_iter(self.remembered.values().cloned());
            let recovery =
                contents.is_blank().then(|| Recovery { home: self.home.clone(), remembered });
            return Some(Corrected { contents, unrecorded: [].into(), recovery });
        };
        let asked_for = Some((self.connection, key.id(), location.clone()));
        if std::mem::replace(&mut self.asked_for, asked_for) != self.asked_for {
            self.fetches = Some(fetch(session.clone(), snapshot.clone(), !has_no_model));
            self.fetch = Fetch::UnderWay;
        }
        self.home = Some((key.clone(), location));
        // A store that names no ledger may have none, in a bundle store that this node never needs.
        let needs_ledger =
            contents.is_being_refilled() || contents.ledger.is_some() && contents.may_lack_orders();

        // Once the ledger has been read, only its word can add to an order that came later than ours.
        let is_done = matches!(self.fetch, Fetch::Done);
        let is_ahead = |it: &Order| {
            contents.order_of(&it.name).is_none_or(|now| now.position() < it.position())
        };
        self.remembered.retain(|_, it| contents.has_lost(it) && (!is_done || is_ahead(it)));
        let ahead = Vec::from_iter(self.remembered.values().cloned());
        for order in contents.orders() {
            self.remembered.entry(order.name.clone()).or_insert(order);
        }

        let [signed, unknown] = self.recorded.beyond(&contents, &[key]);
        contents.make_up_for(&signed);
        let has_tried = !matches!(self.fetch, Fetch::UnderWay);
        let unrecorded = ahead.iter().filter(|it| has_tried && contents.has_lost(it));
        let unrecorded = unrecorded.map(|it| it.name.clone()).collect();
        contents.make_up_for(&ahead);
        let doubted = Vec::from_iter(unknown.into_iter().filter(|it| contents.has_lost(it)));
        contents.damage.extend(doubted.into_iter().map(|it| (it.name.clone(), it.why_untrusted())));

        let lost = BTreeSet::from_iter(contents.lost.keys().cloned());
        for model in lost.difference(&self.lost) {
            tracing::error!(
                model,
                "etcd has lost orders, and we keep to them; see `tailcut status`"
            );
        }
        self.lost = lost;
        let recovery = (!self.lost.is_empty() || contents.is_being_refilled())
            .then(|| Recovery { home: self.home.clone(), remembered: ahead });
        if needs_ledger && is_done && recovery.is_none() && contents.damage.is_empty() {
            self.note_check(session, &contents);
        }
        let is_in_doubt = !has_tried || needs_ledger && self.fetch == Fetch::Failing;
        (!(is_in_doubt && has_no_model)).then_some(Corrected { contents, unrecorded, recovery })
    }

    fn note_check(&mut self, session: &Arc<Session>, contents: &Contents) {
        let is_new = |now: &CheckedTerm| !self.noted.is_some_and(|it| it.covers(*now));
        if let Some(checked) = CheckedTerm::of(contents).filter(is_new) {
            let session = session.clone();
            tokio::spawn(async move { checked.note(&*session.store, session.me.kind).await });
            self.noted = Some(checked);
        }
    }
}

/// Tries until it has read the ledger or the receiver is dropped.
fn fetch(session: Arc<Session>, snapshot: Snapshot, is_running: bool) -> watch::Receiver<Fetched> {
    let (sender, receiver) = watch::channel(Fetched::default());
    tokio::spawn(async move {
        let (contents, mut backoff) = (Contents::of(&snapshot), Backoff::default());
        let (key, spread) = (contents.key.as_ref()?, session.layout().spread());
        let (location, fleet) = (contents.ledger_location()?, session.store.fleet_name()?);
        // All of a fleet's nodes reconnect at once.
        sleep(spread.mul_f64(rand::random_range(0.0..2.0)) * u32::from(is_running)).await;
        while !sender.is_closed() {
            let last = sender.borrow().0;
            let patience = if last == Fetch::UnderWay { FIRST_TIME_TO_READ } else { TIME_TO_READ };
            let mut ledger = Ledger::new(location, fleet, &contents, patience);
            let read = ledger.read(key, &contents).await;
            let is_needless = read.is_err()
                && !is_running
                && CheckedTerm::of(&contents)?.is_noted(&*session.store).await.unwrap_or(false);
            let read = read.and_then(|it| ledger.check_not_replaced(&it, &contents).map(|()| it));
            let now = match &read {
                Ok(_) => Fetch::Done,
                Err(_) if is_needless => Fetch::Needless,
                Err(_) => Fetch::Failing,
            };
            if now != last {
                if let Err(error) = &read {
                    tracing::warn!("cannot tell yet whether etcd has lost orders: {error:#}");
                }
                sender.send_replace((now, read.unwrap_or_default()));
                session.reread.notify_one();
            }
            if now == Fetch::Done {
                break;
            }
            sleep(backoff.next_in_fleet(spread)).await;
        }
        Some(())
    });
    receiver
}

/// Puts lost orders back in etcd, if this node may write there. The first frontend also tries to record
/// what no command does, such as a detached rollout's steps. So does each server for the orders of
/// earlier releases, since servers are upgraded first.
///
/// A node that starts on a wiped etcd looks in the `bundle_store` that it was given.
pub async fn reconcile(context: Arc<Context>, bundle_store: Option<String>) {
    let (Context { session, view, rank, .. }, mut backoff) = (&*context, Backoff::default());
    let (mut views, mut ranks, store) = (view.subscribe(), rank.subscribe(), &*session.store);
    let (mut retry_after, mut last_unrecorded) = (Duration::MAX, 0);
    loop {
        tokio::select! {
            Ok(()) = views.changed() => {}
            Ok(()) = ranks.changed() => {}
            () = sleep(retry_after) => {}
        }
        let (is_first, layout) = (*ranks.borrow_and_update() == Some(0), session.layout());
        let seen = std::mem::replace(&mut last_unrecorded, views.borrow().last_unrecorded);
        let has_news = session.me.kind == Kind::Server && last_unrecorded > seen;
        let has_loss = views.borrow().recovery.is_some();
        if !is_first && has_loss {
            sleep(HEAD_START + (10 * layout.spread()).mul_f64(rand::random())).await;
        } else if has_news {
            sleep((HEAD_START + 10 * layout.spread()).mul_f64(rand::random())).await;
        }
        let recovery = views.borrow_and_update().recovery.clone();
        let Recovery { home, remembered } = recovery.clone().unwrap_or_default();
        let may_recover = match &home {
            Some((key, _)) => key.can_sign(store.admin_token()),
            None => bundle_store.is_some(),
        };
        retry_after = Duration::MAX;
        if !if recovery.is_some() { may_recover } else { is_first || has_news } {
            continue;
        }
        let location = home.as_ref().map(|it| &*it.1).or(bundle_store.as_deref());
        let mut reconciler = Reconciler::new(store, location);
        reconciler.store_id = home.as_ref().map(|it| it.0.id());
        (reconciler.remembered, reconciler.is_command) = (remembered, false);
        match reconciler.run().await {
            Ok(done) => {
                for model in done.recovered {
                    tracing::info!(model, "put the orders back that etcd had lost");
                }
                if is_first && done.left.is_some() {
                    retry_after = RECORD_EVERY;
                }
            }
            Err(error) => {
                tracing::debug!("cannot bring etcd and the bundle store into step: {error:#}");
                let soon = backoff.next_in_fleet(layout.spread());
                retry_after = if recovery.is_some() { soon } else { RECORD_EVERY };
            }
        }
    }
}
