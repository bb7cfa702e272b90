//! Keeps a model that has moved on its old servers, while some frontend may know of no others.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::Host;
use super::follower::State;
use crate::absent::RollCall;
use crate::backoff::jittered;
use crate::store::Store;
use crate::{Member, Report};

/// Twice this is well within the time for which a server keeps a model that has moved.
const ASK_EVERY: Duration = Duration::from_secs(8);
/// A frontend that has vanished is most likely dead, and at worst refuses queries.
const WAIT_FOR_THE_ABSENT: Duration = Duration::from_secs(24 * 3600);

pub async fn follow(store: Arc<dyn Store>, host: Arc<dyn Host>, states: watch::Receiver<State>) {
    let (mut settings, mut moved_at) = (Default::default(), Instant::now());
    loop {
        sleep(jittered(ASK_EVERY)).await;
        if host.has_moved_models() {
            let ours = states.borrow().report.clone();
            if settings != ours.settings {
                (settings, moved_at) = (ours.settings.clone(), Instant::now());
            }
            let asked = all_have_heard(&*store, &ours, moved_at);
            if !matches!(timeout(ASK_EVERY, asked).await, Ok(Ok(true))) {
                host.keep_moved_models();
            }
        }
    }
}

async fn all_have_heard(store: &dyn Store, ours: &Report, moved_at: Instant) -> Result<bool> {
    let roll = RollCall::take(store, Member::FRONTEND_KEYS, &[]).await?;
    let mut absent = roll.absent.clone();
    absent.retain(|_| moved_at.elapsed() < WAIT_FOR_THE_ABSENT);
    let has_heard = |frontend: &Report| {
        ours.elsewhere.iter().all(|it| frontend.settings_epoch(it) >= ours.settings_epoch(it))
    };
    Ok(roll.present.iter().all(has_heard) && roll.those_that_may_run(absent).await.is_empty())
}
