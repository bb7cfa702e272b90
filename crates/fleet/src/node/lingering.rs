//! Keeps a model that has moved on its old servers, while some frontend may know of no others.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Host;
use super::follower::State;
use crate::absent::{RollCall, may_be_running, those_that};
use crate::backoff::jittered;
use crate::store::Store;
use crate::{Member, Report};

/// Twice this is well within the time for which a server keeps a model that has moved.
const ASK_EVERY: Duration = Duration::from_secs(8);

pub async fn follow(store: Arc<dyn Store>, host: Arc<dyn Host>, states: watch::Receiver<State>) {
    loop {
        sleep(jittered(ASK_EVERY)).await;
        if host.has_moved_models() {
            let ours = states.borrow().report.clone();
            if !matches!(timeout(ASK_EVERY, all_have_heard(&*store, &ours)).await, Ok(Ok(true))) {
                host.keep_moved_models();
            }
        }
    }
}

async fn all_have_heard(store: &dyn Store, ours: &Report) -> Result<bool> {
    let RollCall { present, absent } = RollCall::take(store, Member::FRONTEND_KEYS, &[]).await?;
    let has_heard = |frontend: &Report| {
        ours.elsewhere.iter().all(|it| frontend.settings_epoch(it) >= ours.settings_epoch(it))
    };
    Ok(present.iter().all(has_heard) && those_that(absent, may_be_running).await.is_empty())
}
