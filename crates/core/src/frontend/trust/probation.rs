//! Servers that have been outvoted. No output of theirs is used until they have been borne out.
//!
//! Their own checks passed while they were wrong, so neither a pause nor a restart shows that they
//! are mended. The frontend that outvoted one keeps the input, and has every frontend shun it until
//! it gets that input right. Then each frontend has it run queries that others have answered.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::spot_checks::Witness;
use crate::frontend::servers::Servers;
use crate::point::ServerId;
use crate::{Code, Digest, Time};

/// It must be right this many times in a row, since it may be wrong only now and then.
const TRIALS: u32 = 100;
const RETRY_EVERY: Duration = Duration::from_secs(1);
/// Beyond this many the oldest evidence is dropped, as its server has most likely gone for good.
const MOST_ACCUSED: usize = 32;

/// A server, by its address, and the version that it got wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Culprit {
    pub server: ServerId,
    pub bundle: Digest,
}

/// A server, and the output that it gave.
type Testimony<C> = (Witness, <C as Code>::Output);
type Witnesses = SmallVec<[ServerId; 2]>;

struct Record<C: Code> {
    culprit: Culprit,
    evidence: Option<Evidence<C>>,
    /// Whether another frontend holds evidence against it.
    is_listed: bool,
    trials_left: u32,
}

/// The input that it got wrong, and what another server gave for it.
struct Evidence<C: Code> {
    input: C::Input,
    answer: Testimony<C>,
    /// The two that outvoted it.
    witnesses: Witnesses,
    retry_at: Time,
}

/// Oldest first.
pub struct Probation<C: Code>(Vec<Record<C>>);

impl<C: Code> Probation<C> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn has(&self, culprit: Culprit) -> bool {
        self.0.iter().any(|it| it.culprit == culprit)
    }

    pub fn shunned(&self) -> impl Iterator<Item = Culprit> {
        self.0.iter().map(|it| it.culprit)
    }

    /// Those that we hold evidence against.
    pub fn accused(&self) -> impl Iterator<Item = Culprit> {
        self.0.iter().filter(|it| it.evidence.is_some()).map(|it| it.culprit)
    }

    /// Those that are to run queries which others have answered.
    pub fn on_trial(&self) -> impl Iterator<Item = Culprit> {
        self.0.iter().filter(|it| it.evidence.is_none() && it.trials_left > 0).map(|it| it.culprit)
    }

    fn find(&mut self, culprit: Culprit) -> Option<&mut Record<C>> {
        self.0.iter_mut().find(|it| it.culprit == culprit)
    }

    pub fn accuse(
        &mut self,
        culprit: Culprit,
        input: C::Input,
        answer: Testimony<C>,
        witnesses: Witnesses,
        now: Time,
    ) {
        let is_listed = self.find(culprit).is_some_and(|it| it.is_listed);
        self.0.retain(|it| it.culprit != culprit);
        let evidence = Some(Evidence { input, answer, witnesses, retry_at: now + RETRY_EVERY });
        self.0.push(Record { culprit, evidence, is_listed, trials_left: TRIALS });
        let accused = self.0.iter_mut().rev().filter(|it| it.evidence.is_some());
        accused.skip(MOST_ACCUSED).for_each(|it| it.evidence = None);
    }

    /// Replaces those that the other frontends accuse.
    pub fn hear(&mut self, listed: Vec<Culprit>) {
        self.0.iter_mut().for_each(|it| it.is_listed &= listed.contains(&it.culprit));
        for culprit in listed {
            match self.find(culprit) {
                Some(record) => record.is_listed = true,
                None => self.0.push(Record {
                    culprit,
                    evidence: None,
                    is_listed: true,
                    trials_left: TRIALS,
                }),
            }
        }
    }

    /// The input that it got wrong and the right answer, if it is time to try that again.
    pub fn retry(&mut self, culprit: Culprit, now: Time) -> Option<(C::Input, Testimony<C>)> {
        let evidence = self.find(culprit)?.evidence.as_mut().filter(|it| now >= it.retry_at)?;
        evidence.retry_at = now + RETRY_EVERY;
        Some((evidence.input.clone(), evidence.answer.clone()))
    }

    /// The others on probation, if nobody else is left to bear it out, and those that outvoted it
    /// have gone or been outvoted in turn. Else sound processors of two kinds could all stay out.
    pub fn last_resorts(
        &self,
        culprit: Culprit,
        servers: &Servers,
    ) -> impl Iterator<Item = Culprit> {
        let bundle = culprit.bundle;
        let stands = |&server: &ServerId| {
            servers.find(server).is_some() && !self.has(Culprit { server, bundle })
        };
        let evidence =
            self.0.iter().find(|it| it.culprit == culprit).and_then(|it| it.evidence.as_ref());
        let is_stranded = servers.holding(bundle) == 0
            && evidence.is_some_and(|it| !it.witnesses.iter().any(stands));
        self.shunned().filter(move |it| is_stranded && it.bundle == bundle && *it != culprit)
    }

    pub fn was_right(&mut self, culprit: Culprit, input: &C::Input) {
        if let Some(record) = self.find(culprit) {
            record.evidence.take_if(|it| it.input == *input);
            record.trials_left = record.trials_left.saturating_sub(1);
        }
    }

    pub fn differed(&mut self, culprit: Culprit) {
        if let Some(record) = self.find(culprit) {
            record.trials_left = TRIALS;
        }
    }

    /// Ends the probation of those that nobody accuses any more, once they have passed their trials
    /// or can have none. Evidence goes with its version, when that is no longer `in_use`.
    pub fn review(&mut self, servers: &Servers, in_use: impl Fn(Digest) -> bool) {
        self.0.retain_mut(|record| {
            let culprit @ Culprit { server, bundle } = record.culprit;
            record.evidence.take_if(|_| !in_use(bundle));
            let is_alone =
                || servers.holding(bundle) == 0 && servers.ready_for_trial(culprit).is_some();
            let owes_trials =
                || record.trials_left > 0 && servers.is_linked_to(server) && !is_alone();
            record.evidence.is_some() || record.is_listed || owes_trials()
        });
    }
}
