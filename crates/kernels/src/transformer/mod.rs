//! Transformer encoders in int8, as `tailcut train` writes them (journals 3500 and 3890).
//!
//! Their graph is standard ONNX with one right answer to the bit, which
//! `python/tailcut/train/transformer/writing.py` defines. The kernels do each of its roundings in
//! its order, so no sum here may be reordered, and no product fused with an addition.

mod attention;
mod blocks;
mod fingerprint;
mod parameters;
mod phases;
mod planner;
mod product;
mod stem;
mod tables;
mod tokens;

use std::hash::{BuildHasher, BuildHasherDefault};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering::Relaxed};

use memmap2::MmapMut;
use tailcut_bundle::{Datatype, InputTensor};
use twox_hash::XxHash3_64;

use self::blocks::Blocks;
use self::phases::Phase;
use self::tables::Sizes;
use crate::crew::{self, Crew};
use crate::simd::InstructionSet;
use crate::{Failure, weights};

/// Evaluates `$body` with `$vector` as the type of that instruction set.
macro_rules! with_vector {
    ($set:expr, |$vector:ident| $body:expr) => {
        match $set {
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2 => {
                type $vector = crate::x86::Avx2;
                $body
            }
            #[cfg(target_arch = "x86_64")]
            InstructionSet::AvxVnni => {
                type $vector = crate::x86::AvxVnni;
                $body
            }
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx512 => {
                type $vector = crate::x86::Avx512;
                $body
            }
            #[cfg(not(target_arch = "x86_64"))]
            _ => unreachable!("no instruction set is available"),
        }
    };
}
use with_vector;

/// A model's patches and layers. The runtime keeps its head.
pub struct Encoder {
    plan: Plan,
    checksum: u64,
    blocks: Blocks,
    output_name: String,
}

/// All of an encoder but its weights.
#[derive(Hash)]
struct Plan {
    set: InstructionSet,
    sizes: Sizes,
    phases: Vec<Phase>,
}

/// What one run of an encoder needs. It takes memory only as it is used.
pub struct EncoderSpace(MmapMut);

impl Plan {
    fn checksum(&self) -> u64 {
        BuildHasherDefault::<XxHash3_64>::new().hash_one(self)
    }

    /// Of what it gives.
    fn shape(&self) -> [usize; 3] {
        [1, self.phases.last().map_or(0, |it| it.tokens), self.sizes.width]
    }
}

impl Encoder {
    pub fn working_space(&self) -> io::Result<EncoderSpace> {
        weights::allocate(self.plan.sizes.words()).map(EncoderSpace)
    }

    /// Of the tensor that it gives.
    pub fn output_name(&self) -> &str {
        &self.output_name
    }

    pub fn bytes(&self) -> usize {
        self.blocks.bytes()
    }

    /// Reads all of it, which a run does anyway.
    pub fn is_whole(&self) -> bool {
        // SAFETY: it was planned for this processor.
        self.plan.checksum() == self.checksum
            && with_vector!(self.plan.set, |V| unsafe { self.blocks.are_whole::<V>() })
    }

    /// Runs one image. It gives an output only if all of the encoder was whole after each use, and
    /// stops within one piece of work once `stop` is set.
    pub fn run<'a>(
        &'a self,
        image: &[f32],
        EncoderSpace(space): &'a mut EncoderSpace,
        (crew, stop): (&dyn Crew, &AtomicBool),
    ) -> Result<InputTensor<'a>, Failure> {
        let Self { plan, output_name: name, checksum, .. } = self;
        if plan.checksum() != *checksum {
            return Err(Failure::Damaged);
        }
        let Plan { set, sizes, phases } = plan;
        assert_eq!((image.len(), space.len()), (sizes.image.iter().product(), 4 * sizes.words()));
        let (weights, start) = (self.blocks.reader(), AtomicPtr::new(space.as_mut_ptr()));
        let pieces = Vec::from_iter(phases.iter().map(|it| it.pieces(sizes)));
        crew::run(crew, stop, &pieces, |phase, piece, slot| {
            let tables = sizes.tables(image.as_ptr(), start.load(Relaxed).cast(), slot);
            // SAFETY: it was planned for this processor, the planner has checked every size, and
            // no piece touches what another of its phase writes.
            with_vector!(set, |V| unsafe {
                phases[phase].run::<V>(piece, sizes, &tables, &weights)
            })
        })?;
        if weights.is_damaged.into_inner() || plan.checksum() != *checksum {
            return Err(Failure::Damaged);
        }
        let shape = plan.shape();
        let data = space[..4 * shape.iter().product::<usize>()].into();
        Ok(InputTensor { name, datatype: Datatype::Fp32, shape: shape.into(), data })
    }
}
