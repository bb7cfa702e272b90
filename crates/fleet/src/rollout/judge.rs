//! Judges a canary by pausing it.
//!
//! ```text
//! Watching -trouble-> Draining -> Paused -it stopped--> Watching, or in the end a rollback
//!     ^                             |
//!     '-------- Excused <-it went on'
//! ```
//!
//! A canary that fills the servers or crashes their backends harms the old version too, so comparing
//! the two shows nothing. Only taking its traffic away tells it from a fleet that is in trouble anyway.
//! Journal 3200 has the rates of wrong verdicts, from `tests/fleet/canaries.rs`.

use std::time::Duration;

use crate::records::{Counts, Pauses, Period, Stage, Suspicion};

/// Frontends that each miss too few to raise the alarm do so together, with so many unusual misses.
const FLEET_ALARM_AT: f64 = 32.0;
/// So many call for another pause before an excused canary is promoted. The trouble may be its own by now.
const LAST_LOOK_AT: f64 = 8.0;
/// Time for every frontend to have reported from within the pause.
const SHORTEST_DRAIN: Duration = Duration::from_secs(1);
/// A job that hangs shows only at a server's inference timeout, which is 5 s by default.
const DRAIN_AFTER_LOSSES: Duration = Duration::from_secs(6);
const LONGEST_DRAIN: Duration = Duration::from_secs(10);
/// A first pause lasts from this to twice this. A later one goes on while it can tell more.
const SHORTEST_PAUSE: Duration = Duration::from_millis(2500);
const LONGEST_PAUSE_FOR_MISSES: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(20);
/// No one pause gives longer odds. A burst may have begun just as the canary resumed.
const ODDS_OF_ONE_PAUSE: f64 = 20.0;
/// The trouble has stopped if it is this many times rarer.
const DROP: f64 = 2.0;
/// The odds against chance that roll a canary back. They grow with the cube of its rounds, or chance
/// would in the end condemn any canary that is held for days.
const DAMNING_ODDS: f64 = 12.5;
/// Backends are lost far less often than requests are missed, so that evidence weighs more.
const WEIGHT_OF_LOSSES: f64 = 2.0;
/// From its second pause on, a canary is excused unless each has on average given this much evidence.
/// Or a fleet with frequent bursts would hold a rollout up for minutes.
const EVIDENCE_PER_PAUSE: f32 = 1.0;
/// A suspect canary is cleared if the trouble stays away for so long. Its promotion waits for less.
const PROBATION: Duration = Duration::from_secs(30);
const PROBATION_AFTER_MISSES: Duration = Duration::from_secs(5);
const PROBATION_AFTER_LOSSES: Duration = Duration::from_secs(20);
/// An excuse lasts from this to twice this, for each time that the canary has been cleared.
const SHORTEST_EXCUSE: Duration = Duration::from_secs(15);
const MOST_EXCUSES: u32 = 10;
/// A pause waits for so many requests. With fewer than the second number, a period shows nothing.
const WANTED_REQUESTS: u64 = 20;
const FEWEST_REQUESTS: u64 = 8;

pub enum Decision {
    Store(Pauses),
    RollBack(String),
}

/// All that a decision goes by.
pub struct Judge {
    pub pauses: Pauses,
    /// The whole fleet's.
    pub counts: Counts,
    /// Since the rollout's last step.
    pub waited: Duration,
    /// The canary has run for its time, or an operator has promoted it.
    pub is_due: bool,
    /// The frontends have heard of the last step, and the backends are in service.
    pub is_fleet_ready: bool,
    /// From 0 to 1. No client can know it.
    pub jitter: f64,
}

/// One kind of trouble, and the requests among which it came.
#[derive(Clone, Copy)]
struct Trouble {
    events: f64,
    requests: f64,
}

/// One kind of trouble with the canary and without it.
struct Contrast {
    with: Trouble,
    without: Trouble,
    /// The requests for which the canary ran before the trouble began.
    onset: f64,
    weight: f64,
}

impl Judge {
    pub fn decide(&self) -> Option<Decision> {
        let Self { pauses, waited, .. } = *self;
        let excuse = self.stretch(SHORTEST_EXCUSE) * pauses.cleared.clamp(1, MOST_EXCUSES);
        match (pauses.stage, pauses.suspicion) {
            _ if self.is_due && self.is_too_slow() => Some(Decision::RollBack(format!(
                "the canary missed {}, and never answered as quickly as they asked",
                self.counts.new
            ))),
            (Stage::Draining, _) => self.has_drained().then(|| self.enter(Stage::Paused)),
            (Stage::Paused, _) if waited < self.stretch(SHORTEST_PAUSE) => None,
            (Stage::Paused, _) => self.end_pause(),
            _ if self.needs_a_pause() => Some(self.enter(Stage::Draining)),
            (_, Some(suspicion)) => self.end_probation(suspicion),
            (Stage::Excused, None) if waited >= excuse => Some(self.resume(Stage::Watching, None)),
            (Stage::Watching, None) if self.is_due && pauses.cleared == 0 => {
                self.take_a_last_look()
            }
            (_, None) => None,
        }
    }

    /// Whether nothing stands in the way of a promotion, once there is no decision to take.
    pub fn is_content(&self) -> bool {
        !self.pauses.stage.is_pause() && self.pauses.suspicion.is_none()
    }

    /// No pause excuses this, since the requests that name the canary go on filling the servers in it.
    /// A few answers do not either: a query can be answered by a job for the same input that began earlier.
    fn is_too_slow(&self) -> bool {
        let Counts { new, is_too_slow, .. } = self.counts;
        is_too_slow && new.all >= FEWEST_REQUESTS && 10 * new.missed >= 9 * new.all
    }

    fn needs_a_pause(&self) -> bool {
        let Pauses { stage, was_due, loses_backends, .. } = self.pauses;
        let is_excused = stage == Stage::Excused;
        self.shows_misses() && (!is_excused || self.is_due && !was_due)
            || self.shows_losses() && !(is_excused && loses_backends)
    }

    /// A canary that has missed most of its requests is not promoted unless a pause has spoken for it.
    fn take_a_last_look(&self) -> Option<Decision> {
        let Counts { new, running, .. } = self.counts;
        if new.all < WANTED_REQUESTS || !self.counts.is_unproven() {
            return None;
        }
        // Frontends that count no periods, as in release 0.5, do not pause either.
        let can_pause = running.missed >= new.missed;
        Some(if can_pause {
            self.enter(Stage::Draining)
        } else {
            Decision::RollBack(self.counts.summary()?)
        })
    }

    fn shows_misses(&self) -> bool {
        let bar = if self.pauses.stage == Stage::Watching { FLEET_ALARM_AT } else { LAST_LOOK_AT };
        self.counts.is_alarmed || self.counts.running.has_unusual_misses(bar)
    }

    /// Whether backends were lost in this round, and the new version has had any work.
    fn shows_losses(&self) -> bool {
        let Counts { running, new, open, mirrored, .. } = self.counts;
        running.lost_backends > 0 && new.all + open + mirrored.all > 0
    }

    fn has_drained(&self) -> bool {
        if self.counts.running.lost_backends > 0 {
            // A backend that is down cannot crash, which would pass for calm.
            return self.waited >= DRAIN_AFTER_LOSSES && self.is_fleet_ready;
        }
        let is_calm = self.is_fleet_ready && !self.counts.is_still_missing;
        self.waited >= if is_calm { SHORTEST_DRAIN } else { LONGEST_DRAIN }
    }

    fn end_pause(&self) -> Option<Decision> {
        let Counts { running, draining, paused, .. } = self.counts;
        let may_wait = self.waited < LONGEST_PAUSE;
        if may_wait && (1..WANTED_REQUESTS).contains(&paused.all) {
            return None;
        }
        // If the traffic has ended, the first part of the pause is all that there is to go by.
        let without = match paused.all < WANTED_REQUESTS {
            true => paused + Period { lost_backends: 0, ..draining },
            false => paused,
        };
        let mut suspicion = self.pauses.suspicion.unwrap_or_default();
        suspicion.lost_backends += running.lost_backends;
        if without.all < FEWEST_REQUESTS || !self.shows_misses() && !self.shows_losses() {
            // With nothing to say against it, an earlier finding in its favour stands.
            if self.pauses.cleared > 0 && self.pauses.suspicion.is_none() && !self.shows_losses() {
                return Some(self.resume(Stage::Excused, None));
            }
            return (!may_wait).then(|| self.resume(Stage::Watching, Some(suspicion)));
        }
        let stopped = self.stopped_trouble(without);
        if let Some(contrast) = &stopped {
            suspicion.stops += 1;
            suspicion.evidence = (suspicion.evidence + contrast.evidence() as f32).max(0.0);
            let damning = DAMNING_ODDS * (f64::from(self.pauses.round) + 1.0).powi(3);
            if suspicion.stops >= 2 && f64::from(suspicion.evidence) >= damning.ln() {
                return Some(Decision::RollBack(reason(suspicion, running, without)));
            }
        }
        // A longer pause is more telling. One that ended with the next burst would resume the canary in it.
        let is_first = self.pauses.suspicion.is_none();
        let longest =
            if running.lost_backends > 0 { LONGEST_PAUSE } else { LONGEST_PAUSE_FOR_MISSES };
        let has_told_all = stopped.as_ref().is_some_and(|it| it.odds() >= ODDS_OF_ONE_PAUSE);
        if !is_first && !has_told_all && self.waited < longest {
            return None;
        }
        // A burst may have fallen into this pause, so strong evidence from earlier ones outweighs it.
        suspicion.evidence -= if stopped.is_some() { 0.0 } else { EVIDENCE_PER_PAUSE };
        let is_suspect = is_first && stopped.is_some()
            || suspicion.evidence >= EVIDENCE_PER_PAUSE * suspicion.stops.max(1) as f32;
        // The fleet's misses say nothing of who crashed its backends.
        let may_crash_backends = suspicion.lost_backends > 0 && without.lost_backends == 0;
        let stage = if is_suspect { Stage::Watching } else { Stage::Excused };
        Some(self.resume(stage, Some(suspicion).filter(|_| is_suspect || may_crash_backends)))
    }

    /// Of the kinds of trouble that brought the pause and stopped with it, the most telling.
    fn stopped_trouble(&self, without: Period) -> Option<Contrast> {
        let with = self.counts.running;
        // Before a first pause the canary may have run well for hours, which thins its misses out.
        let is_calm = self.pauses.suspicion.is_none() && !without.has_unusual_misses(0.0);
        let misses = Some(Contrast::of_misses(with, without, self.counts.before_trouble))
            .filter(|_| self.shows_misses() && 2 * without.missed <= without.all)
            .filter(|it| is_calm || it.has_stopped());
        let losses = Some(Contrast::of_losses(with, without)).filter(Contrast::has_stopped);
        misses.into_iter().chain(losses).max_by(|a, b| a.evidence().total_cmp(&b.evidence()))
    }

    fn end_probation(&self, Suspicion { lost_backends, .. }: Suspicion) -> Option<Decision> {
        let Counts { running, new, .. } = self.counts;
        let is_tried = running.all >= FEWEST_REQUESTS;
        let is_calm = is_tried && lost_backends == 0 && !running.has_unusual_misses(Counts::BUNCH);
        let probation = match (self.is_due, is_calm) {
            (true, true) => PROBATION_AFTER_MISSES,
            (true, false) => PROBATION_AFTER_LOSSES,
            (false, _) => PROBATION,
        };
        if self.waited < probation || !is_tried && !self.is_due {
            return None;
        }
        let trouble = match lost_backends {
            _ if is_tried => None,
            2.. => Some(losses(lost_backends)),
            _ => new.is_mostly_missed().then(|| format!("the canary missed {new}")),
        };
        Some(trouble.map_or_else(
            || self.resume(self.pauses.stage, None),
            |it| Decision::RollBack(format!("{it}, and too few requests came since to clear it")),
        ))
    }

    fn stretch(&self, shortest: Duration) -> Duration {
        shortest.mul_f64(1.0 + self.jitter)
    }

    fn enter(&self, stage: Stage) -> Decision {
        Decision::Store(Pauses { stage, ran_s: self.ran().as_secs(), ..self.pauses })
    }

    /// Begins a round. Without a `suspicion`, the canary is cleared of the trouble that it had.
    fn resume(&self, stage: Stage, suspicion: Option<Suspicion>) -> Decision {
        let Pauses { round, cleared, .. } = self.pauses;
        let is_cleared = suspicion.is_none() && !self.is_content();
        let (round, cleared) = (round.wrapping_add(1), cleared + u32::from(is_cleared));
        let (loses_backends, ran_s) = (self.counts.paused.lost_backends > 0, self.ran().as_secs());
        Decision::Store(Pauses {
            stage,
            round,
            suspicion,
            loses_backends,
            was_due: self.is_due,
            cleared,
            ran_s,
            is_closing: false,
            is_unproven: self.pauses.is_unproven,
        })
    }

    fn ran(&self) -> Duration {
        self.pauses.ran(self.waited)
    }
}

impl Contrast {
    /// Misses are set against answers, so that a rise shows even where most are missed anyway.
    fn of_misses(with: Period, without: Period, before_trouble: u64) -> Self {
        let [mut with, without] = [with, without].map(|it| Trouble {
            events: it.missed as f64,
            requests: it.all.saturating_sub(it.missed) as f64,
        });
        with.requests += 1.0;
        Self { with, without, onset: before_trouble as f64 + 1.0, weight: 1.0 }
    }

    fn of_losses(with: Period, without: Period) -> Self {
        let [with, without] = [with, without]
            .map(|it| Trouble { events: it.lost_backends as f64, requests: it.all.max(1) as f64 });
        Self { with, without, onset: with.requests, weight: WEIGHT_OF_LOSSES }
    }

    /// A few events in the pause could as well have been more.
    fn has_stopped(&self) -> bool {
        let Self { with, without, .. } = self;
        let at_most = without.events + without.events.sqrt();
        with.events * without.requests > DROP * at_most * with.requests
    }

    /// Chance brings trouble `n` times sooner than a pause stays free of it, or makes it `n` times as
    /// frequent, about one time in `n`. Half of that `n` is on average no evidence.
    fn odds(&self) -> f64 {
        let Self { with, without, onset, .. } = self;
        let chance = (onset + without.events * with.requests / with.events) / without.requests;
        0.5 / chance
    }

    fn evidence(&self) -> f64 {
        self.weight * self.odds().min(ODDS_OF_ONE_PAUSE).ln()
    }
}

fn reason(suspicion: Suspicion, with: Period, without: Period) -> String {
    let trouble = match with.lost_backends {
        0 => format!("the fleet missed {with} while the new version ran, and {without} without it"),
        _ => losses(suspicion.lost_backends),
    };
    format!("{trouble}; the trouble stopped with each of {} pauses", suspicion.stops)
}

fn losses(count: u64) -> String {
    format!("backends crashed or hung {count} times while the new version ran")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::Tally;

    #[test]
    fn a_canary_that_is_too_slow_goes_despite_a_lucky_answer_and_not_despite_many() {
        let is_rolled_back = |missed| {
            let new = Tally { all: 21, missed, harmful: 0 };
            let judge = Judge {
                pauses: Pauses { stage: Stage::Draining, ..Pauses::default() },
                counts: Counts { new, is_too_slow: true, ..Counts::default() },
                waited: Duration::ZERO,
                is_due: true,
                is_fleet_ready: true,
                jitter: 0.0,
            };
            matches!(judge.decide(), Some(Decision::RollBack(_)))
        };
        assert_eq!([21, 20, 15].map(is_rolled_back), [true, true, false]);
    }
}
