//! The vectors of x86.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::simd::Vector;

/// Each body sees its vectors as `self.0`, which the instructions on floats take, or through [`cast`].
macro_rules! implement {
    ($vector:ident($register:ty), $features:literal, $saturates:literal, $(fn $name:ident($($argument:tt)*) $(-> $result:ty)? $body:block)*) => {
        #[derive(Clone, Copy)]
        #[repr(transparent)]
        pub struct $vector($register);

        // SAFETY: any bits are a register's value.
        unsafe impl bytemuck::Zeroable for $vector {}
        unsafe impl bytemuck::Pod for $vector {}

        impl Vector for $vector {
            const LANES: usize = size_of::<Self>() / 4;
            const SATURATES: bool = $saturates;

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
    ($vector:ident, $features:literal, $saturates:literal, $bytes:ident, $halves:ident) => {
        implement! { $vector(__m256), $features, $saturates,
            fn splat(word: f32) -> Self { Self(_mm256_set1_ps(word)) }
            fn splat_two(from: *const f32) -> Self { cast(_mm256_set1_epi64x(from.cast::<i64>().read_unaligned())) }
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
            fn with_low_halves(self, other: Self) -> Self { cast(_mm256_blend_epi16::<0x55>(cast(self), cast(other))) }
            fn shift_left(self, bits: Self) -> Self { cast(_mm256_sllv_epi32(cast(self), cast(bits))) }
            fn shift_right(self, bits: Self) -> Self { cast(_mm256_srlv_epi32(cast(self), cast(bits))) }
            fn add_integers(self, other: Self) -> Self { cast(_mm256_add_epi32(cast(self), cast(other))) }
            fn add_neighbours(self, other: Self) -> Self {
                cast(_mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_hadd_epi32(cast(self), cast(other))))
            }
            fn max_bytes(self, other: Self) -> Self { cast(_mm256_max_epu8(cast(self), cast(other))) }
            fn to_floats(self) -> Self { Self(_mm256_cvtepi32_ps(cast(self))) }
            fn to_integers(self) -> Self { cast(_mm256_cvtps_epi32(self.0)) }
            fn load_bytes(from: *const u8) -> Self { cast(_mm256_cvtepu8_epi32(_mm_loadl_epi64(from.cast()))) }
            fn store_bytes(self, to: *mut u8) {
                let [low, high] = cast(self);
                let halves = _mm_packs_epi32(low, high);
                _mm_storel_epi64(to.cast(), _mm_packus_epi16(halves, halves))
            }
            fn byte_products(self, b: Self) -> Self { cast(_mm256_maddubs_epi16(cast(self), cast(b))) }
            fn settled(self) -> Self { Self(settled(self.0)) }
            fn add_any_byte_products(self, a: Self, b: Self) -> Self {
                if !Self::SATURATES {
                    return self.add_byte_products(a, b);
                }
                let even = _mm256_srai_epi16::<8>(_mm256_slli_epi16::<8>(cast(b)));
                self.add_half_products(a.and(Self::splat_bits(0x00ff_00ff)), cast(even))
                    .add_half_products(cast(_mm256_srli_epi16::<8>(cast(a))), cast(_mm256_srai_epi16::<8>(cast(b))))
            }
            fn shift_right_signed(self, bits: Self) -> Self { cast(_mm256_srav_epi32(cast(self), cast(bits))) }
            fn sub_integers(self, other: Self) -> Self { cast(_mm256_sub_epi32(cast(self), cast(other))) }
            fn mul_integers(self, other: Self) -> Self { cast(_mm256_mullo_epi32(cast(self), cast(other))) }
            fn add_halves(self, other: Self) -> Self { cast(_mm256_add_epi16(cast(self), cast(other))) }
            fn sub_halves(self, other: Self) -> Self { cast(_mm256_sub_epi16(cast(self), cast(other))) }
            fn load_halves(from: *const u8) -> Self { cast(_mm256_cvtepu8_epi16(_mm_loadu_si128(from.cast()))) }
            fn load_signed_halves(from: *const i8) -> Self { cast(_mm256_cvtepi8_epi16(_mm_loadu_si128(from.cast()))) }
            fn narrow(four: [Self; 4], zero: u8) -> Self {
                let ([a, b, c, d], zero) = (cast::<_, [__m256i; 4]>(four), _mm256_set1_epi16(zero.into()));
                let low = _mm256_adds_epi16(_mm256_packs_epi32(a, b), zero);
                cast(_mm256_packus_epi16(low, _mm256_adds_epi16(_mm256_packs_epi32(c, d), zero)))
            }
            fn interleaved(self) -> Self { cast(_mm256_shuffle_epi8(cast(self), cast([TRANSPOSITION; 2]))) }
            fn concatenated(self) -> Self { cast(_mm256_permutevar8x32_epi32(cast(self), cast([0, 4, 1, 5, 2, 6, 3, 7]))) }
            fn look_up(self, table: &[u32; 256]) -> Self { cast(_mm256_i32gather_epi32::<4>(table.as_ptr().cast(), cast(self))) }
            fn look_up_bytes(self, table: &[u8; 256]) -> Self {
                let (mut found, mut places) = (_mm256_setzero_si256(), cast(self));
                for sixteen in table.as_chunks::<16>().0 {
                    // A place with its top bit set finds zero.
                    let within = _mm256_adds_epu8(places, _mm256_set1_epi8(0x70));
                    found = _mm256_or_si256(found, _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(cast(*sixteen)), within));
                    places = _mm256_sub_epi8(places, _mm256_set1_epi8(16));
                }
                cast(found)
            }
        }
    };
}

implement_256_bits!(Avx2, "avx2,fma,popcnt", true, add_byte_products, add_half_products);
implement_256_bits!(
    AvxVnni,
    "avx2,fma,popcnt,avxvnni",
    false,
    _mm256_dpbusd_avx_epi32,
    _mm256_dpwssd_avx_epi32
);

implement! { Avx512(__m512), "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,popcnt", false,
    fn splat(word: f32) -> Self { Self(_mm512_set1_ps(word)) }
    fn splat_two(from: *const f32) -> Self { cast(_mm512_set1_epi64(from.cast::<i64>().read_unaligned())) }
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
    fn with_low_halves(self, other: Self) -> Self { cast(_mm512_mask_blend_epi16(0x5555_5555, cast(self), cast(other))) }
    fn shift_left(self, bits: Self) -> Self { cast(_mm512_sllv_epi32(cast(self), cast(bits))) }
    fn shift_right(self, bits: Self) -> Self { cast(_mm512_srlv_epi32(cast(self), cast(bits))) }
    fn add_integers(self, other: Self) -> Self { cast(_mm512_add_epi32(cast(self), cast(other))) }
    fn add_neighbours(self, other: Self) -> Self {
        let even = _mm512_setr_epi32(0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30);
        let odd = _mm512_add_epi32(even, _mm512_set1_epi32(1));
        let (a, b) = (cast(self), cast(other));
        cast(_mm512_add_epi32(_mm512_permutex2var_epi32(a, even, b), _mm512_permutex2var_epi32(a, odd, b)))
    }
    fn max_bytes(self, other: Self) -> Self { cast(_mm512_max_epu8(cast(self), cast(other))) }
    fn to_floats(self) -> Self { Self(_mm512_cvtepi32_ps(cast(self))) }
    fn to_integers(self) -> Self { cast(_mm512_cvtps_epi32(self.0)) }
    fn load_bytes(from: *const u8) -> Self { cast(_mm512_cvtepu8_epi32(_mm_loadu_si128(from.cast()))) }
    fn store_bytes(self, to: *mut u8) {
        _mm_storeu_si128(to.cast(), _mm512_cvtusepi32_epi8(_mm512_max_epi32(cast(self), _mm512_setzero_si512())))
    }
    fn byte_products(self, b: Self) -> Self { cast(_mm512_maddubs_epi16(cast(self), cast(b))) }
    fn add_any_byte_products(self, a: Self, b: Self) -> Self { self.add_byte_products(a, b) }
    fn shift_right_signed(self, bits: Self) -> Self { cast(_mm512_srav_epi32(cast(self), cast(bits))) }
    fn sub_integers(self, other: Self) -> Self { cast(_mm512_sub_epi32(cast(self), cast(other))) }
    fn mul_integers(self, other: Self) -> Self { cast(_mm512_mullo_epi32(cast(self), cast(other))) }
    fn add_halves(self, other: Self) -> Self { cast(_mm512_add_epi16(cast(self), cast(other))) }
    fn sub_halves(self, other: Self) -> Self { cast(_mm512_sub_epi16(cast(self), cast(other))) }
    fn load_halves(from: *const u8) -> Self { cast(_mm512_cvtepu8_epi16(_mm256_loadu_si256(from.cast()))) }
    fn load_signed_halves(from: *const i8) -> Self { cast(_mm512_cvtepi8_epi16(_mm256_loadu_si256(from.cast()))) }
    fn narrow(four: [Self; 4], zero: u8) -> Self {
        let ([a, b, c, d], zero) = (cast::<_, [__m512i; 4]>(four), _mm512_set1_epi16(zero.into()));
        let low = _mm512_adds_epi16(_mm512_packs_epi32(a, b), zero);
        cast(_mm512_packus_epi16(low, _mm512_adds_epi16(_mm512_packs_epi32(c, d), zero)))
    }
    fn interleaved(self) -> Self { cast(_mm512_shuffle_epi8(cast(self), cast([TRANSPOSITION; 4]))) }
    fn concatenated(self) -> Self { cast(_mm512_permutexvar_epi32(cast(TRANSPOSITION.map(u32::from)), cast(self))) }
    fn look_up(self, table: &[u32; 256]) -> Self {
        let (places, mut found) = (cast(self), [_mm512_setzero_si512(); 8]);
        for (found, words) in found.iter_mut().zip(table.as_chunks::<32>().0) {
            let [low, high] = cast(*words);
            *found = _mm512_permutex2var_epi32(low, places, high);
        }
        for (bit, count) in [(32, 4), (64, 2), (128, 1)] {
            let is_set = _mm512_test_epi32_mask(places, _mm512_set1_epi32(bit));
            for it in 0..count {
                found[it] = _mm512_mask_blend_epi32(is_set, found[2 * it], found[2 * it + 1]);
            }
        }
        cast(found[0])
    }
    fn look_up_bytes(self, table: &[u8; 256]) -> Self {
        let even = look_up_low_bytes(cast(self), cast(*table));
        let odd = look_up_low_bytes(_mm512_srli_epi16::<8>(cast(self)), cast(*table));
        cast(_mm512_mask_blend_epi8(0xaaaa_aaaa_aaaa_aaaa, even, _mm512_slli_epi16::<8>(odd)))
    }
}

/// Of a square of four by four.
const TRANSPOSITION: [u8; 16] = [0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15];

/// For the low byte of each half. It reads the table by halves, as not all that have VNNI can permute bytes.
#[inline(always)]
unsafe fn look_up_low_bytes(places: __m512i, [a, b, c, d]: [__m512i; 4]) -> __m512i {
    unsafe {
        let half = _mm512_srli_epi16::<1>(places);
        let found = _mm512_mask_blend_epi16(
            _mm512_test_epi16_mask(places, _mm512_set1_epi16(128)),
            _mm512_permutex2var_epi16(a, half, b),
            _mm512_permutex2var_epi16(c, half, d),
        );
        let is_odd = _mm512_test_epi16_mask(places, _mm512_set1_epi16(1));
        _mm512_mask_srli_epi16::<8>(found, is_odd, found)
    }
}

#[inline(always)]
unsafe fn add_byte_products(sums: __m256i, a: __m256i, b: __m256i) -> __m256i {
    unsafe { add_half_products(sums, _mm256_maddubs_epi16(a, b), _mm256_set1_epi16(1)) }
}

#[inline(always)]
unsafe fn add_half_products(sums: __m256i, a: __m256i, b: __m256i) -> __m256i {
    unsafe { _mm256_add_epi32(sums, _mm256_madd_epi16(a, b)) }
}

#[inline]
#[target_feature(enable = "avx2")]
fn settled(mut vector: __m256) -> __m256 {
    // SAFETY: it does nothing.
    unsafe {
        std::arch::asm!("/* {0} */", inout(ymm_reg) vector, options(nostack, preserves_flags, readonly))
    };
    vector
}
