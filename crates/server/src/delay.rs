//! The injected delay, which stands in for the time that a bigger model would take.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use rand_pcg::Pcg64Mcg;
use tailcut_core::Time;

use crate::model::Outcome;

/// Holds each outcome, and so its lane, for a lognormal time. With a median of 0 none waits.
pub struct Delay {
    median_s: f64,
    sigma: f64,
    pub factor: f64,
    rng: Pcg64Mcg,
    /// By the time due, and then by lane.
    held: BTreeMap<(Time, usize), Outcome>,
}

impl Delay {
    pub fn new(median_ms: f64, sigma: f64, seed: u64) -> anyhow::Result<Self> {
        for (flag, value) in [("--inject-median-ms", median_ms), ("--inject-sigma", sigma)] {
            ensure!(value.is_finite() && value >= 0.0, "`{flag}` is {value}; pass 0 or more");
        }
        let rng = Pcg64Mcg::seed_from_u64(seed);
        Ok(Self { median_s: median_ms / 1e3, sigma, factor: 1.0, rng, held: BTreeMap::new() })
    }

    pub fn hold(&mut self, outcome: Outcome, now: Time) {
        let spread = (self.sigma * self.rng.sample::<f64, _>(StandardNormal)).exp();
        let delay = Duration::try_from_secs_f64(self.median_s * self.factor * spread);
        self.held.insert((now + delay.unwrap_or(Duration::MAX), outcome.lane), outcome);
    }

    pub fn next_due(&self) -> Option<Time> {
        self.held.keys().next().map(|&(due, _)| due)
    }

    pub fn release(&mut self, now: Time) -> Option<Outcome> {
        self.held.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_follow_the_median_the_spread_and_the_factor() {
        let mut delay = Delay::new(32.0, 0.1, 1).unwrap();
        delay.factor = 3.0;
        for lane in 0..10_000 {
            delay.hold(Outcome { lane, result: None }, Time::ZERO);
        }
        let mut released_by = |ms: f64| {
            let now = Time::ZERO + Duration::from_secs_f64(ms / 1e3);
            std::iter::from_fn(|| delay.release(now)).count()
        };
        assert!((4_800..5_200).contains(&released_by(96.0)));
        // Another 34% lie within one sigma above the median.
        assert!((3_200..3_600).contains(&released_by(96.0 * 0.1f64.exp())));
    }
}
