//! The operator's commands. They give their orders only to the store.

pub mod configure;
pub mod deploy;
mod lost;
mod once;
mod revival;
pub mod rollout;
pub mod undeploy;
pub mod unfence;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tailcut_secure::Dialer;

use crate::store::{Store, StoreArgs};
use crate::withdrawal::{self, Ended, Holdouts};
use crate::{Placement, Report, Settings};

/// How long a command waits for the nodes to hear of a change.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const FROM_WITHDRAWN: &str = "from what was withdrawn";

/// The nodes' reports, once each of them `is_done` or `patience` has run out.
async fn wait_for_nodes(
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
async fn servers_for_rollout(store: &dyn Store, model: &str, fleet: &[Report]) -> usize {
    let servers = Vec::from_iter(fleet.iter().filter(|node| node.is_server_of(model)));
    let settings = Settings::of(store, model).await.unwrap_or_default();
    let size = |place: &Placement| servers.iter().filter(|it| place.includes(&it.member)).count();
    settings.placements().map(size).min().unwrap_or(0).max(1).min(servers.len())
}

#[derive(Debug, clap::Args)]
struct AbsentArgs {
    /// The absent nodes that `status` lists are down for good, so stop counting them among those that
    /// may still be serving
    // Lets an order succeed after a frontend and a server have vanished together, unseen. Off, as
    // two that are only cut off look the same, and go on serving. Use it once you know that the
    // nodes which the error names are down. Nothing was measured (journal 1241).
    #[arg(long)]
    forget_absent: bool,
}

impl AbsentArgs {
    async fn confirm(
        &self,
        store: &dyn Store,
        args: &StoreArgs,
        model: &str,
        ended: Ended<'_>,
    ) -> Result<Holdouts> {
        let dialer = Dialer::new(args.credentials.cluster_tls.as_deref())?;
        let holdouts = withdrawal::confirm(store, &dialer, model, ended, self.forget_absent).await;
        holdouts.context("the order is stored, but we cannot tell that all nodes follow it")
    }
}

fn share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|share| (0.0..=1.0).contains(share));
    share.map(crate::as_share).ok_or("give a share from 0 to 1, such as 0.05 for 5%")
}

fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
