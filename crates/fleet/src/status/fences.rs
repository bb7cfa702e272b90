//! The fences, as an operator sees them.

use std::collections::BTreeSet;

use anyhow::Result;
use serde::Serialize;

use crate::Report;
use crate::fences::{self, FenceList};
use crate::store::Entries;

#[derive(Debug, Serialize)]
pub struct FenceStatus {
    /// What to pass to `tailcut unfence`.
    pub name: String,
    pub whole_machine: bool,
    pub state: FenceState,
    /// The server that failed its recheck.
    pub failed: String,
    /// The running servers that it applies to.
    pub servers: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum FenceState {
    Fenced,
    Suspended,
    /// A suspension that no running frontend remembers.
    Expired,
}

impl FenceStatus {
    pub fn list(suspects: &Entries, nodes: &[Report]) -> Result<Vec<Self>> {
        let shared = fences::suspects(suspects).flat_map(|it| it.1);
        let remembered = BTreeSet::from_iter(shared.filter_map(|it| it.failed_recheck));
        let servers = nodes.iter().filter(|it| it.is_server()).map(|it| &it.member);
        let fences = FenceList::parse(suspects)?.fences.into_iter().map(|fence| Self {
            name: fence.name().to_owned(),
            whole_machine: fence.whole_machine,
            state: match (fence.suspension, fence.holds(&remembered)) {
                (false, _) => FenceState::Fenced,
                (true, true) => FenceState::Suspended,
                (true, false) => FenceState::Expired,
            },
            servers: servers
                .clone()
                .filter(|it| fence.covers(it))
                .map(|it| it.name.clone())
                .collect(),
            failed: fence.server,
        });
        Ok(fences.collect())
    }

    pub fn warning(&self) -> String {
        let Self { name, failed, .. } = self;
        let kind = if self.whole_machine { "machine" } else { "server" };
        let (state, until) = match self.state {
            FenceState::Fenced => ("is fenced", ""),
            FenceState::Suspended => (
                "is suspended",
                "; only a fifth of the fleet can be fenced, so it serves again if it and the \
                 frontends all restart",
            ),
            FenceState::Expired => (
                "may be serving wrong answers",
                "; only a fifth of the fleet can be fenced, and no running frontend keeps it out",
            ),
        };
        format!(
            "{kind} {name} {state}: {failed} still differed from its class after a fresh \
             load{until}; repair or remove it, then run `tailcut unfence {name}`"
        )
    }
}

pub fn unsettled(nodes: &[Report]) -> Option<String> {
    let dispute = nodes.iter().find_map(|node| node.findings.unsettled.as_ref())?;
    Some(format!("exact answers may be wrong from {dispute}"))
}
