//! Runs an input on a second server of the same numeric class now and then.
//!
//! Known answers cannot show that a server is wrong only on other inputs. If the two outputs differ,
//! more servers of the class run the input, one at a time, until one output has a lead that the rest
//! could not close. Those that gave another are [rechecked](super::rechecks).

use std::slice;

use rand::Rng;
use rustc_hash::FxHashMap;

use super::case::Case;
use super::pending::Pending;
use super::rechecks::Rechecks;
use crate::frontend::api::{Action, Finding, Tenant};
use crate::frontend::context::Context;
use crate::frontend::servers::{Culprit, Witness};
use crate::frontend::status::Checks;
use crate::protocol::{Dispute, JobId, LinkId, RecheckId, ToServer};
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
        let input = (case.input.clone(), Tenant::default());
        let job = cx.launch_check(link, (case.code.digest(), case.role), input, now);
        let witness = cx.servers.witness(link).filter(|it| it.numerics.is_of(case.class()));
        if let Some(witness) = witness.filter(|_| !case.code.is_random(case.role)) {
            case.asked.push(witness.server);
            self.pending.insert(job, case);
        }
    }

    /// Takes any job's output. Returns its case, if there is one to [pursue](Self::pursue).
    pub(super) fn compare<T>(
        &mut self,
        cx: &mut Context<C, T>,
        job: JobId,
        link: LinkId,
        output: &C::Output,
    ) -> Option<Case<C>> {
        let (mut case, witness) = (self.pending.remove(&job)?, cx.servers.witness(link)?);
        case.answers.push((witness, output.clone()));
        if let [(first, theirs), _] = &case.answers[..] {
            if case.code.is_same(case.role, theirs, output) {
                self.checks.agreed += 1;
                return None;
            }
            self.checks.differed += 1;
            let (bundle, by) = (case.code.digest(), case.code.distance(theirs, output));
            for link in [first.link, link] {
                let message = ToServer::Disputed(Dispute { bundle, by, outvoted_on: None });
                cx.send(link, message);
            }
            report(cx, Finding::Differed, &case, &case.answers);
            // A reconstruction is approximate anyway, so no server leaves over its parity model.
            let is_tolerated = by <= first.numerics.tolerance.min(witness.numerics.tolerance);
            if case.role.is_parity() || is_tolerated {
                return None;
            }
        }
        Some(case)
    }

    /// The same for a job that gave no output.
    pub(super) fn skip(&mut self, job: JobId, is_lost: bool) -> Option<Case<C>> {
        let case = self.pending.remove(&job).filter(|it| it.answers.len() > 1)?;
        Some(Case { lost: case.lost + usize::from(is_lost), ..case })
    }

    /// Settles a case whose outputs differ, or else asks one more server.
    pub(super) fn pursue<T>(
        &mut self,
        cx: &mut Context<C, T>,
        case: Case<C>,
        rechecks: &mut Rechecks<C>,
        now: Time,
    ) {
        let bundle = case.code.digest();
        let (unasked, next) = cx.servers.peers(bundle, case.class(), &case.asked, &mut cx.rng);
        let Some(agreed) = case.agreed(unasked) else {
            if let Some(next) = next.filter(|_| case.may_ask_another()) {
                return self.ask(cx, case, next, now);
            }
            self.checks.unsettled += 1;
            return report(cx, Finding::NoMajority, &case, &case.answers);
        };
        for odd @ (Witness { server, numerics, .. }, output) in &case.answers {
            let Some(info) = cx.servers.find(*server).cloned() else { continue };
            if numerics.allows(&*case.code, output, agreed)
                || cx.servers.is_excluded(Culprit { server: *server, bundle })
            {
                continue;
            }
            if case.is_bit_exact() || cx.servers.can_spare_one(bundle, case.class()) {
                report(cx, Finding::Contradicted, &case, slice::from_ref(odd));
                cx.versions.get_or_add(&case.code);
                let id = RecheckId(cx.rng.random());
                rechecks.begin(cx, Pending::new(id, info, &case, odd, agreed, now), now);
            } else {
                self.checks.unsettled += 1;
                report(cx, Finding::NoneToSpare, &case, slice::from_ref(odd));
            }
        }
    }
}

fn report<C: Code, T>(
    cx: &mut Context<C, T>,
    finding: Finding,
    case: &Case<C>,
    about: &[(Witness, C::Output)],
) {
    let servers = about.iter().filter_map(|it| cx.servers.find(it.0.server).cloned()).collect();
    cx.actions.push_back(Action::Found { finding, servers, code: case.code.clone() });
}
