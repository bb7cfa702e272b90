//! All the records, as one reading had them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::record::ProcessRecord;
use crate::records::{Bundles, CELL_KEYS, Kind, Layout, Member, Parts, Report, layout, shared};
use crate::store::{Entries, MOST_WRITES, Section, Store};

/// It is longer than a lease, so a process that is present in one round has read the one before.
pub const ROUND: Duration = Duration::from_secs(15);
/// Two processes serve together if the last rounds that they read are one apart at most. Each is
/// missed one or two rounds after that, or three if an election in etcd has extended its lease.
const ROUNDS_APART: u64 = 3;

// These lie among the frontends' reports, where frontends may write.
pub const ROUND_KEY: &str = "frontend-[round]";
const MISSED_KEY: &str = "frontend-[missed]";
const ENDED: &str = "[ended]";

/// The key by which a node of this kind says that it saw a process end.
pub fn key_of_end(witness: Kind, process: &str) -> String {
    format!("{}{ENDED}{process}", witness.keys())
}

#[derive(Clone)]
pub struct Process {
    /// Of its record.
    pub key: String,
    pub record: ProcessRecord,
    /// `None` if it is absent.
    pub report: Option<Report>,
    /// The round in which it was first missed, or else the next.
    missed_in: u64,
    /// There is proof that it has ended.
    has_ended: bool,
}

impl Process {
    pub fn is_server(&self) -> bool {
        self.record.node.kind == Kind::Server
    }

    /// Its id, if that is among the `named`.
    fn id_among(&self, named: &BTreeSet<&String>) -> Option<&String> {
        self.record.node.process.as_ref().filter(|id| named.contains(id))
    }

    fn profile(&self, named: &BTreeSet<&String>) -> Profile<'_> {
        let round = self.report.is_none().then_some(self.missed_in);
        let ProcessRecord { bundles, partners, needs_store, .. } = &self.record;
        let (is_server, id) = (self.is_server(), self.id_among(named));
        Profile { is_server, id, partners, round, bundles, needs_store: *needs_store }
    }
}

/// All that decides whom a process can serve with. Many processes share each.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Profile<'a> {
    is_server: bool,
    /// Only if some record names it.
    id: Option<&'a String>,
    partners: &'a BTreeSet<String>,
    /// `None` serves with those of any round.
    round: Option<u64>,
    bundles: &'a Option<Arc<Bundles>>,
    needs_store: bool,
}

impl Profile<'_> {
    fn may_link(&self, other: &Self) -> bool {
        let names = |one: &Self, other: &Self| other.id.is_some_and(|id| one.partners.contains(id));
        let are_named = names(self, other) || names(other, self);
        self.round.zip(other.round).is_none_or(|(ours, theirs)| {
            (are_named || ours.abs_diff(theirs) <= ROUNDS_APART)
                && !self.needs_store
                && !other.needs_store
        })
    }

    fn may_serve_with(&self, other: &Self, matters: impl Fn(&str, &str) -> bool) -> bool {
        let are_shared = |(ours, theirs): (&Bundles, &Bundles)| {
            let mut both =
                ours.iter().filter_map(|(name, own)| Some((name, own, theirs.get(name)?)));
            both.any(|(name, own, other)| own.intersection(other).any(|it| matters(name, it)))
        };
        self.is_server != other.is_server
            && self.may_link(other)
            && self.bundles.as_deref().zip(other.bundles.as_deref()).is_none_or(are_shared)
    }
}

/// Those that could serve with another of them, from a bundle whose model and digest `matters`.
pub fn with_partners<'a>(
    processes: &[&'a Process],
    matters: impl Fn(&str, &str) -> bool,
) -> Vec<&'a Process> {
    let named = BTreeSet::from_iter(processes.iter().flat_map(|it| &it.record.partners));
    let all = BTreeSet::from_iter(processes.iter().map(|it| it.profile(&named)));
    let paired = all.iter().filter(|one| all.iter().any(|it| one.may_serve_with(it, &matters)));
    let paired = BTreeSet::from_iter(paired);
    processes.iter().copied().filter(|it| paired.contains(&it.profile(&named))).collect()
}

/// Leaves out the absent frontends for which these servers are no quorum. A server with a lease needs none.
pub fn without_outvoted<'a>(processes: &[&'a Process]) -> Vec<&'a Process> {
    let named = BTreeSet::from_iter(processes.iter().flat_map(|it| &it.record.partners));
    let servers = processes.iter().filter(|it| it.is_server());
    let servers = servers.map(|it| (layout::hash(&it.record.node.name), it.profile(&named)));
    let servers = Vec::from_iter(servers);
    let is_any_enough = servers.iter().any(|(_, server)| server.round.is_none());
    let may_win = |process: &&Process| {
        let own = process.profile(&named);
        let voters = servers.iter().filter(|(_, server)| own.may_link(server)).map(|it| it.0);
        own.round.is_none() || process.record.quorum.is_none_or(|it| it.is_met_by(voters))
    };
    processes.iter().copied().filter(|it| is_any_enough || may_win(it)).collect()
}

/// For each absent record's key, its nonce and the round in which it was first missed.
type Missed = BTreeMap<String, (u32, u64)>;

/// Every process that has not said goodbye.
pub struct Processes {
    /// The one under way.
    pub round: u64,
    all: Vec<Process>,
    /// Those that have said goodbye within the last lease.
    pub left: Vec<Member>,
    entries: Entries,
    /// The keys of the shared parts that are in use.
    parts: BTreeSet<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Round {
    pub round: u64,
}

pub fn parse_or_default<T: Default + for<'a> Deserialize<'a>>(json: Option<&String>) -> T {
    json.and_then(|json| serde_json::from_str(json).ok()).unwrap_or_default()
}

pub async fn read_round(store: &dyn Store) -> Result<u64> {
    Ok(parse_or_default::<Round>(store.get(Section::Reports, ROUND_KEY).await?.as_ref()).round)
}

impl Processes {
    pub async fn read(store: &dyn Store) -> Result<Self> {
        let entries = store.list_except(Section::Reports, &[CELL_KEYS]).await?;
        Ok(spawn_blocking(|| Self::new(entries)).await?)
    }

    fn new(entries: Entries) -> Self {
        let Round { round } = parse_or_default(entries.get(ROUND_KEY));
        let missed: Missed = parse_or_default(entries.get(MISSED_KEY));
        let identity = |node: &Member| (node.key(), node.process.clone());
        let (mut parts, mut bundles) = (BTreeSet::new(), Parts::new(&entries));
        let reports =
            Report::parse_all(&entries, &mut |key| _ = parts.insert(key.clone())).into_iter();
        let mut reports = BTreeMap::from_iter(reports.map(|it| (identity(&it.member), it)));
        let addresses = reports.values().map(|it| it.member.address.clone());
        let taken = BTreeSet::from_iter(addresses.filter(|it| names_one_machine(it)));

        let mut processes = Vec::new();
        for (key, json) in entries.iter().filter(|(key, _)| key.contains("-[process]")) {
            let Ok(mut record) = serde_json::from_str::<ProcessRecord>(json) else { continue };
            if let Some(key) = record.shared.take() {
                parts.insert(key.clone());
                record.bundles = bundles.get(key);
            }
            let (node, report) = (&record.node, reports.remove(&identity(&record.node)));
            let missed = missed.get(key).filter(|(nonce, _)| *nonce == record.nonce);
            let missed_in = missed.map_or(round + 1, |&(_, round)| round);
            let was_seen_to_end = |id: &String| {
                [Kind::Frontend, Kind::Server]
                    .iter()
                    .any(|&by| entries.contains_key(&key_of_end(by, id)))
            };
            // Frontends may all advertise their load balancer, but a server's address is its own.
            let is_replaced =
                node.kind == Kind::Server && report.is_none() && taken.contains(&node.address);
            let has_ended = is_replaced
                || node.process.as_ref().is_some_and(was_seen_to_end)
                || record.handles.are_released(key);
            processes.push(Process { key: key.clone(), record, report, missed_in, has_ended });
        }
        processes.extend(reports.into_values().map(|report| Process {
            key: report.member.key(),
            record: ProcessRecord::of(report.member.clone()),
            report: Some(report),
            missed_in: round + 1,
            has_ended: false,
        }));
        let has_left = |it: &Report| it.member.leaving;
        let left = processes.extract_if(.., |it| {
            it.record.node.leaving || it.report.as_ref().is_some_and(has_left)
        });
        let left = left.map(|it| it.record.node).collect();
        processes.sort_by_cached_key(|it| it.record.node.key());
        Self { round, all: processes, left, entries, parts }
    }

    /// By then a process that has just died is absent.
    pub fn time_to_be_missed(&self) -> Duration {
        parse_or_default::<Layout>(self.entries.get(layout::KEY)).lease() + ROUND
            - layout::SHORTEST_LEASE
    }

    /// As [`Report::list`] gives them.
    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        self.all.iter().filter_map(|it| it.report.as_ref())
    }

    /// All but those that are known to have ended.
    pub fn running(&self) -> impl Iterator<Item = &Process> + Clone {
        self.all.iter().filter(|it| !it.has_ended)
    }

    pub fn ended(&self) -> impl Iterator<Item = &Process> {
        self.all.iter().filter(|it| it.has_ended)
    }

    pub fn absent(&self) -> impl Iterator<Item = &Process> + Clone {
        self.running().filter(|it| it.report.is_none())
    }

    /// The absent that could be answering by an old epoch.
    pub fn unchecked(&self) -> Vec<&Process> {
        with_partners(&without_outvoted(&Vec::from_iter(self.absent())), |_, _| true)
    }

    /// Whether a process that is present now could yet be its partner.
    fn is_recent(&self, process: &Process) -> bool {
        (self.round + 1).abs_diff(process.missed_in) <= ROUNDS_APART
    }

    /// Whether more rounds would change nothing.
    pub fn is_settled(&self) -> bool {
        !self.absent().any(|it| self.is_recent(it))
    }

    /// Notes who is missing, and begins the next round, unless somebody else has. This one must have
    /// begun at least a [`ROUND`] before these were read.
    pub async fn end_round(&self, store: &dyn Store) -> Result<()> {
        let missed = self.absent().map(|it| (it.key.clone(), (it.record.nonce, it.missed_in)));
        let missed = serde_json::to_string(&Missed::from_iter(missed))?;
        let next = serde_json::to_string(&Round { round: self.round + 1 })?;
        let read = [(Section::Reports, ROUND_KEY, self.entries.get(ROUND_KEY).map(|it| &**it))];
        let writes = [(ROUND_KEY, &*next), (MISSED_KEY, &*missed)];
        let writes = writes.map(|(key, json)| (Section::Reports, key, Some(json)));
        store.write_if(&read, &writes).await.map(drop)
    }

    /// On the operator's word that they are down.
    pub fn write_off_absent(&mut self) {
        self.all.iter_mut().for_each(|it| it.has_ended |= it.report.is_none());
    }

    /// Removes what is no longer needed among the keys that begin with `start`.
    pub async fn sweep(&self, store: &dyn Store, start: &str) -> Result<()> {
        let unneeded = self.unneeded().into_iter().filter(|(key, _)| key.starts_with(start));
        for some in Vec::from_iter(unneeded).chunks(MOST_WRITES) {
            // Others sweep at the same time, and a process may have come back.
            if !remove(store, some).await? {
                for one in some.chunks(1) {
                    remove(store, one).await?;
                }
            }
        }
        Ok(())
    }

    /// The keys of those that could be serving, or could yet find a partner, and of their voters.
    fn absent_to_keep(&self) -> BTreeSet<&String> {
        let present = self.running().filter(|it| it.report.is_some());
        let named = BTreeSet::from_iter(present.flat_map(|it| &it.record.partners));
        let mut kept = self.unchecked();
        kept.extend(self.absent().filter(|it| self.is_recent(it) || it.id_among(&named).is_some()));

        let named = BTreeSet::from_iter(self.absent().flat_map(|it| &it.record.partners));
        let frontends = kept.iter().filter(|it| it.record.quorum.is_some());
        let frontends = BTreeSet::from_iter(frontends.map(|it| it.profile(&named)));
        let servers = self.absent().filter(|it| it.is_server());
        let voters =
            servers.filter(|it| frontends.iter().any(|own| own.may_link(&it.profile(&named))));
        kept.iter().copied().chain(voters).map(|it| &it.key).collect()
    }

    /// Records come first, since the proof that a process has ended must outlast its record.
    fn unneeded(&self) -> Vec<(&String, &String)> {
        let kept = self.absent_to_keep();
        let (kept, gone): (Vec<_>, Vec<_>) =
            self.all.iter().partition(|it| it.report.is_some() || kept.contains(&it.key));

        let ids = |some: &[&Process]| {
            BTreeSet::from_iter(some.iter().filter_map(|it| it.record.node.process.clone()))
        };
        let (kept_ids, gone_ids) = (ids(&kept), ids(&gone));
        let is_left_over = |(key, _): &(&String, &String)| match key.split_once(ENDED) {
            Some((_, id)) => !kept_ids.contains(id) && !gone_ids.contains(id),
            None => key.contains(shared::MARK) && !self.parts.contains(*key),
        };
        let records = gone.iter().filter_map(|it| self.entries.get_key_value(&it.key));
        records.chain(self.entries.iter().filter(is_left_over)).collect()
    }
}

/// Removes these keys from among the reports, unless any of them has changed.
pub async fn remove(store: &dyn Store, entries: &[(&String, &String)]) -> Result<bool> {
    // A shared part never changes, and may be large.
    let read = entries.iter().filter(|(key, _)| !key.contains(shared::MARK));
    let read = read.map(|(key, json)| (Section::Reports, key.as_str(), Some(&***json)));
    let removals = entries.iter().map(|(key, _)| (Section::Reports, key.as_str(), None));
    store.write_if(&Vec::from_iter(read), &Vec::from_iter(removals)).await
}

/// Every machine has a loopback and a `0.0.0.0` of its own.
fn names_one_machine(address: &str) -> bool {
    let is_local = |it: SocketAddr| it.ip().is_loopback() || it.ip().is_unspecified();
    !address.starts_with("localhost:") && !address.parse().is_ok_and(is_local)
}

#[cfg(test)]
mod tests;
