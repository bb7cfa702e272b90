//! The jobs that only frontends have: following the members, and driving rollouts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tailcut_core::frontend::Fences;
use tailcut_wire::vital;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::context::{Context, Peers, publish};
use super::roster::Roster;
use super::{cleanup, ring, suspects};
use crate::records::Kind;
use crate::rollout::Driver;
use crate::server_link::answers;
use crate::session::Directory;
use crate::withdrawal::{Ended, confirm};

/// However fast a fleet changes, a frontend rebuilds its ring no more often than this.
const REBUILD_INTERVAL: Duration = Duration::from_millis(200);
const LONGEST_REBUILD_INTERVAL: Duration = Duration::from_secs(2);
/// Between those, it rests this many times as long as a rebuild takes.
const REST_FACTOR: u32 = 100;
const CONFIRM_IN_TURN: Duration = Duration::from_secs(3);
const FORGET_INTERVAL: Duration = Duration::from_secs(5);

pub async fn follow(context: Arc<Context>) {
    let Context { session, host, dialer, .. } = &*context;
    session.wait_for_layout().await;
    let (me, mut applied) = (&session.me, context.applied.subscribe());
    let (tell_peers, peers) = (&context.peers, context.peers.subscribe());
    let (tell_fences, mut fences) = watch::channel(None);
    tokio::spawn(vital(cleanup::watch_servers(context.clone(), peers.clone())));
    tokio::spawn(vital(drive_rollouts(context.clone())));
    tokio::spawn(vital(suspects::follow(context.clone(), tell_fences)));
    tokio::spawn(vital(suspects::record_failures(context.clone(), fences.clone(), peers)));

    // No ring is given out before the fences and the members are known.
    let Ok(()) = fences.changed().await else { return };
    let mut directory = Directory::open(session.clone()).await;
    let (mut roster, mut cell) = (Roster::default(), String::new());
    let (mut routed, mut calls, mut placements) = (None, JoinSet::new(), Default::default());
    loop {
        tokio::select! {
            () = directory.changed() => {}
            Ok(()) = fences.changed() => {}
            true = async { applied.wait_for(|now| now.placements != placements).await.is_ok() } => {}
            () = sleep(Duration::ZERO), if roster.has_displaced_members() => {}
            () = sleep(FORGET_INTERVAL), if roster.has_expired_members() => {}
        }
        let began = Instant::now();
        placements = applied.borrow().placements.clone();
        publish(&context.rank, directory.rank());
        directory.with_members(|members| {
            if std::mem::replace(&mut cell, directory.cell().into()) != cell {
                roster.change_cell(!cell.is_empty());
            }
            roster.update(members, began);
        });
        if !roster.has_started() {
            continue;
        }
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
        let others = roster.members(Kind::Frontend).filter(|other| other.name != me.name);
        let frontends = Vec::from_iter(others.chain([me]).cloned());
        let (servers, known) = (roster.servers(), fences.borrow_and_update().clone());
        let known = known.unwrap_or_default();
        let fenced = Fences { unlike: known.kinds.unlike(&servers), ..known.whole.apply(&servers) };
        tell_peers.send_replace(Peers {
            routed: servers.clone(),
            servers: roster.registered(Kind::Server).cloned().collect(),
            frontends: roster.registered(Kind::Frontend).count(),
            has_older: servers.iter().chain(&frontends).any(|it| !it.gossips),
        });
        let quorum = context.quorum.borrow().next(&me.name, &tell_peers.borrow().servers);
        publish(&context.quorum, quorum);
        let view = (servers, frontends, placements.clone(), fenced);
        if routed.as_ref() != Some(&view) {
            host.route(ring::build(&view.0, &view.1, &view.2).with_fences(view.3.clone()));
            context.has_ring.send_replace(true);
            routed = Some(view);
        }
        sleep((REST_FACTOR * began.elapsed()).clamp(REBUILD_INTERVAL, LONGEST_REBUILD_INTERVAL))
            .await;
    }
}

/// The first few frontends by name do this, and they alone have a `rank`.
async fn drive_rollouts(context: Arc<Context>) {
    let (Context { dialer, .. }, store) = (&*context, &context.session.store);
    let (mut rank, mut applied) = (context.rank.subscribe(), context.applied.subscribe());
    let report = |stalled| {
        context
            .report
            .send_if_modified(|it| std::mem::replace(&mut it.stalled, stalled) != it.stalled)
    };
    loop {
        let (mut driver, mut driven) = (Driver::new(dialer.clone()), BTreeSet::<String>::new());
        while let Some(rank) = { *rank.borrow_and_update() } {
            let rolling_out = applied.borrow_and_update().rolling_out.clone();
            // No command may be there to see the end through.
            for model in driven.difference(&rolling_out) {
                let (store, dialer, model) = (store.clone(), dialer.clone(), model.clone());
                tokio::spawn(async move {
                    sleep(CONFIRM_IN_TURN * rank as u32).await;
                    confirm(&*store, &dialer, &model, Ended::Versions, false).await.is_ok()
                });
            }
            driven = rolling_out;
            if driven.is_empty() {
                break;
            }
            if let Err(error) = driver.step(&**store).await {
                tracing::debug!("cannot move the rollout on: {error:#}");
            }
            report(driver.stalled());
            sleep(driver.rest(10 * (rank as u32 + 1))).await;
        }
        report(BTreeSet::new());
        tokio::select! {
            Ok(()) = rank.changed() => {}
            Ok(()) = applied.changed() => {}
        }
    }
}
