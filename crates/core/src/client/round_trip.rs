//! How long one frontend takes to reply: the part of a silence that is only its path and its machine.

use std::time::Duration;

/// Each sample counts for one part in this many.
const MEMORY: u32 = 8;

/// A moving mean and mean deviation, as TCP keeps. Both are zero until there is a sample.
#[derive(Clone, Copy, Default)]
pub struct RoundTrip {
    mean: Duration,
    deviation: Duration,
    samples: u32,
    /// The quickest, of slow ones too. No stall can raise it.
    least: Option<Duration>,
}

impl RoundTrip {
    pub fn record(&mut self, took: Duration) {
        self.samples = (self.samples + 1).min(MEMORY);
        let blend = |old: Duration, new| (old * (self.samples - 1) + new) / self.samples;
        let error = if self.samples == 1 { Duration::ZERO } else { took.abs_diff(self.mean) };
        (self.mean, self.deviation) = (blend(self.mean, took), blend(self.deviation, error));
    }

    /// For one that may have been a stall, or else a path that is long for the usual deadline.
    pub fn takes_at_best(&mut self, took: Duration) {
        self.least = Some(self.least.map_or(took, |least| least.min(took)));
    }

    pub fn least(&self) -> Duration {
        self.least.unwrap_or_default()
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
