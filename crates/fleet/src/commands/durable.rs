//! Sees that a command builds on every confirmed order, and that what it reports is in the bundle store.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use tokio::time::sleep;

use crate::records::{
    CommandMemory, Contents, Ledger, LedgerError, Reconciled, Reconciler, Report,
};
use crate::store::{Store, StoreArgs};

/// How long a withdrawal waits to read the ledger, which is all that it needs of the bundle store before it acts.
const URGENT_PATIENCE: Duration = Duration::from_secs(2);
/// How long it waits afterwards, before it says that it is not yet durable.
const TIME_TO_RECORD: Duration = Duration::from_secs(10);
/// For the nodes to read an etcd that has just come back, and to report on its key.
const TIME_TO_OBJECT: Duration = Duration::from_secs(5);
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
    if !LedgerError::is_outage(&error) {
        return error;
    }
    anyhow!(
        "{error}, so no order was given\n\
         hint: commands must read and write the bundle store, so mount it here, or check the AWS_* \
         variables; if only that file was lost, run `tailcut sync`; if the bundle store has moved or \
         was lost, deploy again with `--bundle-store` and `--refill`"
    )
}

/// After an order that may have taken the last version out of the ledger's bundle store.
pub async fn follow_bundles(store: &dyn Store) {
    if store.fleet_name().is_some()
        && let Err(error) = Reconciler::new(store, None).follow_bundles().await
    {
        eprintln!(
            "warning: the orders are still in a bundle store that has no version left, so keep that \
             until `tailcut sync` has moved them: {error:#}"
        );
    }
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
    let overruled = match catch_up(&reconciler).await {
        Err(error) if !(is_withdrawal && error.is::<LedgerError>()) => return Err(refusal(error)),
        Err(error) if !LedgerError::is_outage(&error) => {
            refuse_a_replaced_token(store, &reconciler).await?;
            reconciler.overruled_models().await.unwrap_or_default()
        }
        _ => BTreeSet::new(),
    };
    let found = Contents::read(store).await?;
    // etcd may be wiped while the command runs.
    reconciler.location = found.ledger_location().or(reconciler.location);
    reconciler.patience = if is_withdrawal { TIME_TO_RECORD } else { Ledger::PATIENCE };
    let mut memory = CommandMemory::new(&found, is_withdrawal);
    memory.overruled = overruled;
    let command = memory.during(command);
    let result;
    (result, reconciler.remembered) = recording_steps(store, command).await;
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
            follow_bundles(store).await;
            Ok(value)
        }
        (Ok(_), Err(error)) => Err(error),
        (Err(why), result) => {
            let why = why.to_string();
            let hint = "hint: run `tailcut sync` once that is mended";
            let (why, hint) = why.split_once('\n').unwrap_or((&why, hint));
            let doubt = format!("the order is in effect, but is not yet durable: {why}\n{hint}");
            match result {
                Ok(_) if if_down != IfDown::ActAndWarn => Err(anyhow!(doubt)),
                Ok(_) => result.inspect(|_| eprintln!("warning: {doubt}")),
                Err(_) => result,
            }
        }
    }
}

/// For a withdrawal, which a writer of the bundle store must not be able to hold up. So running nodes
/// must bear the ledger out.
async fn refuse_a_replaced_token(store: &dyn Store, reconciler: &Reconciler<'_>) -> Result<()> {
    match reconciler.check_ledgers_token().await {
        Err(error) if matches!(error.downcast_ref(), Some(LedgerError::ReplacedToken(_))) => {
            sleep(TIME_TO_OBJECT).await;
            let nodes = Report::list(store).await?;
            ensure!(!nodes.is_empty() && !nodes.iter().any(|it| it.refuses_key), error);
            Ok(())
        }
        _ => Ok(()),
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
