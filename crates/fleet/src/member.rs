//! What a node says about itself in the store.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::store::{Section, Store};
use crate::trial::Counts;
use crate::{Model, Settings};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Server,
    Frontend,
}

impl Kind {
    /// How the keys of such nodes start. A secured store lets each kind write only its own.
    pub(crate) fn keys(self) -> &'static str {
        match self {
            Self::Server => "server-",
            Self::Frontend => "frontend-",
        }
    }
}

/// The part that frontends watch. It changes only when the node joins or leaves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub kind: Kind,
    pub name: String,
    /// Drawn at random as its [`Node`](crate::Node) starts. The previous release has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub process: Option<String>,
    pub address: String,
    /// Empty for a frontend.
    pub rack: String,
    /// Empty if it has none.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub zone: String,
    /// What a model can be placed by, beside the name and the rack.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub labels: BTreeSet<String>,
    /// The machine that a server runs on, by which it is fenced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machine: Option<String>,
    /// A server's [numeric class](tailcut_bundle::NumericClass), in words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub class: Option<String>,
    /// Where its metrics are served.
    pub metrics: Option<String>,
    /// A node that leaves says so, because a key that merely vanishes proves little.
    pub leaving: bool,
    /// Always true. The previous release distrusts a node without it.
    #[serde(default)]
    pub leaves_trace: bool,
}

impl Member {
    pub fn server(name: &str, address: &str, rack: &str) -> Self {
        Self {
            kind: Kind::Server,
            name: name.to_owned(),
            process: None,
            address: address.to_owned(),
            rack: rack.to_owned(),
            zone: String::new(),
            labels: BTreeSet::new(),
            machine: None,
            class: None,
            metrics: None,
            leaving: false,
            leaves_trace: true,
        }
    }

    pub fn frontend(name: &str, address: &str) -> Self {
        Self { kind: Kind::Frontend, ..Self::server(name, address, "") }
    }

    pub(crate) fn is_at(&self, place: &str) -> bool {
        self.name == place || self.rack == place || self.labels.contains(place)
    }

    pub(crate) fn key(&self) -> String {
        format!("{}{}", self.kind.keys(), self.name)
    }
}

/// The part that rollouts and `status` read. Bundles go by their digests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    #[serde(flatten)]
    pub member: Member,
    /// A random number that tells this process from others of its name, once it has read the store.
    #[serde(default)]
    pub life: Option<u32>,
    /// For each model, the [`Model::epoch`] that this node is acting on.
    pub epochs: BTreeMap<String, u64>,
    /// Likewise for each [`Settings::epoch`](crate::Settings::epoch).
    pub settings: BTreeMap<String, u64>,
    /// By model.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub memories: BTreeMap<String, Memory>,
    /// The models that are placed on other servers than this one.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub elsewhere: BTreeSet<String>,
    /// The models that it has from another store than this one, as after a wipe.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub foreign: BTreeSet<String>,
    pub loaded: BTreeSet<String>,
    pub problems: BTreeMap<String, Problem>,
    #[serde(flatten)]
    pub findings: Findings,
    /// A frontend's counts, for each model that has a canary or is mirrored.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub trials: BTreeMap<String, Counts>,
    /// The models being promoted for which a frontend still has requests that it took before.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub finishing: BTreeSet<String>,
    /// It is still loading its first models, and takes no queries yet.
    #[serde(default)]
    pub joining: bool,
    /// A server that has joined, and that no frontend has got through to.
    #[serde(default)]
    pub unreached: bool,
    pub release: Release,
}

/// What `deploy` needs of a model's record, should the store lose it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Memory {
    /// As in [`Model`].
    pub rank: u64,
    /// The name of its [default version](Model::default_version).
    pub serving: String,
    /// That version's bundle.
    #[serde(default)]
    pub digest: String,
    /// Any of its settings differs from a new model's.
    #[serde(default)]
    pub has_settings: bool,
}

impl Memory {
    pub(crate) fn of(model: &Model, settings: &Settings) -> Self {
        let has_settings = settings.summary().is_some();
        let digest = model.default_version().digest.clone();
        Self { rank: model.rank, serving: model.default_name().to_owned(), digest, has_settings }
    }
}

/// What a server or a frontend has found out in the course of serving.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Findings {
    pub withdrawn: Withdrawn,
    /// How a model last went wrong, if one has since the server started.
    pub was_wrong: Option<String>,
    /// Each `MODEL/VERSION` whose agreement is below a frontend's floor, for any tenant.
    pub withheld: BTreeSet<String>,
    /// A frontend's recent dispute, after which a server that may be wrong stayed in service.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unsettled: Option<String>,
    /// A server to which no frontend is connected now.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_no_frontend: bool,
    /// A server with which no frontend has yet agreed on a version of the wire.
    #[serde(skip)]
    pub awaits_greeting: bool,
}

/// The bundles that a server has loaded and does not serve, each with the reason.
pub type Withdrawn = BTreeMap<String, String>;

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
        let (epochs, settings, elsewhere, loaded, problems, findings, trials) = Default::default();
        Self {
            member,
            life: None,
            epochs,
            settings,
            memories: BTreeMap::new(),
            elsewhere,
            foreign: BTreeSet::new(),
            loaded,
            problems,
            findings,
            trials,
            finishing: BTreeSet::new(),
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

    /// Whether it was written before the node had read the store, and so says nothing of what it has.
    pub(crate) fn is_blank(&self) -> bool {
        self.joining && self.life.is_none() && self.epochs.is_empty()
    }

    pub(crate) fn is_server(&self) -> bool {
        self.member.kind == Kind::Server
    }

    pub fn is_server_of(&self, model: &str) -> bool {
        self.is_server() && !self.elsewhere.contains(model)
    }

    /// The epoch of the model's settings that it acts on.
    pub(crate) fn settings_epoch(&self, model: &str) -> u64 {
        self.settings.get(model).copied().filter(|_| !self.foreign.contains(model)).unwrap_or(0)
    }

    pub(crate) fn has_seen(&self, model: &str, epoch: u64) -> bool {
        self.epochs.get(model).is_some_and(|&seen| seen >= epoch) && !self.foreign.contains(model)
    }
}
