use std::time::Duration;

/// Values below this many microseconds are kept exactly, and larger ones to within 0.1%.
const EXACT_BITS: u32 = 11;
const PER_OCTAVE: u64 = 1 << (EXACT_BITS - 1);

/// Counts of latencies, in memory that does not grow with their number.
#[derive(Clone, Debug, Default)]
pub struct Histogram {
    buckets: Vec<u64>,
    count: u64,
}

fn bucket_of(micros: u64) -> usize {
    let shift = (u64::BITS - micros.leading_zeros()).saturating_sub(EXACT_BITS);
    (u64::from(shift) * PER_OCTAVE + (micros >> shift)) as usize
}

fn least_in(bucket: usize) -> Duration {
    let shift = (bucket as u64 / PER_OCTAVE).saturating_sub(1);
    Duration::from_micros((bucket as u64 - shift * PER_OCTAVE) << shift)
}

impl Histogram {
    pub fn record(&mut self, latency: Duration) {
        let bucket = bucket_of(u64::try_from(latency.as_micros()).unwrap_or(u64::MAX));
        if bucket >= self.buckets.len() {
            self.buckets.resize(bucket + 1, 0);
        }
        self.buckets[bucket] += 1;
        self.count += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        self.buckets.resize(self.buckets.len().max(other.buckets.len()), 0);
        for (ours, theirs) in self.buckets.iter_mut().zip(&other.buckets) {
            *ours += theirs;
        }
        self.count += other.count;
    }

    /// The latency in milliseconds that `share` of the recorded values do not exceed.
    pub fn quantile_ms(&self, share: f64) -> Option<f64> {
        self.quantile_ms_among(share, self.count)
    }

    /// The same among `total` values, of which those not recorded are infinite. `None` is infinity.
    pub fn quantile_ms_among(&self, share: f64, total: u64) -> Option<f64> {
        let rank = ((share * total as f64 - 1e-6).ceil() as u64).max(1);
        let (latency, _) = self.cumulative().find(|&(_, seen)| seen >= rank)?;
        Some(latency.as_micros() as f64 / 1e3)
    }

    /// Each latency that occurred, rising, with the number of values up to and including it.
    pub fn cumulative(&self) -> impl Iterator<Item = (Duration, u64)> + '_ {
        self.buckets.iter().enumerate().filter(|&(_, &count)| count > 0).scan(
            0,
            |seen, (bucket, count)| {
                *seen += count;
                Some((least_in(bucket), *seen))
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_are_within_a_thousandth() {
        for micros in (0..70_000).chain([1 << 30, u64::MAX]) {
            let least = least_in(bucket_of(micros)).as_micros() as u64;
            assert!(least <= micros && micros - least <= micros / 1000, "{micros} -> {least}");
        }
    }
}
