//! Finds out whether frontends can talk to a server that has just joined.
//!
//! With a wrong address, certificate or release it looks healthy from the inside, and a rolling
//! update would go on to replace every server that works with one that does not.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::context::Context;
use crate::records::{Kind, Member};
use crate::session::JoinState;
use crate::store::{Section, Store};

/// A frontend dials a new server within a second.
const OVERDUE_AFTER: Duration = Duration::from_secs(5);

/// Ends once a frontend has greeted us, or there is none to wait for. That is final, so that an outage
/// of the frontends does not take the servers with it.
pub async fn await_frontend(context: Arc<Context>) {
    let (mut findings, mut registered) = (context.host.findings(), context.registered.clone());
    let set_unreached =
        |to| context.report.send_if_modified(|it| std::mem::replace(&mut it.unreached, to) != to);
    let is_alone = async {
        let _ = registered.wait_for(|now| now.state == JoinState::Joined).await;
        let overdue_at = Instant::now() + OVERDUE_AFTER;
        while may_have_frontends(&*context.session.store).await {
            if Instant::now() >= overdue_at && set_unreached(true) {
                tracing::warn!("not ready, as no frontend has reached us; see `tailcut status`");
            }
            sleep(OVERDUE_AFTER).await;
        }
    };
    tokio::select! {
        biased;
        _ = findings.wait_for(|now| !now.awaits_greeting) => {}
        () = is_alone => {}
    }
    set_unreached(false);
}

/// Every server asks this as it starts. If each read the whole list, starting a fleet would cost the
/// store the square of its size.
async fn may_have_frontends(store: &dyn Store) -> bool {
    for most in [1, 64, usize::MAX] {
        match store.list_some(Section::Members, Kind::Frontend.keys(), most).await {
            Ok(frontends) if frontends.is_empty() => break,
            Ok(frontends) if !frontends.values().any(|json| Member::stays(json)) => {}
            _ => return true,
        }
    }
    false
}
