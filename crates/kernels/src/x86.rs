//! The vectors of x86.

use std::arch::x86_64::*;

use crate::simd::Vector;

macro_rules! implement {
    ($vector:ty, $features:literal, $(fn $name:ident($($argument:tt)*) $(-> $result:ty)? $body:block)*) => {
        impl Vector for $vector {
            const LANES: usize = size_of::<Self>() / 4;

            #[inline(never)]
            #[target_feature(enable = $features)]
            unsafe fn enter<T>(kernel: impl FnOnce() -> T) -> T {
                kernel()
            }

            $(#[inline(always)] unsafe fn $name($($argument)*) $(-> $result)? { unsafe { $body } })*
        }
    };
}

pub type Avx2 = __m256;
pub type Avx512 = __m512;

implement! { Avx2, "avx2,fma,popcnt",
    fn splat(word: f32) -> Self { _mm256_set1_ps(word) }
    fn load(from: *const f32) -> Self { _mm256_loadu_ps(from) }
    fn store(self, to: *mut f32) { _mm256_storeu_ps(to, self) }
    fn add(self, other: Self) -> Self { _mm256_add_ps(self, other) }
    fn mul(self, other: Self) -> Self { _mm256_mul_ps(self, other) }
    fn div(self, other: Self) -> Self { _mm256_div_ps(self, other) }
    fn add_product(self, a: Self, b: Self) -> Self { _mm256_fmadd_ps(a, b, self) }
    fn max(self, other: Self) -> Self { _mm256_max_ps(self, other) }
    fn min(self, other: Self) -> Self { _mm256_min_ps(self, other) }
    fn nonzero(self) -> u32 {
        let zeros = _mm256_cmpeq_epi32(_mm256_castps_si256(self), _mm256_setzero_si256());
        _mm256_movemask_ps(_mm256_castsi256_ps(zeros)) as u32 ^ 0xff
    }
    fn add_byte_products(self, a: Self, b: Self) -> Self {
        let pairs = _mm256_maddubs_epi16(_mm256_castps_si256(a), _mm256_castps_si256(b));
        self.add_integers(_mm256_castsi256_ps(_mm256_madd_epi16(pairs, _mm256_set1_epi16(1))))
    }
    fn add_integers(self, other: Self) -> Self {
        _mm256_castsi256_ps(_mm256_add_epi32(_mm256_castps_si256(self), _mm256_castps_si256(other)))
    }
    fn max_bytes(self, other: Self) -> Self {
        _mm256_castsi256_ps(_mm256_max_epu8(_mm256_castps_si256(self), _mm256_castps_si256(other)))
    }
    fn to_floats(self) -> Self { _mm256_cvtepi32_ps(_mm256_castps_si256(self)) }
    fn to_integers(self) -> Self { _mm256_castsi256_ps(_mm256_cvtps_epi32(self)) }
    fn load_bytes(from: *const u8) -> Self {
        _mm256_castsi256_ps(_mm256_cvtepu8_epi32(_mm_loadl_epi64(from.cast())))
    }
    fn store_bytes(self, to: *mut u8) {
        let all = _mm256_castps_si256(self);
        let halves = _mm_packs_epi32(_mm256_castsi256_si128(all), _mm256_extracti128_si256::<1>(all));
        _mm_storel_epi64(to.cast(), _mm_packus_epi16(halves, halves))
    }
}

implement! { Avx512, "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,popcnt",
    fn splat(word: f32) -> Self { _mm512_set1_ps(word) }
    fn load(from: *const f32) -> Self { _mm512_loadu_ps(from) }
    fn store(self, to: *mut f32) { _mm512_storeu_ps(to, self) }
    fn add(self, other: Self) -> Self { _mm512_add_ps(self, other) }
    fn mul(self, other: Self) -> Self { _mm512_mul_ps(self, other) }
    fn div(self, other: Self) -> Self { _mm512_div_ps(self, other) }
    fn add_product(self, a: Self, b: Self) -> Self { _mm512_fmadd_ps(a, b, self) }
    fn max(self, other: Self) -> Self { _mm512_max_ps(self, other) }
    fn min(self, other: Self) -> Self { _mm512_min_ps(self, other) }
    fn nonzero(self) -> u32 {
        _mm512_test_epi32_mask(_mm512_castps_si512(self), _mm512_castps_si512(self)).into()
    }
    fn add_byte_products(self, a: Self, b: Self) -> Self {
        let (a, b) = (_mm512_castps_si512(a), _mm512_castps_si512(b));
        _mm512_castsi512_ps(_mm512_dpbusd_epi32(_mm512_castps_si512(self), a, b))
    }
    fn add_integers(self, other: Self) -> Self {
        _mm512_castsi512_ps(_mm512_add_epi32(_mm512_castps_si512(self), _mm512_castps_si512(other)))
    }
    fn max_bytes(self, other: Self) -> Self {
        _mm512_castsi512_ps(_mm512_max_epu8(_mm512_castps_si512(self), _mm512_castps_si512(other)))
    }
    fn to_floats(self) -> Self { _mm512_cvtepi32_ps(_mm512_castps_si512(self)) }
    fn to_integers(self) -> Self { _mm512_castsi512_ps(_mm512_cvtps_epi32(self)) }
    fn load_bytes(from: *const u8) -> Self {
        _mm512_castsi512_ps(_mm512_cvtepu8_epi32(_mm_loadu_si128(from.cast())))
    }
    fn store_bytes(self, to: *mut u8) {
        _mm_storeu_si128(to.cast(), _mm512_cvtepi32_epi8(_mm512_castps_si512(self)))
    }
}

/// Into the core's second cache.
#[inline(always)]
pub fn prefetch(line: *const f32) {
    // SAFETY: every x86-64 has the instruction, which takes any address.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(line.cast()) }
}
