//! What a version's queries have lately cost their servers.

use std::collections::VecDeque;
use std::time::Duration;

use super::WINDOW;

/// Their lengths, as their servers timed them.
#[derive(Default)]
pub struct Runs(VecDeque<Duration>);

impl Runs {
    pub fn push(&mut self, ran: Duration) {
        if self.0.len() == WINDOW {
            self.0.pop_front();
        }
        self.0.push_back(ran);
    }

    /// Of two it is the shorter, since only a long one can be an accident.
    pub fn median(&self) -> Option<Duration> {
        let mut lengths = Vec::from_iter(self.0.iter().copied());
        let place = lengths.len().checked_sub(1)? / 2;
        Some(*lengths.select_nth_unstable(place).1)
    }
}
