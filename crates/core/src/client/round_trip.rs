//! How long one frontend takes to reply: the part of a silence that is only its path and its machine.

use std::time::Duration;

use crate::Time;

/// Each sample counts for one part in this many.
const MEMORY: u32 = 8;
/// The quickest trip is kept for one or two of these, or a longer way would pass for a queue or a stall for ever.
const PERIOD: Duration = Duration::from_secs(5);

/// A moving mean and mean deviation, as TCP keeps. Both are zero until there is a sample.
#[derive(Clone, Copy, Default)]
pub struct RoundTrip {
    mean: Duration,
    deviation: Duration,
    samples: u32,
    /// The quickest of the last period and of this one, of slow ones too, and when this one ends.
    quickest: Option<([Duration; 2], Time)>,
}

impl RoundTrip {
    pub fn record(&mut self, took: Duration) {
        self.samples = (self.samples + 1).min(MEMORY);
        let blend = |old: Duration, new| (old * (self.samples - 1) + new) / self.samples;
        let error = if self.samples == 1 { Duration::ZERO } else { took.abs_diff(self.mean) };
        (self.mean, self.deviation) = (blend(self.mean, took), blend(self.deviation, error));
    }

    /// For one that may have been a stall, or else a path that is long for the usual deadline.
    pub fn takes_at_best(&mut self, took: Duration, now: Time) {
        let ([last, this], ends_at) = self.quickest.get_or_insert(([took; 2], now));
        if now >= *ends_at {
            (*last, *this, *ends_at) = (*this, took, now + PERIOD);
        }
        *this = took.min(*this);
    }

    pub fn least(&self) -> Duration {
        self.quickest.map_or(Duration::ZERO, |([last, this], _)| last.min(this))
    }

    pub fn is_measured(&self) -> bool {
        self.samples > 0
    }

    pub fn mean(&self) -> Duration {
        self.mean
    }

    /// Few take longer.
    pub fn bound(&self) -> Duration {
        self.mean + 3 * self.deviation
    }
}
