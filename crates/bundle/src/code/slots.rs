//! The decoder of `slots`, whose parity model gives a whole output for each member. It reads no
//! sibling, so it covers any number of losses: it is a cheap backup model, not an erasure code.

use super::Decoder;
use crate::Output;
use crate::manifest::SizeSpec;

#[derive(Debug)]
pub struct Slots {
    shape: [usize; 2],
}

impl Slots {
    pub fn new(classes: usize, k: usize) -> Self {
        Self { shape: [k, classes] }
    }
}

impl Decoder for Slots {
    fn parity_output(&self) -> (&'static str, &[usize]) {
        ("slots", &self.shape)
    }

    fn losses_covered(&self) -> usize {
        self.shape[0]
    }

    fn decode(
        &self,
        _: &SizeSpec,
        slot: usize,
        parity: &[f32],
        _outputs: &[Option<Output>],
    ) -> Vec<f32> {
        let [_, classes] = self.shape;
        parity[slot * classes..][..classes].to_vec()
    }
}
