//! All that the store holds of one model, as a command read it.
//!
//! Commands write only through this, and the write holds only if none of it has changed since. One
//! that loses a race reads again and decides afresh, so two commands act as if one came first.

use std::collections::BTreeMap;

use anyhow::Result;

use crate::lasting::Lasting;
use crate::recall_key::RecallKey;
use crate::store::{Entries, Entry, Section, Store};
use crate::{Model, Report, Settings};

pub(crate) struct Reading<'a> {
    store: &'a dyn Store,
    name: &'a str,
    stored_model: Option<String>,
    stored_settings: Option<String>,
    stored_lasting: Option<String>,
    stored_recall_key: Option<String>,
    /// Each is `None` if it is absent or cannot be read.
    model: Option<Model>,
    settings: Option<Settings>,
    lasting: Lasting,
}

/// The entries that can be read.
pub(crate) fn parse_all<T>(
    entries: &Entries,
    parse: impl Fn(&str, &str) -> Result<T>,
) -> BTreeMap<String, T> {
    entries.iter().filter_map(|(key, json)| Some((key.clone(), parse(key, json).ok()?))).collect()
}

/// One older release may have set it, and a still older one dropped it, before we could make a copy.
async fn dropped_most_rebuilt(
    store: &dyn Store,
    name: &str,
    now: &Settings,
) -> Result<Option<f32>> {
    let history = store.history(Section::Settings, name).await?;
    let history = history.iter().map_while(|json| Settings::parse(name, json).ok());
    // What came before an `undeploy` went with the model.
    let is_cleared = |then: &Settings| then.undeployed && then.summary().is_none();
    // Each write keeps the epoch or adds one, so any other step is a restore.
    let mut next = now.epoch;
    let mut is_in_line =
        |epoch| matches!(std::mem::replace(&mut next, epoch).checked_sub(epoch), Some(0 | 1));
    let mut ours = history.take_while(|then| !is_cleared(then) && is_in_line(then.epoch));
    Ok(ours.find_map(|then| then.defaults.most_rebuilt))
}

impl<'a> Reading<'a> {
    pub async fn of(store: &'a dyn Store, name: &'a str) -> Result<Self> {
        // This comes first, so that it has changed if a command has changed the others meanwhile.
        let mut stored_lasting = store.list(Section::Lasting).await?;
        let mut stored_models = store.list(Section::Models).await?;
        let mut stored_settings = store.list(Section::Settings).await?;

        let mut lasting = Lasting::parse(&stored_lasting);
        let mut models = parse_all(&stored_models, Model::parse);
        let mut settings = parse_all(&stored_settings, Settings::parse);
        // An older release that undeploys a model leaves this behind.
        if !stored_models.contains_key(name) && settings.get(name).is_some_and(|it| it.undeployed) {
            lasting.forget_deployment(name);
        }
        if let Some(own) = settings.get_mut(name).filter(|it| it.defaults.most_rebuilt.is_none()) {
            own.defaults.most_rebuilt = dropped_most_rebuilt(store, name, own).await?;
        }
        lasting.reconcile(&mut models, &mut settings);
        if let Some(model) = models.get_mut(name) {
            lasting.restore_predecessors(model);
        }
        Ok(Self {
            store,
            name,
            stored_model: stored_models.remove(name),
            stored_settings: stored_settings.remove(name),
            stored_lasting: stored_lasting.remove(Lasting::KEY),
            stored_recall_key: stored_lasting.remove(RecallKey::KEY),
            model: models.remove(name),
            settings: settings.remove(name),
            lasting,
        })
    }

    /// Whether the model has a record, even one that cannot be read.
    pub fn exists(&self) -> bool {
        self.stored_model.is_some()
    }

    /// Likewise for its settings.
    pub fn has_settings(&self) -> bool {
        self.stored_settings.is_some()
    }

    pub fn model(&self) -> Result<Option<Model>> {
        match (&self.model, &self.stored_model) {
            (None, Some(unreadable)) => Model::parse(self.name, unreadable).map(Some),
            (model, _) => Ok(model.clone()),
        }
    }

    pub fn settings(&self) -> Result<Settings> {
        match (&self.settings, &self.stored_settings) {
            (None, Some(unreadable)) => Settings::parse(self.name, unreadable),
            (settings, _) => Ok(settings.clone().unwrap_or_default()),
        }
    }

    /// Whether the store has lost the model, if nodes ran it just before this was read.
    pub fn may_be_lost(&self) -> bool {
        !self.exists() && !self.settings.as_ref().is_some_and(|it| it.undeployed)
    }

    /// Keeps the models in the order that the nodes know, if this one's record is about to be made.
    pub fn keep_order_of(&mut self, fleet: &[Report]) {
        if !self.exists() {
            self.lasting.rank_among(self.name, self.may_be_lost(), fleet);
        }
    }

    pub fn recall_key(&self) -> Option<RecallKey> {
        RecallKey::parse(self.stored_recall_key.as_ref())
    }

    /// Returns the model as it was stored, or `None` if anyone else wrote first.
    ///
    /// Even an unchanged record is written: whoever wrote it may have died before syncing.
    pub async fn write_model(mut self, mut model: Model) -> Result<Option<Model>> {
        let mut settings = self.settings().unwrap_or_default();
        // Or it could not be told if an older release undeployed it again.
        let is_back = !self.exists() && std::mem::take(&mut settings.undeployed);
        // Every backup then has this key, to replace the one that a later `undeploy` leaves.
        let is_due = is_back || self.stored_settings.is_none();
        let revised = is_due.then(|| self.revise(&mut settings)).transpose()?;
        model.rank = self.lasting.rank(self.name, &settings);
        model.epoch += u64::from(self.model.as_ref() != Some(&model));
        self.lasting.keep_predecessors(&model);
        let json = serde_json::to_string(&model)?;
        let mut writes = vec![(Section::Models, self.name, Some(&*json))];
        writes.extend(revised.as_deref().map(|json| (Section::Settings, self.name, Some(json))));
        Ok(self.write(&writes).await?.then_some(model))
    }

    /// Likewise.
    pub async fn write_settings(mut self, mut settings: Settings) -> Result<Option<Settings>> {
        let json = self.revise(&mut settings)?;
        Ok(self.write(&[(Section::Settings, self.name, Some(&json))]).await?.then_some(settings))
    }

    /// Removes the model's record, if it has one, and leaves it these settings.
    pub async fn remove_model(mut self, mut settings: Settings) -> Result<bool> {
        self.lasting.forget_deployment(self.name);
        let json = self.revise(&mut settings)?;
        // The record goes first, or the model would be served without its settings for a moment.
        let removal = self.exists().then_some((Section::Models, self.name, None));
        let writes = removal.into_iter().chain([(Section::Settings, self.name, Some(&*json))]);
        self.write(&Vec::from_iter(writes)).await
    }

    /// Copies a setting that an older release has made to where a still older one cannot drop it.
    /// Or drops the copy, if such a release has undeployed the model. False if anyone else wrote first.
    pub async fn make_lasting(self) -> Result<bool> {
        let stored = self.stored_lasting.iter().map(|json| (Lasting::KEY.into(), json.clone()));
        let kept = Lasting::parse(&stored.collect());
        let set = self.settings.as_ref().and_then(|it| it.defaults.most_rebuilt);
        let is_current = if self.exists() {
            set.is_none() || set == kept.most_rebuilt(self.name)
        } else {
            self.lasting.has_deployment(self.name) || !kept.has_deployment(self.name)
        };
        Ok(is_current || self.write(&[]).await?)
    }

    fn revise(&mut self, settings: &mut Settings) -> Result<String> {
        settings.epoch += u64::from(self.settings()? != *settings);
        self.lasting.keep_settings(self.name, settings);
        Ok(serde_json::to_string(settings)?)
    }

    async fn write(&self, writes: &[Entry<'_>]) -> Result<bool> {
        let read = [
            (Section::Models, self.name, self.stored_model.as_deref()),
            (Section::Settings, self.name, self.stored_settings.as_deref()),
            (Section::Lasting, Lasting::KEY, self.stored_lasting.as_deref()),
            (Section::Lasting, RecallKey::KEY, self.stored_recall_key.as_deref()),
        ];
        let json = serde_json::to_string(&self.lasting)?;
        let key = RecallKey::for_next_order(self.recall_key(), self.store.admin_token())?;
        let key = serde_json::to_string(&key)?;
        // A model's rank changes only once it has come or gone, in case this is killed on a folder.
        let lasting = [(Section::Lasting, Lasting::KEY, Some(&*json))];
        let has_record = writes.iter().any(|(section, ..)| *section == Section::Models);
        let mut writes = if has_record { [writes, &lasting] } else { [&lasting, writes] }.concat();
        // This changes every time, so no reading that began before the last write still holds.
        writes.push((Section::Lasting, RecallKey::KEY, Some(&key)));
        self.store.write_if(&read, &writes).await
    }
}
