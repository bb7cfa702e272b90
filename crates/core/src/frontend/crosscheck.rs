//! Catches a server that gives wrong outputs which look right.
//!
//! Two outputs for one input are compared whenever we have them, and now and then we ask for a
//! second on purpose. If they differ, a third server says which is the odd one, and the odd one is
//! asked again. One that contradicts itself is faulty. One that repeats itself may only have another
//! processor, so it is convicted only if its outputs are nothing like the others'.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::LinkId;
use crate::protocol::{Job, JobId};
use crate::{Code, Role, Time};

/// No client waits for a check, so it has this long.
const CHECK_TIME: Duration = Duration::from_secs(1);
/// We spend one job on checks for this many others.
const JOBS_PER_CHECK: i64 = 1000;
/// A dispute is rare and urgent, so it may borrow this many jobs from later spot checks.
const MOST_BORROWED: i64 = 8;
/// As a [distance](Code::distance): what rounding, in any order and at half precision, stays within.
const ROUNDING: f32 = 0.02;
/// What even another processor's 8-bit arithmetic seldom reaches.
const UNRELATED: f32 = 0.5;
/// By how many a server's unrelated outputs must outnumber those that are only a little off.
const UNRELATED_TO_CONVICT: i32 = 2;

/// How comparisons have ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checks {
    pub agreed: u64,
    /// The odd server repeated itself, as one with another processor would.
    pub differed: u64,
    /// No third server took a side.
    pub unsettled: u64,
    pub convicted: u64,
}

/// One input, and what servers have made of it.
pub struct Case<C: Code> {
    pub code: Arc<C>,
    pub role: Role,
    pub input: C::Input,
    outputs: SmallVec<[(LinkId, C::Output); 3]>,
}

impl<C: Code> Case<C> {
    pub fn new(
        code: &Arc<C>,
        role: Role,
        input: &C::Input,
        link: LinkId,
        output: &C::Output,
    ) -> Self {
        let outputs = [(link, output.clone())].into_iter().collect();
        Self { code: code.clone(), role, input: input.clone(), outputs }
    }

    /// Asks one more server for its output.
    pub fn job(&self, id: JobId, now: Time) -> Job<C::Input> {
        Job {
            id,
            bundle: self.code.digest(),
            role: self.role,
            input: self.input.clone(),
            sent_at: now,
            start_by: now + CHECK_TIME,
            // A spot check takes no lane that a query could want. A dispute is worth a wait.
            patience: if self.outputs.len() > 1 { CHECK_TIME } else { Duration::ZERO },
            extra: true,
            alone: false,
            heartbeat: None,
            keep: None,
        }
    }

    fn can_be_judged(&self) -> bool {
        !self.code.is_random(self.role)
    }

    pub fn witnesses(&self) -> SmallVec<[LinkId; 3]> {
        self.outputs.iter().map(|&(link, _)| link).collect()
    }
}

pub enum Step<C: Code> {
    /// Run it on this server, or else on any that is not a witness. Then [`Crosscheck::wait_for`]
    /// the job, or [`Crosscheck::give_up`].
    Ask(Case<C>, Option<LinkId>),
    Convict(LinkId, Arc<C>),
}

pub struct Crosscheck<C: Code> {
    /// By the job whose output each waits for.
    cases: FxHashMap<JobId, Case<C>>,
    /// In jobs seen. A check costs [`JOBS_PER_CHECK`].
    credit: i64,
    /// For each server that is steadily odd: its unrelated outputs, less those a little off.
    oddness: FxHashMap<LinkId, i32>,
    checks: Checks,
}

impl<C: Code> Crosscheck<C> {
    pub fn new() -> Self {
        Self {
            cases: FxHashMap::default(),
            credit: 0,
            oddness: FxHashMap::default(),
            checks: Checks::default(),
        }
    }

    pub fn checks(&self) -> Checks {
        self.checks.clone()
    }

    /// Takes a task's first output. `has_copy` says whether another server is running it too.
    pub fn first_output(
        &mut self,
        job: JobId,
        has_copy: bool,
        case: impl Fn() -> Case<C>,
    ) -> Option<Step<C>> {
        self.credit = (self.credit + 1).min(JOBS_PER_CHECK);
        let case =
            (has_copy || self.credit == JOBS_PER_CHECK).then(case).filter(Case::can_be_judged)?;
        if has_copy {
            self.cases.insert(job, case);
            return None;
        }
        self.credit -= JOBS_PER_CHECK;
        Some(Step::Ask(case, None))
    }

    /// Takes an output that no task wants.
    pub fn later_output(
        &mut self,
        job: JobId,
        link: LinkId,
        output: &C::Output,
    ) -> Option<Step<C>> {
        let mut case = self.cases.remove(&job).filter(Case::can_be_judged)?;
        let distance = |index: usize| case.code.distance(&case.outputs[index].1, output);
        let agrees = |index| distance(index) <= ROUNDING;
        let next = match case.outputs.len() {
            1 if agrees(0) => {
                self.checks.agreed += 1;
                return None;
            }
            1 => None,
            2 if agrees(0) != agrees(1) => Some(case.outputs[usize::from(agrees(0))].0),
            2 => {
                self.give_up(&case);
                return None;
            }
            _ => {
                let own = case.outputs.iter().position(|&(witness, _)| witness == link)?;
                let is_faulty = !agrees(own) || self.is_too_odd(link, distance(2));
                self.checks.convicted += u64::from(is_faulty);
                self.checks.differed += u64::from(!is_faulty);
                return is_faulty.then_some(Step::Convict(link, case.code));
            }
        };
        case.outputs.push((link, output.clone()));
        // A dispute that has begun is always seen through.
        if next.is_none() && self.credit < -MOST_BORROWED * JOBS_PER_CHECK {
            self.give_up(&case);
            return None;
        }
        self.credit -= JOBS_PER_CHECK;
        Some(Step::Ask(case, next))
    }

    fn is_too_odd(&mut self, link: LinkId, distance: f32) -> bool {
        let oddness = self.oddness.entry(link).or_default();
        *oddness =
            (*oddness + if distance < UNRELATED { -1 } else { 1 }).max(-UNRELATED_TO_CONVICT);
        *oddness >= UNRELATED_TO_CONVICT
    }

    pub fn wait_for(&mut self, job: JobId, case: Case<C>) {
        self.cases.insert(job, case);
    }

    pub fn give_up(&mut self, case: &Case<C>) {
        self.checks.unsettled += u64::from(case.outputs.len() > 1);
    }

    /// The job has ended without an output.
    pub fn job_dropped(&mut self, job: JobId) {
        if let Some(case) = self.cases.remove(&job) {
            self.give_up(&case);
        }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.oddness.remove(&link);
    }
}
