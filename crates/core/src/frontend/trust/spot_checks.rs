//! Runs an input on a second server now and then, and on a third if those two differ.
//!
//! A server checks itself against what it gave when it loaded. That cannot show it to have been wrong
//! from the start, or only on other inputs. Two that differ both reload, which costs a healthy one
//! little. Only one that two others outvote leaves service, so disputes never empty a fleet.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::protocol::{JobId, LinkId};
use crate::{Code, Fingerprint, Role};

const JOBS_PER_CHECK: u64 = 1000;
const VERDICTS_KEPT: usize = 16;
/// Of a server that comes back after it was outvoted, this many outputs in a row are checked.
const WATCHED_JOBS: u32 = 100;

/// How comparisons have ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checks {
    pub agreed: u64,
    pub differed: u64,
}

/// An input, and what servers have answered to it so far.
pub struct Case<C: Code> {
    pub code: Arc<C>,
    pub role: Role,
    pub input: C::Input,
    pub answers: SmallVec<[(LinkId, C::Output); 2]>,
}

impl<C: Code> Case<C> {
    pub fn links(&self) -> SmallVec<[LinkId; 2]> {
        self.answers.iter().map(|(link, _)| *link).collect()
    }
}

/// Each has the [distance](Code::distance) between the two outputs.
pub enum Finding<C: Code> {
    Differed(Case<C>, f32),
    Outvoted(Arc<C>, LinkId, f32),
}

pub struct SpotChecks<C: Code> {
    /// By the job that will give the next output.
    pending: FxHashMap<JobId, Case<C>>,
    /// One input may be a near tie, so it counts against a server once however often it is sent.
    verdicts: VecDeque<(LinkId, Fingerprint)>,
    /// Servers that were outvoted and have come back, with how many outputs are still to be checked.
    watched: FxHashMap<LinkId, u32>,
    jobs: u64,
    checks: Checks,
}

impl<C: Code> SpotChecks<C> {
    pub fn new() -> Self {
        let (pending, verdicts, watched, checks) = Default::default();
        Self { pending, verdicts, watched, jobs: 0, checks }
    }

    pub fn checks(&self) -> Checks {
        self.checks.clone()
    }

    /// Counts a job that has given an output, and says whether to run it again.
    pub fn is_due(&mut self, link: LinkId) -> bool {
        self.jobs += 1;
        let left = self.watched.get_mut(&link).filter(|left| **left > 0);
        left.map(|left| *left -= 1).is_some() || self.jobs.is_multiple_of(JOBS_PER_CHECK)
    }

    /// A server has said what it serves. Its own checks passed while it was wrong, so if it was
    /// outvoted, they do not show that it has been mended.
    pub fn announced(&mut self, link: LinkId) {
        self.watched.insert(link, WATCHED_JOBS);
        self.watched.retain(|link, _| self.verdicts.iter().any(|(odd, _)| odd == link));
    }

    /// `job` runs the case's input again.
    pub fn expect(&mut self, job: JobId, case: Case<C>) {
        if !case.code.is_random(case.role) {
            self.pending.insert(job, case);
        }
    }

    /// Takes the end of any job, with its output if it gave one.
    pub fn ended(
        &mut self,
        job: JobId,
        link: LinkId,
        output: Option<&C::Output>,
    ) -> Option<Finding<C>> {
        let (mut case, output) = (self.pending.remove(&job)?, output?);
        let differs = |(_, other): &&(_, C::Output)| !case.code.is_same(case.role, other, output);
        let dissent = SmallVec::<[_; 2]>::from_iter(case.answers.iter().filter(differs));
        let odd = match dissent[..] {
            [(link, other)] => Some((*link, case.code.distance(other, output))),
            _ => None,
        };
        drop(dissent);
        if case.answers.len() > 1 {
            return odd.and_then(|(odd, by)| self.outvote(case, odd, by));
        }
        *if odd.is_some() { &mut self.checks.differed } else { &mut self.checks.agreed } += 1;
        let (_, by) = odd?;
        case.answers.push((link, output.clone()));
        Some(Finding::Differed(case, by))
    }

    fn outvote(&mut self, case: Case<C>, odd: LinkId, by: f32) -> Option<Finding<C>> {
        let verdict = (odd, case.code.fingerprint(&case.input));
        if self.verdicts.contains(&verdict) {
            return None;
        }
        self.verdicts.truncate(VERDICTS_KEPT - 1);
        self.verdicts.push_front(verdict);
        Some(Finding::Outvoted(case.code, odd, by))
    }
}
