//! From a log to a workload: the traffic, how long an inference takes, and how servers stall.
//!
//! A log does not show when an inference started, and a server that wakes takes its requests in any
//! order. So inference is timed only on requests that found a lane free, and a stall is a silence: a
//! server owes answers and gives none, for much longer than an inference takes.

mod service;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt::Write;
use std::ops::Range;

use anyhow::{Result, ensure};

use self::service::Service;
use crate::log::{Log, Request};

const FEWEST_REQUESTS: usize = 500;
const FEWEST_TIMED: usize = 100;
/// A silence of this many inferences is a stall. A shorter one is a slow inference.
const STALL_INFERENCES: f64 = 3.0;
/// Unless it holds up two lanes, which are hardly both slow by chance. Then this many will do.
const TWO_LANE_STALL_INFERENCES: f64 = 1.5;
/// Fewer stalls of the whole fleet than this, such as a cold start, say nothing of how often they come.
const FEWEST_SHARED_STALLS: usize = 3;
/// The 90th percentile of a normal distribution, in standard deviations.
const Z_90: f64 = 1.2816;
/// The traffic's rate is followed in this many steps at most, each of enough requests to be sure.
const MOST_STEPS: usize = 24;
const REQUESTS_PER_STEP: usize = 5000;
const QPS_PER_FRONTEND: f64 = 2500.0;
/// A run needs time to meet stalls, and to learn the model's time before that.
const SHORTEST_RUN_S: f64 = 10.0;
const WARMUP_QUERIES: f64 = 2000.0;

pub struct Fit {
    /// As many as were in service when the log was busiest.
    pub servers: usize,
    pub lanes: u16,
    /// Queries a second, in equal steps over the log.
    pub rates: Vec<f64>,
    pub burst: f64,
    pub inference: Inference,
    /// Those of one server, and those of most servers at once, which no policy can cover.
    pub own_stalls: Option<Stalls>,
    pub shared_stalls: Option<Stalls>,
    /// How often most servers stalled at once, if that was too seldom for `shared_stalls`.
    pub one_offs: usize,
}

pub struct Inference {
    pub median_s: f64,
    pub sigma: f64,
    pub crowding: f64,
    pub slow_share: f64,
    pub slow_factor: f64,
}

pub struct Stalls {
    pub count: usize,
    pub share: f64,
    pub median_s: f64,
    pub sigma: f64,
}

/// A request that did not queue.
struct Timed {
    server: usize,
    during: Range<f64>,
    /// The share of the lanes in use, its own included.
    busy: f64,
}

impl Fit {
    pub fn new(log: &Log, lanes: u16) -> Result<Self> {
        ensure!(
            log.count() >= FEWEST_REQUESTS && log.span_s > 0.0,
            "the log has {} inferences, and {FEWEST_REQUESTS} are the fewest that say anything\n\
             hint: watch for longer; ten minutes at the busiest time of day is a good start",
            log.count()
        );
        let mut timed = unqueued(log, lanes);
        // Requests pile up in a stall, which would pass for crowding until it is taken out.
        let rough = Inference::of(&timed, 0.0)?;
        let stalls =
            Vec::from_iter(log.servers.iter().map(|requests| silences(requests, &rough, lanes)));
        timed.retain(|timed| !overlaps(&stalls[timed.server], &timed.during));
        let inference = Inference::of(&timed, crowding(&timed))?;

        let service = Service::of(log);
        let is_shared = |stall: &&Range<f64>| {
            let middle = stall.start.midpoint(stall.end);
            let stalled =
                stalls.iter().filter(|stalls| overlaps(stalls, &(middle..middle))).count();
            stalled >= 3 && 2 * stalled > service.count_at(middle)
        };
        let (shared, own): (Vec<_>, Vec<_>) = stalls.iter().flatten().partition(is_shared);
        let occasions = occasions(shared.clone());
        let recur = occasions >= FEWEST_SHARED_STALLS;
        let server_seconds = service.server_seconds();
        let rates = rates(log);
        let peak = (0..rates.len()).max_by(|&a, &b| rates[a].total_cmp(&rates[b])).unwrap_or(0);
        let step_s = log.span_s / rates.len() as f64;
        let at_peak =
            log.requests().filter(|it| ((it.start / step_s) as usize).min(rates.len() - 1) == peak);
        Ok(Self {
            servers: service.typical_count(at_peak),
            lanes,
            rates,
            burst: burst(log, inference.median_s),
            inference,
            own_stalls: Stalls::of(&own, server_seconds),
            shared_stalls: Stalls::of(&shared, server_seconds).filter(|_| recur),
            one_offs: if recur { 0 } else { occasions },
        })
    }

    pub fn mean_qps(&self) -> f64 {
        self.rates.iter().sum::<f64>() / self.rates.len() as f64
    }

    pub fn peak_qps(&self) -> f64 {
        self.rates.iter().copied().fold(0.0, f64::max)
    }

    /// The workload file, with the log's rise and fall fitted into a run of about `queries`.
    pub fn workload(&self, deadline_ms: f64, queries: u64) -> String {
        let Self { servers, lanes, burst, .. } = self;
        let Inference { median_s, sigma, crowding, slow_share, slow_factor } = self.inference;
        let duration_s = (queries as f64 / self.mean_qps()).clamp(SHORTEST_RUN_S, 1e6).ceil();
        let warmup_s = (WARMUP_QUERIES / self.mean_qps()).clamp(2.0, 1e5).ceil();
        let frontends = (self.peak_qps() / QPS_PER_FRONTEND).ceil().max(2.0);
        let step_s = duration_s / self.rates.len() as f64;
        let point = |(step, rate)| format!("[{:.1}, {rate:.2}]", (step as f64 + 0.5) * step_s);
        let qps = Vec::from_iter(self.rates.iter().enumerate().map(point)).join(", ");
        let mut text = format!(
            "# Fitted to a log by `tailcut survey`.\n\
             duration_s = {duration_s}\nwarmup_s = {warmup_s}\ndeadline_ms = {deadline_ms}\n\n\
             [fleet]\nservers = {servers}\nspare = 0.0\nfrontends = {frontends}\nracks = {servers}\n\n\
             [service]\nlanes = {lanes}\nmedian_ms = {:.3}\nsigma = {sigma:.3}\ncrowding = {crowding:.2}\n\
             slow_share = {slow_share:.5}\nslow_factor = {slow_factor:.2}\n\n\
             [traffic]\nqps = [{qps}]\nburst = {burst:.2}\n",
            median_s * 1e3
        );
        for (stalls, target, comment) in [
            (&self.own_stalls, "model", "a log cannot tell; if whole machines freeze, \"server\""),
            (&self.shared_stalls, "frontend", "stands for stalls of most servers at once"),
        ] {
            if let Some(Stalls { share, median_s, sigma, .. }) = stalls {
                _ = write!(
                    text,
                    "\n[[faults]]\nkind = \"stalls\"\ntarget = \"{target}\"  # {comment}\n\
                     share = {share:.7}\nmedian_ms = {:.2}\nsigma = {sigma:.2}\n",
                    median_s * 1e3
                );
            }
        }
        text
    }
}

impl Inference {
    fn of(timed: &[Timed], crowding: f64) -> Result<Self> {
        ensure!(
            timed.len() >= FEWEST_TIMED,
            "only {} requests found a lane free and were answered, too few to time an inference\n\
             hint: `--lanes` is how many a server works on at once; is it too low?",
            timed.len()
        );
        let at_half_load =
            |timed: &Timed| length(&timed.during) / (1.0 - crowding + 2.0 * crowding * timed.busy);
        let times = sorted(timed.iter().map(at_half_load));
        let median_s = quantile(&times, 0.5);
        ensure!(median_s > 0.0, "most requests took no time\nhint: log durations in finer units");
        let sigma = ((quantile(&times, 0.9) / median_s).ln() / Z_90).min(2.0);

        // A second speed stands for whatever is slower than the lognormal explains.
        let slowest_usual = median_s * (3.0 * sigma).exp().max(1.2);
        let slow = &times[times.partition_point(|&time| time <= slowest_usual)..];
        let slow_factor = if slow.is_empty() { 1.0 } else { mean(slow.iter().copied()) / median_s };
        Ok(Self {
            median_s,
            sigma,
            crowding,
            slow_share: slow.len() as f64 / times.len() as f64,
            slow_factor,
        })
    }
}

impl Stalls {
    fn of(stalls: &[&Range<f64>], server_seconds: f64) -> Option<Self> {
        let logs = || stalls.iter().map(|stall| length(stall).ln());
        let centre = mean(logs());
        (!stalls.is_empty()).then(|| Self {
            count: stalls.len(),
            share: (stalls.iter().map(|stall| length(stall)).sum::<f64>() / server_seconds)
                .min(0.99),
            median_s: centre.exp(),
            sigma: mean(logs().map(|log| (log - centre).powi(2))).sqrt(),
        })
    }
}

fn unqueued(log: &Log, lanes: u16) -> Vec<Timed> {
    let mut timed = Vec::new();
    for (server, requests) in log.servers.iter().enumerate() {
        // The bits of floats that are not negative sort as the floats do.
        let mut ends = BinaryHeap::new();
        for request in requests {
            while ends.peek().is_some_and(|&Reverse(end)| end <= request.start.to_bits()) {
                ends.pop();
            }
            ends.push(Reverse(request.end.to_bits()));
            let busy = ends.len() as f64 / f64::from(lanes);
            if request.answered && busy <= 1.0 {
                timed.push(Timed { server, during: request.start..request.end, busy });
            }
        }
    }
    timed
}

/// The slope of time against lanes in use, over the time at half load. It goes by the median at
/// each level, which the odd slow inference does not move.
fn crowding(timed: &[Timed]) -> f64 {
    let mut timed = Vec::from_iter(timed);
    timed.sort_by(|a, b| a.busy.total_cmp(&b.busy));
    let mut points = Vec::new();
    for level in timed.chunk_by(|a, b| a.busy == b.busy).filter(|level| level.len() >= FEWEST_TIMED)
    {
        let median = quantile(&sorted(level.iter().map(|timed| length(&timed.during))), 0.5);
        points.extend(level.iter().map(|timed| (timed.busy, median)));
    }
    let (x, y) =
        (mean(points.iter().map(|point| point.0)), mean(points.iter().map(|point| point.1)));
    let spread = mean(points.iter().map(|point| (point.0 - x).powi(2)));
    let slope = mean(points.iter().map(|point| (point.0 - x) * (point.1 - y))) / spread.max(1e-9);
    let at_half = y + slope * (0.5 - x);
    if at_half > 0.0 { (slope / 2.0 / at_half).clamp(0.0, 0.99) } else { 0.0 }
}

/// One server's stalls, in order.
fn silences(requests: &[Request], inference: &Inference, lanes: u16) -> Vec<Range<f64>> {
    let shortest_s = inference.median_s * STALL_INFERENCES.max((4.5 * inference.sigma).exp());
    let overdue_s =
        inference.median_s * TWO_LANE_STALL_INFERENCES.max((3.0 * inference.sigma).exp());
    let starts = requests.iter().map(|request| (request.start, None));
    let ends = requests.iter().map(|request| (request.end, Some(request.answered)));
    let mut events = Vec::from_iter(starts.chain(ends));
    events.sort_by(|a, b| a.0.total_cmp(&b.0));

    let mut stalls = Vec::new();
    let (mut owed, mut ended, mut owing_since, mut last_answer) = (0, 0, 0.0, 0.0);
    for (at, answered) in events {
        let Some(answered) = answered else {
            owing_since = if owed == 0 { at } else { owing_since };
            owed += 1;
            continue;
        };
        let started_long_ago = requests.partition_point(|request| request.start < at - overdue_s);
        let holds_up_two = lanes > 1 && started_long_ago >= ended + 2;
        (owed, ended) = (owed - 1, ended + 1);
        if !answered && owed > 0 {
            continue;
        }
        if at - owing_since > if holds_up_two { overdue_s } else { shortest_s } {
            // An idle server may have stalled before it was asked. And one that wakes still needs
            // the time of an inference.
            let unseen = ((owing_since - last_answer) / 2.0).min(at - owing_since);
            stalls.push(owing_since - unseen..at - inference.median_s);
        }
        (owing_since, last_answer) = (at, at);
    }
    stalls
}

/// Stalls that overlap count as one.
fn occasions(mut stalls: Vec<&Range<f64>>) -> usize {
    stalls.sort_by(|a, b| a.start.total_cmp(&b.start));
    let mut until = f64::MIN;
    let is_new = |stall: &&Range<f64>| {
        let is_new = stall.start > until;
        until = until.max(stall.end);
        is_new
    };
    stalls.into_iter().filter(is_new).count()
}

fn rates(log: &Log) -> Vec<f64> {
    let steps = (log.count() / REQUESTS_PER_STEP).clamp(1, MOST_STEPS);
    counts(log, steps).iter().map(|count| count * steps as f64 / log.span_s).collect()
}

/// With bursts of geometric size, a count's variance is `2 x burst - 1` times its mean. Taking it
/// from neighbouring counts leaves the day's rise and fall out of it.
fn burst(log: &Log, window_s: f64) -> f64 {
    let counts = counts(log, ((log.span_s / window_s) as usize).clamp(2, 10_000_000));
    let variance = mean(counts.windows(2).map(|pair| (pair[1] - pair[0]).powi(2))) / 2.0;
    f64::midpoint(variance / mean(counts.iter().copied()), 1.0).clamp(1.0, 10_000.0)
}

/// The requests that started in each of `steps` equal parts of the log.
fn counts(log: &Log, steps: usize) -> Vec<f64> {
    let mut counts = vec![0.0; steps];
    for request in log.requests() {
        counts[((request.start / log.span_s * steps as f64) as usize).min(steps - 1)] += 1.0;
    }
    counts
}

/// `stalls` are in order.
fn overlaps(stalls: &[Range<f64>], time: &Range<f64>) -> bool {
    let next = stalls.get(stalls.partition_point(|stall| stall.end < time.start));
    next.is_some_and(|stall| stall.start <= time.end)
}

fn length(time: &Range<f64>) -> f64 {
    time.end - time.start
}

fn mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len().max(1);
    values.sum::<f64>() / count as f64
}

fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values
}

fn quantile(sorted: &[f64], share: f64) -> f64 {
    sorted[(sorted.len() as f64 * share) as usize]
}

#[cfg(test)]
mod tests;
