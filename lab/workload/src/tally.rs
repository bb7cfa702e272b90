//! Counts how queries ended, by the rules under "What is counted" in `workloads/README.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tailcut_core::frontend::Cause;

use crate::{Counts, Histogram, Spent, Summary, Workload};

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

#[derive(Clone, Debug)]
pub struct Tally {
    measured: Range<Duration>,
    deadline: Duration,
    seconds: Vec<Counts>,
    frontends: Vec<Counts>,
    good: f64,
    missed_by: BTreeMap<&'static str, u64>,
    answers: Histogram,
    refusals: Histogram,
}

impl Tally {
    pub fn new(workload: &Workload) -> Self {
        Self {
            measured: workload.warmup()..workload.end(),
            deadline: workload.deadline(),
            seconds: vec![Counts::default(); workload.duration_s.ceil() as usize],
            frontends: vec![Counts::default(); workload.fleet.frontends],
            good: 0.0,
            missed_by: BTreeMap::new(),
            answers: Histogram::default(),
            refusals: Histogram::default(),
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
        frontend: usize,
        due: Duration,
        latency: Duration,
        ending: Ending,
        cause: Cause,
    ) {
        if !self.measures(due) {
            return;
        }
        let mut one = Counts { offered: 1, ..Counts::default() };
        match ending {
            Ending::Broken => one.broken = 1,
            Ending::Unanswered => one.late = 1,
            _ if latency > self.deadline => {
                (one.late, one.late_answers) = (1, u64::from(ending != Ending::Refused));
            }
            Ending::Refused => {
                one.refused = 1;
                self.refusals.record(latency);
            }
            Ending::Exact { good } | Ending::Reconstructed { good } => {
                one.exact = u64::from(matches!(ending, Ending::Exact { .. }));
                one.reconstructed = 1 - one.exact;
                self.good += good;
                self.answers.record(latency);
            }
        }
        if one.answered() == 0 {
            *self.missed_by.entry(cause.name()).or_default() += 1;
        }
        self.seconds[(due - self.measured.start).as_secs() as usize].add(&one);
        self.frontends[frontend].add(&one);
    }

    /// Adds another part of the same run.
    pub fn merge(&mut self, other: &Self) {
        let ours = self.seconds.iter_mut().chain(&mut self.frontends);
        for (ours, theirs) in ours.zip(other.seconds.iter().chain(&other.frontends)) {
            ours.add(theirs);
        }
        for (cause, count) in &other.missed_by {
            *self.missed_by.entry(cause).or_default() += count;
        }
        self.good += other.good;
        self.answers.merge(&other.answers);
        self.refusals.merge(&other.refusals);
    }

    /// The queries that went to these frontends.
    pub fn of_frontends(&self, frontends: Range<usize>) -> Counts {
        let mut counts = Counts::default();
        self.frontends[frontends].iter().for_each(|frontend| counts.add(frontend));
        counts
    }

    /// The latencies of the answers that came in time.
    pub fn answers(&self) -> &Histogram {
        &self.answers
    }

    /// `spent` is for the inferences started in the measured time, on all of the `servers` that ran.
    /// The caller fills in `violations`, `cross_zone` and `rollouts_finished`.
    pub fn summary(&self, spent: Spent, servers: usize) -> Summary {
        let mut counts = Counts::default();
        self.seconds.iter().for_each(|second| counts.add(second));
        let worst = |parts: &[Counts]| parts.iter().map(Counts::missed).fold(0.0, f64::max);
        let percentile = |share| self.answers.quantile_ms_among(share, counts.offered);
        Summary {
            counts,
            violations: 0,
            missed: counts.missed(),
            missed_by: self.missed_by.clone(),
            rebuilt: counts.per_query(counts.reconstructed as f64),
            good: counts.per_query(self.good),
            worst_second_missed: worst(&self.seconds),
            worst_frontend_missed: worst(&self.frontends),
            p50_ms: percentile(0.5),
            p99_ms: percentile(0.99),
            p999_ms: percentile(0.999),
            refusal_p50_ms: self.refusals.quantile_ms(0.5),
            refusal_p99_ms: self.refusals.quantile_ms(0.99),
            work: counts.per_query(spent.inferences() as f64),
            cost: counts.per_query(spent.in_query_runs()),
            cross_zone: 0.0,
            servers,
            rollouts_finished: 0,
            seconds: self.seconds.clone(),
        }
    }
}
