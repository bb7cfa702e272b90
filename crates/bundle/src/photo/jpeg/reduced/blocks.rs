//! From a block's codes straight to the few samples that stand for it.

use std::f64::consts::{FRAC_1_SQRT_2, PI};
use std::hint::black_box;

use fearless_simd::{Level, dispatch};

use super::huffman::{Bits, END_OF_BLOCK, PAIRS_IN_A_REFILL, Table};

/// The blocks of one component.
pub trait Blocks {
    /// Writes one unit's blocks at these `starts` in `plane`, whose rows are `stride` long. `dc` is
    /// the first coefficient of the latest block. `None` if the codes make no sense.
    fn decode(
        &self,
        bits: &mut Bits,
        dc: &mut i16,
        plane: &mut [f32],
        starts: &[usize],
        stride: usize,
    ) -> Option<()>;
}

/// For blocks that become this many samples across and down. `quantisers` are in zigzag order.
pub fn of_size<'a>(
    size: [usize; 2],
    tables: [Box<Table<'a>>; 2],
    quantisers: &[u16; 64],
) -> Option<Box<dyn Blocks + 'a>> {
    Some(match size {
        [1, 1] => Box::new(Reduced::<1, 1>::new(tables, quantisers)),
        [2, 1] => Box::new(Reduced::<2, 2>::new(tables, quantisers)),
        [1, 2] => Box::new(Reduced::<1, 2>::new(tables, quantisers)),
        [2, 2] => Box::new(Reduced::<2, 4>::new(tables, quantisers)),
        [4, 2] => Box::new(Reduced::<4, 8>::new(tables, quantisers)),
        [2, 4] => Box::new(Reduced::<2, 8>::new(tables, quantisers)),
        [4, 4] => Box::new(Reduced::<4, 16>::new(tables, quantisers)),
        _ => return None,
    })
}

/// A block becomes `N` samples, in rows of `WIDTH`.
struct Reduced<'a, const WIDTH: usize, const N: usize> {
    /// What a coefficient of 1 adds to each sample, in zigzag order.
    weights: [[f32; N]; 64],
    /// For DC and for AC.
    tables: [Box<Table<'a>>; 2],
    /// Wider vectors give the same sums.
    level: Level,
}

impl<'a, const WIDTH: usize, const N: usize> Reduced<'a, WIDTH, N> {
    fn new(tables: [Box<Table<'a>>; 2], quantisers: &[u16; 64]) -> Self {
        let mut zigzag: [_; 64] = std::array::from_fn(|at| (at % 8, at / 8));
        zigzag.sort_by_key(|&(x, y)| (x + y, if (x + y) % 2 == 0 { x } else { y }));
        let (across, down) = (waves(WIDTH), waves(N / WIDTH));
        let weights = std::array::from_fn(|at| {
            let ((x, y), quantiser) = (zigzag[at], f64::from(quantisers[at]));
            std::array::from_fn(|it| {
                (quantiser * across[x][it % WIDTH] * down[y][it / WIDTH]) as f32
            })
        });
        Self { tables, weights, level: Level::new() }
    }

    #[inline(always)]
    fn samples(&self, bits: &mut Bits, dc: &mut i16) -> Option<[f32; N]> {
        /// From here on the first of a pair could be the block's last coefficient.
        const NEAR_THE_END: usize = 63 - 16;

        let first =
            bits.step(&self.tables[0]).filter(|it| matches!(it.advance, 1 | END_OF_BLOCK))?;
        *dc = dc.wrapping_add(first.value);
        let (mut samples, mut at) = ([0.0; N], 0);
        add(&mut samples, (*dc).into(), &self.weights[0]);
        'block: while at < 63 {
            'pairs: while at < NEAR_THE_END {
                bits.refill();
                for _ in 0..PAIRS_IN_A_REFILL {
                    let Some(pair) = bits.pair(&self.tables[1]) else { break 'pairs };
                    for half in 0..2 {
                        at += usize::from(pair.advances[half]);
                        add(&mut samples, pair.values[half], &self.weights[at % 64]);
                    }
                    if at >= NEAR_THE_END {
                        check_inside(at, pair.values[1])?;
                        continue 'block;
                    }
                }
            }
            let step = bits.step(&self.tables[1])?;
            at += usize::from(step.advance);
            add(&mut samples, step.value.into(), &self.weights[at % 64]);
            check_inside(at, step.value.into())?;
        }
        Some(samples)
    }
}

impl<const WIDTH: usize, const N: usize> Blocks for Reduced<'_, WIDTH, N> {
    fn decode(
        &self,
        source: &mut Bits,
        dc: &mut i16,
        plane: &mut [f32],
        starts: &[usize],
        stride: usize,
    ) -> Option<()> {
        dispatch!(self.level, _ => {
            // A copy can stay in registers.
            let mut bits = *source;
            for start in starts {
                // The hint keeps the compiler from adding up each row in a short vector of its own.
                let samples = black_box(self.samples(&mut bits, dc)?);
                for (row, samples) in samples.as_chunks::<WIDTH>().0.iter().enumerate() {
                    *plane[start + row * stride..].first_chunk_mut()? = *samples;
                }
            }
            *source = bits;
            Some(())
        })
    }
}

/// A run of zeros may overshoot its block, but no coefficient.
#[inline(always)]
fn check_inside(at: usize, coefficient: f32) -> Option<()> {
    ((at <= 63) | (coefficient == 0.0)).then_some(())
}

#[inline(always)]
fn add<const N: usize>(samples: &mut [f32; N], coefficient: f32, weights: &[f32; N]) {
    // A `zip` here is vectorised only with link-time optimisation.
    for at in 0..N {
        samples[at] += coefficient * weights[at];
    }
}

/// For each of a block's eight frequencies along one axis, its wave as `count` samples.
fn waves(count: usize) -> [Vec<f64>; 8] {
    std::array::from_fn(|frequency| {
        let scale = if frequency == 0 { FRAC_1_SQRT_2 / 2.0 } else { 0.5 };
        let wave = |pixel| scale * (((2 * pixel + 1) * frequency) as f64 * PI / 16.0).cos();
        let sample = |it| (0..8).map(|pixel| share(pixel, it, count) * wave(pixel)).sum::<f64>();
        // Rounding hides the last bits of a cosine, in which machines differ.
        (0..count).map(|it| (sample(it) * 65536.0).round() / 65536.0).collect()
    })
}

/// How much of a sample comes from this one of a block's eight pixels.
fn share(pixel: usize, sample: usize, count: usize) -> f64 {
    /// A resize of means of four pixels is too blurred, and one of samples that keep the block's
    /// centre of brightness (a slope of 1/4) too sharp by as much. This is halfway (journal 1361).
    const SLOPE: f64 = 37.0 / 168.0;

    match count {
        2 => (0.5 + SLOPE * (pixel as f64 - 3.5) * (2.0 * sample as f64 - 1.0)) / 4.0,
        _ if pixel * count / 8 == sample => count as f64 / 8.0,
        _ => 0.0,
    }
}
