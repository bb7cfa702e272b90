//! Sees that a command builds on every confirmed order, and that what it reports is in the bundle store.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use tokio::time::sleep;

use crate::records::{LedgerError, Reconciled, Reconciler, without_ledger};
use crate::store::{Store, StoreArgs};

/// How long a withdrawal waits for each answer of the bundle store.
const URGENT_PATIENCE: Duration = Duration::from_secs(2);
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
    let usual_patience = reconciler.patience;
    if if_down != IfDown::Refuse {
        reconciler.patience = URGENT_PATIENCE;
    }
    let at_first = catch_up(&reconciler).await;
    let ledger = at_first.as_ref().ok().and_then(|it| it.ledger.clone());
    // etcd may be wiped while the command runs.
    reconciler.location = ledger.as_ref().map(|it| &*it.location).or(reconciler.location);
    let result = match at_first {
        Ok(_) => {
            reconciler.patience = usual_patience;
            recording_steps(store, command).await
        }
        Err(error) if error.is::<LedgerError>() && if_down != IfDown::Refuse => {
            recording_steps(store, without_ledger(command)).await
        }
        Err(error) => return Err(refusal(error)),
    };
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
            while Reconciler::new(store, None).run().await.is_err() {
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
