//! How many of an engine's answers may have other labels than the model's, under `--tolerance`.

use std::collections::VecDeque;

use bytes::Bytes;

pub const DEFAULT_SHARE: f32 = 0.05;
/// How many mislabelled answers any run of answers may have beyond its share.
const BURST: f32 = 8.0;
/// So many of the latest mislabelled inputs count only once, however popular they are.
const REMEMBERED: usize = 16;

/// A leaky bucket that stays full once it has overflowed.
pub struct LabelBudget {
    share: f32,
    excess: f32,
    counted: VecDeque<Bytes>,
}

impl Default for LabelBudget {
    fn default() -> Self {
        Self::new(DEFAULT_SHARE)
    }
}

impl LabelBudget {
    pub fn new(share: f32) -> Self {
        Self { share, excess: 0.0, counted: VecDeque::new() }
    }

    /// How many mislabelled answers it has lately had beyond its share.
    pub fn excess(&self) -> f32 {
        self.excess
    }

    pub fn is_exceeded(&self) -> bool {
        self.excess > if self.share > 0.0 { BURST } else { 0.0 }
    }

    pub fn count_right(&mut self) {
        if !self.is_exceeded() {
            self.excess = (self.excess - self.share).max(0.0);
        }
    }

    /// Returns whether this is the answer that exceeds it.
    pub fn count_mislabel(&mut self, input: &Bytes) -> bool {
        if self.is_exceeded() || self.counted.contains(input) {
            return false;
        }
        self.counted.truncate(REMEMBERED - 1);
        self.counted.push_front(input.clone());
        self.excess += 1.0 - self.share;
        self.is_exceeded()
    }

    pub fn reset(&mut self) {
        *self = Self::new(self.share);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A wrong file that is right on most inputs looks the same (journal 7111).
    #[test]
    #[should_panic(expected = "every answer is still compared")]
    fn known_issue_one_clients_mislabels_do_not_keep_a_backend_at_the_cpus_speed() {
        let mut budget = LabelBudget::default();
        (0..20).for_each(|input| _ = budget.count_mislabel(&input.to_string().into()));
        (0..100_000).for_each(|_| budget.count_right());
        assert!(!budget.is_exceeded(), "every answer is still compared");
    }
}
