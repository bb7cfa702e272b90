//! The servers that have lost the store and serve on. They cannot load a new version, so a rollout
//! would take them out of service.

use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, stream};
use tailcut_secure::Dialer;

use crate::processes::Processes;
use crate::records::{Contents, Member, Report};
use crate::server_link::{CALLS_AT_ONCE, offered_by};
use crate::store::Store;

/// For each that answers on its own port, a report that it lacks the versions which it does not offer.
pub async fn cut_off_servers(store: &dyn Store, dialer: &Dialer) -> Result<Vec<Report>> {
    let (processes, stored) = (Processes::read(store).await?, Contents::read(store).await?);
    let live = stored.epoch().bundles();
    let ask = async |server: &Member| {
        let offered = offered_by(dialer, server).await?.iter().map(|it| it.to_string()).collect();
        let is_placed = |name| {
            stored.settings.get(name).is_none_or(|it| it.placements().any(|it| it.includes(server)))
        };
        let unharmed =
            live.iter().filter(|(name, all)| !is_placed(*name) || all.is_subset(&offered));
        let elsewhere = Arc::new(unharmed.map(|(name, _)| name.clone()).collect());
        Some(Report { elsewhere, ..Report::new(server.clone()) })
    };
    let absent = processes.absent().filter(|it| it.is_server());
    let calls = Vec::from_iter(absent.map(|it| ask(&it.record.node)));
    let replies: Vec<_> = stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).collect().await;
    Ok(replies.into_iter().flatten().collect())
}
