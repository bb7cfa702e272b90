//! The stages of one server's recheck.

use std::time::Duration;

use super::case::Case;
use crate::frontend::servers::{
    Culprit, FailedRecheck, MachineId, Machines, ServerInfo, Verdict, Witness,
};
use crate::numerics::Numerics;
use crate::protocol::{JobId, LinkId, RecheckId};
use crate::{Code, Fingerprint, Role, Time};

/// It runs the input this many times, since it may be wrong only now and then.
const RUNS: u32 = 100;
/// See [`Stage::Control`].
const CONTROL_RUNS: u32 = 500;
/// After so many losses in a row, the input is sent only [seldom](RETRY_AFTER_LOSSES), as it may be
/// their cause. So may the network, and only a wrong output is a verdict.
const MOST_LOST: u32 = 3;
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// The wait after a vote with no majority doubles up to this.
const VOTE_EVERY: Duration = Duration::from_secs(5);
const RETRY_AFTER_LOSSES: Duration = Duration::from_secs(60);
/// A reload may end the server, so the store gets this long to record the evidence first.
const STORED_WITHIN: Duration = Duration::from_secs(2);

/// One recheck under way.
pub struct Pending<C: Code> {
    pub record: FailedRecheck,
    /// The accused one, once it is known. Only its own outputs can clear it, whoever has its address.
    pub machine: Option<MachineId>,
    pub input: C::Input,
    pub fingerprint: Fingerprint,
    /// The output that was disputed, if we saw it.
    pub own: Option<C::Output>,
    /// What most servers give, once a vote has shown that.
    pub agreed: Option<C::Output>,
    /// See [`Case::slack_of`].
    pub slack: f32,
    pub numerics: Numerics,
    /// A new link may lead to a new process, so the stage holds for this one only.
    link: LinkId,
    stage: Stage,
    pub job: Option<JobId>,
    pub retry_at: Option<Time>,
    /// Votes that found no majority.
    pub ties: u32,
    tell_by: Option<Time>,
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
    /// It does not repeat itself to the bit, and only some of its runs were wrong. That is the
    /// input's doing if a witness wavers on it too, and otherwise a fault.
    Control {
        right: u32,
    },
    Excused,
}

/// What a recheck needs next.
pub enum Step {
    Wait,
    Vote,
    Tell,
    Run,
    RunOnAWitness,
    Passed,
    Failed,
}

impl<C: Code> Pending<C> {
    pub fn new(
        (id, verdict): (RecheckId, Verdict),
        (server, witness): (ServerInfo, Witness),
        (code, input): (&C, C::Input),
        own: Option<C::Output>,
        now: Time,
    ) -> Self {
        let bundle = code.digest();
        Self {
            fingerprint: code.fingerprint(&input),
            record: FailedRecheck { id, server, bundle, verdict, witnesses: Vec::new() },
            machine: None,
            input,
            stage: if own.is_some() { Stage::Wrong } else { Stage::Unproven { right: 0 } },
            own,
            agreed: None,
            numerics: witness.numerics,
            slack: 0.0,
            link: witness.link,
            job: None,
            // So an upkeep follows, which dials the server if we have no link to it.
            retry_at: Some(now + RETRY_AFTER),
            ties: 0,
            tell_by: None,
            lost: 0,
        }
    }

    /// For a server that another recheck has ordered to reload.
    pub fn has_reloaded(&mut self) {
        self.stage = Stage::Reloading;
    }

    pub fn culprit(&self) -> Culprit {
        self.record.culprit()
    }

    /// Whether its address has passed to another machine.
    pub fn has_moved(&self, machines: &Machines) -> bool {
        self.machine.is_some_and(|it| machines.has_moved(self.culprit().server, it))
    }

    /// Whether a sound server with these `numerics` could give this output, where most give the agreed one.
    pub fn allows(&self, code: &C, numerics: Numerics, output: &C::Output) -> bool {
        let slack = self.slack.max(numerics.slack(code, Role::Model));
        self.agreed.as_ref().is_some_and(|agreed| {
            code.is_same(Role::Model, output, agreed) || code.distance(output, agreed) <= slack
        })
    }

    pub fn concerns(&self, case: &Case<C>) -> bool {
        self.record.bundle == case.code.digest() && self.input == case.input
    }

    /// Whether this vote would show what its output should be.
    pub fn awaits(&self, case: &Case<C>) -> bool {
        self.agreed.is_none() && self.concerns(case)
    }

    /// `server` is at the culprit's address now. It may offer the bundle, or be rechecking it.
    pub fn step(
        &mut self,
        (server, offers, is_rechecking): (Witness, bool, bool),
        is_stored: bool,
        now: Time,
    ) -> Step {
        if std::mem::replace(&mut self.link, server.link) != server.link {
            (self.stage, self.job) = (Stage::Unproven { right: 0 }, None);
        }
        self.numerics = server.numerics;
        // One fresh load serves all of its rechecks. A second would count as another fault.
        if is_rechecking && self.agreed.is_none() {
            self.has_reloaded();
        }
        match self.stage {
            _ if self.agreed.is_none() && offers && !self.waits_to_retry(now) => Step::Vote,
            _ if self.agreed.is_none() => Step::Wait,
            Stage::Wrong
                if !is_stored && now < *self.tell_by.get_or_insert(now + STORED_WITHIN) =>
            {
                self.retry_at = Some(now + RETRY_AFTER);
                Step::Wait
            }
            Stage::Wrong if offers || is_rechecking => {
                self.stage = if offers { Stage::Told } else { Stage::Reloading };
                Step::Tell
            }
            Stage::Told if !offers => {
                self.stage = Stage::Reloading;
                Step::Wait
            }
            Stage::Wrong | Stage::Told => Step::Wait,
            Stage::Reloaded { wrong: RUNS.., .. } | Stage::Control { right: CONTROL_RUNS.. } => {
                Step::Failed
            }
            Stage::Reloaded { wrong: 1.., .. } if !server.numerics.may_waver => Step::Failed,
            Stage::Reloaded { right: 1.., wrong: 1.. } => {
                self.stage = Stage::Control { right: 0 };
                Step::RunOnAWitness
            }
            Stage::Reloaded { right: RUNS.., .. }
            | Stage::Unproven { right: RUNS.. }
            | Stage::Excused => Step::Passed,
            _ if !offers || self.job.is_some() || self.waits_to_retry(now) => Step::Wait,
            Stage::Control { .. } => Step::RunOnAWitness,
            _ => Step::Run,
        }
    }

    fn waits_to_retry(&self, now: Time) -> bool {
        self.retry_at.is_some_and(|at| now < at)
    }

    pub fn ran(&mut self, is_right: bool) {
        self.lost = 0;
        let count = |right, wrong| Stage::Reloaded {
            right: right + u32::from(is_right),
            wrong: wrong + u32::from(!is_right),
        };
        self.stage = match self.stage {
            Stage::Unproven { right } if is_right => Stage::Unproven { right: right + 1 },
            Stage::Unproven { .. } => {
                self.record.verdict = Verdict::Outvoted;
                Stage::Wrong
            }
            Stage::Control { right } if is_right => Stage::Control { right: right + 1 },
            Stage::Control { .. } | Stage::Excused => Stage::Excused,
            Stage::Reloaded { right, wrong } => count(right, wrong),
            Stage::Wrong | Stage::Told | Stage::Reloading => count(0, 0),
        };
    }

    pub fn did_not_run(&mut self, is_lost: bool, now: Time) {
        self.lost += u32::from(is_lost);
        let may_be_harmful = is_lost && self.lost >= MOST_LOST;
        self.retry_at = Some(now + if may_be_harmful { RETRY_AFTER_LOSSES } else { RETRY_AFTER });
    }

    pub fn vote_later(&mut self, may_be_harmful: bool, now: Time) {
        let wait = RETRY_AFTER.saturating_mul(2_u32.saturating_pow(self.ties)).min(VOTE_EVERY);
        self.retry_at = Some(now + if may_be_harmful { RETRY_AFTER_LOSSES } else { wait });
        (self.agreed, self.ties) = (None, self.ties + 1);
    }
}
