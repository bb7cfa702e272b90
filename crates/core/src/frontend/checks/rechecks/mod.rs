//! Servers that differ from others, until they are cleared or have failed.
//!
//! Two that differ are both disputed, and a [vote](votes) shows which is wrong. None of that one's
//! outputs for the bundle is used meanwhile. It withdraws the bundle, loads it afresh and runs the input
//! again. If it then offers the bundle, we run the input there ourselves, since a fault may lie beyond
//! what the server can see. A failure at either end is remembered until an operator lifts it.
//!
//! The store has each of these steps, so another frontend can [take over](orphans).

mod orphans;
mod panel;
mod votes;

use rustc_hash::FxHashMap;

use super::case::Case;
use super::pending::{Pending, Step};
use super::sides::Sides;
use crate::frontend::api::{Action, Tenant};
use crate::frontend::context::Context;
use crate::frontend::servers::{Culprit, FailedRecheck, Fences, Servers, Verdict};
use crate::protocol::{JobId, LinkId, Priority, Recheck, RecheckId, ToServer};
use crate::{Code, Digest, Fingerprint, Role, Time};

/// Of rechecks under way, and of those that have ended. Beyond this only the store has the oldest.
const MOST_REMEMBERED: usize = 256;

pub struct Rechecks<C: Code> {
    /// Oldest first.
    pending: Vec<Pending<C>>,
    /// By the job that will give the next output.
    votes: FxHashMap<JobId, Case<C>>,
    /// Those that we have seen fail, or that a server has told us of.
    failed: Vec<FailedRecheck>,
    /// Those that we have cleared, until the store says so too.
    cleared: Vec<FailedRecheck>,
    /// All of them, as last given to the store.
    reported: Vec<FailedRecheck>,
    /// When to ask for the input of each that another frontend began.
    orphans: FxHashMap<RecheckId, Time>,
    /// The inputs of our own, and the servers that keep each for us.
    copies: FxHashMap<(Digest, Fingerprint), Vec<LinkId>>,
    pub sides: Sides,
    /// Those that other frontends keep out.
    pub heard: Vec<Culprit>,
    /// The bundles for which some server is newly doubted, and whose groups are yet to be spoiled.
    pub doubted: Vec<Digest>,
    /// Votes that found no majority.
    pub unsettled: u64,
}

impl<C: Code> Rechecks<C> {
    pub fn new() -> Self {
        let (pending, votes, failed, cleared, reported, orphans) = Default::default();
        let (copies, sides, heard, doubted, unsettled) = Default::default();
        Self {
            pending,
            votes,
            failed,
            cleared,
            reported,
            orphans,
            copies,
            sides,
            heard,
            doubted,
            unsettled,
        }
    }

    /// The recheck that waited for this job, which has ended.
    fn take(&mut self, job: JobId) -> Option<&mut Pending<C>> {
        let pending = self.pending.iter_mut().find(|it| it.job == Some(job))?;
        pending.job = None;
        Some(pending)
    }

    /// Takes any job's output, or `None` if its model failed, and says whether a recheck waited for it.
    pub fn job_ran<T>(
        &mut self,
        cx: &mut Context<C, T>,
        (link, job): (LinkId, JobId),
        output: Option<&C::Output>,
        now: Time,
    ) -> bool {
        let Some(pending) = self.take(job) else { return false };
        if let Some(version) = cx.versions.get(pending.record.bundle)
            && let Some(server) = cx.servers.witness(link).filter(|_| pending.agreed.is_some())
        {
            pending
                .ran(output.is_some_and(|it| pending.allows(&version.code, server.numerics, it)));
        }
        self.review(cx, now);
        true
    }

    pub(super) fn job_dropped<T>(
        &mut self,
        cx: &mut Context<C, T>,
        job: JobId,
        is_lost: bool,
        now: Time,
    ) {
        if let Some(pending) = self.take(job) {
            pending.did_not_run(is_lost, now);
        }
        if let Some(mut case) = self.votes.remove(&job) {
            case.lost += usize::from(is_lost);
            self.pursue(cx, case, now);
            self.review(cx, now);
        }
    }

    pub fn fail(&mut self, mut failed: FailedRecheck) {
        let culprit = failed.culprit();
        for own in self.pending.extract_if(.., |it| it.culprit() == culprit) {
            failed.witnesses.extend(own.record.witnesses);
        }
        if self.failed.iter().all(|it| it.id != failed.id) {
            push_bounded(&mut self.failed, failed);
        }
    }

    fn clear(&mut self, pending: Pending<C>) {
        push_bounded(
            &mut self.cleared,
            FailedRecheck { verdict: Verdict::Cleared, ..pending.record },
        );
    }

    /// Whether only a message can move any of them on.
    pub fn is_settled(&self) -> bool {
        self.pending.iter().all(|it| it.retry_at.is_none()) && self.orphans.is_empty()
    }

    /// What we know at first hand, for the other frontends.
    pub fn to_share(&self, servers: &Servers) -> impl Iterator<Item = Culprit> {
        let fences = servers.fences();
        // A failed server's address may have passed to one on another machine.
        let failed = self.failed.iter().filter(|it| {
            !fences.recorded.contains(&it.id) || fences.against(it.culprit()).is_some()
        });
        let outvoted = self.in_place(servers).filter(|it| it.verdict == Verdict::Outvoted);
        outvoted.chain(failed).map(FailedRecheck::culprit)
    }

    /// The rechecks under way, but for those whose address has passed to another machine.
    fn in_place(&self, servers: &Servers) -> impl Iterator<Item = &FailedRecheck> {
        self.pending.iter().filter(|it| !it.has_moved(servers.machines())).map(|it| &it.record)
    }

    fn records(&self) -> impl Iterator<Item = &FailedRecheck> {
        self.failed.iter().chain(&self.cleared).chain(self.pending.iter().map(|it| &it.record))
    }

    /// Moves each recheck on, keeps queries from those that are out, and tells whoever should know.
    pub fn review<T>(&mut self, cx: &mut Context<C, T>, now: Time) {
        let Fences { lifted, cleared, .. } = cx.servers.fences();
        let is_open = |it: &FailedRecheck| !lifted.contains(&it.id) && !cleared.contains(&it.id);
        self.failed.retain(|it| !lifted.contains(&it.id));
        self.cleared.retain(is_open);
        self.pending.retain(|it| is_open(&it.record));
        self.pending.iter_mut().for_each(|it| _ = it.retry_at.take_if(|at| *at <= now));
        self.step(cx, now);
        self.hand_out_inputs(cx);
        self.ask_for_orphans(cx, now);
        cx.servers.seek(self.pending.iter().map(|it| it.culprit().server).collect());
        for (link, message) in cx.servers.fence_messages() {
            cx.send(link, message);
        }
        self.keep_out(cx);
        if !self.records().eq(&self.reported) {
            self.reported = self.records().cloned().collect();
            cx.actions.push_back(Action::Fence(self.reported.clone()));
        }
    }

    fn keep_out<T>(&mut self, cx: &mut Context<C, T>) {
        let fences = cx.servers.fences();
        let stored =
            fences.accused.iter().filter(|it| self.cleared.iter().all(|own| own.id != it.id));
        let own = self.in_place(&cx.servers).map(|it| (it.culprit(), it.verdict));
        let (mut excluded, mut sides) = (self.heard.clone(), Sides::default());
        for (culprit, verdict) in stored.map(|it| (it.culprit, it.verdict)).chain(own) {
            match verdict {
                Verdict::Disputed { side } => {
                    sides.0.push((culprit, side));
                    // A machine is a side of its own, wherever there is another to ask.
                    if !cx.servers.are_on_one_machine(cx.servers.voters(culprit.bundle)) {
                        sides.0.push((culprit, cx.servers.machines().of(culprit.server).0));
                    }
                }
                _ => excluded.push(culprit),
            }
        }
        let excluded = self.to_share(&cx.servers).chain(excluded).collect();
        self.doubted.extend(cx.servers.exclude(excluded));
        if !(sides.0.is_empty() && self.sides.0.is_empty()) {
            let disputed = Vec::from_iter(sides.0.iter().map(|it| it.0));
            let new = disputed.iter().filter(|&&it| !self.sides.is_disputed(it));
            self.doubted.extend(new.map(|it| it.bundle));
            cx.servers.set_disputed(&disputed);
            self.sides = sides;
        }
    }

    fn step<T>(&mut self, cx: &mut Context<C, T>, now: Time) {
        let (mut votes, mut failures) = (Vec::new(), Vec::new());
        for mut pending in std::mem::take(&mut self.pending) {
            let FailedRecheck { id, bundle, .. } = pending.record;
            let Some(code) = cx.versions.get(bundle).map(|it| it.code.clone()) else {
                // A rollback may bring the version back, and the store still has the accusation.
                self.pending.push(pending);
                continue;
            };
            // The store knows its machine, and so where it is now.
            let stored = cx.servers.fences().accused.iter().find(|it| it.id == id);
            if let Some(server) = stored.and_then(|it| cx.servers.find(it.culprit.server)) {
                pending.record.server.clone_from(server);
            }
            let (machines, culprit) = (cx.servers.machines(), pending.culprit());
            pending.machine = pending.machine.or(machines.listed(culprit.server));
            let is_there = !pending.has_moved(machines) && !machines.is_contested(culprit.server);
            let is_stored = stored.is_some_and(|it| it.verdict == Verdict::Outvoted);
            let Some(state) = cx.servers.state_of(culprit).filter(|_| is_there) else {
                self.pending.push(pending);
                continue;
            };
            let link = state.0.link;
            let run = |cx: &mut Context<C, T>, link, input: &C::Input| {
                cx.launch_check(
                    (link, Priority::LIVE),
                    (bundle, Role::Model),
                    (input.clone(), Tenant::default()),
                    now,
                )
            };
            match pending.step(state, is_stored, now) {
                Step::Wait => {}
                Step::Vote if self.votes.values().chain(&votes).any(|it| pending.awaits(it)) => {}
                Step::Vote => votes.push(Case::vote(code, pending.input.clone())),
                Step::Tell => cx.send(link, order_to_reload(&*code, &pending)),
                Step::Run => pending.job = Some(run(cx, link, &pending.input)),
                Step::RunOnAWitness => {
                    let state = |&server| cx.servers.state_of(Culprit { server, bundle });
                    let mut witnesses = pending.record.witnesses.iter().filter_map(state);
                    match witnesses.find(|it| it.1) {
                        Some((it, ..)) => pending.job = Some(run(cx, it.link, &pending.input)),
                        None => pending.vote_later(false, now),
                    }
                }
                Step::Passed => {
                    self.clear(pending);
                    continue;
                }
                Step::Failed => {
                    cx.send(link, ToServer::Fence(bundle, id));
                    failures.push(FailedRecheck { verdict: Verdict::Failed, ..pending.record });
                    continue;
                }
            }
            self.pending.push(pending);
        }
        failures.into_iter().for_each(|failed| self.fail(failed));
        votes.into_iter().for_each(|case| self.pursue(cx, case, now));
    }
}

fn order_to_reload<C: Code>(code: &C, pending: &Pending<C>) -> ToServer<C::Input> {
    let FailedRecheck { id, bundle, .. } = pending.record;
    let input = code.to_bytes(&pending.input);
    let agreed = pending.agreed.as_ref().expect("it has been outvoted");
    ToServer::Recheck(Recheck { id, bundle, input, agreed: code.to_output(agreed) })
}

fn push_bounded<T>(list: &mut Vec<T>, item: T) {
    if list.len() == MOST_REMEMBERED {
        list.remove(0);
    }
    list.push(item);
}
