//! What becomes of a convolution's sums.

use super::{Scale, requantise, store_narrow};
use crate::run::Run;
use crate::simd::{Vector, load, unrolled};
use crate::tensor::Tensor;

#[derive(Clone, Copy, Hash)]
pub struct Ending {
    pub finish: Finish,
    pub output: Tensor,
}

#[derive(Clone, Copy, Hash)]
pub enum Finish {
    Floats,
    Bytes {
        zero: u8,
    },
    /// The layer's bytes are an addition's first term, unless the addend is. The output may take the addend's place.
    Sum {
        zero: u8,
        addend: Tensor,
        is_addend_first: bool,
        addition: Addition,
    },
}

/// Adds two bytes, each with a scale of its own.
#[derive(Clone, Copy, Hash)]
pub struct Addition {
    /// The bits of each term's factor, and of the constant.
    factors: [u32; 3],
}

impl Addition {
    /// `None` if a sum could leave the range of an `i32`.
    pub fn new([a, b, sum]: [Scale; 3]) -> Option<Self> {
        let (of_a, of_b) = (a.scale / sum.scale, b.scale / sum.scale);
        let constant = f32::from(sum.zero) - of_a.mul_add(a.zero.into(), of_b * f32::from(b.zero));
        let factors = [of_a, of_b, constant].map(f32::to_bits);
        (of_a.abs() + of_b.abs() < 1e6).then_some(Self { factors })
    }

    /// What the kernels give for two bytes.
    pub fn of(self, a: u8, b: u8) -> f32 {
        let [of_a, of_b, constant] = self.factors.map(f32::from_bits);
        of_a.mul_add(a.into(), of_b.mul_add(b.into(), constant)).round_ties_even().clamp(0.0, 255.0)
    }

    /// Of two bytes as floats. The result is still to be clipped.
    #[inline(always)]
    pub(super) unsafe fn add<V: Vector>(self, a: V, b: V) -> V {
        unsafe {
            V::splat_bits(self.factors[2])
                .add_product(b, V::splat_bits(self.factors[1]))
                .add_product(a, V::splat_bits(self.factors[0]))
                .to_integers()
        }
    }
}

/// An ending for one panel.
#[derive(Clone, Copy)]
pub struct Writer<'a> {
    finish: &'a Finish,
    ratios: *const f32,
    addend: *const f32,
    output: *mut f32,
}

impl Ending {
    /// For the channels from `first` on.
    pub(super) fn writer(&self, run: &Run, first: usize, ratios: *const f32) -> Writer<'_> {
        let (addend, first) = match self.finish {
            Finish::Floats => (self.output, first),
            Finish::Bytes { .. } => (self.output, first / 4),
            Finish::Sum { addend, .. } => (addend, first / 4),
        };
        let [addend, output] = [addend, self.output].map(|it| run.at(it).wrapping_add(first));
        Writer { finish: &self.finish, ratios, addend, output }
    }
}

impl Writer<'_> {
    /// The first `count` pixels, each at its place.
    #[inline(always)]
    #[allow(unconditional_panic, reason = "the turns beyond `M` are never taken")]
    pub unsafe fn write<V: Vector, const M: usize, const N: usize>(
        self,
        mut sums: [[V; N]; M],
        (places, count): ([usize; M], usize),
    ) {
        unsafe {
            let ratios = load::<V, N>(self.ratios);
            macro_rules! add {
                ($zero:expr, |$own:ident, $addend:ident| $sum:expr) => {{
                    // Adding it leaves no bits for a fraction.
                    const WHOLE: f32 = (3 << 22) as f32;
                    let zero = f32::from($zero);
                    let (least, most) = (V::splat(-zero), V::splat(255.0 - zero));
                    unrolled!(for m in M.min(count), {
                        for n in 0..N {
                            let own = sums[m][n].to_floats().mul(ratios[n]).max(least).min(most);
                            let $own = own.add(V::splat(WHOLE)).add(V::splat(zero - WHOLE));
                            let addend = self.addend.add(places[m] + n * V::LANES / 4);
                            let $addend = V::load_bytes(addend.cast()).to_floats();
                            sums[m][n] = $sum;
                        }
                        store_narrow(&sums[m], 0, self.output.add(places[m]));
                    });
                }};
            }
            match *self.finish {
                Finish::Floats => {
                    unrolled!(for m in M.min(count), {
                        for n in 0..N {
                            let to = self.output.add(places[m] + n * V::LANES);
                            sums[m][n].to_floats().mul(ratios[n]).store(to);
                        }
                    });
                }
                Finish::Bytes { zero } => {
                    unrolled!(for m in M.min(count), {
                        for n in 0..N {
                            sums[m][n] = requantise(sums[m][n], ratios[n]);
                        }
                        store_narrow(&sums[m], zero, self.output.add(places[m]));
                    });
                }
                Finish::Sum { zero, addition, is_addend_first: true, .. } => {
                    add!(zero, |own, addend| addition.add(addend, own))
                }
                Finish::Sum { zero, addition, .. } => {
                    add!(zero, |own, addend| addition.add(own, addend))
                }
            }
        }
    }
}
