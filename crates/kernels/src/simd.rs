//! The vector instructions that the kernels use.

/// A register of 32-bit words, each a float, an integer or four bytes.
///
/// # Safety
/// Every method needs a processor with the instruction set, and is quick only within [`Self::enter`].
pub trait Vector: Copy {
    const LANES: usize;
    /// Whether it adds each pair of products of bytes in 16 bits, as plain AVX2 does.
    const SATURATES: bool;

    unsafe fn enter<T>(kernel: impl FnOnce() -> T) -> T;

    unsafe fn splat(word: f32) -> Self;
    /// Two neighbouring words, again and again.
    unsafe fn splat_two(from: *const f32) -> Self;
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
    /// If it [saturates](Self::SATURATES), those of one sign in each half of a word of `b` may add
    /// up to [`PAIR`] at most.
    unsafe fn add_byte_products(self, a: Self, b: Self) -> Self;
    /// The products of bytes, with each pair's sum in 16 bits, which saturate.
    unsafe fn byte_products(self, b: Self) -> Self;
    /// Itself, computed by this point. The compiler would reorder sums, and run out of registers.
    #[inline(always)]
    unsafe fn settled(self) -> Self {
        self
    }
    /// Adds them with no such limit.
    unsafe fn add_any_byte_products(self, a: Self, b: Self) -> Self;
    /// Adds to each integer the products of two signed 16-bit halves of `a` and of `b`.
    unsafe fn add_half_products(self, a: Self, b: Self) -> Self;
    unsafe fn and(self, other: Self) -> Self;
    unsafe fn or(self, other: Self) -> Self;
    /// The high half of each of its words, and the low half of the other's.
    unsafe fn with_low_halves(self, other: Self) -> Self;
    /// Each word by its own count. One of 32 or more gives zero.
    unsafe fn shift_left(self, bits: Self) -> Self;
    unsafe fn shift_right(self, bits: Self) -> Self;
    unsafe fn shift_right_signed(self, bits: Self) -> Self;
    /// All arithmetic on integers and halves wraps around.
    unsafe fn add_integers(self, other: Self) -> Self;
    /// The sum of each two neighbouring integers: its own, and then the other's.
    unsafe fn add_neighbours(self, other: Self) -> Self;
    unsafe fn sub_integers(self, other: Self) -> Self;
    unsafe fn mul_integers(self, other: Self) -> Self;
    unsafe fn add_halves(self, other: Self) -> Self;
    unsafe fn sub_halves(self, other: Self) -> Self;
    unsafe fn max_bytes(self, other: Self) -> Self;
    unsafe fn to_floats(self) -> Self;
    /// Ties go to the even one.
    unsafe fn to_integers(self) -> Self;
    /// One unsigned byte for each integer.
    unsafe fn load_bytes(from: *const u8) -> Self;
    /// One byte for each half.
    unsafe fn load_halves(from: *const u8) -> Self;
    unsafe fn load_signed_halves(from: *const i8) -> Self;
    /// Each integer is clipped to an unsigned byte.
    unsafe fn store_bytes(self, to: *mut u8);
    /// Adds `zero` to the integers of four vectors, and clips them to unsigned bytes. Those are in no
    /// useful order until they are interleaved or concatenated.
    unsafe fn narrow(four: [Self; 4], zero: u8) -> Self;
    /// Each word gets one byte from each vector.
    unsafe fn interleaved(self) -> Self;
    /// All of the first vector's bytes come first.
    unsafe fn concatenated(self) -> Self;
    /// The word at each integer, which must be a byte's value.
    unsafe fn look_up(self, table: &[u32; 256]) -> Self;
    /// The byte at each byte.
    unsafe fn look_up_bytes(self, table: &[u8; 256]) -> Self;

    #[inline(always)]
    unsafe fn splat_bits(word: u32) -> Self {
        unsafe { Self::splat(f32::from_bits(word)) }
    }

    #[allow(dead_code, reason = "no convolution needs it")]
    #[inline(always)]
    unsafe fn concatenate_bytes(four: [Self; 4]) -> Self {
        unsafe { Self::narrow(four, 0).concatenated() }
    }
}

/// So much times a byte still fits 16 bits.
pub const PAIR: i16 = 128;

#[inline(always)]
pub unsafe fn load<V: Vector, const N: usize>(from: *const f32) -> [V; N] {
    unsafe {
        let mut vectors = [V::splat(0.0); N];
        for (n, vector) in vectors.iter_mut().enumerate() {
            *vector = V::load(from.add(n * V::LANES));
        }
        vectors
    }
}

/// Into the core's second cache. Any address will do.
#[inline(always)]
pub fn prefetch(_line: *const f32) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has the instruction, which takes any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_line.cast())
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
    /// AVX-512's vectors, and [tiles](crate::amx) for most products of bytes.
    Amx,
}

impl InstructionSet {
    /// The sets that this processor has, the best first.
    pub fn available() -> impl Iterator<Item = Self> {
        let has_avx512 = has!("avx512f" "avx512bw" "avx512dq" "avx512vl" "avx512vnni" "popcnt");
        let has_avx2 = has!("avx2" "fma" "popcnt");
        let has_vnni = has_avx2 && has!("avxvnni");
        let has_amx = has_avx512 && crate::amx::is_available();
        let all = [
            (has_amx, Self::Amx),
            (has_avx512, Self::Avx512),
            (has_vnni, Self::AvxVnni),
            (has_avx2, Self::Avx2),
        ];
        all.into_iter().filter_map(|(is_there, set)| is_there.then_some(set))
    }

    pub(crate) fn saturates(self) -> bool {
        self == Self::Avx2
    }

    pub(crate) fn lanes(self) -> usize {
        match self {
            Self::Avx2 | Self::AvxVnni => 8,
            Self::Avx512 | Self::Amx => 16,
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

/// Evaluates `$body` with `$vector` as the type of that instruction set.
macro_rules! with_vector {
    ($set:expr, |$vector:ident| $body:expr) => {
        match $set {
            #[cfg(target_arch = "x86_64")]
            $crate::InstructionSet::Avx2 => {
                type $vector = $crate::x86::Avx2;
                $body
            }
            #[cfg(target_arch = "x86_64")]
            $crate::InstructionSet::AvxVnni => {
                type $vector = $crate::x86::AvxVnni;
                $body
            }
            #[cfg(target_arch = "x86_64")]
            $crate::InstructionSet::Avx512 | $crate::InstructionSet::Amx => {
                type $vector = $crate::x86::Avx512;
                $body
            }
            #[cfg(not(target_arch = "x86_64"))]
            _ => unreachable!("no instruction set is available"),
        }
    };
}
pub(crate) use with_vector;

/// Evaluates `$kernel` in a function of its own, which is compiled for the instructions of `$vector`.
macro_rules! entered {
    ($vector:ty, $kernel:expr) => {
        <$vector>::enter(
            #[inline(always)]
            move || $kernel,
        )
    };
}
pub(crate) use entered;

/// A loop over `0..$count`, of at most nine turns. The compiler would not unroll a long one, and would
/// then keep the arrays that it indexes in memory.
macro_rules! unrolled {
    (for $index:ident in $count:expr, $body:expr) => {
        unrolled!($index, $count, $body, 0 1 2 3 4 5 6 7 8)
    };
    ($index:ident, $count:expr, $body:expr, $($turn:literal)*) => {{
        $(let $index: usize = $turn;
        if $index < $count {
            $body
        })*
    }};
}
pub(crate) use unrolled;
