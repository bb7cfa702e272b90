//! Zeros that stand in for a lost part of a file, as when its room was reserved and never filled.
//! They are sound codes, and only a PNG has checksums, so a decoder would take them for pixels.

use std::ops::Range;

use super::file::{bytes_at, webp_chunks};

/// No image has this many bytes' worth of coefficients in a row that are equal, and not zero.
const MOST_AS_CODES: usize = 32;
/// A scan that refines coefficients also has their bits as they are, of which many may be zero.
const MOST_AS_BITS: usize = 256;
/// In a narrower band, a gradient or a pattern does have equal coefficients.
const FEWEST_COEFFICIENTS: usize = 48;
/// So many bytes are more than an encoder writes to close a WebP's stream.
const END: usize = 16;
/// Some cameras leave a few stray bytes after a JPEG's scan.
pub const MOST_STRAY: usize = MOST_AS_BITS;

/// For each of a JPEG's four tables of coefficients, whether zeros are its code for "no more".
#[derive(Default)]
pub struct Tables([bool; 4]);

impl Tables {
    pub fn define(&mut self, mut segment: &[u8]) {
        while let Some(([name, counts @ ..], symbols)) = segment.split_first_chunk::<17>() {
            if let (0x10..=0x13, Some(first)) = (name, symbols.first()) {
                self.0[usize::from(name & 3)] = first & 15 == 0;
            }
            let count: usize = counts.iter().copied().map(usize::from).sum();
            segment = symbols.get(count..).unwrap_or_default();
        }
    }

    /// The longest run of zeros that a scan with this header can need, unless they mean a flat area.
    pub fn most_in(&self, scan: &[u8], is_progressive: bool) -> Option<usize> {
        let (components, rest) = scan.get(1..)?.split_at_checked(2 * usize::from(scan[0]))?;
        let [first, last, bits] = if is_progressive { bytes_at(rest, 0)? } else { [0, 63, 0] };
        let mut tables = components.iter().skip(1).step_by(2);
        let can_be_flat = tables.all(|name| self.0[usize::from(name & 3)]);
        let most = if bits >> 4 == 0 { MOST_AS_CODES } else { MOST_AS_BITS };
        (!can_be_flat && (first..=last).count() >= FEWEST_COEFFICIENTS).then_some(most)
    }
}

/// What each run of zeros in `stretch` has beyond its first `most`.
pub fn beyond(most: usize, file: &[u8], stretch: Range<usize>) -> Vec<Range<usize>> {
    let (mut at, mut found) = (stretch.start, Vec::new());
    while stretch.end - at > most
        && let Some(run) = memchr::memmem::find(&file[at..stretch.end], &[0; MOST_AS_BITS][..most])
    {
        let start = at + run + most;
        at = start + file[start..stretch.end].iter().take_while(|&&byte| byte == 0).count();
        found.push(start..at);
    }
    found
}

/// A run of zeros that may be a flat area. No encoder adds bytes that it does not need, but zeros in
/// place of other bytes make more pixels than those did, and leave the end unread.
pub struct Flat {
    pub length: usize,
    /// Of the data that it is in. A whole file cannot be decoded without this.
    pub end: Range<usize>,
}

impl Flat {
    /// The longest in this data of a JPEG's, which may be padded.
    pub fn longest_in(file: &[u8], data: Range<usize>) -> Option<Self> {
        let end = data.start + file[data.clone()].iter().rposition(|it| !matches!(it, 0 | 0xFF))?;
        let length = beyond(MOST_AS_BITS, file, data.start..end).iter().map(Range::len).max()?;
        Some(Self { length, end: end - MOST_STRAY..end })
    }
}

/// If a WebP's pixels have a run of zeros that may be [`Flat`], the file without their end.
pub fn webp_with_fewer(file: &[u8]) -> Option<&[u8]> {
    const MANY: usize = 64;

    let (_, pixels) = webp_chunks(file).find(|(name, _)| matches!(*name, b"VP8 " | b"VP8L"))?;
    let end = pixels.as_ptr_range().end.addr() - file.as_ptr().addr();
    memchr::memmem::find(pixels, &[0; MANY]).map(|_| &file[..end - END])
}
