//! A depthwise convolution in int8, together with the pointwise one that expands its input, if any.
//!
//! Between the two, a word is a quad: one channel of four pixels in a row. So one product of bytes
//! does up to four taps. The expanded image is never whole: a piece has one band of a few channels.

use std::ops::Range;

use super::panels::{Panel, Panels, Prefetcher, load};
use super::{Filter, Layout, requantise};
use crate::network::Run;
use crate::simd::{Vector, specialise};
use crate::tensor::{Tensor, Window, evenly};

/// A band has about so many pixels of input.
const BAND: usize = 1200;
/// Quads before and after a band's own, which are read and then masked.
const MARGIN: usize = 4;

#[derive(Hash)]
pub struct Depthwise {
    input: Tensor,
    expansion: Option<Panels>,
    window: Window,
    /// Each has its part of the expansion, and then the header and taps of each of its vectors.
    panels: Vec<Panel>,
    /// Of the depthwise convolution's input and output.
    zeros: [u8; 2],
    /// For each quad of a padded row, the bytes that are no padding.
    masks: Vec<u32>,
    /// For each vector of a panel, a band's quads with no gaps between the rows.
    quads: Tensor,
    /// One vector's quads with their padding, column by column.
    padded: Tensor,
    output: Layout,
}

impl Depthwise {
    pub fn supports(window: Window) -> bool {
        matches!(window, Window { size: 3 | 5, stride: 1 | 2, .. })
    }

    fn bands(input: Tensor, window: Window) -> impl Iterator<Item = Range<usize>> {
        let output = window.output(input, 0);
        output.bands(output.width * (BAND / input.width / window.stride).max(window.size))
    }

    fn widest(lanes: usize) -> usize {
        if lanes == 8 { 2 } else { 3 }
    }

    /// The sizes of `quads` and `padded`.
    pub fn buffers(input: Tensor, window: Window, lanes: usize) -> [Tensor; 2] {
        let outputs = Self::bands(input, window).next().map_or(0, |it| it.len());
        let rows = (outputs - 1) * window.stride + window.size;
        let quads = (rows * input.width).div_ceil(4) + 2 * MARGIN;
        let columns = window.padded(input).width.div_ceil(4);
        [(Self::widest(lanes), quads), (columns, rows)].map(|(height, width)| Tensor {
            at: 0,
            height,
            width,
            words: lanes,
        })
    }

    pub fn new(
        (packed, lanes): (&mut Vec<f32>, usize),
        (expansion, filter): (Option<&Filter>, &Filter),
        [input, quads, padded]: [Tensor; 3],
        output: Layout,
    ) -> Self {
        let (window, size) = (filter.window, filter.window.size);
        let panels =
            Vec::from_iter(Panels::cut(filter, lanes, Self::widest(lanes)).map(|vectors| {
                let (start, channels) = (packed.len(), lanes * vectors.start..lanes * vectors.end);
                expansion.into_iter().for_each(|it| Panels::pack(it, packed, channels.clone()));
                for vector in channels.step_by(lanes).map(|it| it..it + lanes) {
                    filter.pack_header(packed, vector.clone());
                    for (left, y) in
                        (0..size).step_by(4).flat_map(|x| (0..size).map(move |y| (x, y)))
                    {
                        let tap =
                            |of, x| if x < size { filter.weight(of, 0, y * size + x) } else { 0 };
                        let quad = |of| f32::from_le_bytes([0, 1, 2, 3].map(|x| tap(of, left + x)));
                        packed.extend(vector.clone().map(quad));
                    }
                }
                Panel { vectors, weights: start..packed.len() }
            }));
        let inside = window.pads[1]..window.pads[1] + input.width;
        let mask = |quad| [0, 1, 2, 3].map(|x| 0xff * u8::from(inside.contains(&(4 * quad + x))));
        Self {
            input,
            expansion: expansion.map(|it| Panels::new(it, Layout::by_pixel(input, lanes), lanes)),
            window,
            panels,
            zeros: [filter.input_zero, filter.output_zero],
            masks: (0..padded.height).map(mask).map(u32::from_le_bytes).collect(),
            quads,
            padded,
            output,
        }
    }

    pub unsafe fn run<V: Vector>(&self, run: &mut Run) -> Option<()> {
        for band in Self::bands(self.input, self.window) {
            run.begin_band(band.end == self.output.tensor.height)?;
            for panel in &self.panels {
                unsafe { self.piece::<V>(band.clone(), panel, run) }
            }
        }
        Some(())
    }

    unsafe fn piece<V: Vector>(&self, band: Range<usize>, panel: &Panel, run: &mut Run) {
        let Self { input, window, output, .. } = *self;
        let Window { size, stride, .. } = window;
        let reach = |y| window.reach(0, y, input.height);
        let rows = reach(band.start).start..reach(band.end - 1).end;
        let (mut weights, vectors) = (run.weights.read(panel.weights.clone()), panel.vectors.len());
        let (pixels, padded) = (rows.len() * input.width, run.at(self.padded));
        unsafe {
            let from = run.at(input).add(input.place(rows.start, 0));
            let quads = run.at(self.quads).add(MARGIN * V::LANES);
            if let Some(matrix) = &self.expansion {
                let tall = if V::LANES == 8 { 4 } else { 8 };
                let steps = pixels.div_ceil(tall) * matrix.rows();
                let ahead = Prefetcher::after(weights, panel.weights.len(), steps);
                specialise!(N = vectors, [1 2 3], {
                    self.expand::<V, N>(matrix, (from, pixels), (weights, ahead), quads)
                });
                weights = weights.add((2 + matrix.rows()) * vectors * V::LANES);
            }
            for (number, vector) in panel.vectors.clone().enumerate() {
                let quads = quads.add(self.quads.place(number, 0));
                if self.expansion.is_none() {
                    self.gather::<V>(from.add(vector * V::LANES / 4), pixels, quads);
                }
                self.pad::<V>(quads, band.clone(), rows.clone(), padded);
                let to = output.place(band.start, 0) + vector * output.per_vector;
                let to = run.at(output.tensor).add(to);
                specialise!(SIZE = size, [3 5], specialise!(STRIDE = stride, [1 2], {
                    self.filter::<V, SIZE, STRIDE>(padded, weights, band.len(), to)
                }));
                weights = weights.add((2 + size * size.div_ceil(4)) * V::LANES);
            }
        }
    }

    unsafe fn expand<V: Vector, const N: usize>(
        &self,
        matrix: &Panels,
        (from, pixels): (*const f32, usize),
        (weights, mut ahead): (*const f32, Prefetcher),
        to: *mut f32,
    ) {
        let (step, plane, zero) = (self.input.step(), self.quads.place(1, 0), self.zeros[0]);
        macro_rules! tile {
            ($first:expr, $tall:literal, $place:expr) => {{
                let mut inputs = [from; $tall];
                for (m, input) in inputs.iter_mut().enumerate() {
                    *input = from.add($place($first + m) * step);
                }
                let sums = matrix.multiply::<V, $tall, N>(inputs, weights, &mut ahead);
                let ratios = load::<V, N>(weights.add(N * V::LANES));
                for n in 0..N {
                    for quad in 0..$tall / 4 {
                        let mut four = [V::splat_bits(zero.into()); 4];
                        for (m, it) in four.iter_mut().enumerate() {
                            *it = requantise(sums[4 * quad + m][n], ratios[n], *it);
                        }
                        let place = n * plane + ($first / 4 + quad) * V::LANES;
                        V::interleave_bytes(four).store(to.add(place));
                    }
                }
                $first += $tall;
            }};
        }
        unsafe {
            V::enter(
                #[inline(always)]
                move || {
                    let mut done = 0;
                    while V::LANES > 8 && done + 8 <= pixels {
                        tile!(done, 8, |it| it);
                    }
                    while done < pixels {
                        tile!(done, 4, |it: usize| it.min(pixels - 1));
                    }
                },
            )
        }
    }

    /// Makes quads of one vector of the input's own channels.
    unsafe fn gather<V: Vector>(&self, from: *const f32, pixels: usize, to: *mut f32) {
        let step = self.input.step();
        unsafe {
            V::enter(
                #[inline(always)]
                move || {
                    for quad in 0..pixels.div_ceil(4) {
                        let mut four = [V::splat(0.0); 4];
                        for (m, it) in four.iter_mut().enumerate() {
                            let pixel = (4 * quad + m).min(pixels - 1);
                            *it = V::load_bytes(from.add(pixel * step).cast());
                        }
                        V::interleave_bytes(four).store(to.add(quad * V::LANES));
                    }
                },
            )
        }
    }

    /// Shifts each of the input's `rows`, so that its padding begins a quad.
    unsafe fn pad<V: Vector>(
        &self,
        quads: *const f32,
        band: Range<usize>,
        rows: Range<usize>,
        to: *mut f32,
    ) {
        let Window { size, stride, pads: [top, left, ..] } = self.window;
        let (width, column, masks) = (self.input.width, self.padded.place(1, 0), &self.masks[..]);
        let blank = u32::from_le_bytes([self.zeros[0]; 4]);
        unsafe {
            V::enter(
                #[inline(always)]
                move || {
                    let blank = V::splat_bits(blank);
                    for row in 0..(band.len() - 1) * stride + size {
                        let to = to.add(row * V::LANES);
                        let y = (band.start * stride + row).wrapping_sub(top + rows.start);
                        if y >= rows.len() {
                            for quad in 0..masks.len() {
                                blank.store(to.add(quad * column));
                            }
                            continue;
                        }
                        let first = (y * width) as isize - left as isize;
                        let from = quads.offset((first >> 2) * V::LANES as isize);
                        let bits = 8 * (first & 3) as u32;
                        let (down, up) = (V::splat_bits(bits), V::splat_bits(32 - bits));
                        let mut low = V::load(from);
                        for (quad, &mask) in masks.iter().enumerate() {
                            let high = V::load(from.add((quad + 1) * V::LANES));
                            let mut bytes = low.shift_right(down).or(high.shift_left(up));
                            if mask != u32::MAX {
                                let padding = blank.and(V::splat_bits(!mask));
                                bytes = bytes.and(V::splat_bits(mask)).or(padding);
                            }
                            bytes.store(to.add(quad * column));
                            low = high;
                        }
                    }
                },
            )
        }
    }

    unsafe fn filter<V: Vector, const SIZE: usize, const STRIDE: usize>(
        &self,
        padded: *const f32,
        weights: *const f32,
        height: usize,
        to: *mut f32,
    ) {
        unsafe {
            let taps = &V::enter(
                #[inline(always)]
                || shifted_taps::<V, SIZE>(weights.add(2 * V::LANES)),
            );
            for rows in evenly(height, if V::LANES == 8 { 5 } else { 9 }) {
                let from = padded.add(rows.start * STRIDE * V::LANES);
                let to = to.add(self.output.place(rows.start, 0));
                specialise!(ROWS = rows.len(), [1 2 3 4 5 6 7 8 9], {
                    self.filter_rows::<V, SIZE, STRIDE, ROWS>(from, weights, taps, to)
                })
            }
        }
    }

    /// One column at a time, with its sums in registers.
    unsafe fn filter_rows<V: Vector, const SIZE: usize, const STRIDE: usize, const ROWS: usize>(
        &self,
        from: *const f32,
        header: *const f32,
        taps: &Taps<V, SIZE>,
        to: *mut f32,
    ) {
        let (output, column, zero) = (self.output, self.padded.place(1, 0), self.zeros[1]);
        unsafe {
            V::enter(
                #[inline(always)]
                move || {
                    let ([bias, ratio], zero) = (load::<V, 2>(header), V::splat_bits(zero.into()));
                    for x in 0..output.tensor.width {
                        let (quad, byte) = (x * STRIDE / 4, x * STRIDE % 4);
                        let (mut sums, from) = ([bias; ROWS], from.add(quad * column));
                        add_taps::<V, SIZE, STRIDE, ROWS>(&mut sums, from, &taps[byte][0]);
                        if byte + SIZE > 4 {
                            let from = from.add(column);
                            add_taps::<V, SIZE, STRIDE, ROWS>(&mut sums, from, &taps[byte][1]);
                        }
                        for (y, &sum) in sums.iter().enumerate() {
                            let to = to.add(output.place(y, x));
                            requantise(sum, ratio, zero).store_bytes(to.cast());
                        }
                    }
                },
            )
        }
    }
}

/// By the byte of a quad at which the window begins, the first or second quad, and the window's row.
type Taps<V, const SIZE: usize> = [[[V; SIZE]; 2]; 4];

#[inline(always)]
unsafe fn shifted_taps<V: Vector, const SIZE: usize>(weights: *const f32) -> Taps<V, SIZE> {
    unsafe {
        let (low, none) = (load::<V, SIZE>(weights), [V::splat(0.0); SIZE]);
        let high = if SIZE > 4 { load(weights.add(SIZE * V::LANES)) } else { none };
        let mut taps = [[none; 2]; 4];
        for (bits, [first, second]) in [0, 8, 16, 24].into_iter().zip(&mut taps) {
            let (up, down) = (V::splat_bits(bits), V::splat_bits(32 - bits));
            for y in 0..SIZE {
                first[y] = low[y].shift_left(up);
                second[y] = high[y].shift_left(up).or(low[y].shift_right(down));
            }
        }
        taps
    }
}

#[inline(always)]
unsafe fn add_taps<V: Vector, const SIZE: usize, const STRIDE: usize, const ROWS: usize>(
    sums: &mut [V; ROWS],
    column: *const f32,
    taps: &[V; SIZE],
) {
    for (row, &tap) in taps.iter().enumerate() {
        for (y, sum) in sums.iter_mut().enumerate() {
            unsafe {
                let quads = V::load(column.add((y * STRIDE + row) * V::LANES));
                *sum = sum.add_byte_products(quads, tap);
            }
        }
    }
}
