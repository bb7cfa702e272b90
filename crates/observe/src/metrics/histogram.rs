//! Times, counted in the same buckets on every node so that a fleet's can be added up.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    /// Not cumulative. The last is for all that is beyond the bounds.
    pub counts: [u64; Histogram::BUCKETS],
    pub sum_us: u64,
}

impl Histogram {
    /// Closest where interactive deadlines lie, since a quantile is only as good as its bucket.
    #[rustfmt::skip]
    pub const BOUNDS_US: [u64; 28] = [
        250, 1_000, 2_000, 3_000, 4_000, 5_000, 7_500,
        10_000, 15_000, 20_000, 25_000, 30_000, 35_000, 40_000, 45_000, 50_000, 55_000, 60_000,
        70_000, 80_000, 100_000, 150_000, 200_000, 300_000, 500_000,
        1_000_000, 2_500_000, 10_000_000,
    ];
    pub const BUCKETS: usize = Self::BOUNDS_US.len() + 1;

    pub fn bucket(time_us: u64) -> usize {
        Self::BOUNDS_US.partition_point(|&bound| bound < time_us)
    }

    pub fn record(&mut self, time: Duration) {
        let time_us = time.as_micros() as u64;
        self.counts[Self::bucket(time_us)] += 1;
        self.sum_us += time_us;
    }

    /// Interpolates within a bucket, as Prometheus does. `None` if nothing was counted.
    pub fn quantile_ms(&self, share: f64) -> Option<f64> {
        let mut rank = share * self.counts.iter().sum::<u64>() as f64;
        let mut from = 0.0;
        for (&count, &to) in self.counts.iter().zip(&Self::BOUNDS_US) {
            let (count, to) = (count as f64, to as f64 / 1e3);
            if count > 0.0 && rank <= count {
                return Some(from + (to - from) * rank / count);
            }
            (rank, from) = (rank - count, to);
        }
        (rank > 0.0).then_some(from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_lies_in_its_bucket() {
        let mut histogram = Histogram::default();
        assert_eq!(histogram.quantile_ms(0.5), None);
        for ms in [31, 35, 58, 99_000] {
            histogram.record(Duration::from_millis(ms));
        }
        let quantiles = [0.25, 0.75, 0.99].map(|share| histogram.quantile_ms(share).unwrap());
        assert_eq!(quantiles, [32.5, 60.0, 10_000.0]);
    }
}
