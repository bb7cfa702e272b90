//! The vectors of x86.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::simd::Vector;

/// Each body sees its vectors as `self.0`, which the instructions on floats take, or through [`cast`].
macro_rules! implement {
    ($vector:ident($register:ty), $features:literal, $(fn $name:ident($($argument:tt)*) $(-> $result:ty)? $body:block)*) => {
        #[derive(Clone, Copy)]
        #[repr(transparent)]
        pub struct $vector($register);

        // SAFETY: any bits are a register's value.
        unsafe impl bytemuck::Zeroable for $vector {}
        unsafe impl bytemuck::Pod for $vector {}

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

macro_rules! implement_256_bits {
    ($vector:ident, $features:literal, $bytes:ident, $halves:ident) => {
        implement! { $vector(__m256), $features,
            fn splat(word: f32) -> Self { Self(_mm256_set1_ps(word)) }
            fn load(from: *const f32) -> Self { Self(_mm256_loadu_ps(from)) }
            fn store(self, to: *mut f32) { _mm256_storeu_ps(to, self.0) }
            fn add(self, other: Self) -> Self { Self(_mm256_add_ps(self.0, other.0)) }
            fn sub(self, other: Self) -> Self { Self(_mm256_sub_ps(self.0, other.0)) }
            fn mul(self, other: Self) -> Self { Self(_mm256_mul_ps(self.0, other.0)) }
            fn div(self, other: Self) -> Self { Self(_mm256_div_ps(self.0, other.0)) }
            fn add_product(self, a: Self, b: Self) -> Self { Self(_mm256_fmadd_ps(a.0, b.0, self.0)) }
            fn max(self, other: Self) -> Self { Self(_mm256_max_ps(self.0, other.0)) }
            fn min(self, other: Self) -> Self { Self(_mm256_min_ps(self.0, other.0)) }
            fn nonzero(self) -> u32 {
                _mm256_movemask_ps(cast(_mm256_cmpeq_epi32(cast(self), _mm256_setzero_si256()))) as u32 ^ 0xff
            }
            fn add_byte_products(self, a: Self, b: Self) -> Self { cast($bytes(cast(self), cast(a), cast(b))) }
            fn add_half_products(self, a: Self, b: Self) -> Self { cast($halves(cast(self), cast(a), cast(b))) }
            fn and(self, other: Self) -> Self { cast(_mm256_and_si256(cast(self), cast(other))) }
            fn or(self, other: Self) -> Self { cast(_mm256_or_si256(cast(self), cast(other))) }
            fn shift_left(self, bits: Self) -> Self { cast(_mm256_sllv_epi32(cast(self), cast(bits))) }
            fn shift_right(self, bits: Self) -> Self { cast(_mm256_srlv_epi32(cast(self), cast(bits))) }
            fn add_integers(self, other: Self) -> Self { cast(_mm256_add_epi32(cast(self), cast(other))) }
            fn max_bytes(self, other: Self) -> Self { cast(_mm256_max_epu8(cast(self), cast(other))) }
            fn to_floats(self) -> Self { Self(_mm256_cvtepi32_ps(cast(self))) }
            fn to_integers(self) -> Self { cast(_mm256_cvtps_epi32(self.0)) }
            fn load_bytes(from: *const u8) -> Self { cast(_mm256_cvtepu8_epi32(_mm_loadl_epi64(from.cast()))) }
            fn store_bytes(self, to: *mut u8) {
                let [low, high] = cast(self);
                let halves = _mm_packs_epi32(low, high);
                _mm_storel_epi64(to.cast(), _mm_packus_epi16(halves, halves))
            }
            fn interleave_bytes(four: [Self; 4]) -> Self {
                cast(_mm256_shuffle_epi8(pack_256_bits(cast(four)), cast([TRANSPOSITION; 2])))
            }
            fn concatenate_bytes(four: [Self; 4]) -> Self {
                cast(_mm256_permutevar8x32_epi32(pack_256_bits(cast(four)), cast([0, 4, 1, 5, 2, 6, 3, 7])))
            }
        }
    };
}

implement_256_bits!(Avx2, "avx2,fma,popcnt", add_byte_products, add_half_products);
implement_256_bits!(
    AvxVnni,
    "avx2,fma,popcnt,avxvnni",
    _mm256_dpbusd_avx_epi32,
    _mm256_dpwssd_avx_epi32
);

implement! { Avx512(__m512), "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,popcnt",
    fn splat(word: f32) -> Self { Self(_mm512_set1_ps(word)) }
    fn load(from: *const f32) -> Self { Self(_mm512_loadu_ps(from)) }
    fn store(self, to: *mut f32) { _mm512_storeu_ps(to, self.0) }
    fn add(self, other: Self) -> Self { Self(_mm512_add_ps(self.0, other.0)) }
    fn sub(self, other: Self) -> Self { Self(_mm512_sub_ps(self.0, other.0)) }
    fn mul(self, other: Self) -> Self { Self(_mm512_mul_ps(self.0, other.0)) }
    fn div(self, other: Self) -> Self { Self(_mm512_div_ps(self.0, other.0)) }
    fn add_product(self, a: Self, b: Self) -> Self { Self(_mm512_fmadd_ps(a.0, b.0, self.0)) }
    fn max(self, other: Self) -> Self { Self(_mm512_max_ps(self.0, other.0)) }
    fn min(self, other: Self) -> Self { Self(_mm512_min_ps(self.0, other.0)) }
    fn nonzero(self) -> u32 { _mm512_test_epi32_mask(cast(self), cast(self)).into() }
    fn add_byte_products(self, a: Self, b: Self) -> Self { cast(_mm512_dpbusd_epi32(cast(self), cast(a), cast(b))) }
    fn add_half_products(self, a: Self, b: Self) -> Self { cast(_mm512_dpwssd_epi32(cast(self), cast(a), cast(b))) }
    fn and(self, other: Self) -> Self { cast(_mm512_and_si512(cast(self), cast(other))) }
    fn or(self, other: Self) -> Self { cast(_mm512_or_si512(cast(self), cast(other))) }
    fn shift_left(self, bits: Self) -> Self { cast(_mm512_sllv_epi32(cast(self), cast(bits))) }
    fn shift_right(self, bits: Self) -> Self { cast(_mm512_srlv_epi32(cast(self), cast(bits))) }
    fn add_integers(self, other: Self) -> Self { cast(_mm512_add_epi32(cast(self), cast(other))) }
    fn max_bytes(self, other: Self) -> Self { cast(_mm512_max_epu8(cast(self), cast(other))) }
    fn to_floats(self) -> Self { Self(_mm512_cvtepi32_ps(cast(self))) }
    fn to_integers(self) -> Self { cast(_mm512_cvtps_epi32(self.0)) }
    fn load_bytes(from: *const u8) -> Self { cast(_mm512_cvtepu8_epi32(_mm_loadu_si128(from.cast()))) }
    fn store_bytes(self, to: *mut u8) {
        _mm_storeu_si128(to.cast(), _mm512_cvtusepi32_epi8(_mm512_max_epi32(cast(self), _mm512_setzero_si512())))
    }
    fn interleave_bytes(four: [Self; 4]) -> Self {
        cast(_mm512_shuffle_epi8(pack_512_bits(cast(four)), cast([TRANSPOSITION; 4])))
    }
    fn concatenate_bytes(four: [Self; 4]) -> Self {
        cast(_mm512_permutexvar_epi32(cast(TRANSPOSITION.map(u32::from)), pack_512_bits(cast(four))))
    }
}

/// Of a square of four by four.
const TRANSPOSITION: [u8; 16] = [0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15];

/// Each 128 bits get four bytes from each vector.
#[inline(always)]
unsafe fn pack_256_bits([a, b, c, d]: [__m256i; 4]) -> __m256i {
    unsafe { _mm256_packus_epi16(_mm256_packs_epi32(a, b), _mm256_packs_epi32(c, d)) }
}

#[inline(always)]
unsafe fn pack_512_bits([a, b, c, d]: [__m512i; 4]) -> __m512i {
    unsafe { _mm512_packus_epi16(_mm512_packs_epi32(a, b), _mm512_packs_epi32(c, d)) }
}

#[inline(always)]
unsafe fn add_byte_products(sums: __m256i, a: __m256i, b: __m256i) -> __m256i {
    unsafe { add_half_products(sums, _mm256_maddubs_epi16(a, b), _mm256_set1_epi16(1)) }
}

#[inline(always)]
unsafe fn add_half_products(sums: __m256i, a: __m256i, b: __m256i) -> __m256i {
    unsafe { _mm256_add_epi32(sums, _mm256_madd_epi16(a, b)) }
}

/// Into the core's second cache.
#[inline(always)]
pub fn prefetch(line: *const f32) {
    // SAFETY: every x86-64 has the instruction, which takes any address.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(line.cast()) }
}
