//! Servers that their class has contradicted. None of their outputs for that bundle is used meanwhile.
//!
//! The server withdraws the bundle, loads it afresh and runs the input again. If it then offers the
//! bundle, we run the input there ourselves, since a fault may lie beyond what the server can see.
//! A failure at either end is remembered until an operator lifts it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::fences::{FailedRecheck, Fences};
use super::spot_checks::{Case, Witness};
use crate::frontend::servers::ServerInfo;
use crate::point::ServerId;
use crate::protocol::{Class, JobId, LinkId, RecheckId};
use crate::{Code, Digest, Time};

/// It runs the input this many times, since it may be wrong only now and then.
const RUNS: u32 = 100;
/// A server that is lost this often with the input has failed, and is not sent it again.
const MOST_LOST: u32 = 3;
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// Of rechecks under way, and of failed ones. Beyond this the oldest is forgotten.
const MOST_REMEMBERED: usize = 32;

/// A server, by its address, and the version that it got wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Culprit {
    pub server: ServerId,
    pub bundle: Digest,
}

/// One recheck under way.
pub struct Pending<C: Code> {
    pub id: RecheckId,
    pub server: ServerInfo,
    pub bundle: Digest,
    pub input: C::Input,
    pub agreed: C::Output,
    pub witnesses: Vec<ServerId>,
    /// The [distance](Code::distance) of the server's output from theirs.
    pub by: f32,
    class: Option<Class>,
    /// A new link may lead to a new process, so the stage holds for this one only.
    link: LinkId,
    stage: Stage,
    job: Option<JobId>,
    retry_at: Option<Time>,
    lost: u32,
}

#[derive(Clone, Copy)]
enum Stage {
    /// It has not been wrong on this link. Its output came over another, or was only collected.
    Unproven {
        right: u32,
    },
    Wrong,
    Told,
    Reloading,
    Reloaded {
        right: u32,
        wrong: u32,
    },
}

/// What a recheck needs next.
pub enum Step {
    Wait,
    Tell,
    Run,
    Passed,
    Failed,
}

impl<C: Code> Pending<C> {
    pub fn culprit(&self) -> Culprit {
        Culprit { server: ServerId::of(&self.server.address), bundle: self.bundle }
    }

    /// `server` is at the culprit's address now. It may offer the bundle, or be rechecking it.
    pub fn step(&mut self, server: Witness, offers: bool, is_rechecking: bool, now: Time) -> Step {
        if std::mem::replace(&mut self.link, server.link) != server.link {
            (self.stage, self.job) = (Stage::Unproven { right: 0 }, None);
        }
        // Where runs differ by themselves, a client could choose an input on which some do.
        let is_bit_exact = server.numerics.class.is_none_or(|class| class.is_bit_exact);
        match self.stage {
            _ if !server.numerics.is_of(self.class) => Step::Passed,
            _ if self.lost >= MOST_LOST => Step::Failed,
            Stage::Wrong if offers || is_rechecking => {
                self.stage = if offers { Stage::Told } else { Stage::Reloading };
                Step::Tell
            }
            Stage::Told if !offers => {
                self.stage = Stage::Reloading;
                Step::Wait
            }
            Stage::Wrong | Stage::Told => Step::Wait,
            Stage::Reloaded { wrong: RUNS.., .. } => Step::Failed,
            Stage::Reloaded { wrong: 1.., .. } if is_bit_exact => Step::Failed,
            Stage::Reloaded { right, wrong } if right + wrong >= RUNS => Step::Passed,
            Stage::Unproven { right: RUNS.. } => Step::Passed,
            _ if offers && self.job.is_none() && !self.waits_to_retry(now) => Step::Run,
            _ => Step::Wait,
        }
    }

    fn waits_to_retry(&self, now: Time) -> bool {
        self.retry_at.is_some_and(|at| now < at)
    }

    pub fn expect(&mut self, job: JobId) {
        self.job = Some(job);
    }

    pub fn ran(&mut self, is_right: bool) {
        let (right, wrong) = match self.stage {
            Stage::Unproven { right } => {
                self.stage =
                    if is_right { Stage::Unproven { right: right + 1 } } else { Stage::Wrong };
                return;
            }
            Stage::Reloaded { right, wrong } => (right, wrong),
            Stage::Wrong | Stage::Told | Stage::Reloading => (0, 0),
        };
        let (right, wrong) = (right + u32::from(is_right), wrong + u32::from(!is_right));
        self.stage = Stage::Reloaded { right, wrong };
    }

    pub fn did_not_run(&mut self, is_lost: bool, now: Time) {
        self.lost += u32::from(is_lost);
        self.retry_at = Some(now + RETRY_AFTER);
    }
}

pub struct Rechecks<C: Code> {
    /// Oldest first.
    pub pending: Vec<Pending<C>>,
    /// Those that we have seen fail, or that a server has told us of.
    pub failed: Vec<FailedRecheck>,
    /// The same, as last given to the store.
    reported: Vec<FailedRecheck>,
    /// Those that other frontends keep out.
    pub heard: Vec<Culprit>,
}

impl<C: Code> Rechecks<C> {
    pub fn new() -> Self {
        Self { pending: Vec::new(), failed: Vec::new(), reported: Vec::new(), heard: Vec::new() }
    }

    /// `odd` is one of the case's answers, which `server` gave.
    pub fn begin(
        &mut self,
        id: RecheckId,
        server: ServerInfo,
        case: &Case<C>,
        odd: &(Witness, C::Output),
        agreed: &C::Output,
        now: Time,
    ) {
        let agreeing = case.answers.iter().filter(|it| case.code.is_same(case.role, &it.1, agreed));
        let pending = Pending {
            id,
            server,
            bundle: case.code.digest(),
            input: case.code.detach(&case.input),
            agreed: agreed.clone(),
            witnesses: agreeing.map(|it| it.0.server).collect(),
            by: case.code.distance(&odd.1, agreed),
            class: case.class(),
            link: odd.0.link,
            stage: Stage::Wrong,
            job: None,
            // So an upkeep follows, which dials the server if we have no link to it.
            retry_at: Some(now + RETRY_AFTER),
            lost: 0,
        };
        push_bounded(&mut self.pending, pending);
    }

    /// The recheck that waited for this job, which has ended.
    pub fn take(&mut self, job: JobId) -> Option<&mut Pending<C>> {
        let pending = self.pending.iter_mut().find(|it| it.job == Some(job))?;
        pending.job = None;
        Some(pending)
    }

    pub fn fail(&mut self, mut failed: FailedRecheck) {
        if let Some(at) = self.pending.iter().position(|it| it.culprit() == culprit_of(&failed)) {
            failed.witnesses = self.pending.remove(at).witnesses;
        }
        if self.failed.iter().all(|it| it.id != failed.id) {
            push_bounded(&mut self.failed, failed);
        }
    }

    /// Forgets the failures that have been lifted, and the waits that are over.
    pub fn review(&mut self, fences: &Fences, now: Time) {
        self.failed.retain(|it| !fences.lifted.contains(&it.id));
        self.pending.iter_mut().for_each(|it| _ = it.retry_at.take_if(|at| *at <= now));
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

    /// The failures, if they have changed since the last call.
    pub fn report(&mut self) -> Option<Vec<FailedRecheck>> {
        (self.reported != self.failed).then(|| {
            self.reported.clone_from(&self.failed);
            self.failed.clone()
        })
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
