//! A node's copy of the models and their settings.
//!
//! It follows the store wherever that goes, even back in time, with two exceptions. A record that has
//! become unreadable, or has vanished without `undeploy`, stays in force. So does one for which a
//! store with another identity, as after a wipe, has something else that no order has asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::select_all;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

use super::pushes::Pushed;
use super::registration::Registered;
use crate::backoff::{Backoff, jittered};
use crate::contents::Contents;
use crate::epoch::{Bundles, Confirmed, Epoch, Number, Terms};
use crate::store::{Snapshot, Store, View};
use crate::store_key::{StoreId, StoreKey};
use crate::{Model, Settings, Version};

/// How long a watch may differ from our last reading before we read again.
const WATCH_LAG: Duration = Duration::from_secs(2);
const CONFIRM_EVERY: Duration = Duration::from_secs(4);

#[derive(Clone, Default)]
pub struct Records {
    pub models: BTreeMap<String, Model>,
    /// By model.
    pub settings: BTreeMap<String, Settings>,
    /// The models that cannot be served, since we have never had both their record and their settings
    /// in a form that can be read. Each has its [`Model::rank`].
    pub damaged: BTreeMap<String, u64>,
    /// When the models' watch began afresh, as it does on every reconnection.
    pub read_at: Option<std::time::Instant>,
    /// When we asked for the reading that these are from.
    pub asked_at: Option<Instant>,
    /// Of that reading's epoch.
    pub number: Number,
    /// By model, as they were when the store last had them.
    terms: BTreeMap<String, Terms>,
    /// The models that are wholly as that reading had them.
    current: BTreeSet<String>,
    pub pushed: Pushed,
    /// The last that the store had.
    pub key: Option<StoreKey>,
    store: Option<StoreId>,
    /// The store that each of the models came from.
    origins: BTreeMap<String, Option<StoreId>>,
    /// The model for requests that name none.
    oldest: Option<String>,
}

/// Sends nothing until it has read the store, and no bundle before it is `declared` in the process's
/// record, so that whoever withdraws it will look for us.
pub async fn follow(
    store: Arc<dyn Store>,
    sender: watch::Sender<Records>,
    prompt: Arc<Notify>,
    has_read: Arc<Notify>,
    declared: watch::Sender<Bundles>,
    mut registered: watch::Receiver<Registered>,
) -> Option<()> {
    let mut watches = Snapshot::SECTIONS.map(|section| store.watch(section));
    for watch in &mut watches {
        watch.changed().await.ok()?;
    }
    let (mut backoff, mut sent) = (Backoff::default(), None);
    loop {
        let (asked_at, read_at) = (Some(Instant::now()), watches[0].borrow().read_at);
        let Ok(snapshot) = store.snapshot().await else {
            tokio::select! {
                () = sleep(backoff.next()) => continue,
                () = prompt.notified() => continue,
            }
        };
        let mut next = Records { asked_at, read_at, ..sender.borrow().clone() };
        let pushed = std::mem::take(&mut next.pushed);
        let has_changed = sent.as_ref() != Some(&snapshot);
        if has_changed {
            next.adopt(&Contents::of(&snapshot));
        }

        let bundles = next.epoch().bundles();
        if !registered.borrow().covers(&bundles) {
            declared.send_modify(|declared| {
                for (model, digests) in bundles.clone() {
                    declared.entry(model).or_default().extend(digests);
                }
            });
            registered.wait_for(|it| it.covers(&bundles)).await.ok()?;
            // An order may have come, and found no sign of us, before that was written.
            continue;
        }
        if asked_at < pushed.heard_at {
            next.pushed = pushed;
        }
        sender.send_if_modified(|records| {
            let old = std::mem::replace(records, next);
            has_changed || old.pushed != records.pushed || old.read_at != read_at
        });
        has_read.notify_one();
        let snapshot = sent.insert(snapshot);
        declared.send_if_modified(|old| std::mem::replace(old, bundles) != *old);
        tokio::select! {
            changed = next_change(&mut watches, snapshot, read_at) => changed?,
            () = prompt.notified() => {}
        }
    }
}

/// A frontend reads the store though nothing has changed, to learn that a server's terms are stale.
pub async fn prompt_regularly(prompt: Arc<Notify>) {
    loop {
        sleep(jittered(CONFIRM_EVERY)).await;
        prompt.notify_one();
    }
}

/// The watches only say when to read. Each may lag, so together they may show a state that never was.
async fn next_change(
    watches: &mut [watch::Receiver<View>; 3],
    snapshot: &Snapshot,
    read_at: Option<std::time::Instant>,
) -> Option<()> {
    let read = snapshot.sections();
    loop {
        let lags = watches.iter().zip(read).any(|(watch, read)| watch.borrow().entries != *read);
        let changes = select_all(watches.iter_mut().map(|watch| Box::pin(watch.changed())));
        let which = tokio::select! {
            (changed, which, _) = changes => changed.ok().and(Some(which))?,
            () = sleep(WATCH_LAG), if lags => return Some(()),
        };
        if watches[which].borrow().entries != *read[which] || watches[0].borrow().read_at != read_at
        {
            return Some(());
        }
    }
}

impl Records {
    pub fn settings_of(&self, model: &Model) -> &Settings {
        static NONE: LazyLock<Settings> = LazyLock::new(Settings::default);
        self.settings.get(&model.name).unwrap_or(&NONE)
    }

    /// Whether it is the one for requests that name no model.
    pub fn is_oldest(&self, model: &Model) -> bool {
        self.oldest.as_ref() == Some(&model.name)
    }

    /// Whether we have it from another store than the one that is there now.
    pub fn is_foreign(&self, model: &str) -> bool {
        self.origins.get(model).is_some_and(|origin| *origin != self.store)
    }

    /// Its live versions, but for those that a push has ended.
    pub fn standing<'a>(&'a self, model: &'a Model) -> impl Iterator<Item = &'a Version> {
        model.live().filter(|version| !self.pushed.has_ended(&model.name, &version.digest))
    }

    /// The one that this node goes by.
    pub fn epoch(&self) -> Epoch {
        let own = || Epoch { number: self.number, ..Epoch::default() };
        let mut epoch = self.pushed.epoch.clone().unwrap_or_else(own);
        for (name, terms) in &self.terms {
            epoch.models.entry(name.clone()).or_insert_with(|| terms.clone());
        }
        epoch
    }

    pub fn confirmed(&self) -> Confirmed {
        Confirmed { models: self.current.clone(), at: self.asked_at.map(Instant::into_std) }
    }

    /// What we read later gets a later number, even from a store that has gone back.
    fn renumber(&mut self, fresh: &Contents) {
        let is_current =
            |name: &&String| !fresh.damage.contains_key(*name) && !self.is_foreign(name);
        self.current = fresh.models.keys().filter(is_current).cloned().collect();
        let before = std::mem::take(&mut self.terms);
        for (name, model) in &self.models {
            let number = if self.current.contains(name) { self.number } else { Number::default() };
            let mut terms = Terms::of(model, self.settings_of(model).defaults, number);
            if let Some(old) = before.get(name) {
                let steps = old.number.steps.saturating_add(u64::from(!old.are_like(&terms)));
                terms.number = number.max(Number { steps, ..old.number });
            }
            self.terms.insert(name.clone(), terms);
        }
    }

    fn adopt(&mut self, fresh: &Contents) {
        fresh.damage.values().for_each(|why| tracing::warn!("{why}"));
        self.store = fresh.key.as_ref().map(StoreKey::id);
        self.key = fresh.key.clone().or(self.key.take());
        self.number = fresh.epoch().number;

        self.models.retain(|name, _| !fresh.was_undeployed(name));
        self.origins.retain(|name, _| self.models.contains_key(name));
        for (name, model) in &fresh.models {
            let is_whole = self.models.contains_key(name) || !fresh.damage.contains_key(name);
            if is_whole && (!self.is_foreign(name) || self.is_continued_by(model, fresh)) {
                let ours = self.models.get(name).filter(|_| fresh.unranked.contains(name));
                let rank = ours.unwrap_or(model).rank;
                self.models.insert(name.clone(), Model { rank, ..model.clone() });
                self.origins.insert(name.clone(), self.store);
            }
        }
        let mut kept = std::mem::replace(&mut self.settings, fresh.settings.clone());
        kept.retain(|name, _| {
            let is_lost = !fresh.models.contains_key(name) || fresh.damage.contains_key(name);
            self.models.contains_key(name)
                && (self.is_foreign(name) && fresh.has_record(name)
                    || is_lost && fresh.settings.get(name).is_none_or(|it| it.epoch == 0))
        });
        self.settings.extend(kept);
        self.renumber(fresh);

        // Any other file among the records is a stray, and no model.
        let damaged = fresh.damage.keys().filter(|name| !self.models.contains_key(*name));
        self.damaged =
            damaged.filter_map(|name| Some((name.clone(), fresh.lasting.rank_of(name)?))).collect();
        if !self.oldest.as_ref().is_some_and(|name| self.is_foreign(name)) {
            let is_first = |model: &&Model| self.damaged.values().all(|rank| *rank > model.rank);
            let oldest = Model::oldest(self.models.values()).filter(is_first);
            self.oldest = oldest.map(|model| model.name.clone());
        }
    }

    /// Whether to follow another store's record of a model changes only what an order has asked for.
    fn is_continued_by(&self, model: &Model, fresh: &Contents) -> bool {
        let (name, ours) = (&model.name, &self.models[&model.name]);
        let served = [&model.current].into_iter().chain(model.predecessors());
        let served =
            served.filter_map(|it| model.versions.get(it)).chain([model.default_version()]);
        let keeps_version = { served }.any(|it| it.digest == ours.default_version().digest);
        let keeps_settings = self.settings_of(ours).summary().is_none()
            || fresh.settings.get(name).is_some_and(|it| it.epoch > 0);
        let keeps_rank =
            !self.is_oldest(ours) || Model::oldest(fresh.models.values()) == Some(model);
        keeps_version && keeps_settings && keeps_rank || fresh.lasting.is_imposed(name)
    }
}

#[cfg(test)]
mod tests;
