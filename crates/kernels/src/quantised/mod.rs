//! Layers in int8. Their sums are exact in any order, so only the rounding follows ONNX Runtime's.
//!
//! A convolution is cut into pieces, each one band of rows and one panel of channels. No piece reads what
//! another has written.

mod dense;
mod depthwise;
mod panels;
mod tables;

pub use self::dense::{Addition, Dense};
pub use self::depthwise::Depthwise;
pub use self::tables::{Excite, Lookup, Mapped, Squeeze};
use crate::network::Run;
use crate::simd::Vector;
use crate::tensor::{Tensor, Window};

/// A byte stands for `(byte - zero) * scale`.
#[derive(Clone, Copy)]
pub struct Scale {
    pub scale: f32,
    pub zero: u8,
}

/// A convolution as its model gives it.
pub struct Filter {
    pub window: Window,
    /// The input channels that each output reads.
    pub inputs: usize,
    /// By output channel, input channel and place in the window.
    pub weights: Vec<i8>,
    /// It makes up for the input's zero point too.
    pub bias: Vec<i32>,
    /// What each output's sum is multiplied by. The product is far within the range of an `i32`.
    pub ratios: Vec<f32>,
    pub input_zero: u8,
    pub output_zero: u8,
}

impl Filter {
    pub fn outputs(&self) -> usize {
        self.bias.len()
    }

    /// Zero for the channels that only fill a word or a vector.
    fn weight(&self, output: usize, input: usize, tap: usize) -> u8 {
        let at = (output * self.inputs + input) * self.window.size.pow(2) + tap;
        if input < self.inputs && output < self.outputs() { self.weights[at] as u8 } else { 0 }
    }

    /// Appends the biases of these outputs, and then their ratios.
    fn pack_header(&self, packed: &mut Vec<f32>, outputs: std::ops::Range<usize>) {
        let bias = |it| f32::from_bits(self.bias.get(it).map_or(0, |&it: &i32| it as u32));
        packed.extend(outputs.clone().map(bias));
        packed.extend(outputs.map(|it| self.ratios.get(it).copied().unwrap_or_default()));
    }
}

/// Where the bytes of an image lie: a vector of channels, and then the next pixel's or the next vector.
#[derive(Clone, Copy, Hash)]
pub struct Layout {
    pub tensor: Tensor,
    /// In words.
    per_pixel: usize,
    per_vector: usize,
}

impl Layout {
    /// As every other layer has it.
    pub fn by_pixel(tensor: Tensor, lanes: usize) -> Self {
        Self { tensor, per_pixel: tensor.step(), per_vector: lanes / 4 }
    }

    /// One plane for each vector of channels, so that a depthwise layer writes whole lines of the cache.
    pub fn in_planes(tensor: Tensor, lanes: usize) -> Self {
        Self { tensor, per_pixel: lanes / 4, per_vector: tensor.pixels() * lanes / 4 }
    }

    fn place(&self, y: usize, x: usize) -> usize {
        (y * self.tensor.width + x) * self.per_pixel
    }
}

/// The result is still to be clipped to a byte.
#[inline(always)]
unsafe fn requantise<V: Vector>(sum: V, ratio: V, zero: V) -> V {
    unsafe { sum.to_floats().mul(ratio).to_integers().add_integers(zero) }
}

/// Turns floats into bytes.
#[derive(Clone, Copy, Hash)]
pub struct Quantiser {
    /// The bits of a float.
    scale: u32,
    zero: u8,
}

impl Quantiser {
    pub fn new(Scale { scale, zero }: Scale) -> Self {
        Self { scale: scale.to_bits(), zero }
    }

    #[inline(always)]
    unsafe fn store<V: Vector>(self, floats: V, to: *mut f32) {
        let least = -f32::from(self.zero);
        unsafe {
            floats
                .div(V::splat_bits(self.scale))
                .max(V::splat(least))
                .min(V::splat(least + 255.0))
                .to_integers()
                .add_integers(V::splat_bits(self.zero.into()))
                .store_bytes(to.cast());
        }
    }
}

#[derive(Hash)]
pub struct Quantise {
    pub input: Tensor,
    pub quantiser: Quantiser,
    pub output: Tensor,
}

impl Quantise {
    #[inline(always)]
    pub unsafe fn run<V: Vector>(&self, run: &mut Run) {
        let Self { input, quantiser, output } = *self;
        let (from, to) = (run.at(input), run.at(output));
        for channel in (0..input.words).step_by(V::LANES) {
            for pixel in 0..input.pixels() {
                unsafe {
                    let floats = V::load(from.add(pixel * input.step() + channel));
                    quantiser.store(floats, to.add(pixel * output.step() + channel / 4));
                }
            }
        }
    }
}
