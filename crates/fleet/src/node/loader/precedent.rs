//! How a version's servers compute it, if no known answers say so.
//!
//! The first server to load it writes that to the store, so servers that start together cannot differ.
//! Nothing but new known answers ends it, since a server that is out of sight may still follow it.
//! If a store that lost it is given another meanwhile, every server changes to that.

use std::future::pending;

use anyhow::Result;
use tailcut_bundle::answers::{Outputs, Precedent};
use tailcut_bundle::{Bundle, Processor};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::backoff::Backoff;
use crate::node::context::Context;
use crate::records::{Kind, Report};
use crate::store::{Section, Store};

pub async fn find(context: &Context, bundle: &Bundle, ours: &Processor) -> Result<Precedent> {
    let (store, digest) = (&*context.session.store, bundle.digest_hex());
    let known = context.host.findings().borrow().precedents.get(digest).cloned();
    let proposal = match known {
        Some(known) => known,
        None => {
            let peers =
                Report::processors_of(&bundle.manifest().model, &Report::list(store).await?);
            Precedent { processor: ours.shared_with(&peers), outputs: None }
        }
    };
    propose(store, digest, &proposal).await
}

/// Once our server knows of one, adds its outputs to that, and writes it back if the store loses it.
/// `overruled` hears when the store has another.
pub async fn keep(context: &Context, digest: &str, overruled: &Notify) {
    let (store, mut findings) = (&*context.session.store, context.host.findings());
    if findings.wait_for(|it| it.precedents.contains_key(digest)).await.is_err() {
        return pending().await;
    }
    let (mut stored, mut backoff) =
        (store.watch(Section::Reports, &key(digest)), Backoff::default());
    loop {
        let known = findings.borrow_and_update().precedents.get(digest).cloned();
        let Some(known) = known else { return pending().await };
        let Ok(holding) = propose(store, digest, &known).await else {
            sleep(backoff.next()).await;
            continue;
        };
        if holding.processor != known.processor {
            overruled.notify_one();
        }
        tokio::select! {
            Ok(()) = stored.changed() => {}
            Ok(()) = findings.changed() => {}
            else => return pending().await,
        }
    }
}

/// Returns the one that holds, which is ours if the store had none.
async fn propose(store: &dyn Store, digest: &str, ours: &Precedent) -> Result<Precedent> {
    let (key, json) = (key(digest), serde_json::to_string(ours)?);
    loop {
        let stored = store.get(Section::Reports, &key).await?;
        let gains_outputs = |it: &Precedent| match (&it.outputs, &ours.outputs) {
            (None, Some(Outputs::Sample(_))) => true,
            (None, Some(Outputs::Hash(_))) => it.processor == ours.processor,
            _ => false,
        };
        match stored.as_ref().and_then(|it| serde_json::from_str(it).ok()) {
            Some(theirs) if !gains_outputs(&theirs) => return Ok(theirs),
            _ => store.swap(Section::Reports, &key, stored.as_deref(), &json).await?,
        };
    }
}

/// In a secured store, servers may write only keys that start as theirs do.
fn key(digest: &str) -> String {
    format!("{}[precedent]{digest}", Kind::Server.keys())
}
