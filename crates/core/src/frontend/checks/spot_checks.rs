//! Runs an input on a second server now and then, which is on another machine if any is.
//!
//! Known answers cannot show that a server is wrong only on other inputs. If the two outputs differ,
//! both servers are [rechecked](super::rechecks).

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use rustc_hash::FxHashMap;

use super::case::Case;
use super::idle::IdleChecks;
use crate::frontend::api::Finding;
use crate::frontend::context::Context;
use crate::frontend::servers::{Flight, Witness};
use crate::frontend::status::Checks;
use crate::protocol::{Dispute, JobId, LinkId, Priority, ToServer};
use crate::{Code, Digest, Role, Time};

/// It is drawn, so that no pattern of inputs goes unchecked, and bounded, so that no run of luck does.
const JOBS_PER_CHECK: RangeInclusive<u32> = 30..=70;
/// One check in so many may go to any zone, since the machines of one may all be wrong alike.
const CHECKS_PER_FAR_ONE: u32 = 4;
/// A check that was dropped is sent again within so many jobs, and so many times.
const JOBS_TO_REPEAT: u32 = 10;
const MOST_REPEATS: usize = 200;
/// No more of one version's dropped checks than this wait to be sent again.
const MOST_DROPPED: usize = 4;
/// To stop a shorter job would cost a query more than to wait for it.
const WORTH_STOPPING: Duration = Duration::from_millis(5);

pub struct SpotChecks<C: Code> {
    /// By the job that will give the second output.
    pending: FxHashMap<JobId, Case<C>>,
    turns: FxHashMap<Digest, Turn<C>>,
    idle: IdleChecks,
    rng: Pcg32,
    pub checks: Checks,
}

/// When one version is next checked, counted in its jobs.
struct Turn<C: Code> {
    due_in: u32,
    /// Checks since the last that could go to any zone.
    near_ones: u32,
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
        let (pending, turns, checks) = Default::default();
        Self {
            pending,
            turns,
            idle: IdleChecks::new(seed.rotate_left(32)),
            rng: Pcg32::seed_from_u64(!seed),
            checks,
        }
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
            near_ones: 0,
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
            if let Some((case, link)) = self.idle.offer(cx, (bundle, first.server), case, now) {
                self.ask(cx, case, (link, Priority::BACKGROUND), now);
            }
            return;
        };
        let first = if is_repeat { case.first() } else { first };
        turn.near_ones = (turn.near_ones + 1) % CHECKS_PER_FAR_ONE;
        let stays_near = turn.near_ones > 0;
        let is_neighbour = |it| cx.servers.are_on_one_machine([first.server, it].into_iter());
        let turn = |it| (it != first.server).then(|| usize::from(is_neighbour(it)));
        if let Some(link) = cx.servers.peer(bundle, turn, stays_near, &mut self.rng)
            && (!is_repeat || cx.servers.witness(first.link).is_some())
            && !code.is_random(case.role)
        {
            let priority = priority(cx, (link, bundle), is_repeat, now);
            self.ask(cx, case, (link, priority), now);
        }
        self.turns.retain(|&it, _| it == bundle || cx.versions.get(it).is_some());
    }

    /// Has that server run the input. A random model's output is not compared.
    pub fn ask<T>(
        &mut self,
        cx: &mut Context<C, T>,
        mut case: Case<C>,
        (link, priority): (LinkId, Priority),
        now: Time,
    ) {
        let job = case.ask(cx, (link, priority), now);
        if !case.code.is_random(case.role) {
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
    ) -> Option<Case<C>> {
        let mut case = self.pending.remove(&job)?;
        case.answers.push((cx.servers.witness(link)?, output.clone()));
        let (code, bundle) = (&case.code, case.code.digest());
        let (first, second) = (&case.answers[0], &case.answers[1]);
        if case.agree(first, second) {
            self.checks.agreed += 1;
            return None;
        }
        self.checks.differed += 1;
        case.report(cx, Finding::Differed, &[first.0.server, second.0.server]);
        // A reconstruction is approximate anyway, so no server leaves over its parity model.
        if !case.role.is_parity() {
            return Some(case);
        }
        let by = code.distance(&first.1, &second.1);
        for link in [first.0.link, link] {
            cx.send(link, ToServer::Disputed(Dispute { bundle, by }));
        }
        None
    }

    /// Takes any job that gave no output. If it `is_lost`, its input may be to blame.
    pub(super) fn skip(&mut self, flight: &Flight, is_lost: bool) {
        let is_owed = |_: &Case<C>| flight.priority != Priority::BACKGROUND;
        let Some(mut case) = self.pending.remove(&flight.job).filter(is_owed) else { return };
        let Some(turn) = self.turns.get_mut(&case.code.digest()) else { return };
        if !is_lost && turn.dropped.len() < MOST_DROPPED && case.asked.len() < MOST_REPEATS {
            case.input = case.code.detach(&case.input);
            turn.dropped.push_back(case);
        }
    }
}
