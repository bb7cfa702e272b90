//! Reads a fleet's metrics ports.

use futures::{StreamExt, stream};
use tailcut_fleet::{Kind, Member};

use super::frontend::FrontendSnapshot;
use super::server::ServerSnapshot;
use super::snapshot::{Minutes, Snapshot};
use crate::web;

/// Of each kind. A request's time runs from when it is made, so more at once would wait for our own
/// threads. With fewer, a zone that is dark would hold the rest up for long.
const ASKED_AT_ONCE: usize = 400;

/// Asks every node, on all of the runtime's threads.
pub async fn ask(
    client: &web::Client,
    members: &[Member],
) -> (Minutes<FrontendSnapshot>, Minutes<ServerSnapshot>) {
    tokio::join!(ask_each(client, members, Kind::Frontend), ask_each(client, members, Kind::Server))
}

async fn ask_each<S: Snapshot>(client: &web::Client, members: &[Member], kind: Kind) -> Minutes<S> {
    let requests = members.iter().filter(|it| it.kind == kind).filter_map(|member| {
        let request = client.get(format!("http://{}/snapshot", member.metrics.as_ref()?));
        let name = member.name.clone();
        Some(tokio::spawn(async move {
            let body = request.send().await.ok()?.bytes().await.ok()?;
            Some((name, serde_json::from_slice(&body).ok()?))
        }))
    });
    let replies = stream::iter(requests).buffer_unordered(ASKED_AT_ONCE);
    replies.filter_map(async |reply| reply.ok()?).collect().await
}
