//! A convolution in int8 whose outputs each read all channels.

use super::panels::{Panel, Panels, Prefetcher, load};
use super::{Filter, Layout, Scale, requantise};
use crate::convolution::BAND;
use crate::network::Run;
use crate::simd::Vector;
use crate::tensor::{Tensor, evenly};

#[derive(Hash)]
pub struct Dense {
    /// It is padded already.
    input: Layout,
    stride: usize,
    matrix: Panels,
    panels: Vec<Panel>,
    zero: u8,
    addition: Option<Addition>,
    output: Tensor,
}

/// Adds another tensor to a convolution's output, once that has been rounded.
#[derive(Clone, Copy, Hash)]
pub struct Addition {
    addend: Tensor,
    is_addend_first: bool,
    /// The bits of each term's factor, and of the constant.
    factors: [u32; 3],
}

impl Addition {
    /// `None` if a sum could leave the range of an `i32`.
    pub fn new(addend: Tensor, is_addend_first: bool, [a, b, sum]: [Scale; 3]) -> Option<Self> {
        let (of_a, of_b) = (a.scale / sum.scale, b.scale / sum.scale);
        let constant = f32::from(sum.zero) - of_a.mul_add(a.zero.into(), of_b * f32::from(b.zero));
        let factors = [of_a, of_b, constant].map(f32::to_bits);
        (of_a.abs() + of_b.abs() < 1e6).then_some(Self { addend, is_addend_first, factors })
    }

    /// Neither `own` nor the result is clipped to a byte.
    #[inline(always)]
    unsafe fn add<V: Vector>(&self, own: V, addend: *const f32) -> V {
        unsafe {
            let own = own.to_floats().max(V::splat(0.0)).min(V::splat(255.0));
            let addend = V::load_bytes(addend.cast()).to_floats();
            let (a, b) = if self.is_addend_first { (addend, own) } else { (own, addend) };
            V::splat_bits(self.factors[2])
                .add_product(b, V::splat_bits(self.factors[1]))
                .add_product(a, V::splat_bits(self.factors[0]))
                .to_integers()
        }
    }
}

impl Dense {
    pub fn new(
        (packed, lanes): (&mut Vec<f32>, usize),
        filter: &Filter,
        input: Layout,
        addition: Option<Addition>,
        output: Tensor,
    ) -> Self {
        let widest = match lanes {
            8 => 2,
            _ if filter.outputs().div_ceil(lanes).is_multiple_of(4) => 4,
            _ => 3,
        };
        let panels = Vec::from_iter(Panels::cut(filter, lanes, widest).map(|vectors| {
            let start = packed.len();
            Panels::pack(filter, packed, lanes * vectors.start..lanes * vectors.end);
            Panel { vectors, weights: start..packed.len() }
        }));
        let (matrix, stride) = (Panels::new(filter, input, lanes), filter.window.stride);
        Self { input, stride, matrix, panels, zero: filter.output_zero, addition, output }
    }

    pub unsafe fn run<V: Vector>(&self, run: &mut Run) -> Option<()> {
        let Self { input, stride, output, .. } = *self;
        for band in output.bands(BAND) {
            run.begin_band(band.end == output.height)?;
            run.choose_pixels(band, output.width, |y, x| {
                (input.place(y * stride, x * stride), output.place(y, x))
            });
            for panel in &self.panels {
                // The sums of a tile fill the registers. Tiles of two heights fit any band.
                let piece = match (V::LANES, panel.vectors.len()) {
                    (8, 1) => Self::piece::<V, 5, 4, 1>,
                    (8, _) => Self::piece::<V, 5, 4, 2>,
                    (_, 1) => Self::piece::<V, 8, 7, 1>,
                    (_, 2) => Self::piece::<V, 8, 7, 2>,
                    (_, 3) => Self::piece::<V, 8, 7, 3>,
                    _ => Self::piece::<V, 6, 5, 4>,
                };
                unsafe { piece(self, panel, run) }
            }
        }
        Some(())
    }

    unsafe fn piece<V: Vector, const TALL: usize, const SHORT: usize, const N: usize>(
        &self,
        panel: &Panel,
        run: &mut Run,
    ) {
        let weights = run.weights.read(panel.weights.clone());
        let (places, first) = (&run.space.places[..], panel.vectors.start * V::LANES / 4);
        let steps = places.len().div_ceil(TALL) * self.matrix.rows();
        let mut ahead = Prefetcher::after(weights, panel.weights.len(), steps);
        let addend = self.addition.map_or(self.output, |it| it.addend);
        let at = Pointers {
            input: run.at(self.input.tensor),
            weights,
            addend: run.at(addend).wrapping_add(first),
            output: run.at(self.output).wrapping_add(first),
        };
        unsafe {
            V::enter(
                #[inline(always)]
                move || {
                    for tile in evenly(places.len(), TALL) {
                        match tile.len() == TALL {
                            true => self.tile::<V, TALL, N>(&places[tile], at, &mut ahead),
                            false => self.tile::<V, SHORT, N>(&places[tile], at, &mut ahead),
                        }
                    }
                },
            )
        }
    }

    /// With fewer than `M` places, the last is done again.
    #[inline(always)]
    unsafe fn tile<V: Vector, const M: usize, const N: usize>(
        &self,
        places: &[(u32, u32)],
        at: Pointers,
        ahead: &mut Prefetcher,
    ) {
        unsafe {
            let (mut pixels, mut outputs) = ([at.input; M], [0; M]);
            for m in 0..M {
                let (from, to) = *places.get_unchecked(m.min(places.len() - 1));
                (pixels[m], outputs[m]) = (at.input.add(from as usize), to as usize);
            }
            let sums = self.matrix.multiply::<V, M, N>(pixels, at.weights, ahead);
            let ratios = load::<V, N>(at.weights.add(N * V::LANES));
            let zero = V::splat_bits(self.zero.into());
            for m in 0..M {
                let mut bytes = [zero; 4];
                for n in 0..N {
                    bytes[n] = requantise(sums[m][n], ratios[n], zero);
                }
                if let Some(addition) = &self.addition {
                    for (n, own) in bytes[..N].iter_mut().enumerate() {
                        *own = addition.add(*own, at.addend.add(outputs[m] + n * V::LANES / 4));
                    }
                }
                let to = at.output.add(outputs[m]);
                if N == 4 {
                    V::concatenate_bytes(bytes).store(to);
                } else {
                    for (n, bytes) in bytes[..N].iter().enumerate() {
                        bytes.store_bytes(to.add(n * V::LANES / 4).cast());
                    }
                }
            }
        }
    }
}

/// The last two are at the panel's first channel.
#[derive(Clone, Copy)]
struct Pointers {
    input: *const f32,
    weights: *const f32,
    addend: *const f32,
    output: *mut f32,
}
