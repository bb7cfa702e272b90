//! The decoder of `parity`. Each value of the parity output is the sum of two probabilities, from
//! two members, and taking away the one that arrived leaves the one that was lost.
//!
//! The parity model's numbers are estimates, so whatever is taken away leaves its error behind.
//! With one sum over the whole group, every sibling's error lands on the lost member, and in an
//! album they all land on the same few classes. Here a score meets one sibling, and another class.

use super::Decoder;
use crate::Output;
use crate::manifest::{OutputSpec, SizeSpec};

#[derive(Debug)]
pub struct Pairs {
    output: OutputSpec,
    /// For each slot and class, the value of the parity output that it is added to.
    places: Vec<Vec<usize>>,
    shape: [usize; 1],
}

impl Pairs {
    /// The first half of a member's classes have places of their own. Each of the rest shares a
    /// place with a sibling's, taking the siblings in turn.
    pub fn new(output: &OutputSpec, k: usize) -> Self {
        let half = output.classes.div_ceil(2);
        let place = |slot: usize, class: usize| {
            let column = class % half;
            let owner = if class < half { slot } else { (slot + 1 + column % (k - 1)) % k };
            owner * half + column
        };
        let places = (0..k).map(|slot| (0..output.classes).map(|c| place(slot, c)).collect());
        Self { output: output.clone(), places: places.collect(), shape: [k * half] }
    }
}

impl Decoder for Pairs {
    fn parity_output(&self) -> (&'static str, &[usize]) {
        ("pairs", &self.shape)
    }

    fn losses_covered(&self) -> usize {
        1
    }

    fn decode(
        &self,
        size: &SizeSpec,
        slot: usize,
        parity: &[f32],
        outputs: &[Option<Output>],
    ) -> Vec<f32> {
        let mut known = vec![0.0; parity.len()];
        for (places, output) in self.places.iter().zip(outputs) {
            let Some(output) = output else { continue };
            for (&place, share) in places.iter().zip(self.output.probabilities(output)) {
                known[place] += share;
            }
        }

        // A sibling's error lies in the classes that it finds likely, so what is left there is
        // more often that error than ours.
        let rest = |&at: &usize| (parity[at] - known[at]) / (1.0 + size.discount * known[at]);
        self.output.scores(self.places[slot].iter().map(rest))
    }
}
