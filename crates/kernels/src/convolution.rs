//! Convolutions in floats.
//!
//! ONNX Runtime sums a few channels at a time from zero, adds each such sum to the output, and adds
//! the bias last. So each of those groups is a matrix here.

use std::ops::Range;

use crate::product::{Arithmetic, Matrix, Rows};
use crate::run::{Pieces, Run};
use crate::simd::Vector;
use crate::tensor::{Tensor, Window};

/// The inputs and outputs of so many pixels stay in the core's own cache.
pub const BAND: usize = 320;

/// What outputs are clipped to, as bits.
#[derive(Clone, Copy, Hash)]
pub struct Limits([u32; 2]);

impl Limits {
    pub const NONE: Self = Self::new(f32::NEG_INFINITY, f32::INFINITY);

    pub const fn new(least: f32, most: f32) -> Self {
        Self([least.to_bits(), most.to_bits()])
    }

    pub fn make_zeros(self) -> bool {
        self.0[0] == 0
    }

    /// NaN stays NaN.
    #[inline(always)]
    pub unsafe fn clip<V: Vector>(self, value: V) -> V {
        let (least, most) = (f32::from_bits(self.0[0]), f32::from_bits(self.0[1]));
        unsafe { V::splat(most).min(V::splat(least).max(value)) }
    }
}

#[derive(Clone, Copy)]
pub struct Floats {
    pub output: *mut f32,
    /// Laid out as the output is.
    pub addend: Option<*mut f32>,
    pub limits: Limits,
}

impl Floats {
    /// For one of the matrices that together give this output.
    pub fn of_part(self, part: usize, parts: usize) -> Self {
        let addend = if part == 0 { self.addend } else { Some(self.output) };
        Self { addend, limits: if part + 1 == parts { self.limits } else { Limits::NONE }, ..self }
    }
}

impl Arithmetic for Floats {
    /// The bias.
    const FOOTER: usize = 1;

    #[inline(always)]
    unsafe fn add_product<V: Vector>(sum: V, pixel: V, weights: V) -> V {
        unsafe { sum.add_product(pixel, weights) }
    }

    #[inline(always)]
    unsafe fn finish<V: Vector>(self, mut sum: V, pixel: usize, channel: usize, footer: Rows) {
        unsafe {
            if let Some(addend) = self.addend {
                sum = sum.add(V::load(addend.add(pixel + channel)));
            }
            self.limits.clip(sum.add(footer.load(0))).store(self.output.add(pixel + channel));
        }
    }
}

/// A convolution as its model gives it.
pub struct Filter {
    pub window: Window,
    /// The input channels that each output reads, and how many of them are summed at a time.
    pub inputs: usize,
    pub group: usize,
    /// By output channel, input channel and place in the window.
    pub weight: Box<dyn Fn(usize, usize, usize) -> f32>,
    pub bias: Vec<f32>,
    pub limits: Limits,
    pub reads_zeros: bool,
}

impl Filter {
    pub fn parts(&self) -> usize {
        self.inputs.div_ceil(self.group)
    }

    pub fn channels_of(&self, part: usize) -> Range<usize> {
        part * self.group..self.inputs.min((part + 1) * self.group)
    }

    /// One part, for these outputs. `input` is padded, and has the channels from `first` on.
    pub fn pack(
        &self,
        (packed, lanes): (&mut Vec<f32>, usize),
        (input, first): (Tensor, usize),
        part: usize,
        outputs: Range<usize>,
    ) -> Matrix {
        let (size, mut channels) = (self.window.size, self.channels_of(part));
        // The runtime rounds the number of channels up, with weights of zero.
        let is_blank = |channel| outputs.clone().all(|it| (self.weight)(it, channel, 0) == 0.0);
        while size == 1 && !self.reads_zeros && channels.len() > 1 && is_blank(channels.end - 1) {
            channels.end -= 1;
        }
        let taps = (0..size * size).flat_map(|tap| channels.clone().map(move |it| (it, tap)));
        let terms = Vec::from_iter(taps);
        let offset =
            |&(channel, tap)| (input.place(tap / size, tap % size) + channel - first) as u32;
        let has_bias = part + 1 == self.parts();
        let shape = (terms.iter().map(offset).collect(), outputs);
        Matrix::pack::<Floats>(packed, lanes, shape, self.reads_zeros, |row, output| {
            match terms.get(row) {
                Some(&(channel, tap)) => (self.weight)(output, channel, tap),
                None if has_bias => self.bias[output],
                None => -0.0,
            }
        })
    }
}

#[derive(Hash)]
pub struct Convolution {
    /// It is padded already.
    pub input: Tensor,
    pub stride: usize,
    pub matrices: Vec<Matrix>,
    pub addend: Option<Tensor>,
    pub limits: Limits,
    pub output: Tensor,
}

impl Pieces for Convolution {
    unsafe fn run<V: Vector>(&self, _: usize, run: &mut Run) {
        unsafe { self.bands_in_turn::<V>(run) };
    }
}

impl Convolution {
    unsafe fn bands_in_turn<V: Vector>(&self, run: &mut Run) -> Option<()> {
        let Self { input, stride, addend, limits, output, .. } = *self;
        let floats = Floats { output: run.at(output), addend: addend.map(|it| run.at(it)), limits };
        for band in output.bands(BAND).iter() {
            run.begin_band(band.end == output.height)?;
            run.choose_pixels(band, output.width, |y, x| {
                (input.place(y * stride, x * stride), output.place(y, x))
            });
            unsafe { convolve::<V>(&self.matrices, input, floats, run) };
        }
        Some(())
    }
}

pub unsafe fn convolve<V: Vector>(parts: &[Matrix], input: Tensor, floats: Floats, run: &mut Run) {
    for (part, matrix) in parts.iter().enumerate() {
        unsafe { run.multiply::<V>(matrix, input, floats.of_part(part, parts.len())) };
    }
}
