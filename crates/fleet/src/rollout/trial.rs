//! One node's running count of how a canary or a mirror fares.

use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use tailcut_core::frontend::Refusal;

use crate::records::{Counts, Period, Stage};

/// So many misses beyond the [usual share](Period::USUAL_MISSES) raise the alarm. The number is drawn
/// afresh for each round, so that no client can foresee a pause.
const ALARM_AT: Range<f64> = 18.0..26.0;
/// After so many answers in a row, a paused canary's jobs have left the servers.
const ANSWERS_FOR_CALM: u64 = 16;
/// With no request for so long, the traffic has stopped.
const IDLE_AFTER_S: u32 = 5;

/// It lasts until the canary's share changes.
#[derive(Debug, Default)]
pub struct Trial(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    counts: Counts,
    /// The stage and the round, once the node has told them.
    step: Option<(Stage, u32)>,
    /// The misses beyond the usual share, since the last time that there were none (a CUSUM).
    excess: f64,
    alarm_at: f64,
    answers_in_a_row: u64,
    /// For how much longer it [has traffic](Counts::has_traffic), if no request comes.
    busy_for_s: u32,
    quickest_old_answer: Option<Duration>,
    quickest_named_answer: Option<Duration>,
    /// The most time that any of the canary's misses had.
    longest_miss: Option<Duration>,
}

/// A request that has been given its version, and has not been counted yet.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    is_canary: bool,
    stage: Stage,
    round: u32,
}

/// How a request ended.
#[derive(Clone, Copy, Debug)]
pub enum Ending {
    Answered {
        took: Duration,
    },
    Missed {
        refusal: Refusal,
        allowed: Duration,
    },
    /// Either version would have turned it away.
    Void,
}

impl Trial {
    /// Follows the rollout's record.
    pub fn enter(&self, stage: Stage, round: u32) {
        let state = &mut *self.0.lock().unwrap();
        if state.step.replace((stage, round)).is_none_or(|(_, before)| before != round) {
            let Counts { old, new, open, mirrored, agreed, .. } = state.counts;
            state.counts =
                Counts { old, new, earlier: new, open, mirrored, agreed, ..Counts::default() };
            (state.excess, state.alarm_at) = (0.0, rand::random_range(ALARM_AT));
        }
    }

    /// Call it once a second.
    pub fn tick(&self) {
        let busy_for_s = &mut self.0.lock().unwrap().busy_for_s;
        *busy_for_s = busy_for_s.saturating_sub(1);
    }

    /// Whether the new version is to get only the requests that name it.
    pub fn is_paused(&self) -> bool {
        self.0.lock().unwrap().stage().is_pause()
    }

    pub fn open_request(&self, is_canary: bool) -> Ticket {
        let state = &mut *self.0.lock().unwrap();
        state.counts.open += u64::from(is_canary);
        // The pause may have begun since its version was chosen.
        let stage = if is_canary { Stage::Watching } else { state.stage() };
        Ticket { is_canary, stage, round: state.round() }
    }

    /// A request counts for the period in which it began.
    pub fn end_request(&self, Ticket { is_canary, stage, round }: Ticket, ending: Ending) {
        let state = &mut *self.0.lock().unwrap();
        state.counts.open -= u64::from(is_canary);
        let refusal = match ending {
            Ending::Answered { took } => {
                if !is_canary && state.quickest_old_answer.is_none_or(|it| took < it) {
                    state.quickest_old_answer = Some(took);
                }
                None
            }
            // A client can see which version it is given, and could aim such requests at the canary.
            Ending::Missed { allowed, .. } if Some(allowed) < state.quickest_old_answer => return,
            Ending::Missed { refusal, allowed } => {
                state.longest_miss = state.longest_miss.max(is_canary.then_some(allowed));
                Some(refusal)
            }
            Ending::Void => return,
        };
        state.busy_for_s = IDLE_AFTER_S;
        if !stage.is_pause() {
            if is_canary { &mut state.counts.new } else { &mut state.counts.old }.count(refusal);
        }
        if round != state.round() {
            if is_canary {
                state.counts.earlier.count(refusal);
            }
            return;
        }
        let (period, missed) = (state.counts.period(stage), u64::from(refusal.is_some()));
        *period = *period + Period { all: 1, missed, lost_backends: 0 };
        if stage.is_pause() {
            state.answers_in_a_row = if missed > 0 { 0 } else { state.answers_in_a_row + 1 };
            state.counts.is_still_missing =
                state.counts.draining.missed > 0 && state.answers_in_a_row < ANSWERS_FOR_CALM;
        } else if !state.counts.is_alarmed {
            state.excess = (state.excess + missed as f64 - Period::USUAL_MISSES).max(0.0);
            if state.excess == 0.0 {
                state.counts.before_trouble = state.counts.running.all;
            }
            state.counts.is_alarmed =
                state.stage() == Stage::Watching && state.excess > state.alarm_at;
        }
    }

    /// For a request that named the new version.
    pub fn note_named_answer(&self, took: Duration) {
        let quickest = &mut self.0.lock().unwrap().quickest_named_answer;
        *quickest = Some(quickest.map_or(took, |it| it.min(took)));
    }

    pub fn count_lost_backends(&self, lost: u64) {
        let state = &mut *self.0.lock().unwrap();
        state.counts.period(state.stage()).lost_backends += lost;
    }

    pub fn count_mirrored(&self, agrees: Result<bool, Refusal>) {
        let counts = &mut self.0.lock().unwrap().counts;
        counts.mirrored.count(agrees.err());
        counts.agreed += u64::from(agrees == Ok(true));
    }

    pub fn counts(&self) -> Counts {
        let State { counts, longest_miss, quickest_named_answer, busy_for_s, .. } =
            *self.0.lock().unwrap();
        Counts {
            has_traffic: busy_for_s > 0 || counts.open > 0,
            is_too_slow: longest_miss.is_some() && longest_miss < quickest_named_answer,
            ..counts
        }
    }
}

impl State {
    /// A frontend that has raised the alarm pauses at once, since the store may be slow or down.
    fn stage(&self) -> Stage {
        match self.step {
            Some((Stage::Watching, _)) if self.counts.is_alarmed => Stage::Draining,
            Some((stage, _)) => stage,
            None => Stage::Excused,
        }
    }

    fn round(&self) -> u32 {
        self.step.map_or(0, |(_, round)| round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn watching() -> Trial {
        let trial = Trial::default();
        trial.enter(Stage::Watching, 0);
        trial
    }

    fn miss(trial: &Trial, allowed_ms: u64) {
        let (refusal, allowed) = (Refusal::Deadline, Duration::from_millis(allowed_ms));
        trial.end_request(trial.open_request(true), Ending::Missed { refusal, allowed });
    }

    fn answer(trial: &Trial, is_canary: bool) {
        let took = Duration::from_millis(30);
        trial.end_request(trial.open_request(is_canary), Ending::Answered { took });
    }

    fn misses_until_a_pause(trial: &Trial) -> Option<usize> {
        (0..100).position(|_| {
            miss(trial, 60);
            trial.is_paused()
        })
    }

    #[test]
    fn a_long_good_run_does_not_delay_the_pause_and_the_next_round_ends_it() {
        let trial = watching();
        (0..100_000).for_each(|_| answer(&trial, true));
        assert!(misses_until_a_pause(&trial).is_some_and(|it| it < 30));
        trial.enter(Stage::Watching, 1);
        assert!(!trial.is_paused());
        trial.enter(Stage::Excused, 2);
        assert_eq!(misses_until_a_pause(&trial), None);
    }

    #[test]
    fn the_number_of_misses_that_brings_a_pause_varies() {
        let first = misses_until_a_pause(&watching());
        assert!((0..100).any(|_| misses_until_a_pause(&watching()) != first));
    }

    #[test]
    fn a_request_with_less_time_than_the_old_version_ever_took_is_not_counted() {
        let trial = watching();
        answer(&trial, false);
        [29, 31].into_iter().for_each(|allowed_ms| miss(&trial, allowed_ms));
        assert_eq!((trial.counts().new.missed, trial.counts().open), (1, 0));
    }

    #[test]
    fn a_request_that_ends_in_a_pause_counts_for_the_time_before_it() {
        let trial = watching();
        let ticket = trial.open_request(false);
        trial.enter(Stage::Paused, 0);
        trial.end_request(ticket, Ending::Answered { took: Duration::ZERO });
        assert_eq!((trial.counts().running.all, trial.counts().paused.all), (1, 0));
    }
}
