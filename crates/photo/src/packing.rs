//! From sums to bytes, as the inverse transform and both passes of a resize need.

use fearless_simd::prelude::*;
use fearless_simd::{Simd, i32x16, u32x16};

/// Four samples of each lane as its four bytes. Each is clamped to -128..=127, and 128 is added.
#[inline(always)]
pub fn packed<S: Simd>(samples: [i32x16<S>; 4]) -> u32x16<S> {
    clamped(samples) ^ 0x8080_8080
}

#[inline(always)]
fn clamped<S: Simd>([a, b, c, d]: [i32x16<S>; 4]) -> u32x16<S> {
    // These instructions pack each 16 bytes apart, which the portable ones would undo.
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::*;

        use fearless_simd::{kernel, u8x64, u32x8};

        kernel!(
            #[inline(always)]
            fn wide(avx512: Avx512, all: [__m512i; 4]) -> __m512i {
                _mm512_packs_epi16(
                    _mm512_packs_epi32(all[0], all[1]),
                    _mm512_packs_epi32(all[2], all[3]),
                )
            }
        );
        kernel!(
            #[inline(always)]
            fn narrow(avx2: Avx2, all: [__m256i; 4]) -> __m256i {
                _mm256_packs_epi16(
                    _mm256_packs_epi32(all[0], all[1]),
                    _mm256_packs_epi32(all[2], all[3]),
                )
            }
        );
        let simd = a.simd;
        let by_lane = u8x64::from_fn(simd, |at| (at % 4 * 4 + at / 4 % 4) as u8);
        if let Some(avx512) = simd.level().as_avx512() {
            let bytes = wide(avx512, [a.into(), b.into(), c.into(), d.into()]);
            return u32x16::simd_from(simd, bytes).swizzle_dyn_within_blocks(by_lane);
        }
        if let Some(avx2) = simd.level().as_avx2() {
            let [a, b, c, d] = [a.split(), b.split(), c.split(), d.split()];
            let low = narrow(avx2, [a.0.into(), b.0.into(), c.0.into(), d.0.into()]);
            let high = narrow(avx2, [a.1.into(), b.1.into(), c.1.into(), d.1.into()]);
            let bytes = u32x8::simd_from(simd, low).combine(u32x8::simd_from(simd, high));
            return bytes.swizzle_dyn_within_blocks(by_lane);
        }
    }
    (byte(a) | byte(b) << 8 | byte(c) << 16 | byte(d) << 24).bitcast()
}

#[inline(always)]
fn byte<S: Simd>(samples: i32x16<S>) -> i32x16<S> {
    samples.max(-128).min(127) & 0xFF
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};

    use super::*;

    #[test]
    fn every_kind_of_processor_packs_alike() {
        let sample = |at: usize| [-(1 << 20), 40_000, 0, 0, 0][at % 5] + 6 * at as i32 - 190;
        let expected = Vec::from_iter((0..64).map(|at| (sample(at) + 128).clamp(0, 255) as u8));
        let mut levels = Vec::new();
        levels.extend([Level::new(), Level::baseline()]);
        #[cfg(target_arch = "x86_64")]
        levels.extend(Level::new().as_avx2().map(Level::Avx2));
        for level in levels {
            dispatch!(level, simd => {
                let samples = [0, 1, 2, 3].map(|it| i32x16::from_fn(simd, |lane| sample(4 * lane + it)));
                assert_eq!(packed(samples).to_bytes().as_slice(), expected);
            });
        }
    }
}
