//! The subtraction decoder: the parity model gives the sum of its members' outputs, so the lost one
//! is what remains when the others are taken away.

use super::Decoder;
use crate::Output;
use crate::manifest::SizeSpec;

#[derive(Debug)]
pub struct Subtract {
    shape: [usize; 1],
}

impl Subtract {
    pub fn new(classes: usize) -> Self {
        Self { shape: [classes] }
    }
}

impl Decoder for Subtract {
    fn parity_output(&self) -> (&'static str, &[usize]) {
        ("sum", &self.shape)
    }

    fn losses_covered(&self) -> usize {
        1
    }

    fn decode(
        &self,
        _: &SizeSpec,
        _slot: usize,
        parity: &[f32],
        outputs: &[Option<Output>],
    ) -> Vec<f32> {
        let mut rest = parity.to_vec();
        for output in outputs.iter().flatten() {
            rest.iter_mut().zip(output.iter()).for_each(|(rest, score)| *rest -= score);
        }
        rest
    }
}
