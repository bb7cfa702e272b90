//! The arithmetic of parity coding.
//!
//! A code is an [`Encoder`], which makes a parity query out of a group's images, and a [`Decoder`],
//! which gets a lost member's output back from the parity model's. Each has a twin in
//! `python/tailcut/train`, and `tests/twins.json` holds both to the same pixels and scores.

mod confidence;
mod filter;
mod grid;
mod input;
mod pairs;
mod query;
mod slots;
mod subtract;
mod sum;
mod tile;
mod window;

use std::fmt::Debug;
use std::sync::Arc;

use tailcut_core::{Code, Digest, ParitySize, Rebuilt, Role, SizeId};

pub use self::input::Input;
pub use self::query::ParityInput;
use self::query::Query;
use crate::manifest::{SizeSpec, require};
use crate::others::{self, Tensor};
use crate::{Bundle, CodeName, Manifest, Output, likeness};

/// No model's score comes near this, and a group's worth of them still adds up to a finite number.
const MAX_SCORE: f32 = 1e30;

trait Encoder: Debug + Send + Sync {
    /// Draws 1 to k members on `parity`, which starts black. All are CHW pixels.
    fn encode(&self, members: &[&[u8]], parity: &mut [u8]);
}

pub(crate) trait Decoder: Debug + Send + Sync {
    /// The name of the parity model's output, and the shape of one row of it.
    fn parity_output(&self) -> (&'static str, &[usize]);

    /// The most members that can be missing with each still rebuilt.
    fn losses_covered(&self) -> usize;

    /// The scores of the member in `slot`. The arguments are those of [`Code::decode`].
    fn decode(
        &self,
        size: &SizeSpec,
        slot: usize,
        parity: &[f32],
        outputs: &[Option<Output>],
    ) -> Vec<f32>;
}

#[derive(Debug)]
pub(crate) struct Scheme {
    /// One for each size.
    pub queries: Vec<Arc<Query>>,
    pub decoder: Box<dyn Decoder>,
    sizes: Vec<ParitySize>,
}

impl Scheme {
    /// The code that `manifest` names, or why there can be none.
    pub fn new(manifest: &Manifest) -> Result<Self, String> {
        let Manifest { output, code, .. } = manifest;
        let decoder: Box<dyn Decoder> = match code.name {
            CodeName::Parity => Box::new(pairs::Pairs::new(output, code.k)),
            CodeName::Slots => Box::new(slots::Slots::new(output.classes, code.k)),
            CodeName::Sum | CodeName::Tile => Box::new(subtract::Subtract::new(output.classes)),
            CodeName::None => return Err("it has no `code`".into()),
        };
        let queries = code.sizes.iter().map(|size| Query::new(manifest, size).map(Arc::new));
        let queries = queries.collect::<Result<_, _>>()?;
        code.sizes.iter().try_for_each(|size| confidence::check(&size.confidence))?;

        let (claimed, most) = (code.losses_covered, decoder.losses_covered());
        require!(
            (1..=most).contains(&claimed),
            "`code.losses_covered` is {claimed}, and this code covers {most}"
        );
        let size =
            |&SizeSpec { members, time, agreement, .. }| ParitySize { members, time, agreement };
        Ok(Self { queries, decoder, sizes: code.sizes.iter().map(size).collect() })
    }
}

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

    fn sample(&self, input: &Input) -> u64 {
        likeness::sample(self.digest(), input.as_ref())
    }

    fn hash(&self, input: &Input) -> Digest {
        likeness::hash(self.digest(), input.as_ref())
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
