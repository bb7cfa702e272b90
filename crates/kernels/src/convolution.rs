//! Convolutions in floats.
//!
//! ONNX Runtime sums a few channels at a time from zero, adds each such sum to the output, and adds
//! the bias last. So each of those groups is a matrix here.

use std::ops::Range;

use crate::product::{Arithmetic, Matrix, Rows, TILE};
use crate::run::{Pieces, Run};
use crate::simd::Vector;
use crate::tensor::{Parts, Tensor, Window};

/// The inputs and outputs of so many pixels stay in the core's own cache.
pub const BAND: usize = 320;
/// A layer has so many pieces if it can, for threads to share. But a smaller band than this would spend
/// its time fetching weights, and fewer tiles of channels in looking for zeros.
const PIECES: usize = 8;
const LEAST_BAND: usize = 98;
const LEAST_TILES: usize = 4;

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

/// Each piece is a band of pixels, for a slice of the output's channels.
#[derive(Hash)]
pub struct Convolution {
    /// It is padded already.
    input: Tensor,
    stride: usize,
    bands: Parts,
    slices: Vec<Slice>,
    addend: Option<Tensor>,
    limits: Limits,
    output: Tensor,
}

#[derive(Hash)]
struct Slice {
    first_channel: usize,
    parts: Vec<Matrix>,
}

impl Convolution {
    pub fn new(
        (packed, lanes): (&mut Vec<f32>, usize),
        filter: &Filter,
        (input, addend): (Tensor, Option<Tensor>),
        output: Tensor,
    ) -> Self {
        let bands = output.bands((output.pixels() / PIECES).clamp(LEAST_BAND, BAND));
        let tiles = output.words.div_ceil(TILE * lanes);
        let slices =
            Parts::new(tiles, tiles.div_ceil(PIECES.div_ceil(bands.count)).max(LEAST_TILES));
        let slice = |tiles: Range<usize>| {
            let channels = tiles.start * TILE * lanes..output.words.min(tiles.end * TILE * lanes);
            let pack = |part| filter.pack((packed, lanes), (input, 0), part, channels.clone());
            Slice { first_channel: channels.start, parts: (0..filter.parts()).map(pack).collect() }
        };
        let (slices, stride) = (slices.iter().map(slice).collect(), filter.window.stride);
        Self { input, stride, bands, slices, addend, limits: filter.limits, output }
    }
}

impl Pieces for Convolution {
    fn count(&self) -> usize {
        self.slices.len() * self.bands.count
    }

    unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run) {
        let Self { input, stride, bands, addend, limits, output, .. } = *self;
        let Slice { first_channel, parts } = &self.slices[piece / bands.count];
        let at = |tensor| run.at(tensor).wrapping_add(*first_channel);
        let floats = Floats { output: at(output), addend: addend.map(at), limits };
        run.choose_pixels(bands.get(piece % bands.count), output.width, |y, x| {
            (input.place(y * stride, x * stride), output.place(y, x))
        });
        let mut unchecked = parts[0].words::<Floats>().start;
        for (part, matrix) in parts.iter().enumerate() {
            unsafe { run.multiply::<V>(matrix, input, floats.of_part(part, parts.len())) };
            if bands.count == 1 {
                unchecked = run.weights.finish(unchecked..matrix.words::<Floats>().end);
            }
        }
    }
}

pub unsafe fn convolve<V: Vector>(parts: &[Matrix], input: Tensor, floats: Floats, run: &mut Run) {
    for (part, matrix) in parts.iter().enumerate() {
        unsafe { run.multiply::<V>(matrix, input, floats.of_part(part, parts.len())) };
    }
}
