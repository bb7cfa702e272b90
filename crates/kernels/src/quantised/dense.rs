//! A convolution in int8 whose outputs each read all channels, or all of their group's.

use std::ops::Range;

use super::ending::Writer;
use super::panels::{Factors, Packer, Panel, Panels, Prefetcher};
use super::{Ending, Filter, Layout};
use crate::amx::{SIDE, Strip, Sums, Tiles};
use crate::convolution::BAND;
use crate::run::{Pieces, Run};
use crate::simd::{InstructionSet, Vector, entered, load, specialise};
use crate::tensor::Parts;

/// Larger bands are a little quicker, but so many threads should each find a piece.
const PIECES: usize = 4;

#[derive(Hash)]
pub struct Dense {
    /// It is padded already.
    input: Layout,
    stride: usize,
    matrix: Panels,
    panels: Vec<Panel>,
    bands: Parts,
    ending: Ending,
}

impl Dense {
    /// With groups, the input must be by pixel.
    pub fn new(
        (packed, set): (&mut Vec<f32>, InstructionSet),
        filter: &Filter,
        input: Layout,
        ending: Ending,
    ) -> Self {
        let (all, pixels) = (filter.outputs().div_ceil(set.lanes()), ending.output.pixels());
        // The first so many vectors of outputs, in panels.
        let parts = |count: usize| {
            let vectors = (filter.outputs() / filter.groups).div_ceil(set.lanes()).min(count);
            let widest = match set.lanes() {
                8 => 2,
                _ if vectors.is_multiple_of(4) || set == InstructionSet::Amx => 4,
                _ => 3,
            };
            (count > 0)
                .then(|| Parts::new(count, widest.min(vectors)))
                .into_iter()
                .flat_map(Parts::iter)
        };
        let mut packer = Packer::new((filter, input), set, parts(all));
        if set == InstructionSet::Amx {
            packer.tile();
        }
        let plain = if pixels > 1 && packer.can_fold() { all - 2 } else { all };
        // That of the tallest tile where products saturate.
        let height = |vectors: &Range<usize>| if vectors.len() == 1 { 8 } else { 3 };
        let mut panels =
            Vec::from_iter(parts(plain).map(|it| packer.pack(packed, it.clone(), height(&it))));
        panels.extend((plain < all).then(|| packer.fold(packed, plain..all)));
        let band = (pixels * panels.len() / PIECES).clamp(BAND, 4 * BAND);
        let (stride, bands) = (filter.window.stride, ending.output.bands(band));
        Self { input, stride, matrix: packer.finish(), panels, bands, ending }
    }

    /// It uses none, but AMX reads so far beyond the input.
    pub fn scratch(&self) -> usize {
        usize::from(self.matrix.is_tiled) * SIDE * (self.stride * self.input.per_pixel + 1)
    }

    /// The input of each place counts evenly spaced pixels, of which AMX multiplies [`SIDE`] at a time.
    /// Those that lie between two rows of output give sums of no use.
    unsafe fn strips<V: Vector, const N: usize>(&self, panel: &Panel, run: &mut Run) {
        let (weights, width) = (run.weights.read(panel.weights.clone()), N * V::LANES);
        let input = run.at(self.input.tensor).wrapping_add(panel.first_word).cast_const();
        let (mut rest, step) = (&run.lists.places[..], self.stride * self.input.per_pixel);
        let turns = rest.len().div_ceil(2 * SIDE) * N.div_ceil(2) * self.matrix.rows() / SIDE;
        let lines = (panel.weights.len() / SIDE).div_ceil(turns);
        let mut ahead = Prefetcher::after(weights, panel.weights.len(), turns * lines);
        let writer =
            self.ending.writer(run, panel.vectors.start * V::LANES, weights.wrapping_add(width));
        unsafe {
            entered!(V, {
                let (tiles, mut sums) = (Tiles::take(), Sums::<{ 2 * SIDE }>::new());
                let biases = load::<V, N>(weights);
                while let Some(&(first, _)) = rest.first() {
                    let mut take = || {
                        let next = &rest[..SIDE.min(rest.len())];
                        let taken =
                            &next[..next.partition_point(|it| it.0 < next[0].0 + SIDE as u32)];
                        rest = &rest[taken.len()..];
                        taken
                    };
                    let (halves, at) = ([take(), take()], |it: u32| input.add(it as usize * step));
                    let strip = Strip {
                        inputs: (at(first), halves[1].first().map(|it| at(it.0))),
                        step,
                        weights: (weights.add(2 * width), width),
                    };
                    tiles.multiply(strip, self.matrix.runs(), sums.start(), || ahead.steps(lines));
                    for (number, half) in halves.into_iter().enumerate() {
                        let sums = sums.start().add(number * SIDE * width);
                        for &(pixel, to) in half {
                            let mut row =
                                load::<V, N>(sums.add((pixel - half[0].0) as usize * width));
                            for (sum, bias) in row.iter_mut().zip(biases) {
                                *sum = sum.add_integers(bias);
                            }
                            writer.write([row], ([to as usize], 1));
                        }
                    }
                }
            })
        }
    }

    /// Tiles of two heights fit any band.
    unsafe fn tiles<
        V: Vector,
        const TALL: usize,
        const SHORT: usize,
        const N: usize,
        const IS_FOLDED: bool,
    >(
        &self,
        panel: &Panel,
        run: &mut Run,
    ) {
        let weights = run.weights.read(panel.weights.clone());
        let (places, input) = (&run.lists.places[..], run.at(self.input.tensor));
        let (tiles, input) = (Parts::new(places.len(), TALL), input.wrapping_add(panel.first_word));
        let mut ahead =
            Prefetcher::after(weights, panel.weights.len(), tiles.count * self.matrix.rows());
        let ratios = weights.wrapping_add(N * V::LANES);
        let writer = self.ending.writer(run, panel.vectors.start * V::LANES, ratios);
        let panel = unsafe { self.matrix.factors::<V>((panel, weights), &mut run.lists.offsets) };
        let at = (input, writer);
        unsafe {
            entered!(V, {
                let mut rest = places;
                for tile in 0..tiles.count {
                    let (places, length) = (rest, tiles.length(tile));
                    rest = rest.get_unchecked(length..);
                    match length == TALL {
                        true => Self::tile::<V, TALL, N, IS_FOLDED>(
                            places.get_unchecked(..TALL),
                            panel,
                            at,
                            &mut ahead,
                        ),
                        false => Self::tile::<V, SHORT, N, IS_FOLDED>(
                            places.get_unchecked(..length),
                            panel,
                            at,
                            &mut ahead,
                        ),
                    }
                }
            })
        }
    }

    /// With fewer than `M` places, the last is done again.
    #[inline(always)]
    unsafe fn tile<V: Vector, const M: usize, const N: usize, const IS_FOLDED: bool>(
        places: &[(u32, u32)],
        panel: Factors,
        (input, writer): (*mut f32, Writer),
        ahead: &mut Prefetcher,
    ) {
        unsafe {
            let (mut pixels, mut outputs) = ([input.cast_const(); M], [0; M]);
            let place = |m: usize| places.get_unchecked(m.min(places.len() - 1));
            for (m, pixel) in pixels.iter_mut().enumerate() {
                *pixel = input.add(place(m).0 as usize);
            }
            let sums = match IS_FOLDED {
                true => panel.multiply_folded::<V, M, N>(pixels, ahead),
                false => panel.multiply::<V, M, N>(pixels, ahead),
            };
            for (m, output) in outputs.iter_mut().enumerate() {
                *output = place(m).1 as usize;
            }
            writer.write(sums, (outputs, places.len()));
        }
    }
}

impl Pieces for Dense {
    fn count(&self) -> usize {
        self.bands.count * self.panels.len()
    }

    unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run) {
        let Self { input, stride, bands, ending: Ending { output, .. }, .. } = *self;
        let (band, panel) = (piece / self.panels.len(), &self.panels[piece % self.panels.len()]);
        let is_on_amx = V::LANES == SIDE && self.matrix.is_tiled && output.pixels() > SIDE / 2;
        if run.is_new(band) {
            run.choose_pixels(bands.get(band), output.width, |y, x| {
                let from = if is_on_amx {
                    y * input.tensor.width + x
                } else {
                    input.place(y * stride, x * stride)
                };
                (from, output.place(y, x))
            });
        }
        // The sums of a tile fill the registers.
        let tiles = match (V::LANES, V::SATURATES, panel.vectors.len(), output.pixels()) {
            (SIDE, _, vectors, _) if is_on_amx => {
                specialise!(N = vectors, [1 2 3 4], Self::strips::<V, N>)
            }
            (8, _, 2, 1) => Self::tiles::<V, 1, 1, 2, false>,
            (8, _, 1, _) => Self::tiles::<V, 8, 7, 1, false>,
            (8, true, ..) => Self::tiles::<V, 3, 2, 2, false>,
            (8, false, ..) => Self::tiles::<V, 6, 5, 2, false>,
            _ if panel.is_folded => Self::tiles::<V, 8, 7, 2, true>,
            (_, _, 1, _) => Self::tiles::<V, 8, 7, 1, false>,
            (_, _, 2, _) => Self::tiles::<V, 8, 7, 2, false>,
            (_, _, 3, 1) => Self::tiles::<V, 1, 1, 3, false>,
            (_, _, 3, _) => Self::tiles::<V, 8, 7, 3, false>,
            (.., 1) => Self::tiles::<V, 1, 1, 4, false>,
            _ => Self::tiles::<V, 6, 5, 4, false>,
        };
        unsafe { tiles(self, panel, run) }
        if bands.count == 1 {
            run.weights.finish(panel.weights.clone());
        }
    }
}
