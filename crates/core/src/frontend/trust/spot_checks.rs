//! Runs an input on a second server of the same numeric class now and then.
//!
//! Known answers cannot show that a server is wrong only on other inputs. If the two outputs differ,
//! more servers of the class run the input, one at a time, until one output has a lead that the rest
//! could not close. Those that gave another are [rechecked](super::rechecks).

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::numerics::Numerics;
use crate::point::ServerId;
use crate::protocol::{Class, JobId, LinkId};
use crate::{Code, Role};

const JOBS_PER_CHECK: u64 = 1000;
/// No more servers than this run one input, however large the class.
const MOST_ASKED: usize = 9;
/// The input may have turned harmful, so a case ends once it has been on this many lost servers.
const MOST_LOST: usize = 2;

/// How comparisons have ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Checks {
    pub agreed: u64,
    pub differed: u64,
    /// Of those that differed, the ones after which a server that may be wrong stayed in service.
    pub unsettled: u64,
}

/// A server that has given an output.
#[derive(Clone, Copy)]
pub struct Witness {
    pub link: LinkId,
    pub server: ServerId,
    pub numerics: Numerics,
}

/// An input, and what servers have answered to it so far.
pub struct Case<C: Code> {
    pub code: Arc<C>,
    pub role: Role,
    pub input: C::Input,
    pub answers: Vec<(Witness, C::Output)>,
    /// With those that gave no output.
    pub asked: Vec<ServerId>,
    pub lost: usize,
}

impl<C: Code> Case<C> {
    pub fn new(code: Arc<C>, role: Role, input: C::Input, first: (Witness, C::Output)) -> Self {
        Self { code, role, input, asked: vec![first.0.server], answers: vec![first], lost: 0 }
    }

    pub fn class(&self) -> Option<Class> {
        self.answers.iter().find_map(|(witness, _)| witness.numerics.class)
    }

    /// Whether a difference proves a fault. If not, clients could choose inputs on which each sound
    /// server differs in turn.
    pub fn is_bit_exact(&self) -> bool {
        self.answers.iter().all(|it| it.0.numerics.class.is_some_and(|class| class.is_bit_exact))
    }

    pub fn may_ask_another(&self) -> bool {
        self.asked.len() < MOST_ASKED && self.lost < MOST_LOST
    }

    /// The output that most servers give, whatever those that gave none and the `unasked` would say.
    pub fn agreed(&self, unasked: usize) -> Option<&C::Output> {
        let outputs = || self.answers.iter().map(|(_, output)| output);
        let is_same = |a, b| self.code.is_same(self.role, a, b);
        let support = |output| outputs().filter(|other| is_same(output, other)).count();
        let first = outputs().max_by_key(|output| support(output))?;
        let second = outputs().filter(|other| !is_same(first, other)).map(support).max();
        let unknown = MOST_ASKED.min(self.asked.len() + unasked) - self.answers.len();
        (support(first) > second.unwrap_or(0) + unknown).then_some(first)
    }
}

pub struct SpotChecks<C: Code> {
    /// By the job that will give the next output.
    pending: FxHashMap<JobId, Case<C>>,
    jobs: u64,
    pub checks: Checks,
}

impl<C: Code> SpotChecks<C> {
    pub fn new() -> Self {
        Self { pending: FxHashMap::default(), jobs: 0, checks: Checks::default() }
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

    /// The case that waited for this job, which has ended.
    pub fn take(&mut self, job: JobId) -> Option<Case<C>> {
        self.pending.remove(&job)
    }
}
