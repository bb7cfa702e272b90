//! Damage that a decoder reads through. A JPEG has no checksum, so a hole, a part that came twice, or
//! other data in place of its end is often sound codes. But those seldom make just the blocks that
//! the image has, so each scan must end at its last block.

use super::baseline::huffman::{QuickCodes, unstuff};
use super::baseline::progressive::Coefficients;
use super::scans::{Scan, next_marker};
use super::units::Units;
use super::{END, NONSENSE, PART_MISSING};

pub const TOO_LONG: &str =
    "its data does not end where its picture does, as when a part is replaced or comes twice";
/// A camera's encoder may write out its whole last word.
const WORD: usize = 8;
const LONGEST_PATTERN: usize = 64;

/// `took_all` if a decoder has already found that the scans have no byte too many or too few.
pub fn check(file: &[u8], scans: &[Scan], took_all: bool) -> Result<(), &'static str> {
    if !took_all {
        return read(file, scans, &mut Coefficients::default());
    }
    scans.iter().try_for_each(|scan| check_zeros(scan, &file[scan.data.clone()]))?;
    check_end(file, scans)
}

/// Checks every code, and fills in the coefficients that are `kept`.
pub fn read(file: &[u8], scans: &[Scan], kept: &mut Coefficients) -> Result<(), &'static str> {
    // For each component, the coefficients that each of its blocks has so far.
    let mut begun = [const { Vec::new() }; 4];
    for scan in scans {
        let begun = scan.owners.last().and_then(|&it| begun.get_mut(it)).ok_or(NONSENSE)?;
        read_scan(file, scan, begun, kept)?;
    }
    check_end(file, scans)
}

fn check_end(file: &[u8], scans: &[Scan]) -> Result<(), &'static str> {
    match file[scans.last().map_or(0, |scan| scan.data.end)..] {
        [_, 0xD0..=0xD7, ref rest @ ..] if !rest.starts_with(&END) => Err(TOO_LONG),
        [_, ..0xC0, ..] => Err(TOO_LONG),
        _ => Ok(()),
    }
}

fn read_scan(
    file: &[u8],
    scan: &Scan,
    begun: &mut Vec<u64>,
    kept: &mut Coefficients,
) -> Result<(), &'static str> {
    let (count, has_history) = (scan.units[0] * scan.units[1], *scan.band.start() > 0);
    if has_history {
        begun.resize(count, 0);
    }
    let codes = Vec::from_iter(scan.blocks.iter().map(|tables| tables.map(QuickCodes::new)));
    let interval = if scan.restart_interval == 0 { count } else { scan.restart_interval };
    let (mut start, mut data) = (scan.data.start, Vec::new());
    for first in (0..count).step_by(interval) {
        let end = next_marker(file, start).map_or(file.len(), |(at, _)| at);
        unstuff(&file[start..end], &mut data);
        let mut units = Units::new(scan, &codes, &data);
        let begun = if has_history { &mut begun[..] } else { &mut [] };
        if units.read(first..count.min(first + interval), begun, kept).is_none() {
            return Err(if units.bytes_read() < data.len() { NONSENSE } else { PART_MISSING });
        }
        let (read, stray) = data.split_at(units.bytes_read());
        if units.has_more_blocks() {
            return Err(TOO_LONG);
        }
        let fills_a_word =
            stray.len() < WORD && scan.band.len() == 64 && end == scan.data.end && end < file.len();
        let mut is_no_unit = || units.read(0..1, &mut [], &mut Coefficients::default()).is_none();
        if !(is_padding(read, stray) || fills_a_word && is_no_unit()) {
            return Err(TOO_LONG);
        }
        check_zeros(scan, read)?;
        start = end + 2;
    }
    Ok(())
}

/// Whether the stray bytes are a pattern that begins just after the last block. If it began any
/// earlier, it may stand in for the last blocks.
fn is_padding(read: &[u8], stray: &[u8]) -> bool {
    // With the usual tables, a flat unit may itself end in one byte of zeros.
    let read = read.strip_suffix(&[0]).filter(|_| stray.iter().all(|&it| it == 0)).unwrap_or(read);
    let mut periods = 1..=LONGEST_PATTERN.min(stray.len() / 4).max(1);
    stray.is_empty()
        || periods
            .find(|&period| stray[period..] == stray[..stray.len() - period])
            .filter(|_| stray.len() >= WORD || stray[0] == 0)
            .is_some_and(|period| read.last() != Some(&stray[period - 1]))
}

/// Fails if the data has more zeros in a row than an image can need, unless they mean a flat area.
fn check_zeros(scan: &Scan, data: &[u8]) -> Result<(), &'static str> {
    /// In a narrower band, a gradient or a pattern does have equal coefficients.
    const FEWEST_COEFFICIENTS: usize = 48;
    /// No image has this many bytes' worth of coefficients in a row that are equal, and not zero.
    const AS_CODES: &[u8] = &[0; 40];
    /// A scan that refines coefficients also has their bits as they are, of which many may be zero.
    const AS_BITS: &[u8] = &[0; 264];

    // Zeros are the code of a table's first symbol.
    let ends_block = |ac: &[u8]| ac.get(16).is_some_and(|symbol| symbol & 15 == 0);
    let can_be_flat = scan.blocks.iter().all(|[_, ac]| ends_block(ac));
    let is_hole = !can_be_flat
        && scan.band.len() >= FEWEST_COEFFICIENTS
        && data.as_chunks::<16>().0.contains(&[0; 16])
        && memchr::memmem::find(data, if scan.refines() { AS_BITS } else { AS_CODES }).is_some();
    if is_hole { Err("zeros stand in for a part of it") } else { Ok(()) }
}
