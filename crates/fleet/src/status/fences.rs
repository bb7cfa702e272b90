//! The fences, as an operator sees them.

use std::collections::BTreeSet;

use anyhow::Result;
use serde::Serialize;
use tailcut_core::frontend::Verdict;

use crate::records::{FenceList, Report};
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
}

impl FenceStatus {
    pub fn list(suspects: &Entries, nodes: &[Report]) -> Result<Vec<Self>> {
        let servers = nodes.iter().filter(|it| it.is_server()).map(|it| &it.member);
        let fences = FenceList::parse(suspects)?.fences.into_iter().map(|fence| Self {
            name: fence.name().to_owned(),
            whole_machine: fence.whole_machine,
            state: if fence.suspension { FenceState::Suspended } else { FenceState::Fenced },
            servers: servers
                .clone()
                .filter(|it| fence.applies_to(it))
                .map(|it| it.name.clone())
                .collect(),
            failed: fence.server,
        });
        Ok(fences.collect())
    }

    pub fn warning(&self) -> String {
        let Self { name, failed, .. } = self;
        let kind = if self.whole_machine { "machine" } else { "server" };
        let (state, scope) = match self.state {
            FenceState::Fenced => ("is fenced", ""),
            FenceState::Suspended => (
                "is suspended",
                "; only a fifth of the fleet can be fenced, so it still serves other versions",
            ),
        };
        format!(
            "{kind} {name} {state}: {failed} still differed from the others after a fresh \
             load{scope}; repair or remove it, then run `tailcut unfence {name}`"
        )
    }
}

/// A warning for each server whose recheck has not ended.
pub fn accusations(suspects: &Entries) -> BTreeSet<String> {
    let open = FenceList::parse(suspects).unwrap_or_default().accusations.open;
    let warnings = open.iter().map(|it| {
        let state = if it.verdict == Verdict::Outvoted {
            "gave a wrong output, and is kept from that version until it passes a recheck"
        } else {
            "differs from another, and either may be wrong, so two must agree on each answer"
        };
        format!(
            "server {0} {state}; if this lasts, check its machine, then run `tailcut unfence {0}`",
            it.server
        )
    });
    warnings.collect()
}

pub fn unsettled(nodes: &[Report]) -> Option<String> {
    let dispute = nodes.iter().find_map(|node| node.findings.unsettled.as_ref())?;
    Some(format!("in the last hour, outputs were wrong from some of {dispute}"))
}
