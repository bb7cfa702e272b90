//! For a store that has lost a model of which no bundle store has the orders, as when a folder is wiped.
//!
//! A record's first version serves at once, so it must be the one that the nodes serve already.

use anyhow::{Context, Result, bail, ensure};
use tailcut_bundle::{Bundle, Manifest};

use crate::records::{Model, Plan, Report, Transaction};
use crate::status::warnings;
use crate::store::Store;

/// Fails if to deploy the bundle would replace what the nodes have kept of a lost model.
pub fn check_deploy(transaction: &Transaction, fleet: &[Report], bundle: &Bundle) -> Result<()> {
    if transaction.may_be_lost() {
        check_serving(fleet, bundle)?;
        if !transaction.has_settings() {
            check_settings(fleet, &bundle.manifest().model)?;
        }
    }
    Ok(())
}

fn check_serving(fleet: &[Report], bundle: &Bundle) -> Result<()> {
    let (Manifest { model, version, .. }, digest) = (bundle.manifest(), bundle.digest_hex());
    let running = || fleet.iter().filter(|node| node.memories.contains_key(model));
    let Some(names) = warnings::names(running()) else { return Ok(()) };
    let lost = format!("the store has lost `{model}`, which still runs on {names}");
    let stop = format!("or stop it with `tailcut undeploy {model} --force`");

    // A node that was cut off before the loss remembers an earlier state.
    let latest = running().max_by_key(|node| node.epochs.get(model));
    let Some(memory) = latest.map(|node| &node.memories[model]) else { return Ok(()) };
    // Epochs begin anew after an `undeploy`, so the highest may be that of such a node too.
    let (with, against): (Vec<_>, Vec<_>) =
        running().partition(|node| node.memories[model].digest == memory.digest);
    ensure!(
        against.len() <= with.len(),
        "{lost}, and they disagree: version `{}` serves only on {}\n\
         hint: restart the nodes that were cut off and missed a rollout; {stop}",
        memory.serving,
        warnings::names(with.into_iter()).unwrap_or_default()
    );
    if memory.digest == digest {
        return Ok(());
    }
    let serving = format!("bundle {:.12} as version `{}`", memory.digest, memory.serving);
    bail!(
        "{lost}, so this bundle of version `{version}` would take all of its traffic with no rollout\n\
         hint: give it its settings again with `tailcut configure {model} --before-deploy`, and \
         deploy {serving} first, from its folder in the bundle store if need be; {stop}"
    )
}

/// For a model whose settings are lost too. Nodes keep theirs only until it has a record again.
fn check_settings(fleet: &[Report], model: &str) -> Result<()> {
    let has_some = |node: &&Report| node.memories.get(model).is_some_and(|it| it.has_settings);
    let Some(names) = warnings::names(fleet.iter().filter(has_some)) else { return Ok(()) };
    bail!(
        "the store has lost the settings of `{model}`, which are still in force on {names}, and this \
         would drop them\n\
         hint: first give them again with `tailcut configure {model} --before-deploy` and their \
         flags, or with `--default-deadline-ms 0` if it is to have none"
    )
}

/// Before a rollout of `version`, if nodes still serve the model as a lost store had it. The record's
/// own serving version has then had no traffic, so there is nothing to roll out from.
pub async fn rejoin(
    store: &dyn Store,
    fleet: &[Report],
    model: &Model,
    version: &str,
    plan: Plan,
) -> Result<()> {
    let Some(warning) = warnings::foreign(model, fleet) else { return Ok(()) };
    let (name, digest) = (&model.name, &model.version(version)?.digest);
    ensure!(is_theirs(fleet, name, digest) || !plan.has_trial(), warning);
    let end = |transaction: &mut Transaction| {
        let model = transaction.existing_model()?;
        model.version(version)?;
        Ok(model.ended_on(version))
    };
    Model::transact(store, name, end).await.map(drop)
}

/// Before a rollback, if nodes do not follow the record. They would take none of its steps, so it is only
/// stored, if it ends on their version.
pub async fn roll_back_again(store: &dyn Store, fleet: &[Report], model: &Model) -> Result<()> {
    let (Some(warning), name) = (warnings::foreign(model, fleet), &model.name) else {
        return Ok(());
    };
    let finish = |transaction: &mut Transaction| {
        let model = transaction.existing_model()?.roll_back(0).ok().and_then(|it| it.rolled_back());
        model
            .filter(|it| is_theirs(fleet, name, &it.default_version().digest))
            .context(warning.clone())
    };
    Model::transact(store, name, finish).await.map(drop)
}

/// For an order that goes on with a rollout, and would wait for ever for nodes that do not follow it.
pub fn check_followed(fleet: &[Report], model: &Model) -> Result<()> {
    let foreign = fleet.iter().filter(|node| node.foreign.contains(&model.name)).count();
    ensure!(2 * foreign <= fleet.len(), warnings::foreign(model, fleet).unwrap_or_default());
    Ok(())
}

/// Whether all the nodes that do not follow the model's record serve this bundle.
fn is_theirs(fleet: &[Report], model: &str, digest: &str) -> bool {
    let mut foreign = fleet.iter().filter(|node| node.foreign.contains(model));
    foreign.all(|node| node.memories.get(model).is_some_and(|it| it.digest == digest))
}
