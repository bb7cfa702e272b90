//! Runs an input on a second server now and then, and on a third if those two differ.
//!
//! A server checks itself against what it gave when it loaded. That cannot show it to have been wrong
//! from the start, or only on other inputs. Two that differ both reload, which costs a healthy one
//! little. Only one that two others outvote leaves service, so disputes never empty a fleet.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::probation::Culprit;
use crate::point::ServerId;
use crate::protocol::{JobId, LinkId};
use crate::{Code, Role};

const JOBS_PER_CHECK: u64 = 1000;

/// How comparisons have ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checks {
    pub agreed: u64,
    pub differed: u64,
}

/// A server that has given an output.
#[derive(Clone, Copy)]
pub struct Witness {
    pub link: LinkId,
    pub server: ServerId,
    /// See [`Update::Tolerates`](crate::protocol::Update::Tolerates).
    pub tolerance: f32,
    /// If not, the output was collected, and only a receipt says which input it was for.
    pub ran_our_job: bool,
}

/// An input, and what servers have answered to it so far.
pub struct Case<C: Code> {
    pub code: Arc<C>,
    pub role: Role,
    pub input: C::Input,
    pub answers: SmallVec<[(Witness, C::Output); 2]>,
    /// The second to be asked, if it is on [probation](super::Probation).
    pub on_trial: Option<Culprit>,
}

impl<C: Code> Case<C> {
    pub fn servers(&self) -> SmallVec<[ServerId; 2]> {
        self.answers.iter().map(|(witness, _)| witness.server).collect()
    }
}

/// With the [distance](Code::distance) between the two outputs, where they differ.
pub enum Finding {
    Agreed,
    Differed(f32),
    /// The odd one is no longer among the case's answers.
    Outvoted(Witness, f32),
}

pub struct SpotChecks<C: Code> {
    /// By the job that will give the next output.
    pending: FxHashMap<JobId, Case<C>>,
    jobs: u64,
    checks: Checks,
}

impl<C: Code> SpotChecks<C> {
    pub fn new() -> Self {
        Self { pending: FxHashMap::default(), jobs: 0, checks: Checks::default() }
    }

    pub fn checks(&self) -> Checks {
        self.checks.clone()
    }

    /// Counts a job that has given an output, and says whether to run it again.
    pub fn is_due(&mut self) -> bool {
        self.jobs += 1;
        self.jobs.is_multiple_of(JOBS_PER_CHECK)
    }

    /// `job` runs the case's input again.
    pub fn expect(&mut self, job: JobId, case: Case<C>) {
        if !case.code.is_random(case.role) {
            self.pending.insert(job, case);
        }
    }

    /// Whether this job belongs to a server's trial, and so is for no client.
    pub fn is_trial(&self, job: JobId) -> bool {
        self.pending.get(&job).is_some_and(|it| it.on_trial.is_some())
    }

    /// Takes the end of any job that gave no output.
    pub fn forget(&mut self, job: JobId) {
        self.pending.remove(&job);
    }

    /// Takes the output of any job.
    pub fn ended(
        &mut self,
        job: JobId,
        witness: Witness,
        output: &C::Output,
    ) -> Option<(Case<C>, Finding)> {
        let mut case = self.pending.remove(&job)?;
        let differs = |at: &usize| !case.code.is_same(case.role, &case.answers[*at].1, output);
        let dissent = SmallVec::<[_; 2]>::from_iter((0..case.answers.len()).filter(differs));
        let finding = match (case.answers.len(), &dissent[..]) {
            (1, []) => Finding::Agreed,
            (1, _) => Finding::Differed(case.code.distance(&case.answers[0].1, output)),
            (_, &[at]) => {
                let (odd, other) = case.answers.remove(at);
                Finding::Outvoted(odd, case.code.distance(&other, output))
            }
            _ => return None,
        };
        match finding {
            Finding::Agreed if case.on_trial.is_none() => self.checks.agreed += 1,
            Finding::Differed(_) if case.on_trial.is_none() => self.checks.differed += 1,
            _ => {}
        }
        case.answers.push((witness, output.clone()));
        Some((case, finding))
    }
}
