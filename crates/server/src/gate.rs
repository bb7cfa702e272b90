//! Where an inference's outcome waits, and so keeps its lane, until the core may hear of it.

use std::collections::VecDeque;
use std::io;

use tailcut_core::Time;

use crate::model::{Inference, Outcome};

/// The serving loop calls all of these, so none may block. Benchmarks and tests bring their own,
/// to make a small model seem slow.
pub trait Gate: Send {
    fn start(&mut self, inference: &Inference, now: Time);

    /// Whether an inference that has started may be cancelled.
    fn allows_stops(&self) -> bool {
        true
    }

    /// The model has finished an inference that was started.
    fn finish(&mut self, outcome: Outcome, now: Time);

    fn release(&mut self, now: Time) -> Option<Outcome>;

    /// Says when to call `release` again, if nothing else happens first.
    fn end_turn(&mut self) -> io::Result<Option<Time>> {
        Ok(None)
    }
}

/// An outcome waits for nothing but the rest of its batch.
pub struct Open {
    batches: bool,
    running: usize,
    finished: VecDeque<Outcome>,
}

impl Open {
    pub fn new(batches: bool) -> Self {
        Self { batches, running: 0, finished: VecDeque::new() }
    }
}

impl Gate for Open {
    fn start(&mut self, _: &Inference, _: Time) {
        self.running += 1;
    }

    fn finish(&mut self, outcome: Outcome, _: Time) {
        self.running -= 1;
        self.finished.push_back(outcome);
    }

    fn release(&mut self, _: Time) -> Option<Outcome> {
        self.finished.pop_front_if(|_| !self.batches || self.running == 0)
    }
}
