//! Keeps a node's loaded versions, and their use, in step with the models in the store.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tailcut_bundle::Bundle;
use tokio::sync::watch;
use tokio::task::{AbortHandle, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until};

use super::Served;
use super::loader::{Attempt, Loader};
use super::trials::Trials;
use crate::store::{Change, Entries, Section, Store};
use crate::{Kind, Member, Model, Placement, Report, Settings, Version};

/// How long a starting node that can serve one model waits for the others. A rolling restart should
/// not outrun a model that is merely large, and one that hangs must not keep the node out.
const WAIT_FOR_OTHER_MODELS: Duration = Duration::from_secs(10);
/// Time for the loads that a change began to pin their bundles, and for those it ended to let go.
const SWEEP_AFTER: Duration = Duration::from_secs(1);
/// How often the report is brought up to date with what the host has counted.
const COUNT_TRIALS_EVERY: Duration = Duration::from_secs(1);
const COUNT_STRAYS_EVERY: Duration = Duration::from_secs(10);

/// What the rest of the node needs to know. It is published only after the host has been told.
#[derive(Clone, PartialEq)]
pub struct State {
    pub report: Report,
    /// How often the models were read afresh, as they are on every reconnection.
    pub snapshots: u64,
    pub rolling_out: bool,
    /// Of all the models.
    pub placements: BTreeSet<Placement>,
}

pub struct Follower {
    me: Member,
    loader: Arc<Loader>,
    models: BTreeMap<String, Model>,
    /// By model.
    settings: BTreeMap<String, Settings>,
    /// By digest.
    slots: BTreeMap<String, Slot>,
    /// By model.
    served: BTreeMap<String, Served>,
    trials: Trials,
    snapshots: u64,
    joined: bool,
    /// Set once a node that has not joined has something to serve.
    join_by: Option<Instant>,
    state: watch::Sender<State>,
}

/// A version that is loaded, or on its way.
struct Slot {
    version: Version,
    attempts: watch::Receiver<Attempt>,
    task: AbortHandle,
}

impl Slot {
    /// Whether it has failed, or is still trying a place from which the version has moved.
    fn is_in_vain(&self, version: &Version) -> bool {
        self.attempts.borrow().as_ref().map_or(self.version != *version, Result::is_err)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Follower {
    pub fn new(me: Member, loader: Loader) -> (Self, watch::Receiver<State>) {
        let (report, placements) = (Report::new(me.clone()), BTreeSet::new());
        let (state, states) =
            watch::channel(State { report, snapshots: 0, rolling_out: false, placements });
        let (models, settings, slots, served, trials, snapshots, joined, join_by) =
            Default::default();
        let loader = Arc::new(loader);
        (
            Self {
                me,
                loader,
                models,
                settings,
                slots,
                served,
                trials,
                snapshots,
                joined,
                join_by,
                state,
            },
            states,
        )
    }

    pub async fn run(mut self, store: Arc<dyn Store>, mut has_ring: watch::Receiver<bool>) {
        let mut changes = store.watch(Section::Models);
        let mut settings_changes = store.watch(Section::Settings);
        let (mut entries, mut settings) = (Entries::new(), Entries::new());
        let _ = has_ring.wait_for(|has| *has).await;
        // No model is loaded or served before its settings are known.
        let (Some(first), Some(first_settings)) =
            tokio::join!(changes.recv(), settings_changes.recv())
        else {
            return;
        };
        first.apply_to(&mut entries);
        first_settings.apply_to(&mut settings);
        self.adopt(&entries, &settings);
        self.publish();
        loop {
            let join_by = self.join_by;
            let every =
                if self.trials.is_empty() { COUNT_STRAYS_EVERY } else { COUNT_TRIALS_EVERY };
            tokio::select! {
                Some(change) = changes.recv() => {
                    self.snapshots += u64::from(matches!(change, Change::Snapshot(_)));
                    change.apply_to(&mut entries);
                    self.adopt(&entries, &settings);
                }
                Some(change) = settings_changes.recv() => {
                    change.apply_to(&mut settings);
                    self.adopt(&entries, &settings);
                }
                () = any_attempt(&mut self.slots) => {}
                () = async { sleep_until(join_by.unwrap()).await }, if join_by.is_some() => {}
                () = sleep(every) => {
                    if !self.trials.stop_bad_canaries() {
                        self.report();
                        continue;
                    }
                }
            }
            self.publish();
        }
    }

    /// A record that has become unreadable, or has vanished without `undeploy`, stays in force as
    /// it was: the store is at fault.
    fn adopt(&mut self, entries: &Entries, settings: &Entries) {
        // Once the store has the model again, it is also right about there being no settings.
        self.settings.retain(|name, _| {
            settings.contains_key(name)
                || self.models.contains_key(name) && !entries.contains_key(name)
        });
        for (name, json) in settings {
            if let Ok(new) = Settings::parse(name, json).inspect_err(|e| tracing::warn!("{e}")) {
                self.settings.insert(name.clone(), new);
            }
        }
        let undeployed = |name: &String| {
            settings.contains_key(name) && self.settings.get(name).is_some_and(|it| it.undeployed)
        };
        self.models.retain(|name, _| entries.contains_key(name) || !undeployed(name));
        for (name, json) in entries {
            let Ok(model) = Model::parse(name, json).inspect_err(|e| tracing::warn!("{e}")) else {
                continue;
            };
            if self.models.get(name) != Some(&model) {
                // This may be a new try after a repair, which an old failure must not stop.
                for version in model.live() {
                    if self.slots.get(&version.digest).is_some_and(|slot| slot.is_in_vain(version))
                    {
                        self.slots.remove(&version.digest);
                    }
                }
                self.models.insert(name.clone(), model);
            }
        }
        self.trials.follow(self.models.values());
        self.load_live_versions();
        self.sweep_cache();
    }

    /// Whether this node holds the model. A frontend needs every model's manifest.
    fn holds(&self, model: &Model) -> bool {
        let is_placed_here = |it: &Settings| it.placements().any(|it| it.includes(&self.me));
        self.me.kind == Kind::Frontend || self.settings.get(&model.name).is_none_or(is_placed_here)
    }

    /// Starts and stops loading to match the models.
    fn load_live_versions(&mut self) {
        let (here, elsewhere): (Vec<_>, Vec<_>) =
            self.models.values().partition(|it| self.holds(it));
        let live = || here.iter().flat_map(|model| model.live());
        let digest = |version: &Version| version.digest.clone();
        let elsewhere = elsewhere.iter().flat_map(|model| model.versions.values());
        self.loader.host.keep(live().map(digest).collect(), elsewhere.map(digest).collect());
        // A served model's default version is missing only after the store has jumped. Frontends
        // switch to it at once, so it cannot wait its turn.
        let is_urgent = |version: &Version| {
            let served = self.models.values().filter(|model| self.served.contains_key(&model.name));
            self.served.is_empty() || served.map(Model::default_version).any(|it| it == version)
        };
        let mut old = std::mem::take(&mut self.slots);
        for version in live() {
            let slot = old.remove(&version.digest).unwrap_or_else(|| {
                let (sender, attempts) = watch::channel(None);
                let load = self.loader.clone().load(version.clone(), is_urgent(version), sender);
                Slot { version: version.clone(), attempts, task: tokio::spawn(load).abort_handle() }
            });
            self.slots.insert(version.digest.clone(), slot);
        }
    }

    fn sweep_cache(&self) {
        let retired = self.settings.values().flat_map(|settings| settings.retired.values());
        let (cache, retired) = (self.loader.cache.clone(), retired.cloned().collect());
        tokio::spawn(async move {
            sleep(SWEEP_AFTER).await;
            spawn_blocking(move || cache.sweep(&retired)).await
        });
    }

    fn attempt(&self, digest: &str) -> Attempt {
        self.slots.get(digest)?.attempts.borrow().clone()
    }

    fn bundle(&self, version: &Version) -> Option<Arc<Bundle>> {
        self.attempt(&version.digest)?.ok()
    }

    /// The nearest to the model's state that the loaded versions allow.
    fn choose(&self, model: &Model) -> Option<Served> {
        let defaults = self.settings.get(&model.name).map(|it| it.defaults).unwrap_or_default();
        let wanted = model.default_version();
        let other = model.live().find(|version| *version != wanted).and_then(|v| self.bundle(v));
        let Some(default) = self.bundle(wanted) else {
            // Until the right version has loaded, stay on the one that was in use, unless the store
            // has since given its name to other weights.
            let default = self.served.get(&model.name)?.default.clone();
            let namesake = model.versions.get(&default.manifest().version);
            if namesake.is_some_and(|version| version.digest != default.digest_hex()) {
                return None;
            }
            let other = other.filter(|other| other.digest() != default.digest());
            return Some(Served { other, defaults, ..Served::only(default) });
        };
        let mut served = Served { other, defaults, ..Served::only(default) };
        if let Some((plan, trial)) =
            self.trials.running(&model.name).filter(|_| served.other.is_some())
        {
            (served.canary_share, served.mirror_share) = (plan.canary_share, plan.mirror_share);
            served.trial = Some(trial);
        }
        Some(served)
    }

    /// Tells the host what to serve, and then the rest of the node.
    fn publish(&mut self) {
        let chosen = |model: &Model| Some((model.name.clone(), self.choose(model)?));
        self.served = self.models.values().filter(|it| self.holds(it)).filter_map(chosen).collect();
        // A serving node never leaves because a new version is slow.
        self.joined = self.joined || self.may_join();
        if self.joined {
            self.join_by = None;
            let missing = self.models.keys().filter(|name| !self.served.contains_key(*name));
            let served = Vec::from_iter(self.served.values().cloned());
            self.loader.host.serve(&served, &Vec::from_iter(missing.cloned()));
        }
        self.report();
    }

    fn report(&self) {
        let mut state = self.state.borrow().clone();
        (state.snapshots, state.report.joining) = (self.snapshots, !self.joined);
        (state.report.trials, state.report.strays) =
            (self.trials.counts(), self.loader.host.strays());
        state.report.withheld = self.loader.host.withheld();
        let Report { epochs, settings, elsewhere, loaded, problems, .. } = &mut state.report;
        *epochs = self.models.values().map(|model| (model.name.clone(), model.epoch)).collect();
        *settings = Some(self.settings.iter().map(|(name, it)| (name.clone(), it.epoch)).collect());
        *elsewhere =
            self.models.values().filter(|it| !self.holds(it)).map(|it| it.name.clone()).collect();
        (*loaded, *problems) = Default::default();
        for digest in self.slots.keys() {
            match self.attempt(digest) {
                Some(Ok(_)) => drop(loaded.insert(digest.clone())),
                Some(Err(problem)) => drop(problems.insert(digest.clone(), problem)),
                None => {}
            }
        }
        state.rolling_out = self.models.values().any(|model| model.rollout.is_some());
        let none = Settings::default();
        let settings = self.models.keys().map(|name| self.settings.get(name).unwrap_or(&none));
        state.placements = settings.flat_map(Settings::placements).cloned().collect();
        self.state.send_if_modified(|old| std::mem::replace(old, state.clone()) != state);
    }

    /// One model's trouble does not keep the node from serving the others, but a node with nothing
    /// to serve never claims to be ready: a rolling restart would then empty the fleet.
    fn may_join(&mut self) -> bool {
        if self.served.is_empty() {
            self.join_by = None;
            return self.slots.is_empty();
        }
        let join_by = *self.join_by.get_or_insert(Instant::now() + WAIT_FOR_OTHER_MODELS);
        join_by <= Instant::now() || self.slots.keys().all(|digest| self.attempt(digest).is_some())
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
