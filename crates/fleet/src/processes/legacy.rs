//! The previous release's form of a record, of which each name has one.
//!
//! Its commands must find our processes during an upgrade, and ours must find its.

use anyhow::Result;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use serde::{Deserialize, Serialize};

use super::liveness::{Liveness, boot, namespace};
use super::record::ProcessRecord;
use crate::records::Member;
use crate::store::{Lease, Put, Section, Store};

#[derive(Serialize, Deserialize)]
struct LegacyRecord {
    last_seen: Member,
    process: Option<Identity>,
    #[serde(default)]
    nonce: u32,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Identity {
    /// The kernel's boot and the namespaces, outside of which `pid` means nothing.
    scope: Option<String>,
    pid: i32,
}

const MARK: &str = "[seen]";

pub fn is_key(key: &str) -> bool {
    key.ends_with(MARK)
}

/// A namesake's stays until we have `joined`, since that one may be cut off and serve on.
pub async fn to_put(
    store: &dyn Store,
    of: &ProcessRecord,
    joined: bool,
    lease: Lease,
) -> Result<Option<Put>> {
    let key = format!("{}{MARK}", of.node.key());
    if !joined
        && let Some(json) = store.get(Section::Reports, &key).await?
        && let Ok(LegacyRecord { last_seen, .. }) = serde_json::from_str(&json)
        && !last_seen.leaving
        && last_seen.process != of.node.process
    {
        return Ok(None);
    }
    let process = Some(Identity { scope: our_scope(), pid: std::process::id().try_into()? });
    let legacy = LegacyRecord { last_seen: of.node.clone(), process, nonce: of.nonce };
    Ok(Some(Put { section: Section::Reports, key, value: serde_json::to_string(&legacy)?, lease }))
}

/// `None` if it cannot be read, or that of a process which has a record too.
pub(super) fn as_record(json: &str) -> Option<ProcessRecord> {
    let legacy = serde_json::from_str::<LegacyRecord>(json).ok();
    let LegacyRecord { last_seen, process, nonce } =
        legacy.filter(|it| it.last_seen.process.is_none())?;
    let beside = process.filter(|it| it.scope.is_some() && it.scope == our_scope());
    let pid = beside.and_then(|it| Pid::from_raw(it.pid.max(0)));
    let is_gone = pid.is_some_and(|pid| test_kill_process(pid) == Err(Errno::SRCH));
    Some(ProcessRecord {
        handles: Liveness::of_legacy(is_gone),
        nonce,
        ..ProcessRecord::of(last_seen)
    })
}

/// The id of the process whose legacy record this is.
pub(super) fn owner(json: &str) -> Option<String> {
    serde_json::from_str::<LegacyRecord>(json).ok()?.last_seen.process
}

fn our_scope() -> Option<String> {
    Some(format!("{} {} {}", boot()?, namespace("pid")?, namespace("time").unwrap_or_default()))
}
