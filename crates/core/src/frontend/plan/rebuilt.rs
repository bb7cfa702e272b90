//! Keeps reconstructions from hiding a fleet that is too small, or a model that is too slow.

use std::collections::VecDeque;

/// The share holds over any stretch of this many reviews, which is five seconds.
const REVIEWS: usize = 50;
/// A little of it is kept back, as no two stretches have quite as many answers.
const ALLOWED: f32 = 0.9;
/// An answer that an absent server owed counts as this many. At the default share that allows two
/// smaller jobs, which free about as much time as it would have taken.
const FOR_LOST: f32 = 40.0;
/// Those exemptions are for trouble that passes. Over this many stretches of so many reviews, which is
/// half a minute, every rebuilt answer counts.
const LASTING: (usize, usize) = (30, 10);
/// Their share is then the tenant's, but at least the first. A quiet tenant may have the second in all.
const LEAST_CEILING: (f32, f32) = (0.05, 50.0);

/// How many more of a tenant's answers may be rebuilt though no server has failed. All that a stretch
/// allows may go in one burst, which is when it is needed.
#[derive(Default)]
pub struct Rebuilt {
    most: f32,
    /// In all, and by each review.
    tally: Tally,
    past: VecDeque<Tally>,
    /// The same by each stretch of [`LASTING`].
    long_past: VecDeque<Tally>,
    reviews: usize,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    answers: u64,
    smaller_jobs: u64,
    /// For any reason.
    rebuilt: u64,
    /// The answers that absent servers would have given meanwhile.
    lost: f64,
}

impl Rebuilt {
    pub fn allow(&mut self, most: f32) {
        self.most = most;
    }

    /// The share of what is allowed that one more would bring us to. Above 1 there is no more.
    pub fn used(&self, stays_saturated: bool) -> f32 {
        let over = |reviews| {
            let (now, then) = (self.tally, self.past.get(reviews).copied().unwrap_or_default());
            let lost = (now.lost - then.lost) as f32;
            let allowed =
                self.most * (ALLOWED * (now.answers - then.answers) as f32 + FOR_LOST * lost);
            (now.smaller_jobs - then.smaller_jobs + 1) as f32 / allowed
        };
        // Lasting overload would spend each stretch's worth in its first moment.
        let shortest = if stays_saturated { REVIEWS / 5 } else { REVIEWS };
        if self.most >= 1.0 { 0.0 } else { over(REVIEWS).max(over(shortest)) }
    }

    /// The share of the ceiling on all rebuilt answers that is used. Above 1 no smaller job is sent,
    /// even for a server that has stalled.
    pub fn used_of_ceiling(&self) -> f32 {
        let (now, then) = (self.tally, self.long_past.get(LASTING.0).copied().unwrap_or_default());
        let allowed = self.most.max(LEAST_CEILING.0) * (now.answers - then.answers) as f32;
        let rebuilt = (now.rebuilt - then.rebuilt + 1) as f32;
        if self.most >= 1.0 { 0.0 } else { rebuilt / allowed.max(LEAST_CEILING.1) }
    }

    /// As the job is sent, or all those of one busy moment would be let through.
    pub fn spend(&mut self) {
        self.tally.smaller_jobs += 1;
    }

    pub fn spend_if_allowed(&mut self, stays_saturated: bool) -> bool {
        let is_allowed = self.used(stays_saturated) <= 1.0;
        self.tally.smaller_jobs += u64::from(is_allowed);
        is_allowed
    }

    /// This share of the servers is silent or has just left, and smaller jobs can make up for them.
    pub fn answered(&mut self, is_rebuilt: bool, absent_share: f32) {
        self.tally.rebuilt += u64::from(is_rebuilt);
        self.tally.lost += f64::from(absent_share);
        self.tally.answers += 1;
    }

    /// An idle frontend has `missed` some, and its five seconds must not stand still meanwhile.
    pub fn review(&mut self, missed: usize) {
        for _ in 0..=missed.min(LASTING.0 * LASTING.1) {
            self.reviews += 1;
            if self.reviews.is_multiple_of(LASTING.1) {
                self.long_past.truncate(LASTING.0);
                self.long_past.push_front(self.tally);
            }
            self.past.truncate(REVIEWS);
            self.past.push_front(self.tally);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 answers a second are rebuilt over `seconds`, if one in four would be.
    fn rebuilt_over(rebuilt: &mut Rebuilt, seconds: usize) -> usize {
        let answer = |&answer: &usize| {
            let is_rebuilt = answer.is_multiple_of(4) && rebuilt.used_of_ceiling() <= 1.0;
            rebuilt.answered(is_rebuilt, 0.4);
            if answer.is_multiple_of(10) {
                rebuilt.review(0);
            }
            is_rebuilt
        };
        (0..100 * seconds).filter(answer).count()
    }

    #[test]
    fn a_stall_is_covered_in_full_but_servers_that_keep_stalling_are_not() {
        let rebuilt = &mut Rebuilt::default();
        assert_eq!(rebuilt_over(rebuilt, 2), 50);
        for _ in 0..4 {
            assert!((90..=155).contains(&rebuilt_over(rebuilt, 30)));
        }
        rebuilt.allow(1.0);
        assert_eq!(rebuilt_over(rebuilt, 30), 750);
    }
}
