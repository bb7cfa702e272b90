//! How good a version's reconstructions are on the traffic that it really gets.
//!
//! Nearly every group ends with all of its outputs. Rebuilding one of them and comparing costs no
//! inference, and shows when the inputs have drifted from what the parity model was trained on.

use std::time::Duration;

use super::Group;
use crate::frontend::config::Config;
use crate::{Code, Time};

/// One complete group in this many is checked.
const SAMPLE_EVERY: u64 = 2;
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
pub enum Stance {
    Serve,
    /// Send it, but only to check it.
    Try,
    Withhold,
}

#[derive(Clone)]
pub struct Agreement {
    floor: f32,
    average: f32,
    complete_groups: u64,
    checks: u64,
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
        Self { floor, average, complete_groups: 0, checks: 0, state }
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

    pub fn stance(&self, now: Time) -> Stance {
        match self.state {
            State::Good => Stance::Serve,
            State::Drifted { trial_at, .. } if now >= trial_at => Stance::Try,
            _ => Stance::Withhold,
        }
    }

    /// Takes a group that has ended, and spends one of its outputs on a check.
    pub fn sample<C: Code>(&mut self, group: Group<C>, now: Time) {
        self.complete_groups += u64::from(group.is_complete());
        let wanted = match self.stance(now) {
            Stance::Serve => self.complete_groups.is_multiple_of(SAMPLE_EVERY),
            Stance::Try => true,
            Stance::Withhold => false,
        };
        if wanted
            && group.is_complete()
            && let Some(agrees) = group.would_agree(self.checks as usize)
        {
            self.count(agrees, now);
        }
    }

    fn count(&mut self, agrees: bool, now: Time) {
        self.checks += 1;
        let State::Drifted { rest, checks, agreed, .. } = &mut self.state else {
            self.average += (f32::from(u8::from(agrees)) - self.average) / WINDOW;
            if self.average < self.floor {
                self.state = State::resting(REST.0, now);
            }
            return;
        };
        (*checks, *agreed) = (*checks + 1, *agreed + u32::from(agrees));
        if *checks == TRIAL_CHECKS {
            self.average = *agreed as f32 / TRIAL_CHECKS as f32;
            self.state = if self.average >= (self.floor + RESUME_ABOVE).min(1.0) {
                State::Good
            } else {
                State::resting((*rest * 2).min(REST.1), now)
            };
        }
    }
}
