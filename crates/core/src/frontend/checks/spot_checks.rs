//! Runs an input on a second server of the same numeric class now and then.
//!
//! Known answers cannot show that a server is wrong only on other inputs. If the two outputs differ,
//! both servers are [rechecked](super::rechecks).

use rustc_hash::FxHashMap;

use super::case::Case;
use crate::frontend::api::Finding;
use crate::frontend::context::Context;
use crate::frontend::servers::Witness;
use crate::frontend::status::Checks;
use crate::protocol::{Dispute, JobId, LinkId, ToServer};
use crate::{Code, Time};

const JOBS_PER_CHECK: u64 = 1000;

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

    /// Counts a job that `first` has answered, and now and then names a server to run it again.
    pub fn second_server<T>(
        &mut self,
        cx: &mut Context<C, T>,
        code: &C,
        first: Witness,
    ) -> Option<LinkId> {
        self.jobs += 1;
        if !self.jobs.is_multiple_of(JOBS_PER_CHECK) {
            return None;
        }
        cx.servers.peers(code.digest(), first.numerics.class, &[first.server], &mut cx.rng).1
    }

    /// A server of another class runs the input too, as a probe, but its output is not compared.
    pub fn ask<T>(&mut self, cx: &mut Context<C, T>, mut case: Case<C>, link: LinkId, now: Time) {
        let job = case.ask(cx, link, now);
        let is_peer = cx.servers.witness(link).is_some_and(|it| it.numerics.is_of(case.class()));
        if is_peer && !case.code.is_random(case.role) {
            self.pending.insert(job, case);
        }
    }

    /// Takes any job's output. Returns its case, if one of its two servers is wrong.
    pub(super) fn compare<T>(
        &mut self,
        cx: &mut Context<C, T>,
        job: JobId,
        link: LinkId,
        output: &C::Output,
    ) -> Option<Case<C>> {
        let (mut case, witness) = (self.pending.remove(&job)?, cx.servers.witness(link)?);
        let (first, theirs) = case.answers[0].clone();
        if case.code.is_same(case.role, &theirs, output) {
            self.checks.agreed += 1;
            return None;
        }
        self.checks.differed += 1;
        case.answers.push((witness, output.clone()));
        case.report(cx, Finding::Differed, &[first.server, witness.server]);
        let (bundle, by) = (case.code.digest(), case.code.distance(&theirs, output));
        // A reconstruction is approximate anyway, so no server leaves over its parity model.
        let is_tolerated = by <= first.numerics.tolerance.min(witness.numerics.tolerance);
        if !case.role.is_parity() && !is_tolerated {
            return Some(case);
        }
        for link in [first.link, link] {
            cx.send(link, ToServer::Disputed(Dispute { bundle, by, outvoted_on: None }));
        }
        None
    }

    /// The same for a job that gave no output.
    pub(super) fn skip(&mut self, job: JobId) {
        self.pending.remove(&job);
    }
}
