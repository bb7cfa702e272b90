//! The fences that an operator has lifted. Any frontend can write the list of fences, so these lie where
//! only an administrator can.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tailcut_core::protocol::RecheckId;

use super::MOST_REMEMBERED;
use crate::records::checksum::Checksum;
use crate::store::{Section, Store};

/// Frontends and servers remember a failure until they see it here.
#[derive(Default, Serialize, Deserialize)]
pub struct Lifts {
    pub(super) rechecks: Vec<RecheckId>,
}

impl Lifts {
    /// In [`Section::Metadata`].
    pub const KEY: &str = "lifts";

    /// A damaged value lifts nothing.
    pub fn parse(json: Option<&String>) -> Self {
        json.and_then(|json| Checksum::FIELD.read(json)).unwrap_or_default()
    }

    pub async fn read(store: &dyn Store) -> Result<Self> {
        Ok(Self::parse(store.get(Section::Metadata, Self::KEY).await?.as_ref()))
    }

    /// With those that etcd is `claimed` to have lost. They count if we may record them, as we may
    /// wherever a frontend has an administrator's rights anyway.
    pub async fn with_claims(store: &dyn Store, claimed: &[RecheckId]) -> Result<Self> {
        let lifts = Self::read(store).await?;
        let new = Vec::from_iter(claimed.iter().copied().filter(|it| !lifts.rechecks.contains(it)));
        match new.is_empty() || Self::add(store, &new).await.is_err() {
            true => Ok(lifts),
            false => Self::read(store).await,
        }
    }

    pub async fn add(store: &dyn Store, ids: &[RecheckId]) -> Result<()> {
        loop {
            let read = store.get(Section::Metadata, Self::KEY).await?;
            let mut rechecks = [&Self::parse(read.as_ref()).rechecks, ids].concat();
            rechecks.drain(..rechecks.len().saturating_sub(MOST_REMEMBERED));
            let json = Checksum::FIELD.write(&Self { rechecks })?;
            if store.swap(Section::Metadata, Self::KEY, read.as_deref(), &json).await? {
                return Ok(());
            }
        }
    }
}
