//! How a version's servers compute it, if its known answers were not recorded for them.
//!
//! The first server to load it writes that to the store before it offers the version, so servers that
//! start together cannot differ. Nothing but new known answers ends it, since a server that is out of
//! sight may still follow it. If a store that lost it is given another meanwhile, all change to that.

use std::collections::BTreeMap;
use std::future::pending;

use anyhow::{Context as _, Result};
use tailcut_bundle::answers::Precedent;
use tailcut_bundle::{Bundle, Processor};
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

use crate::backoff::Backoff;
use crate::node::context::Context;
use crate::records::{Kind, Report, Version};
use crate::store::{Section, Store};

/// The precedents that this node has seen in the store, by their keys. It can follow them while the store is down.
#[derive(Default)]
pub struct Precedents(watch::Sender<BTreeMap<String, Precedent>>);

impl Precedents {
    /// Has `load` load the bundle by its precedent, after setting one if there is none.
    pub async fn follow<Loaded: Future<Output = Result<()>>>(
        &self,
        context: &Context,
        (version, bundle): (&Version, &Bundle),
        platform: &str,
        load: impl Fn(Precedent) -> Loaded,
    ) -> Result<()> {
        let (store, key) = (&*context.session.store, key(version));
        let shared = || async {
            let nodes = Report::list(store).await?;
            let platforms = Report::platforms_of(&bundle.manifest().model, &nodes);
            let others = Vec::from_iter(platforms.iter().map(|it| Processor::of(it)));
            anyhow::Ok(Processor::of(platform).shared_with(&others))
        };
        let known = self.0.borrow().get(&key).cloned();
        let mut held = match known {
            None => parse(store.get(Section::Reports, &key).await?.as_deref()),
            known => known,
        };
        let precedent = loop {
            if let Some(precedent) = held {
                break precedent;
            }
            let proposed = shared().await?;
            load(Precedent::proposal(proposed.clone())).await?;
            // An older server may have come during that load.
            if shared().await?.covers(&proposed) {
                let set = context.host.findings().borrow().precedents.get(&version.digest).cloned();
                held =
                    Some(propose(store, &key, &set.context("its load set no precedent")?).await?);
            }
        };
        self.0.send_modify(|it| _ = it.insert(key, precedent.clone()));
        load(precedent).await
    }

    /// Reads the version's, if the store has one, so that a load can end after the store is lost.
    pub async fn read_ahead(&self, store: &dyn Store, version: &Version) {
        let key = key(version);
        if let Some(held) = parse(store.get(Section::Reports, &key).await.ok().flatten().as_deref())
        {
            self.0.send_modify(|it| _ = it.entry(key).or_insert(held));
        }
    }

    /// Once we know the version's, writes it back if the store loses it. `overruled` hears when the
    /// store has another.
    pub async fn keep(&self, store: &dyn Store, version: &Version, overruled: &Notify) {
        let key = key(version);
        _ = self.0.subscribe().wait_for(|it| it.contains_key(&key)).await;
        let (mut stored, mut backoff) = (store.watch(Section::Reports, &key), Backoff::default());
        while stored.changed().await.is_ok() {
            let known = self.0.borrow()[&key].clone();
            match propose(store, &key, &known).await {
                Ok(held) if held == known => {}
                Ok(held) => {
                    self.0.send_modify(|it| _ = it.insert(key.clone(), held));
                    overruled.notify_one();
                }
                Err(_) => {
                    sleep(backoff.next()).await;
                    stored.mark_changed();
                }
            }
        }
        pending().await
    }
}

/// Returns the one that holds, which is ours if the store had none.
async fn propose(store: &dyn Store, key: &str, ours: &Precedent) -> Result<Precedent> {
    loop {
        let stored = store.get(Section::Reports, key).await?;
        if let Some(held) = parse(stored.as_deref()) {
            return Ok(held);
        }
        store.swap(Section::Reports, key, stored.as_deref(), &serde_json::to_string(ours)?).await?;
    }
}

fn parse(stored: Option<&str>) -> Option<Precedent> {
    serde_json::from_str(stored?).ok()
}

/// In a secured store, servers may write only keys that start as theirs do.
fn key(Version { digest, answers, .. }: &Version) -> String {
    format!(
        "{}[precedent]{digest}-{:.16}",
        Kind::Server.keys(),
        answers.as_deref().unwrap_or("none")
    )
}
