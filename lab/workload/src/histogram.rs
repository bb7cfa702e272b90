use std::time::Duration;

/// Counts of latencies: to the microsecond below 2 ms, and to within 0.1% above.
#[derive(Clone, Debug)]
pub struct Histogram(hdrhistogram::Histogram<u64>);

impl Default for Histogram {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(3).expect("it keeps up to five digits"))
    }
}

impl Histogram {
    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("it grows as needed");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("it grows as needed");
    }

    /// The latency in milliseconds that `share` of the recorded values do not exceed.
    pub fn quantile_ms(&self, share: f64) -> Option<f64> {
        self.quantile_ms_among(share, self.0.len())
    }

    /// The same among `total` values, of which those not recorded are infinite. `None` is infinity.
    pub fn quantile_ms_among(&self, share: f64, total: u64) -> Option<f64> {
        let rank = ((share * total as f64 - 1e-6).ceil() as u64).max(1);
        (rank <= self.0.len()).then(|| {
            let micros = self.0.value_at_quantile((rank as f64 - 0.5) / self.0.len() as f64);
            self.0.lowest_equivalent(micros) as f64 / 1e3
        })
    }

    pub fn count_up_to(&self, latency: Duration) -> u64 {
        self.0.count_between(0, latency.as_micros() as u64)
    }
}
