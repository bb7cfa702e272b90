//! Runs an input on a second server of the same numeric class now and then.
//!
//! Known answers cannot show that a server is wrong only on other inputs. If the two outputs differ,
//! both servers are [rechecked](super::rechecks).

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use rustc_hash::FxHashMap;

use super::case::Case;
use crate::frontend::api::Finding;
use crate::frontend::context::Context;
use crate::frontend::servers::Witness;
use crate::frontend::status::Checks;
use crate::protocol::{Dispute, JobId, LinkId, Priority, ToServer};
use crate::{Code, Digest, Role, Time};

/// It is drawn, so that no pattern of inputs goes unchecked, and bounded, so that no run of luck does.
const JOBS_PER_CHECK: RangeInclusive<u32> = 30..=70;
/// A check that was dropped is sent again after so many jobs, and so many times.
const JOBS_TO_REPEAT: u32 = 10;
const MOST_REPEATS: usize = 200;
/// Checks yield to queries, but for one in this many jobs if the servers have no idle time.
const MOST_UNCHECKED: u32 = 1000;
/// To stop a shorter job would cost a query more than to wait for it.
const WORTH_STOPPING: Duration = Duration::from_millis(5);

pub struct SpotChecks<C: Code> {
    /// By the job that will give the second output.
    pending: FxHashMap<JobId, Case<C>>,
    turns: FxHashMap<Digest, Turn<C>>,
    rng: Pcg32,
    pub checks: Checks,
}

/// When one version is next checked, counted in its jobs.
struct Turn<C: Code> {
    due_in: u32,
    unchecked: u32,
    dropped: Option<Case<C>>,
}

impl<C: Code> SpotChecks<C> {
    pub fn new(seed: u64) -> Self {
        let (pending, turns, checks) = Default::default();
        Self { pending, turns, rng: Pcg32::seed_from_u64(!seed), checks }
    }

    /// Counts a job that `first` has answered, and now and then has another server run it again.
    pub fn count<T>(
        &mut self,
        cx: &mut Context<C, T>,
        (code, first): (&C, Witness),
        case: impl FnOnce() -> Case<C>,
        now: Time,
    ) {
        let bundle = code.digest();
        let turn = self.turns.entry(bundle).or_insert_with(|| Turn {
            due_in: self.rng.random_range(JOBS_PER_CHECK),
            unchecked: 0,
            dropped: None,
        });
        (turn.due_in, turn.unchecked) = (turn.due_in - 1, turn.unchecked.saturating_add(1));
        if turn.due_in > 0 {
            return;
        }
        turn.due_in = self.rng.random_range(JOBS_PER_CHECK);
        let dropped =
            turn.dropped.take().filter(|it| cx.servers.witness(it.first().link).is_some());
        let Witness { server, numerics, .. } = dropped.as_ref().map_or(first, Case::first);
        if let (_, Some(link)) = cx.servers.peers(bundle, numerics.class, &[server], &mut self.rng)
        {
            let timing = cx.versions.get(bundle).and_then(|it| it.latency.measured(Role::Model));
            let mut priority = Priority::BACKGROUND;
            let is_quick = timing.is_none_or(|it| it.turn < WORTH_STOPPING);
            if turn.unchecked >= MOST_UNCHECKED || is_quick && !cx.servers.has_job_to_stop(link) {
                (priority, turn.unchecked) = (Priority::LIVE, 0);
            }
            let case = dropped.unwrap_or_else(case);
            if !code.is_random(case.role) {
                self.ask(cx, case, (link, priority), now);
            }
        }
        self.turns.retain(|&it, _| it == bundle || cx.versions.get(it).is_some());
    }

    /// A server of another class runs the input too, as a probe, but its output is not compared.
    pub fn ask<T>(
        &mut self,
        cx: &mut Context<C, T>,
        mut case: Case<C>,
        (link, priority): (LinkId, Priority),
        now: Time,
    ) {
        let job = case.ask(cx, (link, priority), now);
        let is_peer = cx.servers.witness(link).is_some_and(|it| it.numerics.is_of(case.class()));
        if is_peer && !case.code.is_random(case.role) {
            self.pending.insert(job, case);
        }
    }

    /// A check that waits must not keep a version which no server holds.
    pub fn review<T>(&mut self, cx: &Context<C, T>) {
        self.turns.retain(|&bundle, it| it.dropped.is_none() || cx.servers.holding(bundle) > 0);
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
        self.turns.entry(case.code.digest()).and_modify(|it| it.unchecked = 0);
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

    /// The same for a job that gave no output. If it `is_lost`, its input may be to blame.
    pub(super) fn skip(&mut self, job: JobId, is_lost: bool) {
        let Some(mut case) = self.pending.remove(&job) else { return };
        let Some(turn) = self.turns.get_mut(&case.code.digest()) else { return };
        turn.due_in = turn.due_in.min(JOBS_TO_REPEAT);
        if !is_lost && turn.dropped.is_none() && case.asked.len() < MOST_REPEATS {
            case.input = case.code.detach(&case.input);
            turn.dropped = Some(case);
        }
    }
}
