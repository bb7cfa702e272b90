//! How long a version's inferences take, learned from its answers, and what that leaves a query.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

const WINDOW: usize = 512;
/// Fewer samples than this say too little about the spread.
const ENOUGH: usize = 16;
/// The 90th percentile of a normal distribution, in standard deviations.
const Z_90: f32 = 1.2816;
/// A deadline says little about the model, and no query should be refused on so weak a guess. Until
/// we have measured, every queue is taken to be short.
const GUESSED_TURN: Duration = Duration::from_micros(1);
/// What we allow for the scheduler and the network on top of what has been measured.
const LEAST_GRACE: Duration = Duration::from_millis(2);

/// Times from sending a job to holding its output, less any queueing.
///
/// Only the median and the 90th percentile are measured, and the rest is extrapolated as a
/// lognormal. The measured tail would be the stalls themselves, which are what we must recognise.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub measured: bool,
    /// One job in ten is quicker.
    quick: Duration,
    pub median: Duration,
    /// What one lane's worth of jobs ahead in a queue is taken to cost.
    pub turn: Duration,
    /// 84% of healthy jobs are done by then.
    most: Duration,
    /// 99.5% are.
    nearly_all: Duration,
    /// A job that takes longer is taken to be in trouble: one healthy job in 3,000 does.
    pub overdue: Duration,
    /// How late a message can be before we wonder about its sender.
    pub grace: Duration,
}

impl Timing {
    fn lognormal(median: Duration, sigma: f32, network: Duration) -> Self {
        let at = |z: f32| median.mul_f32((sigma.clamp(0.03, 1.0) * z).exp());
        let grace = LEAST_GRACE + 2 * network;
        Self {
            measured: true,
            quick: at(-Z_90),
            median,
            turn: median,
            most: at(1.0),
            nearly_all: at(2.6),
            overdue: at(3.4),
            grace,
        }
    }
}

/// The moments that matter in a query's life, worked out when it is admitted.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    pub timing: Timing,
    /// From admission to the last call.
    pub slack: Duration,
    /// The last moment at which a new job can be relied on to finish in time.
    pub last_call: Time,
    /// A job that starts later than this is almost sure to be wasted.
    pub last_start: Time,
    /// No reconstruction is released earlier, as an exact output may well come by then.
    pub overdue_at: Time,
    /// When to give up: the deadline, less the time that a response needs to reach the client.
    pub expires: Time,
}

impl Schedule {
    pub fn new(timing: Timing, now: Time, expires: Time) -> Self {
        let allowed = expires - now;
        // When the model barely fits the deadline, nothing can be relied on, so we split what is left.
        let slack = allowed.saturating_sub(timing.nearly_all);
        let slack = slack.max(allowed.saturating_sub(timing.median) / 2);
        Self {
            timing,
            slack,
            last_call: now + slack,
            // Even a query that looks hopeless gets a chance, or a wrong estimate would stay wrong.
            last_start: (expires - timing.quick).max(now + allowed / 8),
            overdue_at: (now + timing.overdue.max(allowed * 4 / 5)).min(expires),
            expires,
        }
    }

    /// Whether copying every query that is unanswered at the last call costs less than parity.
    pub fn few_are_left_at_last_call(&self) -> bool {
        self.slack >= self.timing.most
    }

    /// Whether such a copy is also nearly sure to be in time, so that nothing else is needed.
    pub fn has_time_to_ask_twice(&self) -> bool {
        self.few_are_left_at_last_call() && self.expires - self.last_call >= self.timing.nearly_all
    }

    /// The longest queue after which a job is still well more likely than not to be on time.
    pub fn risky_wait(&self, now: Time) -> Duration {
        let even_odds = self.expires - self.timing.median;
        ((even_odds - (even_odds - self.last_call) / 2) - now).max(self.safe_wait())
    }

    /// The longest queue that costs a job nothing. The other half of the slack is kept for trouble.
    pub fn safe_wait(&self) -> Duration {
        self.slack / 2
    }
}

#[derive(Default)]
pub struct Stopwatch {
    /// Each job's whole time, and the network's part of it.
    samples_us: VecDeque<[u32; 2]>,
    since_fit: usize,
    fitted: Option<Timing>,
}

impl Stopwatch {
    pub fn record(&mut self, took: Duration, ran: Duration) {
        if self.samples_us.len() == WINDOW {
            self.samples_us.pop_front();
        }
        let micros = |time: Duration| time.as_micros().clamp(1, u32::MAX.into()) as u32;
        self.samples_us.push_back([took, took.saturating_sub(ran)].map(micros));
        self.since_fit += 1;
        if self.samples_us.len() >= ENOUGH && self.since_fit * 4 >= self.samples_us.len() {
            self.since_fit = 0;
            let ((median, p90), (_, network)) = (self.median_and_p90(0), self.median_and_p90(1));
            let sigma = p90.div_duration_f32(median).ln() / Z_90;
            self.fitted = Some(Timing::lognormal(median, sigma, network));
        }
    }

    pub fn learned(&self) -> Option<Timing> {
        self.fitted
    }

    /// Until there are samples, we guess that inference takes half of the time allowed.
    pub fn timing(&self, allowed: Duration) -> Timing {
        self.fitted.unwrap_or_else(|| Timing {
            measured: false,
            turn: GUESSED_TURN,
            ..Timing::lognormal(allowed / 2, 0.15, Duration::ZERO)
        })
    }

    fn median_and_p90(&self, part: usize) -> (Duration, Duration) {
        let mut samples: Vec<u32> = self.samples_us.iter().map(|sample| sample[part]).collect();
        let count = samples.len();
        let (below, &mut p90, _) = samples.select_nth_unstable(count * 9 / 10);
        let (_, &mut median, _) = below.select_nth_unstable(count / 2);
        (Duration::from_micros(median.into()), Duration::from_micros(p90.into()))
    }
}
