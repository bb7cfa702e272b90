//! Whether late refusals are worth most of the CPU. They are if that shrinks the [gate](crate::gate)'s backlog.
//!
//! Once they get little of it they stay late, however slight the overload, and clients that wait for
//! them do not show how much they would send. So the only way to find out is to try again.

use std::time::{Duration, Instant};

/// In deadlines: the first try, and the shortest and the longest rest between later tries, which take one.
const FIRST_TRY: u32 = 4;
const REST: (u32, u32) = (2, 32);
/// A try goes on if it has taken off one part in this many of the backlog.
const PROGRESS: usize = 32;

#[derive(Clone, Copy)]
pub(crate) struct Effort {
    /// The backlog when this try began, or `None` in a rest.
    backlog: Option<usize>,
    until: Instant,
    next_rest: u32,
}

impl Effort {
    pub fn begin(backlog: usize, deadline: Duration, now: Instant) -> Self {
        Self { backlog: Some(backlog), until: now + FIRST_TRY * deadline, next_rest: REST.0 }
    }

    pub fn is_in_vain(&mut self, backlog: usize, deadline: Duration, now: Instant) -> bool {
        if now >= self.until {
            *self = if self.backlog.is_some_and(|before| backlog + before / PROGRESS >= before) {
                let next_rest = (2 * self.next_rest).min(REST.1);
                Self { backlog: None, until: now + self.next_rest * deadline, next_rest }
            } else {
                Self { backlog: Some(backlog), until: now + deadline, ..*self }
            };
        }
        self.backlog.is_none()
    }
}
