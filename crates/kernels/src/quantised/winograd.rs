//! A convolution of three by three in int8, by Winograd's F(4, 3) in integers (journal 3862).
//!
//! A tile of four by four outputs takes 36 products for each pair of channels, in place of 144. The
//! transforms have only whole factors, so their results fit 16 bits, and the outputs come out 576 times
//! as large, modulo 2^32. That loses no bit of an output below 2^25 in size.
//!
//! Transformed weights would take eight times the memory, so each piece transforms its own.

#![expect(clippy::needless_range_loop, reason = "they go down the columns of matrices")]

use std::ops::Range;

use super::panels::Prefetcher;
use super::{Ending, Filter};
use crate::run::{Pieces, Run};
use crate::simd::{InstructionSet, Vector, entered, load, specialise};
use crate::tensor::{Parts, Tensor, Window};

/// The vectors of outputs in a panel.
const N: usize = 2;
/// The transformed tiles of a band take so many words at most.
const BAND: usize = 120 << 10;
/// In a band. With fewer, transforming the weights would take too large a share.
const FEWEST_TILES: usize = 16;
const MOST_TILES: usize = 56;
/// Modulo 2^32. The rest of 576 is a shift by six bits.
const ONE_NINTH: u32 = 0x38e3_8e39;

#[derive(Hash)]
pub struct Winograd {
    /// It is padded to whole tiles.
    input: Tensor,
    /// Of input channels.
    pairs: usize,
    /// Each has its header, and then nine taps for each pair and vector.
    panels: Vec<Range<usize>>,
    /// Of tiles.
    bands: Parts,
    ending: Ending,
}

#[inline(always)]
unsafe fn twice<V: Vector>(halves: V) -> V {
    unsafe { halves.add_halves(halves) }
}

#[inline(always)]
unsafe fn transform_input<V: Vector>(d: [V; 6]) -> [V; 6] {
    unsafe {
        let (even, odd) =
            (d[4].sub_halves(twice(twice(d[2]))), d[3].sub_halves(twice(twice(d[1]))));
        let (outer, inner) = (d[4].sub_halves(d[2]), twice(d[3].sub_halves(d[1])));
        [
            twice(twice(d[0].sub_halves(d[2]))).add_halves(outer),
            even.add_halves(odd),
            even.sub_halves(odd),
            outer.add_halves(inner),
            outer.sub_halves(inner),
            d[5].sub_halves(d[3]).sub_halves(twice(inner)),
        ]
    }
}

/// The polynomial at 0, 1, -1, 2, -2 and infinity.
#[inline(always)]
unsafe fn transform_weights<V: Vector>([a, b, c]: [V; 3]) -> [V; 6] {
    unsafe {
        let (even, doubled) = (a.add_halves(c), a.add_halves(twice(twice(c))));
        let (plus, minus) = (doubled.add_halves(twice(b)), doubled.sub_halves(twice(b)));
        [a, even.add_halves(b), even.sub_halves(b), plus, minus, c]
    }
}

/// The outputs are 24 times too large.
#[inline(always)]
unsafe fn transform_output<V: Vector>(m: [V; 6]) -> [V; 4] {
    unsafe {
        let (one, two, six) = (V::splat_bits(1), V::splat_bits(2), V::splat_bits(6));
        let (near, far) = (m[1].add_integers(m[2]), m[3].add_integers(m[4]));
        let (near_odd, far_odd) = (m[1].sub_integers(m[2]), m[3].sub_integers(m[4]));
        [
            m[0].mul_integers(six).sub_integers(near.shift_left(two)).add_integers(far),
            far_odd.sub_integers(near_odd.shift_left(one)).shift_left(one),
            far.sub_integers(near).shift_left(two),
            (far_odd.shift_left(one).sub_integers(near_odd).add_integers(m[5].mul_integers(six)))
                .shift_left(two),
        ]
    }
}

fn tiles(output: Tensor) -> (usize, usize) {
    (output.height.div_ceil(4), output.width.div_ceil(4))
}

impl Winograd {
    pub fn supports(filter: &Filter, lanes: usize) -> bool {
        let is_small = |output| {
            let (least, most) = filter.reach(output);
            most.max(-least) < 1 << 25
        };
        matches!(filter.window, Window { size: 3, stride: 1, .. })
            && (filter.groups == 1 && filter.inputs.is_multiple_of(2 * lanes))
            && filter.outputs().is_multiple_of(N * lanes)
            && (filter.is_narrow() && (0..filter.outputs()).all(is_small))
    }

    /// Whether it takes fewer instructions than a plain convolution, for a pair of channels and a vector.
    pub fn pays(filter: &Filter, set: InstructionSet, output: Tensor) -> bool {
        let (down, across) = tiles(output);
        // Plain AVX2 takes two instructions for a product of halves, and about three for one of bytes.
        let (halves, bytes) = if set.saturates() { (2, 3) } else { (1, 1) };
        let of_tile = 36 * halves + 520 / filter.inputs + 280 / filter.outputs();
        set != InstructionSet::Amx
            && down * across * of_tile + 130 < output.pixels() * 9 * bytes / 2
    }

    /// The filter's own padding, and what fills the last tiles up.
    pub fn padding(filter: &Filter, output: Tensor) -> Window {
        let ([top, left, bottom, right], (down, across)) = (filter.window.pads, tiles(output));
        let pads =
            [top, left, bottom + 4 * down - output.height, right + 4 * across - output.width];
        Window { pads, ..filter.window }
    }

    pub fn new(
        (packed, lanes): (&mut Vec<f32>, usize),
        filter: &Filter,
        input: Tensor,
        ending: Ending,
    ) -> Self {
        let (pairs, (down, across)) = (filter.inputs / 2, tiles(ending.output));
        let panels = Vec::from_iter((0..filter.outputs()).step_by(N * lanes).map(|first| {
            let (start, mut bytes) = (packed.len(), vec![0_i8; 18 * pairs * N * lanes]);
            filter.pack_header(packed, first..first + N * lanes);
            for column in 0..N * lanes {
                for (input, taps) in filter.weights_of(first + column).chunks(9).enumerate() {
                    let vector = input / 2 * N + column / lanes;
                    let to = &mut bytes[2 * (9 * vector * lanes + column % lanes) + input % 2..];
                    to.iter_mut().step_by(2 * lanes).zip(taps).for_each(|(to, &it)| *to = it as i8);
                }
            }
            packed.extend(bytemuck::pod_collect_to_vec::<_, f32>(&bytes));
            start..packed.len()
        }));
        let bands =
            Parts::new(down * across, (BAND / (36 * pairs)).clamp(FEWEST_TILES, MOST_TILES));
        Self { input, pairs, panels, bands, ending }
    }

    /// From one of the 36 points to the next, in the tiles and in the weights. An odd line more spreads them
    /// over the cache's sets.
    fn pitches(&self, lanes: usize) -> (usize, usize) {
        (self.bands.get(0).len() * self.pairs + 16, self.pairs * N * lanes + 16)
    }

    /// The transformed tiles, six points of transformed weights, and the tiles' sums.
    pub fn scratch(&self, lanes: usize) -> usize {
        let (tiles, weights) = self.pitches(lanes);
        36 * tiles + 6 * weights + 36 * self.bands.get(0).len() * N * lanes
    }

    /// By point, vector of pairs and tile.
    unsafe fn transform_tiles<V: Vector>(
        &self,
        band: Range<usize>,
        (from, to): (*const f32, *mut f32),
    ) {
        let (input, across, pitch) =
            (self.input, tiles(self.ending.output).1, self.pitches(V::LANES).0);
        unsafe {
            entered!(V, {
                for (number, tile) in band.clone().enumerate() {
                    let from = from.add(input.place(tile / across * 4, tile % across * 4));
                    for vector in 0..self.pairs / V::LANES {
                        let (from, mut rows) =
                            (from.add(vector * V::LANES / 2), [[V::splat(0.0); 6]; 6]);
                        for (y, row) in rows.iter_mut().enumerate() {
                            for (x, it) in row.iter_mut().enumerate() {
                                *it = V::load_halves(from.add(input.place(y, x)).cast());
                            }
                            *row = transform_input(*row);
                        }
                        let to = to.add((vector * band.len() + number) * V::LANES);
                        for x in 0..6 {
                            let column = [
                                rows[0][x], rows[1][x], rows[2][x], rows[3][x], rows[4][x],
                                rows[5][x],
                            ];
                            for (y, point) in transform_input(column).iter().enumerate() {
                                point.store(to.add((6 * y + x) * pitch));
                            }
                        }
                    }
                }
            })
        }
    }

    /// The six points of one row.
    unsafe fn transform_panel<V: Vector, const Y: usize>(&self, taps: *const i8, to: *mut f32) {
        let pitch = self.pitches(V::LANES).1;
        unsafe {
            entered!(V, {
                for vector in 0..self.pairs * N {
                    let mut row = [V::splat(0.0); 3];
                    for (x, it) in row.iter_mut().enumerate() {
                        let mut column = [*it; 3];
                        for (y, it) in column.iter_mut().enumerate() {
                            *it = V::load_signed_halves(
                                taps.add((9 * vector + 3 * y + x) * 2 * V::LANES),
                            );
                        }
                        *it = transform_weights(column)[Y];
                    }
                    for (x, point) in transform_weights(row).iter().enumerate() {
                        point.store(to.add(x * pitch + vector * V::LANES));
                    }
                }
            })
        }
    }

    /// One point of `M` of a band's `count` tiles.
    unsafe fn multiply<V: Vector, const M: usize>(
        &self,
        (mut tiles, count): (*const f32, usize),
        mut weights: *const f32,
        to: *mut f32,
        prefetcher: &mut Prefetcher,
    ) {
        unsafe {
            entered!(V, {
                let (mut sums, mut ahead) = ([[V::splat(0.0); N]; M], *prefetcher);
                std::hint::assert_unchecked(self.pairs / V::LANES > 0);
                for _ in 0..self.pairs / V::LANES {
                    ahead.step();
                    ahead.step();
                    for pair in 0..V::LANES {
                        let row = load::<V, N>(weights);
                        for (m, sums) in sums.iter_mut().enumerate() {
                            let halves = V::splat(*tiles.add(m * V::LANES + pair));
                            for n in 0..N {
                                sums[n] = sums[n].add_half_products(halves, row[n]);
                            }
                        }
                        weights = weights.add(N * V::LANES);
                    }
                    tiles = tiles.add(count * V::LANES);
                }
                for (at, sum) in sums.as_flattened().iter().enumerate() {
                    sum.store(to.add(36 * at * V::LANES));
                }
                *prefetcher = ahead;
            })
        }
    }

    /// `sums` are by tile, vector and point.
    unsafe fn write<V: Vector>(
        &self,
        band: Range<usize>,
        (header, first): (*const f32, usize),
        sums: *const f32,
        run: &Run,
    ) {
        let (output, across) = (self.ending.output, tiles(self.ending.output).1);
        unsafe {
            let writer = self.ending.writer(run, first, header.add(N * V::LANES));
            entered!(V, {
                for (number, tile) in band.enumerate() {
                    let mut pixels = [[[V::splat(0.0); N]; 4]; 4];
                    for n in 0..N {
                        let (sums, mut rows) =
                            (sums.add(36 * (number * N + n) * V::LANES), [[V::splat(0.0); 4]; 6]);
                        for (y, row) in rows.iter_mut().enumerate() {
                            *row = transform_output(load(sums.add(6 * y * V::LANES)));
                        }
                        let bias = V::load(header.add(n * V::LANES));
                        for x in 0..4 {
                            let column = [
                                rows[0][x], rows[1][x], rows[2][x], rows[3][x], rows[4][x],
                                rows[5][x],
                            ];
                            for (y, sum) in transform_output(column).iter().enumerate() {
                                let sum = sum.mul_integers(V::splat_bits(ONE_NINTH));
                                pixels[y][x][n] =
                                    sum.shift_right_signed(V::splat_bits(6)).add_integers(bias);
                            }
                        }
                    }
                    let (top, left) = (tile / across * 4, tile % across * 4);
                    for (y, row) in (top..output.height).zip(&pixels) {
                        let (at, step) = (output.place(y, left), output.step());
                        writer.write(
                            *row,
                            ([at, at + step, at + 2 * step, at + 3 * step], output.width - left),
                        );
                    }
                }
            })
        }
    }
}

impl Pieces for Winograd {
    fn count(&self) -> usize {
        self.bands.count * self.panels.len()
    }

    unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run) {
        let (number, panel) = (piece / self.panels.len(), piece % self.panels.len());
        let (band, words) = (self.bands.get(number), self.panels[panel].clone());
        let (header, (pitch, weights_pitch)) =
            (run.weights.read(words.clone()), self.pitches(V::LANES));
        let [tiles, weights, sums] =
            [0, 36 * pitch, 36 * pitch + 6 * weights_pitch].map(|it| run.scratch(it));
        let groups = Parts::new(band.len(), if V::LANES == 8 { 5 } else { 13 });
        let steps = 72 * groups.count * self.pairs / V::LANES;
        let mut ahead = Prefetcher::after(header, words.len(), steps);
        unsafe {
            if run.is_new(number) {
                self.transform_tiles::<V>(band.clone(), (run.at(self.input), tiles));
            }
            for y in 0..6 {
                specialise!(Y = y, [0 1 2 3 4 5], {
                    self.transform_panel::<V, Y>(header.add(2 * N * V::LANES).cast(), weights)
                });
                for (x, point) in (6 * y..6 * y + 6).enumerate() {
                    for group in groups.iter() {
                        let from = (
                            tiles.add(point * pitch + group.start * V::LANES).cast_const(),
                            band.len(),
                        );
                        let to = sums.add((36 * group.start * N + point) * V::LANES);
                        specialise!(M = group.len(), [1 2 3 4 5 6 7 8 9 10 11 12 13], {
                            self.multiply::<V, M>(from, weights.add(x * weights_pitch), to, &mut ahead)
                        });
                    }
                }
            }
            self.write::<V>(band, (header, panel * N * V::LANES), sums, run);
        }
        if self.bands.count == 1 {
            run.weights.finish(words);
        }
    }
}
