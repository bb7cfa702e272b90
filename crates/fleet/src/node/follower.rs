//! Keeps a node's loaded versions, and their use, in step with its records of the models.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, MissedTickBehavior, sleep, sleep_until};

use super::context::{Applied, Context, publish};
use super::host::Served;
use super::in_flight::InFlight;
use super::loader::Loader;
use super::loads::Loads;
use super::ring::Placements;
use super::trials::Trials;
use super::view::View;
use crate::records::{Kind, Model, ModelSummary, Report, Version};

/// How long a starting node that can serve one model waits for the others before it joins. One that
/// hangs must not keep the node out.
const WAIT_FOR_OTHER_MODELS: Duration = Duration::from_secs(10);
/// Time for the loads that a change began to pin their bundles, and for those it ended to let go.
const SWEEP_AFTER: Duration = Duration::from_secs(1);
const COUNT_TRIALS_EVERY: Duration = Duration::from_secs(1);
const LOOK_FOR_LAST_REQUEST_EVERY: Duration = Duration::from_millis(50);

pub struct Follower {
    context: Arc<Context>,
    /// As in [`Report`].
    life: u32,
    loader: Arc<Loader>,
    view: View,
    loads: Loads,
    /// The tasks that keep in the cache what a withdrawal would load. A version may get other known
    /// answers or another place, so its digest is not enough.
    fallbacks: Vec<(Version, JoinSet<()>)>,
    /// By model.
    served: BTreeMap<String, Served>,
    /// At a frontend, every model that it has served. Their queries are refused until it does again.
    offered: BTreeSet<String>,
    trials: Trials,
    in_flight: InFlight,
    joining: Joining,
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
    pub fn new(loader: Loader) -> Self {
        let (view, loads, fallbacks, served, offered, trials, in_flight, sweeps) =
            Default::default();
        let (context, loader) = (loader.context.clone(), Arc::new(loader));
        let (life, joining) = (rand::random(), Joining::NothingToServe);
        Self {
            context,
            life,
            loader,
            view,
            loads,
            fallbacks,
            served,
            offered,
            trials,
            in_flight,
            joining,
            sweeps,
        }
    }

    pub async fn run(mut self) {
        let loader = self.loader.clone();
        let sweep = move |(stored, retired): (Vec<_>, _)| drop(loader.sweep(&stored, &retired));
        tokio::spawn(one_at_a_time(self.sweeps.subscribe(), SWEEP_AFTER, sweep));
        if self.context.session.me.kind == Kind::Frontend {
            let _ = self.context.has_ring.subscribe().wait_for(|has| *has).await;
        }
        let mut view = self.context.view.subscribe();
        let _ = view.wait_for(|it| it.asked_at.is_some()).await;
        view.mark_changed();
        // One timer for all turns, or a busy store would put the review off for ever.
        let mut reviews = tokio::time::interval(COUNT_TRIALS_EVERY);
        reviews.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let is_finishing = !self.context.report.borrow().finishing.is_empty();
            tokio::select! {
                Ok(()) = view.changed() => self.adopt(view.borrow_and_update().clone()),
                () = self.loader.tried.notified() => {
                    if !self.loader.need_room.lock().unwrap().is_empty() {
                        self.load_live_versions();
                    }
                }
                Some(()) = self.joining.is_overdue() => {}
                () = sleep(LOOK_FOR_LAST_REQUEST_EVERY), if is_finishing => {
                    self.report();
                    continue;
                }
                _ = reviews.tick(), if !self.trials.is_empty() => {
                    self.count_lost_backends();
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
        self.view.models.values()
    }

    /// Whether this node holds the model. A frontend needs every model's manifest.
    fn holds(&self, model: &Model) -> bool {
        let mut placements = self.view.settings_of(model).placements();
        let me = &self.context.session.me;
        me.kind == Kind::Frontend || placements.any(|it| it.includes(me))
    }

    fn adopt(&mut self, view: View) {
        let before = std::mem::replace(&mut self.view, view).models;
        // A change may be a new try after a repair, which an old failure must not stop.
        let changed = self.view.models.values().filter(|it| before.get(&it.name) != Some(it));
        changed.flat_map(Model::live).for_each(|version| self.loads.drop_if_failed(version));
        self.count_lost_backends();
        self.trials.follow(self.view.models.values());
        self.in_flight.follow(self.view.models.values());
        self.load_live_versions();
        self.cache_fallbacks();
        self.sweep_cache();
    }

    /// The report's copy of the findings may be a moment behind.
    fn count_lost_backends(&mut self) {
        self.trials.count_lost_backends(self.context.host.findings().borrow().lost_backends);
    }

    fn load_live_versions(&mut self) {
        let (mut here, elsewhere): (Vec<_>, Vec<_>) =
            self.view.models.values().partition(|model| self.holds(model));
        here.sort_by_key(|model| model.rank);
        let digest = |version: &Version| version.digest.clone();
        let crowding = self.crowding_out_replacements();
        let standing =
            |model| self.view.standing(model).filter(|it| !crowding.contains(&it.digest));
        let live = here.iter().copied().flat_map(standing);
        let elsewhere = elsewhere.into_iter().flat_map(standing);
        let fallbacks = here.iter().filter_map(|model| model.fallback());
        self.context.host.expect_rollbacks(fallbacks.map(digest).collect());
        let on_trial = here.iter().filter_map(|model| {
            let to = &model.rollout.as_ref().filter(|it| !it.reverts)?.to;
            (to != model.default_name()).then(|| digest(&model.versions[to]))
        });
        self.context.host.expect_trials(on_trial.collect());
        // A version that is being rolled out came after every model's current one.
        let (current, coming): (Vec<_>, Vec<_>) = here
            .iter()
            .flat_map(|&model| standing(model).map(move |it| (model, it)))
            .partition(|(model, it)| model.versions.get(&model.current) == Some(it));
        self.context
            .host
            .expect_loads(current.iter().chain(&coming).map(|it| digest(it.1)).collect());
        self.context.host.keep(live.map(digest).collect(), elsewhere.map(digest).collect());

        // A served model's default version is missing only after the store has jumped. Frontends
        // switch to it at once, so it cannot wait its turn. Nor can a rollback.
        let is_urgent = |model: &Model, version| {
            let was_served =
                self.served.contains_key(&model.name) || self.offered.contains(&model.name);
            self.served.is_empty()
                || model.fallback() == Some(version)
                || was_served && model.default_version() == version
        };
        let live =
            here.iter().flat_map(|model| standing(model).map(|it| (it, is_urgent(model, it))));
        self.loads.hold(&self.loader, live);
    }

    /// The digests of the withdrawn versions that must go at once, since their replacements need the
    /// memory. Their queries are refused until those have loaded.
    fn crowding_out_replacements(&self) -> BTreeSet<String> {
        let pair = |model: &Model| {
            Some((
                model.replacement()?.digest.clone(),
                model.versions[&model.current].digest.clone(),
            ))
        };
        let withdrawn = BTreeMap::from_iter(self.models().filter_map(pair));
        let mut need_room = self.loader.need_room.lock().unwrap();
        need_room.retain(|it| withdrawn.contains_key(it));
        need_room.iter().map(|it| withdrawn[it].clone()).collect()
    }

    fn cache_fallbacks(&mut self) {
        let mut before = std::mem::take(&mut self.fallbacks);
        let here = self.models().filter(|model| self.holds(model));
        let keep = |version: &Version| {
            let start = || JoinSet::from_iter([self.loader.clone().keep_cached(version.clone())]);
            let running = before.extract_if(.., |it| it.0 == *version).next();
            running.unwrap_or_else(|| (version.clone(), start()))
        };
        self.fallbacks = here.filter_map(Model::way_back).map(keep).collect();
    }

    fn sweep_cache(&self) {
        let retired = self.view.settings.values().flat_map(|it| it.retired.values());
        let stored = Vec::from_iter(self.models().flat_map(|it| it.versions.values()).cloned());
        self.sweeps.send_replace((stored, retired.cloned().collect()));
    }

    /// The nearest to the model's state that the loaded versions allow.
    fn choose(&self, model: &Model) -> Option<Served> {
        let (wanted, defaults) = (model.default_version(), self.view.settings_of(model).defaults);
        let is_oldest = self.view.is_oldest(model);
        let other = model.live().find(|it| *it != wanted).and_then(|it| self.loads.bundle(it));
        let Some(default) = self.loads.bundle(wanted) else {
            // Until the right version has loaded, stay on the one that was in use, but only for as
            // long as it is the one that a promotion is leaving. A version that is only on trial must
            // not have every query, so otherwise a refusal is the only true answer.
            let default = self.served.get(&model.name)?.default.clone();
            let current = &model.versions[&model.current];
            if current.digest != default.digest_hex()
                || self.view.standing(model).all(|it| it != current)
            {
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
            let served = Served {
                intake: self.in_flight.present(model),
                outcome: model.outcome.clone(),
                ..self.choose(model)?
            };
            Some((model.name.clone(), served))
        };
        let is_server = self.context.session.me.kind == Kind::Server;
        let open = self.view.models.values().filter(|model| is_server || !model.closing);
        self.served = open.clone().filter(|model| self.holds(model)).filter_map(chosen).collect();
        self.offered.extend(self.served.keys().filter(|_| !is_server).cloned());
        self.joining = self.next_joining();
        if self.joining == Joining::Done {
            let missing = open.map(|it| &it.name).filter(|it| !self.served.contains_key(*it));
            let missing = missing.chain(self.view.damaged.keys());
            let served = Vec::from_iter(self.served.values().cloned());
            self.context.host.serve(&served, &Vec::from_iter(missing.cloned()));
            self.context.host.take_stock(&self.view.settings);
        }
        self.report();
    }

    /// One model's trouble does not keep the node from serving the others, but a node with nothing
    /// to serve never claims to be ready: a rolling restart would then empty the fleet.
    fn next_joining(&self) -> Joining {
        let has_tried_all = self.loads.attempts().all(|(_, attempt)| attempt.is_some());
        let has_work = self.loads.attempts().count() > 0 || !self.view.damaged.is_empty();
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
        let mut placements = Placements { all: self.view.placements(), ..Placements::default() };
        for model in self.models() {
            let own = Vec::from_iter(self.view.settings_of(model).placements().cloned());
            for bundle in model.live().filter_map(|version| self.loads.bundle(version)) {
                placements.by_bundle.push((bundle.digest(), own.clone()));
            }
        }
        placements
    }

    fn report(&self) {
        self.context.report.send_if_modified(|report| {
            let next = self.next_report(report.clone());
            std::mem::replace(report, next) != *report
        });
        let rolling_out = self.names_of(|model| model.rollout.is_some());
        let (epoch, placements) = (self.view.epoch(), self.placements());
        publish(&self.context.applied, Applied { epoch, rolling_out, placements });
    }

    fn names_of(&self, is_chosen: impl Fn(&Model) -> bool) -> BTreeSet<String> {
        self.models().filter(|model| is_chosen(model)).map(|model| model.name.clone()).collect()
    }

    /// The node's other tasks write the fields that this leaves as they were.
    fn next_report(&self, last: Report) -> Report {
        let (mut loaded, mut loading, mut problems) =
            <(BTreeSet<_>, BTreeSet<_>, BTreeMap<_, _>)>::default();
        for (digest, attempt) in self.loads.attempts() {
            match attempt {
                Some(Ok(_)) => drop(loaded.insert(digest.clone())),
                Some(Err(problem)) => drop(problems.insert(digest.clone(), problem)),
                None => drop(loading.insert(digest.clone())),
            }
        }
        let memory =
            |it: &Model| (it.name.clone(), ModelSummary::of(it, self.view.settings_of(it)));
        let settings = self.view.settings.iter().map(|(name, it)| (name.clone(), it.epoch));
        Report {
            life: Some(self.life),
            epochs: Arc::new(self.models().map(|it| (it.name.clone(), it.epoch)).collect()),
            settings: Arc::new(settings.collect()),
            memories: Arc::new(self.models().map(memory).collect()),
            elsewhere: self.names_of(|model| !self.holds(model)).into(),
            foreign: self
                .names_of(|model| self.view.is_foreign(&model.name))
                .into_iter()
                .chain(self.view.unrecorded.iter().cloned())
                .collect(),
            loaded: loaded.into(),
            loading,
            problems,
            trials: self.trials.counts(),
            finishing: self.names_of(|model| self.in_flight.is_finishing(model)),
            joining: self.joining != Joining::Done,
            ..last
        }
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
