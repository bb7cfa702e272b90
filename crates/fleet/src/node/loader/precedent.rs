//! How a version's servers compute it, if its known answers were not recorded for them.
//!
//! The first server to load it writes that to the store before it offers the version, so servers that
//! start together cannot differ. Nothing but new known answers ends it, since a server that is out of
//! sight may still follow it. A store that has lost it gets it back from those servers, or from its
//! [second copy](SecondCopy). If it is given another meanwhile, all change to that.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::mem::replace;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context as _, Result};
use serde::{Deserialize, Serialize};
use tailcut_bundle::answers::Precedent;
use tailcut_bundle::{Bundle, Processor};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

use super::latest;
use crate::backoff::{Backoff, jittered};
use crate::node::context::Context;
use crate::records::checksum::Checksum;
use crate::records::precedents::{SecondCopy, key, parse};
use crate::records::{Report, Version};
use crate::store::{Address, Section, Store};

/// A server that has been reading the fleet for so long may have ended, and another takes its place.
const LONGEST_TURN: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// What a precedent's key holds until it is set. Every server needs to know the fleet's processors, and
/// if each read them that would cost the square of the fleet. So they take turns, and share what they find.
#[derive(Default, Serialize, Deserialize)]
struct Draft {
    proposal: Option<Precedent>,
    /// A random number, while some server is reading the fleet.
    turn: Option<u64>,
}

/// The precedents that this node has seen in the store, by their keys. It can follow them while the store is down.
#[derive(Default)]
pub struct Precedents {
    known: watch::Sender<BTreeMap<String, Precedent>>,
    /// The keys whose second copy we have found missing, so that a load need not wait for the bundle store.
    uncopied: Mutex<BTreeSet<String>>,
}

impl Precedents {
    /// Has `load` load the bundle by its precedent, after setting one if there is none.
    pub async fn follow<Loaded: Future<Output = Result<()>>>(
        &self,
        (context, address): (&Context, &Address),
        (version, bundle): (&Version, &Bundle),
        platform: &str,
        load: impl Fn(Precedent) -> Loaded,
    ) -> Result<()> {
        let key = key(version);
        let known = self.known.borrow().get(&key).cloned();
        let precedent = match known {
            Some(known) => known,
            None => match self.restore(context, address, version).await? {
                Some(copy) => copy,
                None => agree(context, (version, bundle), platform, &load).await?,
            },
        };
        self.known.send_modify(|it| _ = it.insert(key, precedent.clone()));
        load(precedent).await
    }

    /// Puts the second copy in a store that has no precedent, and returns it if the store is down. A version
    /// that was never loaded has neither.
    pub async fn restore(
        &self,
        context: &Context,
        address: &Address,
        version: &Version,
    ) -> Result<Option<Precedent>> {
        let (store, key) = (&*context.session.store, &key(version));
        let stored = store.get(Section::Reports, key).await.map(|it| parse(it.as_deref()));
        let may_do_without = stored.is_ok() && self.uncopied.lock().unwrap().contains(key);
        let copy = match second_copy(context, address, version) {
            Some(copy) if !matches!(stored, Ok(Some(_))) => match copy.read().await {
                Err(_) if may_do_without => None,
                read => read?,
            },
            _ => None,
        };
        match (stored, copy) {
            (Err(_), Some(copy)) => Ok(Some(copy)),
            (Ok(_), Some(lost)) => propose(store, key, &lost).await.map(|_| None),
            (Ok(None), None) => {
                self.uncopied.lock().unwrap().insert(key.clone());
                Ok(None)
            }
            (stored, None) => stored.map(|_| None),
        }
    }

    /// Reads the version's, if the store has one, so that a load can end after the store is lost.
    pub async fn read_ahead(&self, store: &dyn Store, version: &Version) {
        let key = key(version);
        if let Some(held) = parse(store.get(Section::Reports, &key).await.ok().flatten().as_deref())
        {
            self.known.send_modify(|it| _ = it.entry(key).or_insert(held));
        }
    }

    /// Once we know the version's, writes it back if the store loses it. `overruled` hears when the
    /// store has another.
    pub async fn keep(&self, store: &dyn Store, version: &Version, overruled: &Notify) {
        let key = key(version);
        _ = self.known.subscribe().wait_for(|it| it.contains_key(&key)).await;
        let (mut stored, mut backoff) = (store.watch(Section::Reports, &key), Backoff::default());
        while stored.changed().await.is_ok() {
            let known = self.known.borrow()[&key].clone();
            match propose(store, &key, &known).await {
                Ok(held) if held == known => {}
                Ok(held) => {
                    self.known.send_modify(|it| _ = it.insert(key.clone(), held));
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

    /// Writes the second copy of the version's whenever we learn another. Many fleets' servers may not.
    pub async fn keep_copy(&self, context: &Context, address: &Address, version: &Version) {
        let (key, mut known, mut copied) = (key(version), self.known.subscribe(), None);
        loop {
            _ = known.wait_for(|it| it.get(&key) != copied.as_ref()).await;
            sleep(context.session.layout().spread().mul_f64(rand::random())).await;
            let ours = copied.insert(known.borrow()[&key].clone());
            let Some(copy) = second_copy(context, address, version) else { continue };
            if let Err(error) = copy.write(ours).await {
                tracing::info!("{error:#}; run `tailcut sync`, so that its scores outlast etcd");
            }
        }
    }
}

fn second_copy(context: &Context, address: &Address, version: &Version) -> Option<SecondCopy> {
    let latest = latest(context, version);
    SecondCopy::of(&latest, address, context.view.borrow().key.as_ref()?.id()).ok()
}

/// The store's precedent. If it has none, this server loads the bundle by the proposal, and sets one.
async fn agree<Loaded: Future<Output = Result<()>>>(
    context: &Context,
    (version, bundle): (&Version, &Bundle),
    platform: &str,
    load: &impl Fn(Precedent) -> Loaded,
) -> Result<Precedent> {
    let (store, mut seen) = (&*context.session.store, (None, Instant::now()));
    let (key, mut tried, mut loaded) = (&key(version), None, Ok(()));
    let swap =
        async |old: Option<&str>, new: &str| store.swap(Section::Reports, key, old, new).await;
    loop {
        let stored = store.get(Section::Reports, key).await?;
        if let Some(held) = parse(stored.as_deref()) {
            return Ok(held);
        }
        let Draft { proposal, turn } =
            stored.as_deref().and_then(|it| Checksum::FIELD.read(it)).unwrap_or_default();
        let ours = proposal.clone().map(|mut it| {
            (it.processor, it.is_proposal) =
                (Processor::of(platform).shared_with([&it.processor]), true);
            it
        });
        if let Some(ours) = ours.filter(|it| Some(it) != tried.as_ref()) {
            (loaded, tried) = (load(ours.clone()).await, Some(ours));
            continue;
        }
        if turn != seen.0 {
            seen = (turn, Instant::now());
        }
        if turn.is_some() && seen.1.elapsed() < LONGEST_TURN {
            // Its holder renews the proposal, if that was to blame.
            replace(&mut loaded, Ok(()))?;
            sleep(jittered(LOOK_EVERY)).await;
            continue;
        }
        let our_turn = Checksum::FIELD.write(&Draft { proposal, turn: Some(rand::random()) })?;
        if !swap(stored.as_deref(), &our_turn).await? {
            continue;
        }
        // Servers may have come or gone during our load.
        let proposal = Some(proposal_for(store, (version, bundle), platform).await?);
        let is_as_tried = proposal == tried;
        let next = if is_as_tried && loaded.is_ok() {
            let set = context.host.findings().borrow().precedents.get(bundle.digest_hex()).cloned();
            Checksum::FIELD.write(&set.context("its load set no precedent")?)?
        } else {
            Checksum::FIELD.write(&Draft { proposal, turn: None })?
        };
        // It is worth having even if our turn has run out, or a slow store would end every turn in vain.
        let stored = store.get(Section::Reports, key).await?;
        if parse(stored.as_deref()).is_none() {
            swap(stored.as_deref(), &next).await?;
        }
        if is_as_tried {
            replace(&mut loaded, Ok(()))?;
        }
    }
}

async fn proposal_for(
    store: &dyn Store,
    (version, bundle): (&Version, &Bundle),
    platform: &str,
) -> Result<Precedent> {
    let (mut nodes, model) = (Report::list(store).await?, &bundle.manifest().model);
    let servers = Report::platforms_of(model, &nodes);
    nodes.retain(|it| it.problems.get(bundle.digest_hex()).is_none_or(|it| !it.fatal));
    let predates_0_6 = bundle.answers().map_or(!version.waives_answers, |it| !it.are_binding);
    Ok(Precedent::proposal(
        (bundle, predates_0_6),
        platform,
        &servers,
        &Report::platforms_of(model, &nodes),
    ))
}

/// Returns the one that holds, which is ours if the store had none.
async fn propose(store: &dyn Store, key: &str, ours: &Precedent) -> Result<Precedent> {
    loop {
        let stored = store.get(Section::Reports, key).await?;
        // One of release 0.6 has no checksum, so it overrules nothing. That release's servers follow ours.
        let is_sure = |held: &Precedent| {
            held == ours || stored.as_ref().is_some_and(|it| it.contains(r#""checksum":"#))
        };
        if let Some(held) = parse(stored.as_deref()).filter(is_sure) {
            return Ok(held);
        }
        store.swap(Section::Reports, key, stored.as_deref(), &Checksum::FIELD.write(ours)?).await?;
    }
}
