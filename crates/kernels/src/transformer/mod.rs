//! Transformer encoders in int8, as `tailcut train` writes them (journals 3500 and 3890).
//!
//! Their graph is standard ONNX with one right answer to the bit, which
//! `python/tailcut/train/derived/transformer/writing.py` defines. The kernels do each of its roundings in
//! its order, so no sum here may be reordered, and no product fused with an addition.

mod attention;
mod blocks;
mod fingerprint;
mod float;
mod merging;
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
use self::float::Float;
use self::phases::Phase;
use self::tables::Sizes;
use crate::crew::{self, Crew, MOST_THREADS};
use crate::memory::allocate;
use crate::simd::{InstructionSet, with_vector};
use crate::{Failure, Images};

/// A model's patches and layers. The runtime keeps its head.
pub struct Encoder {
    plans: Plans,
    checksum: u64,
    blocks: Blocks,
    output_name: String,
}

/// All of an encoder but its weights.
#[derive(Hash)]
struct Plans {
    set: InstructionSet,
    /// A parity model takes bytes. This is each channel's mean, and what the rest is multiplied by.
    scaling: Vec<[Float; 2]>,
    for_each_shape: Vec<Plan>,
}

#[derive(Hash)]
struct Plan {
    sizes: Sizes,
    phases: Vec<Phase>,
}

/// What one run of an encoder needs.
pub struct EncoderSpace(MmapMut);

impl Plans {
    fn checksum(&self) -> u64 {
        BuildHasherDefault::<XxHash3_64>::new().hash_one(self)
    }
}

impl Plan {
    /// After its last phase.
    fn tokens(&self) -> usize {
        self.phases.last().map_or(self.sizes.tokens, |it| it.tokens)
    }
}

impl Encoder {
    pub fn working_space(&self) -> io::Result<EncoderSpace> {
        let plans = || self.plans.for_each_shape.iter();
        let words = |threads| plans().map(|it| it.sizes.words(threads)).max().unwrap_or(0);
        allocate(words(MOST_THREADS), words(1)).map(EncoderSpace)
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
        self.plans.checksum() == self.checksum
            && with_vector!(self.plans.set, |V| unsafe { self.blocks.are_whole::<V>() })
    }

    /// Runs images of the shape with that number. It gives an output only if all of the encoder was
    /// whole after each use, and stops within one piece of work once `stop` is set.
    pub fn run(
        &self,
        (shape, images): (usize, Images),
        EncoderSpace(space): &mut EncoderSpace,
        (crew, stop): (&dyn Crew, &AtomicBool),
    ) -> Result<InputTensor<'_>, Failure> {
        let Self { plans, output_name: name, checksum, .. } = self;
        if plans.checksum() != *checksum {
            return Err(Failure::Damaged);
        }
        let plan @ Plan { sizes, phases, .. } = &plans.for_each_shape[shape];
        let (values, mut scaled) = (sizes.image.iter().product::<usize>(), Vec::new());
        let floats = match images {
            Images::Floats(floats) if plans.scaling.is_empty() => floats,
            Images::Bytes(bytes) => {
                let planes = bytes.chunks(values / sizes.image[0]);
                for (plane, [mean, gain]) in planes.zip(plans.scaling.iter().cycle()) {
                    scaled
                        .extend(plane.iter().map(|&it| (f32::from(it) - mean.get()) * gain.get()));
                }
                &scaled
            }
            _ => panic!("it takes another kind of image"),
        };
        assert!(
            floats.len() == sizes.images * values && space.len() >= 4 * sizes.words(MOST_THREADS)
        );
        let (weights, start) = (self.blocks.reader(), AtomicPtr::new(space.as_mut_ptr()));
        let tables = |image, slot| sizes.tables((floats, image), start.load(Relaxed).cast(), slot);
        let pieces = Vec::from_iter(phases.iter().map(|it| it.pieces(sizes)));
        crew::run(crew, stop, &pieces, |phase, piece, slot| {
            // Images take turns within a piece, so its weights cross the memory bus once.
            for tables in (0..sizes.images).map(|image| tables(image, slot)) {
                // SAFETY: it was planned for this processor, the planner has checked every size, and
                // no piece touches what another of its phase writes.
                with_vector!(plans.set, |V| unsafe {
                    phases[phase].run::<V>(piece, sizes, &tables, &weights)
                })
            }
        })?;
        let stream = |image| {
            let first = tables(image, 0).stream.addr() - space.as_ptr().addr();
            &space[first..][..4 * plan.tokens() * sizes.width]
        };
        let data = Vec::from_iter((0..sizes.images).map(stream)).concat();
        if weights.is_damaged.into_inner() || plans.checksum() != *checksum {
            return Err(Failure::Damaged);
        }
        let shape = [sizes.images, plan.tokens(), sizes.width].into();
        Ok(InputTensor { name, datatype: Datatype::Fp32, shape, data: data.into() })
    }
}
