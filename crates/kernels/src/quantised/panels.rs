//! The weights of a convolution in int8, and their product with a tile of pixels.

use std::ops::Range;

use super::{Filter, Layout};
use crate::amx::SIDE;
use crate::saturating::{self, Counts};
use crate::simd::{InstructionSet, Vector, load, prefetch};

/// Tiles win if so many of each one's rows are of use.
const FEWEST_USED: usize = 7;

/// A panel has a few vectors of outputs: their biases, their ratios, and a row for each of `offsets`.
///
/// Where products saturate, the rows are sorted by how they can be multiplied, and their numbers follow.
#[derive(Hash)]
pub struct Panels {
    /// For each row, where a pixel has the four bytes that it multiplies.
    offsets: Vec<u32>,
    /// Whether they come in runs of [`SIDE`] neighbours, as tiles need.
    pub is_tiled: bool,
}

#[derive(Hash)]
pub struct Panel {
    pub vectors: Range<usize>,
    pub weights: Range<usize>,
    /// Where its group's channels begin in a pixel.
    pub first_word: usize,
    /// Whether it was [folded](Packer::fold).
    pub is_folded: bool,
    sorted: Counts,
}

/// One word of input channels at one tap. Weights beyond a byte's range are spread over several parts.
#[derive(Clone, Copy)]
struct Row {
    tap: usize,
    word: usize,
    part: usize,
}

/// Packs one panel after another.
pub struct Packer<'a> {
    filter: &'a Filter,
    set: InstructionSet,
    words: usize,
    rows: Vec<Row>,
    input: Layout,
    is_tiled: bool,
}

fn part_of(weight: i16, part: usize) -> i8 {
    let within = |parts: i16| weight.max(-128 * parts).min(127 * parts);
    (within(part as i16 + 1) - within(part as i16)) as i8
}

impl<'a> Packer<'a> {
    /// `panels` are in vectors. A filter with groups must be narrow.
    pub fn new(
        (filter, input): (&'a Filter, Layout),
        set: InstructionSet,
        panels: impl Iterator<Item = Range<usize>>,
    ) -> Self {
        let taps = filter.window.size.pow(2);
        let words = panels.map(|it| Self::reach(filter, set, &it).len()).max().unwrap_or(0);
        let mut parts = vec![1; taps * words];
        if !filter.is_narrow() {
            for (at, &weight) in
                filter.weights.iter().enumerate().filter(|it| part_of(*it.1, 1) != 0)
            {
                let parts = &mut parts[at % taps * words + at / taps % filter.inputs / 4];
                *parts = (*parts).max(2 + usize::from(part_of(weight, 2) != 0));
            }
        }
        let rows = parts.into_iter().enumerate().flat_map(|(at, parts)| {
            (0..parts).map(move |part| Row { tap: at / words, word: at % words, part })
        });
        Self { filter, set, words, rows: rows.collect(), input, is_tiled: false }
    }

    /// Fills each run of neighbouring words up with rows of zeros, unless they would be most of it.
    pub fn tile(&mut self) {
        let (size, mut rows) = (self.filter.window.size, Vec::<Row>::new());
        let follows =
            |a: &Row, b: &Row| a.tap / size == b.tap / size && self.offset(a) + 1 == self.offset(b);
        for run in self.rows.chunk_by(follows) {
            rows.extend(run);
            rows.resize(rows.len().next_multiple_of(SIDE), Row { part: 1, ..run[0] });
        }
        if self.filter.is_narrow() && rows.len() / SIDE * FEWEST_USED <= self.rows.len() {
            (self.rows, self.is_tiled) = (rows, true);
        }
    }

    fn offset(&self, &Row { tap, word, .. }: &Row) -> u32 {
        let (size, words) = (self.filter.window.size, self.set.lanes() / 4);
        let place = self.input.place(tap / size, tap % size);
        (place + word / words * self.input.per_vector + word % words) as u32
    }

    /// The words of a pixel that these vectors of outputs read.
    fn reach(filter: &Filter, set: InstructionSet, vectors: &Range<usize>) -> Range<usize> {
        let last = filter.outputs().min(vectors.end * set.lanes()) - 1;
        let end = filter.first_input(last) + filter.inputs;
        filter.first_input(vectors.start * set.lanes()) / 4..end.div_ceil(4)
    }

    /// For tiles of so many pixels at most.
    pub fn pack(&self, packed: &mut Vec<f32>, vectors: Range<usize>, pixels: usize) -> Panel {
        let Self { filter, set, words, .. } = *self;
        let (start, taps) = (packed.len(), filter.window.size.pow(2));
        let outputs = vectors.start * set.lanes()..vectors.end * set.lanes();
        let first_word = Self::reach(filter, set, &vectors).end.saturating_sub(words);
        filter.pack_header(packed, outputs.clone());
        let (at, width) = (packed.len(), outputs.len());
        packed.resize(at + self.rows.len() * width, 0.0);
        // One output's weights, by part, tap and word.
        let parts = self.rows.iter().map(|it| it.part + 1).max().unwrap_or(1);
        let mut own = vec![[0; 4]; parts * taps * words];
        for (column, output) in outputs.enumerate().filter(|it| it.1 < filter.outputs()) {
            let (weights, first) = (filter.weights_of(output), filter.first_input(output));
            for (row, bytes) in own.as_flattened_mut().chunks_mut(4 * words).enumerate() {
                bytes.fill(0);
                let (bytes, part) = (bytes[first - 4 * first_word..].iter_mut(), row / taps);
                let pack = |(to, &weight): (&mut u8, &i16)| *to = part_of(weight, part) as u8;
                match taps {
                    1 => bytes.zip(weights).for_each(pack),
                    _ => bytes.zip(weights[row % taps..].iter().step_by(taps)).for_each(pack),
                }
            }
            for (row, to) in self.rows.iter().zip(packed[at..].chunks_exact_mut(width)) {
                to[column] =
                    f32::from_le_bytes(own[(row.part * taps + row.tap) * words + row.word]);
            }
        }
        let sorted =
            if set.saturates() { sort(packed, (at, width), pixels) } else { Counts::default() };
        Panel { vectors, weights: start..packed.len(), first_word, is_folded: false, sorted }
    }

    /// Whether the last vector of outputs is half empty, and the last two can be [folded](Self::fold).
    pub fn can_fold(&self) -> bool {
        let (outputs, lanes) = (self.filter.outputs(), self.set.lanes());
        let (pairs, odd) = self.rows.as_chunks::<2>();
        self.set == InstructionSet::Avx512
            && (self.filter.groups == 1 && outputs > lanes)
            && (1..=lanes / 2).contains(&(outputs % lanes))
            && odd.is_empty()
            && pairs.iter().all(|[a, b]| self.offset(a) + 1 == self.offset(b))
    }

    /// Packs the last two vectors of outputs. Each two rows become three vectors in place of four, in which
    /// an output has two neighbouring words (journal 6302).
    pub fn fold(&self, packed: &mut Vec<f32>, vectors: Range<usize>) -> Panel {
        let (panel, width) = (self.pack(packed, vectors, 0), 2 * self.set.lanes());
        for rows in packed.split_off(panel.weights.start + 2 * width).chunks(2 * width) {
            packed.extend((0..width / 4 * 3).flat_map(|it| [rows[it], rows[width + it]]));
        }
        Panel { weights: panel.weights.start..packed.len(), is_folded: true, ..panel }
    }

    pub fn finish(self) -> Panels {
        Panels {
            offsets: self.rows.iter().map(|it| self.offset(it)).collect(),
            is_tiled: self.is_tiled,
        }
    }
}

/// Sorts the rows from `at` on, and appends their numbers.
fn sort(packed: &mut Vec<f32>, (at, width): (usize, usize), pixels: usize) -> Counts {
    let rows = packed.split_off(at);
    let (order, counts) = saturating::sort(&rows, width, saturating::largest_group(pixels));
    order.iter().for_each(|row| packed.extend(&rows[row * width..][..width]));
    packed.extend(order.iter().map(|&it| f32::from_bits(it as u32)));
    packed.resize(packed.len().next_multiple_of(8), 0.0);
    counts
}

impl Panels {
    pub fn rows(&self) -> usize {
        self.offsets.len()
    }

    /// Where each run of rows begins, if it is tiled.
    #[inline(always)]
    pub fn runs(&self) -> impl Iterator<Item = usize> + Clone {
        self.offsets.chunks_exact(SIDE).map(|it| it[0] as usize)
    }

    /// For a panel whose weights are at `start`. If its rows are sorted, `room` gets their offsets.
    #[inline(always)]
    pub unsafe fn factors<'a, V: Vector>(
        &'a self,
        (panel, start): (&Panel, *const f32),
        room: &'a mut Vec<u32>,
    ) -> Factors<'a> {
        let mut offsets = &self.offsets;
        if V::SATURATES {
            let at = (2 + self.rows()) * panel.vectors.len() * V::LANES;
            let numbers = unsafe { std::slice::from_raw_parts(start.add(at).cast(), self.rows()) };
            // A damaged number must not lead outside the table, since it is checked only afterwards.
            let offset = |&number: &u32| offsets.get(number as usize).copied().unwrap_or(0);
            room.clear();
            room.extend(numbers.iter().map(offset));
            offsets = room;
        }
        Factors { start, offsets, sorted: panel.sorted }
    }
}

/// One panel, ready for use.
#[derive(Clone, Copy)]
pub struct Factors<'a> {
    pub start: *const f32,
    offsets: &'a [u32],
    sorted: Counts,
}

impl Factors<'_> {
    /// The sums of `M` pixels, if the panel has `N` vectors.
    #[inline(always)]
    pub unsafe fn multiply<V: Vector, const M: usize, const N: usize>(
        self,
        pixels: [*const f32; M],
        ahead: &mut Prefetcher,
    ) -> [[V; N]; M] {
        let Self { start, offsets, sorted } = self;
        unsafe {
            let (mut sums, mut row) = ([load::<V, N>(start); M], start.add(2 * N * V::LANES));
            if V::SATURATES {
                // A lone pixel uses a line of weights in each row. More leave time to fetch fewer.
                let fetch = |rows: usize| {
                    (0..rows).for_each(|it| {
                        if M == 1 || it % 2 == 0 { ahead.step() } else { ahead.skip() }
                    })
                };
                return saturating::multiply(sums, pixels, (row, offsets, sorted), fetch);
            }
            // Or the compiler copies every sum for the case of no rows.
            std::hint::assert_unchecked(!offsets.is_empty());
            for &offset in offsets {
                ahead.step();
                let weights = load::<V, N>(row);
                for m in 0..M {
                    let bytes = V::splat(*pixels[m].add(offset as usize));
                    for n in 0..N {
                        sums[m][n] = sums[m][n].add_byte_products(bytes, weights[n]);
                    }
                }
                row = row.add(N * V::LANES);
            }
            sums
        }
    }

    /// The same for a folded panel, whose `N` is two.
    #[inline(always)]
    pub unsafe fn multiply_folded<V: Vector, const M: usize, const N: usize>(
        self,
        pixels: [*const f32; M],
        ahead: &mut Prefetcher,
    ) -> [[V; N]; M] {
        let pairs = self.offsets.as_chunks::<2>().0;
        unsafe {
            let zero = V::splat(0.0);
            let (mut halves, mut row) = ([[zero; 3]; M], self.start.add(2 * N * V::LANES));
            std::hint::assert_unchecked(!pairs.is_empty());
            for &[offset, _] in pairs {
                ahead.steps(2);
                let weights = load::<V, 3>(row);
                for m in 0..M {
                    let bytes = V::splat_two(pixels[m].add(offset as usize));
                    for n in 0..3 {
                        halves[m][n] = halves[m][n].add_byte_products(bytes, weights[n]);
                    }
                }
                row = row.add(3 * V::LANES);
            }
            let mut sums = [load::<V, N>(self.start); M];
            for m in 0..M {
                let [a, b, c] = halves[m];
                sums[m][0] = sums[m][0].add_integers(a.add_neighbours(b));
                sums[m][N - 1] = sums[m][N - 1].add_integers(c.add_neighbours(zero));
            }
            sums
        }
    }
}

/// Fetches the next panel at an even pace while this one is used, since a burst would stall the core.
#[derive(Clone, Copy)]
pub struct Prefetcher {
    next: *const u8,
    pace: usize,
}

impl Prefetcher {
    pub fn after(panel: *const f32, words: usize, steps: usize) -> Self {
        Self { next: panel.wrapping_add(words).cast(), pace: (4 * words).div_ceil(steps).min(64) }
    }

    /// For one of few turns, which must each fetch several lines.
    #[inline(always)]
    pub fn steps(&mut self, count: usize) {
        (0..count).for_each(|_| self.step());
    }

    #[inline(always)]
    pub fn step(&mut self) {
        prefetch(self.next.cast());
        self.skip();
    }

    #[inline(always)]
    fn skip(&mut self) {
        self.next = self.next.wrapping_add(self.pace);
    }
}
