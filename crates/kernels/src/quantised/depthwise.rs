//! A depthwise convolution in int8, together with the pointwise one that expands its input, if any.
//!
//! Between the two, a word is a quad: one channel of four pixels, one below the other. So one product of
//! bytes does up to four taps. The expanded image is never whole: a piece has one band of a few channels.

use std::ops::Range;

use super::panels::{Factors, Packer, Panel, Panels, Prefetcher};
use super::{Filter, Layout, rectify, requantise, store_narrow};
use crate::run::{Pieces, Run};
use crate::simd::{InstructionSet, PAIR, Vector, entered, load, specialise};
use crate::tensor::{Parts, Tensor, Window};

/// A band has about so many pixels of input.
const BAND: usize = 4800;
/// So many outputs in a row have their sums in registers. A row's last run may have one more.
const RUN: usize = 8;
/// No weight is spread over more.
const MOST_PARTS: usize = 4;
/// In vectors: by the byte of a quad at which a window begins, the quad, the part and the column.
const TAPS: usize = 4 * 2 * MOST_PARTS * 5;

#[derive(Hash)]
pub struct Depthwise {
    input: Layout,
    expansion: Option<Panels>,
    /// What each expanded byte becomes.
    activation: Option<Box<[u8; 256]>>,
    window: Window,
    groups: Vec<Group>,
    bands: Parts,
    /// Weights that one product cannot take are the sum of so many smaller ones.
    parts: usize,
    /// Of the expansion's output, and of the depthwise convolution's input and output.
    zeros: [u8; 3],
    /// The expansion's sums, and the depthwise convolution's.
    are_rectified: [bool; 2],
    /// One vector's quads for a band, with a row of padding above and below, and columns at the sides.
    quads: Tensor,
    output: Layout,
}

/// A few vectors of channels.
#[derive(Hash)]
struct Group {
    vectors: Range<usize>,
    expansion: Option<Panel>,
    /// The expansion's, and then the header and taps of each vector.
    weights: Range<usize>,
}

impl Depthwise {
    pub fn supports(window: Window) -> bool {
        matches!(window, Window { size: 3 | 5, stride: 1 | 2, .. })
    }

    /// The output is in planes.
    pub fn new(
        (packed, set): (&mut Vec<f32>, InstructionSet),
        (mut expansion, activation): (Option<Filter>, Option<Box<[u8; 256]>>),
        mut filter: Filter,
        (input, output): (Layout, Tensor),
    ) -> Self {
        let (window @ Window { size, stride, .. }, lanes) = (filter.window, set.lanes());
        let are_rectified = [
            expansion.as_mut().is_some_and(Filter::prepare_to_rectify),
            filter.prepare_to_rectify(),
        ];
        let expansion = expansion.as_ref();
        let limits = if set.saturates() { [PAIR / 2; 2] } else { [128, 127] };
        let parts = |&it: &i16| it.unsigned_abs().div_ceil(limits[usize::from(it > 0)] as u16);
        let parts = usize::from(filter.weights.iter().map(parts).fold(1, u16::max));
        let panels = Parts::new(filter.outputs().div_ceil(lanes), if lanes == 8 { 2 } else { 3 });
        let packer = expansion.map(|it| Packer::new((it, input), set, panels.iter()));
        let groups = Vec::from_iter(panels.iter().map(|vectors| {
            let start = packed.len();
            let expansion = packer.as_ref().map(|it| it.pack(packed, vectors.clone(), 4));
            for channels in vectors.clone().map(|it| it * lanes..(it + 1) * lanes) {
                filter.pack_header(packed, channels.clone());
                for part in 0..parts {
                    for (top, x) in
                        (0..size).step_by(4).flat_map(|y| (0..size).map(move |x| (y, x)))
                    {
                        let share = |it: &i16| (it + part as i16).div_euclid(parts as i16) as u8;
                        let tap = |of, y| filter.weights_of(of).get(y * size + x).map_or(0, share);
                        let quad = |of| f32::from_le_bytes([0, 1, 2, 3].map(|y| tap(of, top + y)));
                        packed.extend(channels.clone().map(quad));
                    }
                }
            }
            Group { vectors, expansion, weights: start..packed.len() }
        }));
        let bands = Parts::new(output.height, (BAND / input.tensor.width / stride).max(size));
        let rows = (bands.get(0).len() - 1) * stride + size;
        let padded = window.padded(input.tensor);
        Self {
            input,
            expansion: packer.map(Packer::finish),
            activation,
            window,
            groups,
            bands,
            parts,
            are_rectified,
            zeros: [
                expansion.map_or(0, |it| it.output_zero),
                filter.input_zero,
                filter.output_zero,
            ],
            quads: Tensor { at: 0, height: rows.div_ceil(4) + 2, words: lanes, ..padded },
            output: Layout::in_planes(output, lanes),
        }
    }

    /// The taps, and the quads of each vector of a group.
    pub fn scratch(&self) -> usize {
        TAPS * self.quads.words + self.groups[0].vectors.len() * self.quads.size()
    }

    /// Fills the quads around those of so many rows.
    unsafe fn pad<V: Vector>(&self, rows: usize, quads: *mut f32) {
        let (shape, left) = (self.quads, self.window.pads[1]);
        let (last, end) = (rows.div_ceil(4) + 1, left + self.input.tensor.width);
        unsafe {
            entered!(V, {
                let blank = V::splat_bits(u32::from_le_bytes([self.zeros[1]; 4]));
                for vector in 0..self.groups[0].vectors.len() {
                    for y in 0..=last {
                        let to = quads.add(vector * shape.size() + shape.place(y, 0));
                        let left = if y == 0 || y == last { end } else { left };
                        for x in (0..left).chain(end..shape.width) {
                            blank.store(to.add(x * V::LANES));
                        }
                    }
                }
            })
        }
    }

    /// `M` pixels at a time, of which each `R` are a quad. Its other bytes are of no use.
    unsafe fn expand<V: Vector, const N: usize, const M: usize, const R: usize>(
        &self,
        panel: Factors,
        places: &[(u32, u32)],
        (from, to): (*const f32, *mut f32),
        prefetcher: &mut Prefetcher,
    ) {
        let (pitch, plane, zero) = (self.input.place(1, 0), self.quads.size(), self.zeros[0]);
        let is_rectified = self.are_rectified[0];
        unsafe {
            entered!(V, {
                let mut ahead = *prefetcher;
                for tile in places.chunks(M / R) {
                    let place = |quad: usize| *tile.get_unchecked(quad.min(tile.len() - 1));
                    let mut pixels = [from; M];
                    for (m, pixel) in pixels.iter_mut().enumerate() {
                        *pixel = from.add(place(m / R).0 as usize + m % R * pitch);
                    }
                    let sums = panel.multiply::<V, M, N>(pixels, &mut ahead);
                    let ratios = load::<V, N>(panel.start.add(N * V::LANES));
                    macro_rules! store {
                        ($round:ident, $zero:expr) => {
                            for quad in 0..M / R {
                                let to = to.add(place(quad).1 as usize);
                                for n in 0..N {
                                    let mut four = [ratios[n]; 4];
                                    for (row, it) in four.iter_mut().enumerate() {
                                        *it = $round(sums[quad * R + row % R][n], ratios[n]);
                                    }
                                    V::narrow(four, $zero).interleaved().store(to.add(n * plane));
                                }
                            }
                        };
                    }
                    if is_rectified { store!(rectify, 0) } else { store!(requantise, zero) }
                }
                *prefetcher = ahead;
            })
        }
    }

    /// Makes quads of so many rows of one vector of the input's own channels.
    unsafe fn gather<V: Vector>(
        &self,
        places: &[(u32, u32)],
        rows: usize,
        (from, to): (*const f32, *mut f32),
    ) {
        let rows = [0, 1, 2, 3].map(|it| from.wrapping_add(self.input.place(it % rows, 0)));
        unsafe {
            entered!(V, {
                for &(from, place) in places {
                    let mut four = [V::splat(0.0); 4];
                    for (it, row) in four.iter_mut().zip(rows) {
                        *it = V::load_bytes(row.add(from as usize).cast());
                    }
                    V::narrow(four, 0).interleaved().store(to.add(place as usize));
                }
            })
        }
    }

    /// Applies any activation, and makes padding of the last quads' bytes beyond so many rows.
    unsafe fn complete<V: Vector>(
        &self,
        [all, last]: [&[(u32, u32)]; 2],
        rows: usize,
        quads: *mut f32,
    ) {
        let padding = u32::MAX << (8 * rows);
        unsafe {
            entered!(V, {
                if let Some(table) = self.activation.as_deref().copied() {
                    for quad in all.iter().map(|it| quads.add(it.1 as usize)) {
                        V::load(quad).look_up_bytes(&table).store(quad);
                    }
                }
                let blank = V::splat_bits(u32::from_le_bytes([self.zeros[1]; 4]) & padding);
                for quad in last.iter().map(|it| quads.add(it.1 as usize)) {
                    V::load(quad).and(V::splat_bits(!padding)).or(blank).store(quad);
                }
            })
        }
    }

    /// Lays the weights out for each byte of a quad at which a window may begin. Three rows fit one
    /// word even if they lie in two quads, since they take different halves of those.
    unsafe fn shift_taps<V: Vector, const SIZE: usize>(&self, weights: *const f32, to: *mut f32) {
        let (parts, each) = (self.parts, SIZE * V::LANES);
        unsafe {
            entered!(V, {
                for part in 0..parts {
                    let weights = weights.add(part * SIZE.div_ceil(4) * each);
                    let low = load::<V, SIZE>(weights);
                    let high =
                        if SIZE > 4 { load(weights.add(each)) } else { [V::splat(0.0); SIZE] };
                    for byte in 0..4 {
                        let (up, down) = (V::splat_bits(8 * byte), V::splat_bits(32 - 8 * byte));
                        let to = to.add((2 * byte as usize * parts + part) * each);
                        for x in 0..SIZE {
                            let first = low[x].shift_left(up);
                            let second = high[x].shift_left(up).or(low[x].shift_right(down));
                            if SIZE > 4 {
                                first.store(to.add(x * V::LANES));
                                second.store(to.add(parts * each + x * V::LANES));
                            } else {
                                first.or(second).store(to.add(x * V::LANES));
                            }
                        }
                    }
                }
            })
        }
    }

    /// So many runs of `N` outputs in each row, from column `first` on.
    unsafe fn filter<V: Vector, const SIZE: usize, const STRIDE: usize, const N: usize>(
        &self,
        at: Filtering,
        (first, runs): (usize, usize),
    ) {
        let (parts, pitch, zero) = (self.parts, self.quads.place(1, 0), self.zeros[2]);
        let (width, is_rectified) = (self.output.tensor.width, self.are_rectified[1]);
        unsafe {
            entered!(V, {
                let [bias, ratio] = load::<V, 2>(at.header);
                for y in 0..at.rows {
                    let (quad, byte) = ((at.top + y * STRIDE) / 4, (at.top + y * STRIDE) % 4);
                    let passes = SIZE.div_ceil(4) * parts;
                    let taps = at.taps.add(2 * byte * parts * SIZE * V::LANES);
                    let mut from = at.quads.add(quad * pitch + first * STRIDE * V::LANES);
                    let mut to = at.output.add((y * width + first) * V::LANES / 4);
                    std::hint::assert_unchecked(passes > 0);
                    for _ in 0..runs {
                        let mut sums = [bias; N];
                        macro_rules! add {
                            (|$at:ident| $quads:expr) => {
                                for pass in 0..passes {
                                    let from = if pass < parts { from } else { from.add(pitch) };
                                    let taps = load::<V, SIZE>(taps.add(pass * SIZE * V::LANES));
                                    for (x, sum) in sums.iter_mut().enumerate() {
                                        for (column, &taps) in taps.iter().enumerate() {
                                            let $at = from.add((x * STRIDE + column) * V::LANES);
                                            *sum = sum.add_byte_products($quads, taps);
                                        }
                                    }
                                }
                            };
                        }
                        if SIZE < 4 && byte + SIZE > 4 {
                            add!(|at| V::load(at).with_low_halves(V::load(at.add(pitch))))
                        } else {
                            add!(|at| V::load(at))
                        }
                        macro_rules! store {
                            ($round:ident, $zero:expr) => {{
                                for sum in &mut sums {
                                    *sum = $round(*sum, ratio);
                                }
                                for four in 0..N.div_ceil(4) {
                                    store_narrow(
                                        &sums[4 * four..N.min(4 * four + 4)],
                                        $zero,
                                        to.add(four * V::LANES),
                                    );
                                }
                            }};
                        }
                        if is_rectified {
                            store!(rectify, 0)
                        } else {
                            store!(requantise, zero)
                        }
                        (from, to) = (from.add(N * STRIDE * V::LANES), to.add(N * V::LANES / 4));
                    }
                }
            })
        }
    }
}

/// One vector of channels in one band.
#[derive(Clone, Copy)]
struct Filtering {
    header: *const f32,
    taps: *const f32,
    quads: *const f32,
    /// The row of pixels in `quads` at which the first window begins.
    top: usize,
    rows: usize,
    output: *mut f32,
}

impl Pieces for Depthwise {
    fn count(&self) -> usize {
        self.bands.count * self.groups.len()
    }

    unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run) {
        let Self { input, window: window @ Window { size, stride, pads }, output, .. } = *self;
        let (number, group) = (piece / self.groups.len(), &self.groups[piece % self.groups.len()]);
        let (band, reach) = (self.bands.get(number), |y| window.reach(0, y, input.tensor.height));
        let rows = reach(band.start).start..reach(band.end - 1).end;
        let (taps, quads) = (run.scratch(0), run.scratch(TAPS * V::LANES));
        if run.is_new(number) {
            run.choose_pixels(0..rows.len().div_ceil(4), input.tensor.width, |y, x| {
                (input.place(rows.start + 4 * y, x), self.quads.place(y + 1, pads[1] + x))
            });
            unsafe { self.pad::<V>(rows.len(), quads) };
        }
        let (mut weights, from) =
            (run.weights.read(group.weights.clone()), run.at(input.tensor).cast_const());
        let (places, spare) = (&run.lists.places[..], rows.len() % 4);
        let (whole, last) = places.split_at(rows.len() / 4 * input.tensor.width);
        unsafe {
            if let (Some(matrix), Some(panel)) = (&self.expansion, &group.expansion) {
                let factors = matrix.factors::<V>((panel, weights), &mut run.lists.offsets);
                let steps =
                    (rows.len() * input.tensor.width).div_ceil(V::LANES / 2) * matrix.rows();
                let ahead = &mut Prefetcher::after(weights, group.weights.len(), steps);
                macro_rules! expand {
                    ($places:expr, $rows:literal, [$few:literal $many:literal]) => {
                        (match (V::LANES, group.vectors.len()) {
                            (8, 1) => Self::expand::<V, 1, $few, $rows>,
                            (8, _) => Self::expand::<V, 2, $few, $rows>,
                            (_, 1) => Self::expand::<V, 1, $many, $rows>,
                            (_, 2) => Self::expand::<V, 2, $many, $rows>,
                            _ => Self::expand::<V, 3, $many, $rows>,
                        })(self, factors, $places, (from, quads), ahead)
                    };
                }
                // A wide tile has two quads, so an odd one gets a tile of its own.
                macro_rules! expand_in_pairs {
                    ($places:expr, $rows:literal, $pair:literal) => {{
                        let (pairs, odd) = $places.split_at($places.len() & !1);
                        expand!(pairs, $rows, [$rows $pair]);
                        if !odd.is_empty() {
                            expand!(odd, $rows, [$rows $rows]);
                        }
                    }};
                }
                expand_in_pairs!(whole, 4, 8);
                match spare {
                    1 => expand!(last, 1, [3 9]),
                    2 => expand!(last, 2, [4 8]),
                    3 => expand_in_pairs!(last, 3, 6),
                    _ => {}
                }
                weights = weights.add(panel.weights.len());
            }
            let width = output.tensor.width;
            let runs = width.saturating_sub(2) / RUN;
            for (number, vector) in group.vectors.clone().enumerate() {
                let quads = quads.add(number * self.quads.size());
                if self.expansion.is_none() {
                    let at = (from.add(vector * input.per_vector), quads);
                    self.gather::<V>(whole, 4, at);
                    self.gather::<V>(last, spare.max(1), at);
                }
                self.complete::<V>([places, last], spare, quads);
                let at = Filtering {
                    header: weights,
                    taps,
                    quads,
                    top: 4 + band.start * stride - pads[0] - rows.start,
                    rows: band.len(),
                    output: run
                        .at(output.tensor)
                        .add(output.place(band.start, 0) + vector * output.per_vector),
                };
                specialise!(SIZE = size, [3 5], specialise!(STRIDE = stride, [1 2], {
                    self.shift_taps::<V, SIZE>(weights.add(2 * V::LANES), taps);
                    if runs > 0 {
                        self.filter::<V, SIZE, STRIDE, RUN>(at, (0, runs));
                    }
                    specialise!(N = width - runs * RUN, [1 2 3 4 5 6 7 8 9], {
                        self.filter::<V, SIZE, STRIDE, N>(at, (runs * RUN, 1))
                    })
                }));
                weights = weights.add((2 + self.parts * size * size.div_ceil(4)) * V::LANES);
            }
        }
        if self.bands.count == 1 {
            run.weights.finish(group.weights.clone());
        }
    }
}
