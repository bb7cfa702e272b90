//! Runs a convolutional network with the same bits as ONNX Runtime, in less time (journal 1600).
//!
//! It reads the graph that the runtime has optimised, and does each sum in the runtime's order. It
//! saves by leaving out products with zero, by keeping large images out of memory, and by checksumming
//! each weight while it is in the cache. The order is no promise of the runtime's, so whoever makes
//! a [`Network`] must compare the two before using it.

#![expect(unsafe_code, reason = "the kernels use vector instructions, and check no bounds")]

pub mod amx;
pub mod bf16;
mod convolution;
pub mod crew;
mod input;
mod layers;
mod memory;
mod network;
mod planner;
mod product;
mod quantised;
mod run;
mod saturating;
mod separable;
mod simd;
mod stem;
mod tensor;
#[cfg(test)]
mod tests;
mod transformer;
mod unpack;
mod weights;
#[cfg(target_arch = "x86_64")]
mod x86;

pub use input::Images;
pub use network::{Network, WorkingSpace};
pub use planner::head::after as head_after;
pub use planner::{Evaluate, Shape, Split};
pub use simd::InstructionSet;
pub use transformer::{Encoder, EncoderSpace};

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("it was stopped")]
    Stopped,
    #[error("its weights have changed in memory")]
    Damaged,
}
