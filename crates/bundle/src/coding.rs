//! A bundle as the core sees it: its kinds of job, and its code at work on inputs and outputs.

use tailcut_core::{Code, Digest, Fingerprint, ParitySize, Rebuilt, Role, SizeId};

use crate::code::{Scheme, confidence};
use crate::others::{self, Tensor};
use crate::{Bundle, Input, Output, ParityInput, likeness};

/// No model's score comes near this, and a group's worth of them still adds up to a finite number.
const MAX_SCORE: f32 = 1e30;

impl Bundle {
    pub(crate) fn scheme(&self) -> &Scheme {
        self.scheme.as_ref().expect("only a bundle with a parity model has sizes to ask for")
    }

    /// The other outputs in `output`, in the manifest's order. None if it does not hold just those.
    pub fn others<'a>(&self, output: &'a Output) -> Option<Vec<Tensor<&'a [u8]>>> {
        others::unpack(&self.manifest().other_outputs, output.others.as_deref().unwrap_or_default())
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
            Role::Parity(size) => self.scheme().queries[size.index()].bytes(),
        }
    }

    /// The tensors that a parity query of this size is made of, in order.
    pub fn parity_inputs(&self, size: SizeId) -> &[ParityInput] {
        &self.scheme().queries[size.index()].inputs
    }

    /// The name of the output tensor of the model in `role`.
    pub fn output_name(&self, role: Role) -> &str {
        match role {
            Role::Model => &self.manifest().output.name,
            Role::Parity(_) => self.scheme().decoder.parity_output().0,
        }
    }

    /// Scores in one output of the model in `role`.
    pub fn output_values(&self, role: Role) -> usize {
        match role {
            Role::Model => self.manifest().output.classes,
            Role::Parity(_) => self.scheme().decoder.parity_output().1.iter().product(),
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
        self.scheme.as_ref().map_or(&[], |scheme| &scheme.sizes)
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

    fn is_plausible(&self, role: Role, output: &Self::Output) -> bool {
        let are_finite = |others: Vec<Tensor<&[u8]>>| {
            let mut specs = self.manifest().other_outputs.iter().zip(others);
            specs.all(|(spec, tensor)| spec.datatype.are_finite(tensor.data))
        };
        output.len() == self.output_values(role)
            && output.iter().all(|score| score.abs() <= MAX_SCORE)
            && (role.is_parity() || self.others(output).is_some_and(are_finite))
    }

    fn is_random(&self, role: Role) -> bool {
        self.graph(role).is_random
    }

    fn distance(&self, a: &Output, b: &Output) -> f32 {
        likeness::distance(self, a, b)
    }

    fn fingerprint(&self, input: &Input) -> Fingerprint {
        likeness::fingerprint(self.digest(), input.as_ref())
    }

    /// Every member must have passed [`InputSpec::check`](crate::manifest::InputSpec::check).
    fn encode(&self, size: SizeId, members: &[Input]) -> Input {
        Input::parity(&self.scheme().queries[size.index()], members)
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
        let scores = self.scheme().decoder.decode(size, slot, parity, outputs);
        let spec = &self.manifest().output;
        let confidence = confidence::estimate(size, spec.gap(&scores));
        let output = spec.in_range(scores);
        Rebuilt { output: output.into(), confidence }
    }
}
