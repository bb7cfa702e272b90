//! An input that servers have differed on, and their standing vote on it.
//!
//! Each server that we are linked to has one vote, for as long as it is in the fleet, and only a
//! majority of them all changes which output is right. A verdict belongs to the input: if the server
//! that it keeps out has gone, it passes to a newcomer that gets the input wrong too. It never takes
//! all that do, since they may be sound processors of another kind.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use super::answers::FRESH_FOR;
use super::probation::{Charge, Culprit};
use super::spot_checks::{Case, Witness};
use crate::frontend::servers::Servers;
use crate::point::ServerId;
use crate::protocol::{Evidence, JobId, LinkId};
use crate::{Code, Digest, Fingerprint, Role, Time};

const RETRY_EVERY: Duration = Duration::from_secs(1);
/// The input has had answers, but may have turned harmful. After this many servers in a row have
/// been lost with it, no other is asked for so long.
pub const MISHAPS: (usize, Duration) = (3, Duration::from_secs(300));
/// We link to so many of the latest newcomers, though they be none of our subset.
const MOST_SOUGHT: usize = 16;

pub struct Verdict<C: Code> {
    pub bundle: Digest,
    pub input: C::Input,
    name: Fingerprint,
    right: C::Output,
    votes: FxHashMap<ServerId, Vote<C>>,
    /// Those that it keeps out, unless they are with the majority.
    suspects: Vec<ServerId>,
    /// Those that could be a suspect under another address, oldest first.
    newcomers: Vec<ServerId>,
    /// A server that is restarted has a new link, and votes again.
    voted_on: FxHashSet<LinkId>,
    asked: FxHashMap<LinkId, JobId>,
    mishaps: (usize, Time),
    retry_at: Time,
}

struct Vote<C: Code> {
    witness: Witness,
    output: C::Output,
    agrees: bool,
    cast_at: Time,
}

impl<C: Code> Vote<C> {
    fn is_for(&self, output: &C::Output, code: &C) -> bool {
        code.is_same(Role::Model, output, &self.output)
            || code.distance(output, &self.output) <= self.witness.tolerance
    }
}

/// A server that has just been found to be wrong, and its [distance](Code::distance) from the rest.
pub type Dissent = (Witness, f32);

impl<C: Code> Verdict<C> {
    /// The case's answers are those of the two or more that outvoted the `odd` one.
    pub fn new(case: Case<C>, odd: ServerId, now: Time) -> Self {
        let right = case.answers[1].1.clone();
        let vote = |(witness, output): (Witness, _)| {
            (witness.server, Vote { witness, output, agrees: true, cast_at: now })
        };
        Self {
            bundle: case.code.digest(),
            input: case.code.detach(&case.input),
            name: case.code.fingerprint(&case.input),
            right,
            votes: case.answers.into_iter().map(vote).collect(),
            suspects: vec![odd],
            newcomers: Vec::new(),
            voted_on: FxHashSet::default(),
            asked: FxHashMap::default(),
            mishaps: (0, now),
            retry_at: now + RETRY_EVERY,
        }
    }

    fn agrees(&self, server: ServerId) -> bool {
        self.votes.get(&server).is_some_and(|vote| vote.agrees)
    }

    fn culprit(&self, server: ServerId) -> Culprit {
        Culprit { server, bundle: self.bundle }
    }

    /// There are none while it is overturned.
    pub fn accused(&self) -> impl Iterator<Item = Culprit> {
        self.suspects.iter().filter(|&&it| !self.agrees(it)).map(|&it| self.culprit(it))
    }

    pub fn charges(&self) -> impl Iterator<Item = Charge> {
        self.accused().map(|it| (it, self.name))
    }

    pub fn is_about(&self, (culprit, name): Charge) -> bool {
        (culprit.bundle, name) == (self.bundle, self.name)
    }

    /// Whether the server is with the majority, if it has voted on this link.
    pub fn bears_out(&self, server: ServerId, link: LinkId) -> Option<bool> {
        self.voted_on.contains(&link).then(|| self.agrees(server))
    }

    /// What a server keeps when it is told.
    pub fn evidence(&self, code: &C) -> Evidence {
        Evidence { name: self.name, input: code.to_bytes(&self.input) }
    }

    /// Whether every suspect has been mended.
    pub fn is_spent(&self) -> bool {
        self.suspects.is_empty()
    }

    /// Whether it accuses only servers that are not there.
    fn is_vacant(&self, servers: &Servers) -> bool {
        self.accused().next().is_some() && !self.accused().any(|it| servers.is_present(it.server))
    }

    fn is_resting(&self, now: Time) -> bool {
        self.mishaps.0 >= MISHAPS.0 && now < self.mishaps.1 + MISHAPS.1
    }

    fn yet_to_vote(&self, servers: &Servers) -> impl Iterator<Item = Witness> {
        servers.offering(self.bundle).filter(|it| !self.voted_on.contains(&it.link))
    }

    /// The links that get no queries until they have voted, as each could be to the missing suspect.
    pub fn held(&self, servers: &Servers, now: Time) -> impl Iterator<Item = (LinkId, Digest)> {
        let holds = self.is_vacant(servers) && !self.is_resting(now);
        let may_inherit =
            move |it: &Witness| self.newcomers.contains(&it.server) || self.agrees(it.server);
        let links = holds.then(|| self.yet_to_vote(servers).filter(may_inherit));
        links.into_iter().flatten().map(|it| (it.link, self.bundle))
    }

    /// The servers that we need a link to. The other frontends cannot try them on this input.
    pub fn sought(&self, servers: &Servers) -> impl Iterator<Item = ServerId> {
        let unknown = self.newcomers.iter().rev().filter(|it| !self.votes.contains_key(it));
        let unknown = unknown.take(if self.is_vacant(servers) { MOST_SOUGHT } else { 0 });
        self.accused().map(|it| it.server).chain(unknown.copied())
    }

    /// The links that are to run the input now. That is each new one, and every second the accused
    /// and one other, since a witness may have been wrong for a while only.
    pub fn due(&mut self, servers: &Servers, now: Time) -> Vec<LinkId> {
        let mut due = Vec::new();
        if now >= self.retry_at {
            due.extend(self.accused().filter_map(|it| servers.ready_for_trial(it)));
        }
        if !due.is_empty() {
            self.retry_at = now + RETRY_EVERY;
        }
        if !self.is_resting(now) {
            let others = servers.offering(self.bundle).filter(|it| !due.contains(&it.link));
            let stalest = others.min_by_key(|it| self.votes.get(&it.server).map(|it| it.cast_at));
            due.extend(stalest.filter(|_| !due.is_empty()).map(|it| it.link));
            let new = self.yet_to_vote(servers).map(|it| it.link);
            due.extend(new.filter(|link| !self.asked.contains_key(link)).take(self.room(now)));
        }
        due.sort_unstable();
        due.dedup();
        due.retain(|link| !self.asked.contains_key(link));
        due
    }

    /// How many more may be sent it, since like any input it is trusted only just after an answer.
    fn room(&self, now: Time) -> usize {
        let is_fresh = self.votes.values().any(|vote| now - vote.cast_at < FRESH_FOR);
        if is_fresh && self.mishaps.0 == 0 {
            return usize::MAX;
        }
        MISHAPS.0.saturating_sub(self.mishaps.0).max(1).saturating_sub(self.asked.len())
    }

    pub fn expect(&mut self, link: LinkId, job: JobId) {
        self.asked.insert(link, job);
    }

    pub fn awaits(&self, link: LinkId, job: JobId) -> bool {
        self.asked.get(&link) == Some(&job)
    }

    /// The job that it awaited there has ended with no output.
    pub fn forget(&mut self, link: LinkId, is_lost: bool, now: Time) {
        self.asked.remove(&link);
        if is_lost {
            self.mishaps = (self.mishaps.0 + 1, now);
        }
    }

    /// Takes the output that it awaited, and says if that shows a suspect to be wrong still.
    pub fn count(
        &mut self,
        code: &C,
        witness: Witness,
        output: C::Output,
        now: Time,
    ) -> Option<Dissent> {
        let Witness { server, link, .. } = witness;
        self.asked.remove(&link);
        self.voted_on.insert(link);
        self.mishaps.0 = 0;
        let mut vote = Vote { witness, output, agrees: false, cast_at: now };
        vote.agrees = vote.is_for(&self.right, code);
        match (self.agrees(server), vote.agrees) {
            (false, true) => self.suspects.retain(|&it| it != server),
            (true, false) if !self.newcomers.contains(&server) => self.newcomers.push(server),
            _ => {}
        }
        self.votes.insert(server, vote);
        self.suspects.contains(&server).then(|| self.dissent(code, server))?
    }

    fn dissent(&self, code: &C, server: ServerId) -> Option<Dissent> {
        let vote = self.votes.get(&server).filter(|vote| !vote.agrees)?;
        Some((vote.witness, code.distance(&self.right, &vote.output)))
    }

    /// The fleet has these `new` members.
    pub fn follow(&mut self, new: &[ServerId], servers: &Servers) {
        self.newcomers.retain(|&it| servers.is_listed(it));
        self.newcomers.extend(new);
        self.votes.retain(|it, _| servers.is_listed(*it) || self.suspects.contains(it));
    }

    /// The votes that count.
    fn ballot(&self, servers: &Servers) -> impl Iterator<Item = &Vote<C>> {
        self.votes.values().filter(|vote| servers.is_listed(vote.witness.server))
    }

    /// An output other than the right one that at least so many servers give.
    fn rival(&self, least: usize, code: &C, servers: &Servers) -> Option<&C::Output> {
        let others = Vec::from_iter(self.ballot(servers).filter(|vote| !vote.agrees));
        let backers = |it| others.iter().filter(|vote| vote.is_for(it, code)).count();
        let rivals = others.iter().map(|vote| &vote.output);
        rivals.take((others.len() + 1).saturating_sub(least)).find(|&it| backers(it) >= least)
    }

    /// Goes with the majority. If its suspects have gone, it passes to one newcomer that differs and
    /// is not `accused` already, and returns that.
    pub fn review(&mut self, code: &C, servers: &Servers, accused: &[Culprit]) -> Option<Dissent> {
        self.voted_on.retain(|&link| servers.info(link).is_some());
        let unheard = self.yet_to_vote(servers).filter(|it| !self.votes.contains_key(&it.server));
        let majority = (self.ballot(servers).count() + unheard.count()) / 2 + 1;
        if let Some(rival) = self.rival(majority.max(2), code, servers) {
            self.right = rival.clone();
            self.votes.values_mut().for_each(|vote| vote.agrees = vote.is_for(&self.right, code));
        }
        if !self.is_vacant(servers) {
            return None;
        }
        let is_free = |&&it: &&ServerId| !accused.contains(&self.culprit(it));
        let heirs = self.newcomers.iter().rev().filter(is_free);
        let mut heirs = heirs.filter(|&&it| servers.is_present(it));
        let heir = heirs.find_map(|&it| self.dissent(code, it))?;
        self.suspects.retain(|&it| servers.is_listed(it));
        self.suspects.push(heir.0.server);
        Some(heir)
    }

    /// Whether it must give way, as two servers contradict it and all that bear it out are `accused`
    /// in their turn. Else frontends that have each outvoted another kind of processor would leave no
    /// server. So that they do not all give way, the side with the first address wins.
    pub fn is_stranded(&self, code: &C, servers: &Servers, accused: &[Culprit]) -> bool {
        let is_stuck = servers.holding(self.bundle) == 0
            && self.yet_to_vote(servers).next().is_none()
            && self
                .ballot(servers)
                .filter(|vote| vote.agrees)
                .all(|vote| accused.contains(&self.culprit(vote.witness.server)));
        let Some(rival) = is_stuck.then(|| self.rival(2, code, servers)).flatten() else {
            return false;
        };
        let sides = self.ballot(servers).filter(|vote| vote.agrees || vote.is_for(rival, code));
        sides.min_by_key(|vote| vote.witness.server.point().0).is_some_and(|vote| !vote.agrees)
    }
}
