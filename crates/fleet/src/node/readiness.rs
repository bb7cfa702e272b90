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
/// A load that has just ended is in the report by then.
const REPORTED_WITHIN: Duration = Duration::from_secs(1);

/// Ends once the node has joined, no frontend is awaited, and it has tried to load all that it has
/// fetched. It serves its quick models meanwhile. A fetch may hang, so it is waited for only if another
/// server holds that bundle (journal 4451).
pub async fn become_ready(context: Arc<Context>) {
    contact::await_frontend(context.clone()).await;
    let _ = context.registered.clone().wait_for(|now| now.state == JoinState::Joined).await;
    context.first_loads.closed().await;
    let mut report = context.report.subscribe();
    _ = timeout(REPORTED_WITHIN, report.wait_for(|it| !it.is_server() || it.loading.is_empty()))
        .await;
    while let Some(digest) = lacked_only_here(&context).await {
        tracing::warn!("not ready, as other servers hold bundle {digest}; see `tailcut status`");
        let has_passed = report.wait_for(|it| lacked(it).all(|it| *it != digest));
        _ = timeout(jittered(LOOK_AGAIN_AFTER), has_passed).await;
    }
}

fn lacked(report: &Report) -> impl Iterator<Item = &String> {
    report.problems.keys().chain(&report.loading)
}

/// A bundle that this server has yet to fetch or cannot load, and another has, so that replacing all servers with its like
/// would lose that model. One that nobody can load must not hold up the update that may mend it.
async fn lacked_only_here(context: &Context) -> Option<String> {
    let ours = context.report.borrow().clone();
    let first = lacked(&ours).next().filter(|_| ours.is_server())?;
    let Ok(fleet) = Report::list(&*context.session.store).await else { return Some(first.clone()) };
    let is_held =
        |digest: &&String| fleet.iter().any(|it| it.is_server() && it.loaded.contains(*digest));
    lacked(&ours).find(is_held).cloned()
}
