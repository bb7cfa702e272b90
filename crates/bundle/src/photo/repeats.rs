//! A part of a JPEG that came twice, as when an upload was resumed too early. It is sound codes, but
//! they make pixels that the image has no room for, so the decoder leaves the end unread.

use std::ops::Range;

use super::file::bytes_at;
use super::zeros::MOST_STRAY;

/// So many bytes are the same in two places only by damage, or in a drawn pattern.
const ALIKE: usize = 32;
/// A flat area is one short code over and over, and may have no byte of ones. So it is looked for this often.
const FLAT_BYTES: usize = 1024;
const SLOT_BITS: u32 = 12;

/// Where some stretches of a file were last seen, by their hash.
pub struct Repeats(Vec<usize>);

impl Repeats {
    pub fn new() -> Self {
        Self(vec![0; 1 << SLOT_BITS])
    }

    /// If this data has the same bytes twice, an end of it that a whole file cannot do without.
    /// Only what follows a byte of ones is compared, which in a photo is a few places in a kilobyte.
    pub fn end_of(&mut self, file: &[u8], data: Range<usize>) -> Option<Range<usize>> {
        let end = needed_end(file, &data)?;
        let stretch = |at| bytes_at::<ALIKE>(&file[..end.end], at);
        let mut places = memchr::memchr_iter(0xFF, &file[data.start..end.start]);
        let has_repeat = places.any(|offset| {
            let at = data.start + offset;
            let start = bytes_at(file, at).map_or(0, u64::from_le_bytes);
            let slot = start.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (u64::BITS - SLOT_BITS);
            let earlier = std::mem::replace(&mut self.0[slot as usize], at);
            earlier >= data.start && stretch(earlier) == stretch(at)
        });
        has_repeat.then_some(end)
    }
}

/// The same if it has a flat area, which may have come twice unseen.
pub fn end_of_flat(file: &[u8], data: Range<usize>) -> Option<Range<usize>> {
    let end = needed_end(file, &data)?;
    let recurs = |it: &[u8]| memchr::memmem::find(&it[1..4 * ALIKE], &it[..ALIKE]).is_some();
    file[data.start..end.start].chunks_exact(FLAT_BYTES).any(recurs).then_some(end)
}

fn needed_end(file: &[u8], data: &Range<usize>) -> Option<Range<usize>> {
    let end = data.start + file[data.clone()].iter().rposition(|it| !matches!(it, 0 | 0xFF))?;
    Some(end.checked_sub(MOST_STRAY).filter(|&last| last >= data.start)?..end)
}
