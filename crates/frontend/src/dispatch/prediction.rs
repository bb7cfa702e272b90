//! A query's answer.

use tailcut_core::Output;

#[derive(Clone, Debug)]
pub struct Prediction {
    pub scores: Output,
    /// `None` for an exact answer.
    pub reconstructed: Option<Reconstructed>,
}

#[derive(Clone, Debug)]
pub struct Reconstructed {
    /// Names its line in the audit log.
    pub group: String,
    pub confidence: f32,
}
