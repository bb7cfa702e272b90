//! Keeps a node's loaded versions, and their use, in step with its records of the models.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, MissedTickBehavior, sleep, sleep_until};

use super::Served;
use super::finishing::Intakes;
use super::loader::Loader;
use super::records::Records;
use super::ring::Placements;
use super::slots::Slots;
use super::trials::Trials;
use crate::epoch::Epoch;
use crate::report::Memory;
use crate::{Kind, Member, Model, Placement, Report, Version};

/// How long a starting node that can serve one model waits for the others. A rolling restart should
/// not outrun a model that is merely large, and one that hangs must not keep the node out.
const WAIT_FOR_OTHER_MODELS: Duration = Duration::from_secs(10);
/// Time for the loads that a change began to pin their bundles, and for those it ended to let go.
const SWEEP_AFTER: Duration = Duration::from_secs(1);
const COUNT_TRIALS_EVERY: Duration = Duration::from_secs(1);
const LOOK_FOR_LAST_REQUEST_EVERY: Duration = Duration::from_millis(50);

/// What the rest of the node needs to know. It is published only after the host has been told.
#[derive(Clone, PartialEq)]
pub struct State {
    pub report: Report,
    /// As in [`Records`].
    pub epoch: Epoch,
    /// The models that have a rollout.
    pub rolling_out: BTreeSet<String>,
    pub placements: Placements,
}

pub struct Follower {
    me: Member,
    /// As in [`Report`].
    life: u32,
    loader: Arc<Loader>,
    records: Records,
    slots: Slots,
    /// By model.
    served: BTreeMap<String, Served>,
    trials: Trials,
    intakes: Intakes,
    joining: Joining,
    state: watch::Sender<State>,
    /// What the next [`Loader::sweep`] goes by.
    sweeps: watch::Sender<(Vec<Version>, BTreeSet<String>)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Joining {
    NothingToServe,
    AtTheLatest(Instant),
    /// This is final: a serving node does not leave because a new version is slow.
    Done,
}

impl Follower {
    pub fn new(me: Member, loader: Loader) -> (Self, watch::Receiver<State>) {
        let (report, placements) = (Report::new(me.clone()), Placements::default());
        let (epoch, rolling_out) = Default::default();
        let (state, states) = watch::channel(State { report, epoch, rolling_out, placements });
        let (records, slots, served, trials, intakes, sweeps) = Default::default();
        let (loader, joining) = (Arc::new(loader), Joining::NothingToServe);
        let life = rand::random();
        (
            Self {
                me,
                life,
                loader,
                records,
                slots,
                served,
                trials,
                intakes,
                joining,
                state,
                sweeps,
            },
            states,
        )
    }

    pub async fn run(
        mut self,
        mut records: watch::Receiver<Records>,
        mut has_ring: watch::Receiver<bool>,
    ) {
        let loader = self.loader.clone();
        let sweep = move |(stored, retired): (Vec<_>, _)| drop(loader.sweep(&stored, &retired));
        tokio::spawn(one_at_a_time(self.sweeps.subscribe(), SWEEP_AFTER, sweep));
        let _ = has_ring.wait_for(|has| *has).await;
        let Ok(()) = records.changed().await else { return };
        records.mark_changed();
        // One timer for all turns, or a busy store would put the review off for ever.
        let mut reviews = tokio::time::interval(COUNT_TRIALS_EVERY);
        reviews.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let is_finishing = !self.state.borrow().report.finishing.is_empty();
            tokio::select! {
                Ok(()) = records.changed() => self.adopt(records.borrow_and_update().clone()),
                () = self.loader.tried.notified() => {}
                Some(()) = self.joining.is_overdue() => {}
                () = sleep(LOOK_FOR_LAST_REQUEST_EVERY), if is_finishing => {
                    self.report();
                    continue;
                }
                _ = reviews.tick(), if !self.trials.is_empty() => {
                    if !self.trials.review() {
                        self.report();
                        continue;
                    }
                }
            }
            self.publish();
        }
    }

    fn models(&self) -> impl Iterator<Item = &Model> {
        self.records.models.values()
    }

    /// Whether this node holds the model. A frontend needs every model's manifest.
    fn holds(&self, model: &Model) -> bool {
        let mut placements = self.records.settings_of(model).placements();
        self.me.kind == Kind::Frontend || placements.any(|it| it.includes(&self.me))
    }

    fn adopt(&mut self, records: Records) {
        let before = std::mem::replace(&mut self.records, records).models;
        // A change may be a new try after a repair, which an old failure must not stop.
        let changed = self.records.models.values().filter(|it| before.get(&it.name) != Some(it));
        changed.flat_map(Model::live).for_each(|version| self.slots.drop_if_in_vain(version));
        self.trials.follow(self.records.models.values());
        self.intakes.follow(self.records.models.values());
        self.load_live_versions();
        self.sweep_cache();
    }

    fn load_live_versions(&mut self) {
        let (here, elsewhere): (Vec<_>, Vec<_>) =
            self.records.models.values().partition(|model| self.holds(model));
        let digest = |version: &Version| version.digest.clone();
        let standing = |model| self.records.standing(model);
        let live = here.iter().copied().flat_map(standing);
        let elsewhere = elsewhere.into_iter().flat_map(standing);
        let fallbacks = here.iter().filter_map(|model| model.fallback());
        self.loader.host.expect_rollbacks(fallbacks.map(digest).collect());
        self.loader.host.keep(live.map(digest).collect(), elsewhere.map(digest).collect());

        // A served model's default version is missing only after the store has jumped. Frontends
        // switch to it at once, so it cannot wait its turn. Nor can a rollback.
        let is_urgent = |model: &Model, version| {
            self.served.is_empty()
                || model.fallback() == Some(version)
                || self.served.contains_key(&model.name) && model.default_version() == version
        };
        let live =
            here.iter().flat_map(|model| standing(model).map(|it| (it, is_urgent(model, it))));
        self.slots.hold(&self.loader, live);
    }

    fn sweep_cache(&self) {
        let retired = self.records.settings.values().flat_map(|it| it.retired.values());
        let stored = Vec::from_iter(self.models().flat_map(|it| it.versions.values()).cloned());
        self.sweeps.send_replace((stored, retired.cloned().collect()));
    }

    /// The nearest to the model's state that the loaded versions allow.
    fn choose(&self, model: &Model) -> Option<Served> {
        let (wanted, defaults) =
            (model.default_version(), self.records.settings_of(model).defaults);
        let is_oldest = self.records.is_oldest(model);
        let other = model.live().find(|it| *it != wanted).and_then(|it| self.slots.bundle(it));
        let Some(default) = self.slots.bundle(wanted) else {
            // Until the right version has loaded, stay on the one that was in use, but only for as
            // long as it is the one that a promotion is leaving. A version that is only on trial must
            // not have every query, so otherwise a refusal is the only true answer.
            let default = self.served.get(&model.name)?.default.clone();
            if model.versions[&model.current].digest != default.digest_hex() {
                return None;
            }
            let other = other.filter(|other| other.digest() != default.digest());
            return Some(Served { other, defaults, is_oldest, ..Served::only(default) });
        };
        let running = self.trials.running(&model.name).filter(|_| other.is_some());
        let mut served = Served { other, defaults, is_oldest, ..Served::only(default) };
        if let Some((plan, trial)) = running {
            (served.canary_share, served.mirror_share) = (plan.canary_share, plan.mirror_share);
            served.trial = Some(trial);
        }
        Some(served)
    }

    /// Tells the host what to serve, and then the rest of the node.
    fn publish(&mut self) {
        let chosen = |model: &Model| {
            let served = Served { intake: self.intakes.present(model), ..self.choose(model)? };
            Some((model.name.clone(), served))
        };
        self.served = self.models().filter(|model| self.holds(model)).filter_map(chosen).collect();
        self.joining = self.next_joining();
        if self.joining == Joining::Done {
            let missing = self.records.models.keys().filter(|it| !self.served.contains_key(*it));
            let missing = missing.chain(self.records.damaged.keys());
            let served = Vec::from_iter(self.served.values().cloned());
            self.loader.host.serve(&served, &Vec::from_iter(missing.cloned()));
            self.loader.host.take_stock(&self.records.settings);
        }
        self.report();
    }

    /// One model's trouble does not keep the node from serving the others, but a node with nothing
    /// to serve never claims to be ready: a rolling restart would then empty the fleet.
    fn next_joining(&self) -> Joining {
        let has_tried_all = self.slots.attempts().all(|(_, attempt)| attempt.is_some());
        let has_work = self.slots.attempts().count() > 0 || !self.records.damaged.is_empty();
        match self.joining {
            Joining::Done => Joining::Done,
            _ if self.served.is_empty() && has_work => Joining::NothingToServe,
            _ if has_tried_all => Joining::Done,
            Joining::NothingToServe => Joining::AtTheLatest(Instant::now() + WAIT_FOR_OTHER_MODELS),
            Joining::AtTheLatest(time) if time <= Instant::now() => Joining::Done,
            waiting => waiting,
        }
    }

    fn placements(&self) -> Placements {
        let mut placements = Placements { all: self.records.placements(), by_bundle: Vec::new() };
        for model in self.models() {
            let own = Vec::from_iter(self.records.settings_of(model).placements().cloned());
            if !own.iter().any(Placement::is_everywhere) {
                let bundles = model.live().filter_map(|version| self.slots.bundle(version));
                placements.by_bundle.extend(bundles.map(|bundle| (bundle.digest(), own.clone())));
            }
        }
        placements
    }

    fn report(&self) {
        let Records { models, settings, .. } = &self.records;
        let elsewhere = self.models().filter(|model| !self.holds(model));
        let finishing = self.models().filter(|model| self.intakes.is_finishing(model));
        let memory = |model| Memory::of(model, self.records.settings_of(model));
        let mut report = Report {
            life: Some(self.life),
            epochs: Arc::new(models.iter().map(|(name, it)| (name.clone(), it.epoch)).collect()),
            settings: Arc::new(
                settings.iter().map(|(name, it)| (name.clone(), it.epoch)).collect(),
            ),
            memories: Arc::new(
                models.iter().map(|(name, it)| (name.clone(), memory(it))).collect(),
            ),
            elsewhere: Arc::new(elsewhere.map(|model| model.name.clone()).collect()),
            foreign: models.keys().filter(|name| self.records.is_foreign(name)).cloned().collect(),
            trials: self.trials.counts(),
            finishing: finishing.map(|model| model.name.clone()).collect(),
            joining: self.joining != Joining::Done,
            ..Report::new(self.me.clone())
        };
        for (digest, attempt) in self.slots.attempts() {
            match attempt {
                Some(Ok(_)) => drop(Arc::make_mut(&mut report.loaded).insert(digest.clone())),
                Some(Err(problem)) => drop(report.problems.insert(digest.clone(), problem)),
                None => drop(report.loading.insert(digest.clone())),
            }
        }
        let rolling_out = self.models().filter(|model| model.rollout.is_some());
        let state = State {
            report,
            epoch: self.records.epoch(),
            rolling_out: rolling_out.map(|model| model.name.clone()).collect(),
            placements: self.placements(),
        };
        self.state.send_if_modified(|old| std::mem::replace(old, state.clone()) != state);
    }
}

/// Does a `job` that may hang, `after` a change of its `inputs`. Each call that hung at once would take
/// one of the threads that loads need.
async fn one_at_a_time<T: Clone + Send + 'static>(
    mut inputs: watch::Receiver<T>,
    after: Duration,
    job: impl FnOnce(T) + Clone + Send + 'static,
) {
    while inputs.changed().await.is_ok() {
        let (job, input) = (job.clone(), inputs.borrow_and_update().clone());
        sleep(after).await;
        let _ = spawn_blocking(move || job(input)).await;
    }
}

impl Joining {
    async fn is_overdue(self) -> Option<()> {
        let Self::AtTheLatest(time) = self else { return None };
        sleep_until(time).await;
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use tokio::sync::mpsc::unbounded_channel;

    use super::*;

    #[tokio::test]
    async fn a_sweep_that_hangs_is_joined_by_no_other_and_the_latest_follows_it() {
        let (mount, hung) = std::sync::mpsc::channel::<()>();
        let (hung, (tell, mut begun)) = (Arc::new(Mutex::new(hung)), unbounded_channel());
        let sweep = move |change: u32| {
            tell.send(change).unwrap();
            let _ = hung.lock().unwrap().recv();
        };
        let changes = watch::Sender::new(0);
        tokio::spawn(one_at_a_time(changes.subscribe(), Duration::ZERO, sweep));
        changes.send_replace(1);
        assert_eq!(begun.recv().await, Some(1));
        for change in 2..=10 {
            changes.send_replace(change);
            sleep(Duration::from_millis(5)).await;
        }
        drop(mount);
        assert_eq!(begun.recv().await, Some(10));
    }
}
