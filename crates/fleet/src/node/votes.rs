//! Lets a frontend that has no lease tell an outage of the store from being cut off.
//!
//! In an outage it still reaches a [`Quorum`] of servers, none of which knows of a later order. Each is
//! asked on a new connection, so no reply can be older than the question.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep_until};

use super::context::{Context, publish};
use crate::processes::Quorum;
use crate::records::layout::hash;
use crate::records::{Member, VOTE_TERM};
use crate::server_link::{CALLS_AT_ONCE, announcement_of};

const ASK_EVERY: Duration = Duration::from_secs(3);
/// A large fleet's other servers are asked if its sample has not been enough by then.
const ASK_ALL_AFTER: Duration = Duration::from_secs(1);
/// The first vote is this long before the lease ends. A renewal is long overdue by then.
const LEAD: Duration = Duration::from_secs(4);

pub async fn collect(context: Arc<Context>) {
    let (mut registered, mut silent) = (context.registered.clone(), BTreeSet::new());
    loop {
        let (until, quorums) = {
            let now = registered.borrow_and_update();
            (now.until, now.quorums.clone())
        };
        let (now, due) = (Instant::now(), until.map(|it| it - LEAD));
        if quorums.iter().all(|it| it.is_trivial()) {
            let Ok(()) = registered.changed().await else { return };
        } else if let Some(due) = due.filter(|due| *due > now) {
            publish(&context.vouched, BTreeMap::new());
            sleep_until(due.min(now + ASK_EVERY)).await;
        } else {
            hold_vote(&context, &quorums, &mut silent).await;
            sleep_until(now + ASK_EVERY).await;
        }
    }
}

/// The servers that were `silent` in earlier votes are asked last, since each holds up a call for long.
async fn hold_vote(context: &Context, quorums: &BTreeSet<Quorum>, silent: &mut BTreeSet<u32>) {
    let (began, mut servers) = (Instant::now(), context.peers.borrow().routed.clone());
    servers.sort_by_cached_key(|it| silent.contains(&hash(&it.name)));
    let (first, others): (Vec<_>, Vec<_>) =
        servers.into_iter().partition(|server| quorums.iter().any(|it| it.asks_first(server)));
    let until = (began + VOTE_TERM).into_std();
    let is_won = || context.vouched.borrow().values().any(|it| *it == until);
    let others = stream::once(async {
        if !others.is_empty() {
            sleep_until(began + ASK_ALL_AFTER).await;
        }
        stream::iter(if is_won() { Vec::new() } else { others })
    });
    let ask =
        |it: Member| async move { (hash(&it.name), announcement_of(&context.dialer, &it).await) };
    let replies = stream::iter(first).chain(others.flatten()).map(ask);
    let mut replies = replies.buffer_unordered(CALLS_AT_ONCE).boxed();
    let mut ayes = BTreeMap::<String, Vec<u32>>::new();
    while let Some((voter, theirs)) = replies.next().await {
        let Some(theirs) = theirs else {
            silent.insert(voter);
            if began.elapsed() >= ASK_EVERY && is_won() {
                return;
            }
            continue;
        };
        silent.remove(&voter);
        let bundles = context.announced.borrow().vouched_by(&theirs);
        for digest in bundles {
            let ayes = ayes.entry(digest.clone()).or_default();
            ayes.push(voter);
            if quorums.iter().all(|it| it.is_met_by(ayes.iter().copied())) {
                context.vouched.send_if_modified(|all| all.insert(digest, until) != Some(until));
            }
        }
    }
}
