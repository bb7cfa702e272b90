//! When this frontend was not running, and whether it is short of CPU.

use std::time::Duration;

use crate::Time;

/// If we are this late for a timer, we were not running.
const PAUSE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Pauses {
    /// The end of the last, which the jobs then in flight seem to include.
    pub woke_at: Time,
    pub total: Duration,
    /// How late our ticks have been of late.
    pub lateness: Duration,
    pub last_event: Time,
}

impl Pauses {
    pub fn may_have_ended(&self, now: Time) -> bool {
        now - self.last_event > PAUSE
    }

    /// An event has come, and the next tick is or was `due` then.
    pub fn note_event(&mut self, due: Option<Time>, now: Time) {
        if let Some(due) = due.filter(|&due| now > due + PAUSE) {
            self.woke_at = now;
            self.total += now - due.max(self.last_event);
        }
        self.last_event = now;
    }

    pub fn note_tick(&mut self, late: Duration) {
        // The cap keeps one pause from passing for a shortage.
        let late = late.min(2 * self.lateness + Duration::from_millis(1));
        self.lateness = (7 * self.lateness + late) / 8;
    }
}
