//! Lets a frontend that has no lease tell an outage of the store from being cut off.
//!
//! In an outage it still reaches a [`Quorum`] of servers, none of which knows of a later order. Each is
//! asked on a new connection, so no reply can be older than the question.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use super::context::{Context, publish};
use crate::processes::Quorum;
use crate::records::layout::hash;
use crate::records::{Member, VOTE_TERM};
use crate::server_link::announcement_of;

const ASK_EVERY: Duration = Duration::from_secs(3);
/// The first vote is this long before the lease ends. A renewal is long overdue by then.
const LEAD: Duration = Duration::from_secs(4);

pub async fn collect(context: Arc<Context>) {
    let mut registered = context.registered.clone();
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
            hold_vote(&context, &quorums).await;
            sleep_until(now + ASK_EVERY).await;
        }
    }
}

async fn hold_vote(context: &Context, quorums: &BTreeSet<Quorum>) {
    let (until, servers) = (Instant::now() + VOTE_TERM, context.peers.borrow().routed.clone());
    let voters = quorums.iter().flat_map(|it| it.voters(&servers));
    let voters = BTreeMap::from_iter(voters.map(|it| (&it.name, it)));
    let ask = async |it: &Member| (hash(&it.name), announcement_of(&context.dialer, it).await);
    let mut replies = FuturesUnordered::new();
    voters.into_values().for_each(|it| replies.push(ask(it)));
    let mut ayes = BTreeMap::<String, Vec<u32>>::new();
    while let Some((voter, theirs)) = replies.next().await {
        let Some(theirs) = theirs else { continue };
        let bundles = context.announced.borrow().vouched_by(&theirs);
        for digest in bundles {
            let ayes = ayes.entry(digest.clone()).or_default();
            ayes.push(voter);
            if quorums.iter().all(|it| it.is_met_by(ayes.iter().copied())) {
                let until = until.into_std();
                context.vouched.send_if_modified(|all| all.insert(digest, until) != Some(until));
            }
        }
    }
}
