//! Keeps a node's loaded versions, and their use, in step with the models in the store.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tailcut_bundle::Bundle;
use tokio::sync::watch;
use tokio::task::AbortHandle;

use super::Served;
use super::loader::{Attempt, Loader};
use crate::member::Problem;
use crate::rollout::Phase;
use crate::store::{Entries, Section, Store};
use crate::{Member, Model, Report, Version};

/// What the rest of the node needs to know. It is published only after the host has been told.
#[derive(Clone, PartialEq)]
pub struct State {
    pub report: Report,
    /// Once true it stays true: a serving node does not leave because a new version is slow.
    pub caught_up: bool,
    pub rolling_out: bool,
}

pub struct Follower {
    loader: Arc<Loader>,
    models: BTreeMap<String, Model>,
    /// By digest.
    slots: BTreeMap<String, Slot>,
    /// By model.
    served: BTreeMap<String, Served>,
    state: watch::Sender<State>,
}

/// A version that is loaded, or on its way.
struct Slot {
    attempts: watch::Receiver<Attempt>,
    task: AbortHandle,
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Follower {
    pub fn new(member: Member, loader: Loader) -> (Self, watch::Receiver<State>) {
        let (epochs, loaded, problems) = Default::default();
        let report = Report { member, epochs, loaded, problems };
        let (state, states) =
            watch::channel(State { report, caught_up: false, rolling_out: false });
        let (models, slots, served) = Default::default();
        (Self { loader: Arc::new(loader), models, slots, served, state }, states)
    }

    pub async fn run(mut self, store: Arc<dyn Store>, mut has_ring: watch::Receiver<bool>) {
        let mut changes = store.watch(Section::Models);
        let mut entries = Entries::new();
        let _ = has_ring.wait_for(|has| *has).await;
        loop {
            tokio::select! {
                Some(change) = changes.recv() => {
                    change.apply_to(&mut entries);
                    self.adopt(&entries);
                }
                () = any_attempt(&mut self.slots) => {}
            }
            self.publish();
        }
    }

    /// Starts and stops loading to match the store. A model that has vanished from the store or
    /// become unreadable is served as it was: no command removes one, so the store is at fault.
    fn adopt(&mut self, entries: &Entries) {
        for (name, json) in entries {
            let Ok(model) = Model::parse(name, json).inspect_err(|e| tracing::warn!("{e}")) else {
                continue;
            };
            if self.models.get(name) != Some(&model) {
                // This may be a new try after a repair, which an old failure must not stop.
                for Version { digest, .. } in model.live() {
                    if matches!(self.attempt(digest), Some(Err(_))) {
                        self.slots.remove(digest);
                    }
                }
                self.models.insert(name.clone(), model);
            }
        }
        let live = || self.models.values().flat_map(Model::live);
        self.loader.host.keep(live().map(|version| version.digest.clone()).collect());
        let serving = !self.served.is_empty();
        let mut old = std::mem::take(&mut self.slots);
        for version in live() {
            let slot = old.remove(&version.digest).unwrap_or_else(|| {
                let (sender, attempts) = watch::channel(None);
                let task = tokio::spawn(self.loader.clone().load(version.clone(), serving, sender));
                Slot { attempts, task: task.abort_handle() }
            });
            self.slots.insert(version.digest.clone(), slot);
        }
    }

    fn attempt(&self, digest: &str) -> Attempt {
        self.slots.get(digest)?.attempts.borrow().clone()
    }

    fn bundle(&self, version: &Version) -> Option<Arc<Bundle>> {
        self.attempt(&version.digest)?.ok()
    }

    /// The nearest to the model's state that the loaded versions allow.
    fn choose(&self, model: &Model) -> Option<Served> {
        let wanted = model.default_version();
        let other = model.live().find(|version| *version != wanted).and_then(|v| self.bundle(v));
        let Some(default) = self.bundle(wanted) else {
            // Until the right version has loaded, stay on the one that was in use.
            let default = self.served.get(&model.name)?.default.clone();
            let other = other.filter(|other| other.digest() != default.digest());
            return Some(Served { default, other, canary_share: 0.0 });
        };
        let canary = model.rollout.as_ref().filter(|rollout| rollout.phase == Phase::Canary);
        let canary_share = canary.map_or(0.0, |rollout| rollout.plan.canary_share);
        Some(Served { default, other, canary_share })
    }

    fn publish(&mut self) {
        let chosen = |model: &Model| Some((model.name.clone(), self.choose(model)?));
        self.served = self.models.values().filter_map(chosen).collect();
        let mut state = self.state.borrow().clone();
        state.caught_up |= self.is_caught_up();
        if state.caught_up {
            self.loader.host.serve(&self.served.values().cloned().collect::<Vec<_>>());
        }

        let Report { epochs, loaded, problems, .. } = &mut state.report;
        *epochs = self.models.values().map(|model| (model.name.clone(), model.epoch)).collect();
        (*loaded, *problems) = Default::default();
        for digest in self.slots.keys() {
            match self.attempt(digest) {
                Some(Ok(_)) => drop(loaded.insert(digest.clone())),
                Some(Err(problem)) => drop(problems.insert(digest.clone(), problem)),
                None => {}
            }
        }
        state.rolling_out = self.models.values().any(|model| model.rollout.is_some());
        self.state.send_if_modified(|old| std::mem::replace(old, state.clone()) != state);
    }

    /// One model's bad bundle does not keep the node from serving the others, but a node with
    /// nothing to serve never claims to be ready: a rolling restart would then empty the fleet.
    fn is_caught_up(&self) -> bool {
        let settled = |model: &Model| {
            let fetching = |attempt| matches!(attempt, Some(Err(Problem { fatal: false, .. })));
            model.live().all(|version| self.attempt(&version.digest).is_some())
                && !fetching(self.attempt(&model.default_version().digest))
        };
        self.models.values().all(settled) && self.served.is_empty() == self.models.is_empty()
    }
}

/// Waits until some version's try at loading ends.
async fn any_attempt(slots: &mut BTreeMap<String, Slot>) {
    let mut changes: FuturesUnordered<_> =
        slots.values_mut().map(|slot| slot.attempts.changed()).collect();
    while let Some(changed) = changes.next().await {
        if changed.is_ok() {
            return;
        }
    }
    pending().await
}
