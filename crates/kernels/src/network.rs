//! A network that is ready to run, and one run of it.

use std::hash::BuildHasher;
use std::io;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering::Relaxed};

use memmap2::MmapMut;
use tailcut_bundle::InputTensor;

use crate::Failure;
use crate::convolution::Convolution;
use crate::crew::{self, Crew, MOST_THREADS};
use crate::input::{Images, Input};
use crate::layers::{Average, HardSwish, MaxPool, Output, Pad};
use crate::memory::allocate;
use crate::quantised::{
    AveragePool, Combine, Dense, Depthwise, Excite, Lookup, Quantise, Squeeze, Winograd,
};
use crate::run::{Lists, Pieces, Run};
use crate::separable::Separable;
use crate::simd::{InstructionSet, Vector, with_vector};
use crate::stem::Stem;
use crate::unpack::Unpack;
use crate::weights::Weights;

pub struct Network {
    set: InstructionSet,
    /// One for each shape that it takes, with its checksum.
    plans: Vec<(Plan, u64)>,
    output_name: String,
    pub(crate) weights: Weights,
}

/// All that it takes to run images of one shape, but the weights.
#[derive(Hash)]
pub(crate) struct Plan {
    /// How many it runs, one after another.
    pub images: usize,
    pub input: Input,
    /// With the weights of each.
    pub layers: Vec<(Layer, Range<usize>)>,
    pub output: Output,
    /// The size of the tensors' space, and of each thread's own.
    pub words: usize,
    pub scratch: usize,
}

macro_rules! layers {
    ($($layer:ident)*) => {
        #[derive(Hash)]
        pub(crate) enum Layer {
            $($layer(Box<$layer>),)*
        }

        $(impl From<$layer> for Layer {
            fn from(layer: $layer) -> Self {
                Self::$layer(layer.into())
            }
        })*

        impl Pieces for Layer {
            fn count(&self) -> usize {
                match self {
                    $(Self::$layer(it) => it.count(),)*
                }
            }

            unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run) {
                match self {
                    $(Self::$layer(it) => unsafe { it.run::<V>(piece, run) },)*
                }
            }
        }
    };
}

layers! {
    Unpack Stem Pad Convolution Separable HardSwish MaxPool Average Quantise
    Dense Winograd Depthwise Lookup Combine AveragePool Squeeze Excite Output
}

/// What one run at a time needs.
pub struct WorkingSpace {
    /// The output, the tensors, and each thread's scratch words.
    memory: MmapMut,
    lists: Box<[Mutex<Lists>; MOST_THREADS]>,
}

impl Plan {
    fn checksum(&self) -> u64 {
        foldhash::quality::FixedState::default().hash_one(self)
    }

    /// Where the tensors begin, and the scratch words of that slot.
    fn places(&self, slot: usize) -> (usize, usize) {
        let tensors = (self.images * self.output.bytes()).next_multiple_of(64) / 4;
        (tensors, tensors + self.words + slot * self.scratch)
    }
}

impl Network {
    pub(crate) fn new(
        set: InstructionSet,
        plans: Vec<Plan>,
        output_name: String,
        weights: Weights,
    ) -> Self {
        let checksums = Vec::from_iter(plans.iter().map(Plan::checksum));
        Self { set, plans: plans.into_iter().zip(checksums).collect(), output_name, weights }
    }

    pub fn working_space(&self) -> io::Result<WorkingSpace> {
        let words = |slots| self.plans.iter().map(|it| it.0.places(slots).1).max().unwrap_or(0);
        let memory = allocate(words(MOST_THREADS), words(1))?;
        Ok(WorkingSpace { memory, lists: Default::default() })
    }

    /// Of the tensor that it gives.
    pub fn output_name(&self) -> &str {
        &self.output_name
    }

    pub fn bytes(&self) -> usize {
        self.weights.bytes().len()
    }

    /// Reads all of it.
    pub fn is_whole(&self) -> bool {
        self.plans.iter().all(|(plan, checksum)| plan.checksum() == *checksum)
            && self.weights.checks().were_whole()
    }

    /// Runs images of the shape with this number, among those that it was made for. It gives an output
    /// only if all that it used was whole after its last use, and stops within a band of one layer once
    /// `stop` is set.
    pub fn run<'a>(
        &'a self,
        (shape, images): (usize, Images),
        space: &'a mut WorkingSpace,
        crew: &dyn Crew,
        stop: &AtomicBool,
    ) -> Result<InputTensor<'a>, Failure> {
        let (plan, checksum) = &self.plans[shape];
        let is_whole = || plan.checksum() == *checksum;
        if !is_whole() {
            return Err(Failure::Damaged);
        }
        assert!(4 * plan.places(MOST_THREADS).1 <= space.memory.len());
        space.lists.iter_mut().for_each(|it| it.get_mut().unwrap().prepared = None);
        let (palette, checks) = (plan.input.palette(images, plan.images), self.weights.checks());
        let (memory, bytes) = (AtomicPtr::new(space.memory.as_mut_ptr()), plan.output.bytes());
        let pieces = Vec::from_iter(plan.layers.iter().map(|it| it.0.count())).repeat(plan.images);
        let has_gaps = AtomicBool::new(false);
        crew::run(crew, stop, &pieces, |phase, piece, slot| {
            let (image, layer) = (phase / plan.layers.len(), phase % plan.layers.len());
            let is_last_image = image + 1 == plan.images;
            if is_last_image && piece == 0 && layer > 0 {
                checks.finish_up_to(plan.layers[layer - 1].1.clone());
            }
            let (memory, (tensors, scratch)) = (memory.load(Relaxed), plan.places(slot));
            let mut run = Run {
                phase,
                tensors: memory.wrapping_add(4 * tensors).cast(),
                scratch: memory.wrapping_add(4 * scratch).cast(),
                lists: &mut space.lists[slot].lock().unwrap(),
                source: plan.input.source(images, image, &palette),
                output: std::ptr::slice_from_raw_parts_mut(
                    memory.wrapping_add(image * bytes),
                    bytes,
                ),
                weights: checks.reader(is_last_image),
                stop,
                is_unfinished: false,
            };
            // SAFETY: it was planned for this processor, and each tensor lies within the working space.
            with_vector!(self.set, |V| unsafe { plan.layers[layer].0.run::<V>(piece, &mut run) });
            if run.is_unfinished {
                has_gaps.store(true, Relaxed);
            }
        })?;
        if has_gaps.into_inner() {
            return Err(Failure::Stopped);
        }
        if !(checks.were_whole() && is_whole()) {
            return Err(Failure::Damaged);
        }
        // The output is aligned as the runtime's own tensors are, since the order of some of its sums depends on that.
        let (data, (datatype, shape)) =
            (space.memory[..plan.images * bytes].into(), plan.output.kind(plan.images));
        Ok(InputTensor { name: &self.output_name, datatype, shape, data })
    }
}
