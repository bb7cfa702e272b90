//! A bundle as the core sees it: its kinds of job, and its code at work on inputs and outputs.

use std::borrow::Cow;
use std::sync::Arc;

use anyhow::ensure;
use tailcut_core::{Code, Digest, Fingerprint, ParitySize, Rebuilt, Role, SizeId};

use crate::code::{self, confidence};
use crate::manifest::CodeName;
use crate::others::{self, MAX_OUTPUT_BYTES, Tensor, TensorSpec};
use crate::{Bundle, Datatype, Input, InputError, Output, likeness};

/// A group's worth of such scores still adds up to a finite number.
const MAX_SCORE: f32 = 1e30;

/// One of a job's inputs, as its model takes it.
pub struct InputTensor<'a> {
    pub name: &'a str,
    pub datatype: Datatype,
    /// With a batch of one in front.
    pub shape: Vec<usize>,
    pub data: Cow<'a, [u8]>,
}

impl Bundle {
    /// The other outputs in `output`, in the manifest's order. None if it does not hold just those.
    pub fn others<'a>(&self, output: &'a Output) -> Option<Vec<Tensor<&'a [u8]>>> {
        others::unpack(&self.manifest().other_outputs, output.others.as_deref().unwrap_or_default())
    }

    /// What the model in `role` gives beside its scores.
    pub fn other_outputs(&self, role: Role) -> &[TensorSpec] {
        if role.is_parity() { &[] } else { &self.manifest().other_outputs }
    }

    /// Puts together what the model in `role` gave, unless it is of the wrong size.
    pub fn output(
        &self,
        role: Role,
        scores: Arc<[f32]>,
        others: &[Tensor<impl AsRef<[u8]>>],
    ) -> anyhow::Result<Output> {
        let (found, expected) = (scores.len(), self.output_values(role));
        ensure!(found == expected, "it gave {found} scores, not {expected}");
        let output = Output { scores, others: others::pack(others) };
        let bytes = output.bytes();
        ensure!(
            bytes <= MAX_OUTPUT_BYTES,
            "its outputs for one image take {bytes} bytes, and the most is {MAX_OUTPUT_BYTES}"
        );
        Ok(output)
    }

    /// Every kind of job that this bundle has.
    pub fn roles(&self) -> impl Iterator<Item = Role> + use<> {
        let sizes = (0..=u8::MAX).map(SizeId).take(self.sizes().len());
        [Role::Model].into_iter().chain(sizes.map(Role::Parity))
    }

    /// A job's multiply-adds: 1 for a query, and for a full group's parity query at its best size.
    pub fn work(&self, role: Role) -> f32 {
        match role {
            Role::Model => 1.0,
            Role::Parity(size) => {
                let code = &self.manifest().code;
                let size = &code.sizes[size.index()];
                // Fewer pixels for each member would be a saving that a full group could have too.
                size.work.max(size.members as f32 / code.k as f32)
            }
        }
    }

    /// The measured time of a full group's best size, over one query's.
    pub fn parity_cost(&self) -> f32 {
        self.best_size(self.group_size()).map_or(1.0, |size| self.sizes()[size.index()].time)
    }

    /// Bytes in one input to the model in `role`.
    pub fn input_bytes(&self, role: Role) -> usize {
        match role {
            Role::Model => self.manifest().input.row_bytes(),
            Role::Parity(size) => self.queries[size.index()].bytes(),
        }
    }

    /// How many of the first bytes of a parity query are pixels. Any others flag the filled slots.
    pub fn parity_pixels(&self, size: SizeId) -> usize {
        self.queries[size.index()].pixel_bytes()
    }

    /// A job's input as the tensors of the model in `role`, if it is fit to run.
    pub fn tensors<'a>(
        &'a self,
        role: Role,
        mut input: &'a [u8],
    ) -> Result<Vec<InputTensor<'a>>, InputError> {
        let tensor = |name, datatype, row: &[usize], data| InputTensor {
            name,
            datatype,
            shape: [&[1], row].concat(),
            data,
        };
        let Role::Parity(size) = role else {
            let spec = &self.manifest().input;
            spec.check(input)?;
            return Ok(vec![tensor(&*spec.name, spec.datatype, &spec.shape, spec.tensor(input))]);
        };
        let wrong = InputError::Length { found: input.len(), expected: self.input_bytes(role) };
        let tensors = self.queries[size.index()].inputs.iter().map(|(name, row)| {
            Some(tensor(
                name,
                Datatype::Uint8,
                row,
                input.split_off(..row.iter().product())?.into(),
            ))
        });
        tensors.collect::<Option<_>>().filter(|_| input.is_empty()).ok_or(wrong)
    }

    /// The name of the output tensor of the model in `role`.
    pub fn output_name(&self, role: Role) -> &str {
        match role {
            Role::Model => &self.manifest().output.name,
            Role::Parity(_) => code::parity_output(self.manifest()).0,
        }
    }

    /// Scores in one output of the model in `role`.
    pub fn output_values(&self, role: Role) -> usize {
        match role {
            Role::Model => self.manifest().output.classes,
            Role::Parity(_) => code::parity_output(self.manifest()).1,
        }
    }
}

impl Code for Bundle {
    type Input = Input;
    type Output = Output;

    fn digest(&self) -> Digest {
        Bundle::digest(self)
    }

    fn group_size(&self) -> usize {
        self.manifest().code.k
    }

    fn sizes(&self) -> &[ParitySize] {
        &self.sizes
    }

    fn losses_covered(&self) -> usize {
        self.manifest().code.losses_covered
    }

    fn measured_agreement(&self) -> f32 {
        self.manifest().measured.agreement as f32
    }

    fn same_label(&self, a: &Output, b: &Output) -> bool {
        self.manifest().output.same_answer(a, b)
    }

    fn classes(&self, output: &Output) -> Vec<usize> {
        self.manifest().output.answer(output)
    }

    fn is_plausible(&self, role: Role, output: &Self::Output) -> bool {
        let are_finite = |others: Vec<Tensor<&[u8]>>| {
            let mut specs = self.manifest().other_outputs.iter().zip(others);
            specs.all(|(spec, tensor)| spec.datatype.are_finite(tensor.data))
        };
        // A model may mask a class with the lowest float, unless a decoder must subtract that.
        let is_added = role.is_parity() || (!self.sizes.is_empty() && code::adds(self.manifest()));
        let most = if is_added { MAX_SCORE } else { f32::MAX };
        output.len() == self.output_values(role)
            && output.iter().all(|score| score.abs() <= most)
            && (role.is_parity() || self.others(output).is_some_and(are_finite))
    }

    fn is_random(&self, role: Role) -> bool {
        self.graph(role).is_random
    }

    fn can_be_steered(&self) -> bool {
        matches!(self.manifest().code.name, CodeName::Sum | CodeName::Tile)
    }

    fn distance(&self, a: &Output, b: &Output) -> f32 {
        self.disagreement(a, b).share
    }

    fn is_same(&self, role: Role, a: &Output, b: &Output) -> bool {
        likeness::is_same(self, role, a, b)
    }

    fn bytes(&self, role: Role, input: &Input) -> usize {
        if input.is_encoded() { input.as_ref().len() } else { self.input_bytes(role) }
    }

    fn fingerprint(&self, input: &Input) -> Fingerprint {
        likeness::fingerprint(self.digest(), input.as_ref())
    }

    fn has_steps(&self, role: Role) -> bool {
        self.graph(role).has_steps
    }

    fn detach(&self, input: &Input) -> Input {
        bytes::Bytes::copy_from_slice(input.as_ref()).into()
    }

    fn to_bytes(&self, input: &Input) -> Arc<[u8]> {
        input.as_ref().into()
    }

    fn to_input(&self, bytes: &[u8]) -> Option<Input> {
        Some(bytes::Bytes::copy_from_slice(bytes).into())
    }

    fn to_output(&self, output: &Self::Output) -> Self::Output {
        output.clone()
    }

    /// Every member must be a file, or have passed [`InputSpec::check`](crate::manifest::InputSpec::check).
    fn encode(&self, size: SizeId, members: &[Input]) -> Input {
        if members.iter().any(|member| self.manifest().input.is_file(member.as_ref())) {
            return self.unencoded(size, members);
        }
        Input::parity(&self.queries[size.index()], members)
    }

    fn decode(
        &self,
        size: SizeId,
        slot: usize,
        parity: &Self::Output,
        outputs: &[Option<Self::Output>],
    ) -> Rebuilt<Self::Output> {
        // Decoding past the code's cover would return a plausible guess, which is worse than a crash.
        let lost = outputs.iter().filter(|output| output.is_none()).count();
        assert!(
            outputs[slot].is_none() && lost <= self.losses_covered(),
            "the group is not decodable"
        );

        let size = &self.manifest().code.sizes[size.index()];
        let scores = code::decode(self.manifest(), size, slot, parity, outputs);
        let spec = &self.manifest().output;
        let confidence = confidence::estimate(size, spec.gap(&scores));
        let is_steered = code::is_steered(self.manifest(), (slot, &scores), parity, outputs);
        Rebuilt { output: spec.in_range(scores).into(), confidence, is_steered }
    }
}
