//! Which bundles a server holds: those that the fleet wants, and those that have just moved away.
//!
//! A frontend that is cut off from the store never hears that a version has been withdrawn. Its
//! servers do, and stop offering that version, so it refuses the queries and a proxy moves on.
//! Nor does it hear that a model has moved. That model may still answer, so it stays while it is used,
//! or a frontend says that it is cut off.
//!
//! A version that a rollout has replaced stays in memory for a while, where it gets no jobs, so that
//! a rollback need not load it.

mod reordering;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tailcut_bundle::Bundle;
use tailcut_bundle::answers::{KnownAnswers, Summary};
use tailcut_bundle::memory::{self, NoMemory};
use tailcut_fleet::{Announcement, AnswersId, Findings, GRACE, Host, Partners, Pushes, Reproduced};
use tokio::sync::{Notify, watch};
use tokio::time::timeout_at;

use crate::load_order::LoadOrder;
use crate::model::Model;
use crate::process::{is_for_memory, is_the_machines};
use crate::{Handle, Priority, arithmetic, idle_time};

const EARLIER_ANSWERS_ANNOUNCED: usize = 3;
/// A bundle that has moved to other servers goes once it has had no job for this long.
const LINGER: Duration = Duration::from_secs(30);
/// A replaced version stays in memory for this long, unless another load needs the room.
const STANDBY: Duration = Duration::from_mins(10);
const RETRY_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct ModelManager {
    server: Handle,
    held: Arc<Mutex<Held>>,
    changed: Arc<Notify>,
    short_of_memory: Arc<Mutex<()>>,
    order: Arc<LoadOrder>,
    /// It is locked while models are unloaded for another's sake, which ends once the server is ready.
    is_settled: Arc<Mutex<bool>>,
}

#[derive(Default)]
struct Held {
    models: Vec<Arc<Model>>,
    wanted: BTreeSet<String>,
    /// By digest, the known answers of the latest load. An earlier one may still be going on.
    latest_answers: BTreeMap<String, Option<KnownAnswers>>,
    /// Wanted on other servers only.
    elsewhere: BTreeSet<String>,
    /// For each that is held and not wanted here, since when it has been due to go.
    leaving: BTreeMap<String, Instant>,
    /// What a rollback would want again.
    fallbacks: BTreeSet<String>,
    on_trial: BTreeSet<String>,
    /// The models that frontends are not told of, since they may yet have to change.
    held_back: BTreeSet<String>,
    /// What frontends have been told of the `models`.
    reproduced: Reproduced,
    /// See [`Host::confirm`].
    confirmed: BTreeMap<String, Summary>,
    /// The fallbacks that are loaded and not offered, and until when.
    standby: Vec<(Arc<Model>, Instant)>,
    /// The bundles whose load has been refused for want of memory, and is tried again now and then.
    too_large: BTreeSet<String>,
    /// Those that were held, and have been dropped only to be loaded again. They fitted in some order.
    displaced: BTreeSet<String>,
    /// The share of the cores that queries had, before the last load that was not urgent.
    busy: f64,
    /// Of the last load that asked whether it gives way.
    is_urgent: bool,
}

impl Held {
    fn offered(&self) -> Vec<Arc<Model>> {
        let is_offered = |model: &&Arc<Model>| {
            let digest = model.bundle.digest_hex();
            let is_confirmed =
                |own| self.confirmed.get(digest).is_some_and(|it| it.agrees_with(&own));
            !self.held_back.contains(digest)
                && arithmetic::outputs_to_confirm(&model.bundle).is_none_or(is_confirmed)
        };
        self.models.iter().filter(is_offered).cloned().collect()
    }

    /// Whether frontends are offered a copy that was loaded for the bundle's known answers.
    fn offers(&self, bundle: &Bundle) -> bool {
        let is_copy =
            |it: &Bundle| it.digest() == bundle.digest() && it.answers() == bundle.answers();
        self.offered().iter().any(|model| is_copy(&model.bundle))
    }

    fn copy_of(&self, digest: &str) -> Option<&Bundle> {
        self.models.iter().map(|it| &*it.bundle).find(|it| it.digest_hex() == digest)
    }

    fn wants(&self, bundle: &Bundle) -> bool {
        let latest = self.latest_answers.get(bundle.digest_hex());
        self.wanted.contains(bundle.digest_hex())
            && latest.is_none_or(|it| it.as_ref() == bundle.answers())
    }

    fn lacks(&self, bundle: &Bundle) -> bool {
        !self.models.iter().any(|model| model.is_of(bundle))
    }

    /// If it is not there and sound, a load must follow, and the others make room for that. Other
    /// models' need not yet, if that load `is_weighed`, and so would fail before memory ran out.
    fn take_standby(&mut self, bundle: &Bundle, is_weighed: bool) -> Option<Arc<Model>> {
        let place = self.standby.iter().position(|it| it.0.is_of(bundle) && it.0.takes_jobs());
        if place.is_none() {
            let model = &bundle.manifest().model;
            self.standby.retain(|it| is_weighed && it.0.bundle.manifest().model != *model);
        }
        Some(self.standby.swap_remove(place?).0)
    }
}

impl Model {
    /// Whether it was loaded from this bundle, for the same known answers and precedent.
    fn is_of(&self, bundle: &Bundle) -> bool {
        self.bundle.digest() == bundle.digest()
            && self.bundle.answers() == bundle.answers()
            && arithmetic::keeps_precedent(&self.bundle, bundle)
    }
}

impl ModelManager {
    pub fn new(server: Handle) -> Self {
        Self {
            server,
            held: Arc::default(),
            changed: Arc::default(),
            short_of_memory: Arc::default(),
            order: Arc::default(),
            is_settled: Arc::default(),
        }
    }

    /// Runs until it is dropped.
    pub async fn unload_unwanted(&self) {
        loop {
            match self.remove_unwanted(Instant::now()) {
                Some(next) => _ = timeout_at(next.into(), self.changed.notified()).await,
                None => self.changed.notified().await,
            }
        }
    }

    fn is_wanted(&self, bundle: &Bundle) -> bool {
        self.held.lock().unwrap().wants(bundle)
    }

    /// Unless it was withdrawn, moved or given other known answers while it loaded.
    fn offer(&self, model: Arc<Model>) {
        let mut held = self.held.lock().unwrap();
        if held.lacks(&model.bundle) && held.wants(&model.bundle) {
            self.announce_answers(&mut held, &model.bundle);
            held.models.retain(|it| it.bundle.digest() != model.bundle.digest());
            model.is_on_trial.store(held.on_trial.contains(model.bundle.digest_hex()), Relaxed);
            held.displaced.remove(model.bundle.digest_hex());
            held.models.push(model);
            self.server.offer(held.offered());
        }
    }

    /// Tells frontends that what we offer from now on is for the bundle's known answers. They then leave
    /// any server that has missed a change of the scores (journal 5152).
    fn announce_answers(&self, held: &mut Held, bundle: &Bundle) {
        let (digest, id) = (bundle.digest_hex(), AnswersId::of(bundle.answers_sha256()));
        let mut reproduced = held.reproduced.clone();
        reproduced.retain(|it, _| held.copy_of(it).is_some());
        let is_same = held.copy_of(digest).is_some_and(|it| arithmetic::stays_the_same(it, bundle));
        let ids = reproduced.entry(digest.into()).or_default();
        ids.retain(|it| is_same && *it != id);
        ids.drain(..ids.len().saturating_sub(EARLIER_ANSWERS_ANNOUNCED));
        ids.push(id);
        if std::mem::replace(&mut held.reproduced, reproduced) != held.reproduced {
            self.server.announce_reproduced(held.reproduced.clone());
        }
    }

    /// Forgets the doubts that are over, so that `status` no longer reports them.
    fn forget_doubts(&self, is_over: impl Fn(&str) -> bool) {
        self.server.findings.send_if_modified(|findings| {
            findings.confirmed.extract_if(.., |digest, it| it.is_err() && is_over(digest)).count()
                > 0
        });
    }

    fn hold_back(&self, digest: &str, is_held_back: bool) {
        let held = &mut *self.held.lock().unwrap();
        if held.held_back.contains(digest) != is_held_back {
            held.held_back = &held.held_back ^ &[digest.into()].into();
            self.server.offer(held.offered());
        }
    }

    /// Stops offering a copy of the bundle that was loaded for other known answers, unless it `may_stay`.
    fn withdraw_outdated(&self, bundle: &Bundle, may_stay: impl Fn(&Bundle) -> bool) {
        let held = &mut *self.held.lock().unwrap();
        let is_outdated = |it: &mut Arc<Model>| {
            it.bundle.digest() == bundle.digest() && !it.is_of(bundle) && !may_stay(&it.bundle)
        };
        if held.models.extract_if(.., is_outdated).count() > 0 {
            held.displaced.insert(bundle.digest_hex().into());
            self.server.offer(held.offered());
        } else if held.copy_of(bundle.digest_hex()).is_some() {
            self.announce_answers(held, bundle);
        }
    }

    /// An error stops the whole fleet's rollout, so this waits out the machine's own faults.
    fn load_afresh(&self, bundle: &Arc<Bundle>, priority: Priority) -> anyhow::Result<Arc<Model>> {
        self.with_tries(bundle, || {
            match self.server.load_while(bundle, priority, &|| self.is_wanted(bundle)) {
                Err(error) if is_for_memory(&error) && self.is_wanted(bundle) => {
                    self.carry_over(bundle).ok_or(error)
                }
                result => result,
            }
        })
    }

    /// A copy that already gives the bundle's new known answers needs no second beside it.
    fn carry_over(&self, bundle: &Bundle) -> Option<Arc<Model>> {
        let models = self.held.lock().unwrap().models.clone();
        let old = models.iter().find(|it| it.bundle.digest() == bundle.digest())?;
        let bundle = self.server.arithmetic.carry_over(&old.bundle, &bundle.held_open().ok()?)?;
        Some(old.held_to(bundle).into())
    }

    fn with_tries(
        &self,
        bundle: &Arc<Bundle>,
        mut load: impl FnMut() -> anyhow::Result<Arc<Model>>,
    ) -> anyhow::Result<Arc<Model>> {
        let take_turn = || {
            let turn = self.short_of_memory.lock().unwrap();
            let standby = std::mem::take(&mut self.held.lock().unwrap().standby);
            standby.into_iter().for_each(|it| reordering::unload(it.0));
            reordering::wait_for_memory(|| false);
            turn
        };
        // Or it would take the room of a load that has its turn.
        let is_too_large = self.held.lock().unwrap().too_large.remove(bundle.digest_hex());
        let mut turn = is_too_large.then(take_turn);
        loop {
            match load() {
                // Loads that began together may fit one at a time.
                Err(error) if error.is::<NoMemory>() && turn.is_none() => turn = Some(take_turn()),
                Err(error) if error.is::<NoMemory>() => {
                    self.held.lock().unwrap().too_large.insert(bundle.digest_hex().into());
                    return self.load_before_others(bundle).ok_or(error);
                }
                Err(error) if is_the_machines(&error) && self.is_wanted(bundle) => {
                    tracing::warn!("cannot load bundle {} yet: {error:#}", bundle.digest());
                    std::thread::sleep(RETRY_AFTER);
                }
                result => return result,
            }
        }
    }

    /// Stops serving the bundles whose time is up, and says when to look again.
    fn remove_unwanted(&self, now: Instant) -> Option<Instant> {
        let held = &mut *self.held.lock().unwrap();
        let Held { models, wanted, elsewhere, leaving, standby, .. } = held;
        let (before, count) = (std::mem::take(leaving), models.len());
        models.retain(|model| {
            let digest = model.bundle.digest_hex();
            let (has_moved, is_used) =
                (elsewhere.contains(digest), model.used.swap(false, Relaxed));
            let since = before.get(digest).copied().filter(|_| !(has_moved && is_used));
            let since = since.unwrap_or(now);
            let is_leaving = !wanted.contains(digest);
            if is_leaving && now >= since + if has_moved { LINGER } else { GRACE } {
                standby.push((model.clone(), now + STANDBY));
                return false;
            }
            leaving.extend(is_leaving.then(|| (digest.to_owned(), since)));
            true
        });
        if models.len() < count {
            self.server.offer(held.offered());
        }
        let Held { leaving, fallbacks, standby, .. } = held;
        standby
            .retain(|(model, until)| now < *until && fallbacks.contains(model.bundle.digest_hex()));
        let next_look = (!leaving.is_empty()).then_some(now + GRACE / 8);
        standby.iter().map(|it| it.1).chain(next_look).min()
    }
}

impl Host for ModelManager {
    fn findings(&self) -> watch::Receiver<Findings> {
        self.server.findings.subscribe()
    }

    fn confirm(&self, digest: &str, outputs: Result<Summary, String>) {
        let held = &mut *self.held.lock().unwrap();
        let (findings, ours) = (&self.server.findings, || Some(outputs.clone()));
        if findings
            .send_if_modified(|it| it.confirmed.insert(digest.into(), outputs.clone()) != ours())
        {
            held.confirmed.remove(digest);
            match outputs {
                Ok(outputs) => drop(held.confirmed.insert(digest.into(), outputs)),
                Err(why) => tracing::warn!("not serving bundle {digest}: {why}"),
            }
            self.server.offer(held.offered());
        }
    }

    fn pushes(&self) -> Pushes {
        self.server.pushes.clone()
    }

    fn partners(&self) -> Partners {
        self.server.partners.clone()
    }

    fn announce(&self, ours: Announcement) {
        self.server.announce(ours);
    }

    fn keep(&self, wanted: BTreeSet<String>, elsewhere: BTreeSet<String>) {
        self.server.backend.iter().for_each(|it| it.forget_unless(|it| wanted.contains(it)));
        self.order.retain(|it| wanted.contains(it));
        self.forget_doubts(|it| !wanted.contains(it));
        let held = &mut *self.held.lock().unwrap();
        held.too_large.retain(|it| wanted.contains(it));
        held.latest_answers.retain(|it, _| wanted.contains(it));
        held.displaced.retain(|it| wanted.contains(it));
        (held.wanted, held.elsewhere) = (wanted, elsewhere);
        self.changed.notify_one();
    }

    fn expect_loads(&self, digests: Vec<String>) {
        self.order.start_with(digests);
    }

    fn load_failed(&self, digest: &str, answers: Option<&str>) {
        self.order.retain(|it| it != digest);
        // Nothing shows that a copy for other answers has the scores that the version has now.
        let held = &mut *self.held.lock().unwrap();
        let is_outdated = |it: &mut Arc<Model>| {
            it.bundle.digest_hex() == digest && it.bundle.answers_sha256() != answers
        };
        if held.models.extract_if(.., is_outdated).count() > 0 {
            held.displaced.insert(digest.into());
            self.server.offer(held.offered());
        }
    }

    fn expect_trials(&self, of: BTreeSet<String>) {
        let held = &mut *self.held.lock().unwrap();
        if std::mem::replace(&mut held.on_trial, of) != held.on_trial {
            for model in &held.models {
                model.is_on_trial.store(held.on_trial.contains(model.bundle.digest_hex()), Relaxed);
            }
            self.server.offer(held.offered());
        }
    }

    fn expect_rollbacks(&self, to: BTreeSet<String>) {
        self.held.lock().unwrap().fallbacks = to;
    }

    fn gives_way(&self, is_urgent: bool) -> bool {
        self.held.lock().unwrap().is_urgent = is_urgent;
        if self.held.lock().unwrap().models.is_empty() {
            return false;
        } else if is_urgent {
            return idle_time::has_room();
        }
        let runtime = tokio::runtime::Handle::current();
        let busy =
            idle_time::busy_share(|| runtime.block_on(self.server.snapshot())).unwrap_or(0.0);
        self.held.lock().unwrap().busy = busy;
        idle_time::gives_way(busy)
    }

    fn load(&self, bundle: &Arc<Bundle>, gives_way: bool) -> anyhow::Result<()> {
        self.forget_doubts(|it| it == bundle.digest_hex() && bundle.answers().is_some());
        let latest = (bundle.digest_hex().into(), bundle.answers().cloned());
        self.held.lock().unwrap().latest_answers.extend([latest]);
        let is_proposal = bundle.precedent().is_some_and(|it| it.is_proposal);
        if self.held.lock().unwrap().lacks(bundle) {
            let Held { busy, is_urgent, .. } = *self.held.lock().unwrap();
            let priority =
                if gives_way { Priority::low_beside(busy, is_urgent) } else { Priority::normal() };
            let is_weighed = memory::is_limited() && self.server.settings.is_on_cores();
            let standby = self.held.lock().unwrap().take_standby(bundle, is_weighed);
            let offer = |model| {
                if is_proposal {
                    // A later load has overtaken this one, and its precedent is settled.
                    if self.held.lock().unwrap().offers(bundle) {
                        return;
                    }
                    self.hold_back(bundle.digest_hex(), true);
                }
                self.offer(model);
            };
            let load = || self.load_afresh(bundle, priority).map(offer);
            // Two arithmetics must never serve side by side.
            self.withdraw_outdated(bundle, |old| arithmetic::stays_the_same(old, bundle));
            match standby {
                Some(model) => offer(model),
                None => (self.order.in_turn(bundle, load)).inspect_err(|_| {
                    if self.is_wanted(bundle) {
                        self.withdraw_outdated(bundle, |_| false)
                    }
                })?,
            }
        }
        if !is_proposal {
            self.hold_back(bundle.digest_hex(), false);
        }
        Ok(())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::{Open, Settings};

    #[test]
    #[ignore = "the other tests' servers start it"]
    fn as_loader() {
        crate::run_loader(drop).unwrap();
    }

    pub fn settings() -> Settings {
        let args = <Settings as clap::Args>::augment_args(clap::Command::new("server"));
        let settings = clap::FromArgMatches::from_arg_matches(&args.get_matches_from(["server"]));
        Settings { loader_arguments: &["--ignored", "as_loader"], ..settings.unwrap() }
    }

    pub fn demo(version: u32) -> Arc<Bundle> {
        let dir = format!("{}/../../demo/bundles/{version}", env!("CARGO_MANIFEST_DIR"));
        Bundle::open(dir).unwrap().into()
    }

    /// It holds the demo's two versions.
    fn manager() -> (ModelManager, [Arc<Bundle>; 2]) {
        let manager = ModelManager::new(crate::start(&settings(), Open::new(false)).unwrap().0);
        let bundles = [1, 2].map(demo);
        manager.keep(bundles.iter().map(|it| it.digest().to_string()).collect(), [].into());
        bundles.iter().for_each(|bundle| manager.load(bundle, false).unwrap());
        (manager, bundles)
    }

    /// The versions that are left at that time, if all have `jobs` or none has.
    fn held_at(manager: &ModelManager, now: Instant, jobs: bool) -> String {
        manager.held.lock().unwrap().models.iter().for_each(|it| it.used.store(jobs, Relaxed));
        manager.remove_unwanted(now);
        let models = &manager.held.lock().unwrap().models;
        models.iter().map(|model| model.bundle.manifest().version.clone()).collect()
    }

    #[test]
    fn a_version_that_is_no_longer_wanted_goes_though_it_gets_jobs() {
        let ((manager, [_, new]), now) = (manager(), Instant::now());
        manager.keep([new.digest().to_string()].into(), [].into());
        let held = [now, now + GRACE / 2, now + GRACE].map(|time| held_at(&manager, time, true));
        assert_eq!(held, ["12", "12", "2"]);
        assert_eq!(manager.remove_unwanted(now + GRACE), None);
    }

    #[test]
    fn a_replaced_version_comes_back_without_a_load_until_its_time_is_up_or_it_is_undeployed() {
        for (later, is_deployed, is_same) in
            [(GRACE, true, true), (STANDBY, true, false), (GRACE, false, false)]
        {
            let ((manager, [old, new]), now) = (manager(), Instant::now());
            let only = |bundle: &Bundle| BTreeSet::from([bundle.digest().to_string()]);
            let before = Arc::downgrade(&manager.held.lock().unwrap().models[0]);
            manager.expect_rollbacks(only(&old));
            manager.keep(only(&new), [].into());
            assert_eq!([now, now + GRACE].map(|time| held_at(&manager, time, true)), ["12", "2"]);
            if !is_deployed {
                manager.expect_rollbacks([].into());
            }
            assert_eq!(held_at(&manager, now + GRACE + later, true), "2");

            manager.keep(&only(&old) | &only(&new), [].into());
            manager.load(&old, false).unwrap();
            let after = Arc::downgrade(&manager.held.lock().unwrap().models[1]);
            assert_eq!(before.ptr_eq(&after), is_same);
        }
    }

    #[test]
    fn a_version_whose_load_ends_after_its_withdrawal_is_never_offered() {
        let ((manager, [old, new]), now) = (manager(), Instant::now());
        manager.keep([new.digest().to_string()].into(), [].into());
        let held = [now, now + GRACE].map(|time| held_at(&manager, time, false));
        manager.load(&old, false).unwrap();
        assert_eq!([&held[1], &held_at(&manager, now + GRACE, false)], ["2", "2"]);
    }

    #[test]
    fn a_load_that_ends_after_one_for_later_known_answers_is_never_offered() {
        let (manager, [bundle, _]) = manager();
        let overtaken = manager.held.lock().unwrap().models[0].clone();
        let answers = overtaken.bundle.own_answers().unwrap().clone();
        manager.load(&Bundle::clone(&bundle).with_answers(answers).into(), false).unwrap();
        manager.offer(overtaken);
        let held = manager.held.lock().unwrap();
        assert!(held.copy_of(bundle.digest_hex()).unwrap().answers().is_some());
    }

    #[test]
    fn an_overtaken_load_leaves_the_later_ones_precedent_alone() {
        let (manager, [bundle, _]) = manager();
        let answers = manager.held.lock().unwrap().models[0].bundle.own_answers().unwrap().clone();
        manager.load(&Bundle::clone(&bundle).with_answers(answers).into(), false).unwrap();
        manager.server.findings.send_modify(|it| it.precedents.clear());
        manager.load_afresh(&bundle, Priority::normal()).unwrap();
        assert!(manager.server.findings.borrow().precedents.is_empty());
    }

    #[test]
    fn a_model_that_made_room_loads_again_though_its_files_have_left_the_cache() {
        let (manager, _) = manager();
        let (cache, source) = (tempfile::tempdir().unwrap(), demo(1));
        std::os::unix::fs::symlink(source.dir(), cache.path().join("1")).unwrap();
        let bundle = Arc::new(Bundle::open(cache.path().join("1")).unwrap());
        let model = manager.load_afresh(&bundle, Priority::normal()).unwrap();
        drop(cache);
        assert!(manager.load_afresh(&model.bundle, Priority::normal()).is_ok());
    }

    #[test]
    fn a_load_whose_files_have_left_the_cache_ends_so_that_they_are_fetched_again() {
        let (manager, _) = manager();
        let (cache, source) = (tempfile::tempdir().unwrap(), demo(1));
        std::os::unix::fs::symlink(source.dir(), cache.path().join("1")).unwrap();
        let bundle = Arc::new(Bundle::open(cache.path().join("1")).unwrap());
        drop(cache);
        assert!(manager.load_afresh(&bundle, Priority::normal()).is_err());
    }

    #[test]
    fn a_bundle_that_did_not_fit_is_tried_again_only_in_its_turn() {
        let ((manager, [bundle, _]), mut had_turn) = (manager(), Vec::new());
        for _ in 0..3 {
            let loaded = manager.with_tries(&bundle, || {
                had_turn.push(manager.short_of_memory.try_lock().is_err());
                Err(serde_json::from_str::<NoMemory>(r#"{"limit_mib": 1}"#)?.into())
            });
            assert!(loaded.is_err_and(|it| it.is::<NoMemory>()));
        }
        assert_eq!(had_turn, [false, true, true, true]);
    }

    #[test]
    fn a_model_that_has_moved_stays_for_as_long_as_it_gets_jobs() {
        let ((manager, bundles), now) = (manager(), Instant::now());
        let [first, second] = bundles.map(|bundle| bundle.digest().to_string());
        manager.keep([].into(), [first.clone(), second].into());
        assert!((0..3).all(|round| held_at(&manager, now + round * LINGER, true) == "12"));

        // One that is then withdrawn goes all the same.
        manager.keep([].into(), [first].into());
        assert_eq!(held_at(&manager, now + 2 * LINGER + GRACE, true), "1");
        assert_eq!(held_at(&manager, now + 3 * LINGER, false), "1");
        assert_eq!(held_at(&manager, now + 4 * LINGER, false), "");
    }
}
