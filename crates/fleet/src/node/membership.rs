//! The jobs that only frontends have: following the members, and driving rollouts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tailcut_secure::Dialer;
use tailcut_wire::vital;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use super::Host;
use super::follower::State;
use super::ring;
use super::roll_call;
use super::roster::Roster;
use super::suspects;
use crate::rollout::Driver;
use crate::server_link::answers;
use crate::store::{Section, Store};
use crate::withdrawal::{Ended, confirm};
use crate::{Kind, Member};

/// However fast a starting fleet changes, a frontend rebuilds its ring no more often than this.
const REBUILD_INTERVAL: Duration = Duration::from_millis(200);
const FORGET_INTERVAL: Duration = Duration::from_secs(5);
/// The first few frontends by name drive rollouts. That needs no election, and when they die
/// their leases end and the next few take over.
const DRIVERS: usize = 3;

/// The members that have a lease, as one frontend sees them.
#[derive(Clone, Default)]
pub struct Peers {
    pub servers: Vec<Member>,
    pub frontends: usize,
    /// How many of those come before this one by name.
    pub rank: Option<usize>,
    /// Some others' leases have ended lately.
    pub have_expired: bool,
}

pub async fn follow(
    store: Arc<dyn Store>,
    dialer: Dialer,
    me: Member,
    host: Arc<dyn Host>,
    has_ring: watch::Sender<bool>,
    mut states: watch::Receiver<State>,
) {
    let (is_driver, on_duty) = watch::channel(false);
    let (tell_peers, peers) = watch::channel(Peers::default());
    tokio::spawn(vital(roll_call::call(store.clone(), dialer.clone(), peers.clone())));
    tokio::spawn(vital(roll_call::watch_servers(store.clone(), dialer.clone(), me.clone(), peers)));
    tokio::spawn(vital(drive_rollouts(store.clone(), dialer.clone(), on_duty, states.clone())));

    let (tell_fences, mut fences) = watch::channel(None);
    let (tell_servers, servers) = watch::channel(Default::default());
    tokio::spawn(vital(suspects::follow(store.clone(), me.key(), host.clone(), tell_fences)));
    let records = suspects::record_failures(store.clone(), host.clone(), fences.clone(), servers);
    tokio::spawn(vital(records));

    let mut changes = store.watch(Section::Members);
    let (mut roster, mut routed, mut calls) = (Roster::default(), None, JoinSet::new());
    // No ring is given out before the fences and the members are known.
    let Ok(()) = fences.changed().await else { return };
    let Ok(()) = changes.changed().await else { return };
    loop {
        let rebuilt = Instant::now();
        roster.update(&changes.borrow_and_update().entries, rebuilt);
        for member in roster.take_doubtful() {
            let dialer = dialer.clone();
            calls.spawn(async move {
                (member.kind == Kind::Server && answers(&dialer, &member).await, member)
            });
        }
        while let Some(called) = calls.try_join_next() {
            if let Ok((false, member)) = called {
                roster.presume_dead(&member);
            }
        }

        let ahead = roster.registered(Kind::Frontend).filter(|other| other.name < me.name);
        let rank = ahead.count();
        is_driver.send_replace(rank < DRIVERS);
        tell_peers.send_replace(Peers {
            servers: roster.registered(Kind::Server).cloned().collect(),
            frontends: roster.registered(Kind::Frontend).count(),
            rank: Some(rank),
            have_expired: roster.has_expired_members(),
        });

        let others = roster.members(Kind::Frontend).filter(|other| other.name != me.name);
        let frontends = Vec::from_iter(others.chain([&me]).cloned());
        let placements = states.borrow().placements.clone();
        let (servers, known) = (roster.servers(), fences.borrow_and_update().clone());
        let fenced = known.map(|it| it.apply(&servers)).unwrap_or_default();
        tell_servers.send_replace((servers.clone(), roster.registered(Kind::Server).count()));
        let view = (servers, frontends, placements.clone(), fenced);
        if routed.as_ref() != Some(&view) {
            host.route(ring::build(&view.0, &view.1, &view.2).with_fences(view.3.clone()));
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
                tokio::spawn(async move {
                    confirm(&*store, &dialer, &model, Ended::Versions, false).await.is_ok()
                });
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
