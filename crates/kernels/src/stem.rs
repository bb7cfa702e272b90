//! The three layers in floats with which mobile networks begin: a convolution of the input, a depthwise
//! one and a pointwise one.
//!
//! They have few channels and the most pixels, so they go a row at a time, straight from the input.
//! Each sum is in the order of [`crate::convolution`].

use std::ops::Range;
use std::slice;

use crate::convolution::{Filter, Limits};
use crate::layers::HardSwish;
use crate::quantised::Quantiser;
use crate::run::{Pieces, Run};
use crate::simd::{Vector, entered, load};
use crate::tensor::{Parts, Tensor, Window};

const SIZE: usize = 3;
const STRIDE: usize = 2;
/// Of a band. It needs a row of the first layer above its own and one below, so neighbours share two.
const ROWS: usize = 33;
/// No tile has more pixels. The last of a row goes past its end.
const TILE: usize = 12;

#[derive(Hash)]
pub struct Stem {
    /// Of the first layer.
    pads: [usize; 4],
    channels: usize,
    has_hard_swish: bool,
    limits: [Limits; 3],
    /// Whether the last layer adds the first one's output to its own.
    is_residual: bool,
    /// For each layer, a row of all of its channels for each term, and one of biases.
    weights: Range<usize>,
    outputs: usize,
    quantiser: Option<Quantiser>,
    output: Tensor,
}

/// Each of the three rows that a window covers.
type Rows = [*mut f32; SIZE];

impl Stem {
    pub fn supports([first, depthwise, last]: [&Filter; 3]) -> bool {
        matches!(first.window, Window { size: SIZE, stride: STRIDE, .. })
            && (first.inputs <= 4 && matches!(first.bias.len(), 16 | 32))
            && depthwise.window == Window { size: SIZE, stride: 1, pads: [1; 4] }
            && (last.window == Window::POINT && last.bias.len().is_multiple_of(16))
    }

    pub fn new(
        packed: &mut Vec<f32>,
        filters: [&Filter; 3],
        (has_hard_swish, is_residual): (bool, bool),
        quantiser: Option<Quantiser>,
        output: Tensor,
    ) -> Self {
        let start = packed.len();
        for Filter { window, inputs, weight, bias, .. } in filters {
            for (input, tap) in
                (0..*inputs).flat_map(|it| (0..window.size.pow(2)).map(move |tap| (it, tap)))
            {
                packed.extend((0..bias.len()).map(|output| weight(output, input, tap)));
            }
            packed.extend(bias);
        }
        let ([first, _, last], limits) = (filters, filters.map(|it| it.limits));
        let (pads, channels, outputs) = (first.window.pads, first.bias.len(), last.bias.len());
        let weights = start..packed.len();
        Self {
            pads,
            channels,
            has_hard_swish,
            limits,
            is_residual,
            weights,
            outputs,
            quantiser,
            output,
        }
    }

    /// The words of one channel in a padded row of the input, and of a padded row of the first layer.
    fn pitches(&self) -> (usize, usize) {
        let width = self.output.width + TILE + SIZE;
        ((STRIDE * width).next_multiple_of(16), width * self.channels)
    }

    fn bands(&self) -> Parts {
        Parts::new(self.output.height, ROWS)
    }

    pub fn scratch(&self) -> usize {
        let (input, first) = self.pitches();
        SIZE * (4 * input + first) + TILE * self.channels
    }

    /// One row of the first layer, in tiles of `M` pixels by `N` vectors.
    unsafe fn convolve<V: Vector, const C: usize, const M: usize, const N: usize>(
        &self,
        (rows, inputs): (Rows, usize),
        weights: *const f32,
        to: *mut f32,
    ) {
        let (pitch, limits, width) = (self.pitches().0, self.limits[0], self.output.width);
        unsafe {
            entered!(V, {
                for first in (0..C).step_by(N * V::LANES) {
                    for x in (0..width).step_by(M) {
                        let (mut totals, mut weights) =
                            ([[V::splat(-0.0); N]; M], weights.add(first));
                        std::hint::assert_unchecked(inputs > 0);
                        for input in 0..inputs {
                            let mut sums = [[V::splat(0.0); N]; M];
                            for row in rows {
                                for tap in 0..SIZE {
                                    // With few registers, loading a pixel again beats spilling it.
                                    let from = opaque(row.add(input * pitch + x * STRIDE));
                                    let taps = load::<V, N>(weights);
                                    for (m, sums) in sums.iter_mut().enumerate() {
                                        let pixel = V::splat(*from.add(m * STRIDE + tap));
                                        for n in 0..N {
                                            sums[n] = sums[n].add_product(pixel, taps[n]);
                                        }
                                    }
                                    weights = weights.add(C);
                                }
                            }
                            for m in 0..M {
                                for n in 0..N {
                                    totals[m][n] = sums[m][n].add(totals[m][n]);
                                }
                            }
                        }
                        let bias = load::<V, N>(weights);
                        for (m, totals) in totals.iter().enumerate() {
                            for n in 0..N {
                                let to = to.add((x + m) * C + first + n * V::LANES);
                                limits.clip(totals[n].add(bias[n])).store(to);
                            }
                        }
                    }
                }
            })
        }
    }

    /// One row of the other two layers, in tiles of `M` pixels by 16 outputs, which are `N` vectors.
    unsafe fn filter<V: Vector, const C: usize, const M: usize, const N: usize>(
        &self,
        rows: Rows,
        (weights, filtered): (*const f32, *mut f32),
        to: *mut f32,
    ) {
        let Self { limits, is_residual, outputs, quantiser, output, .. } = *self;
        unsafe {
            entered!(V, {
                for x in (0..output.width).step_by(M) {
                    for channel in (0..C).step_by(V::LANES) {
                        let (mut sums, weights) = ([V::splat(0.0); M], weights.add(channel));
                        for (y, row) in rows.into_iter().enumerate() {
                            let from = row.add(x * C + channel);
                            for (m, sum) in sums.iter_mut().enumerate() {
                                for tap in 0..SIZE {
                                    let weight = V::load(weights.add((y * SIZE + tap) * C));
                                    *sum =
                                        sum.add_product(V::load(from.add((m + tap) * C)), weight);
                                }
                            }
                        }
                        let bias = V::load(weights.add(SIZE * SIZE * C));
                        for (m, sum) in sums.iter().enumerate() {
                            limits[1].clip(sum.add(bias)).store(filtered.add(m * C + channel));
                        }
                    }
                    for first in (0..outputs).step_by(N * V::LANES) {
                        let mut weights = weights.add((SIZE * SIZE + 1) * C + first);
                        let mut sums = [[V::splat(0.0); N]; M];
                        for channel in (0..C).step_by(4) {
                            for channel in channel..channel + 4 {
                                let (from, row) =
                                    (opaque(filtered.add(channel)), load::<V, N>(weights));
                                for (m, sums) in sums.iter_mut().enumerate() {
                                    let pixel = V::splat(*from.add(m * C));
                                    for n in 0..N {
                                        sums[n] = sums[n].add_product(pixel, row[n]);
                                    }
                                }
                                weights = weights.add(outputs);
                            }
                        }
                        let bias = load::<V, N>(weights);
                        if is_residual {
                            for (m, sums) in sums.iter_mut().enumerate() {
                                let addends = load::<V, N>(rows[1].add((x + m + 1) * C + first));
                                for n in 0..N {
                                    sums[n] = sums[n].add(addends[n]);
                                }
                            }
                        }
                        for (at, sum) in sums.as_flattened_mut().iter_mut().enumerate() {
                            *sum = limits[2].clip(sum.add(bias[at % N]));
                        }
                        // Pixels of 16 bytes lie side by side, and the last tile may have fewer.
                        let (to, pixels) = (to.add(x * output.step()), M.min(output.width - x));
                        if let Some(quantiser) = quantiser
                            && (outputs, pixels) == (16, M)
                        {
                            for (at, four) in
                                sums.as_flattened().as_chunks::<4>().0.iter().enumerate()
                            {
                                quantiser.store_four(*four, to.add(at * V::LANES));
                            }
                            continue;
                        }
                        for (at, &value) in std::hint::black_box(sums).as_flattened()[..pixels * N]
                            .iter()
                            .enumerate()
                        {
                            let (to, channel) =
                                (to.add(at / N * output.step()), first + at % N * V::LANES);
                            match quantiser {
                                Some(it) => it.store(value, to.add(channel / 4)),
                                None => value.store(to.add(channel)),
                            }
                        }
                    }
                }
            })
        }
    }

    unsafe fn band<V: Vector, const C: usize>(&self, piece: usize, run: &mut Run) {
        let (band, has_shared_rows) = (self.bands().get(piece), run.follows_on(piece));
        let (&Self { pads: [top, left, ..], output, .. }, source) = (self, run.source);
        let ([inputs, height, _], (pitch, wide_pitch)) = (source.shape(), self.pitches());
        let (weights, start) = (run.weights.read(self.weights.clone()), run.scratch(0));
        let ring = |at: usize, pitch: usize, first: usize| -> Rows {
            [0, 1, 2].map(|row| start.wrapping_add(at + (first + row) % SIZE * pitch))
        };
        unsafe {
            let wide_at = SIZE * 4 * pitch;
            let (first, mut unread) = if has_shared_rows {
                (band.start + 2, band.start * STRIDE + SIZE)
            } else {
                start.write_bytes(0, self.scratch());
                (band.start, 0)
            };
            // This counts the first layer's rows with their padding.
            for row in first..band.end + 2 {
                let wide = ring(wide_at, wide_pitch, row + 1);
                if let Some(y) = row.checked_sub(1).filter(|&it| it < output.height) {
                    let rows = ring(0, 4 * pitch, y * STRIDE);
                    for (padded, to) in (y * STRIDE..).zip(rows).filter(|it| it.0 >= unread) {
                        match padded.wrapping_sub(top) {
                            y if y < height => (0..inputs)
                                .for_each(|it| source.row::<V>(it, y, to.add(it * pitch + left))),
                            _ => to.write_bytes(0, inputs * pitch),
                        }
                    }
                    unread = y * STRIDE + SIZE;
                    let (rows, to) = ((rows, inputs), wide[2].add(C));
                    match (V::LANES, C) {
                        (8, _) => self.convolve::<V, C, 3, 2>(rows, weights, to),
                        (_, 16) => self.convolve::<V, C, TILE, 1>(rows, weights, to),
                        _ => self.convolve::<V, C, 6, 2>(rows, weights, to),
                    }
                    if self.has_hard_swish {
                        HardSwish::apply::<V>(slice::from_raw_parts_mut(to, output.width * C));
                    }
                    to.add(output.width * C).write_bytes(0, C);
                } else {
                    wide[2].write_bytes(0, wide_pitch);
                }
                if row >= band.start + 2 {
                    let weights = weights.add((inputs * SIZE * SIZE + 1) * C);
                    let at = (weights, start.add(wide_at + SIZE * wide_pitch));
                    let to = run.at(output).add(output.place(row - 2, 0));
                    match V::LANES {
                        8 => self.filter::<V, C, 6, 2>(wide, at, to),
                        _ => self.filter::<V, C, TILE, 1>(wide, at, to),
                    }
                }
            }
        }
    }
}

impl Pieces for Stem {
    fn count(&self) -> usize {
        self.bands().count
    }

    unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run) {
        match self.channels {
            16 => unsafe { self.band::<V, 16>(piece, run) },
            _ => unsafe { self.band::<V, 32>(piece, run) },
        }
    }
}

/// The same pointer, which the compiler cannot see through.
#[inline(always)]
fn opaque(mut pointer: *mut f32) -> *mut f32 {
    // SAFETY: it does nothing.
    unsafe {
        std::arch::asm!("/* {0} */", inout(reg) pointer, options(nostack, preserves_flags, readonly))
    };
    pointer
}
