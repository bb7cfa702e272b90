//! Reads a scan's codes only to find where its units end (ITU-T T.81, annexes F and G).

use super::baseline::huffman::{Bits, Codes};
use super::scans::Scan;

/// The DC and the AC codes of one block in a unit, if they are defined.
pub type BlockCodes<'a> = [Option<Codes<'a>>; 2];

/// One restart interval.
pub struct Units<'a> {
    scan: &'a Scan<'a>,
    codes: &'a [BlockCodes<'a>],
    data: &'a [u8],
    bits: Bits,
    /// How many blocks, from this one on, have no more new coefficients.
    ended: u32,
}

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

    /// Reads one unit. If that is one block, `begun` has a bit for each coefficient that is not zero.
    pub fn read(&mut self, begun: &mut u64) -> Option<()> {
        let (first, last) = (u32::from(*self.scan.band.start()), u32::from(*self.scan.band.end()));
        for [dc, ac] in self.codes {
            if first == 0 {
                let size = if self.scan.refines { 1 } else { self.symbol(dc)? };
                (size <= 16).then(|| self.bits.number(self.data, size))?;
            }
            match (last, self.scan.refines) {
                (0, _) => {}
                (_, false) => self.begin(ac, first.max(1), last, begun)?,
                (_, true) => self.refine(ac, first.max(1), last, begun)?,
            }
            self.ended = self.ended.saturating_sub(1);
        }
        (self.bytes_read() <= self.data.len()).then_some(())
    }

    fn begin(&mut self, ac: &Option<Codes>, mut at: u32, last: u32, begun: &mut u64) -> Option<()> {
        while self.ended == 0 && at <= last {
            let (zeros, size) = self.step(ac)?;
            at += zeros;
            // Decoders let a run of zeros overshoot its block, but no coefficient.
            if size > 0 {
                *begun |= (at <= last).then(|| 1 << at)?;
            }
            at += 1;
        }
        Some(())
    }

    fn refine(&mut self, ac: &Option<Codes>, first: u32, last: u32, begun: &mut u64) -> Option<()> {
        let mut ahead = u64::MAX.checked_shl(first)? & u64::MAX >> (63 - last);
        while ahead != 0 {
            let (zeros, size) = if self.ended == 0 { self.step(ac)? } else { (0, 0) };
            let mut free = if self.ended == 0 { ahead & !*begun } else { 0 };
            (0..zeros).for_each(|_| free &= free.wrapping_sub(1));
            let (passed, place) =
                (ahead & (free ^ free.wrapping_sub(1)), free & free.wrapping_neg());
            // Each coefficient that was begun has one more bit.
            let more = (passed & *begun).count_ones();
            self.bits.number(self.data, more / 2);
            self.bits.number(self.data, more - more / 2);
            if size > 0 {
                *begun |= (size == 1 && place != 0).then_some(place)?;
            }
            ahead &= !passed;
        }
        Some(())
    }

    /// Goes past a run of zeros and a coefficient, and gives the length of each.
    fn step(&mut self, ac: &Option<Codes>) -> Option<(u32, u32)> {
        let symbol = self.symbol(ac)?;
        let (zeros, size) = (symbol >> 4, symbol & 15);
        if size > 0 {
            self.bits.number(self.data, size);
        } else if zeros < 15 {
            self.ended = (1 << zeros) + self.bits.number(self.data, zeros);
        }
        Some((zeros, size))
    }

    fn symbol(&mut self, codes: &Option<Codes>) -> Option<u32> {
        self.bits.symbol(self.data, codes.as_ref()?).map(u32::from)
    }
}
