//! The product of pixels and a matrix of weights, which is nearly all of a network's work.
//!
//! Each sum takes its terms in the order of the matrix's rows. A term whose pixel is zero adds
//! nothing, so leaving it out gives the same bits. After a ReLU that is most of them.

use std::ops::Range;

use crate::simd::{Vector, specialise};
use crate::weights::Reader;

/// The dense kernel's width, in vectors.
pub const TILE: usize = 2;
/// The sparse kernel keeps one pixel's sums in up to this many registers.
const WIDEST: usize = 15;
/// It numbers the rows with bytes.
const DEEPEST: usize = 256;

/// How products are added up, and what becomes of the sums.
pub trait Arithmetic: Copy {
    /// Rows that follow a panel's weights, such as the bias.
    const FOOTER: usize;

    unsafe fn add_product<V: Vector>(sum: V, pixel: V, weights: V) -> V;

    /// Stores the sums for one vector of channels, from `channel` on. `footer` reads its rows.
    unsafe fn finish<V: Vector>(self, sum: V, pixel: usize, channel: usize, footer: Rows);
}

/// Some rows of one panel, from one of its columns on.
#[derive(Clone, Copy)]
pub struct Rows(*const f32, usize);

impl Rows {
    #[inline(always)]
    fn from(self, row: usize, column: usize) -> Self {
        Self(self.0.wrapping_add(row * self.1 + column), self.1)
    }

    #[inline(always)]
    pub unsafe fn load<V: Vector>(self, row: usize) -> V {
        unsafe { V::load(self.from(row, 0).0) }
    }
}

/// It is stored in panels of some columns each, row by row.
#[derive(Hash)]
pub struct Matrix {
    at: usize,
    /// For each row, where a pixel has the word that it multiplies.
    offsets: Vec<u32>,
    columns: usize,
    panel: usize,
    may_skip_zeros: bool,
}

/// Where each pixel of a product is read, from `input` on, and where it is written.
#[derive(Clone, Copy)]
pub struct Pixels<'a> {
    pub input: *const f32,
    pub places: &'a [(u32, u32)],
}

/// For each pixel, the rows at which it is not zero.
#[derive(Default)]
pub struct Nonzeros {
    rows: Vec<u8>,
    ends: Vec<usize>,
}

impl Matrix {
    /// Appends it to `packed`. `word` is given each row, the footer's too, and column.
    pub fn pack<A: Arithmetic>(
        packed: &mut Vec<f32>,
        lanes: usize,
        (offsets, columns): (Vec<u32>, Range<usize>),
        has_zeros: bool,
        word: impl Fn(usize, usize) -> f32,
    ) -> Self {
        let is_vector = |it: &[u32]| it.iter().copied().eq(it[0]..it[0] + lanes as u32);
        let vectors = columns.len() / lanes;
        let may_skip_zeros = has_zeros
            && vectors >= 4
            && offsets.len() <= DEEPEST
            && offsets.chunks(lanes).all(is_vector);
        let panel =
            lanes * if may_skip_zeros { vectors.div_ceil(vectors.div_ceil(WIDEST)) } else { TILE };
        let at = packed.len();
        for first in columns.clone().step_by(panel) {
            for row in 0..offsets.len() + A::FOOTER {
                packed.extend((first..columns.end.min(first + panel)).map(|it| word(row, it)));
            }
        }
        Self { at, offsets, columns: columns.len(), panel, may_skip_zeros }
    }

    /// Where it is among the weights.
    pub fn words<A: Arithmetic>(&self) -> Range<usize> {
        self.at..self.at + self.columns * (self.offsets.len() + A::FOOTER)
    }

    /// # Safety
    /// Each pixel must have every word of `offsets`, and room for every column.
    pub unsafe fn multiply<V: Vector, A: Arithmetic>(
        &self,
        pixels: Pixels,
        arithmetic: A,
        weights: &mut Reader,
        nonzeros: &mut Nonzeros,
    ) {
        let is_sparse = self.may_skip_zeros && {
            unsafe { nonzeros.find::<V>(pixels, &self.offsets) };
            self.gains_by_skipping::<V>(nonzeros)
        };
        let rows = self.offsets.len() + A::FOOTER;
        for first in (0..self.columns).step_by(self.panel) {
            let width = self.panel.min(self.columns - first);
            let words = self.at + first * rows..self.at + (first + width) * rows;
            let rows = Rows(weights.read(words), width);
            let panel = Panel { pixels, offsets: &self.offsets, rows, first, arithmetic };
            if is_sparse {
                specialise!(N = width / V::LANES, [1 2 3 4 5 6 7 8 9 10 11 12 13 14 15], unsafe {
                    panel.sparse::<V, N>(nonzeros, weights)
                });
                continue;
            }
            for column in (0..width).step_by(TILE * V::LANES) {
                let tile = Panel { rows: rows.from(0, column), first: first + column, ..panel };
                specialise!(N = TILE.min((width - column) / V::LANES), [1 2], unsafe {
                    match (V::LANES, tile_pixels::<V>(pixels.places.len())) {
                        (8, 5) => tile.dense::<V, 5, N>(weights),
                        (8, _) => tile.dense::<V, 6, N>(weights),
                        (_, 7) => tile.dense::<V, 7, N>(weights),
                        _ => tile.dense::<V, 9, N>(weights),
                    }
                })
            }
        }
    }

    /// Compares the kernels' times, in products of one vector.
    fn gains_by_skipping<V: Vector>(&self, nonzeros: &Nonzeros) -> bool {
        const LATENCY: usize = 7;
        const MISPREDICTION: usize = 40;
        let (vectors, pixels) = (self.panel / V::LANES, nonzeros.ends.len());
        let terms = nonzeros.ends.last().copied().unwrap_or_default();
        terms * LATENCY.max((vectors + 1) * 7 / 4) + pixels * MISPREDICTION
            < pixels.next_multiple_of(tile_pixels::<V>(pixels)) * self.offsets.len() * vectors
    }
}

/// As many as there are registers for, unless the last tile would waste much.
fn tile_pixels<V: Vector>(pixels: usize) -> usize {
    let (most, fewer) = if V::LANES == 8 { (6, 5) } else { (9, 7) };
    if 20 * pixels.next_multiple_of(fewer) < 19 * pixels.next_multiple_of(most) {
        fewer
    } else {
        most
    }
}

#[derive(Clone, Copy)]
struct Panel<'a, A> {
    pixels: Pixels<'a>,
    offsets: &'a [u32],
    rows: Rows,
    /// The number of its first column.
    first: usize,
    arithmetic: A,
}

impl<A: Arithmetic> Panel<'_, A> {
    /// Tiles of `M` pixels by `N` vectors.
    unsafe fn dense<V: Vector, const M: usize, const N: usize>(self, reader: &mut Reader) {
        let tiles = self.pixels.places.chunks(M);
        let lines = self.lines::<V>(N).div_ceil(tiles.len().max(1));
        unsafe {
            V::enter(
                #[inline(always)]
                move || {
                    for tile in tiles {
                        reader.prefetch(lines);
                        let mut inputs = [self.pixels.input; M];
                        for (m, input) in inputs.iter_mut().enumerate() {
                            *input = input.add(tile[m.min(tile.len() - 1)].0 as usize);
                        }
                        let mut sums = [[V::splat(0.0); N]; M];
                        for (row, &offset) in self.offsets.iter().enumerate() {
                            for (sums, input) in sums.iter_mut().zip(&inputs) {
                                self.add_row(sums, row, *input.add(offset as usize));
                            }
                        }
                        for (m, sums) in sums.iter().enumerate() {
                            if let Some(&(_, to)) = tile.get(m) {
                                self.finish(sums, to);
                            }
                        }
                    }
                },
            )
        }
    }

    /// One pixel at a time, by all of the panel's `N` vectors.
    unsafe fn sparse<V: Vector, const N: usize>(self, nonzeros: &Nonzeros, reader: &mut Reader) {
        let lines = self.lines::<V>(N).div_ceil(nonzeros.ends.len().max(32));
        unsafe {
            V::enter(
                #[inline(always)]
                move || {
                    let (panel, mut start) =
                        (Self { rows: Rows(self.rows.0, N * V::LANES), ..self }, 0);
                    for (&(from, to), &end) in self.pixels.places.iter().zip(&nonzeros.ends) {
                        reader.prefetch(lines);
                        let input = self.pixels.input.add(from as usize);
                        let mut sums = [V::splat(0.0); N];
                        for &row in &nonzeros.rows[start..end] {
                            let offset = *self.offsets.get_unchecked(usize::from(row));
                            panel.add_row(&mut sums, row.into(), *input.add(offset as usize));
                        }
                        panel.finish(&sums, to);
                        start = end;
                    }
                },
            )
        }
    }

    /// How many lines of the cache to fetch meanwhile: a few more than so many vectors take.
    fn lines<V: Vector>(&self, vectors: usize) -> usize {
        self.offsets.len() * vectors * V::LANES / 12
    }

    #[inline(always)]
    unsafe fn add_row<V: Vector, const N: usize>(&self, sums: &mut [V; N], row: usize, word: f32) {
        for (n, sum) in sums.iter_mut().enumerate() {
            let weights = self.rows.from(0, n * V::LANES);
            *sum = unsafe { A::add_product(*sum, V::splat(word), weights.load(row)) };
        }
    }

    #[inline(always)]
    unsafe fn finish<V: Vector, const N: usize>(&self, sums: &[V; N], pixel: u32) {
        for (n, &sum) in sums.iter().enumerate() {
            let footer = self.rows.from(self.offsets.len(), n * V::LANES);
            unsafe {
                self.arithmetic.finish(sum, pixel as usize, self.first + n * V::LANES, footer)
            }
        }
    }
}

impl Nonzeros {
    unsafe fn find<V: Vector>(&mut self, pixels: Pixels, offsets: &[u32]) {
        const EACH_BYTE: u64 = u64::MAX / 0xff;
        /// For each byte, the places of its set bits.
        static PLACES: [u64; 256] = {
            let (mut places, mut bits) = ([0; 256], 1_usize);
            while bits < 256 {
                places[bits] = places[bits & (bits - 1)] << 8 | bits.trailing_zeros() as u64;
                bits += 1;
            }
            places
        };
        self.rows.resize(self.rows.len().max(pixels.places.len() * offsets.len()), 0);
        self.ends.resize(pixels.places.len(), 0);
        let (rows, ends) = (self.rows.as_mut_ptr(), &mut self.ends[..]);
        unsafe {
            V::enter(
                #[inline(always)]
                move || {
                    let mut count = 0;
                    for (&(from, _), end) in pixels.places.iter().zip(ends) {
                        let (input, mut first) = (pixels.input.add(from as usize), 0);
                        for vector in offsets.chunks_exact(V::LANES) {
                            let bits = V::load(input.add(vector[0] as usize)).nonzero();
                            for &bits in &bits.to_le_bytes()[..V::LANES / 8] {
                                let found = PLACES[usize::from(bits)] | first;
                                rows.add(count).cast::<u64>().write_unaligned(found);
                                count += bits.count_ones() as usize;
                                first = first.wrapping_add(8 * EACH_BYTE);
                            }
                        }
                        *end = count;
                    }
                },
            )
        }
    }
}
