//! Keeps a version that has ended from answering everybody again, during an upgrade.

use anyhow::{Result, bail};

use super::common::{AbsentArgs, PATIENCE, wait_for_nodes};
use crate::processes::Processes;
use crate::records::{Model, Report, Settings};
use crate::status::warnings;
use crate::store::Store;

/// Servers hold a frontend that is cut off to a version's share, unless either is of the previous
/// release. It could then give all its queries to a version that it last knew as the serving one.
pub async fn check(
    store: &dyn Store,
    absent: &AbsentArgs,
    model: &Model,
    version: &str,
) -> Result<()> {
    let retired = Settings::of(store, &model.name).await.unwrap_or_default().retired;
    let is_on_trial =
        model.rollout.as_ref().is_some_and(|it| it.to == version && it.plan.has_trial())
            && !model.is_rolling_back();
    if is_on_trial || model.is_untried(version) && !retired.contains_key(version) {
        return Ok(());
    }
    let mut processes = Processes::read(store).await?;
    if absent.forget_absent {
        processes.write_off_absent();
    }
    let is_behind = |node: &Report| !node.is_server() && !node.has_seen(&model.name, model.epoch);
    let fleet = wait_for_nodes(store, PATIENCE, |node| !is_behind(node)).await?;
    let unheard = processes.unbound_frontends().map(|it| &it.record.node);
    let unheard =
        unheard.filter(|node| !fleet.iter().any(|it| it.member == **node && !is_behind(it)));
    let Some(names) = warnings::names_of(unheard) else { return Ok(()) };
    bail!(
        "the order was not stored: {names} may not have heard that version `{version}` has ended, and \
         could give it all their queries once servers load it again\n\
         hint: finish upgrading tailcut, stop them, or let them reach the store. If they are down for \
         good, run this again with `--forget-absent`"
    )
}
