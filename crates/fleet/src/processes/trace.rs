//! The previous release's form of a record, of which each name has one.
//!
//! Its commands must find our processes during an upgrade, and ours must find its.

use anyhow::Result;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use serde::{Deserialize, Serialize};

use super::Record;
use super::exit::{Handles, boot, namespace};
use crate::Member;
use crate::store::{Lease, Put, Section, Store};

#[derive(Serialize, Deserialize)]
struct Trace {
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
    of: &Record,
    joined: bool,
    lease: Lease,
) -> Result<Option<Put>> {
    let key = format!("{}{MARK}", of.node.key());
    if !joined
        && let Some(json) = store.get(Section::Reports, &key).await?
        && let Ok(Trace { last_seen, .. }) = serde_json::from_str(&json)
        && !last_seen.leaving
        && last_seen.process != of.node.process
    {
        return Ok(None);
    }
    let process = Some(Identity { scope: our_scope(), pid: std::process::id().try_into()? });
    let trace = Trace { last_seen: of.node.clone(), process, nonce: of.nonce };
    Ok(Some(Put { section: Section::Reports, key, value: serde_json::to_string(&trace)?, lease }))
}

/// `None` if it is no trace, or that of a process which has a record too.
pub(super) fn as_record(json: &str) -> Option<Record> {
    let trace = serde_json::from_str::<Trace>(json).ok();
    let Trace { last_seen, process, nonce } = trace.filter(|it| it.last_seen.process.is_none())?;
    let beside = process.filter(|it| it.scope.is_some() && it.scope == our_scope());
    let pid = beside.and_then(|it| Pid::from_raw(it.pid.max(0)));
    let is_gone = pid.is_some_and(|pid| test_kill_process(pid) == Err(Errno::SRCH));
    Some(Record { handles: Handles::of_trace(is_gone), nonce, ..Record::of(last_seen) })
}

/// The id of the process whose trace this is.
pub(super) fn owner(json: &str) -> Option<String> {
    serde_json::from_str::<Trace>(json).ok()?.last_seen.process
}

fn our_scope() -> Option<String> {
    Some(format!("{} {} {}", boot()?, namespace("pid")?, namespace("time").unwrap_or_default()))
}
