//! Removes the [records of processes](crate::processes) that have ended, with no command running.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{broadcast, watch};
use tokio::task::{AbortHandle, spawn_blocking};
use tokio::time::sleep;

use super::context::{Context, Peers};
use crate::backoff::{Backoff, jittered};
use crate::processes::{Liveness, ProcessRecord, Processes, ROUND, key_of_end, remove};
use crate::records::{Kind, Member};
use crate::server_link::watch_for_end;
use crate::session::Session;
use crate::store::{Lease, Section, Store};
use crate::validation::check_name;

/// How often the records are read while no lease is seen to end.
const SWEEP_EVERY: Duration = Duration::from_secs(120);
/// About this many frontends watch each server, and more in a small fleet.
const WATCHERS: usize = 6;
const LEAST_WATCHED: usize = 32;

pub fn sweep_interval(session: &Session) -> Duration {
    SWEEP_EVERY + 8 * session.layout().check_interval()
}

/// The first server by name sweeps the servers' records.
pub async fn sweep_servers(session: Arc<Session>) {
    let Session { store, me, .. } = &*session;
    loop {
        sleep(jittered(sweep_interval(&session))).await;
        let first = store.list_some(Section::Members, me.kind.keys(), 1).await;
        if first.is_ok_and(|it| it.contains_key(&me.key()))
            && let Ok(processes) = Processes::read(&**store).await
        {
            let _ = processes.sweep(&**store, me.kind.keys()).await;
        }
    }
}

/// Removes the records of the processes that had our cache before us, and have ended.
pub async fn retire_predecessors(store: Arc<dyn Store>, ours: Liveness) -> Result<()> {
    let locks = spawn_blocking(move || ours.left_behind()).await?;
    sleep(ROUND).await;
    for lock in locks {
        let key = lock.file_name().unwrap_or_default().to_string_lossy().into_owned();
        if retire(&*store, key).await.unwrap_or(false) {
            let _ = tokio::fs::remove_file(lock).await;
        }
    }
    Ok(())
}

async fn retire(store: &dyn Store, key: String) -> Result<bool> {
    let Some(json) = store.get(Section::Reports, &key).await? else { return Ok(true) };
    let ProcessRecord { node, .. } = serde_json::from_str(&json)?;
    // If it still has a lease, our disk is only a copy of its own.
    let report = store.get(Section::Reports, &node.key()).await?;
    let holder = report.and_then(|json| Member::parse(&json));
    Ok(holder.is_some_and(|it| it.process == node.process)
        || remove(store, &[(&key, &json)]).await?)
}

/// Each frontend watches some of the servers, and tells the store of those that it sees end.
pub async fn watch_servers(context: Arc<Context>, mut peers: watch::Receiver<Peers>) {
    let (order, mut watches) = (RandomState::new(), BTreeMap::<_, AbortHandle>::new());
    while peers.changed().await.is_ok() {
        let Peers { mut servers, frontends, .. } = peers.borrow_and_update().clone();
        servers.sort_by_cached_key(|it| order.hash_one(&it.name));
        servers.truncate((WATCHERS * servers.len() / frontends.max(1)).max(LEAST_WATCHED));
        let mut before = std::mem::take(&mut watches);
        for server in servers {
            let process = server.process.clone();
            let new = watch(context.clone(), server);
            let watch = before.remove(&process).unwrap_or_else(|| tokio::spawn(new).abort_handle());
            watches.insert(process, watch);
        }
        before.values().for_each(AbortHandle::abort);
    }
}

async fn watch(context: Arc<Context>, server: Member) {
    let Session { store, me, .. } = &*context.session;
    let mut backoff = Backoff::default();
    loop {
        match watch_for_end(&context.dialer, &server, me.process.clone()).await {
            Ok(true) => break,
            Ok(false) => return,
            Err(_) => sleep(backoff.next()).await,
        }
    }
    let key = key_of_end(Kind::Frontend, &server.process.unwrap_or_default());
    // This watch ends with the server's lease, and the store may be down for longer.
    tokio::spawn(report_end(store.clone(), key));
}

async fn report_end(store: Arc<dyn Store>, key: String) {
    let mut backoff = Backoff::default();
    while store.put(Section::Reports, &key, "{}", Lease::NONE).await.is_err() {
        sleep(backoff.next()).await;
    }
}

/// A server does the same for the frontends that watch it.
pub async fn report_ends(store: Arc<dyn Store>, mut ends: broadcast::Receiver<String>) {
    loop {
        let key = match ends.recv().await {
            Ok(process) if check_name(&process).is_ok() => key_of_end(Kind::Server, &process),
            Ok(_) | Err(RecvError::Lagged(_)) => continue,
            Err(RecvError::Closed) => return,
        };
        report_end(store.clone(), key).await;
    }
}
