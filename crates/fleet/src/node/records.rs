//! A node's copy of the models and their settings.
//!
//! It follows the store wherever that goes, even back in time, with one exception: a record that has
//! become unreadable, or has vanished without `undeploy`, stays in force. The store is at fault.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use tailcut_wire::vital;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Recalled;
use crate::lasting::Lasting;
use crate::reading::parse_all;
use crate::recall::TIME_TO_CONTRADICT;
use crate::recall_key::RecallKey;
use crate::store::{Entries, Section, Store, View};
use crate::{Model, Settings, Version};

/// It is well within the patience of a recall's sender.
const BETWEEN_RECALLS: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub struct Records {
    pub models: BTreeMap<String, Model>,
    /// By model.
    pub settings: BTreeMap<String, Settings>,
    /// The models that cannot be served, since we have never had both their record and their settings
    /// in a form that can be read. Each has its [`Model::rank`].
    pub damaged: BTreeMap<String, u64>,
    /// When the models were read afresh, as they are on every reconnection.
    pub read_at: Option<Instant>,
    /// As in [`Ended`]. These are not served, whatever `models` says.
    pub recalled: BTreeSet<String>,
    /// A store has none until a command of this release has written to it.
    recall_key: Option<RecallKey>,
}

/// The digests that a server was shown have ended, since it last read the store.
type Ended = watch::Sender<BTreeSet<String>>;

/// Sends nothing until it has read them all, so no model is loaded or served without its settings.
///
/// A recall is believed only until the store has been read afresh, which it prompts.
pub async fn follow(
    store: Arc<dyn Store>,
    recalls: Recalled,
    sender: watch::Sender<Records>,
) -> Option<()> {
    let recalled = Ended::default();
    tokio::spawn(vital(check_recalls(recalls, sender.subscribe(), recalled.clone())));
    loop {
        tokio::select! {
            ended = follow_store(&*store, &recalled, &sender) => return ended,
            Some(digests) = next_recall(&*store, &recalled, &sender) => {
                tracing::warn!("letting go of {digests:?} until the store says otherwise");
                sender.send_modify(|records| records.recalled = digests);
            }
        }
    }
}

async fn check_recalls(recalls: Recalled, records: watch::Receiver<Records>, ended: Ended) {
    let mut waiting = recalls.0.subscribe();
    loop {
        let recall = match waiting.recv().await {
            Ok(recall) => recall,
            Err(RecvError::Lagged(_)) => continue,
            Err(RecvError::Closed) => return,
        };
        if records.borrow().recall_key.as_ref().is_none_or(|key| key.vouches_for(&recall)) {
            ended.send_modify(|all| _ = all.insert(recall.bundle.to_string()));
        }
    }
}

/// Waits for one that the store does not contradict. It may be late, or come from a copy of the
/// store, and to load a version again takes time.
async fn next_recall(
    store: &dyn Store,
    recalled: &Ended,
    sender: &watch::Sender<Records>,
) -> Option<BTreeSet<String>> {
    // Only news starts the reading again, or a stream of recalls would keep it from ending.
    let is_new = |all: &BTreeSet<String>| !all.is_subset(&sender.borrow().recalled);
    loop {
        let mut digests = recalled.subscribe().wait_for(is_new).await.ok()?.clone();
        if let Ok(Ok(models)) = timeout(TIME_TO_CONTRADICT, Model::list(store)).await {
            for Version { digest, .. } in models.iter().flat_map(Model::live) {
                digests.remove(digest);
                recalled.send_if_modified(|all| all.remove(digest));
            }
        }
        if is_new(&digests) {
            return Some(digests);
        }
        sleep(BETWEEN_RECALLS).await;
    }
}

async fn follow_store(
    store: &dyn Store,
    recalled: &Ended,
    sender: &watch::Sender<Records>,
) -> Option<()> {
    let mut models = Watch::open(store, Section::Models).await?;
    let mut settings = Watch::open(store, Section::Settings).await?;
    let mut lasting = Watch::open(store, Section::Lasting).await?;
    recalled.send_modify(BTreeSet::clear);
    loop {
        sender.send_modify(|records| {
            records.recalled.clear();
            records.read_at = models.view.read_at;
            records.adopt(&models.view.entries, &settings.view.entries, &lasting.view.entries);
        });
        // What a key's absence means depends on the other sections, whose watches may lag: they may
        // not have heard of the `undeploy`, or not yet of the wipe.
        let (before, old_models) = (settings.view.entries.clone(), models.view.clone());
        let mut lost_keys = tokio::select! {
            lost_keys = models.next() => lost_keys?,
            lost_keys = settings.next() => lost_keys?,
            lost_keys = lasting.next() => lost_keys?,
        };
        // Nor may they have heard of the settings that were given before a model was deployed.
        if models.view.read_at != old_models.read_at || !models.has_keys_of(&old_models) {
            lost_keys |= settings.reopen(store).await? | lasting.reopen(store).await?;
        }
        // `undeploy` clears a model's settings as it removes it, and it must not serve without them.
        let may_have_gone = |(name, json): (&String, &String)| {
            before.get(name) != Some(json)
                && models.view.entries.contains_key(name)
                && Settings::parse(name, json).is_ok_and(|it| it.undeployed)
        };
        if lost_keys || settings.view.entries.iter().any(may_have_gone) {
            let had = models.view.clone();
            for watch in [&mut lasting, &mut settings, &mut models] {
                watch.reopen(store).await?;
            }
            // Between those readings a model may have come or gone, or the store been wiped.
            if !models.has_keys_of(&had) {
                settings.reopen(store).await?;
            }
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
        Model::oldest(self.models.values()).is_some_and(|it| it.name == model.name)
            && self.damaged.values().all(|rank| *rank > model.rank)
    }

    fn adopt(&mut self, models: &Entries, settings: &Entries, lasting: &Entries) {
        let mut fresh_models = parse_all(models, warning(Model::parse));
        let mut fresh_settings = parse_all(settings, warning(Settings::parse));
        let kept = Lasting::parse(lasting);
        // Any other file among the records is a stray, and no model.
        let ranks = models.keys().filter_map(|name| Some((name.clone(), kept.rank_of(name)?)));
        self.damaged = ranks.collect();
        self.reconcile(kept, &mut fresh_models, &mut fresh_settings);

        self.damaged.extend(fresh_models.iter().map(|(name, it)| (name.clone(), it.rank)));
        self.damaged.retain(|name, _| {
            let lacks_settings = settings.contains_key(name) && !fresh_settings.contains_key(name);
            !self.models.contains_key(name) && (lacks_settings || !fresh_models.contains_key(name))
        });
        fresh_models.retain(|name, _| !self.damaged.contains_key(name));

        self.recall_key = RecallKey::parse(lasting.get(RecallKey::KEY)).or(self.recall_key.take());

        let is_orphan =
            |name: &String| self.models.contains_key(name) && !models.contains_key(name);
        self.settings.retain(|name, _| settings.contains_key(name) || is_orphan(name));
        let undeployed = |name: &String| fresh_settings.get(name).is_some_and(|it| it.undeployed);
        self.models.retain(|name, _| models.contains_key(name) || !undeployed(name));
        self.settings.extend(fresh_settings);
        self.models.extend(fresh_models);
    }

    /// While a store that was lost is filled again, one watch may have a model that the other
    /// lacks. It does not then go last, as a new one would, if its record has the rank that we know.
    fn reconcile(
        &self,
        mut lasting: Lasting,
        models: &mut BTreeMap<String, Model>,
        settings: &mut BTreeMap<String, Settings>,
    ) {
        let keeps_rank = |Model { name, rank, .. }: &&Model| {
            !lasting.has_deployment(name)
                && !settings.get(name).is_some_and(|it| it.undeployed)
                && self.models.get(name).is_some_and(|known| known.rank == *rank)
        };
        let kept = Vec::from_iter(models.values().filter(keeps_rank).cloned());
        lasting.reconcile(models, settings);
        models.extend(kept.into_iter().map(|model| (model.name.clone(), model)));
    }
}

fn warning<T>(parse: fn(&str, &str) -> Result<T>) -> impl Fn(&str, &str) -> Result<T> {
    move |name, json| parse(name, json).inspect_err(|error| tracing::warn!("{error}"))
}

/// One section, as its watch has told it so far.
struct Watch {
    section: Section,
    changes: watch::Receiver<View>,
    view: View,
}

impl Watch {
    async fn open(store: &dyn Store, section: Section) -> Option<Self> {
        let mut watch = Self { section, changes: store.watch(section), view: View::default() };
        watch.next().await.and(Some(watch))
    }

    /// Reads it afresh, and says whether any key has gone.
    async fn reopen(&mut self, store: &dyn Store) -> Option<bool> {
        self.changes = store.watch(self.section);
        self.next().await
    }

    fn has_keys_of(&self, other: &View) -> bool {
        self.view.entries.keys().eq(other.entries.keys())
    }

    /// Waits for a change, and says whether it took any key away.
    async fn next(&mut self) -> Option<bool> {
        self.changes.changed().await.ok()?;
        let before = std::mem::replace(&mut self.view, self.changes.borrow_and_update().clone());
        Some(before.entries.keys().any(|key| !self.view.entries.contains_key(key)))
    }
}

#[cfg(test)]
mod tests;
