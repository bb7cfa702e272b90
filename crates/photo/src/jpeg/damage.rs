//! Damage that a decoder reads through. A JPEG has no checksum, so a hole or a part that came twice
//! is often sound codes. But those make too many blocks, and the image is full before its data ends.
//!
//! Cameras and scanners also leave bytes after the last block of a whole image. So those count as
//! damage only if the file shows it.

use std::ops::Range;

use super::reader::{END, READ_AHEAD};
use super::scans::Scan;
use super::units;

/// Fewer stray bytes than this can pass for whole blocks by chance.
const FEWEST_TO_TELL: usize = 1024;
/// No image has this many bytes' worth of coefficients in a row that are equal, and not zero.
const MOST_AS_CODES: usize = 32;
/// A scan that refines coefficients also has their bits as they are, of which many may be zero.
const MOST_AS_BITS: usize = 256;

/// What is wrong with a file that was decoded without the bytes at `unread`, if anything.
pub fn find(file: &[u8], scans: &[Scan], unread: &[Range<usize>]) -> Option<&'static str> {
    const ZEROS: &str = "zeros stand in for a part of it";
    const TOO_LONG: &str = "it has more data than its image takes, as when a part comes twice";

    let mut read = 0..0;
    for (index, scan) in scans.iter().enumerate() {
        read = scan.data.clone();
        for range in unread.iter().filter(|range| scan.data.contains(&range.start)) {
            let ends_scan = range.end >= scan.data.end;
            if !is_padding(&file[range.clone()]) && (!ends_scan || index + 1 < scans.len()) {
                return Some(TOO_LONG);
            }
            if ends_scan {
                read.end = range.start;
            } else if has_hole(scan, &file[read.start..range.start]) {
                return Some(ZEROS);
            } else {
                read.start = range.end;
            }
        }
        if has_hole(scan, &file[read.clone()]) {
            return Some(ZEROS);
        }
    }

    let scan = scans.last()?;
    let (stray, after) = (&file[read.end..scan.data.end], &file[scan.data.end..]);
    let read = &file[read];
    if after.is_empty() && read.ends_with(&[0; READ_AHEAD]) {
        return Some(ZEROS);
    }
    // The decoder may have read ahead into a trailer, but not this far.
    if !after.starts_with(&END)
        && read.last_chunk::<{ 2 * READ_AHEAD }>().is_some_and(|it| is_text(it))
    {
        return Some("text stands in for its end");
    }
    let has_more_intervals =
        matches!(after, [_, 0xD0..=0xD7, rest @ ..] if !rest.starts_with(&END));
    if is_padding(stray) && !has_more_intervals {
        return None;
    }
    let (data, (start, before)) = (&file[scan.data.clone()], scan.last_interval);
    let is_too_long = has_part_twice(data)
        || !has_more_intervals
            && units::count(scan, &file[start..scan.data.end]).is_some_and(|units| {
                // The stray bytes are more blocks. A scanner may write whole rows too many, but
                // with the standard tables, in which a flat area is not zeros.
                let ends_amid_a_row = !(before + units).is_multiple_of(scan.units[0]);
                ends_amid_a_row && stray.len() >= FEWEST_TO_TELL || has_zeros(data, MOST_AS_BITS)
            });
    is_too_long.then_some(TOO_LONG)
}

fn is_padding(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| [bytes[0], 0, 0xFF].contains(byte))
}

/// Whether the bytes are a piece of UTF-8 text, perhaps with zeros between its parts.
fn is_text(bytes: &[u8]) -> bool {
    let text = String::from_utf8_lossy(bytes);
    // The piece may begin and end amid a letter, of up to four bytes.
    let whole = text.trim_matches(char::REPLACEMENT_CHARACTER);
    let is_plain = |it: char| !it.is_control() || it.is_whitespace() || it == '\0';
    whole.len() + 6 >= bytes.len()
        && whole.chars().all(|it| is_plain(it) && it != char::REPLACEMENT_CHARACTER)
}

fn has_zeros(data: &[u8], more_than: usize) -> bool {
    // The decoder may have read ahead into padding.
    let run = &[0; MOST_AS_BITS + READ_AHEAD][..more_than + READ_AHEAD / 2];
    memchr::memmem::find(data, run).is_some()
}

/// Whether the data has more zeros in a row than an image can need, unless they mean a flat area.
fn has_hole(scan: &Scan, data: &[u8]) -> bool {
    /// In a narrower band, a gradient or a pattern does have equal coefficients.
    const FEWEST_COEFFICIENTS: usize = 48;

    // Zeros are the code of a table's first symbol.
    let ends_block = |ac: &[u8]| ac.get(16).is_some_and(|symbol| symbol & 15 == 0);
    let can_be_flat = scan.blocks.iter().all(|[_, ac]| ends_block(ac));
    let most = if scan.refines { MOST_AS_BITS } else { MOST_AS_CODES };
    !can_be_flat && scan.band.len() >= FEWEST_COEFFICIENTS && has_zeros(data, most)
}

/// Whether some bytes come exactly twice in a row, as when an upload is resumed too early. Those of
/// a flat area or a pattern come more often.
fn has_part_twice(data: &[u8]) -> bool {
    /// Sound photos have shorter ones, from two neighbouring units that are alike.
    const SHORTEST: usize = 80;
    const SLOT_BITS: u32 = 16;

    // Where eight bytes were last seen, by their hash. One hash in four is kept.
    let mut seen = vec![0; 1 << SLOT_BITS];
    let (mut at, mut compared) = (1, 0);
    while let Some(&word) = data.get(at..).and_then(<[u8]>::first_chunk)
        && compared < 8 * data.len()
    {
        let hash = u64::from_le_bytes(word).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        if let Some(slot) = seen.get_mut((hash >> (u64::BITS - SLOT_BITS - 2)) as usize)
            && let earlier = std::mem::replace(slot, at)
            && data[earlier..].starts_with(&word)
        {
            let is_same = |(a, b): &(&u8, &u8)| a == b;
            let after = data[earlier..].iter().zip(&data[at..]).take_while(is_same).count();
            let before = data[..earlier].iter().rev().zip(data[..at].iter().rev());
            let (alike, distance) = (before.take_while(is_same).count() + after, at - earlier);
            if distance >= SHORTEST && (distance..distance + word.len()).contains(&alike) {
                return true;
            }
            (at, compared) = (at + after, compared + alike);
        }
        at += 1;
    }
    false
}
