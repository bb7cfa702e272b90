//! What the store holds of one process.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::liveness::Liveness;
use super::quorum::Quorum;
use crate::records::{Bundles, Kind, Member, Part};
use crate::store::{Section, Store};

/// It lies among the reports, under no lease.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessRecord {
    pub node: Member,
    /// All that it may be serving: it acts on no other until it has written it here. `None` is unknown.
    pub bundles: Option<Arc<Bundles>>,
    /// Only in the store: the key of the [shared part](crate::records::shared) that has those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shared: Option<String>,
    /// The processes that it serves with, though they have lost the store.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub partners: BTreeSet<String>,
    pub handles: Liveness,
    /// As in [`Host::needs_store`](crate::Host::needs_store).
    pub needs_store: bool,
    /// A frontend's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quorum: Option<Quorum>,
    /// Differs at each write, so that a process which has come back is not taken for long gone.
    pub nonce: u32,
}

impl ProcessRecord {
    pub fn of(node: Member) -> Self {
        Self { node, ..Self::default() }
    }

    pub fn to_stored(&self, compact: bool) -> Result<(String, Option<Part>)> {
        let mut own = self.clone();
        let part =
            own.bundles.take_if(|_| compact).map(|it| Part::new(own.node.kind, &it)).transpose()?;
        own.shared = part.as_ref().map(|it| it.key.clone());
        Ok((serde_json::to_string(&own)?, part))
    }

    /// Whether our kernel shows that the node's process has ended.
    pub async fn shows_end_of(node: &Member, store: &dyn Store) -> Result<bool> {
        let key = Self::key_of(node);
        let stored = store.get(Section::Reports, &key).await?;
        let record = stored.and_then(|json| serde_json::from_str::<Self>(&json).ok());
        Ok(record.is_some_and(|it| it.handles.are_released(&key)))
    }

    pub fn key_of(node: &Member) -> String {
        Self::key(node.kind, node.process.as_deref().unwrap_or_default())
    }

    pub fn key(kind: Kind, process: &str) -> String {
        format!("{}[process]{process}", kind.keys())
    }
}
