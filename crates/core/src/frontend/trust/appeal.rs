//! A new trial for a server whose accuser has gone, on the input that the server has kept.
//!
//! It is acquitted if it gives what most of the servers in service give, and two at least. Whoever
//! sent that input would get that output anyway. Outvoted servers have no say in it, or the loss of
//! sound ones would let wrong ones back.

use std::time::Duration;

use super::probation::Culprit;
use super::spot_checks::Witness;
use super::verdict::MISHAPS;
use crate::frontend::servers::Servers;
use crate::point::ServerId;
use crate::protocol::{JobId, LinkId};
use crate::{Code, Role, Time};

const SUMMON_EVERY: Duration = Duration::from_secs(1);
const FEWEST_BACKERS: usize = 2;

/// Hears one appeal at a time.
pub struct Court<C: Code> {
    pub appeal: Option<Appeal<C>>,
    summoned: Option<LinkId>,
    turn: usize,
    summon_at: Time,
}

/// One server at a time runs the input, beginning with the culprit, in case it has turned harmful.
pub struct Appeal<C: Code> {
    pub culprit: Culprit,
    pub input: C::Input,
    pub job: JobId,
    /// The culprit's output, and its tolerance.
    plea: Option<(C::Output, f32)>,
    asked: Vec<ServerId>,
    backers: Vec<ServerId>,
}

pub enum Step {
    Ask(LinkId),
    Acquit,
    Dismiss,
}

impl<C: Code> Court<C> {
    pub fn new() -> Self {
        Self { appeal: None, summoned: None, turn: 0, summon_at: Time::ZERO }
    }

    /// The next of these to ask for its evidence, if it is time.
    pub fn summon(
        &mut self,
        culprits: impl Iterator<Item = Culprit>,
        servers: &Servers,
        now: Time,
    ) -> Option<(LinkId, Culprit)> {
        if self.appeal.is_some() || now < self.summon_at {
            return None;
        }
        let can_win = culprits.filter(|it| servers.holding(it.bundle) >= FEWEST_BACKERS);
        let ready =
            Vec::from_iter(can_win.filter_map(|it| Some((servers.ready_for_trial(it)?, it))));
        let (link, culprit) = ready[self.turn.checked_rem(ready.len())?];
        (self.summoned, self.summon_at) = (Some(link), now + SUMMON_EVERY);
        self.turn += 1;
        Some((link, culprit))
    }

    /// Whether evidence on this link was asked for, and so is to be heard.
    pub fn admits(&mut self, link: LinkId) -> bool {
        self.summoned.take_if(|it| *it == link).is_some()
    }

    /// The appeal that waits for this job.
    pub fn take(&mut self, job: JobId) -> Option<Appeal<C>> {
        self.appeal.take_if(|it| it.job == job)
    }

    /// After an acquittal there may be more to come.
    pub fn hurry(&mut self, now: Time) {
        self.summon_at = now;
    }

    /// A server has been lost with an appeal's input.
    pub fn rest(&mut self, now: Time) {
        self.summon_at = now + MISHAPS.1;
    }
}

impl<C: Code> Appeal<C> {
    /// `job` is the culprit's own run of the input.
    pub fn new(culprit: Culprit, input: C::Input, job: JobId) -> Self {
        Self { culprit, input, job, plea: None, asked: Vec::new(), backers: Vec::new() }
    }

    /// Takes the output of its job.
    pub fn count(&mut self, code: &C, witness: Witness, output: C::Output) {
        let Some((plea, tolerance)) = &self.plea else {
            self.plea = Some((output, witness.tolerance));
            return;
        };
        if code.is_same(Role::Model, &output, plea) || code.distance(&output, plea) <= *tolerance {
            self.backers.push(witness.server);
        }
    }

    pub fn next_step(&mut self, servers: &Servers) -> Step {
        let jury = Vec::from_iter(servers.jury(self.culprit));
        let needed = FEWEST_BACKERS.max(jury.len() / 2 + 1);
        let backers =
            self.backers.iter().filter(|&&it| jury.iter().any(|juror| juror.0 == it)).count();
        let unasked = jury.iter().filter(|it| !self.asked.contains(&it.0));
        let unasked = Vec::from_iter(unasked.filter_map(|&(server, link)| Some((server, link?))));
        match unasked.first() {
            _ if backers >= needed => Step::Acquit,
            Some(&(server, link)) if self.plea.is_some() && backers + unasked.len() >= needed => {
                self.asked.push(server);
                Step::Ask(link)
            }
            _ => Step::Dismiss,
        }
    }
}
