//! The inputs that have been answered, as far as a small table remembers.

use std::time::Duration;

use crate::{Fingerprint, Time};

/// An input that was answered this lately is taken to be harmless.
pub const FRESH_FOR: Duration = Duration::from_secs(10);
const PLACES: usize = 4093;

/// Each answer takes the place of whichever was there.
pub struct Answers(Vec<Option<(Fingerprint, Time)>>);

impl Answers {
    pub fn new() -> Self {
        Self(vec![None; PLACES])
    }

    pub fn add(&mut self, input: Fingerprint, now: Time) {
        self.0[input.place_among(PLACES)] = Some((input, now));
    }

    pub fn last(&self, input: Fingerprint) -> Option<Time> {
        let (answered, then) = self.0[input.place_among(PLACES)]?;
        (answered == input).then_some(then)
    }

    pub fn is_fresh(&self, input: Fingerprint, at: Time) -> bool {
        self.last(input).is_some_and(|then| at < then + FRESH_FOR)
    }
}
