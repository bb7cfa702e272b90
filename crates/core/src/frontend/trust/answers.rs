//! The inputs that have been answered, as far as a small table remembers.

use std::time::Duration;

use crate::{Fingerprint, Time};

/// An input that was answered this lately is taken to be harmless.
pub const FRESH_FOR: Duration = Duration::from_secs(10);
const PLACES: usize = 4093;

/// Each answer takes the place of whichever was there. A tenant that could tell which would see, by
/// its own going, what another had sent.
pub struct Answers {
    places: Vec<Option<(Fingerprint, Time)>>,
    secret: u64,
}

impl Answers {
    pub fn new(secret: u64) -> Self {
        Self { places: vec![None; PLACES], secret }
    }

    pub fn add(&mut self, input: Fingerprint, now: Time) {
        self.places[input.place_among(PLACES, self.secret)] = Some((input, now));
    }

    pub fn last(&self, input: Fingerprint) -> Option<Time> {
        let (answered, then) = self.places[input.place_among(PLACES, self.secret)]?;
        (answered == input).then_some(then)
    }

    pub fn is_fresh(&self, input: Fingerprint, at: Time) -> bool {
        self.last(input).is_some_and(|then| at < then + FRESH_FOR)
    }
}
