//! Servers that have been outvoted. No output of theirs is used until they have been borne out.
//!
//! Their own checks passed while they were wrong, so neither a pause nor a restart shows that they
//! are mended. The frontend that outvoted one keeps the [verdict](super::verdict), and has every
//! frontend shun it for as long as that stands. Then each has it run queries that others have
//! answered. The server keeps the input too, and says that it was outvoted until it is acquitted on that.
//! So it stays out whatever the store does, and can [appeal](super::appeal) if that frontend is lost.

use serde::{Deserialize, Serialize};

use super::appeal::Court;
use super::newcomers::Newcomers;
use super::verdict::Verdict;
use crate::frontend::servers::Servers;
use crate::point::ServerId;
use crate::protocol::{JobId, LinkId};
use crate::{Code, Digest, Fingerprint, Time};

/// It must be right this many times in a row, since it may be wrong only now and then.
const TRIALS: u32 = 100;
/// Beyond this many, one that is overturned is dropped, or else the oldest.
const MOST_VERDICTS: usize = 32;

/// A server, by its address, and the version that it got wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Culprit {
    pub server: ServerId,
    pub bundle: Digest,
}

/// With the input that it got wrong.
pub type Charge = (Culprit, Fingerprint);

struct Record {
    culprit: Culprit,
    /// Whether another frontend has a verdict against it.
    is_listed: bool,
    trials_left: u32,
}

pub struct Probation<C: Code> {
    /// Oldest first.
    pub verdicts: Vec<Verdict<C>>,
    /// Those that a verdict may have let go, and that have yet to be told so.
    pub acquitted: Vec<Charge>,
    /// Those that have been told on this link, and have yet to show that they heard.
    pub told: Vec<(Charge, LinkId)>,
    pub court: Court<C>,
    pub newcomers: Newcomers,
    records: Vec<Record>,
}

impl<C: Code> Probation<C> {
    pub fn new() -> Self {
        Self {
            verdicts: Vec::new(),
            acquitted: Vec::new(),
            told: Vec::new(),
            court: Court::new(),
            newcomers: Newcomers::default(),
            records: Vec::new(),
        }
    }

    pub fn has(&self, culprit: Culprit) -> bool {
        self.shunned().any(|it| it == culprit)
    }

    pub fn shunned(&self) -> impl Iterator<Item = Culprit> {
        self.records.iter().map(|it| it.culprit)
    }

    /// Those that our own verdicts are against.
    pub fn accused(&self) -> impl Iterator<Item = Culprit> {
        self.verdicts.iter().flat_map(Verdict::accused)
    }

    /// The same for every frontend's.
    pub fn accused_anywhere(&self) -> impl Iterator<Item = Culprit> {
        self.records.iter().filter(|it| it.is_listed).map(|it| it.culprit).chain(self.accused())
    }

    /// The links that get no queries until they have been tried, by us or by another frontend.
    pub fn held(&mut self, servers: &Servers, now: Time) -> Vec<(LinkId, Digest)> {
        let listed = self.records.iter().filter(|it| it.is_listed).map(|it| it.culprit);
        let missing = listed.filter(|it| !servers.is_present(it.server)).map(|it| it.bundle);
        let mut held = self.newcomers.held(&Vec::from_iter(missing), servers, now);
        held.extend(self.verdicts.iter().flat_map(|it| it.held(servers, now)));
        held
    }

    /// Those that are to run queries which others have answered.
    pub fn on_trial(&self) -> impl Iterator<Item = Culprit> {
        let owing = self.records.iter().filter(|it| it.trials_left > 0).map(|it| it.culprit);
        owing.filter(|&culprit| !self.accused().any(|it| it == culprit))
    }

    /// Whether a server may yet have to be told that this verdict has let it go.
    pub fn owes_word_of(&self, verdict: &Verdict<C>) -> bool {
        self.told.iter().map(|it| &it.0).chain(&self.acquitted).any(|&it| verdict.is_about(it))
    }

    /// The verdict that waits for this job's output.
    pub fn awaiting(&mut self, link: LinkId, job: JobId) -> Option<&mut Verdict<C>> {
        self.verdicts.iter_mut().find(|it| it.awaits(link, job))
    }

    fn record(&mut self, culprit: Culprit) -> &mut Record {
        let place = self.records.iter().position(|it| it.culprit == culprit).unwrap_or_else(|| {
            self.records.push(Record { culprit, is_listed: false, trials_left: TRIALS });
            self.records.len() - 1
        });
        &mut self.records[place]
    }

    pub fn add(&mut self, verdict: Verdict<C>) {
        if self.verdicts.len() == MOST_VERDICTS {
            let overturned = self.verdicts.iter().position(|it| it.accused().next().is_none());
            let dropped = self.verdicts.remove(overturned.unwrap_or(0));
            self.acquitted.retain(|&it| !dropped.is_about(it));
            self.told.retain(|it| !dropped.is_about(it.0));
        }
        verdict.accused().for_each(|it| self.begin_trials(it));
        self.verdicts.push(verdict);
    }

    /// Replaces those that the other frontends accuse.
    pub fn hear(&mut self, listed: Vec<Culprit>) {
        self.records.iter_mut().for_each(|it| it.is_listed = false);
        listed.into_iter().for_each(|culprit| self.record(culprit).is_listed = true);
    }

    pub fn begin_trials(&mut self, culprit: Culprit) {
        self.record(culprit).trials_left = TRIALS;
    }

    pub fn was_right(&mut self, culprit: Culprit) {
        if let Some(record) = self.records.iter_mut().find(|it| it.culprit == culprit) {
            record.trials_left = record.trials_left.saturating_sub(1);
        }
    }

    /// Ends the probation of those that nobody accuses any more, once they have passed their trials
    /// or can have none.
    pub fn review(&mut self, servers: &Servers) {
        let accused = Vec::from_iter(self.accused());
        accused.iter().for_each(|&it| self.begin_trials(it));
        let confessors = Vec::from_iter(servers.confessors());
        confessors.iter().for_each(|&it| _ = self.record(it));
        self.records.retain(|record| {
            let culprit @ Culprit { server, bundle } = record.culprit;
            let is_alone = || {
                servers.holding(bundle) == 0
                    && !servers.expects_more()
                    && servers.ready_for_trial(culprit).is_some()
            };
            let owes_trials =
                || record.trials_left > 0 && servers.is_linked_to(server) && !is_alone();
            accused.contains(&culprit)
                || confessors.contains(&culprit)
                || record.is_listed
                || owes_trials()
        });
    }
}
