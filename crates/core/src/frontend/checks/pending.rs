//! The stages of one server's recheck.

use std::time::Duration;

use super::case::Case;
use crate::frontend::servers::{Culprit, ServerInfo, Witness};
use crate::point::ServerId;
use crate::protocol::{Class, JobId, LinkId, RecheckId};
use crate::{Code, Digest, Time};

/// It runs the input this many times, since it may be wrong only now and then.
const RUNS: u32 = 100;
/// A server that is lost this often with the input has failed, and is not sent it again.
const MOST_LOST: u32 = 3;
const RETRY_AFTER: Duration = Duration::from_millis(100);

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
    pub job: Option<JobId>,
    pub retry_at: Option<Time>,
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
    /// `odd` is one of the case's answers, which `server` gave.
    pub fn new(
        id: RecheckId,
        server: ServerInfo,
        case: &Case<C>,
        odd: &(Witness, C::Output),
        agreed: &C::Output,
        now: Time,
    ) -> Self {
        let agreeing = case.answers.iter().filter(|it| case.code.is_same(case.role, &it.1, agreed));
        Self {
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
        }
    }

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
