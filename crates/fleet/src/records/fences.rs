//! The store's record of the servers that still differed from their class after a fresh load.
//!
//! It is all under one durable key and is changed by compare-and-swap, so frontends that race cannot
//! fence more than a fifth of the fleet between them. It holds no input and no output.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tailcut_core::Digest;
use tailcut_core::frontend::{FailedRecheck, FencedServer, Fences, ServerId};
use tailcut_core::protocol::RecheckId;

use super::checksum::Checksum;
use super::member::Member;
use crate::store::{Entries, Section, Store};

/// It is among the suspects, where frontends may already write.
const KEY: &str = "fences";
const SERVERS_PER_FENCED_ONE: usize = 5;
/// Of lifted rechecks, and of suspensions. Beyond this the oldest is forgotten.
const MOST_REMEMBERED: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FenceList {
    pub fences: Vec<Fence>,
    /// Frontends and servers remember a failure until they see it here.
    lifted: Vec<RecheckId>,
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
    /// The previous release names no machine, so the host in an address stands for one too.
    fn is_machine_of(&self, member: &Member) -> bool {
        self.machine.iter().any(|it| it == machine(member) || it == host(member))
    }

    fn covers(&self, member: &Member) -> bool {
        let is_there = self.is_machine_of(member);
        let is_elsewhere = !is_there && self.machine.is_some() && member.machine.is_some();
        let is_named = member.name == self.server || member.address == self.address;
        self.whole_machine && is_there || is_named && !is_elsewhere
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
            "the store's list of fences is damaged, so a frontend that starts serves nothing; \
             restore the key `suspects/fences`, or stop the fenced servers and delete it, and \
             running frontends will write again what they remember",
        )
    }

    /// Applies `change` to the stored list, again and again until no other writer has come between.
    pub async fn update<T>(store: &dyn Store, change: impl Fn(&mut Self) -> T) -> Result<T> {
        loop {
            let entries = store.list_some(Section::Suspects, KEY, 1).await?;
            let old = Self::parse(&entries)?;
            let mut new = old.clone();
            let result = change(&mut new);
            let (read, json) = (entries.get(KEY).map(String::as_str), Checksum::FIELD.write(&new)?);
            if new == old || store.swap(Section::Suspects, KEY, read, &json).await? {
                return Ok(result);
            }
        }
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

    fn failures(&self) -> impl Iterator<Item = &Failure> {
        self.fences.iter().flat_map(|fence| &fence.failures)
    }

    /// Records a failure as widely as there is room for. Of the `fleet`'s servers, so many are
    /// `registered`, and the rest may be dead.
    pub fn record(&mut self, failed: &FailedRecheck, fleet: &[Member], registered: usize) {
        self.fence_suspended(fleet, registered);
        if !self.lifted.contains(&failed.id) && self.failures().all(|it| it.id != failed.id) {
            self.add(failed, fleet, registered);
        }
        self.weigh_witnesses(failed, fleet);
    }

    /// Servers can contradict each other at the same moment. So a failure is lifted if all of its
    /// witnesses were out before it, and the last one to be recorded always leaves its bundle a server.
    fn weigh_witnesses(&mut self, failed: &FailedRecheck, fleet: &[Member]) {
        let Some(&Failure { order, .. }) = self.failures().find(|it| it.id == failed.id) else {
            return;
        };
        let is_witness = |it: &&Member| failed.witnesses.contains(&ServerId::of(&it.address));
        let was_out = |member: &&Member| {
            self.fences.iter().any(|fence| {
                let mut earlier = fence.failures_against(member).filter(|it| it.order < order);
                earlier.any(|it| it.bundle == failed.bundle || fence.fences(member))
            })
        };
        let (out, witnesses): (Vec<_>, Vec<_>) = fleet.iter().filter(is_witness).partition(was_out);
        if !out.is_empty() && out.len() >= failed.witnesses.len() {
            self.fences.iter_mut().for_each(|it| it.failures.retain(|it| it.id != failed.id));
            self.fences.retain(|it| !it.failures.is_empty());
            return self.note_lifted([failed.id]);
        }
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
            servers: 1,
            suspension: false,
            failures: vec![failure],
        };
        let (room, on_machine) = (self.room(fleet, registered), fence.size(fleet));
        fence.whole_machine &= on_machine <= room.max(1) && on_machine < fleet.len();
        fence.servers = fence.size(fleet);
        fence.suspension = fence.servers > room;
        self.fences.push(fence);

        let mut suspensions = (0..self.fences.len()).filter(|&at| self.fences[at].suspension);
        if let Some(oldest) = suspensions.nth_back(MOST_REMEMBERED) {
            self.fences.remove(oldest);
        }
    }

    /// Removes and returns the fences of the server or machine with this name.
    pub fn lift(&mut self, name: &str) -> Vec<Fence> {
        let is_named = |it: &mut Fence| it.server == name || it.machine.as_deref() == Some(name);
        let lifted = Vec::from_iter(self.fences.extract_if(.., is_named));
        self.note_lifted(lifted.iter().flat_map(|fence| &fence.failures).map(|it| it.id));
        lifted
    }

    fn note_lifted(&mut self, ids: impl IntoIterator<Item = RecheckId>) {
        self.lifted.extend(ids);
        self.lifted.drain(..self.lifted.len().saturating_sub(MOST_REMEMBERED));
    }

    /// Says which of the `fleet`'s servers are kept out.
    pub fn apply(&self, fleet: &[Member]) -> Fences {
        let mut servers = Vec::new();
        for fence in &self.fences {
            for member in fleet {
                servers.extend(fence.failures_against(member).map(|failure| FencedServer {
                    id: failure.id,
                    server: ServerId::of(&member.address),
                    only: (!fence.fences(member)).then_some(failure.bundle),
                }));
            }
        }
        let recorded = self.failures().map(|it| it.id).collect();
        Fences { servers, recorded, lifted: self.lifted.clone() }
    }
}

#[cfg(test)]
mod tests;
