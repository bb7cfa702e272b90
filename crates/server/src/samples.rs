//! Recent queries with their answers, which are run again to see whether they get the same.
//!
//! Probes miss most of a model, so a fault can show in every query and in no probe.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::probes::Probe;

/// A worker repeats a query at least this old. That is well over a term, so the answer is from before
/// any fault that has begun since the worker's last probe.
const AGE_FOR_WORKERS: Duration = Duration::from_secs(10);
/// A worker serves nothing meanwhile, so it repeats no query that took longer than so many usual ones,
/// unless that was brief anyway.
const MOST_COSTS: u32 = 4;
const BRIEF: Duration = Duration::from_millis(20);

/// Each queue has the query to repeat, and then the one that will take its place.
#[derive(Default)]
pub struct Samples {
    for_checks: VecDeque<Arc<Probe>>,
    for_workers: VecDeque<(Arc<Probe>, Instant)>,
}

impl Samples {
    /// The query `took` so long, on a model whose probes take its `cost`.
    pub fn add(&mut self, sample: Arc<Probe>, (took, cost): (Duration, Duration), now: Instant) {
        self.for_checks.push_back(sample.clone());
        if took > BRIEF.max(MOST_COSTS * cost) {
            return;
        }
        if self.for_workers.get(1).is_some_and(|(_, taken)| now >= *taken + AGE_FOR_WORKERS) {
            self.for_workers.pop_front();
        }
        if self.for_workers.len() < 2 {
            self.for_workers.push_back((sample, now));
        }
    }

    /// It was answered before the last check.
    pub fn for_check(&self) -> Option<Arc<Probe>> {
        self.for_checks.front().cloned()
    }

    pub fn pass_check(&mut self) {
        self.for_checks = self.for_checks.pop_back().into_iter().collect();
    }

    pub fn for_worker(&self) -> Option<Arc<Probe>> {
        self.for_workers.front().map(|(sample, _)| sample.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_check_repeats_a_query_that_was_far_slower_than_most() {
        let (mut samples, cost) = (Samples::default(), Duration::from_millis(10));
        for (input, took) in [(1, 90 * cost), (2, 2 * cost)] {
            let sample = Probe::of_query(&[input], &Default::default());
            samples.add(sample.into(), (took, cost), Instant::now());
        }
        assert_eq!(samples.for_check().unwrap().input, [1]);
        assert_eq!(samples.for_worker().unwrap().input, [2]);
    }

    #[test]
    fn a_worker_repeats_no_answer_of_its_own_term() {
        let (mut samples, began) = (Samples::default(), Instant::now());
        for second in 0..60 {
            let sample = Probe::of_query(&[second], &Default::default());
            let now = began + Duration::from_secs(second.into());
            samples.add(sample.into(), Default::default(), now);
            samples.pass_check();
            let taken = samples.for_worker().unwrap().input[0];
            assert!(second - taken < 20 && (taken == 0 || second - taken >= 10));
            assert_eq!(samples.for_check().unwrap().input, [second]);
        }
    }
}
