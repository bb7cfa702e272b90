//! The nodes that have dropped out of the store without a goodbye.
//!
//! A lease ends alike for a node that is dead and for one that is cut off and serves on. So each
//! node also leaves a trace, which outlasts its lease, and by which the others can look for it. No
//! length of silence tells the two apart, so it stays until the node is shown or said to be dead.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::process::{Process, is_on_loopback};
use crate::store::{Entries, Entry, Section, Store};
use crate::{Member, Report};

const KNOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// Each takes a descriptor, and a call that finds none would leave a dead node in doubt.
const CALLS_AT_ONCE: usize = 512;
/// etcd takes 128 steps in a transaction.
const REMOVALS_AT_ONCE: usize = 64;

/// It lies among the reports, where nodes may write, and older releases pass it over.
#[derive(Serialize, Deserialize)]
pub struct Trace {
    pub last_seen: Member,
    pub process: Option<Process>,
    /// Differs each time, so that a node which has just come back is not forgotten.
    #[serde(default)]
    pub nonce: u32,
    /// A frontend that knows of servers which leave no trace, and which may be cut off with it.
    #[serde(default)]
    pub has_older_servers: bool,
}

impl Trace {
    pub fn key_of(node: &Member) -> String {
        format!("{}[seen]", node.key())
    }
}

/// The nodes that are in the fleet now, and those that should be.
pub struct RollCall {
    pub present: Vec<Report>,
    pub absent: Vec<Member>,
    /// The traces of all but the present, as they are stored.
    traces: Entries,
    /// Of all that have a trace, by their keys.
    processes: BTreeMap<String, Process>,
    with_older_servers: BTreeSet<String>,
}

impl RollCall {
    /// Of the nodes whose keys begin with `start`. Those of older releases leave no trace, so they
    /// are missed only if they were seen `before`.
    pub async fn take(store: &dyn Store, start: &str, before: &[Report]) -> Result<Self> {
        Ok(Self::new(&store.list_some(Section::Reports, start, usize::MAX).await?, before))
    }

    fn new(entries: &Entries, before: &[Report]) -> Self {
        let reports = entries.values().filter_map(|json| serde_json::from_str(json).ok());
        let mut present = Vec::<Report>::from_iter(reports);
        let mut known = BTreeSet::from_iter(present.iter().map(|it| it.member.key()));
        present.retain(|node| !node.member.leaving);

        let (mut seen, mut traces, mut processes) = (Vec::new(), Entries::new(), BTreeMap::new());
        let mut with_older_servers = BTreeSet::new();
        for (key, json) in entries {
            let Ok(trace) = serde_json::from_str(json) else { continue };
            let Trace { last_seen, process, has_older_servers, .. } = trace;
            with_older_servers.extend(has_older_servers.then(|| last_seen.key()));
            processes.extend(process.map(|process| (last_seen.key(), process)));
            if !known.contains(&last_seen.key()) && !last_seen.leaving {
                traces.insert(key.clone(), json.clone());
                seen.push(last_seen);
            }
        }
        let seen = seen.into_iter().chain(before.iter().map(|it| it.member.clone()));
        let are_apart = |one: &Member, other: &Member| {
            let both = processes.get(&one.key()).zip(processes.get(&other.key()));
            both.is_some_and(|(one, other)| one.is_on_another_host_than(other))
        };
        let has_heir = |node: &Member| {
            let mut heirs = present.iter().filter(|it| it.member.address == node.address);
            has_own_address(node)
                && heirs
                    .any(|heir| !(is_on_loopback(&node.address) && are_apart(node, &heir.member)))
        };
        let absent = seen.filter(|it| known.insert(it.key()) && !it.leaving && !has_heir(it));
        let absent = absent.collect();
        Self { present, absent, traces, processes, with_older_servers }
    }

    /// As its [`Trace`] says.
    pub fn has_older_servers(&self, frontend: &Member) -> bool {
        self.with_older_servers.contains(&frontend.key())
    }

    /// All but those that are shown to be dead. A port that refuses is not enough, since a firewall
    /// can do that for a node that runs. But it is all that we have of one that left no trace.
    pub async fn those_that_may_run(&self, nodes: Vec<Member>) -> Vec<Member> {
        let we = &Process::ours();
        let may_run = |node: Member| async move {
            let process = self.processes.get(&node.key());
            // There is no port to ask. While its name has a lease, the trace may be a forerunner's.
            if !has_own_address(&node) && self.traces.contains_key(&Trace::key_of(&node)) {
                return !process.is_some_and(|it| it.has_ended_beside(we));
            }
            if !refuses(&node).await {
                return true;
            }
            let Some(process) = process else { return false };
            !process.has_ended(&node.address, we).await
        };
        those_that(nodes, may_run).await
    }

    /// Removes the traces of the nodes that have gone, but for those that `may_run`.
    pub async fn forget_all_but(&self, store: &dyn Store, may_run: &[Member]) -> Result<()> {
        let kept = BTreeSet::from_iter(may_run.iter().map(Trace::key_of));
        let dead = self.traces.iter().filter(|(key, _)| !kept.contains(*key));
        let dead = dead.map(|(key, json)| (Section::Reports, key.as_str(), Some(json.as_str())));
        for read in Vec::from_iter(dead).chunks(REMOVALS_AT_ONCE) {
            // Others forget the dead at the same time, and a node may have come back.
            if !remove(store, read).await? {
                for one in read.chunks(1) {
                    remove(store, one).await?;
                }
            }
        }
        Ok(())
    }
}

/// False if any of them has changed.
async fn remove(store: &dyn Store, read: &[Entry<'_>]) -> Result<bool> {
    let removals = read.iter().map(|&(section, key, _)| (section, key, None));
    store.write_if(read, &Vec::from_iter(removals)).await
}

/// The nodes that pass a `test` which calls on them.
pub async fn those_that<F: Future<Output = bool>>(
    nodes: Vec<Member>,
    test: impl Fn(Member) -> F,
) -> Vec<Member> {
    let tests = Vec::from_iter(nodes.iter().cloned().map(test));
    let passed: Vec<_> = stream::iter(tests).buffered(CALLS_AT_ONCE).collect().await;
    nodes.into_iter().zip(passed).filter_map(|(node, passed)| passed.then_some(node)).collect()
}

async fn refuses(node: &Member) -> bool {
    if !has_own_address(node) {
        return false;
    }
    let knock = timeout(KNOCK_TIMEOUT, TcpStream::connect(&node.address)).await;
    matches!(knock, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
}

/// A frontend may be known only as `0.0.0.0`, which is every machine's name for itself.
fn has_own_address(node: &Member) -> bool {
    !node.address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_unspecified())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{Address, Lease};

    #[tokio::test]
    async fn a_node_that_comes_back_keeps_its_trace_and_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let store = &*Address::Folder(dir.path().into()).open().unwrap();
        let trace = async |name: &str, nonce| {
            let last_seen = Member::server(name, name, "rack");
            let key = Trace::key_of(&last_seen);
            let trace = Trace { last_seen, process: None, nonce, has_older_servers: false };
            let json = serde_json::to_string(&trace).unwrap();
            store.put(Section::Reports, &key, &json, Lease::NONE).await.unwrap();
        };
        trace("back", 0).await;
        trace("dead", 0).await;
        let roll = RollCall::take(store, "", &[]).await.unwrap();
        trace("back", 1).await;
        roll.forget_all_but(store, &[]).await.unwrap();
        let left = RollCall::take(store, "", &[]).await.unwrap().absent;
        assert_eq!(Vec::from_iter(left.iter().map(|it| &it.name)), ["back"]);
    }
}
