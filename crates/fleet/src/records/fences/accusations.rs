//! The rechecks that have not ended, so that the evidence outlives their frontends and their servers.

use serde::{Deserialize, Serialize};
use tailcut_core::Digest;
use tailcut_core::frontend::{Accused, Culprit, FailedRecheck, ServerId, Verdict};
use tailcut_core::protocol::RecheckId;

use super::{MOST_REMEMBERED, machine};
use crate::records::Member;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Accusations {
    pub open: Vec<Accusation>,
    /// Frontends remember an accusation until they see it here.
    pub(super) cleared: Vec<RecheckId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Accusation {
    pub(super) id: RecheckId,
    pub(super) bundle: Digest,
    pub verdict: Verdict,
    pub server: String,
    address: String,
    /// `None` if the server had left by the time that this was written.
    pub(super) machine: Option<String>,
    /// The machine's other servers at the time. Any that came later may be the accused, renamed.
    neighbours: Vec<String>,
    /// Another machine was accused over the same input. That stands though the other's is lifted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_rival: bool,
}

impl Accusation {
    fn new(recheck: &FailedRecheck, fleet: &[Member]) -> Self {
        let FailedRecheck { id, bundle, verdict, ref server, .. } = *recheck;
        let member = fleet.iter().find(|it| *it.address == *server.address);
        let own = member.or_else(|| fleet.iter().find(|it| *it.name == *server.name)).map(machine);
        let neighbours =
            fleet.iter().filter(|it| Some(machine(it)) == own && *it.name != *server.name);
        Self {
            id,
            bundle,
            verdict,
            server: server.name.to_string(),
            address: server.address.to_string(),
            machine: own.map(str::to_owned),
            neighbours: neighbours.map(|it| it.name.clone()).collect(),
            has_rival: false,
        }
    }

    fn is_rival_of(&self, other: &Self) -> bool {
        self.id.shares_its_input_with(other.id)
            && self.bundle == other.bundle
            && self.machine != other.machine
    }

    /// A dispute between machines is about all of their servers, even those that had no part in it.
    fn covers(&self, member: &Member) -> bool {
        let is_machines = self.has_rival && matches!(self.verdict, Verdict::Disputed { .. });
        match (&self.machine, &member.machine) {
            (Some(own), _) if own == machine(member) => {
                is_machines || !self.neighbours.contains(&member.name)
            }
            (Some(_), Some(_)) => false,
            _ => member.address == self.address || member.name == self.server,
        }
    }
}

impl Accusations {
    pub(super) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(super) fn record(&mut self, recheck: &FailedRecheck, fleet: &[Member]) {
        self.add(Accusation::new(recheck, fleet));
    }

    pub(super) fn add(&mut self, new: Accusation) {
        let id = new.id;
        if let Some(known) = self.open.iter_mut().find(|it| it.id == id) {
            known.has_rival |= new.has_rival;
            if new.verdict == Verdict::Outvoted {
                known.verdict = new.verdict;
            }
        } else if !self.cleared.contains(&new.id) && self.open.len() < MOST_REMEMBERED {
            self.open.push(new);
        }
        let Some(at) = self.open.iter().position(|it| it.id == id) else { return };
        for other in 0..self.open.len() {
            if self.open[at].is_rival_of(&self.open[other]) {
                (self.open[at].has_rival, self.open[other].has_rival) = (true, true);
            }
        }
    }

    pub(super) fn clear(&mut self, id: RecheckId) {
        self.open.retain(|it| it.id != id);
        if !self.cleared.contains(&id) {
            self.cleared.push(id);
            self.cleared.drain(..self.cleared.len().saturating_sub(MOST_REMEMBERED));
        }
    }

    /// A recheck passes to a newcomer once its frontend has forgotten the accused. Another frontend
    /// may not have yet, and would count the two names as two servers.
    pub(super) fn without_predecessor(
        &self,
        recheck: &FailedRecheck,
        fleet: &[Member],
    ) -> Vec<Member> {
        let accused = self.open.iter().find(|it| it.id == recheck.id).map(|it| &it.server);
        let predecessor = accused.filter(|name| ***name != *recheck.server.name);
        fleet.iter().filter(|it| Some(&it.name) != predecessor).cloned().collect()
    }

    pub(super) fn between_machines(&self) -> Vec<RecheckId> {
        // Release 0.6 drops the mark when it writes the list.
        let has_rival =
            |own: &&Accusation| own.has_rival || self.open.iter().any(|it| it.is_rival_of(own));
        self.open.iter().filter(has_rival).map(|it| it.id).collect()
    }

    pub(super) fn apply(&self, fleet: &[Member]) -> Vec<Accused> {
        let mut accused = Vec::new();
        for it @ &Accusation { id, bundle, verdict, .. } in &self.open {
            let mut members = Vec::from_iter(fleet.iter().filter(|member| it.covers(member)));
            members.sort_by_key(|member| member.name != it.server);
            accused.extend(members.iter().map(|member| {
                let culprit = Culprit { server: ServerId::of(&member.address), bundle };
                Accused { id, culprit, verdict }
            }));
        }
        accused
    }
}
