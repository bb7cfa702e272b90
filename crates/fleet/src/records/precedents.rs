//! Where a version's [`Precedent`] is kept: in the store, which decides, and beside the version's bundle.
//!
//! The second copy is for a store that loses the first while no server that follows it is in reach.
//! Servers write it if they may, and `tailcut sync` does for those that may not.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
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
    location: String,
    digest: String,
    name: String,
}

impl SecondCopy {
    pub fn of(version: &Version, address: &Address, store: StoreId) -> Result<Self> {
        Ok(Self {
            location: bundles::location(version.stored_in.as_deref(), address)?,
            digest: version.digest.clone(),
            name: format!("precedent-{}-{}", answers_of(version), hex::encode(store)),
        })
    }

    /// Only a place that shows the bundle can say that there is none. An empty mount point cannot.
    pub async fn read(&self) -> Result<Option<Precedent>> {
        let get = async |files: SmallFiles| {
            let file = files.get(&self.name).await?;
            let is_sure =
                file.is_some() || bundles::is_stored(&self.location, &self.digest).await?;
            ensure!(is_sure, "its bundle is not there; mount that place, or deploy it again");
            Ok(file)
        };
        let file = self.call("read", get).await?;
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
        let folder = format!("{}/{}", self.location.trim_end_matches('/'), self.digest);
        let ended = timeout(PATIENCE, call(SmallFiles::open(&folder)?)).await;
        let ended = ended.unwrap_or_else(|_| Err(anyhow!("it does not answer")));
        ended.with_context(|| format!("cannot {verb} `{folder}/{}`", self.name))
    }
}

/// What a version that is deployed again must have as its second copy, and for which store. The old
/// place `may_be_gone` if it was lost, or was moved whole.
pub async fn to_move(
    store: &dyn Store,
    address: &Address,
    old: &Version,
    may_be_gone: bool,
) -> Result<Option<(StoreId, Precedent)>> {
    let Some(id) = Contents::read(store).await?.key.map(|it| it.id()) else { return Ok(None) };
    let mut held = parse(store.get(Section::Reports, &key(old)).await?.as_deref());
    if held.is_none() {
        held = match SecondCopy::of(old, address, id)?.read().await {
            Err(_) if may_be_gone => None,
            read => {
                read.context("its scores could change; if the old place is lost, pass `--refill`")?
            }
        };
    }
    Ok(held.map(|it| (id, it)))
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
