//! All that the store holds of one model, as a command read it.
//!
//! Commands write only through this, and the write holds only if none of it has changed since. One
//! that loses a race reads again and decides afresh, so two commands act as if one came first.
//!
//! On etcd each write is an [`Order`], which builds on any that etcd has lost, and is in the ledger before
//! the write returns.

use anyhow::{Context, Result, bail, ensure};

use super::checksum::Checksum;
use super::command_memory::CommandMemory;
use super::contents::{Contents, settings_of};
use super::metadata::Metadata;
use super::model::Model;
use super::order::{Order, Serials};
use super::reconcile::Reconciler;
use super::report::Report;
use super::settings::Settings;
use super::store_key::StoreKey;
use crate::store::{Election, Entry, Section, Store};

pub(crate) struct Transaction<'a> {
    store: &'a dyn Store,
    name: &'a str,
    stored_model: Option<String>,
    stored_settings: Option<String>,
    stored_metadata: Option<String>,
    stored_key: Option<String>,
    /// Each is `None` if it is absent or cannot be read.
    model: Option<Model>,
    settings: Option<Settings>,
    pub metadata: Metadata,
    /// These three are as in [`Contents`].
    blocked: Option<String>,
    election: Option<Election>,
    serials: Serials,
    /// As in [`Contents::is_blank`].
    is_blank: bool,
}

impl<'a> Transaction<'a> {
    pub async fn of(store: &'a dyn Store, name: &'a str) -> Result<Self> {
        let mut stored = CommandMemory::read(store, name).await?;
        let contents = Contents::of(&stored);
        // What is built on a damaged state must not pass for having all of the ledger's order.
        let is_damaged = contents.damage.contains_key(name);
        let serials = if is_damaged { Serials::default() } else { contents.serials_of(name) };
        let is_blank = contents.is_blank();
        let Contents { mut models, mut settings, mut metadata, blocked, election, .. } = contents;
        // An `undeploy` that is killed on a folder may leave this behind.
        if !stored.models.contains_key(name) && settings.get(name).is_some_and(|it| it.undeployed) {
            metadata.forget_deployment(name);
        }
        Ok(Self {
            store,
            name,
            stored_model: stored.models.remove(name),
            stored_settings: stored.settings.remove(name),
            stored_metadata: stored.metadata.remove(Metadata::KEY),
            stored_key: stored.metadata.remove(StoreKey::KEY),
            model: models.remove(name),
            settings: settings.remove(name),
            metadata,
            blocked,
            election,
            serials,
            is_blank,
        })
    }

    /// Has the nodes follow what this writes, though they have the model from another store.
    pub fn impose(&mut self) {
        self.metadata.impose(self.name);
    }

    /// Whether the model has a record, even one that cannot be read.
    pub fn exists(&self) -> bool {
        self.stored_model.is_some()
    }

    /// Whether its settings have a key, even one that cannot be read.
    pub fn has_settings(&self) -> bool {
        self.stored_settings.is_some()
    }

    pub fn model(&self) -> Result<Option<Model>> {
        match (&self.model, &self.stored_model) {
            (None, Some(unreadable)) => Model::parse(self.name, unreadable).map(Some),
            (model, _) => Ok(model.clone()),
        }
    }

    /// For an order that has already found the model.
    pub fn existing_model(&self) -> Result<Model> {
        self.model()?.context("the model has gone from the store")
    }

    pub fn settings(&self) -> Result<Settings> {
        settings_of(self.name, self.model.as_ref(), self.stored_settings.as_ref())
    }

    /// For an order that replaces them, and so can do without a key that is lost.
    pub fn settings_or_new(&self) -> Result<Settings> {
        settings_of(self.name, None, self.stored_settings.as_ref())
    }

    /// Whether the store has lost the model, if nodes ran it just before this was read.
    pub fn may_be_lost(&self) -> bool {
        !self.exists() && !self.settings.as_ref().is_some_and(|it| it.undeployed)
    }

    /// Keeps the models in the order that the nodes know, if this one's record is about to be made.
    pub fn keep_order_of(&mut self, fleet: &[Report]) {
        if !self.exists() {
            self.metadata.rank_among(self.name, self.may_be_lost(), fleet);
        }
    }

    /// Returns the model as it was stored, or `None` if anyone else wrote first.
    ///
    /// Even an unchanged record is written: whoever wrote it may have died before syncing.
    pub async fn write_model(self, model: Model) -> Result<Option<Model>> {
        self.store_model(Model { closing: false, ..model }).await
    }

    /// Writes a model that stays [closed](Model::closing) until the next order.
    pub async fn close_model(self, model: Model) -> Result<Option<Model>> {
        self.store_model(Model { closing: true, ..model }).await
    }

    async fn store_model(mut self, mut model: Model) -> Result<Option<Model>> {
        // `deploy` has named the ledger by now, and a model here would hide all that it holds.
        ensure!(!self.is_blank, "etcd has lost its data just now\nhint: run this again");
        let mut settings = self.settings().unwrap_or_default();
        // An `undeploy` that was killed may have left this mark on a model that is still there.
        let was_marked = !model.closing && std::mem::take(&mut settings.undeployed);
        if was_marked && !self.exists() {
            self.impose();
        }
        // A model has this key from the start, so that its loss can be told. It gains its checksum too.
        let is_new = !self.exists() && !self.has_settings();
        let is_due =
            is_new || self.settings.is_some() && self.stored_settings != Some(settings.to_json()?);
        let revised = is_due.then(|| self.revise(&mut settings)).transpose()?;
        model.rank = self.metadata.rank(self.name);
        model.epoch += u64::from(self.model.as_ref() != Some(&model));
        let json = model.to_json()?;
        let mut writes = vec![(Section::Models, self.name, Some(&*json))];
        writes.extend(revised.as_deref().map(|json| (Section::Settings, self.name, Some(json))));
        if is_new {
            writes.reverse();
        }
        Ok(self.write(&writes, Some(&model), &settings).await?.then_some(model))
    }

    /// Returns the settings as they were stored, or `None` if anyone else wrote first.
    pub async fn write_settings(self, mut settings: Settings) -> Result<Option<Settings>> {
        let json = self.revise(&mut settings)?;
        let writes = [(Section::Settings, self.name, Some(&*json))];
        Ok(self.write(&writes, self.model.as_ref(), &settings).await?.then_some(settings))
    }

    /// Removes the model's record, if it has one, and leaves it these settings.
    pub async fn remove_model(mut self, mut settings: Settings) -> Result<bool> {
        self.metadata.forget_deployment(self.name);
        let json = self.revise(&mut settings)?;
        // The record goes first, or the model would be served without its settings for a moment.
        let removal = self.exists().then_some((Section::Models, self.name, None));
        let writes = removal.into_iter().chain([(Section::Settings, self.name, Some(&*json))]);
        self.write(&Vec::from_iter(writes), None, &settings).await
    }

    fn revise(&self, settings: &mut Settings) -> Result<String> {
        settings.epoch += u64::from(self.settings_or_new()? != *settings);
        settings.to_json()
    }

    /// Makes the `writes`, which leave this `model` and these `settings`.
    async fn write(
        &self,
        writes: &[Entry<'_>],
        model: Option<&Model>,
        settings: &Settings,
    ) -> Result<bool> {
        if let Some(why) = &self.blocked {
            bail!("{why}");
        }
        // If this puts lost orders back, the write below loses its race, and is decided afresh.
        let is_withdrawal = CommandMemory::is_withdrawal();
        let ledger = match is_withdrawal {
            true => None,
            false => Reconciler::again(self.store).run().await?.ledger,
        };
        let read = [
            (Section::Models, self.name, self.stored_model.as_deref()),
            (Section::Settings, self.name, self.stored_settings.as_deref()),
            (Section::Metadata, Metadata::KEY, self.stored_metadata.as_deref()),
            (Section::Metadata, StoreKey::KEY, self.stored_key.as_deref()),
        ];
        let json = Checksum::ENTRY.write(&self.metadata)?;
        let last = StoreKey::parse(self.stored_key.as_ref());
        let key = StoreKey::for_next_order(last, self.store.admin_token())?;
        let signer = key.signer(self.store.admin_token())?;
        let order = self.election.map(|election| Order {
            store: key.id(),
            election,
            clusters: Default::default(),
            name: self.name.into(),
            serials: self.serials.clone().then(key.order),
            model: model.cloned(),
            settings: settings.clone(),
            metadata: Some(self.metadata.of(self.name)),
            keeps_ledger: false,
            is_merged: false,
        });
        let summary = order.as_ref().map(|it| it.summary(&signer)).transpose()?;
        let (summary_key, key_json) =
            ([Order::KEYS, self.name].concat(), Checksum::FIELD.write(&key)?);
        // A model's rank changes only once it has come or gone, in case this is killed on a folder.
        // Every node would be sent it, so it is left out if it has not changed.
        let metadata = (Section::Metadata, Metadata::KEY, Some(&*json));
        let metadata = &*Vec::from_iter((!read.contains(&metadata)).then_some(metadata));
        let has_record = writes.iter().any(|(section, ..)| *section == Section::Models);
        let mut writes = if has_record { [writes, metadata] } else { [metadata, writes] }.concat();
        writes
            .extend(summary.as_deref().map(|json| (Section::Metadata, &*summary_key, Some(json))));
        // This changes every time, so no reading that began before the last write still holds.
        writes.push((Section::Metadata, StoreKey::KEY, Some(&key_json)));
        let is_written = match is_withdrawal {
            true => self.store.write_if(&read, &writes).await?,
            false => self.store.write_leaving_room(&read, &writes).await?,
        };
        // Settings that etcd has lost must not be recorded as none.
        let writes_settings = writes.iter().any(|(section, ..)| *section == Section::Settings);
        let is_sound = writes_settings || self.settings().is_ok();
        let Some(order) = order.filter(|_| is_written && is_sound) else { return Ok(is_written) };
        CommandMemory::add(order.clone());
        if let Some(ledger) = ledger {
            let recorded = ledger.record(&key, &signer, &[order]).await;
            recorded.context("the order is in effect, but is not yet durable; run this again")?;
            // An S3 with no conditional writes may have let us replace an order that came meanwhile.
            let now = self.store.get(Section::Metadata, StoreKey::KEY).await;
            if now.is_ok_and(|it| it != Some(key_json)) {
                let _ = Reconciler::again(self.store).run().await;
            }
        }
        Ok(is_written)
    }
}

impl Model {
    /// Stores what `change` makes of the model, and returns it. `change` runs again if anyone else
    /// wrote first, and may meet its own result when a confirmation is lost.
    pub async fn update(
        store: &dyn Store,
        name: &str,
        change: impl Fn(Option<Self>) -> Result<Self>,
    ) -> Result<Self> {
        Self::transact(store, name, |transaction| change(transaction.model()?)).await
    }

    /// Like [`Self::update`], for a change that needs more of the transaction.
    pub(crate) async fn transact(
        store: &dyn Store,
        name: &str,
        change: impl Fn(&mut Transaction) -> Result<Self>,
    ) -> Result<Self> {
        loop {
            let mut transaction = Transaction::of(store, name).await?;
            let changed = change(&mut transaction)?;
            if let Some(stored) = transaction.write_model(changed).await? {
                return Ok(stored);
            }
        }
    }
}

impl Settings {
    pub async fn of(store: &dyn Store, model: &str) -> Result<Self> {
        Transaction::of(store, model).await?.settings()
    }

    /// Stores what `change` makes of them, as [`Model::update`](crate::Model::update) does.
    pub async fn update(
        store: &dyn Store,
        model: &str,
        change: impl Fn(&mut Self),
    ) -> Result<Self> {
        Self::update_if(store, model, |_, settings| {
            change(settings);
            Ok(())
        })
        .await
    }

    /// Like [`Self::update`], for a change that depends on the model's record too, and may be refused.
    pub(crate) async fn update_if(
        store: &dyn Store,
        model: &str,
        change: impl Fn(&Transaction, &mut Self) -> Result<()>,
    ) -> Result<Self> {
        loop {
            let transaction = Transaction::of(store, model).await?;
            let mut settings = transaction.settings_or_new()?;
            change(&transaction, &mut settings)?;
            if let Some(stored) = transaction.write_settings(settings).await? {
                return Ok(stored);
            }
        }
    }
}
