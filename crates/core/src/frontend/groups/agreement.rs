//! How good a version's reconstructions are on the traffic that it really gets.
//!
//! Nearly every group ends with all of its outputs. Rebuilding one of them and comparing costs no
//! inference, and shows when the inputs have drifted from what the parity model was trained on.
//! Reconstructions that clients get are compared too, with exact outputs that come after them.

use std::time::Duration;

use super::Group;
use super::classes::Classes;
use crate::frontend::config::Config;
use crate::{Code, Time};

/// One complete group in this many is checked.
const SAMPLE_EVERY: u64 = 2;
/// For this many reconstructions that no late output has checked, one gets a job for that.
const CHECK_EVERY: u64 = 8;
/// This many with no check of any kind between them mean that those jobs come to nothing.
const MOST_UNCHECKED: u64 = 64;
/// The average spans about this many checks, which puts its noise near one point.
const WINDOW: f32 = 256.0;
/// Unless the operator sets one, the floor is no less than this share of what training measured.
const SHARE_OF_TRAINED: f32 = 0.8;
/// Reconstructions resume this far above the floor, so that they do not flicker on and off.
const RESUME_ABOVE: f32 = 0.02;
/// Only parity can show that the inputs are back to normal, so this many groups are tried now and then.
const TRIAL_CHECKS: u32 = 128;
/// The rest before a trial doubles with each one that fails, from the first of these to the second.
const REST: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(300));

/// What to do about parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParityMode {
    Serve,
    /// Send it, but only to check it.
    Try,
    Withhold,
}

/// A query's exact output, and its reconstruction.
pub struct Compared<C: Code> {
    pub input: C::Input,
    pub exact: C::Output,
    pub rebuilt: C::Output,
}

#[derive(Clone)]
pub struct Agreement {
    floor: f32,
    average: f32,
    /// The same for queries that had no exact output in time, which the others could outnumber.
    where_needed: f32,
    /// And for those of them that had a job to check them. Each stands for several.
    where_sampled: f32,
    complete_groups: u64,
    checks: u64,
    classes: Classes,
    /// Reconstructions served since the last check, and since when those have been too many.
    unchecked: u64,
    in_doubt_since: Time,
    /// Those since a job was last due to check one, less those whose own jobs have done so.
    /// Complete groups say too little about them.
    unverified: u64,
    /// Whether the last job to check one came to nothing, or could not be sent. Then complete
    /// groups do not count as checks at all.
    is_spurned: bool,
    state: State,
}

#[derive(Clone)]
enum State {
    Good,
    /// It was below the floor on held-out data, so there is nothing to wait for.
    Useless,
    Drifted {
        rest: Duration,
        trial_at: Time,
        checks: u32,
        agreed: u32,
    },
}

impl State {
    fn resting(rest: Duration, now: Time) -> Self {
        Self::Drifted { rest, trial_at: now + rest, checks: 0, agreed: 0 }
    }
}

impl Agreement {
    pub fn new(code: &impl Code, chosen_floor: Option<f32>) -> Self {
        let average = code.measured_agreement();
        let default = Config::DEFAULT_AGREEMENT_FLOOR.max(SHARE_OF_TRAINED * average);
        let floor = chosen_floor.unwrap_or(default);
        let state = if average < floor { State::Useless } else { State::Good };
        Self {
            floor,
            average,
            where_needed: average,
            where_sampled: average,
            complete_groups: 0,
            checks: 0,
            classes: Classes::new(average, floor),
            unchecked: 0,
            in_doubt_since: Time::ZERO,
            unverified: 0,
            is_spurned: false,
            state,
        }
    }

    pub fn floor(&self) -> f32 {
        self.floor
    }

    pub fn average(&self) -> f32 {
        self.average
    }

    pub fn checks(&self) -> u64 {
        self.checks
    }

    pub fn is_too_low(&self) -> bool {
        !matches!(self.state, State::Good)
    }

    pub fn mode(&self, now: Time) -> ParityMode {
        match self.state {
            State::Good => ParityMode::Serve,
            State::Drifted { trial_at, .. } if now >= trial_at => ParityMode::Try,
            _ => ParityMode::Withhold,
        }
    }

    /// Counts a reconstruction that a client has had, and returns whether to check it at a cost. If
    /// checks have stopped coming for longer than they could `take`, so do reconstructions.
    pub fn served(&mut self, take: Duration, now: Time) -> bool {
        (self.unchecked, self.unverified) = (self.unchecked + 1, self.unverified + 1);
        if self.unchecked == MOST_UNCHECKED {
            self.in_doubt_since = now;
        } else if self.unchecked > MOST_UNCHECKED && now - self.in_doubt_since > take {
            (self.state, self.unchecked) = (State::resting(REST.0, now), 0);
            self.is_spurned = false;
        }
        self.unverified %= CHECK_EVERY;
        self.unverified == 0
    }

    pub fn check_failed(&mut self) {
        self.is_spurned = true;
    }

    /// Takes a group that has ended, and spends its outputs on checks.
    pub fn sample<C: Code>(&mut self, mut group: Group<C>, now: Time) {
        let mode = self.mode(now);
        if !group.is_complete() || mode == ParityMode::Withhold {
            return;
        }
        self.complete_groups += 1;
        let code = group.code().clone();
        let is_sampled =
            mode == ParityMode::Try || self.complete_groups.is_multiple_of(SAMPLE_EVERY);
        // Members take turns for the average, which must not favour any class. Between those checks,
        // the rarest class has one of its own.
        let turn = is_sampled.then(|| self.checks as usize % group.members().len());
        if turn.is_none() || mode == ParityMode::Try {
            let rarity = |output| self.classes.least_checks(&code.classes(output));
            let rarest = group.outputs().map(|(slot, output)| (rarity(output), slot)).min();
            let rarest = rarest.filter(|&(checks, slot)| checks < u64::MAX && Some(slot) != turn);
            if let Some(both) = rarest.and_then(|(_, slot)| group.rehearse(slot)) {
                self.count_classes(&*code, &both, now);
            }
        }
        if let Some(both) = turn.and_then(|slot| group.rehearse(slot)) {
            self.compare(&*code, &both, now);
        }
    }

    /// Takes an exact output that came too late for its client, or from a job that `is_check`.
    pub fn compare_late<C: Code>(
        &mut self,
        code: &C,
        both: &Compared<C>,
        is_check: bool,
        now: Time,
    ) {
        if self.mode(now) == ParityMode::Withhold {
            return;
        }
        self.is_spurned = false;
        let (agrees, floor) = (code.same_label(&both.exact, &both.rebuilt), self.floor);
        // It sinks no further than the floor, so that a few checks can show that it has recovered.
        let add_to = |kept: &mut f32| {
            let average = *kept + (f32::from(u8::from(agrees)) - *kept) / WINDOW;
            *kept = average.max(floor);
            average
        };
        let mut average = add_to(&mut self.where_needed);
        if is_check {
            average = average.min(add_to(&mut self.where_sampled));
        } else {
            self.unverified = self.unverified.saturating_sub(1);
        }
        if average < self.floor {
            self.average = average;
            self.rest(now);
        }
        self.compare(code, both, now);
    }

    fn compare<C: Code>(&mut self, code: &C, both: &Compared<C>, now: Time) {
        if self.mode(now) != ParityMode::Withhold {
            self.count_classes(code, both, now);
        }
        if self.mode(now) != ParityMode::Withhold {
            self.count(code.same_label(&both.exact, &both.rebuilt), now);
        }
    }

    fn count_classes<C: Code>(&mut self, code: &C, both: &Compared<C>, now: Time) {
        let (exact, rebuilt) = (code.classes(&both.exact), code.classes(&both.rebuilt));
        if let Some(kept) = self.classes.count(&exact, &rebuilt, || code.fingerprint(&both.input)) {
            self.average = kept;
            self.rest(now);
        }
    }

    fn count(&mut self, agrees: bool, now: Time) {
        self.checks += 1;
        if !self.is_spurned {
            self.unchecked = 0;
        }
        let State::Drifted { checks, agreed, .. } = &mut self.state else {
            self.average += (f32::from(u8::from(agrees)) - self.average) / WINDOW;
            if self.average < self.floor {
                self.rest(now);
            }
            return;
        };
        (*checks, *agreed) = (*checks + 1, *agreed + u32::from(agrees));
        if *checks == TRIAL_CHECKS {
            self.average = *agreed as f32 / TRIAL_CHECKS as f32;
            if self.average >= (self.floor + RESUME_ABOVE).min(1.0) {
                self.state = State::Good;
            } else {
                self.rest(now);
            }
        }
    }

    fn rest(&mut self, now: Time) {
        let rest = match self.state {
            State::Drifted { rest, .. } => (2 * rest).min(REST.1),
            _ => REST.0,
        };
        self.state = State::resting(rest, now);
    }
}
