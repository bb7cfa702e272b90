//! Reads a scan's codes to find where its units end, and keeps any wanted coefficients (ITU-T T.81, annexes F and G).

use super::baseline::huffman::{Bits, QuickCodes};
use super::baseline::progressive::Block;
use super::scans::Scan;

/// The DC and the AC codes of one block in a unit, if they are defined.
pub type BlockCodes<'a> = [Option<QuickCodes<'a>>; 2];

/// One restart interval.
pub struct Units<'a> {
    scan: &'a Scan<'a>,
    codes: &'a [BlockCodes<'a>],
    data: &'a [u8],
    bits: Bits,
    /// How many blocks, from this one on, have no more new coefficients.
    ended: u32,
    /// The first coefficient of each component's latest block.
    dc: [i16; 4],
}

impl<'a> Units<'a> {
    /// `data` is unstuffed.
    pub fn new(scan: &'a Scan, codes: &'a [BlockCodes], data: &'a [u8]) -> Self {
        Self { scan, codes, data, bits: Bits::default(), ended: 0, dc: [0; 4] }
    }

    pub fn bytes_read(&self) -> usize {
        self.bits.bytes_read()
    }

    /// Whether a run of empty blocks goes on beyond the units that were read.
    pub fn has_more_blocks(&self) -> bool {
        self.ended > 0
    }

    /// Reads one unit into as many `blocks` as there are. If it is one block, `begun` has a bit for each
    /// coefficient that is not zero.
    #[inline(always)]
    pub fn read(&mut self, begun: &mut u64, blocks: &mut [Block]) -> Option<()> {
        let (first, last) = (u32::from(*self.scan.band.start()), u32::from(*self.scan.band.end()));
        for (index, [dc, ac]) in self.codes.iter().enumerate() {
            let mut block = blocks.get_mut(index);
            if first == 0 {
                let value = self.first_coefficient(dc, self.scan.owners[index])?;
                block.iter_mut().for_each(|it| it[0] |= value << self.scan.bits[1]);
            }
            match (last, self.scan.refines()) {
                (0, _) => {}
                (_, false) => self.begin(ac, first.max(1), last, begun, block)?,
                (_, true) => self.refine(ac, first.max(1), last, begun, block)?,
            }
            self.ended = self.ended.saturating_sub(1);
        }
        (self.bytes_read() <= self.data.len()).then_some(())
    }

    /// Or one more bit of it.
    #[inline(always)]
    fn first_coefficient(&mut self, codes: &Option<QuickCodes>, component: usize) -> Option<i16> {
        if self.scan.refines() {
            return Some(self.bits.number(self.data, 1) as i16);
        }
        let size = self.symbol(codes).filter(|&it| it <= 16)?;
        let dc = self.dc[component % 4].wrapping_add(self.value(size));
        self.dc[component % 4] = dc;
        Some(dc)
    }

    #[inline(always)]
    fn begin(
        &mut self,
        ac: &Option<QuickCodes>,
        mut at: u32,
        last: u32,
        begun: &mut u64,
        mut block: Option<&mut Block>,
    ) -> Option<()> {
        while self.ended == 0 && at <= last {
            let (zeros, size, value) = self.step(ac)?;
            at += zeros;
            // Decoders let a run of zeros overshoot its block, but no coefficient.
            if size > 0 {
                *begun |= (at <= last).then(|| 1 << at)?;
                block.iter_mut().for_each(|it| it[at as usize % 64] = value << self.scan.bits[1]);
            }
            at += 1;
        }
        Some(())
    }

    #[inline(always)]
    fn refine(
        &mut self,
        ac: &Option<QuickCodes>,
        first: u32,
        last: u32,
        begun: &mut u64,
        mut block: Option<&mut Block>,
    ) -> Option<()> {
        let mut ahead = u64::MAX.checked_shl(first)? & u64::MAX >> (63 - last);
        // Each coefficient that was begun has one more bit. The last one's is the lowest of `more`.
        let (mut old, mut more, shift) = (ahead & *begun, 0_u64, self.scan.bits[1]);
        while ahead != 0 {
            let (zeros, size, value) = if self.ended == 0 { self.step(ac)? } else { (0, 0, 0) };
            let mut free = if self.ended == 0 { ahead & !old } else { 0 };
            // A loop of any length would be mispredicted, and most runs are short.
            (0..3).for_each(|it| free &= free.wrapping_sub(u64::from(it < zeros)));
            (3..zeros).for_each(|_| free &= free.wrapping_sub(1));
            let (passed, place) =
                (ahead & (free ^ free.wrapping_sub(1)), free & free.wrapping_neg());
            let mut count = (passed & old).count_ones();
            if count > 24 {
                (more, count) = (
                    more << (count / 2) | u64::from(self.bits.number(self.data, count / 2)),
                    count - count / 2,
                );
                self.bits.refill(self.data);
            }
            if size == 0 {
                self.bits.refill(self.data);
            }
            more = more << count | u64::from(self.bits.held_number(count));
            if size > 0 {
                *begun |= (size == 1 && place != 0).then_some(place)?;
                block
                    .iter_mut()
                    .for_each(|it| it[place.trailing_zeros() as usize % 64] = value << shift);
            }
            ahead &= !passed;
        }
        if let Some(block) = block {
            while let Some(at) = old.checked_ilog2() {
                let value = &mut block[at as usize];
                *value = value.wrapping_add((value.signum() * (more & 1) as i16) << shift);
                (old, more) = (old ^ 1 << at, more >> 1);
            }
        }
        Some(())
    }

    /// Goes past a run of zeros and a coefficient, and gives the length of each and the value.
    #[inline(always)]
    fn step(&mut self, ac: &Option<QuickCodes>) -> Option<(u32, u32, i16)> {
        let symbol = self.symbol(ac)?;
        let (zeros, size) = (symbol >> 4, symbol & 15);
        if size == 0 && zeros < 15 {
            self.ended = (1 << zeros) + self.bits.held_number(zeros);
        }
        Some((zeros, size, self.value(size)))
    }

    /// It follows a symbol, and is negative if its first bit is zero.
    #[inline(always)]
    fn value(&mut self, size: u32) -> i16 {
        let (bits, range) = (self.bits.held_number(size), 1 << size);
        bits.wrapping_sub(u32::from(bits < range / 2) * (range - 1)) as i16
    }

    /// It leaves at least 40 bits in the window.
    #[inline(always)]
    fn symbol(&mut self, codes: &Option<QuickCodes>) -> Option<u32> {
        self.bits.symbol(self.data, codes.as_ref()?).map(u32::from)
    }
}
