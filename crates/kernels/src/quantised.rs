//! Layers in int8. Their sums are exact in any order, so only the rounding follows ONNX Runtime's.

use crate::convolution::BAND;
use crate::network::Run;
use crate::product::{Arithmetic, Matrix, Rows};
use crate::simd::Vector;
use crate::tensor::Tensor;

/// A byte stands for `(byte - zero) * scale`.
#[derive(Clone, Copy)]
pub struct Scale {
    pub scale: f32,
    pub zero: u8,
}

#[derive(Hash)]
pub struct QuantisedConvolution {
    /// It is padded already.
    pub input: Tensor,
    pub stride: usize,
    pub matrix: Matrix,
    /// Of the output.
    pub zero: u8,
    pub addition: Option<Addition>,
    pub output: Tensor,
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
    pub fn new(addend: Tensor, is_addend_first: bool, [a, b, sum]: [Scale; 3]) -> Self {
        let (of_a, of_b) = (a.scale / sum.scale, b.scale / sum.scale);
        let constant = f32::from(sum.zero) - of_a.mul_add(a.zero.into(), of_b * f32::from(b.zero));
        Self { addend, is_addend_first, factors: [of_a, of_b, constant].map(f32::to_bits) }
    }
}

#[derive(Clone, Copy)]
pub struct Bytes {
    output: *mut f32,
    zero: u8,
    addition: Option<(*mut f32, Addition)>,
}

impl Arithmetic for Bytes {
    /// The bias, and the ratio of scales.
    const FOOTER: usize = 2;

    #[inline(always)]
    unsafe fn add_product<V: Vector>(sum: V, pixel: V, weights: V) -> V {
        unsafe { sum.add_byte_products(pixel, weights) }
    }

    #[inline(always)]
    unsafe fn finish<V: Vector>(self, sum: V, pixel: usize, channel: usize, footer: Rows) {
        unsafe {
            let exact = sum.add_integers(footer.load(0)).to_floats().mul(footer.load(1));
            let mut bytes = round(exact, self.zero);
            if let Some((addend, Addition { is_addend_first, factors, .. })) = self.addition {
                let addend = V::load_bytes(addend.add(pixel).cast::<u8>().add(channel));
                let (a, b) = if is_addend_first { (addend, bytes) } else { (bytes, addend) };
                let sum = V::splat(f32::from_bits(factors[2]))
                    .add_product(b.to_floats(), V::splat(f32::from_bits(factors[1])))
                    .add_product(a.to_floats(), V::splat(f32::from_bits(factors[0])));
                bytes = round(sum, 0);
            }
            bytes.store_bytes(self.output.add(pixel).cast::<u8>().add(channel));
        }
    }
}

#[inline(always)]
unsafe fn round<V: Vector>(exact: V, zero: u8) -> V {
    let (least, zero) = (-f32::from(zero), f32::from_bits(zero.into()));
    unsafe {
        exact
            .max(V::splat(least))
            .min(V::splat(least + 255.0))
            .to_integers()
            .add_integers(V::splat(zero))
    }
}

impl QuantisedConvolution {
    pub unsafe fn run<V: Vector>(&self, run: &mut Run) -> Option<()> {
        let Self { input, stride, zero, addition, output, .. } = *self;
        let addition = addition.map(|it| (run.at(it.addend), it));
        let bytes = Bytes { output: run.at(output), zero, addition };
        for band in output.bands(BAND) {
            run.begin_band(band.end == output.height)?;
            run.choose_pixels(band, output.width, |y, x| {
                (input.place(y * stride, x * stride), output.place(y, x))
            });
            unsafe { run.multiply::<V>(&self.matrix, input, bytes) };
        }
        Some(())
    }
}
