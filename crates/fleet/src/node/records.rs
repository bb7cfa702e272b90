//! A node's copy of the models and their settings.
//!
//! It follows the store wherever that goes, even back in time, with one exception: a record that has
//! become unreadable, or has vanished without `undeploy`, stays in force. The store is at fault.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use tokio::sync::watch;

use crate::store::{Entries, Section, Store, View};
use crate::{Model, Settings};

#[derive(Clone, Default)]
pub struct Records {
    pub models: BTreeMap<String, Model>,
    /// By model.
    pub settings: BTreeMap<String, Settings>,
    /// When the models were read afresh, as they are on every reconnection.
    pub read_at: Option<Instant>,
}

/// Sends nothing until it has read both, so no model is loaded or served without its settings.
pub async fn follow(store: Arc<dyn Store>, sender: watch::Sender<Records>) -> Option<()> {
    let mut models = Watch::open(&*store, Section::Models).await?;
    let mut settings = Watch::open(&*store, Section::Settings).await?;
    loop {
        sender.send_modify(|records| {
            records.read_at = models.view.read_at;
            records.adopt(&models.view.entries, &settings.view.entries);
        });
        // What a key's absence means depends on the other section, whose watch may lag: it may not
        // have heard of the `undeploy`, or not yet of the wipe.
        tokio::select! {
            lost_keys = models.next() => if lost_keys? {
                settings = Watch::open(&*store, Section::Settings).await?;
            },
            lost_keys = settings.next() => if lost_keys? {
                models = Watch::open(&*store, Section::Models).await?;
            },
        }
    }
}

impl Records {
    pub fn settings_of(&self, model: &Model) -> &Settings {
        static NONE: LazyLock<Settings> = LazyLock::new(Settings::default);
        self.settings.get(&model.name).unwrap_or(&NONE)
    }

    fn adopt(&mut self, models: &Entries, settings: &Entries) {
        let warn = |error: &anyhow::Error| tracing::warn!("{error}");
        let is_orphan =
            |name: &String| self.models.contains_key(name) && !models.contains_key(name);
        self.settings.retain(|name, _| settings.contains_key(name) || is_orphan(name));
        for (name, json) in settings {
            let Ok(settings) = Settings::parse(name, json).inspect_err(warn) else { continue };
            if settings.undeployed && !models.contains_key(name) {
                self.models.remove(name);
            }
            self.settings.insert(name.clone(), settings);
        }
        for (name, json) in models {
            if let Ok(model) = Model::parse(name, json).inspect_err(warn) {
                self.models.insert(name.clone(), model);
            }
        }
    }
}

/// One section, as its watch has told it so far.
struct Watch {
    changes: watch::Receiver<View>,
    view: View,
}

impl Watch {
    async fn open(store: &dyn Store, section: Section) -> Option<Self> {
        let mut watch = Self { changes: store.watch(section), view: View::default() };
        watch.next().await.and(Some(watch))
    }

    /// Waits for a change, and says whether it took any key away.
    async fn next(&mut self) -> Option<bool> {
        self.changes.changed().await.ok()?;
        let before = std::mem::replace(&mut self.view, self.changes.borrow_and_update().clone());
        Some(before.entries.keys().any(|key| !self.view.entries.contains_key(key)))
    }
}
