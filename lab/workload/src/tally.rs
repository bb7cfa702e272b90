//! Counts how queries ended, by the rules under "What is counted" in `workloads/README.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tailcut_core::frontend::Cause;

use crate::{Counts, Histogram, Spent, StreamSummary, Summary, Workload};

/// What a client saw. Whether it came in time is the tally's business.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    /// `good` is 1 or 0 for whether the label is the model's own, or the chance of it in simulation.
    Exact {
        good: f64,
    },
    Reconstructed {
        good: f64,
    },
    Refused,
    Broken,
    /// Nothing had come when the run ended. Counted as late.
    Unanswered,
}

/// One sending of a query. Of a query that was retried, only the last attempt's ending counts.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub frontend: usize,
    pub stream: u16,
    /// When the query's first attempt was due.
    pub first_due: Duration,
    pub is_first: bool,
    pub is_last: bool,
}

#[derive(Clone, Debug)]
pub struct Tally {
    measured: Range<Duration>,
    all: Part,
    streams: Vec<(String, Part)>,
    frontends: Vec<Counts>,
    good: f64,
    refusals: Histogram,
    retries: u64,
    first_tries_missed: u64,
}

/// What is counted for the whole run, and again for each stream.
#[derive(Clone, Debug)]
struct Part {
    deadline: Duration,
    seconds: Vec<Counts>,
    missed_by: BTreeMap<&'static str, u64>,
    answers: Histogram,
}

impl Part {
    fn add(&mut self, second: usize, one: &Counts, latency: Duration, cause: Cause) {
        self.seconds[second].add(one);
        match one.answered() {
            0 => *self.missed_by.entry(cause.name()).or_default() += 1,
            _ => self.answers.record(latency),
        }
    }

    fn merge(&mut self, other: &Self) {
        self.seconds.iter_mut().zip(&other.seconds).for_each(|(ours, theirs)| ours.add(theirs));
        for (cause, count) in &other.missed_by {
            *self.missed_by.entry(cause).or_default() += count;
        }
        self.answers.merge(&other.answers);
    }

    fn summary(&self) -> StreamSummary {
        let counts = total(&self.seconds);
        StreamSummary {
            deadline_ms: self.deadline.as_micros() as f64 / 1e3,
            counts,
            missed: counts.missed(),
            missed_by: self.missed_by.clone(),
            rebuilt: counts.per_query(counts.reconstructed as f64),
            worst_second_missed: worst(&self.seconds),
            p50_ms: self.answers.quantile_ms_among(0.5, counts.offered),
            p99_ms: self.answers.quantile_ms_among(0.99, counts.offered),
        }
    }
}

fn total(parts: &[Counts]) -> Counts {
    let mut counts = Counts::default();
    parts.iter().for_each(|part| counts.add(part));
    counts
}

fn worst(parts: &[Counts]) -> f64 {
    parts.iter().map(Counts::missed).fold(0.0, f64::max)
}

impl Tally {
    pub fn new(workload: &Workload) -> Self {
        let part = |deadline| Part {
            deadline,
            seconds: vec![Counts::default(); workload.duration_s.ceil() as usize],
            missed_by: BTreeMap::new(),
            answers: Histogram::default(),
        };
        let streams = (0..).zip(&workload.traffic.streams);
        Self {
            measured: workload.warmup()..workload.end(),
            all: part(workload.deadline()),
            streams: streams
                .map(|(index, stream)| (stream.name.clone(), part(workload.deadline_of(index))))
                .collect(),
            frontends: vec![Counts::default(); workload.fleet.frontends],
            good: 0.0,
            refusals: Histogram::default(),
            retries: 0,
            first_tries_missed: 0,
        }
    }

    /// Whether a moment lies in the measured part of the run.
    pub fn measures(&self, moment: Duration) -> bool {
        self.measured.contains(&moment)
    }

    /// Counts one query, unless it was due in the warm-up. `latency` runs from `due`, and `cause` is
    /// what to blame if it was missed.
    pub fn record(
        &mut self,
        (frontend, stream): (usize, u16),
        due: Duration,
        latency: Duration,
        ending: Ending,
        cause: Cause,
    ) {
        let only = Attempt { frontend, stream, first_due: due, is_first: true, is_last: true };
        self.record_attempt(only, latency, ending, cause);
    }

    /// Like [`Self::record`]. Each attempt has a whole deadline, so `latency` runs from when it was due.
    pub fn record_attempt(
        &mut self,
        attempt: Attempt,
        latency: Duration,
        ending: Ending,
        cause: Cause,
    ) {
        if !self.measures(attempt.first_due) {
            return;
        }
        let stream = self.streams.get_mut(usize::from(attempt.stream)).map(|(_, part)| part);
        let deadline = stream.as_ref().map_or(self.all.deadline, |part| part.deadline);
        let (mut one, mut credit) = (Counts { offered: 1, ..Counts::default() }, 0.0);
        match ending {
            Ending::Broken => one.broken = 1,
            Ending::Unanswered => one.late = 1,
            _ if latency > deadline => {
                (one.late, one.late_answers) = (1, u64::from(ending != Ending::Refused));
            }
            Ending::Refused => {
                one.refused = 1;
                self.refusals.record(latency);
            }
            Ending::Exact { good } => (one.exact, credit) = (1, good),
            Ending::Reconstructed { good } => (one.reconstructed, credit) = (1, good),
        }
        self.retries += u64::from(!attempt.is_first);
        self.first_tries_missed += u64::from(attempt.is_first && one.answered() == 0);
        if attempt.is_last {
            let second = (attempt.first_due - self.measured.start).as_secs() as usize;
            for part in stream.into_iter().chain([&mut self.all]) {
                part.add(second, &one, latency, cause);
            }
            self.frontends[attempt.frontend].add(&one);
            self.good += credit;
        }
    }

    /// Adds another part of the same run.
    pub fn merge(&mut self, other: &Self) {
        self.all.merge(&other.all);
        for ((_, ours), (_, theirs)) in self.streams.iter_mut().zip(&other.streams) {
            ours.merge(theirs);
        }
        self.frontends.iter_mut().zip(&other.frontends).for_each(|(ours, theirs)| ours.add(theirs));
        self.good += other.good;
        self.refusals.merge(&other.refusals);
        self.retries += other.retries;
        self.first_tries_missed += other.first_tries_missed;
    }

    /// The queries that went to these frontends.
    pub fn of_frontends(&self, frontends: Range<usize>) -> Counts {
        total(&self.frontends[frontends])
    }

    /// The latencies of the answers that came in time.
    pub fn answers(&self) -> &Histogram {
        &self.all.answers
    }

    /// `spent` is for the inferences started in the measured time, on all of the `servers` that ran.
    /// The caller fills in `violations`, `cross_zone` and `rollouts_finished`.
    pub fn summary(&self, spent: Spent, servers: usize) -> Summary {
        let all = self.all.summary();
        let counts = all.counts;
        Summary {
            counts,
            violations: 0,
            missed: all.missed,
            missed_by: all.missed_by,
            rebuilt: all.rebuilt,
            good: counts.per_query(self.good),
            worst_second_missed: all.worst_second_missed,
            worst_frontend_missed: worst(&self.frontends),
            p50_ms: all.p50_ms,
            p99_ms: all.p99_ms,
            p999_ms: self.all.answers.quantile_ms_among(0.999, counts.offered),
            refusal_p50_ms: self.refusals.quantile_ms(0.5),
            refusal_p99_ms: self.refusals.quantile_ms(0.99),
            work: counts.per_query(spent.inferences() as f64),
            cost: counts.per_query(spent.in_query_runs()),
            cross_zone: 0.0,
            servers,
            rollouts_finished: 0,
            seconds: self.all.seconds.clone(),
            retries: self.retries,
            first_try_missed: counts.per_query(self.first_tries_missed as f64),
            streams: self.streams.iter().map(|(name, it)| (name.clone(), it.summary())).collect(),
        }
    }
}
