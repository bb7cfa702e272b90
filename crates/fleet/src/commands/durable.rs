//! Sees that a command builds on every confirmed order, and that what it reports is in the bundle store.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use tokio::time::sleep;

use crate::records::{Ledger, LedgerError, Reconciled, Reconciler, without_ledger};
use crate::store::{Store, StoreArgs};

/// How long a withdrawal waits to read the ledger, which is all that it needs of the bundle store before it acts.
const URGENT_PATIENCE: Duration = Duration::from_secs(2);
/// How long it waits afterwards, before it says that it is not yet durable.
const TIME_TO_RECORD: Duration = Duration::from_secs(10);
const RECORD_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// What a command does while the bundle store is down.
#[derive(Clone, Copy, PartialEq)]
pub enum IfDown {
    Refuse,
    ActAndFail,
    ActAndWarn,
}

/// Puts back what etcd has lost, and says so.
pub async fn catch_up(reconciler: &Reconciler<'_>) -> Result<Reconciled> {
    let done = reconciler.run().await?;
    if !done.recovered.is_empty() {
        let names = Vec::from_iter(done.recovered.iter().map(|it| format!("`{it}`")));
        eprintln!(
            "warning: etcd had lost orders on {}, which are now back from the bundle store. It may \
             also have forgotten nodes that are cut off from it, and those may serve what is withdrawn",
            names.join(", ")
        );
    }
    Ok(done)
}

/// For an error of [`catch_up`].
pub fn refusal(error: anyhow::Error) -> anyhow::Error {
    if !error.downcast_ref().is_some_and(LedgerError::is_outage) {
        return error;
    }
    anyhow!(
        "{error}, so no order was given\n\
         hint: commands must read and write the bundle store, so mount it here, or check the AWS_* \
         variables; if it has moved or was lost, deploy again with `--bundle-store` or `--refill`"
    )
}

pub async fn run<T>(
    store: &dyn Store,
    args: &StoreArgs,
    if_down: IfDown,
    command: impl Future<Output = Result<T>>,
) -> Result<T> {
    if store.fleet_name().is_none() {
        return command.await;
    }
    let location = args.bundle_store()?;
    let mut reconciler = Reconciler::new(store, location.as_deref());
    let is_withdrawal = if_down != IfDown::Refuse;
    if is_withdrawal {
        (reconciler.patience, reconciler.records) = (URGENT_PATIENCE, false);
    }
    let ledger = match catch_up(&reconciler).await {
        Ok(done) => done.ledger,
        Err(error) if is_withdrawal && error.is::<LedgerError>() => None,
        Err(error) => return Err(refusal(error)),
    };
    if let Some(ledger) = &ledger {
        let patience = if is_withdrawal { TIME_TO_RECORD } else { Ledger::PATIENCE };
        // etcd may be wiped while the command runs.
        (reconciler.location, reconciler.patience) = (Some(&*ledger.location), patience);
    }
    let result;
    (result, reconciler.remembered) = if is_withdrawal {
        recording_steps(store, without_ledger(command)).await
    } else {
        (recording_steps(store, command).await, Vec::new())
    };
    reconciler.records = true;
    match (reconciler.run().await, result) {
        (Ok(Reconciled { ledger: None, .. }), result) => {
            eprintln!(
                "warning: this store knows of no bundle store, so no order is durable until its first \
                 deploy; if etcd has lost its data, run `tailcut sync --bundle-store LOCATION` first"
            );
            result
        }
        (Ok(done), Ok(value)) => {
            ensure!(
                done.recovered.is_empty(),
                "etcd lost orders while this ran, and they are back now\nhint: run this again"
            );
            Ok(value)
        }
        (Ok(_), Err(error)) => Err(error),
        (Err(why), result) => {
            let (why, doubt) = (why.to_string(), "the order is in effect, but is not yet durable");
            let why = why.lines().next().unwrap_or_default();
            let doubt = format!("{doubt}: {why}\nhint: run `tailcut sync` once that is mended");
            match result {
                Ok(_) if if_down != IfDown::ActAndWarn => Err(anyhow!(doubt)),
                Ok(_) => result.inspect(|_| eprintln!("warning: {doubt}")),
                Err(_) => result,
            }
        }
    }
}

/// Records each step of a rollout while `work` runs, whoever takes it.
pub async fn recording_steps<T>(store: &dyn Store, work: impl Future<Output = T>) -> T {
    let record = async {
        let mut changes = store.changes();
        while changes.changed().await.is_ok() {
            while Reconciler::again(store).run().await.is_err() {
                sleep(RECORD_AGAIN_AFTER).await;
            }
        }
        std::future::pending().await
    };
    tokio::select! {
        ended = work => ended,
        never = record => never,
    }
}
