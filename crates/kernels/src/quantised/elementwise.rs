//! The layers in int8 that have no weights: rounding, activations, sums and squeeze-and-excite.
//!
//! A model does most of them in floats between two roundings. Those floats are never stored here. Each
//! depends on one byte, so a table holds all that there are.

use std::ops::Range;

use super::{Addition, Layout, Scale, store_narrow};
use crate::run::{Pieces, Run};
use crate::simd::{Vector, entered};
use crate::tensor::{Parts, Tensor, Window};

/// A piece has about so many bytes.
const PIECE: usize = 64 << 10;

/// Turns floats into bytes.
#[derive(Clone, Copy, Hash)]
pub struct Quantiser {
    /// The bits of a float.
    scale: u32,
    zero: u8,
}

impl Quantiser {
    pub fn new(Scale { scale, zero }: Scale) -> Self {
        Self { scale: scale.to_bits(), zero }
    }

    /// It has yet to get its zero point.
    #[inline(always)]
    unsafe fn round<V: Vector>(self, floats: V) -> V {
        let least = -f32::from(self.zero);
        unsafe {
            floats
                .div(V::splat_bits(self.scale))
                .max(V::splat(least))
                .min(V::splat(least + 255.0))
                .to_integers()
        }
    }

    #[inline(always)]
    pub unsafe fn store<V: Vector>(self, floats: V, to: *mut f32) {
        unsafe {
            self.round(floats).add_integers(V::splat_bits(self.zero.into())).store_bytes(to.cast())
        }
    }

    #[inline(always)]
    pub unsafe fn store_four<V: Vector>(self, [a, b, c, d]: [V; 4], to: *mut f32) {
        unsafe {
            store_narrow(
                &[self.round(a), self.round(b), self.round(c), self.round(d)],
                self.zero,
                to,
            )
        }
    }
}

#[derive(Hash)]
pub struct Quantise {
    pub input: Tensor,
    pub quantiser: Quantiser,
    pub output: Tensor,
}

impl Pieces for Quantise {
    unsafe fn run<V: Vector>(&self, _: usize, run: &mut Run) {
        let Self { input, quantiser, output } = *self;
        let (from, to) = (run.at(input), run.at(output));
        unsafe {
            entered!(V, {
                for pixel in 0..input.pixels() {
                    for channel in (0..input.words).step_by(V::LANES) {
                        let floats = V::load(from.add(pixel * input.step() + channel));
                        quantiser.store(floats, to.add(pixel * output.step() + channel / 4));
                    }
                }
            })
        }
    }
}

impl Layout {
    /// Its channels in sixteens, cut into pieces.
    fn pieces(&self) -> Parts {
        Parts::new(self.tensor.words.div_ceil(4), (PIECE / 16 / self.tensor.pixels()).max(1))
    }

    fn vectors<V: Vector>(&self, piece: usize) -> Range<usize> {
        let (Range { start, end }, words) = (self.pieces().get(piece), V::LANES / 4);
        4 * start / words..self.tensor.words.min(4 * end) / words
    }

    #[inline(always)]
    fn at(&self, start: *mut f32, vector: usize, pixel: usize) -> *mut f32 {
        start.wrapping_add(vector * self.per_vector + pixel * self.per_pixel)
    }
}

/// An image of bytes, each of which stands for a float.
#[derive(Hash)]
pub struct Mapped {
    pub layout: Layout,
    /// The bits of each byte's float.
    pub table: [u32; 256],
    /// The zero point and the bits of the scale, if those give the same floats, which is quicker.
    pub line: Option<(u8, u32)>,
}

/// Evaluates `$body` with `$float!(vector, pixel)` giving the floats of a [`Mapped`] that lies at `$start`.
macro_rules! with_floats {
    ($mapped:expr, $start:expr, |$float:ident| $body:expr) => {{
        let (&Mapped { layout, table, line }, start) = ($mapped, $start);
        macro_rules! bytes {
            ($vector:expr, $pixel:expr) => {
                V::load_bytes(layout.at(start, $vector, $pixel).cast())
            };
        }
        if let Some((zero, scale)) = line {
            let (zero, scale) = (V::splat_bits(zero.into()), V::splat_bits(scale));
            macro_rules! $float {
                ($vector:expr, $pixel:expr) => {
                    bytes!($vector, $pixel).sub_integers(zero).to_floats().mul(scale)
                };
            }
            $body
        } else {
            macro_rules! $float {
                ($vector:expr, $pixel:expr) => {
                    bytes!($vector, $pixel).look_up(&table)
                };
            }
            $body
        }
    }};
}

/// The output is laid out as the input is.
#[derive(Hash)]
pub struct Lookup {
    pub input: Tensor,
    pub table: [u8; 256],
    pub output: Tensor,
}

impl Pieces for Lookup {
    fn count(&self) -> usize {
        self.input.size().div_ceil(PIECE / 4)
    }

    unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run) {
        let (from, to) = (run.at(self.input), run.at(self.output));
        let words = piece * PIECE / 4..self.input.size().min((piece + 1) * PIECE / 4);
        unsafe {
            entered!(V, {
                let table = self.table;
                // Each tensor has room up to a whole vector.
                for word in words.step_by(V::LANES) {
                    V::load(from.add(word)).look_up_bytes(&table).store(to.add(word));
                }
            })
        }
    }
}

/// Copies an image into another layout, which may have more channels, and adds a second one if there is one.
#[derive(Hash)]
pub struct Combine {
    pub input: Layout,
    pub addend: Option<(Layout, Addition)>,
    pub output: Layout,
}

impl Pieces for Combine {
    fn count(&self) -> usize {
        self.input.tensor.bands(PIECE / 4 / self.input.tensor.words).count
    }

    unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run) {
        let Self { input, addend, output } = *self;
        let Tensor { width, words, .. } = input.tensor;
        let rows = input.tensor.bands(PIECE / 4 / words).get(piece);
        let (from, to) = (run.at(input.tensor), run.at(output.tensor));
        let addend = addend.map(|(layout, addition)| (layout, run.at(layout.tensor), addition));
        unsafe {
            entered!(V, {
                for pixel in rows.start * width..rows.end * width {
                    for vector in 0..4 * words / V::LANES {
                        let mut bytes = V::load_bytes(input.at(from, vector, pixel).cast());
                        if let Some((layout, from, addition)) = addend {
                            let other = V::load_bytes(layout.at(from, vector, pixel).cast());
                            bytes = addition.add(bytes.to_floats(), other.to_floats());
                        }
                        bytes.store_bytes(output.at(to, vector, pixel).cast());
                    }
                }
            })
        }
    }
}

/// The runtime adds a plane in vectors of so many floats, which begin where the memory is aligned.
const PACKET: usize = 4;

/// Adds up the `pixels` of a channel as the runtime does if its image is in planes.
#[inline(always)]
pub fn sum_of_plane<T: Copy>(
    (channel, pixels): (usize, usize),
    value: impl Fn(usize) -> T,
    add: impl Fn(T, T) -> T,
) -> T {
    let first = pixels.min((channel * pixels).wrapping_neg() % PACKET);
    let packets = (pixels - first) / PACKET;
    let (mut lanes, mut sum, mut before, mut after) = ([value(0); PACKET], value(0), 0, 1);
    if packets > 0 {
        for (lane, total) in lanes.iter_mut().enumerate() {
            // Even packets and odd ones are added apart, but for a last even one.
            let at = |packet| first + packet * PACKET + lane;
            *total = value(at(packets - 1));
            if packets > 1 {
                let (mut even, mut odd) = (value(at(0)), value(at(1)));
                for pair in 1..packets / 2 {
                    (even, odd) =
                        (add(even, value(at(2 * pair))), add(odd, value(at(2 * pair + 1))));
                }
                *total = if packets.is_multiple_of(2) {
                    add(even, odd)
                } else {
                    add(add(even, odd), *total)
                };
            }
        }
        sum = add(add(lanes[0], lanes[2]), add(lanes[1], lanes[3]));
        (before, after) = (first, first + packets * PACKET);
    }
    for pixel in (0..before).chain(after..pixels) {
        sum = add(sum, value(pixel));
    }
    sum
}

/// Adds up each channel's pixels, divides, multiplies and rounds.
#[derive(Hash)]
pub struct Squeeze {
    pub input: Mapped,
    /// Whether the sums are [those of planes](sum_of_plane), or in the pixels' order.
    pub is_of_planes: bool,
    /// The bits of floats.
    pub divisor: u32,
    pub factor: u32,
    pub quantiser: Quantiser,
    pub output: Tensor,
}

impl Pieces for Squeeze {
    fn count(&self) -> usize {
        self.input.layout.pieces().count
    }

    unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run) {
        let Self { ref input, is_of_planes, divisor, factor, quantiser, output } = *self;
        let (from, to) = (run.at(input.layout.tensor), run.at(output));
        unsafe {
            entered!(
                V,
                with_floats!(input, from, |float| {
                    for vector in input.layout.vectors::<V>(piece) {
                        let mut sum = V::splat(0.0);
                        let pixels = input.layout.tensor.pixels();
                        if is_of_planes {
                            for channel in 0..PACKET {
                                let all = sum_of_plane(
                                    (channel, pixels),
                                    #[inline(always)]
                                    |pixel| float!(vector, pixel),
                                    #[inline(always)]
                                    |a: V, b| a.add(b),
                                );
                                let own: [u32; 16] = std::array::from_fn(|it| {
                                    if it % PACKET == channel { !0 } else { 0 }
                                });
                                sum = sum.or(all.and(V::load(own.as_ptr().cast())));
                            }
                        } else {
                            for pixel in 0..pixels {
                                sum = sum.add(float!(vector, pixel));
                            }
                        }
                        let mean = sum.div(V::splat_bits(divisor)).mul(V::splat_bits(factor));
                        quantiser.store(mean, to.add(vector * V::LANES / 4));
                    }
                })
            )
        }
    }
}

/// Adds up each window's pixels in their order, divides and rounds. The output is in planes.
#[derive(Hash)]
pub struct AveragePool {
    pub input: Mapped,
    pub window: Window,
    pub counts_padding: bool,
    /// It adds its zero point while it has floats.
    pub quantiser: Quantiser,
    pub output: Layout,
}

impl Pieces for AveragePool {
    fn count(&self) -> usize {
        self.input.layout.pieces().count
    }

    unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run) {
        let Self {
            ref input,
            window,
            counts_padding,
            quantiser: Quantiser { scale, zero },
            output,
        } = *self;
        let (Tensor { height, width, .. }, to) = (input.layout.tensor, run.at(output.tensor));
        unsafe {
            entered!(
                V,
                with_floats!(input, run.at(input.layout.tensor), |float| {
                    for (y, x) in (0..output.tensor.height)
                        .flat_map(|y| (0..output.tensor.width).map(move |x| (y, x)))
                    {
                        let (rows, columns) =
                            (window.reach(0, y, height), window.reach(1, x, width));
                        let count = if counts_padding {
                            window.size.pow(2)
                        } else {
                            rows.len() * columns.len()
                        };
                        for vector in input.layout.vectors::<V>(piece) {
                            let mut sum = V::splat(0.0);
                            for y in rows.clone() {
                                for x in columns.clone() {
                                    sum = sum.add(float!(vector, y * width + x));
                                }
                            }
                            let mean = sum.div(V::splat(count as f32)).div(V::splat_bits(scale));
                            let bytes =
                                mean.add(V::splat(zero.into())).min(V::splat(255.0)).to_integers();
                            bytes.store_bytes(
                                output.at(to, vector, y * output.tensor.width + x).cast(),
                            );
                        }
                    }
                })
            )
        }
    }
}

/// Multiplies each pixel by the one of `gate`, and rounds. The output is laid out as the input is.
#[derive(Hash)]
pub struct Excite {
    pub input: Mapped,
    pub gate: Mapped,
    pub rounding: Rounding,
    pub output: Tensor,
}

#[derive(Clone, Copy, Hash)]
pub enum Rounding {
    Quantised(Quantiser),
    /// It is multiplied by the float with these bits, and gets its zero point while it is still a float.
    Scaled {
        ratio: u32,
        zero: u8,
    },
}

impl Pieces for Excite {
    fn count(&self) -> usize {
        self.input.layout.pieces().count
    }

    unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run) {
        let Self { ref input, ref gate, rounding, output } = *self;
        let [from, gates, to] =
            [input.layout.tensor, gate.layout.tensor, output].map(|it| run.at(it));
        let layout = input.layout;
        unsafe {
            entered!(
                V,
                with_floats!(input, from, |float| {
                    for vector in layout.vectors::<V>(piece) {
                        let factor = V::load_bytes(gate.layout.at(gates, vector, 0).cast())
                            .look_up(&gate.table);
                        for pixel in 0..output.pixels() {
                            let (product, to) =
                                (float!(vector, pixel).mul(factor), layout.at(to, vector, pixel));
                            match rounding {
                                Rounding::Quantised(it) => it.store(product, to),
                                Rounding::Scaled { ratio, zero } => {
                                    let scaled = product
                                        .mul(V::splat_bits(ratio))
                                        .add(V::splat(zero.into()));
                                    scaled.to_integers().store_bytes(to.cast());
                                }
                            }
                        }
                    }
                })
            )
        }
    }
}
