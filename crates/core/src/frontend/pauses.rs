//! When this frontend was not running, and whether it is short of CPU.

use std::time::Duration;

use crate::Time;

/// If we are this late for a timer, we were not running.
const PAUSE: Duration = Duration::from_millis(5);
/// A busy machine has shorter ones all the time.
const LONG_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Pauses {
    /// The end of the last pause, which the jobs then in flight seem to include.
    pub woke_at: Time,
    /// The end of the last long pause.
    woke_from_long_at: Option<Time>,
    pub total: Duration,
    /// How late our ticks have been of late.
    pub lateness: Duration,
    pub last_event: Time,
}

impl Pauses {
    pub fn was_long_within(&self, last: Duration, now: Time) -> bool {
        self.woke_from_long_at.is_some_and(|woke_at| now - woke_at < last)
    }

    pub fn may_have_ended(&self, now: Time) -> bool {
        now - self.last_event > PAUSE
    }

    /// An event has come, and the next tick is or was `due` then.
    pub fn note_event(&mut self, due: Option<Time>, now: Time) {
        if let Some(due) = due.filter(|&due| now > due + PAUSE) {
            self.woke_at = now;
            let pause = now - due.max(self.last_event);
            self.total += pause;
            if pause > LONG_PAUSE {
                self.woke_from_long_at = Some(now);
            }
        }
        self.last_event = now;
    }

    pub fn note_tick(&mut self, late: Duration) {
        // The cap keeps one pause from passing for a shortage.
        let late = late.min(2 * self.lateness + Duration::from_millis(1));
        self.lateness = (7 * self.lateness + late) / 8;
    }
}
