//! The arithmetic of parity coding.
//!
//! A code is an [`Encoder`], which makes a parity query out of a group's images, and a [`Decoder`],
//! which gets a lost member's output back from the parity model's. Each has a twin in
//! `python/tailcut/train`, and `tests/twins.json` holds both to the same pixels and scores.

pub(crate) mod confidence;
mod filter;
mod grid;
mod pairs;
mod query;
mod slots;
mod subtract;
mod sum;
mod tile;
mod window;

use std::fmt::Debug;
use std::sync::Arc;

use tailcut_core::ParitySize;

pub use self::query::ParityInput;
pub(crate) use self::query::Query;
use crate::manifest::{SizeSpec, require};
use crate::{CodeName, Manifest, Output};

trait Encoder: Debug + Send + Sync {
    /// Draws 1 to k members on `parity`, which starts black. All are CHW pixels.
    fn encode(&self, members: &[&[u8]], parity: &mut [u8]);
}

pub(crate) trait Decoder: Debug + Send + Sync {
    /// The name of the parity model's output, and the shape of one row of it.
    fn parity_output(&self) -> (&'static str, &[usize]);

    /// The most members that can be missing with each still rebuilt.
    fn losses_covered(&self) -> usize;

    /// The scores of the member in `slot`. The arguments are those of [`tailcut_core::Code::decode`].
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
    pub sizes: Vec<ParitySize>,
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
