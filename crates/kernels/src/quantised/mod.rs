//! Layers in int8. Their sums are exact in any order, so only the rounding follows ONNX Runtime's.
//!
//! A piece of a convolution is one band of rows and one panel of channels.

mod dense;
mod depthwise;
mod elementwise;
mod ending;
mod panels;
mod winograd;

use std::ops::Range;

pub use self::dense::Dense;
pub use self::depthwise::Depthwise;
pub use self::elementwise::{
    AveragePool, Combine, Excite, Lookup, Mapped, Quantise, Quantiser, Rounding, Squeeze,
    sum_of_plane,
};
pub use self::ending::{Addition, Ending, Finish};
pub use self::winograd::Winograd;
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
    pub groups: usize,
    /// The input channels that each output reads.
    pub inputs: usize,
    /// By output channel, input channel and place in the window, less their zero point.
    pub weights: Vec<i16>,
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

    /// The first input channel that an output reads.
    fn first_input(&self, output: usize) -> usize {
        output / (self.outputs() / self.groups) * self.inputs
    }

    /// By input channel within its group, and then by tap. None for a channel that only fills a vector.
    fn weights_of(&self, output: usize) -> &[i16] {
        let each = self.inputs * self.window.size.pow(2);
        self.weights.get(output * each..(output + 1) * each).unwrap_or_default()
    }

    /// Whether every weight fits a byte, as it may not if it had a zero point.
    pub fn is_narrow(&self) -> bool {
        self.weights.iter().fold(true, |all, &it| all & i8::try_from(it).is_ok())
    }

    /// The least and the most that an output's products can add up to.
    fn reach(&self, output: usize) -> (i64, i64) {
        let add = |(down, up): (i32, i32), &it: &i16| {
            (down + i32::from(it.min(0)), up + i32::from(it.max(0)))
        };
        let (down, up) = self.weights_of(output).iter().fold((0, 0), add);
        (255 * i64::from(down), 255 * i64::from(up))
    }

    /// Has its sums begin as those do that are [rectified](rectify), if they can be, as most can that a ReLU
    /// follows. Returns whether they can.
    fn prepare_to_rectify(&mut self) -> bool {
        let (mut are_within, each) = (self.output_zero == 0, self.weights.len() / self.outputs());
        for output in 0..self.outputs() {
            let (ratio, (least, most)) = (self.ratios[output], self.reach(output));
            let [least, most] = [least, most].map(|it| it + i64::from(self.bias[output]));
            let whole = |sum| {
                i32::try_from(sum).ok().map(|it| (it as f32 * ratio).round_ties_even() as i32)
            };
            // A channel that training has left unused may have a huge bias and a tiny scale.
            if let Some(constant) = whole(least).filter(|&it| Some(it) == whole(most)) {
                self.weights[output * each..][..each].fill(0);
                (self.bias[output], self.ratios[output]) = (constant.clamp(-256, 256), 1.0);
            } else {
                are_within &= least > -(1 << 29) && most < 1 << 23 && (1e-30..1e3).contains(&ratio);
            }
        }
        self.bias.iter_mut().filter(|_| are_within).for_each(|it| *it += WHOLE.cast_signed());
        are_within
    }

    /// Appends the biases of these outputs, and then their ratios.
    fn pack_header(&self, packed: &mut Vec<f32>, outputs: Range<usize>) {
        let bias = |it| f32::from_bits(self.bias.get(it).map_or(WHOLE, |&it: &i32| it as u32));
        packed.extend(outputs.clone().map(bias));
        packed.extend(outputs.map(|it| self.ratios.get(it).copied().unwrap_or_default()));
    }
}

/// Where the bytes of an image lie: a vector of channels, and then the next pixel's or the next vector.
#[derive(Clone, Copy, Hash, PartialEq)]
pub struct Layout {
    pub tensor: Tensor,
    /// In words.
    per_pixel: usize,
    per_vector: usize,
}

impl Layout {
    pub fn by_pixel(tensor: Tensor, lanes: usize) -> Self {
        Self { tensor, per_pixel: tensor.step(), per_vector: lanes / 4 }
    }

    /// One plane for each vector of channels, so that a depthwise layer writes whole lines of the cache.
    pub fn in_planes(tensor: Tensor, lanes: usize) -> Self {
        Self { tensor, per_pixel: lanes / 4, per_vector: tensor.pixels() * lanes / 4 }
    }

    #[inline(always)]
    fn place(&self, y: usize, x: usize) -> usize {
        (y * self.tensor.width + x) * self.per_pixel
    }
}

/// The result has yet to get its zero point, and to be clipped to a byte.
#[inline(always)]
unsafe fn requantise<V: Vector>(sum: V, ratio: V) -> V {
    unsafe { sum.to_floats().mul(ratio).to_integers() }
}

/// The bits of 2^23. A sum that began with them is that float plus itself, or less if it is negative.
const WHOLE: u32 = 0x4b00_0000;

/// Like [`requantise`] in one instruction less, for a sum that began with [`WHOLE`]. A negative sum gives
/// some result that is not positive.
#[inline(always)]
unsafe fn rectify<V: Vector>(sum: V, ratio: V) -> V {
    unsafe { ratio.mul(V::splat_bits(WHOLE | 1 << 31)).add_product(sum, ratio).to_integers() }
}

/// Stores up to four vectors of integers, one after another, as bytes with that zero point.
#[inline(always)]
unsafe fn store_narrow<V: Vector>(vectors: &[V], zero: u8, to: *mut f32) {
    let count = vectors.len();
    let four = [vectors[0], vectors[1 % count], vectors[2 % count], vectors[3 % count]];
    unsafe {
        let bytes = V::narrow(four, zero).concatenated();
        to.copy_from_nonoverlapping((&raw const bytes).cast(), count * V::LANES / 4);
    }
}
