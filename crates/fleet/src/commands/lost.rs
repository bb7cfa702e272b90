//! Which bundle may begin the record of a model that the store has lost.
//!
//! A record's first version serves at once, so it must be the one that the nodes serve already.

use anyhow::{Result, bail, ensure};
use tailcut_bundle::{Bundle, Manifest};

use crate::Report;
use crate::status::warnings;

pub fn check_serving(fleet: &[Report], bundle: &Bundle) -> Result<()> {
    let (Manifest { model, version, .. }, digest) = (bundle.manifest(), bundle.digest_hex());
    let running = || fleet.iter().filter(|node| node.epochs.contains_key(model));
    let Some(names) = warnings::names(running()) else { return Ok(()) };
    let lost = format!("the store has lost `{model}`, which still runs on {names}");
    let stop = format!("or stop it with `tailcut undeploy {model} --force`");

    // Whatever the epochs say, most nodes must not serve something else. An older release tells only
    // what it has loaded, or failed to.
    let may_serve_it = |node: &&Report| match node.memories.get(model) {
        Some(memory) => memory.digest == digest,
        None => node.loaded.contains(digest) || node.problems.contains_key(digest),
    };
    let is_not_outvoted = || {
        let holders = running().filter(|node| !node.elsewhere.contains(model));
        let (with, against): (Vec<_>, Vec<_>) = holders.partition(may_serve_it);
        ensure!(
            against.len() <= with.len(),
            "{lost}, and they disagree: most do not have this bundle\n\
             hint: restart the nodes that were cut off and missed a rollout; {stop}"
        );
        Ok(())
    };

    // A node that was cut off before the loss remembers an earlier state.
    let epoch = running().map(|node| node.epochs[model]).max();
    let latest = || running().filter(|node| Some(node.epochs[model]) == epoch);
    let serving = if let Some(memory) = latest().find_map(|node| node.memories.get(model)) {
        // Epochs begin anew after an `undeploy`, so the highest may be that of such a node too.
        let (with, against): (Vec<_>, Vec<_>) = running()
            .filter(|node| node.memories.contains_key(model))
            .partition(|node| node.memories[model].digest == memory.digest);
        ensure!(
            against.len() <= with.len(),
            "{lost}, and they disagree: version `{}` serves only on {}\n\
             hint: restart the nodes that were cut off and missed a rollout; {stop}",
            memory.serving,
            warnings::names(with.into_iter()).unwrap_or_default()
        );
        if memory.digest == digest {
            return is_not_outvoted();
        }
        format!("bundle {:.12} as version `{}`", memory.digest, memory.serving)
    } else {
        let bundles = |node: &Report| node.loaded.len() + node.problems.len();
        let mut holders = latest().filter(|node| node.loaded.contains(digest)).peekable();
        if holders.peek().is_some() {
            ensure!(
                holders.all(|node| bundles(node) + node.elsewhere.len() <= node.epochs.len()),
                "{lost}. They are of an older release and amid a rollout, so version `{version}` \
                 may be only on trial\n\
                 hint: if it is the one that serves, deploy it with their release's command; {stop}"
            );
            return is_not_outvoted();
        }
        "the serving version".into()
    };
    bail!(
        "{lost}, so this bundle of version `{version}` would take all of its traffic with no rollout\n\
         hint: give it its settings again with `tailcut configure {model} --before-deploy`, and \
         deploy {serving} first, from its folder in the bundle store if need be; {stop}"
    )
}

/// For a model whose settings are lost too. Nodes keep theirs only until it has a record again.
pub fn check_settings(fleet: &[Report], model: &str) -> Result<()> {
    let has_some = |node: &&Report| match node.memories.get(model) {
        Some(memory) => memory.has_settings,
        None => node.epochs.contains_key(model) && node.settings_epoch(model) > 0,
    };
    let Some(names) = warnings::names(fleet.iter().filter(has_some)) else { return Ok(()) };
    bail!(
        "the store has lost the settings of `{model}`, which are still in force on {names}, and this \
         would drop them\n\
         hint: first give them again with `tailcut configure {model} --before-deploy` and their \
         flags, or with `--default-deadline-ms 0` if it is to have none"
    )
}
