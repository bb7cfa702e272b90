use crate::{Digest, Role};

/// One model version's parity code. The core decides when to encode and decode; this does the
/// arithmetic, on real tensors in a frontend and on symbols in the simulator.
pub trait Code {
    /// A query or a parity query. Cloning must be cheap.
    type Input: Clone;
    /// What a model or a parity model returns. Cloning must be cheap.
    type Output: Clone;

    /// The bundle that this code belongs to.
    fn digest(&self) -> Digest;

    /// The most members a group can have: k.
    fn group_size(&self) -> usize;

    /// How many members of a group can be missing with each still rebuilt.
    fn losses_covered(&self) -> usize;

    /// The share of reconstructions that had the model's own label when the bundle was made.
    fn measured_agreement(&self) -> f32;

    fn same_label(&self, a: &Self::Output, b: &Self::Output) -> bool;

    /// Whether `output` could have come from this bundle. A server that fails this is treated as lost.
    fn is_plausible(&self, role: Role, output: &Self::Output) -> bool;

    /// The parity query of a group of 1 to k members, in slot order.
    fn encode(&self, members: &[Self::Input]) -> Self::Input;

    /// Rebuilds the member in `slot`. `outputs` has one entry for each member: `None` at `slot`,
    /// and at no more than [`Code::losses_covered`] places in all.
    fn decode(
        &self,
        slot: usize,
        parity: &Self::Output,
        outputs: &[Option<Self::Output>],
    ) -> Rebuilt<Self::Output>;
}

/// An approximation of one member's output.
#[derive(Clone, Debug)]
pub struct Rebuilt<O> {
    pub output: O,
    /// The chance, from 0 to 1, that its label is the one the model would have given.
    pub confidence: f32,
}
