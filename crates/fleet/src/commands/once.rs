//! Keeps a tool that repeats its order, as the chart's Job does, from undoing what has happened since.

use anyhow::{Result, ensure};

use super::common::follow_rollout;
use crate::records::{Model, Outcome, Report, Transaction};
use crate::status::ModelStatus;
use crate::store::{Store, StoreArgs};

/// The model, if `order` has been given already.
pub async fn find_repeat(
    store: &dyn Store,
    name: &str,
    version: &str,
    order: &str,
) -> Result<Option<Model>> {
    loop {
        let mut transaction = Transaction::of(store, name).await?;
        let model = transaction.existing_model()?;
        if let Some(last) = transaction.metadata.last_order(name) {
            return Ok((last == order).then_some(model));
        }
        // A tool may have given it before it began to pass `--once`.
        if !matches!(&model.outcome, Some(Outcome::RolledBack { version: it, .. }) if it == version)
        {
            return Ok(None);
        }
        transaction.metadata.remember_order(name, order);
        transaction.write_model(model).await?;
    }
}

/// A way back to `version` that was stopped turned no version down, so its order may be given again.
pub async fn forget(store: &dyn Store, name: &str, version: &str) -> Result<()> {
    loop {
        let mut transaction = Transaction::of(store, name).await?;
        if !transaction
            .metadata
            .last_order(name)
            .is_some_and(|it| it.starts_with(&format!("{version}/")))
        {
            return Ok(());
        }
        let model = transaction.existing_model()?;
        transaction.metadata.remember_order(name, "");
        transaction.write_model(model).await?;
    }
}

/// Changes nothing, but sees the rollout through if it is still under way.
pub async fn repeat(
    store: &dyn Store,
    args: &StoreArgs,
    model: Model,
    version: &str,
    fleet: &[Report],
) -> Result<String> {
    let is_under_way = |model: &Model| {
        model.rollout.as_ref().is_some_and(|it| it.to == version) && !model.is_rolling_back()
    };
    let mut status = ModelStatus::new(model, fleet);
    if is_under_way(&status.model) {
        status = follow_rollout(store, args, status).await?;
        ensure!(
            is_under_way(&status.model) || status.model.current == version,
            "{}\nversion {} is still serving",
            status.rollout_line().unwrap_or_default(),
            status.model.current
        );
    }
    let Model { name, current, .. } = &status.model;
    ensure!(
        current == version || is_under_way(&status.model),
        "version {version} is not serving, but this order was given before and is not repeated\n\
         hint: name version {current}, which is serving, or to try again, pass another `--once`, \
         which is `bundle.attempt` in the chart"
    );
    Ok(format!("{name}: version {current} is serving"))
}
