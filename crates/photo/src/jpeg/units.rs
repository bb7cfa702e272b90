//! Reads a scan's codes to find where its units end, and keeps any wanted coefficients (ITU-T T.81, annexes F and G).

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, Simd, dispatch, i16x32, mask16x32};

use super::baseline::huffman::{Bits, QuickCodes};
use super::baseline::progressive::{Block, Coefficients};
use super::scans::Scan;

/// The DC and the AC codes of one block in a unit, if they are defined.
pub type BlockCodes<'a> = [Option<QuickCodes<'a>>; 2];

/// One restart interval.
#[derive(Clone, Copy)]
pub struct Units<'a> {
    scan: &'a Scan<'a>,
    codes: &'a [BlockCodes<'a>],
    data: &'a [u8],
    bits: Bits,
    /// How many blocks, from this one on, have no more new coefficients.
    ended: u32,
}

/// The first and last of the coefficients after a block's first, and how many bits they still lack.
#[derive(Clone, Copy)]
struct Band(u32, u32, u32);

impl<'a> Units<'a> {
    /// `data` is unstuffed.
    pub fn new(scan: &'a Scan, codes: &'a [BlockCodes], data: &'a [u8]) -> Self {
        Self { scan, codes, data, bits: Bits::default(), ended: 0 }
    }

    pub fn bytes_read(&self) -> usize {
        self.bits.bytes_read()
    }

    /// Whether a run of empty blocks goes on beyond the units that were read.
    pub fn has_more_blocks(&self) -> bool {
        self.ended > 0
    }

    /// Reads these `units` of the scan. If it has no first coefficients, `begun` has for each unit a
    /// bit for each coefficient that is not zero.
    pub fn read(
        &mut self,
        units: Range<usize>,
        begun: &mut [u64],
        kept: &mut Coefficients,
    ) -> Option<()> {
        let (scan, level) = (self.scan, Level::new());
        let band = Band(
            (*scan.band.start()).max(1).into(),
            (*scan.band.end()).into(),
            scan.bits[1].into(),
        );
        // Most of a progressive photo is in the first two kinds of scan, so each has its own loop.
        match (self.codes, scan.band.contains(&0) || scan.band.is_empty(), scan.refines()) {
            ([[_, Some(ac)]], false, false) => dispatch!(level, _ => self.each(
                units,
                #[inline(always)]
                |this, unit, [column, row]| {
                    if this.ended == 0 {
                        let block = kept.of_scan(scan, column, row).first_mut();
                        this.begin(Some(ac), band, begun.get_mut(unit).unwrap_or(&mut 0), block)?;
                    }
                    this.ended = this.ended.saturating_sub(1);
                    Some(())
                },
            )),
            ([[_, Some(ac)]], false, true) => dispatch!(level, simd => self.each(
                units,
                #[inline(always)]
                |this, unit, [column, row]| {
                    let (mut unused, block) = (0, kept.of_scan(scan, column, row).first_mut());
                    this.refine(simd, Some(ac), band, begun.get_mut(unit).unwrap_or(&mut unused), block)?;
                    this.ended = this.ended.saturating_sub(1);
                    Some(())
                },
            )),
            _ => {
                let (mut dc, mut unused) = ([0; 4], 0);
                dispatch!(level, simd => self.each(
                    units,
                    #[inline(always)]
                    |this, unit, [column, row]| {
                        let begun = begun.get_mut(unit).unwrap_or(&mut unused);
                        this.unit(simd, band, &mut dc, begun, kept.of_scan(scan, column, row))
                    },
                ))
            }
        }
    }

    /// `read` gets each unit's number, and its column and row.
    #[inline(always)]
    fn each(
        &mut self,
        units: Range<usize>,
        mut read: impl FnMut(&mut Self, usize, [usize; 2]) -> Option<()>,
    ) -> Option<()> {
        // A copy can stay in registers.
        let (mut this, across, mut is_sound) = (*self, self.scan.units[0], true);
        let (mut column, mut row) = (units.start % across, units.start / across);
        for unit in units {
            if read(&mut this, unit, [column, row]).is_none() || this.bytes_read() > this.data.len()
            {
                is_sound = false;
                break;
            }
            (column, row) = if column + 1 == across { (0, row + 1) } else { (column + 1, row) };
        }
        *self = this;
        is_sound.then_some(())
    }

    /// Reads one unit into as many `blocks` as there are. `dc` is the first coefficient of each
    /// component's latest block.
    #[inline(always)]
    fn unit<S: Simd>(
        &mut self,
        simd: S,
        band: Band,
        dc: &mut [i16; 4],
        begun: &mut u64,
        blocks: &mut [Block],
    ) -> Option<()> {
        let (has_first, refines) = (*self.scan.band.start() == 0, self.scan.refines());
        for (index, ([dc_codes, ac], owner)) in self.codes.iter().zip(&self.scan.owners).enumerate()
        {
            let mut block = blocks.get_mut(index);
            if has_first {
                let value = match refines {
                    true => self.bits.number(self.data, 1) as i16,
                    false => {
                        let size = self.symbol(dc_codes.as_ref()).filter(|&it| it <= 16)?;
                        dc[owner % 4] = dc[owner % 4].wrapping_add(self.value(size));
                        dc[owner % 4]
                    }
                };
                block.iter_mut().for_each(|it| it[0] |= value << band.2);
            }
            match (band.1, refines) {
                (0, _) => {}
                (_, false) if self.ended > 0 => {}
                (_, false) => self.begin(ac.as_ref(), band, begun, block)?,
                (_, true) => self.refine(simd, ac.as_ref(), band, begun, block)?,
            }
            self.ended = self.ended.saturating_sub(1);
        }
        Some(())
    }

    #[inline(always)]
    fn begin(
        &mut self,
        ac: Option<&QuickCodes>,
        Band(mut at, last, shift): Band,
        begun: &mut u64,
        block: Option<&mut Block>,
    ) -> Option<()> {
        let (mut new, mut unkept) = (0, [0; 64]);
        let block = block.unwrap_or(&mut unkept);
        while at <= last {
            let symbol = self.symbol(ac)?;
            let (zeros, size) = (symbol >> 4, symbol & 15);
            at += zeros;
            // Decoders let a run of zeros overshoot its block, but no coefficient.
            if size > 0 {
                new |= (at <= last).then(|| 1 << at)?;
                block[at as usize % 64] = self.value(size) << shift;
            } else if zeros < 15 {
                self.ended = (1 << zeros) + self.bits.held_number(zeros);
                break;
            }
            at += 1;
        }
        *begun |= new;
        Some(())
    }

    #[inline(always)]
    fn refine<S: Simd>(
        &mut self,
        simd: S,
        ac: Option<&QuickCodes>,
        Band(first, last, shift): Band,
        begun: &mut u64,
        block: Option<&mut Block>,
    ) -> Option<()> {
        let all = u64::MAX.checked_shl(first)? & u64::MAX >> (63 - last);
        let (old, mut free) = (all & *begun, all & !*begun);
        // Each coefficient that was begun has one more bit. The last one's is the lowest of `more`.
        let (mut waiting, mut more, mut new, mut positive) = (old, 0, 0, 0);
        while self.ended == 0 && free | waiting != 0 {
            let symbol = self.symbol(ac)?;
            let (zeros, size) = (symbol >> 4, symbol & 15);
            if size == 0 && zeros < 15 {
                self.ended = (1 << zeros) + self.bits.held_number(zeros);
                break;
            }
            let place = deposited(simd, 1 << zeros, free);
            if size > 0 {
                new |= (size == 1 && place != 0).then_some(place)?;
                positive |= place * u64::from(self.bits.held_number(1));
            }
            let passed = waiting & place.wrapping_sub(1);
            more = self.with_bits(more, passed.count_ones());
            (waiting, free) = (waiting ^ passed, free & (place << 1).wrapping_neg());
        }
        self.bits.refill(self.data);
        more = self.with_bits(more, waiting.count_ones());
        *begun |= new;
        if let Some(block) = block.filter(|_| more | new != 0) {
            let grown = deposited(simd, more.reverse_bits().rotate_left(old.count_ones()), old);
            for (half, values) in block.as_chunks_mut::<32>().0.iter_mut().enumerate() {
                let mask =
                    |all: u64| mask16x32::from_bitmask(simd, all >> (32 * half) & 0xFFFF_FFFF);
                let (before, bit) =
                    (i16x32::from_slice(simd, values), i16x32::splat(simd, 1 << shift));
                let after = mask(grown).select(before + before.max(-1).min(1) * bit, before);
                *values = mask(new).select(mask(positive).select(bit, -bit), after).into();
            }
        }
        Some(())
    }

    /// `number` with so many more bits after it. The window must hold 32.
    #[inline(always)]
    fn with_bits(&mut self, mut number: u64, mut count: u32) -> u64 {
        if count > 32 {
            (number, count) = (number << 32 | u64::from(self.bits.held_number(32)), count - 32);
            self.bits.refill(self.data);
        }
        number << count | u64::from(self.bits.held_number(count))
    }

    /// It follows a symbol, and is negative if its first bit is zero.
    #[inline(always)]
    fn value(&mut self, size: u32) -> i16 {
        let (bits, range) = (self.bits.held_number(size), 1 << size);
        bits.wrapping_sub(u32::from(bits < range / 2) * (range - 1)) as i16
    }

    /// It leaves at least 40 bits in the window.
    #[inline(always)]
    fn symbol(&mut self, codes: Option<&QuickCodes>) -> Option<u32> {
        self.bits.symbol(self.data, codes?).map(u32::from)
    }
}

/// The low `bits`, moved to the `places` that are set.
#[inline(always)]
fn deposited<S: Simd>(_simd: S, mut bits: u64, mut places: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(avx2) = _simd.level().as_avx2() {
        fearless_simd::kernel!(
            #[inline(always)]
            fn deposit(avx2: Avx2, bits: u64, places: u64) -> u64 {
                std::arch::x86_64::_pdep_u64(bits, places)
            }
        );
        return deposit(avx2, bits, places);
    }
    let mut all = 0;
    while bits != 0 && places != 0 {
        all |= places & places.wrapping_neg() & (bits & 1).wrapping_neg();
        (bits, places) = (bits >> 1, places & (places - 1));
    }
    all
}
