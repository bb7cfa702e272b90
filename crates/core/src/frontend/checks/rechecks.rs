//! Servers that their class has contradicted. None of their outputs for that bundle is used meanwhile.
//!
//! The server withdraws the bundle, loads it afresh and runs the input again. If it then offers the
//! bundle, we run the input there ourselves, since a fault may lie beyond what the server can see.
//! A failure at either end is remembered until an operator lifts it.

use super::pending::{Pending, Step};
use crate::frontend::api::{Action, Tenant};
use crate::frontend::context::Context;
use crate::frontend::servers::{Culprit, FailedRecheck, Fences};
use crate::point::ServerId;
use crate::protocol::{Dispute, Evidence, JobId, LinkId, Recheck, ToServer};
use crate::{Code, Digest, Role, Time};

/// Of rechecks under way, and of failed ones. Beyond this the oldest is forgotten.
const MOST_REMEMBERED: usize = 32;

pub struct Rechecks<C: Code> {
    /// Oldest first.
    pending: Vec<Pending<C>>,
    /// Those that we have seen fail, or that a server has told us of.
    failed: Vec<FailedRecheck>,
    /// The same, as last given to the store.
    reported: Vec<FailedRecheck>,
    /// Those that other frontends keep out.
    pub heard: Vec<Culprit>,
    /// The bundles for which some server is newly kept out, and whose groups are yet to be spoiled.
    pub doubted: Vec<Digest>,
}

impl<C: Code> Rechecks<C> {
    pub fn new() -> Self {
        let (pending, failed, reported, heard, doubted) = Default::default();
        Self { pending, failed, reported, heard, doubted }
    }

    pub(super) fn begin<T>(&mut self, cx: &mut Context<C, T>, pending: Pending<C>, now: Time) {
        push_bounded(&mut self.pending, pending);
        self.review(cx, now);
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
        if let Some((version, server)) =
            cx.versions.get(pending.bundle).zip(cx.servers.witness(link))
        {
            let is_right = |it| server.numerics.allows(&*version.code, it, &pending.agreed);
            pending.ran(output.is_some_and(is_right));
        }
        self.review(cx, now);
        true
    }

    pub(super) fn job_dropped(&mut self, job: JobId, is_lost: bool, now: Time) {
        if let Some(pending) = self.take(job) {
            pending.did_not_run(is_lost, now);
        }
    }

    pub fn fail(&mut self, mut failed: FailedRecheck) {
        if let Some(at) = self.pending.iter().position(|it| it.culprit() == culprit_of(&failed)) {
            failed.witnesses = self.pending.remove(at).witnesses;
        }
        if self.failed.iter().all(|it| it.id != failed.id) {
            push_bounded(&mut self.failed, failed);
        }
    }

    /// Whether only a message can move any of them on.
    pub fn is_settled(&self) -> bool {
        self.pending.iter().all(|it| it.retry_at.is_none())
    }

    /// What we know at first hand, for the other frontends.
    pub fn to_share(&self, fences: &Fences) -> impl Iterator<Item = Culprit> {
        // A failed server's address may have passed to one on another machine.
        let failed = self.failed.iter().filter(|it| {
            !fences.recorded.contains(&it.id) || fences.against(culprit_of(it)).is_some()
        });
        self.pending.iter().map(Pending::culprit).chain(failed.map(culprit_of))
    }

    /// Moves each recheck on, keeps queries from those that are out, and tells whoever should know.
    pub fn review<T>(&mut self, cx: &mut Context<C, T>, now: Time) {
        self.failed.retain(|it| !cx.servers.fences().lifted.contains(&it.id));
        self.pending.iter_mut().for_each(|it| _ = it.retry_at.take_if(|at| *at <= now));
        self.step(cx, now);
        cx.servers.seek(self.pending.iter().map(|it| it.culprit().server).collect());
        for (link, message) in cx.servers.fence_messages() {
            cx.send(link, message);
        }
        let excluded = self.to_share(cx.servers.fences()).chain(self.heard.clone()).collect();
        self.doubted.extend(cx.servers.exclude(excluded));
        if self.reported != self.failed {
            self.reported.clone_from(&self.failed);
            cx.actions.push_back(Action::Fence(self.failed.clone()));
        }
    }

    fn step<T>(&mut self, cx: &mut Context<C, T>, now: Time) {
        for mut pending in std::mem::take(&mut self.pending) {
            let (id, bundle) = (pending.id, pending.bundle);
            let Some(code) = cx.versions.get(bundle).map(|it| it.code.clone()) else { continue };
            let Some((server, offers, is_rechecking)) = cx.servers.state_of(pending.culprit())
            else {
                self.pending.push(pending);
                continue;
            };
            // A version 4 server reloads when it is outvoted, and says so until it is acquitted.
            let (link, is_v4) = (server.link, server.numerics.class.is_none());
            match pending.step(server, offers, is_rechecking, now) {
                Step::Wait => {}
                Step::Tell => {
                    let input = code.to_bytes(&pending.input);
                    let message = if is_v4 {
                        let name = code.fingerprint(&pending.input);
                        let outvoted_on = Some(Evidence { name, input });
                        ToServer::Disputed(Dispute { bundle, by: pending.by, outvoted_on })
                    } else {
                        let agreed = code.to_output(&pending.agreed);
                        ToServer::Recheck(Recheck { id, bundle, input, agreed })
                    };
                    cx.send(link, message);
                }
                Step::Run => {
                    let input = (pending.input.clone(), Tenant::default());
                    pending.job = Some(cx.launch_check(link, (bundle, Role::Model), input, now));
                }
                Step::Passed => {
                    if is_v4 {
                        let message = ToServer::Acquitted(bundle, code.fingerprint(&pending.input));
                        cx.send(link, message);
                    }
                    continue;
                }
                Step::Failed => {
                    let message = ToServer::Fence(bundle, id);
                    cx.send(link, message);
                    let (server, witnesses) = (pending.server, pending.witnesses);
                    self.fail(FailedRecheck { id, server, bundle, witnesses });
                    continue;
                }
            }
            self.pending.push(pending);
        }
    }
}

fn culprit_of(failed: &FailedRecheck) -> Culprit {
    Culprit { server: ServerId::of(&failed.server.address), bundle: failed.bundle }
}

fn push_bounded<T>(list: &mut Vec<T>, item: T) {
    if list.len() == MOST_REMEMBERED {
        list.remove(0);
    }
    list.push(item);
}
