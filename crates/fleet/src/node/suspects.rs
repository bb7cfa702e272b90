//! Tells a frontend which inputs and servers the others beware of, and records its failed rechecks.

mod kinds;

use std::sync::Arc;
use std::time::Duration;

use tailcut_core::frontend::Suspect;
use tailcut_wire::vital;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use self::kinds::Kinds;
use super::context::{Context, Peers, publish};
use crate::records::{FenceList, Ledger, Lifts};
use crate::store::Section;

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// How long a frontend that starts waits for the bundle store's copy of the fences.
const WAIT_FOR_COPY: Duration = Duration::from_secs(2);
/// Many fleets' nodes may not write that copy at all.
const LONGEST_RETRY: Duration = Duration::from_secs(300);
/// Frontends that all have suspects write their lists no more often than this between them.
const WRITE_EVERY: Duration = Duration::from_millis(250);
/// So few are never held up.
const FREE_WRITERS: usize = 4;
/// After reading the lists, a frontend rests this many times as long as that took.
const REST_FACTOR: u32 = 50;
const LONGEST_REST: Duration = Duration::from_secs(1);

/// The list of fences as the store has it, and with all that the store has lost since we started.
#[derive(Clone, Default, PartialEq)]
pub struct Known {
    stored: FenceList,
    pub whole: FenceList,
    pub kinds: Kinds,
}

/// Passes our list on `to` the store. Every frontend reads it there, so the more others have one, the
/// less often it changes. The first change after a lull goes at once.
pub async fn pace(
    mut own: watch::Receiver<Vec<Suspect>>,
    mut writers: watch::Receiver<usize>,
    to: watch::Sender<Vec<Suspect>>,
) {
    let mut written = None;
    while own.changed().await.is_ok() {
        while let Some(written) = written {
            let held_up = writers.borrow_and_update().saturating_sub(FREE_WRITERS);
            tokio::select! {
                biased;
                () = sleep_until(written + WRITE_EVERY * held_up as u32) => break,
                Ok(()) = writers.changed() => {}
            }
        }
        to.send_replace(own.borrow_and_update().clone());
        written = Some(Instant::now());
    }
}

/// `known` is `None` until the store has been read, and its list is whole.
pub async fn follow(context: Arc<Context>, known: watch::Sender<Option<Known>>) {
    let (store, own_key) = (&context.session.store, context.session.me.key());
    // If this fails, `keep_copy` tries again.
    _ = FenceList::reconcile(&**store, WAIT_FOR_COPY).await;
    tokio::spawn(vital(keep_copy(context.clone(), known.subscribe())));
    let (mut changes, mut was_damaged) = (store.watch(Section::Suspects, ""), false);
    let mut lifts = store.watch(Section::Metadata, Lifts::KEY);
    let mut news = tokio::try_join!(changes.changed(), lifts.changed()).map(drop);
    while news.is_ok() {
        let (began, view) = (Instant::now(), changes.borrow_and_update().clone());
        let others = view.iter().filter(|(key, _)| **key != own_key);
        let lists = others.flat_map(|(_, json)| serde_json::from_str::<Vec<Suspect>>(json));
        let lists = Vec::from_iter(lists.filter(|it| !it.is_empty()));
        publish(&context.suspect_lists, lists.len());
        context.host.set_suspects(lists.concat());

        let (stored, last) = (FenceList::parse(&view), known.borrow().clone());
        let has_told = std::mem::replace(&mut was_damaged, stored.is_err());
        if let (Err(error), false) = (&stored, has_told) {
            tracing::error!("{error:#}");
        }
        if let (Err(_), Some(last)) = (&stored, &last)
            && last.whole.mend(&**store).await.is_err()
        {
            sleep(RETRY_AFTER).await;
            continue;
        }
        if let Ok(stored) = stored {
            let mut whole = stored.clone();
            whole.lift(&Lifts::parse(lifts.borrow_and_update().get(Lifts::KEY)));
            last.iter().for_each(|it| whole.restore(&it.whole));
            publish(&known, Some(Known { stored, whole, kinds: Kinds::parse(&view) }));
        }
        sleep(LONGEST_REST.min(REST_FACTOR * began.elapsed())).await;
        news = tokio::select! { it = changes.changed() => it, it = lifts.changed() => it };
    }
}

/// Every frontend reads the bundle store's copy for each store that it meets, since that may be a wiped
/// one. The first few by name also keep it up to date.
async fn keep_copy(context: Arc<Context>, mut known: watch::Receiver<Option<Known>>) {
    let (mut view, mut rank) = (context.view.subscribe(), context.rank.subscribe());
    let (mut done, mut retry_after) = (None, RETRY_AFTER);
    loop {
        let store = view.borrow_and_update().key.as_ref().map(|it| it.id());
        let is_first = rank.borrow_and_update().is_some();
        let list =
            known.borrow_and_update().clone().filter(|_| is_first).unwrap_or_default().stored;
        let wanted = Some((store, list));
        if wanted != done {
            if let Err(error) =
                FenceList::reconcile(&*context.session.store, Ledger::PATIENCE).await
            {
                if retry_after == RETRY_AFTER && wanted.is_some_and(|it| !it.1.fences.is_empty()) {
                    tracing::warn!("{error:#}; run `tailcut sync`, so that they outlast etcd");
                }
                sleep(retry_after).await;
                retry_after = LONGEST_RETRY.min(2 * retry_after);
                continue;
            }
            (done, retry_after) = (wanted, RETRY_AFTER);
        }
        tokio::select! {
            Ok(()) = view.changed() => {}
            Ok(()) = rank.changed() => {}
            Ok(()) = known.changed() => {}
            else => return,
        }
    }
}

/// Writes whatever the store lacks, so it does once the store is back, or has been wiped or restored.
pub async fn record_failures(
    context: Arc<Context>,
    mut known: watch::Receiver<Option<Known>>,
    mut peers: watch::Receiver<Peers>,
) {
    let (mut failed, mut has_told) = (context.host.failed_rechecks(), false);
    loop {
        let (failures, mut is_lacking) = (failed.borrow_and_update().clone(), false);
        let lists = known.borrow_and_update().clone();
        if let Some(Known { stored, whole, .. }) = lists {
            let Peers { routed, servers, .. } = peers.borrow_and_update().clone();
            let record = |list: &mut FenceList| {
                list.restore(&whole);
                list.name_heirs(&routed);
                failures.iter().for_each(|it| list.record(it, &routed, servers.len()))
            };
            let mut wanted = whole.clone();
            record(&mut wanted);
            is_lacking = wanted != stored;
            if is_lacking
                && let Err(error) = FenceList::update(&*context.session.store, record).await
                && !std::mem::replace(&mut has_told, true)
            {
                tracing::warn!("cannot store a fence yet, and will keep trying: {error:#}");
            }
        }
        has_told &= is_lacking;
        tokio::select! {
            // A write that is lost before the watch has shown it changes nothing that we see.
            () = sleep(RETRY_AFTER), if is_lacking => {}
            Ok(()) = failed.changed() => {}
            Ok(()) = known.changed() => {}
            Ok(()) = peers.changed() => {}
            else => return,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often a list that changes ten times a second is written in a minute.
    async fn writes_among(writers: usize) -> usize {
        let ((own, ours), (to, mut stored)) = (watch::channel(vec![]), watch::channel(vec![]));
        tokio::spawn(pace(ours, watch::channel(writers).1, to));
        let mut writes = 0;
        for length in 1..=600 {
            own.send_replace(vec![Suspect::default(); length]);
            sleep(Duration::from_millis(100)).await;
            writes += usize::from(stored.has_changed().unwrap());
            assert!(!stored.borrow_and_update().is_empty(), "the first goes at once");
        }
        stored.wait_for(|it| it.len() == 600).await.unwrap();
        writes
    }

    #[tokio::test(start_paused = true)]
    async fn the_more_frontends_have_suspects_the_less_often_each_writes() {
        assert_eq!(writes_among(FREE_WRITERS).await, 600);
        for writers in [20, 200] {
            assert!(writers * writes_among(writers).await <= 400, "{writers}");
        }
    }
}
