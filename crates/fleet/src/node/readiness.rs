//! When a node that has started may take another's place in a rolling update.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use super::contact;
use super::context::Context;
use crate::backoff::jittered;
use crate::records::Report;
use crate::session::JoinState;

/// Each look reads every node's report.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(30);

/// Ends once the node has joined, no frontend is awaited, and it has tried to load all that it has
/// fetched. It serves its quick models meanwhile. A fetch may hang, so none is waited for (journal 4451).
pub async fn become_ready(context: Arc<Context>) {
    contact::await_frontend(context.clone()).await;
    let _ = context.registered.clone().wait_for(|now| now.state == JoinState::Joined).await;
    context.first_loads.closed().await;
    let mut report = context.report.subscribe();
    while let Some(digest) = refused_only_here(&context).await {
        tracing::warn!("not ready, as other servers hold bundle {digest}; see `tailcut status`");
        let has_passed = report.wait_for(|it| !it.problems.contains_key(&digest));
        _ = timeout(jittered(LOOK_AGAIN_AFTER), has_passed).await;
    }
}

/// A bundle that this server cannot fetch or load and another has, so that replacing all servers with its like
/// would lose that model. One that nobody can load must not hold up the update that may mend it.
async fn refused_only_here(context: &Context) -> Option<String> {
    let ours = context.report.borrow().clone();
    let first = ours.problems.keys().next().filter(|_| ours.is_server())?;
    let Ok(fleet) = Report::list(&*context.session.store).await else { return Some(first.clone()) };
    let is_held =
        |digest: &&String| fleet.iter().any(|it| it.is_server() && it.loaded.contains(*digest));
    ours.problems.keys().find(is_held).cloned()
}
