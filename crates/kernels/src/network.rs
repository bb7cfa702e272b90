//! A network that is ready to run, and one run of it.

use std::hash::{BuildHasher, BuildHasherDefault};
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use memmap2::MmapMut;
use tailcut_bundle::InputTensor;
use twox_hash::XxHash3_64;

use crate::Failure;
use crate::convolution::Convolution;
use crate::layers::{Average, HardSwish, Input, MaxPool, Output, Pad};
use crate::product::{Arithmetic, Matrix, Nonzeros, Pixels};
use crate::quantised::{Dense, Depthwise, Excite, Lookup, Quantise, Squeeze};
use crate::separable::Separable;
use crate::simd::{InstructionSet, Vector};
use crate::tensor::Tensor;
use crate::weights::{self, Reader, Weights};

pub struct Network {
    plan: Plan,
    output_name: String,
    checksum: u64,
    weights: Weights,
}

/// All of a network but its weights.
#[derive(Hash)]
pub(crate) struct Plan {
    pub set: InstructionSet,
    pub input: Input,
    pub layers: Vec<Layer>,
    pub output: Output,
    /// The size of the working space.
    pub words: usize,
}

#[derive(Hash)]
pub(crate) enum Layer {
    Pad(Pad),
    Convolution(Convolution),
    Separable(Box<Separable>),
    Quantise(Quantise),
    Dense(Dense),
    Lookup(Lookup),
    Squeeze(Squeeze),
    Excite(Excite),
    HardSwish(HardSwish),
    Depthwise(Depthwise),
    MaxPool(MaxPool),
    Average(Average),
}

/// What one thread needs to run a network. It takes memory only as it is used.
pub struct WorkingSpace {
    memory: MmapMut,
    pub(crate) places: Vec<(u32, u32)>,
    nonzeros: Nonzeros,
}

impl Plan {
    fn checksum(&self) -> u64 {
        BuildHasherDefault::<XxHash3_64>::new().hash_one(self)
    }

    unsafe fn run<V: Vector>(&self, input: &[f32], run: &mut Run) -> Option<()> {
        macro_rules! entered {
            ($kernel:expr) => {
                V::enter(
                    #[inline(always)]
                    || $kernel,
                )
            };
        }
        unsafe {
            self.input.run::<V>(input, run);
            for layer in &self.layers {
                match layer {
                    Layer::Pad(it) => it.run(run),
                    Layer::Convolution(it) => it.run::<V>(run)?,
                    Layer::Separable(it) => it.run::<V>(run)?,
                    Layer::Dense(it) => it.run::<V>(run)?,
                    Layer::Depthwise(it) => it.run::<V>(run)?,
                    Layer::Lookup(it) => it.run(run),
                    Layer::HardSwish(it) => entered!(it.run(run)),
                    Layer::Quantise(it) => entered!(it.run::<V>(run)),
                    Layer::Squeeze(it) => entered!(it.run::<V>(run)),
                    Layer::Excite(it) => entered!(it.run::<V>(run)),
                    Layer::MaxPool(it) => entered!(it.run::<V>(run)),
                    Layer::Average(it) => entered!(it.run::<V>(run)),
                }
            }
        }
        Some(())
    }
}

impl Network {
    pub(crate) fn new(plan: Plan, output_name: String, weights: &[f32]) -> io::Result<Self> {
        Ok(Self { checksum: plan.checksum(), plan, output_name, weights: Weights::new(weights)? })
    }

    pub fn working_space(&self) -> io::Result<WorkingSpace> {
        let memory = weights::allocate(self.plan.words)?;
        Ok(WorkingSpace { memory, places: Vec::new(), nonzeros: Nonzeros::default() })
    }

    /// Of the tensor that it gives.
    pub fn output_name(&self) -> &str {
        &self.output_name
    }

    pub fn bytes(&self) -> usize {
        self.weights.bytes()
    }

    /// Reads all of it, which a run does anyway.
    pub fn is_whole(&self) -> bool {
        self.plan.checksum() == self.checksum && self.weights.reader().were_whole()
    }

    /// Runs one image. It gives an output only if all of the network was whole after its last use,
    /// and stops within a band of one layer once `stop` is set.
    pub fn run<'a>(
        &'a self,
        input: &[f32],
        space: &'a mut WorkingSpace,
        stop: &AtomicBool,
    ) -> Result<InputTensor<'a>, Failure> {
        let Self { plan, output_name: name, checksum, weights } = self;
        let is_whole = || plan.checksum() == *checksum;
        if !is_whole() {
            return Err(Failure::Damaged);
        }
        assert_eq!((input.len(), space.memory.len()), (plan.input.len(), 4 * plan.words));
        let start = space.memory.as_mut_ptr().cast();
        let mut run = Run { start, space, weights: weights.reader(), stop };
        // SAFETY: it was planned for this processor, and each tensor lies within the working space.
        let ended = unsafe {
            match plan.set {
                #[cfg(target_arch = "x86_64")]
                InstructionSet::Avx2 => plan.run::<crate::x86::Avx2>(input, &mut run),
                #[cfg(target_arch = "x86_64")]
                InstructionSet::AvxVnni => plan.run::<crate::x86::AvxVnni>(input, &mut run),
                #[cfg(target_arch = "x86_64")]
                InstructionSet::Avx512 => plan.run::<crate::x86::Avx512>(input, &mut run),
                #[cfg(not(target_arch = "x86_64"))]
                _ => None::<()>,
            }
        };
        ended.ok_or(Failure::Stopped)?;
        let ((datatype, shape), bytes) = (plan.output.kind(), plan.output.run(&mut run));
        if !(run.weights.were_whole() && is_whole()) {
            return Err(Failure::Damaged);
        }
        Ok(InputTensor { name, datatype, shape: shape.into(), data: space.memory[bytes].into() })
    }
}

pub(crate) struct Run<'a> {
    start: *mut f32,
    pub space: &'a mut WorkingSpace,
    pub weights: Reader<'a>,
    stop: &'a AtomicBool,
}

impl Run<'_> {
    pub fn at(&self, tensor: Tensor) -> *mut f32 {
        self.start.wrapping_add(tensor.at)
    }

    pub fn all_words(&mut self) -> &mut [f32] {
        // SAFETY: that is the working space, which no kernel uses while we are borrowed.
        unsafe { std::slice::from_raw_parts_mut(self.start, self.space.memory.len() / 4) }
    }

    pub fn words(&mut self, tensor: Tensor) -> &mut [f32] {
        &mut self.all_words()[tensor.at..][..tensor.size()]
    }

    /// `None` if the run is to stop.
    pub fn begin_band(&mut self, is_last: bool) -> Option<()> {
        self.weights.is_last_pass = is_last;
        (!self.stop.load(Relaxed)).then_some(())
    }

    /// For the next products. `places` gives each one's input and output, by its row and column. In a row they
    /// are evenly spaced.
    pub fn choose_pixels(
        &mut self,
        rows: Range<usize>,
        width: usize,
        places: impl Fn(usize, usize) -> (usize, usize),
    ) {
        self.space.places.clear();
        for y in rows {
            let [(from, to), next] =
                [0, 1].map(|x| places(y, x)).map(|it| (it.0 as u32, it.1 as u32));
            let place = |x: u32| (from + x * (next.0 - from), to + x * (next.1 - to));
            self.space.places.extend((0..width as u32).map(place));
        }
    }

    pub unsafe fn multiply<V: Vector>(&mut self, by: &Matrix, input: Tensor, how: impl Arithmetic) {
        let pixels = Pixels { input: self.at(input), places: &self.space.places };
        unsafe { by.multiply::<V, _>(pixels, how, &mut self.weights, &mut self.space.nonzeros) }
    }
}
