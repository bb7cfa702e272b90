//! Counts the units in a scan's data, however many the image has room for.

use super::scans::{HuffmanTable, Scan};

/// `None` unless the data is whole units and then padding, as an encoder ends a scan.
pub fn count(scan: &Scan, data: &[u8]) -> Option<usize> {
    // What a refinement's bits mean depends on the coefficients so far.
    if scan.refines || scan.band.is_empty() || scan.blocks.is_empty() {
        return None;
    }
    let (mut bits, mut units, mut is_spliced) = (Bits { data, byte: 0, left: 0 }, 0, false);
    while !bits.is_at_padding() {
        match next_units(scan, &mut bits) {
            Some(more) => units += more,
            // Where damage ends, the codes may make no sense until they fall into step again.
            None if !is_spliced && !bits.data.is_empty() => is_spliced = true,
            None => return None,
        }
    }
    Some(units)
}

/// Reads one unit, which in a progressive scan may end others too.
fn next_units(scan: &Scan, bits: &mut Bits) -> Option<usize> {
    let (first, last) = (usize::from(*scan.band.start()), usize::from(*scan.band.end()));
    let mut units = 1;
    for &[dc, ac] in &scan.blocks {
        if first == 0 {
            let size = bits.symbol(dc)?;
            bits.take(size)?;
        }
        let mut next = first.max(1);
        while next <= last {
            let symbol = bits.symbol(ac)?;
            let (run, size) = (symbol >> 4, symbol & 15);
            if size == 0 && run < 15 {
                units += (1 << run) - 1 + bits.take(run)?;
                break;
            }
            bits.take(size)?;
            next += usize::from(run) + 1;
            // Decoders let a run of zeros overshoot its block, but no coefficient.
            if size > 0 && next > last + 1 {
                return None;
            }
        }
    }
    Some(units)
}

struct Bits<'a> {
    data: &'a [u8],
    byte: u8,
    /// How many bits of that byte are still to come.
    left: u32,
}

impl Bits<'_> {
    fn is_at_padding(&self) -> bool {
        self.data.is_empty() && self.byte.trailing_ones() >= self.left
    }

    fn bit(&mut self) -> Option<usize> {
        if self.left == 0 {
            (self.byte, self.left) = (*self.data.split_off_first()?, u8::BITS);
            if self.byte == 0xFF {
                self.data.split_off_first()?;
            }
        }
        self.left -= 1;
        Some(usize::from(self.byte >> self.left & 1))
    }

    fn take(&mut self, count: u8) -> Option<usize> {
        (0..count).try_fold(0, |value, _| Some(value << 1 | self.bit()?))
    }

    fn symbol(&mut self, table: HuffmanTable) -> Option<u8> {
        let (counts, mut symbols) = table.split_at_checked(16)?;
        // The code so far, less the first code of its length.
        let mut place = 0;
        for &count in counts {
            place = place << 1 | self.bit()?;
            if let Some(&symbol) = symbols.split_off(..usize::from(count))?.get(place) {
                return Some(symbol);
            }
            place -= usize::from(count);
        }
        None
    }
}
