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
/// A worker serves nothing meanwhile, so it should repeat a usual query. One is far slower than another
/// if it took so many times as long, and was not brief anyway.
const FAR_SLOWER: u32 = 4;
const BRIEF: Duration = Duration::from_millis(20);
/// A query is shown to be usual, or not, once later ones have so many more votes one way than the other.
const LEAD: i64 = 4;

/// Each queue has the query to repeat, and then the one that will take its place.
#[derive(Default)]
pub struct Samples {
    for_checks: VecDeque<Arc<Probe>>,
    for_workers: VecDeque<Sample>,
}

struct Sample {
    query: Arc<Probe>,
    took: Duration,
    taken: Instant,
    /// The later queries that took about as long or longer, less those that were far quicker. It is
    /// `None` once it has taken an older one's place, since only an older answer could take its own.
    votes: Option<i64>,
}

impl Samples {
    /// Every answered query comes here, and few are kept.
    pub fn offer_to_workers(
        &mut self,
        query: impl FnOnce() -> Probe,
        took: Duration,
        now: Instant,
    ) {
        self.for_workers.retain_mut(|sample| {
            let vote = if sample.took > BRIEF.max(FAR_SLOWER * took) { -1 } else { 1 };
            sample.votes = sample.votes.map(|it| it + vote);
            sample.votes.is_none_or(|it| it > -LEAD)
        });
        if let Some(next) = self.for_workers.get_mut(1)
            && next.votes >= Some(LEAD)
            && now >= next.taken + AGE_FOR_WORKERS
        {
            next.votes = None;
            self.for_workers.pop_front();
        }
        if self.for_workers.len() < 2 {
            let query = query().into();
            self.for_workers.push_back(Sample { query, took, taken: now, votes: Some(0) });
        }
    }

    pub fn for_worker(&self) -> Option<Arc<Probe>> {
        self.for_workers.front().map(|it| it.query.clone())
    }

    /// It has cost a worker, and would cost its replacement too.
    pub fn forget(&mut self, query: &Arc<Probe>) {
        self.for_workers.retain(|it| !Arc::ptr_eq(&it.query, query));
    }

    pub fn add_for_checks(&mut self, query: Probe) {
        self.for_checks.push_back(query.into());
    }

    /// It was answered before the last check.
    pub fn for_check(&self) -> Option<Arc<Probe>> {
        self.for_checks.front().cloned()
    }

    pub fn forget_for_checks(&mut self) {
        self.for_checks.clear();
    }

    pub fn pass_check(&mut self) {
        self.for_checks = self.for_checks.pop_back().into_iter().collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second of the query that a worker would repeat after each of these, which come a second apart.
    fn repeated(milliseconds: impl IntoIterator<Item = u64>) -> Vec<u8> {
        let (mut samples, began) = (Samples::default(), Instant::now());
        Vec::from_iter((0..).zip(milliseconds).map(|(second, took)| {
            let now = began + Duration::from_secs(second.into());
            let query = || Probe::of_query(&[second], &Default::default());
            samples.offer_to_workers(query, Duration::from_millis(took), now);
            samples.for_worker().unwrap().input[0]
        }))
    }

    #[test]
    fn a_query_that_was_far_slower_than_most_gives_way() {
        assert_eq!(repeated([900, 20, 20, 20, 20, 20]), [0, 0, 0, 0, 1, 1]);
        assert!(!repeated([20, 900].into_iter().chain([20; 60])).contains(&1));
    }

    #[test]
    fn a_worker_repeats_no_answer_of_its_own_term_however_long_queries_take() {
        for (first, later) in [(0, 0), (900, 900), (900, 1)] {
            for (second, taken) in (0..).zip(repeated([[first; 30], [later; 30]].concat())) {
                // A change to quicker queries discards a slow one that was waiting to be next.
                let oldest = if first == later { 20 } else { 40 };
                assert!(second - taken < oldest && (taken == 0 || second - taken >= 10));
            }
        }
        assert_eq!(repeated([0; 60])[59], 41);
    }

    #[test]
    fn a_check_repeats_the_last_query_from_before_the_last_check() {
        let mut samples = Samples::default();
        for round in 0..3 {
            samples.add_for_checks(Probe::of_query(&[round], &Default::default()));
            assert_eq!(samples.for_check().unwrap().input, [round.saturating_sub(1)]);
            samples.pass_check();
        }
    }
}
