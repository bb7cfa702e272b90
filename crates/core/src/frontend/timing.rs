//! How long a version's inferences take, learned from its answers.

use std::collections::VecDeque;
use std::time::Duration;

const WINDOW: usize = 512;
/// Fewer samples than this say too little about the spread.
const ENOUGH: usize = 16;
/// The 90th percentile of a normal distribution, in standard deviations.
const Z_90: f32 = 1.2816;

/// Times from sending a job to holding its output, less any queueing.
///
/// Only the median and the 90th percentile are measured, and the rest is extrapolated as a
/// lognormal. The measured tail would be the stalls themselves, which are what we must recognise.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// One job in ten is quicker.
    pub quick: Duration,
    pub median: Duration,
    /// 99.5% of healthy jobs are done by then.
    pub nearly_all: Duration,
    /// A job that takes longer is taken to be in trouble: one healthy job in 3,000 does.
    pub overdue: Duration,
}

impl Timing {
    fn lognormal(median: Duration, sigma: f32) -> Self {
        let at = |z: f32| median.mul_f32((sigma.clamp(0.03, 1.0) * z).exp());
        Self { quick: at(-Z_90), median, nearly_all: at(2.6), overdue: at(3.4) }
    }
}

#[derive(Clone, Default)]
pub struct Stopwatch {
    samples_us: VecDeque<u32>,
    since_fit: usize,
    fitted: Option<Timing>,
}

impl Stopwatch {
    pub fn record(&mut self, took: Duration) {
        if self.samples_us.len() == WINDOW {
            self.samples_us.pop_front();
        }
        self.samples_us.push_back(took.as_micros().clamp(1, u32::MAX.into()) as u32);
        self.since_fit += 1;
        if self.samples_us.len() >= ENOUGH && self.since_fit * 8 >= self.samples_us.len() {
            self.since_fit = 0;
            self.fit();
        }
    }

    /// Until there are samples, we guess that inference takes half of the time allowed.
    pub fn timing(&self, allowed: Duration) -> Timing {
        self.fitted.unwrap_or_else(|| Timing::lognormal(allowed / 2, 0.15))
    }

    fn fit(&mut self) {
        let mut samples: Vec<u32> = self.samples_us.iter().copied().collect();
        let count = samples.len();
        let (below, &mut p90, _) = samples.select_nth_unstable(count * 9 / 10);
        let (_, &mut median, _) = below.select_nth_unstable(count / 2);
        let sigma = (p90 as f32 / median as f32).ln() / Z_90;
        self.fitted = Some(Timing::lognormal(Duration::from_micros(median.into()), sigma));
    }
}
