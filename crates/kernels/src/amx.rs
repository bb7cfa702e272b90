//! Products of bytes in Intel's tiles (journal 4151). Their sums are exact, as those of vectors are.

/// A tile has so many rows, each of so many words.
pub const SIDE: usize = 16;

/// A table's first word, and the words from one row to the next.
pub type Rows = (*const f32, usize);

/// Whether this process may use tiles. The first call asks Linux, and forks inherit its answer.
pub fn is_available() -> bool {
    #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
    {
        use std::arch::x86_64::{__cpuid, __cpuid_count};
        const TILES_OF_BYTES: u32 = 0b11 << 24;
        const ARCH_REQ_XCOMP_PERM: libc::c_long = 0x1023;
        const TILE_DATA: libc::c_long = 18;
        static ANSWER: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {
            (__cpuid(0).eax >= 7 && __cpuid_count(7, 0).edx & TILES_OF_BYTES == TILES_OF_BYTES)
                // SAFETY: it takes no pointers.
                && unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, TILE_DATA) } == 0
        });
        *ANSWER
    }
    #[cfg(not(all(target_arch = "x86_64", target_os = "linux")))]
    false
}

macro_rules! instruction {
    ($($words:tt)*) => {{
        #[cfg(target_arch = "x86_64")]
        std::arch::asm!($($words)*, options(nostack, preserves_flags));
    }};
}

macro_rules! load {
    ($tile:literal, $from:expr, $step:expr) => {
        instruction!(concat!("tileloadd tmm", $tile, ", [{} + 4 * {}]"), in(reg) $from, in(reg) $step)
    };
}

macro_rules! store {
    ($tile:literal, $to:expr, $step:expr) => {
        instruction!(concat!("tilestored [{} + 4 * {}], tmm", $tile), in(reg) $to, in(reg) $step)
    };
}

/// This thread's tiles. Linux saves 8 KB more at each switch of threads until it is dropped.
pub struct Tiles(std::marker::PhantomData<*const ()>);

/// One or two tiles of inputs, by up to four tiles' columns of weights.
#[derive(Clone, Copy)]
pub struct Strip {
    pub inputs: (*const f32, Option<*const f32>),
    /// From one input to the next.
    pub step: usize,
    /// A row for each word of an input. All of its columns are used.
    pub weights: Rows,
}

impl Tiles {
    /// # Safety
    /// They are [available](is_available), and nothing else on this thread uses them meanwhile.
    #[inline(always)]
    pub unsafe fn take() -> Self {
        static WHOLE_TILES: [u8; 64] = {
            let (mut bytes, mut tile) = ([0; 64], 0);
            bytes[0] = 1;
            while tile < 8 {
                (bytes[16 + 2 * tile], bytes[48 + tile]) = (4 * SIDE as u8, SIDE as u8);
                tile += 1;
            }
            bytes
        };
        unsafe { instruction!("ldtilecfg [{}]", in(reg) &raw const WHOLE_TILES) };
        Self(std::marker::PhantomData)
    }

    /// Stores a row of `sums` for each input, as wide as the weights. Each of `offsets` is where an
    /// input has the words for the next [`SIDE`] rows of weights.
    ///
    /// # Safety
    /// Both the inputs and the sums have room for whole tiles.
    #[inline(always)]
    pub unsafe fn multiply(
        &self,
        Strip { inputs: (upper, lower), step, weights: (weights, width) }: Strip,
        offsets: impl Iterator<Item = usize> + Clone,
        sums: *mut f32,
        mut each_turn: impl FnMut(),
    ) {
        for column in (0..width).step_by(2 * SIDE) {
            let (is_wide, mut weights) = (column + SIDE < width, weights.wrapping_add(column));
            unsafe {
                instruction!("tilezero tmm0", "tilezero tmm1", "tilezero tmm2", "tilezero tmm3");
                for offset in offsets.clone() {
                    // Loads between the products took a tenth longer.
                    load!(4, upper.add(offset), step);
                    if let Some(lower) = lower {
                        load!(5, lower.add(offset), step);
                    }
                    load!(6, weights, width);
                    if is_wide {
                        load!(7, weights.add(SIDE), width);
                        instruction!("tdpbusd tmm1, tmm4, tmm7");
                    }
                    instruction!("tdpbusd tmm0, tmm4, tmm6");
                    if lower.is_some() {
                        instruction!("tdpbusd tmm2, tmm5, tmm6");
                        if is_wide {
                            instruction!("tdpbusd tmm3, tmm5, tmm7");
                        }
                    }
                    weights = weights.wrapping_add(SIDE * width);
                    each_turn();
                }
                store!(0, sums.add(column), width);
                if is_wide {
                    store!(1, sums.add(column + SIDE), width);
                }
                if lower.is_some() {
                    store!(2, sums.add(SIDE * width + column), width);
                    if is_wide {
                        store!(3, sums.add(SIDE * width + column + SIDE), width);
                    }
                }
            }
        }
    }
}

impl Drop for Tiles {
    #[inline(always)]
    fn drop(&mut self) {
        // SAFETY: they were taken.
        unsafe { instruction!("tilerelease") }
    }
}

/// Room for so many rows of sums, of up to four tiles' columns.
#[repr(align(64))]
pub(crate) struct Sums<const ROWS: usize>(std::mem::MaybeUninit<[[f32; 4 * SIDE]; ROWS]>);

impl<const ROWS: usize> Sums<ROWS> {
    #[inline(always)]
    pub fn new() -> Self {
        Self(std::mem::MaybeUninit::uninit())
    }

    #[inline(always)]
    pub fn start(&mut self) -> *mut f32 {
        self.0.as_mut_ptr().cast()
    }
}
