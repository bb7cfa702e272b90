//! The jobs that only frontends have: following the members, driving rollouts, and keeping settings.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tailcut_core::Digest;
use tailcut_core::frontend::{Ring, ServerInfo};
use tailcut_secure::Dialer;
use tailcut_wire::vital;
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until};

use super::Host;
use super::follower::{Placements, State};
use super::roster::Roster;
use super::suspects;
use crate::lasting::Lasting;
use crate::reading::Reading;
use crate::recall::recall;
use crate::rollout::Driver;
use crate::store::{Section, Store};
use crate::{Kind, Member, Placement};

/// However fast a starting fleet changes, a frontend rebuilds its ring no more often than this.
const REBUILD_INTERVAL: Duration = Duration::from_millis(200);
const FORGET_INTERVAL: Duration = Duration::from_secs(5);
/// The first few frontends by name drive rollouts. That needs no election, and when they die
/// their leases end and the next few take over.
const DRIVERS: usize = 3;

pub async fn follow(
    store: Arc<dyn Store>,
    dialer: Dialer,
    me: Member,
    host: Arc<dyn Host>,
    has_ring: watch::Sender<bool>,
    has_older_servers: watch::Sender<bool>,
    mut states: watch::Receiver<State>,
) {
    let (is_driver, on_duty) = watch::channel(false);
    tokio::spawn(vital(keep_settings(store.clone(), on_duty.clone(), states.clone())));
    tokio::spawn(vital(drive_rollouts(store.clone(), dialer, on_duty, states.clone())));

    let (tell_fences, mut fences) = watch::channel(None);
    let (tell_servers, servers) = watch::channel(Default::default());
    tokio::spawn(vital(suspects::follow(store.clone(), me.key(), host.clone(), tell_fences)));
    let records = suspects::record_failures(store.clone(), host.clone(), fences.clone(), servers);
    tokio::spawn(vital(records));

    let mut changes = store.watch(Section::Members);
    let (mut roster, mut routed) = (Roster::default(), None);
    // No ring is given out before the fences and the members are known.
    let Ok(()) = fences.changed().await else { return };
    let Ok(()) = changes.changed().await else { return };
    loop {
        let rebuilt = Instant::now();
        roster.update(&changes.borrow_and_update().entries, rebuilt);

        let ahead = roster.registered(Kind::Frontend).filter(|other| other.name < me.name);
        is_driver.send_replace(ahead.count() < DRIVERS);

        let frontends = roster.members(Kind::Frontend).chain([&me]);
        let names: BTreeSet<Arc<str>> = frontends.map(|member| (*member.name).into()).collect();
        let placements = states.borrow().placements.clone();
        let (servers, known) = (roster.servers(), fences.borrow_and_update().clone());
        let fenced = known.map(|it| it.list.apply(&servers, &it.remembered)).unwrap_or_default();
        tell_servers.send_replace((servers.clone(), roster.registered(Kind::Server).count()));
        let view = (servers, names, placements.clone(), fenced);
        let has_older = view.0.iter().any(|server| !server.leaves_trace);
        has_older_servers.send_if_modified(|had| std::mem::replace(had, has_older) != has_older);
        if routed.as_ref() != Some(&view) {
            host.route(ring(&view.0, &view.1, &view.2).with_fences(view.3.clone()));
            has_ring.send_replace(true);
            routed = Some(view);
        }

        sleep_until((rebuilt + REBUILD_INTERVAL).into()).await;
        tokio::select! {
            Ok(()) = changes.changed() => {}
            Ok(()) = fences.changed() => {}
            true = async { states.wait_for(|now| now.placements != placements).await.is_ok() } => {}
            () = sleep(FORGET_INTERVAL), if roster.has_expired_members() => {}
            else => return,
        }
    }
}

fn ring(servers: &[Member], frontends: &BTreeSet<Arc<str>>, placements: &Placements) -> Ring {
    let ring =
        Ring::new(servers.iter().map(server_info).collect(), frontends.iter().cloned().collect());
    if placements.all.iter().all(Placement::is_everywhere) {
        return ring;
    }
    let pool = |placement: &Placement| {
        servers.iter().filter(|server| placement.includes(server)).map(server_info).collect()
    };
    let home = |(bundle, own): &(Digest, Vec<Placement>)| {
        let holders = servers.iter().filter(|server| own.iter().any(|it| it.includes(server)));
        (*bundle, holders.map(|server| (*server.name).into()).collect())
    };
    ring.with_pools(placements.all.iter().map(pool).collect())
        .with_homes(placements.by_bundle.iter().map(home).collect())
}

fn server_info(Member { name, address, rack, .. }: &Member) -> ServerInfo {
    ServerInfo { name: (**name).into(), address: (**address).into(), rack: (**rack).into() }
}

/// No command of ours may run between one older release's `configure` and another's rewriting it.
pub async fn keep_settings(
    store: Arc<dyn Store>,
    mut on_duty: watch::Receiver<bool>,
    mut states: watch::Receiver<State>,
) {
    let mut kept = BTreeMap::new();
    loop {
        let report = states.borrow_and_update().report.clone();
        if *on_duty.borrow_and_update() {
            let mut changed = report.settings;
            changed.retain(|model, epoch| {
                let state = (*epoch, report.epochs.contains_key(model));
                kept.insert(model.clone(), state) != Some(state)
            });
            // Each reading lists every name there ever was, so those that are long gone get none.
            if !changed.is_empty() {
                let lasting = store.list(Section::Lasting).await.map(|it| Lasting::parse(&it));
                let is_gone =
                    |model: &str| lasting.as_ref().is_ok_and(|it| !it.has_deployment(model));
                changed.retain(|model, _| report.epochs.contains_key(model) || !is_gone(model));
            }
            for model in changed.keys() {
                // It fails on a frontend that may not write, and then a command must do it.
                while let Ok(reading) = Reading::of(&*store, model).await
                    && let Ok(false) = reading.make_lasting().await
                {}
                // A folder is read without a pause, and our lease is renewed on this thread.
                tokio::task::yield_now().await;
            }
        }
        tokio::select! {
            Ok(()) = on_duty.changed() => {}
            Ok(()) = states.changed() => {}
            else => return,
        }
    }
}

async fn drive_rollouts(
    store: Arc<dyn Store>,
    dialer: Dialer,
    mut on_duty: watch::Receiver<bool>,
    mut states: watch::Receiver<State>,
) {
    loop {
        let (mut driver, mut driven) = (Driver::default(), BTreeSet::<String>::new());
        while *on_duty.borrow_and_update() {
            let rolling_out = states.borrow_and_update().rolling_out.clone();
            // No command may be there to see the end through.
            for model in driven.difference(&rolling_out) {
                let (store, dialer, model) = (store.clone(), dialer.clone(), model.clone());
                tokio::spawn(
                    async move { recall(&*store, &dialer, &model, &[], false).await.is_ok() },
                );
            }
            driven = rolling_out;
            if driven.is_empty() {
                break;
            }
            if let Err(error) = driver.step(&*store).await {
                tracing::debug!("cannot move the rollout on: {error:#}");
            }
            sleep(driver.rest()).await;
        }
        tokio::select! {
            Ok(()) = on_duty.changed() => {}
            Ok(()) = states.changed() => {}
            else => return,
        }
    }
}
