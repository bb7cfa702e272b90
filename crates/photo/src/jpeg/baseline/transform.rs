//! The inverse transform, from coefficients to samples, for sixteen blocks at a time.
//!
//! Each block has one lane of a vector, so no lanes change places until the samples are stored.

use fearless_simd::prelude::*;
use fearless_simd::{Simd, i32x16};

use crate::packing::packed;

pub const LANES: usize = 16;

/// Sixteen blocks' coefficients, in zigzag order. The rows after the first 64 take what overshoots.
#[derive(Clone)]
#[repr(align(64))]
pub struct Blocks(pub [[i16; LANES]; 130]);

/// Room for their values between the two passes, by row and column. It is kept, so that it is cleared only once.
#[derive(Clone, Default)]
#[repr(align(64))]
pub struct Halfway([[[i32; LANES]; 8]; 8]);

/// How a block's eight frequencies along one axis become its samples there.
#[derive(Clone, Copy)]
pub struct Basis {
    /// What each frequency adds to each sample of the first half. For the sample opposite, the odd
    /// frequencies change sign. Eight samples have none, as they are [`factored`].
    weights: &'static [[i32; 8]],
    pub samples: usize,
    /// The weights are in units of `2^-bits / sqrt(8)`.
    bits: u32,
}

impl Basis {
    /// The cosines, averaged over the pixels of each sample, and rounded as in libjpeg's exact transform.
    #[inline(always)]
    pub fn of(samples: usize) -> Self {
        let (weights, bits): (&[_], _) = match samples {
            1 => (&[[8192, 0, 0, 0, 0, 0, 0, 0]], 13),
            2 => (&[[32768, 29692, 0, -10426, 0, 6967, 0, -5906]], 15),
            4 => (
                &[
                    [16384, 20995, 15137, 7373, 0, -4926, -6270, -4176],
                    [16384, 8697, -15137, -17799, 0, 11893, 6270, -1730],
                ],
                14,
            ),
            _ => (&[], 13),
        };
        Self { weights, samples, bits }
    }

    /// Each of one or two samples is the block's mean.
    pub fn flat(samples: usize) -> Self {
        Self { samples, ..Self::of(1) }
    }

    /// A resize of means of four pixels is too blurred, and one of samples that keep the block's
    /// centre of brightness too sharp by as much. Two of these are halfway (journal 1361).
    pub fn sharp(samples: usize) -> Self {
        match samples {
            2 => Self { weights: &[[32768, 32875, 0, 3437, 0, 1025, 0, 259]], ..Self::of(2) },
            _ => Self::of(samples),
        }
    }

    /// The samples, less this many of their last bits.
    #[inline(always)]
    fn apply<S: Simd>(self, values: [i32x16<S>; 8], shift: u32) -> [i32x16<S>; 8] {
        let (mut samples, half) = (values, 1 << (shift - 1));
        if self.samples == 8 {
            for (sample, (even, odd)) in factored(values, half).into_iter().enumerate() {
                (samples[sample], samples[7 - sample]) =
                    ((even + odd) >> shift, (even - odd) >> shift);
            }
            return samples;
        }
        for (sample, it) in self.weights.iter().enumerate() {
            let even = values[0] * it[0] + values[2] * it[2] + values[6] * it[6] + half;
            let odd = values[1] * it[1] + values[3] * it[3] + values[5] * it[5] + values[7] * it[7];
            samples[sample % 8] = (even + odd) >> shift;
            samples[(self.samples - 1 - sample) % 8] = (even - odd) >> shift;
        }
        samples
    }
}

/// For the first four of eight samples, what the even frequencies add to `start`, and what the odd ones
/// add. This is Loeffler's factoring, which takes 12 products in place of 32.
#[inline(always)]
fn factored<S: Simd>(values: [i32x16<S>; 8], start: i32) -> [(i32x16<S>, i32x16<S>); 4] {
    let [zero, one, two, three, four, five, six, seven] = values;
    let (sum, difference) = (((zero + four) << 13) + start, ((zero - four) << 13) + start);
    let turned = (two + six) * 4433;
    let (outer, inner) = (turned + two * 6270, turned - six * 15_137);
    let all = (seven + three + (five + one)) * 9633;
    let (high, low) = (all - (seven + three) * 16_069, all - (five + one) * 3196);
    let (ends, middle) = ((seven + one) * 7373, (five + three) * 20_995);
    [
        (sum + outer, one * 12_299 - ends + low),
        (difference + inner, three * 25_172 - middle + high),
        (difference - inner, five * 16_819 - middle + low),
        (sum - outer, seven * 2446 - ends + high),
    ]
}

/// For each column and row of a block, its place in zigzag order.
const ZIGZAG: [[usize; 8]; 8] = {
    let (mut places, mut next, mut step) = ([[0; 8]; 8], 0, 0);
    while step < 15 * 8 {
        let (diagonal, along) = (step / 8, step % 8);
        if diagonal >= along && diagonal - along < 8 {
            match diagonal % 2 {
                0 => places[along][diagonal - along] = next,
                _ => places[diagonal - along][along] = next,
            }
            next += 1;
        }
        step += 1;
    }
    places
};

impl Blocks {
    pub const EMPTY: Self = Self([[0; LANES]; _]);

    #[inline(always)]
    pub fn clear(&mut self) {
        self.0[..64].fill([0; LANES]);
    }

    /// Writes the blocks side by side at the start of a plane, whose rows are so long.
    #[inline(always)]
    pub fn transform<S: Simd>(
        &self,
        simd: S,
        quantisers: &[i32; 64],
        [across, down]: [Basis; 2],
        room: &mut Halfway,
        to: (&mut [u8], usize),
    ) {
        // The compiler makes much better code of constants.
        match [across.samples, down.samples] {
            [8, 8] => self.transform_by(simd, quantisers, [Basis::of(8); 2], room, to),
            _ => self.transform_by(simd, quantisers, [across, down], room, to),
        }
    }

    #[inline(always)]
    fn transform_by<S: Simd>(
        &self,
        simd: S,
        quantisers: &[i32; 64],
        [across, down]: [Basis; 2],
        Halfway(rows): &mut Halfway,
        (plane, stride): (&mut [u8], usize),
    ) {
        /// The first pass keeps this many bits of fraction.
        const KEPT: u32 = 2;

        let zero = i32x16::splat(simd, 0);
        for column in 0..8 {
            let mut values = [zero; 8];
            for row in 0..8 {
                let at = ZIGZAG[column][row] % 64;
                values[row] =
                    i32x16::from_fn(simd, |lane| self.0[at][lane].into()) * quantisers[at];
            }
            let samples = down.apply(values, down.bits - KEPT);
            for row in 0..8 {
                rows[row][column] = samples[row].into();
            }
        }
        for (row, halfway) in rows[..down.samples].iter().enumerate() {
            let mut values = [zero; 8];
            for column in 0..8 {
                values[column] = i32x16::from_slice(simd, &halfway[column]);
            }
            let [a, b, c, d, e, f, g, h] = across.apply(values, across.bits + KEPT + 3);
            let (left, line) = (packed([a, b, c, d]), &mut plane[row * stride..]);
            match across.samples {
                1 => store::<1>(left.as_array(), line),
                2 => store::<2>(left.as_array(), line),
                4 => left.to_bytes().store_slice(&mut line[..4 * LANES]),
                _ => {
                    let (first, second) = left.interleave(packed([e, f, g, h]));
                    first.to_bytes().store_slice(&mut line[..4 * LANES]);
                    second.to_bytes().store_slice(&mut line[4 * LANES..8 * LANES]);
                }
            }
        }
    }
}

/// The low `N` bytes of each word.
#[inline(always)]
fn store<const N: usize>(words: &[u32; LANES], line: &mut [u8]) {
    let line = &mut line.as_chunks_mut::<N>().0[..LANES];
    for lane in 0..LANES {
        line[lane].copy_from_slice(&words[lane].to_le_bytes()[..N]);
    }
}
