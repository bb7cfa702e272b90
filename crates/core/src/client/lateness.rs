//! For how much of the recent past one frontend's replies were late.
//!
//! A machine that is short of CPU replies promptly between its pauses, so its last few round trips
//! say little. Each reply counts for the time since the one before, so that a frontend which is only
//! pinged is judged like one that has a thousand calls a second.

use std::time::Duration;

use crate::Time;

const MEMORY: Duration = Duration::from_secs(2);
/// No reply counts for longer, so one stall is too little to make a frontend lag.
const LONGEST_GAP: Duration = Duration::from_millis(100);
/// A frontend begins to lag at the first share above the median's, and stops at the second.
const LAGGING: (f32, f32) = (0.06, 0.02);

#[derive(Clone, Copy, Default)]
pub struct Lateness {
    share: f32,
    replied_at: Time,
    lags: bool,
}

impl Lateness {
    pub fn record(&mut self, is_late: bool, now: Time) {
        let gap = now - std::mem::replace(&mut self.replied_at, now);
        let weight = gap.min(LONGEST_GAP).div_duration_f32(MEMORY);
        self.share += (f32::from(is_late) - self.share) * weight;
    }

    pub fn share(&self) -> f32 {
        self.share
    }

    pub fn lags(&self) -> bool {
        self.lags
    }

    /// However bad it has been, a few good seconds end its lag.
    pub fn compare(&mut self, median: f32, may_begin: bool) {
        self.share = self.share.min(2.0 * (median + LAGGING.0));
        self.lags = match self.lags {
            true => self.share > median + LAGGING.1,
            false => may_begin && self.share > median + LAGGING.0,
        };
    }
}
