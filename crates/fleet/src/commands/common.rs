//! What the commands have in common, most of which is waiting for the nodes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::processes::Processes;
use crate::records::{Model, OrdersLost, Placement, Report, Settings, Transaction};
use crate::rollout::Driver;
use crate::status::ModelStatus;
use crate::store::{Forbidden, Store, StoreArgs};
use crate::validation::as_share;
use crate::withdrawal;
use crate::withdrawal::{Ended, Unconfirmed};

/// How long a command waits for the nodes to hear of a change.
pub const PATIENCE: Duration = Duration::from_secs(5);
pub const LOOK_EVERY: Duration = Duration::from_millis(100);
pub const FROM_WITHDRAWN: &str = "from what was withdrawn";

/// The nodes' reports, once each of them `is_done` or `patience` has run out.
pub async fn wait_for_nodes(
    store: &dyn Store,
    patience: Duration,
    is_done: impl Fn(&Report) -> bool,
) -> Result<Vec<Report>> {
    let began = Instant::now();
    loop {
        let (asked_at, nodes) = (Instant::now(), Report::list(store).await?);
        if nodes.iter().all(&is_done) || began.elapsed() >= patience {
            return Ok(nodes);
        }
        tokio::time::sleep(LOOK_EVERY.max(asked_at.elapsed())).await;
    }
}

/// For [`Rollout::servers`](crate::rollout::Rollout::servers). A move that is under way may end at
/// either of its placements, so the smaller counts. It is 0 only if no server has the model.
pub async fn servers_for_rollout(store: &dyn Store, model: &str, fleet: &[Report]) -> usize {
    let mut servers = Vec::from_iter(fleet.iter().filter(|node| node.is_server_of(model)));
    // A report outlives its server, and the rollout would wait for most of those too.
    if let Ok(processes) = Processes::read(store).await {
        let ended = BTreeSet::from_iter(processes.ended().flat_map(|it| &it.record.node.process));
        servers.retain(|it| it.member.process.as_ref().is_none_or(|id| !ended.contains(id)));
    }
    let settings = Settings::of(store, model).await.unwrap_or_default();
    let size = |place: &Placement| servers.iter().filter(|it| place.includes(&it.member)).count();
    settings.placements().map(size).min().unwrap_or(0).max(1).min(servers.len())
}

#[derive(Debug, clap::Args)]
pub struct AbsentArgs {
    /// The absent nodes that `status` lists are down for good, so stop counting them among those that
    /// may still be serving
    // Lets an order succeed after a frontend and a server have vanished together, unseen. Off, as
    // two that are only cut off look the same, and go on serving. Use it once you know that the
    // nodes which the error names are down. Nothing was measured (journal 1241).
    #[arg(long)]
    pub forget_absent: bool,
}

impl AbsentArgs {
    pub async fn confirm(
        &self,
        store: &dyn Store,
        args: &StoreArgs,
        model: &str,
        ended: Ended<'_>,
    ) -> Result<Unconfirmed> {
        let dialer = args.dialer()?;
        let unconfirmed =
            withdrawal::confirm(store, &dialer, model, ended, self.forget_absent).await;
        unconfirmed.context("the order is stored, but we cannot tell that all nodes follow it")
    }
}

pub fn share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|share| (0.0..=1.0).contains(share));
    share.map(as_share).ok_or("give a share from 0 to 1, such as 0.05 for 5%")
}

pub fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let ended = runtime.block_on(command);
    // A call to a mount that hangs would keep the command from ending.
    runtime.shutdown_background();
    ended
}

#[derive(Debug, thiserror::Error)]
#[error("`{0}` was undeployed meanwhile")]
pub struct Undeployed(pub String);

/// The record of a model that this command has already found, with any order that it has given.
pub async fn find_model(store: &dyn Store, name: &str) -> Result<Model> {
    let model = Transaction::of(store, name).await?.model()?;
    Ok(model.ok_or_else(|| Undeployed(name.into()))?)
}

/// Shows progress until the rollout ends or is held. It drives the rollout too, so that one can
/// finish in a fleet that has no frontend yet.
pub async fn follow_rollout(
    store: &dyn Store,
    args: &StoreArgs,
    mut status: ModelStatus,
) -> Result<ModelStatus> {
    let (mut driver, mut shown) = (Driver::new(args.dialer()?), String::new());
    let ours = began(&status.model);
    while let Some((rollout, progress)) = status.model.rollout.as_ref().zip(status.progress) {
        if Some(rollout.began) != ours || rollout.is_held() && progress.frontends.all() {
            break;
        }
        let mut line = status.rollout_line().unwrap_or_default();
        let stepped = async {
            // No step is taken from a state that has lost our order.
            find_model(store, &status.model.name).await?;
            let fleet = driver.step(store).await?;
            anyhow::Ok(ModelStatus::new(find_model(store, &status.model.name).await?, &fleet))
        };
        match stepped.await {
            Ok(now) => status = now,
            Err(error) if error.is::<Forbidden>() => {
                return Err(error.context(
                    "the rollout has stopped; run this again with the current admin token",
                ));
            }
            Err(error) if error.is::<OrdersLost>() || error.is::<Undeployed>() => {
                return Err(error);
            }
            Err(error) => line = format!("waiting for the store: {error:#}"),
        }
        if line != shown {
            eprintln!("{line}");
            shown = line;
        }
        tokio::time::sleep(driver.rest(1)).await;
    }
    Ok(status)
}

/// Tells one rollout from the next.
pub fn began(model: &Model) -> Option<u64> {
    model.rollout.as_ref().map(|rollout| rollout.began)
}
