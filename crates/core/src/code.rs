use std::sync::Arc;

use crate::{Digest, Fingerprint, Output, Role, SizeId};

/// As a [distance](Code::distance): what rounding, in any order and at half precision, stays within.
pub const ROUNDING: f32 = 0.02;

/// One model version's parity code. The core decides when to encode and decode; this does the
/// arithmetic, on real tensors in a frontend and on symbols in the simulator.
pub trait Code {
    /// A query or a parity query. Cloning must be cheap.
    type Input: Clone + PartialEq;
    /// What a model or a parity model returns. Cloning must be cheap.
    type Output: Clone;

    /// The bundle that this code belongs to.
    fn digest(&self) -> Digest;

    /// The most members a group can have: k.
    fn group_size(&self) -> usize;

    /// The ways to run the parity model: at least one for each number of members from 1 to k. With
    /// none, the version gives exact answers only.
    fn sizes(&self) -> &[ParitySize];

    /// The sizes for a group of `members`.
    fn sizes_for(&self, members: usize) -> impl Iterator<Item = (SizeId, &ParitySize)> {
        let sizes = (0..=u8::MAX).map(SizeId).zip(self.sizes());
        sizes.filter(move |(_, size)| size.members == members)
    }

    /// The most faithful size for a group of `members`, however long it takes.
    fn best_size(&self, members: usize) -> Option<SizeId> {
        let best = self.sizes_for(members).max_by(|a, b| a.1.agreement.total_cmp(&b.1.agreement));
        best.map(|(id, _)| id)
    }

    /// How many members of a group can be missing with each still rebuilt.
    fn losses_covered(&self) -> usize;

    /// The share of reconstructions that had the model's own label when the bundle was made.
    fn measured_agreement(&self) -> f32;

    fn same_label(&self, a: &Self::Output, b: &Self::Output) -> bool;

    /// The classes that an output names: its label, or its tags. Agreement is watched for each apart.
    fn classes(&self, _output: &Self::Output) -> Vec<usize> {
        Vec::new()
    }

    /// Whether `output` could have come from this bundle. A server that fails this is treated as lost.
    fn is_plausible(&self, role: Role, output: &Self::Output) -> bool;

    /// Whether the model in `role` draws random numbers, so that its outputs cannot be compared.
    fn is_random(&self, role: Role) -> bool;

    /// Whether one member can give the others' reconstructions any answer, and a high confidence too.
    fn can_be_steered(&self) -> bool {
        false
    }

    /// The largest difference between two outputs, as a share of the largest value in them.
    fn distance(&self, a: &Self::Output, b: &Self::Output) -> f32;

    /// Whether two sound servers could have given these for one input.
    fn is_same(&self, _: Role, a: &Self::Output, b: &Self::Output) -> bool {
        self.distance(a, b) <= ROUNDING
    }

    /// Of the whole query and of this bundle. Clients choose the queries, so it must be a hash that
    /// nobody can make collide.
    fn fingerprint(&self, input: &Self::Input) -> Fingerprint;

    /// What the input of a job in `role` takes on a link.
    fn bytes(&self, _: Role, _input: &Self::Input) -> usize {
        0
    }

    /// Whether the model may turn the last bit of a float into a real difference.
    fn has_steps(&self, _: Role) -> bool {
        false
    }

    /// A copy to keep for long, which holds on to nothing else of its request.
    fn detach(&self, input: &Self::Input) -> Self::Input {
        input.clone()
    }

    /// For a [recheck](crate::protocol::Recheck), which only real servers make.
    fn to_bytes(&self, _input: &Self::Input) -> Arc<[u8]> {
        Arc::default()
    }

    /// The reverse, for bytes that a server has kept.
    fn to_input(&self, _bytes: &[u8]) -> Option<Self::Input> {
        None
    }

    /// For a recheck too.
    fn to_output(&self, _output: &Self::Output) -> Output {
        Output::default()
    }

    /// The parity query of as many members as `size` is for, in slot order.
    fn encode(&self, size: SizeId, members: &[Self::Input]) -> Self::Input;

    /// Rebuilds the member in `slot`. `outputs` has one entry for each member: `None` at `slot`,
    /// and at no more than [`Code::losses_covered`] places in all.
    fn decode(
        &self,
        size: SizeId,
        slot: usize,
        parity: &Self::Output,
        outputs: &[Option<Self::Output>],
    ) -> Rebuilt<Self::Output>;
}

/// A job that takes less than this share of a query's time is worth running in its place, or ahead of it.
pub(crate) const SMALLER: f32 = 0.8;

/// One way to run the parity model. With fewer members, or more time, each can have more pixels.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ParitySize {
    pub members: usize,
    /// Its time over one query's, on the machine that made the bundle.
    pub time: f32,
    /// The share of its reconstructions that had the model's own label there.
    pub agreement: f32,
}

/// An approximation of one member's output.
#[derive(Clone, Debug)]
pub struct Rebuilt<O> {
    pub output: O,
    /// The chance, from 0 to 1, that its label is the one the model would have given.
    pub confidence: f32,
    /// Whether another member may have given it its label, so that no client is to have it.
    pub is_steered: bool,
}
