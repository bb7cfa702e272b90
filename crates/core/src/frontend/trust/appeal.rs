//! A new trial for a server, on an input that it was outvoted on and has kept.
//!
//! One whose accuser has gone is acquitted if it gives what most of the servers in service give, and
//! two at least. Whoever sent that input would get that output anyway. Outvoted servers have no say in
//! it, or the loss of sound ones would let wrong ones back.
//!
//! One that has been acquitted is on [parole](super::parole). In a rehearing it is outvoted again if
//! most of all the servers agree on another output. There the outvoted ones count in its favour, as
//! they could in the [verdict](super::verdict)'s own vote, or the two would undo each other for ever.

use std::time::Duration;

use rand::Rng;

use super::parole::Paroles;
use super::probation::Culprit;
use super::spot_checks::Witness;
use super::verdict::MISHAPS;
use crate::frontend::servers::Servers;
use crate::point::ServerId;
use crate::protocol::{JobId, LinkId};
use crate::{Code, Fingerprint, Role, Time};

const SUMMON_EVERY: Duration = Duration::from_secs(1);
const FEWEST_BACKERS: usize = 2;
/// Frontends come back to a harmful input at times so far apart that each can warn the next.
const SPREAD: Duration = Duration::from_secs(60);

/// Hears one appeal or rehearing at a time.
pub struct Court<C: Code> {
    pub appeal: Option<Appeal<C>>,
    pub paroles: Paroles,
    summoned: Option<LinkId>,
    /// Whether the last summons was for a rehearing. Those take turns with appeals.
    is_rehearing: bool,
    turn: usize,
    summon_at: Time,
    /// What goes wrong in a rehearing puts off no appeal.
    rehear_at: Time,
    /// When servers have lately fallen silent with a job of ours.
    silences: Vec<Time>,
}

/// One server at a time runs the input, beginning with the culprit, in case it has turned harmful.
pub struct Appeal<C: Code> {
    pub culprit: Culprit,
    pub input: C::Input,
    pub name: Fingerprint,
    pub job: JobId,
    is_rehearing: bool,
    asked: Vec<ServerId>,
    /// The outputs so far, with those that agree together. The very first is the culprit's own.
    sides: Vec<Vec<Testimony<C>>>,
}

type Testimony<C> = (Witness, <C as Code>::Output);

pub enum Step<C: Code> {
    Ask(LinkId),
    Acquit,
    /// With the culprit, its [distance](Code::distance) from the majority, and that majority.
    Convict(Witness, f32, Vec<Testimony<C>>),
    Dismiss,
}

impl<C: Code> Court<C> {
    pub fn new() -> Self {
        Self {
            appeal: None,
            paroles: Paroles::default(),
            summoned: None,
            is_rehearing: false,
            turn: 0,
            summon_at: Time::ZERO,
            rehear_at: Time::ZERO,
            silences: Vec::new(),
        }
    }

    /// The next server to ask for its evidence, if it is time. Its case must be `is_open`.
    pub fn summon(
        &mut self,
        is_open: impl Fn(Culprit) -> bool,
        servers: &Servers,
        now: Time,
    ) -> Option<(LinkId, Culprit)> {
        if self.appeal.is_some() || now < self.summon_at {
            return None;
        }
        let can_be_heard = |it| is_open(it) && servers.holding(it.bundle) >= FEWEST_BACKERS;
        let appellants = servers.confessors().filter(|&it| can_be_heard(it));
        let ready =
            Vec::from_iter(appellants.filter_map(|it| Some((servers.ready_for_trial(it)?, it))));
        let may_rehear = now >= self.rehear_at && (ready.is_empty() || !self.is_rehearing);
        let rehearing = may_rehear.then(|| self.paroles.next(can_be_heard, servers, now)).flatten();
        let (link, culprit) =
            rehearing.or_else(|| Some(ready[self.turn.checked_rem(ready.len())?]))?;
        (self.summoned, self.summon_at) = (Some(link), now + SUMMON_EVERY);
        self.is_rehearing = rehearing.is_some();
        self.turn += usize::from(!self.is_rehearing);
        Some((link, culprit))
    }

    /// Whether evidence on this link was asked for, and so is to be heard.
    pub fn admits(&mut self, link: LinkId) -> bool {
        self.summoned.take_if(|it| *it == link).is_some()
    }

    /// `job` is the culprit's own run of the input.
    pub fn open(&mut self, culprit: Culprit, input: C::Input, name: Fingerprint, job: JobId) {
        let (is_rehearing, asked, sides) = (self.is_rehearing, Vec::new(), Vec::new());
        self.appeal = Some(Appeal { culprit, input, name, job, is_rehearing, asked, sides });
    }

    /// The appeal that waits for this job.
    pub fn take(&mut self, job: JobId) -> Option<Appeal<C>> {
        self.appeal.take_if(|it| it.job == job)
    }

    /// After one decision there may be more to come.
    pub fn hurry(&mut self, now: Time) {
        self.summon_at = now;
    }

    /// The input that it summoned is in quarantine.
    pub fn adjourn(&mut self, rng: &mut impl Rng, now: Time) {
        self.put_off(now + SPREAD.mul_f32(rng.random()));
    }

    fn put_off(&mut self, from: Time) {
        let next_at = if self.is_rehearing { &mut self.rehear_at } else { &mut self.summon_at };
        *next_at = from + SUMMON_EVERY;
    }

    /// A server has been lost with that input.
    pub fn rest(&mut self, rng: &mut impl Rng, now: Time) {
        self.adjourn(rng, now + MISHAPS.1);
    }

    /// A server has fallen silent with that input. Most likely it was paused before it was asked, so
    /// unless that keeps happening, we wait only for what other frontends have to say.
    pub fn note_silence(&mut self, rng: &mut impl Rng, now: Time) {
        self.silences.retain(|&at| now < at + MISHAPS.1);
        self.silences.push(now);
        if self.silences.len() < MISHAPS.0 { self.put_off(now) } else { self.rest(rng, now) }
    }
}

impl<C: Code> Appeal<C> {
    /// Whether the culprit has run the input, so that the job is another server's.
    pub fn is_with_the_jury(&self) -> bool {
        !self.sides.is_empty()
    }

    /// Takes the output of its job.
    pub fn count(&mut self, code: &C, witness: Witness, output: C::Output) {
        let bears_out = |(first, its): &Testimony<C>| {
            code.is_same(Role::Model, &output, its)
                || code.distance(&output, its) <= first.tolerance
        };
        match self.sides.iter_mut().find(|side| bears_out(&side[0])) {
            Some(side) => side.push((witness, output)),
            None => self.sides.push(vec![(witness, output)]),
        }
    }

    pub fn next_step(&mut self, code: &C, servers: &Servers) -> Step<C> {
        let Some((ours, others)) = self.sides.split_first() else { return Step::Dismiss };
        let jury = Vec::from_iter(servers.jury(self.culprit));
        let is_juror = |vote: &&Testimony<C>| jury.iter().any(|it| it.0 == vote.0.server);
        // The votes for a change, and how many it takes.
        let (votes, majority) = if self.is_rehearing {
            let others = others.iter().map(|side| Vec::from_iter(side.iter().filter(is_juror)));
            (others.max_by_key(Vec::len).unwrap_or_default(), servers.majority(self.culprit.bundle))
        } else {
            (Vec::from_iter(ours.iter().filter(is_juror)), jury.len() / 2 + 1)
        };
        let needed = FEWEST_BACKERS.max(majority);
        let unasked = jury.iter().filter(|it| !self.asked.contains(&it.0));
        let unasked = Vec::from_iter(unasked.filter_map(|&(server, link)| Some((server, link?))));
        match unasked.first() {
            _ if votes.len() >= needed && self.is_rehearing => {
                let (culprit, plea) = &ours[0];
                let by = code.distance(&votes[0].1, plea);
                Step::Convict(*culprit, by, votes.into_iter().cloned().collect())
            }
            _ if votes.len() >= needed => Step::Acquit,
            Some(&(server, link)) if votes.len() + unasked.len() >= needed => {
                self.asked.push(server);
                Step::Ask(link)
            }
            _ => Step::Dismiss,
        }
    }
}
