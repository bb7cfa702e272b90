//! Activations and squeeze-and-excite, which a model in int8 does in floats between two roundings.
//!
//! Those floats are never stored here. Each depends on one byte, so a table holds all that there are.

use super::Quantiser;
use crate::network::Run;
use crate::simd::Vector;
use crate::tensor::Tensor;

/// An image of bytes, each of which stands for a float.
#[derive(Clone, Hash)]
pub struct Mapped {
    pub tensor: Tensor,
    /// The bits of each byte's float.
    pub table: Box<[u32; 256]>,
}

impl Mapped {
    #[inline(always)]
    unsafe fn load<V: Vector>(&self, start: *const f32, pixel: usize, channel: usize) -> V {
        let mut words = [0; 16];
        unsafe {
            let bytes = start.add(pixel * self.tensor.step()).cast::<u8>().add(channel);
            for (lane, word) in words[..V::LANES].iter_mut().enumerate() {
                *word = self.table[usize::from(*bytes.add(lane))];
            }
            V::load(words.as_ptr().cast())
        }
    }
}

#[derive(Hash)]
pub struct Lookup {
    pub input: Tensor,
    pub table: Box<[u8; 256]>,
    pub output: Tensor,
}

impl Lookup {
    pub fn run(&self, run: &mut Run) {
        let Self { input, output, .. } = *self;
        let [from, to] = [input, output].map(|it| it.at..it.at + it.size());
        let [from, to] = run.all_words().get_disjoint_mut([from, to]).expect("both have room");
        for (to, from) in to.iter_mut().zip(from) {
            *to = f32::from_le_bytes(from.to_le_bytes().map(|it| self.table[usize::from(it)]));
        }
    }
}

/// Adds up each channel's pixels in their order, divides, multiplies and rounds.
#[derive(Hash)]
pub struct Squeeze {
    pub input: Mapped,
    /// The bits of floats.
    pub divisor: u32,
    pub factor: u32,
    pub quantiser: Quantiser,
    /// A float for each channel.
    pub sums: Tensor,
    pub output: Tensor,
}

impl Squeeze {
    #[inline(always)]
    pub unsafe fn run<V: Vector>(&self, run: &mut Run) {
        run.words(self.sums).fill(0.0);
        let [from, sums, to] = [self.input.tensor, self.sums, self.output].map(|it| run.at(it));
        let channels = (0..self.sums.words).step_by(V::LANES);
        unsafe {
            for pixel in 0..self.input.tensor.pixels() {
                for channel in channels.clone() {
                    let sum = sums.add(channel);
                    V::load(sum).add(self.input.load(from, pixel, channel)).store(sum);
                }
            }
            for channel in channels {
                let mean = V::load(sums.add(channel)).div(V::splat_bits(self.divisor));
                self.quantiser.store(mean.mul(V::splat_bits(self.factor)), to.add(channel / 4));
            }
        }
    }
}

/// Multiplies each pixel by the one of `gate`, and rounds.
#[derive(Hash)]
pub struct Excite {
    pub input: Mapped,
    pub gate: Mapped,
    pub quantiser: Quantiser,
    /// A float for each channel.
    pub factors: Tensor,
    pub output: Tensor,
}

impl Excite {
    #[inline(always)]
    pub unsafe fn run<V: Vector>(&self, run: &mut Run) {
        let [from, gate, factors, to] =
            [self.input.tensor, self.gate.tensor, self.factors, self.output].map(|it| run.at(it));
        let channels = (0..self.factors.words).step_by(V::LANES);
        unsafe {
            for channel in channels.clone() {
                self.gate.load::<V>(gate, 0, channel).store(factors.add(channel));
            }
            for pixel in 0..self.output.pixels() {
                let to = to.add(pixel * self.output.step());
                for channel in channels.clone() {
                    let value = self.input.load::<V>(from, pixel, channel);
                    let product = value.mul(V::load(factors.add(channel)));
                    self.quantiser.store(product, to.add(channel / 4));
                }
            }
        }
    }
}
