//! The vector instructions that the kernels use.

/// A register of 32-bit words, each a float, an integer or four bytes.
///
/// # Safety
/// Every method needs a processor with the instruction set, and is quick only within [`Self::enter`].
pub trait Vector: Copy {
    const LANES: usize;

    unsafe fn enter<T>(kernel: impl FnOnce() -> T) -> T;

    unsafe fn splat(word: f32) -> Self;
    unsafe fn load(from: *const f32) -> Self;
    unsafe fn store(self, to: *mut f32);
    unsafe fn add(self, other: Self) -> Self;
    #[allow(dead_code, reason = "no convolution needs it")]
    unsafe fn sub(self, other: Self) -> Self;
    unsafe fn mul(self, other: Self) -> Self;
    unsafe fn div(self, other: Self) -> Self;
    /// `self + a * b`, rounded once.
    unsafe fn add_product(self, a: Self, b: Self) -> Self;
    /// `other`, if either is NaN.
    unsafe fn max(self, other: Self) -> Self;
    unsafe fn min(self, other: Self) -> Self;
    /// A bit for each word that has any bit set.
    unsafe fn nonzero(self) -> u32;

    /// Adds to each integer the products of four unsigned bytes of `a` and four signed ones of `b`.
    /// Those of `b` must be within [`InstructionSet::largest_weight`].
    unsafe fn add_byte_products(self, a: Self, b: Self) -> Self;
    /// Adds to each integer the products of two signed 16-bit halves of `a` and of `b`.
    #[allow(dead_code, reason = "no convolution needs it")]
    unsafe fn add_half_products(self, a: Self, b: Self) -> Self;
    unsafe fn and(self, other: Self) -> Self;
    unsafe fn or(self, other: Self) -> Self;
    /// Each word by its own count. One of 32 or more gives zero.
    unsafe fn shift_left(self, bits: Self) -> Self;
    unsafe fn shift_right(self, bits: Self) -> Self;
    unsafe fn add_integers(self, other: Self) -> Self;
    unsafe fn max_bytes(self, other: Self) -> Self;
    unsafe fn to_floats(self) -> Self;
    /// Ties go to the even one.
    unsafe fn to_integers(self) -> Self;
    /// One unsigned byte for each integer.
    unsafe fn load_bytes(from: *const u8) -> Self;
    /// Each integer is clipped to an unsigned byte.
    unsafe fn store_bytes(self, to: *mut u8);
    /// Clips the integers of four vectors to unsigned bytes. Each word gets one from each vector.
    unsafe fn interleave_bytes(four: [Self; 4]) -> Self;
    /// The same bytes, with all of the first vector's first.
    unsafe fn concatenate_bytes(four: [Self; 4]) -> Self;

    #[inline(always)]
    unsafe fn splat_bits(word: u32) -> Self {
        unsafe { Self::splat(f32::from_bits(word)) }
    }
}

macro_rules! has {
    ($($feature:tt)*) => {
        cfg_select! {
            target_arch = "x86_64" => $(is_x86_feature_detected!($feature))&&*,
            _ => false,
        }
    };
}

/// ONNX Runtime stores channels of floats in blocks of so many.
pub fn runtime_block() -> usize {
    // A process that computes as an older processor hides AVX-512 after `has!` has read it.
    #[cfg(target_arch = "x86_64")]
    if has!("avx512f") && std::arch::x86_64::__cpuid_count(7, 0).ebx & 1 << 16 != 0 {
        return 16;
    }
    8
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub enum InstructionSet {
    Avx2,
    AvxVnni,
    Avx512,
}

impl InstructionSet {
    /// Those of this processor, the best first.
    pub fn available() -> impl Iterator<Item = Self> {
        let has_avx512 = has!("avx512f" "avx512bw" "avx512dq" "avx512vl" "avx512vnni" "popcnt");
        let has_avx2 = has!("avx2" "fma" "popcnt");
        let has_vnni = has_avx2 && has!("avxvnni");
        let all = [(has_avx512, Self::Avx512), (has_vnni, Self::AvxVnni), (has_avx2, Self::Avx2)];
        all.into_iter().filter_map(|(is_there, set)| is_there.then_some(set))
    }

    /// In size. Plain AVX2 adds each pair of products of bytes in 16 bits.
    pub(crate) fn largest_weight(self) -> u8 {
        if self == Self::Avx2 { 64 } else { 128 }
    }

    pub(crate) fn lanes(self) -> usize {
        match self {
            Self::Avx2 | Self::AvxVnni => 8,
            Self::Avx512 => 16,
        }
    }
}

/// Evaluates `$body` with `$name` as a constant equal to `$value`, which must be one of those listed.
macro_rules! specialise {
    ($name:ident = $value:expr, [$($case:literal)*], $body:expr) => {
        match $value {
            $($case => {
                const $name: usize = $case;
                $body
            })*
            other => unreachable!("there is no kernel for {other}"),
        }
    };
}
pub(crate) use specialise;
