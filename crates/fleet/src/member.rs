//! What a node says about itself in the store.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::store::{Section, Store};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Server,
    Frontend,
}

/// The part that frontends watch. It changes only when the node joins or leaves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub kind: Kind,
    pub name: String,
    pub address: String,
    /// Empty for a frontend.
    pub rack: String,
    /// Where its metrics are served.
    pub metrics: Option<String>,
    /// A node that leaves says so, because a key that merely vanishes proves little.
    pub leaving: bool,
}

impl Member {
    pub fn server(name: &str, address: &str, rack: &str) -> Self {
        Self {
            kind: Kind::Server,
            name: name.to_owned(),
            address: address.to_owned(),
            rack: rack.to_owned(),
            metrics: None,
            leaving: false,
        }
    }

    pub fn frontend(name: &str, address: &str) -> Self {
        Self { kind: Kind::Frontend, ..Self::server(name, address, "") }
    }

    pub(crate) fn key(&self) -> String {
        match self.kind {
            Kind::Server => format!("server-{}", self.name),
            Kind::Frontend => format!("frontend-{}", self.name),
        }
    }
}

/// The part that rollouts and `status` read. Bundles go by their digests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    #[serde(flatten)]
    pub member: Member,
    /// For each model, the [`Model::epoch`](crate::Model::epoch) that this node is acting on.
    pub epochs: BTreeMap<String, u64>,
    pub loaded: BTreeSet<String>,
    pub problems: BTreeMap<String, Problem>,
    /// It is still loading its first models, and takes no queries yet.
    #[serde(default)]
    pub joining: bool,
    /// A server that has joined, and that no frontend has got through to.
    #[serde(default)]
    pub unreached: bool,
    #[serde(default)]
    pub release: Release,
}

/// Which tailcut a node runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    pub name: String,
    /// The newest format of bundle that it loads.
    pub bundle_format: u32,
}

impl Release {
    fn ours() -> Self {
        let name = env!("CARGO_PKG_VERSION").to_owned();
        Self { name, bundle_format: tailcut_bundle::manifest::FORMAT }
    }
}

/// The one release that does not name itself.
impl Default for Release {
    fn default() -> Self {
        Self { name: "0.1.0".to_owned(), bundle_format: 1 }
    }
}

/// Why a node has not loaded a bundle. It keeps trying either way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Problem {
    pub reason: String,
    /// The bundle itself is at fault, not the network or this node's disk.
    pub fatal: bool,
}

impl Report {
    /// Of a node that has only just started.
    pub fn new(member: Member) -> Self {
        let (epochs, loaded, problems) = Default::default();
        Self {
            member,
            epochs,
            loaded,
            problems,
            joining: true,
            unreached: false,
            release: Release::ours(),
        }
    }

    /// The reports of the nodes that are in the fleet now.
    pub async fn list(store: &dyn Store) -> Result<Vec<Self>> {
        let entries = store.list(Section::Reports).await?;
        let reports = entries.values().filter_map(|json| serde_json::from_str::<Self>(json).ok());
        Ok(reports.filter(|report| !report.member.leaving).collect())
    }

    pub(crate) fn has_seen(&self, model: &str, epoch: u64) -> bool {
        self.epochs.get(model).is_some_and(|&seen| seen >= epoch)
    }
}
