//! A matrix product in bf16, with the same bits on every processor (journal 4251).
//!
//! Two numbers in bf16 have an exact product in floats, so only the order of sums can differ. It is AMX's:
//! of each 32 inputs, the even ones are added in order, and so are the odd ones, and the sum of those two
//! joins the total.

use std::array::from_fn;

use crate::amx::SIDE;

/// Inputs and outputs both come in blocks of so many.
pub const BLOCK: usize = 32;
/// No larger input counts as zero. That leaves no subnormal numbers, which only AMX would flush.
const TINY: f32 = 1.0 / (1_u64 << 40) as f32;

/// For 16 pairs of inputs and 16 outputs. The even input's weight is in a word's low half.
type Tile = [[u32; SIDE]; SIDE];
/// For a block of inputs, and the two halves of a block of outputs.
type Tiles = [Tile; 2];

#[derive(Clone, Copy)]
pub struct Product<'a> {
    /// By block of outputs, and then by block of inputs.
    weights: &'a [Tiles],
    bias: &'a [[f32; BLOCK]],
    /// The blocks of inputs.
    depth: usize,
}

impl<'a> Product<'a> {
    /// `None` unless the weights are whole [`Tiles`] for so many inputs, and for an output with each bias.
    pub fn new(weights: &'a [u32], bias: &'a [f32], inputs: usize) -> Option<Self> {
        let (weights, bias): (&[Tiles], &[_]) =
            (bytemuck::try_cast_slice(weights).ok()?, bytemuck::try_cast_slice(bias).ok()?);
        let depth = inputs / BLOCK;
        let fits =
            inputs.is_multiple_of(BLOCK) && depth.checked_mul(bias.len()) == Some(weights.len());
        (fits && !weights.is_empty()).then_some(Self { weights, bias, depth })
    }

    /// Of whole rows. A few hundred of them stay in the cache while the weights pass by.
    pub fn run(self, input: &[f32], output: &mut [f32]) {
        assert_eq!(input.len() * self.bias.len(), output.len() * self.depth);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: each is called only if the processor has its instructions.
        unsafe {
            if crate::amx::is_available() && is_x86_feature_detected!("avx512bw") {
                return on_amx::run(self, input, output);
            } else if is_x86_feature_detected!("avx512f") {
                return self.on_avx512(input, output);
            } else if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
                return self.on_avx2(input, output);
            }
        }
        self.in_floats::<2>(input, output, |x, weight, sum| x * weight + sum);
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512f")]
    fn on_avx512(self, input: &[f32], output: &mut [f32]) {
        self.in_floats::<8>(input, output, f32::mul_add);
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2,fma")]
    fn on_avx2(self, input: &[f32], output: &mut [f32]) {
        self.in_floats::<2>(input, output, f32::mul_add);
    }

    #[inline(always)]
    fn in_floats<const ROWS: usize>(
        self,
        input: &[f32],
        output: &mut [f32],
        multiply_add: impl Fn(f32, f32, f32) -> f32,
    ) {
        let (inputs, outputs) = (self.depth * BLOCK, self.bias.len() * BLOCK);
        let mut rounded =
            vec![[[0.0; BLOCK]; ROWS]; (input.len() / inputs).div_ceil(ROWS) * self.depth];
        for (row, values) in input.chunks(inputs).enumerate() {
            for (block, values) in values.as_chunks::<BLOCK>().0.iter().enumerate() {
                rounded[row / ROWS * self.depth + block][row % ROWS] =
                    from_fn(|it| round(values[it]));
            }
        }
        for (panel, bias) in self.bias.as_flattened().chunks(SIDE).enumerate() {
            let weights = &self.weights[panel / 2 * self.depth..];
            for (rows, output) in rounded.chunks(self.depth).zip(output.chunks_mut(ROWS * outputs))
            {
                let mut totals = [[0.0; SIDE]; ROWS];
                for (rows, tiles) in rows.iter().zip(weights) {
                    let [mut even, mut odd] = [[[0.0; SIDE]; ROWS]; 2];
                    for (pair, words) in tiles[panel % 2].iter().enumerate() {
                        let low: [_; SIDE] = from_fn(|it| f32::from_bits(words[it] << 16));
                        let high: [_; SIDE] = from_fn(|it| f32::from_bits(words[it] & !0xffff));
                        for row in 0..ROWS {
                            let (first, second) = (rows[row][2 * pair], rows[row][2 * pair + 1]);
                            even[row] = from_fn(|it| multiply_add(first, low[it], even[row][it]));
                            odd[row] = from_fn(|it| multiply_add(second, high[it], odd[row][it]));
                        }
                    }
                    for row in 0..ROWS {
                        totals[row] =
                            from_fn(|it| totals[row][it] + (even[row][it] + odd[row][it]));
                    }
                }
                for (output, totals) in output.chunks_mut(outputs).zip(totals) {
                    let sums: [_; SIDE] = from_fn(|it| totals[it] + bias[it]);
                    output[panel * SIDE..][..SIDE].copy_from_slice(&sums);
                }
            }
        }
    }
}

/// To the nearest number in bf16, and to the even one of two.
#[inline(always)]
fn round(value: f32) -> f32 {
    let bits = if value.abs() > TINY { value.to_bits() } else { 0 };
    f32::from_bits((bits + 0x7fff + (bits >> 16 & 1)) & !0xffff)
}

#[cfg(target_arch = "x86_64")]
mod on_amx {
    use std::arch::asm;
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    use std::array::from_fn;

    use super::{BLOCK, Product, SIDE, Tiles, round};

    #[derive(Clone, Copy)]
    #[repr(align(64))]
    struct Aligned<T>(T);

    /// AMX must be [available](crate::amx::is_available).
    #[target_feature(enable = "avx512bw")]
    pub unsafe fn run(
        Product { weights, bias, depth }: Product,
        input: &[f32],
        output: &mut [f32],
    ) {
        let (inputs, outputs) = (depth * BLOCK, bias.len() * BLOCK);
        let mut rounded =
            vec![Aligned([[0_u16; BLOCK]; BLOCK]); (input.len() / inputs).div_ceil(BLOCK) * depth];
        for (row, values) in input.chunks(inputs).enumerate() {
            for (block, values) in values.as_chunks::<BLOCK>().0.iter().enumerate() {
                rounded[row / BLOCK * depth + block].0[row % BLOCK] =
                    from_fn(|it| (round(values[it]).to_bits() >> 16) as u16);
            }
        }
        let lines_ahead = (size_of::<Tiles>() / 64).div_ceil((rounded.len() / depth).max(1));
        let mut totals = Aligned([[0.0_f32; BLOCK]; BLOCK]);
        // SAFETY: each load and store is of 16 rows of 64 bytes, within one block. A prefetch cannot fault.
        unsafe {
            let _tiles = crate::amx::Tiles::take();
            for (panel, (weights, bias)) in weights.chunks(depth).zip(bias).enumerate() {
                let mut next_panel = weights.as_ptr_range().end.cast::<i8>();
                for (rows, output) in rounded.chunks(depth).zip(output.chunks_mut(BLOCK * outputs))
                {
                    asm!("tilezero tmm0", "tilezero tmm1", "tilezero tmm2", "tilezero tmm3");
                    for (rows, tiles) in rows.iter().zip(weights) {
                        asm!(
                            "tileloaddt1 tmm4, [{rows} + {line}]",
                            "tileloadd tmm6, [{tiles} + {line}]",
                            "tdpbf16ps tmm0, tmm4, tmm6",
                            "tileloadd tmm7, [{tiles} + {line} + 1024]",
                            "tdpbf16ps tmm1, tmm4, tmm7",
                            "tileloaddt1 tmm5, [{rows} + {line} + 1024]",
                            "tdpbf16ps tmm2, tmm5, tmm6",
                            "tdpbf16ps tmm3, tmm5, tmm7",
                            rows = in(reg) rows, tiles = in(reg) tiles, line = in(reg) 4 * SIDE,
                        );
                        for _ in 0..lines_ahead {
                            _mm_prefetch::<_MM_HINT_T1>(next_panel);
                            next_panel = next_panel.wrapping_add(64);
                        }
                    }
                    asm!(
                        "tilestored [{totals} + {row}], tmm0",
                        "tilestored [{totals} + {row} + 64], tmm1",
                        "tilestored [{totals} + {row} + 2048], tmm2",
                        "tilestored [{totals} + {row} + 2112], tmm3",
                        totals = in(reg) &mut totals, row = in(reg) 4 * BLOCK,
                    );
                    for (output, totals) in output.chunks_mut(outputs).zip(&totals.0) {
                        output.as_chunks_mut::<BLOCK>().0[panel] =
                            from_fn(|it| totals[it] + bias[it]);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(count: usize, seed: usize) -> Vec<f32> {
        let value = |it: usize| ((it * it + seed) % 1009) as f32 - 504.5;
        (0..count).map(|it| value(it) * 1.7_f32.powi((it * 7 % 23) as i32 - 20)).collect()
    }

    #[test]
    fn every_instruction_set_gives_the_same_bits() {
        for (rows, inputs, outputs) in [(1, 32, 32), (33, 96, 64), (70, 160, 96)] {
            let (mut input, bias) = (noise(rows * inputs, 1), noise(outputs, 2));
            input[..4].copy_from_slice(&[1e-39, -TINY, f32::NAN, 1.0 + 1.0 / 256.0]);
            let halves = noise(inputs * outputs, 3).into_iter().map(|it| round(it).to_bits());
            let halves = Vec::from_iter(halves);
            let weights = Vec::from_iter(halves.chunks(2).map(|it| it[0] >> 16 | it[1]));
            let product = Product::new(&weights, &bias, inputs).unwrap();
            let by = |run: &dyn Fn(&mut [f32])| {
                let mut output = vec![f32::NAN; rows * outputs];
                run(&mut output);
                output
            };
            let plain = by(&|output| product.in_floats::<1>(&input, output, |x, y, z| x * y + z));
            assert_eq!(by(&|output| product.run(&input, output)), plain);
            #[cfg(target_arch = "x86_64")]
            // SAFETY: each is called only if the processor has its instructions.
            unsafe {
                if is_x86_feature_detected!("avx512f") {
                    assert_eq!(by(&|output| product.on_avx512(&input, output)), plain);
                }
                if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
                    assert_eq!(by(&|output| product.on_avx2(&input, output)), plain);
                }
            }
        }
    }

    #[test]
    fn weights_of_another_size_are_refused() {
        let (weights, bias) = (vec![0; 64 * 32 / 2], [0.0; 64]);
        assert!(Product::new(&weights, &bias[..32], 64).is_some());
        for (bias, inputs) in
            [(64, 64), (32, 32), (32, 65), (31, 64), (0, 0)].map(|it| (&bias[..it.0], it.1))
        {
            assert!(Product::new(&weights, bias, inputs).is_none());
        }
    }
}
