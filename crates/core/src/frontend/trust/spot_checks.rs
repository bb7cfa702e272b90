//! Runs an input on a second server now and then.
//!
//! A server checks itself against what it gave when it loaded. That cannot show it to have been wrong
//! from the start, or only on other inputs. We do not find out which of two that differ is wrong:
//! both reload, which costs a healthy one little.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::protocol::{JobId, LinkId};
use crate::{Code, Role};

const JOBS_PER_CHECK: u64 = 1000;
/// As a [distance](Code::distance): what rounding, in any order and at half precision, stays within.
const ROUNDING: f32 = 0.02;

/// How comparisons have ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checks {
    pub agreed: u64,
    pub differed: u64,
}

/// Two servers that gave different outputs for one input.
pub struct Doubt<C> {
    pub code: Arc<C>,
    pub links: [LinkId; 2],
}

pub struct SpotChecks<C: Code> {
    /// First outputs, by the job that will give the second.
    pending: FxHashMap<JobId, (Arc<C>, LinkId, C::Output)>,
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

    /// `job` runs again what `link` has answered with `output`.
    pub fn expect(&mut self, job: JobId, code: &Arc<C>, role: Role, first: (LinkId, C::Output)) {
        if !code.is_random(role) {
            self.pending.insert(job, (code.clone(), first.0, first.1));
        }
    }

    /// Takes the end of any job, with its output if it gave one.
    pub fn ended(
        &mut self,
        job: JobId,
        link: LinkId,
        output: Option<&C::Output>,
    ) -> Option<Doubt<C>> {
        let (code, witness, first) = self.pending.remove(&job)?;
        if code.distance(&first, output?) <= ROUNDING {
            self.checks.agreed += 1;
            return None;
        }
        self.checks.differed += 1;
        Some(Doubt { code, links: [witness, link] })
    }
}
