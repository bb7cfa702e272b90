//! `tailcut deploy`, `tailcut rollout` and `tailcut status`. They talk only to the store.

pub mod deploy;
pub mod rollout;
pub mod status;

use std::time::{Duration, Instant};

use anyhow::Result;

use crate::Report;
use crate::store::Store;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// The nodes' reports, once each of them `is_done` or `patience` has run out.
async fn wait_for_nodes(
    store: &dyn Store,
    patience: Duration,
    is_done: impl Fn(&Report) -> bool,
) -> Result<Vec<Report>> {
    let began = Instant::now();
    loop {
        let nodes = Report::list(store).await?;
        if nodes.iter().all(&is_done) || began.elapsed() >= patience {
            return Ok(nodes);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
