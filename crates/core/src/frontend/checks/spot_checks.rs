//! Runs an input on a second server of the same numeric class now and then.
//!
//! Known answers cannot show that a server is wrong only on other inputs. If the two outputs differ,
//! both servers are [rechecked](super::rechecks).
//!
//! A server that is alone in its class, or runs a [continuous](Code::is_continuous) model, is compared
//! with any. Classes round differently, and a model
//! can magnify that, as in a near tie. It then magnifies a small change in the input too, so the
//! second server first runs some [nudged](Code::nudge) copies.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use rustc_hash::FxHashMap;

use super::case::Case;
use crate::frontend::api::{Finding, Tenant};
use crate::frontend::context::Context;
use crate::frontend::servers::{Flight, Witness};
use crate::frontend::status::Checks;
use crate::protocol::{Dispute, JobId, LinkId, Priority, ToServer};
use crate::{Code, Digest, Role, Time};

/// It is drawn, so that no pattern of inputs goes unchecked, and bounded, so that no run of luck does.
const JOBS_PER_CHECK: RangeInclusive<u32> = 30..=70;
/// A check that was dropped is sent again within so many jobs, and so many times.
const JOBS_TO_REPEAT: u32 = 10;
const MOST_REPEATS: usize = 200;
/// No more of one version's dropped checks than this wait to be sent again.
const MOST_DROPPED: usize = 4;
/// To stop a shorter job would cost a query more than to wait for it.
const WORTH_STOPPING: Duration = Duration::from_millis(5);
const NUDGES: u64 = 16;

pub struct SpotChecks<C: Code> {
    /// By the job that will give the second output.
    pending: FxHashMap<JobId, Case<C>>,
    /// Those whose classes differ, by the job that runs the next nudge, and with its number.
    nudged: FxHashMap<JobId, (Case<C>, u64)>,
    turns: FxHashMap<Digest, Turn<C>>,
    rng: Pcg32,
    pub checks: Checks,
}

/// When one version is next checked, counted in its jobs.
struct Turn<C: Code> {
    due_in: u32,
    dropped: VecDeque<Case<C>>,
}

/// A check has a live query's rights, so background work cannot make checks rarer. Like a slow
/// model's query it is patient at first, and it never takes a quicker model's last lane.
fn priority<C: Code, T>(
    cx: &Context<C, T>,
    (link, bundle): (LinkId, Digest),
    is_repeat: bool,
    now: Time,
) -> Priority {
    let timing = cx.versions.get(bundle).and_then(|it| it.latency.measured(Role::Model));
    let takes = timing.map_or(Duration::ZERO, |it| it.turn);
    let is_patient = if is_repeat {
        cx.servers.may_be_the_last_lane(link, bundle)
            && cx.versions.would_hold_up_another((bundle, takes), &cx.servers, now)
    } else {
        takes >= WORTH_STOPPING || cx.servers.has_job_to_stop(link)
    };
    if is_patient { Priority::PATIENT } else { Priority::LIVE }
}

impl<C: Code> SpotChecks<C> {
    pub fn new(seed: u64) -> Self {
        let (pending, nudged, turns, checks) = Default::default();
        Self { pending, nudged, turns, rng: Pcg32::seed_from_u64(!seed), checks }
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
            dropped: VecDeque::new(),
        });
        turn.due_in -= 1;
        let (case, is_repeat) = if turn.due_in == 0 {
            turn.due_in = self.rng.random_range(JOBS_PER_CHECK);
            (case(), false)
        } else if let Some(case) =
            turn.dropped.pop_front_if(|_| turn.due_in.is_multiple_of(JOBS_TO_REPEAT))
        {
            (case, true)
        } else {
            return;
        };
        let first = if is_repeat { case.first() } else { first };
        let class = cx.servers.class_to_compare(first, code);
        let (_, peer) = cx.servers.peers(bundle, class, &[first.server], &mut self.rng);
        if let Some(link) = peer
            && (!is_repeat || cx.servers.witness(first.link).is_some())
            && !code.is_random(case.role)
        {
            let priority = priority(cx, (link, bundle), is_repeat, now);
            self.ask(cx, case, (link, priority), now);
        }
        self.turns.retain(|&it, _| it == bundle || cx.versions.get(it).is_some());
    }

    /// Any server runs the input, as a probe, though its output may not be one to compare.
    pub fn ask<T>(
        &mut self,
        cx: &mut Context<C, T>,
        mut case: Case<C>,
        (link, priority): (LinkId, Priority),
        now: Time,
    ) {
        let job = case.ask(cx, (link, priority), now);
        if case.role == Role::Model {
            case.class = cx.servers.class_to_compare(case.first(), &*case.code);
        }
        let is_peer = cx.servers.witness(link).is_some_and(|it| it.numerics.is_of(case.class));
        if is_peer && !case.code.is_random(case.role) {
            self.pending.insert(job, case);
        }
    }

    pub fn awaits(&self, job: JobId) -> bool {
        self.pending.contains_key(&job)
    }

    /// A check that waits must not keep a version which no server holds.
    pub fn review<T>(&mut self, cx: &Context<C, T>) {
        self.turns.retain(|&bundle, it| it.dropped.is_empty() || cx.servers.holding(bundle) > 0);
    }

    /// Takes any job's output. Returns its case, if one of its two servers is wrong.
    pub(super) fn compare<T>(
        &mut self,
        cx: &mut Context<C, T>,
        (link, &Flight { job, .. }): (LinkId, &Flight),
        output: &C::Output,
        now: Time,
    ) -> Option<Case<C>> {
        let (case, nudges) = match self.nudged.remove(&job) {
            Some((case, nudge)) => (case, nudge + 1),
            None => {
                let mut case = self.pending.remove(&job)?;
                case.answers.push((cx.servers.witness(link)?, output.clone()));
                (case, 0)
            }
        };
        let (code, bundle) = (&case.code, case.code.digest());
        let ((first, theirs), (second, own)) = (&case.answers[0], &case.answers[1]);
        let by = code.distance(theirs, own);
        let tolerate = [first, second].map(|it| by <= it.numerics.tolerance);
        let is_one_class = first.numerics.is_of(second.numerics.class);
        let is_rounding =
            tolerate.contains(&true) || by <= code.rounding(code.distance(own, output));
        if code.is_same(case.role, theirs, own) || !is_one_class && is_rounding {
            self.checks.agreed += 1;
            return None;
        }
        if !is_one_class && nudges < NUDGES {
            let input = (code.nudge(&case.input, nudges), Tenant::default());
            let job = cx.launch_check((link, Priority::LIVE), (bundle, Role::Model), input, now);
            self.nudged.insert(job, (case, nudges));
            return None;
        }
        self.checks.differed += 1;
        case.report(cx, Finding::Differed, &[first.server, second.server]);
        // A reconstruction is approximate anyway, so no server leaves over its parity model.
        if !case.role.is_parity() && tolerate.contains(&false) {
            return Some(case);
        }
        for link in [first.link, link] {
            cx.send(link, ToServer::Disputed(Dispute { bundle, by }));
        }
        None
    }

    /// The same for a job that gave no output. If it `is_lost`, its input may be to blame.
    pub(super) fn skip(&mut self, job: JobId, is_lost: bool) {
        let nudged = self.nudged.remove(&job).map(|it| it.0);
        let Some(mut case) = nudged.or_else(|| self.pending.remove(&job)) else { return };
        case.answers.truncate(1);
        let Some(turn) = self.turns.get_mut(&case.code.digest()) else { return };
        if !is_lost && turn.dropped.len() < MOST_DROPPED && case.asked.len() < MOST_REPEATS {
            case.input = case.code.detach(&case.input);
            turn.dropped.push_back(case);
        }
    }
}
