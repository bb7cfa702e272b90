//! Who a node is, and where.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    #[default]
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

/// Frontends watch these. One changes only when the node joins or leaves.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub kind: Kind,
    pub name: String,
    /// Drawn at random as its [`Node`](crate::Node) starts.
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
    /// A server's processor, libraries, threads and any tolerance, in words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub class: Option<String>,
    /// It passes [failed inputs](tailcut_core::rumours) on along its links, as release 0.6 does not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub gossips: bool,
    /// A frontend's, for a model that has none of its own. Release 0.6 does not say it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline_us: Option<u64>,
    /// Where its metrics are served.
    pub metrics: Option<String>,
    /// A node that leaves says so, because a key that merely vanishes proves little.
    pub leaving: bool,
}

impl Member {
    pub fn server(name: &str, address: &str, rack: &str) -> Self {
        let [name, address, rack] = [name, address, rack].map(str::to_owned);
        Self { name, address, rack, ..Self::default() }
    }

    pub fn frontend(name: &str, address: &str) -> Self {
        Self { kind: Kind::Frontend, ..Self::server(name, address, "") }
    }

    /// That of a server which must give each version's known answers, and is allowed no other.
    pub(crate) fn platform(&self) -> Option<&str> {
        self.class.as_deref().filter(|it| !it.contains("; tolerance "))
    }

    pub(crate) fn parse(json: &str) -> Option<Self> {
        serde_json::from_str(json).ok()
    }

    /// Whether this is a member that has not said goodbye.
    pub(crate) fn stays(json: &str) -> bool {
        Self::parse(json).is_some_and(|it| !it.leaving)
    }

    pub(crate) fn is_at(&self, place: &str) -> bool {
        self.name == place || self.rack == place || self.labels.contains(place)
    }

    pub(crate) fn key(&self) -> String {
        format!("{}{}", self.kind.keys(), self.name)
    }
}
