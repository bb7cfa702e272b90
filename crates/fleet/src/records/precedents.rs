//! Where a version's [`Precedent`] is kept: in the store, which decides, and beside the version's bundle.
//!
//! The second copy is for a store that loses the first while no server that follows it is in reach.
//! Servers write it if they may, and `tailcut sync` does for those that may not.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tailcut_bundle::answers::Precedent;
use tokio::time::timeout;

use super::checksum::Checksum;
use super::contents::Contents;
use super::member::Kind;
use super::model::Version;
use super::store_key::StoreId;
use crate::bundles::{self, SmallFiles};
use crate::store::{Address, Section, Store};

const PATIENCE: Duration = Duration::from_secs(10);

/// One that is damaged counts as lost.
pub fn parse(stored: Option<&str>) -> Option<Precedent> {
    Checksum::FIELD.read(stored?)
}

/// In a secured store, servers may write only keys that start as theirs do.
pub fn key(version: &Version) -> String {
    format!("{}[precedent]{}-{}", Kind::Server.keys(), version.digest, answers_of(version))
}

fn answers_of(version: &Version) -> String {
    format!("{:.16}", version.answers.as_deref().unwrap_or("none"))
}

/// The second copy of one version's. Fleets may share a bundle, so each store has its own.
pub struct SecondCopy {
    folder: String,
    name: String,
}

impl SecondCopy {
    pub fn of(version: &Version, address: &Address, store: StoreId) -> Result<Self> {
        let location = bundles::location(version.stored_in.as_deref(), address)?;
        Ok(Self {
            folder: format!("{}/{}", location.trim_end_matches('/'), version.digest),
            name: format!("precedent-{}-{}", answers_of(version), hex::encode(store)),
        })
    }

    pub async fn read(&self) -> Result<Option<Precedent>> {
        let file = self.call("read", async |files| files.get(&self.name).await).await?;
        Ok(file.and_then(|it| parse(str::from_utf8(&it.content).ok())))
    }

    pub async fn write(&self, precedent: &Precedent) -> Result<()> {
        if self.read().await?.as_ref() == Some(precedent) {
            return Ok(());
        }
        let json = Checksum::FIELD.write(precedent)?;
        self.call("write", async |files| files.put(&self.name, json.into()).await).await
    }

    async fn call<T>(
        &self,
        verb: &str,
        call: impl AsyncFnOnce(SmallFiles) -> Result<T>,
    ) -> Result<T> {
        let ended = timeout(PATIENCE, call(SmallFiles::open(&self.folder)?)).await;
        let ended = ended.unwrap_or_else(|_| Err(anyhow!("it does not answer")));
        ended.with_context(|| format!("cannot {verb} `{}/{}`", self.folder, self.name))
    }
}

/// Gives each precedent in the store its second copy.
pub async fn copy_all(store: &dyn Store, address: &Address) -> Result<()> {
    let Contents { models, key: Some(store_key), .. } = Contents::read(store).await? else {
        return Ok(());
    };
    let mut copied = Ok(());
    for version in models.values().flat_map(|it| it.versions.values()) {
        if let Some(held) = parse(store.get(Section::Reports, &key(version)).await?.as_deref()) {
            copied =
                copied.and(SecondCopy::of(version, address, store_key.id())?.write(&held).await);
        }
    }
    copied
}
