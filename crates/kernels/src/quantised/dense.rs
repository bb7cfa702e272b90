//! A convolution in int8 whose outputs each read all channels, or all of their group's.

use super::ending::Writer;
use super::panels::{Packer, Panel, Panels, Prefetcher};
use super::{Ending, Filter, Layout};
use crate::convolution::BAND;
use crate::run::{Pieces, Run};
use crate::simd::{InstructionSet, Vector, entered};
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
        let vectors = (filter.outputs() / filter.groups).div_ceil(set.lanes());
        let widest = match set.lanes() {
            8 => 2,
            _ if vectors.is_multiple_of(4) => 4,
            _ => 3,
        };
        let panels = Parts::new(filter.outputs().div_ceil(set.lanes()), widest.min(vectors));
        let band = (ending.output.pixels() * panels.count / PIECES).clamp(BAND, 4 * BAND);
        let packer = Packer::new(filter, set, panels.iter());
        let panels = panels.iter().map(|vectors| packer.pack(packed, vectors)).collect();
        let (stride, bands) = (filter.window.stride, ending.output.bands(band));
        Self { input, stride, matrix: packer.finish(input), panels, bands, ending }
    }

    /// Tiles of two heights fit any band.
    unsafe fn tiles<V: Vector, const TALL: usize, const SHORT: usize, const N: usize>(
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
        let (panel, at) = ((panel, weights), (input, writer));
        unsafe {
            entered!(V, {
                let mut rest = places;
                for tile in 0..tiles.count {
                    let (places, length) = (rest, tiles.length(tile));
                    rest = rest.get_unchecked(length..);
                    match length == TALL {
                        true => self.tile::<V, TALL, N>(
                            places.get_unchecked(..TALL),
                            panel,
                            at,
                            &mut ahead,
                        ),
                        false => self.tile::<V, SHORT, N>(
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
    unsafe fn tile<V: Vector, const M: usize, const N: usize>(
        &self,
        places: &[(u32, u32)],
        panel: (&Panel, *const f32),
        (input, writer): (*mut f32, Writer),
        ahead: &mut Prefetcher,
    ) {
        unsafe {
            let (mut pixels, mut outputs) = ([input.cast_const(); M], [0; M]);
            let place = |m: usize| places.get_unchecked(m.min(places.len() - 1));
            for (m, pixel) in pixels.iter_mut().enumerate() {
                *pixel = input.add(place(m).0 as usize);
            }
            let sums = self.matrix.multiply::<V, M, N>(pixels, panel, ahead);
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
        if run.is_new(band) {
            run.choose_pixels(bands.get(band), output.width, |y, x| {
                (input.place(y * stride, x * stride), output.place(y, x))
            });
        }
        // The sums of a tile fill the registers.
        let tiles = match (V::LANES, V::SATURATES, panel.vectors.len(), output.pixels()) {
            (8, _, 2, 1) => Self::tiles::<V, 1, 1, 2>,
            (8, _, 1, _) => Self::tiles::<V, 8, 7, 1>,
            (8, true, ..) => Self::tiles::<V, 4, 3, 2>,
            (8, false, ..) => Self::tiles::<V, 6, 5, 2>,
            (_, _, 1, _) => Self::tiles::<V, 8, 7, 1>,
            (_, _, 2, _) => Self::tiles::<V, 8, 7, 2>,
            (_, _, 3, 1) => Self::tiles::<V, 1, 1, 3>,
            (_, _, 3, _) => Self::tiles::<V, 8, 7, 3>,
            (.., 1) => Self::tiles::<V, 1, 1, 4>,
            _ => Self::tiles::<V, 6, 5, 4>,
        };
        unsafe { tiles(self, panel, run) }
        if bands.count == 1 {
            run.weights.finish(panel.weights.clone());
        }
    }
}
