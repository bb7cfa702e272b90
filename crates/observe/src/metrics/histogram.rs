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
}
