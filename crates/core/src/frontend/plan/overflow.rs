//! How often queries find no room. It depends on lanes, bursts and deadlines in ways that no
//! formula of ours foresaw, so it is counted.

use std::collections::VecDeque;

/// A stretch lasts for this many queries and this many reviews, whichever is longer.
const STRETCH: (u32, u32) = (2048, 20);
const STRETCHES: usize = 8;
/// A stretch that refused more than this share had a fault, and is forgotten after so many reviews with
/// no refusal. Smaller shares are kept: they may be redundancy's doing, and calm only shows that it has stopped.
const FAULT: f32 = 0.02;
const CALM: usize = 80;

#[derive(Default)]
pub struct Overflow {
    queries: u32,
    refused: u32,
    reviews: u32,
    /// The reviews since the last refusal.
    calm: usize,
    /// The share refused in each of the last stretches.
    past: VecDeque<f32>,
}

impl Overflow {
    pub fn count(&mut self, refused: bool) {
        self.queries += 1;
        self.refused += u32::from(refused);
        self.calm *= usize::from(!refused);
    }

    /// An idle frontend has `missed` some.
    pub fn review(&mut self, missed: usize) {
        self.reviews += 1;
        self.calm += 1 + missed;
        if self.calm >= CALM {
            self.refused *= u32::from(self.latest() <= FAULT);
            self.past.iter_mut().filter(|it| **it > FAULT).for_each(|it| *it = 0.0);
        }
        if self.queries >= STRETCH.0 && self.reviews >= STRETCH.1 {
            let mut past = std::mem::take(&mut self.past);
            past.truncate(STRETCHES - 1);
            past.push_front(self.latest());
            *self = Self { past, calm: self.calm, ..Self::default() };
        }
    }

    fn latest(&self) -> f32 {
        self.refused as f32 / self.queries.max(STRETCH.0) as f32
    }

    /// The worst stretch is left out, so that one bad moment, such as a cold start, is not held
    /// against redundancy.
    pub fn share(&self) -> f32 {
        let shares = || self.past.iter().copied().chain([self.latest()]);
        (shares().sum::<f32>() - shares().fold(0.0, f32::max)) / self.past.len().max(1) as f32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn share_after(is_refused: fn(u32) -> bool) -> f32 {
        let mut overflow = Overflow::default();
        for query in 0..16_000 {
            overflow.count(is_refused(query));
            if query % 64 == 63 {
                overflow.review(0);
            }
        }
        overflow.share()
    }

    #[test]
    fn a_long_fault_is_forgotten_after_a_calm_and_a_few_refusals_are_not() {
        let after_a_calm = |one_in: u32| {
            let mut overflow = Overflow::default();
            for query in 0..8000 {
                overflow.count(query % one_in == 0);
                if query % 64 == 0 {
                    overflow.review(0);
                }
            }
            overflow.review(100);
            overflow.share()
        };
        assert!(after_a_calm(2) == 0.0 && after_a_calm(500) > 0.001);
    }

    #[test]
    fn steady_refusals_count_and_one_bad_moment_does_not() {
        assert!((0.009..0.011).contains(&share_after(|query| query % 100 == 0)));
        assert_eq!(share_after(|query| query < 160), 0.0);
    }
}
