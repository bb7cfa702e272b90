//! Whether late refusals are worth most of the CPU. They are if that shrinks the [gate](crate::gate)'s backlog.
//!
//! Once they get little of it they stay late, however slight the overload, and clients that wait for
//! them do not show how much they would send. So the only way to find out is to try again.

use std::time::{Duration, Instant};

/// In deadlines: the first try, and the shortest and the longest rest between later tries, which take one.
const FIRST_TRY: u32 = 4;
const REST: (u32, u32) = (2, 32);
/// A try or a rest goes on for as long as it takes off one part in this many of the backlog.
const PROGRESS: usize = 32;

#[derive(Clone, Copy)]
pub(crate) struct Backoff {
    is_resting: bool,
    /// At the last review.
    backlog: usize,
    review_at: Instant,
    next_rest: u32,
}

impl Backoff {
    pub fn begin(backlog: usize, deadline: Duration, now: Instant) -> Self {
        Self {
            is_resting: false,
            backlog,
            review_at: now + FIRST_TRY * deadline,
            next_rest: REST.0,
        }
    }

    pub fn is_in_vain(&mut self, backlog: usize, deadline: Duration, now: Instant) -> bool {
        if now >= self.review_at {
            let is_stuck = backlog + self.backlog / PROGRESS >= self.backlog;
            (self.backlog, self.review_at) = (backlog, now + deadline);
            self.is_resting ^= is_stuck;
            if is_stuck && self.is_resting {
                self.review_at = now + self.next_rest * deadline;
                self.next_rest = (2 * self.next_rest).min(REST.1);
            }
        }
        self.is_resting
    }
}
