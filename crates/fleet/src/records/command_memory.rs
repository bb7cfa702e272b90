//! What a running command knows of the store, so that it never goes by a state that has lost its order.
//!
//! etcd may come back with an old disk, or none, while a command waits for the fleet. What it then
//! holds would pass for the outcome.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};

use super::contents::Contents;
use super::order::Order;
use super::reconcile::Reconciler;
use crate::store::{Snapshot, Store};

const TIME_TO_RECOVER: Duration = Duration::from_secs(20);
const RECOVER_AGAIN_AFTER: Duration = Duration::from_millis(500);

tokio::task_local! {
    static MEMORY: RefCell<CommandMemory>;
}

#[derive(Debug, thiserror::Error)]
#[error(
    "etcd has lost orders on `{0}` while this ran, and has not got them back, so nothing shows how \
     this ended\nhint: see `tailcut status`, and run this again"
)]
pub struct OrdersLost(String);

pub struct CommandMemory {
    /// Its writes go to etcd alone, since it cannot wait for the bundle store. The caller records them.
    is_withdrawal: bool,
    ledger: Option<String>,
    /// By model, its own last order, or else the state in which it found that.
    orders: BTreeMap<String, Order>,
    /// As in [`Reconciler::overruled_models`]. A withdrawal would choose what serves by an old record.
    pub overruled: BTreeSet<String>,
}

impl CommandMemory {
    pub fn new(found: &Contents, is_withdrawal: bool) -> Self {
        let orders = found.orders().map(|it| (it.name.clone(), it)).collect();
        let ledger = found.ledger_location().map(str::to_owned);
        Self { is_withdrawal, ledger, orders, overruled: BTreeSet::new() }
    }

    /// Runs the command, and also returns each model's last order.
    pub async fn during<T>(self, command: impl Future<Output = T>) -> (T, Vec<Order>) {
        let orders = || MEMORY.with(|it| it.borrow().orders.values().cloned().collect());
        MEMORY.scope(RefCell::new(self), async { (command.await, orders()) }).await
    }

    pub fn is_withdrawal() -> bool {
        MEMORY.try_with(|it| it.borrow().is_withdrawal).unwrap_or(false)
    }

    pub(super) fn add(order: Order) {
        let _ = MEMORY.try_with(|it| it.borrow_mut().orders.insert(order.name.clone(), order));
    }

    /// A reading of the store that has all that this command knows of the model.
    pub async fn read(store: &dyn Store, model: &str) -> Result<Snapshot> {
        ensure!(
            !MEMORY.try_with(|it| it.borrow().overruled.contains(model)).unwrap_or(false),
            "this etcd lacks orders on `{model}` that another cluster gave, so it cannot tell what \
             serves, and no order was given\n\
             hint: run `tailcut sync`, which says how to choose between the two, and then this again"
        );
        let recall = |it: &RefCell<Self>| {
            let Self { ledger, orders, .. } = &*it.borrow();
            Some((orders.get(model)?.clone(), ledger.clone()))
        };
        let Ok(Some((order, ledger))) = MEMORY.try_with(recall) else {
            return store.snapshot().await;
        };
        let mut noticed_at = None;
        loop {
            let snapshot = store.snapshot().await?;
            let now = Contents::of(&snapshot);
            if now.key.is_some() && !now.has_lost(&order) {
                return Ok(snapshot);
            }
            let noticed_at = noticed_at.get_or_insert_with(|| {
                eprintln!(
                    "warning: etcd has lost orders on `{model}`; waiting for them to be put back"
                );
                Instant::now()
            });
            ensure!(noticed_at.elapsed() < TIME_TO_RECOVER, OrdersLost(model.into()));
            let mut reconciler = Reconciler::again(store);
            (reconciler.location, reconciler.store_id) = (ledger.as_deref(), Some(order.store));
            (reconciler.remembered, reconciler.records) = (vec![order.clone()], false);
            reconciler.patience = TIME_TO_RECOVER;
            if !reconciler.run().await.is_ok_and(|it| it.recovered.contains(model)) {
                sleep(RECOVER_AGAIN_AFTER).await;
            }
        }
    }
}
