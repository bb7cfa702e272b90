//! The store's record of the servers that still differed from the others after a fresh load.
//!
//! It is all under one durable key and is changed by compare-and-swap, so frontends that race cannot
//! fence more than a fifth of the fleet between them. It holds no input and no output.

mod accusations;
mod copy;
mod lifts;

pub use accusations::Accusation;
use accusations::Accusations;
use anyhow::{Context, Result};
pub use lifts::Lifts;
use serde::{Deserialize, Serialize};
use tailcut_core::Digest;
use tailcut_core::frontend::{FailedRecheck, FencedServer, Fences, ServerId, Verdict};
use tailcut_core::protocol::RecheckId;

use super::checksum::Checksum;
use super::member::Member;
use crate::store::{Entries, Section, Store};

/// It is among the suspects, where frontends may already write.
pub(super) const KEY: &str = "fences";
const SERVERS_PER_FENCED_ONE: usize = 5;
/// Of each kind of entry.
const MOST_REMEMBERED: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FenceList {
    pub fences: Vec<Fence>,
    /// A copy of the [`Lifts`], with any that frontends remember and etcd has lost.
    lifted: Vec<RecheckId>,
    #[serde(default, skip_serializing_if = "Accusations::is_empty")]
    pub accusations: Accusations,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fence {
    /// The server that failed.
    pub server: String,
    pub address: String,
    /// `None` if the server had left by the time that this was written.
    pub machine: Option<String>,
    /// If not, the machine had too many of the fleet's servers, and only the one is kept out.
    pub whole_machine: bool,
    /// The machine's other servers, if only the one is kept out. Fences that release 0.4 stored lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    neighbours: Option<Vec<String>>,
    /// The newcomer there that took the failed server's place, as a pod does under a new name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    heir: Option<String>,
    /// How many servers it kept out at first.
    pub servers: usize,
    /// The fleet had no room for a fence, so this holds only for the bundles that the server got wrong.
    pub suspension: bool,
    failures: Vec<Failure>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Failure {
    id: RecheckId,
    bundle: Digest,
    /// Those that were recorded later have a higher one.
    order: u64,
    /// A server of another machine contradicted it. So all of this machine is kept from the bundle,
    /// even if only the one server could be fenced.
    blames_machine: bool,
}

impl Fence {
    /// A stored fence may name its machine by the host in an address.
    fn is_machine_of(&self, member: &Member) -> bool {
        self.machine.iter().any(|it| it == machine(member) || it == host(member))
    }

    fn covers(&self, member: &Member) -> bool {
        let is_there = self.is_machine_of(member);
        let is_elsewhere = !is_there && self.machine.is_some() && member.machine.is_some();
        let is_named = member.name == self.server || member.address == self.address;
        let is_heir = self.heir.as_ref() == Some(&member.name);
        (self.whole_machine || is_heir) && is_there || is_named && !is_elsewhere
    }

    fn name_heir(&mut self, fleet: &[Member]) {
        let Some(neighbours) = &self.neighbours else { return };
        let new = fleet.iter().find(|it| self.is_machine_of(it) && !neighbours.contains(&it.name));
        if let Some(new) = new.filter(|_| !fleet.iter().any(|it| self.covers(it))) {
            self.heir = Some(new.name.clone());
        }
    }

    fn failures_against(&self, member: &Member) -> impl Iterator<Item = &Failure> {
        let (is_covered, is_there) = (self.covers(member), self.is_machine_of(member));
        self.failures.iter().filter(move |it| is_covered || is_there && it.blames_machine)
    }

    /// Whether it keeps the member from some bundle.
    pub fn applies_to(&self, member: &Member) -> bool {
        self.failures_against(member).next().is_some()
    }

    /// Whether it keeps the member from every bundle.
    fn fences(&self, member: &Member) -> bool {
        !self.suspension && self.covers(member)
    }

    fn size(&self, fleet: &[Member]) -> usize {
        self.servers.max(fleet.iter().filter(|it| self.covers(it)).count())
    }

    /// What `tailcut unfence` knows it by.
    pub fn name(&self) -> &str {
        self.machine.as_ref().filter(|_| self.whole_machine).unwrap_or(&self.server)
    }
}

fn machine(member: &Member) -> &str {
    member.machine.as_deref().unwrap_or(host(member))
}

fn host(member: &Member) -> &str {
    member.address.rsplit_once(':').map_or(&member.address, |(host, _)| host)
}

impl FenceList {
    /// `entries` are those of [`Section::Suspects`].
    pub fn parse(entries: &Entries) -> Result<Self> {
        entries.get(KEY).map_or(Some(Self::default()), |json| Checksum::FIELD.read(json)).context(
            "the store's list of fences is damaged, so a frontend that starts serves nothing \
             until a running one has written it again; if none runs, restore the key \
             `suspects/fences`, or stop the fenced servers and delete it",
        )
    }

    /// Applies `change` to the stored list, again and again until no other writer has come between.
    pub async fn update<T>(store: &dyn Store, change: impl Fn(&mut Self) -> T) -> Result<T> {
        loop {
            let entries = store.list_some(Section::Suspects, KEY, 1).await?;
            let old = Self::parse(&entries)?;
            let mut new = old.clone();
            // They are written first, so these are no older than the list.
            new.lift(&Lifts::with_claims(store, &old.lifted).await?);
            let result = change(&mut new);
            let (read, json) = (entries.get(KEY).map(String::as_str), Checksum::FIELD.write(&new)?);
            if new == old || store.swap(Section::Suspects, KEY, read, &json).await? {
                return Ok(result);
            }
        }
    }

    /// Writes this in the place of a list that is damaged.
    pub async fn mend(&self, store: &dyn Store) -> Result<()> {
        let entries = store.list_some(Section::Suspects, KEY, 1).await?;
        if Self::parse(&entries).is_err() {
            let damaged = entries.get(KEY).map(String::as_str);
            store.swap(Section::Suspects, KEY, damaged, &Checksum::FIELD.write(self)?).await?;
        }
        Ok(())
    }

    /// How many more servers may be fenced. One that is fenced and away counts, as it may come back.
    fn room(&self, fleet: &[Member], registered: usize) -> usize {
        let fenced = self.fences.iter().filter(|it| !it.suspension).map(|it| it.size(fleet));
        (registered / SERVERS_PER_FENCED_ONE).saturating_sub(fenced.sum())
    }

    /// Uses the room that has come since: the fleet may have grown, or a fence been lifted.
    fn fence_suspended(&mut self, fleet: &[Member], registered: usize) {
        let mut room = self.room(fleet, registered);
        for fence in self.fences.iter_mut().filter(|it| it.suspension) {
            if let Some(left) = room.checked_sub(fence.size(fleet)) {
                (room, fence.suspension) = (left, false);
            }
        }
    }

    pub fn name_heirs(&mut self, fleet: &[Member]) {
        self.fences.iter_mut().for_each(|it| it.name_heir(fleet));
    }

    fn failures(&self) -> impl Iterator<Item = &Failure> {
        self.fences.iter().flat_map(|fence| &fence.failures)
    }

    /// Records a recheck, and a failed one as widely as there is room for. Of the `fleet`'s servers, so
    /// many are `registered`, and the rest may be dead.
    pub fn record(&mut self, recheck: &FailedRecheck, fleet: &[Member], registered: usize) {
        self.fence_suspended(fleet, registered);
        match recheck.verdict {
            _ if self.lifted.contains(&recheck.id) => {}
            Verdict::Disputed { .. } | Verdict::Outvoted => self.accusations.record(recheck, fleet),
            Verdict::Cleared => self.accusations.clear(recheck.id),
            Verdict::Failed => {
                if self.failures().all(|it| it.id != recheck.id) {
                    self.add(recheck, fleet, registered);
                }
                self.weigh_witnesses(recheck, fleet);
            }
        }
        self.close_accusations();
    }

    /// A server's failure takes the place of all that it was accused of on that bundle.
    fn close_accusations(&mut self) {
        for Accusation { id, bundle, server, .. } in self.accusations.open.clone() {
            let own = self.fences.iter().filter(|it| it.server == server);
            if own.flat_map(|it| &it.failures).any(|it| it.bundle == bundle)
                || self.failures().any(|it| it.id == id)
            {
                self.accusations.clear(id);
            }
        }
    }

    /// Puts back what an `earlier` list had and nobody has lifted, as after a restore of the store.
    pub fn restore(&mut self, earlier: &Self) {
        let is_lifted = |id: &RecheckId| earlier.lifted.contains(id);
        let accused = Vec::from_iter(self.accusations.open.iter().map(|it| it.id));
        let ids = self.failures().map(|it| it.id).chain(accused.clone());
        self.note_lifted(Vec::from_iter(ids.filter(is_lifted)));
        for id in accused.into_iter().filter(|it| earlier.accusations.cleared.contains(it)) {
            self.accusations.clear(id);
        }
        for mut fence in earlier.fences.iter().cloned() {
            fence.failures.retain(|lost| self.failures().all(|it| it.id != lost.id));
            let is_same = |it: &Fence| (&it.server, &it.machine) == (&fence.server, &fence.machine);
            match self.fences.iter().position(is_same) {
                Some(at) => self.fences[at].failures.extend(fence.failures),
                None if self.fences.len() < MOST_REMEMBERED => self.fences.push(fence),
                None => {}
            }
        }
        earlier.accusations.open.iter().for_each(|it| self.accusations.add(it.clone()));
        self.drop_lifted();
        self.close_accusations();
    }

    fn weigh_witnesses(&mut self, failed: &FailedRecheck, fleet: &[Member]) {
        let is_witness = |it: &&Member| failed.witnesses.contains(&ServerId::of(&it.address));
        let witnesses = Vec::from_iter(fleet.iter().filter(is_witness));
        for fence in &mut self.fences {
            if let Some(at) = fence.failures.iter().position(|it| it.id == failed.id) {
                let has_outsider = witnesses.iter().any(|it| !fence.is_machine_of(it));
                fence.failures[at].blames_machine |= has_outsider;
            }
        }
    }

    fn add(&mut self, failed: &FailedRecheck, fleet: &[Member], registered: usize) {
        let order = self.failures().map(|it| it.order + 1).max().unwrap_or(0);
        let failure =
            Failure { id: failed.id, bundle: failed.bundle, order, blames_machine: false };
        let member = fleet.iter().find(|it| *it.address == *failed.server.address);
        let covers = |it: &&mut Fence| {
            member.map_or(*it.address == *failed.server.address, |m| it.covers(m))
        };
        if let Some(fence) = self.fences.iter_mut().find(covers) {
            return fence.failures.push(failure);
        }

        let mut fence = Fence {
            server: failed.server.name.to_string(),
            address: failed.server.address.to_string(),
            machine: member.map(|it| machine(it).to_owned()),
            whole_machine: member.is_some(),
            neighbours: None,
            heir: None,
            servers: 1,
            suspension: false,
            failures: vec![failure],
        };
        let room = self.room(fleet, registered);
        let fleet = &self.accusations.without_predecessor(failed, fleet);
        let on_machine = fence.size(fleet);
        fence.whole_machine &= on_machine <= room.max(1) && on_machine < fleet.len();
        let others = fleet.iter().filter(|it| fence.is_machine_of(it) && !fence.covers(it));
        fence.neighbours =
            (!fence.whole_machine).then(|| others.map(|it| it.name.clone()).collect());
        fence.servers = fence.size(fleet);
        fence.suspension = fence.servers > room;
        self.fences.push(fence);

        let mut suspensions = (0..self.fences.len()).filter(|&at| self.fences[at].suspension);
        if let Some(oldest) = suspensions.nth_back(MOST_REMEMBERED) {
            self.fences.remove(oldest);
        }
    }

    /// The rechecks that keep out the server or machine with this name.
    pub fn against(&self, name: &str) -> Vec<RecheckId> {
        let is_named = |server: &str, machine: &Option<String>| {
            server == name || machine.as_deref() == Some(name)
        };
        let fences = self.fences.iter().filter(|it| is_named(&it.server, &it.machine));
        let open = self.accusations.open.iter().filter(|it| is_named(&it.server, &it.machine));
        fences.flat_map(|it| &it.failures).map(|it| it.id).chain(open.map(|it| it.id)).collect()
    }

    /// Takes these for all that was ever lifted, whatever the list itself says.
    pub fn lift(&mut self, lifts: &Lifts) {
        self.lifted.clone_from(&lifts.rechecks);
        self.drop_lifted();
    }

    fn drop_lifted(&mut self) {
        for fence in &mut self.fences {
            fence.failures.retain(|it| !self.lifted.contains(&it.id));
        }
        self.fences.retain(|it| !it.failures.is_empty());
        self.accusations.open.retain(|it| !self.lifted.contains(&it.id));
    }

    fn note_lifted(&mut self, ids: impl IntoIterator<Item = RecheckId>) {
        self.lifted.extend(ids);
        self.lifted.drain(..self.lifted.len().saturating_sub(MOST_REMEMBERED));
    }

    /// Says which of the `fleet`'s servers are kept out.
    pub fn apply(&self, fleet: &[Member]) -> Fences {
        let mut servers = Vec::new();
        for mut fence in self.fences.iter().cloned() {
            fence.name_heir(fleet);
            for member in fleet {
                servers.extend(fence.failures_against(member).map(|failure| FencedServer {
                    id: failure.id,
                    server: ServerId::of(&member.address),
                    only: (!fence.fences(member)).then_some(failure.bundle),
                }));
            }
        }
        let recorded = self.failures().map(|it| it.id).collect();
        let (accused, cleared) = (self.accusations.apply(fleet), self.accusations.cleared.clone());
        Fences {
            servers,
            recorded,
            lifted: self.lifted.clone(),
            accused,
            between_machines: self.accusations.between_machines(),
            cleared,
            unlike: Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests;
