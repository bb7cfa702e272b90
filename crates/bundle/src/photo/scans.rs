//! Whether all of a JPEG's scans are there. A decoder is content with a file that was cut off at a
//! marker and given an end, and leaves the rest of the image blurred or blank.

use std::borrow::Cow;
use std::ops::Range;

use super::file::{END_OF_IMAGE, START_OF_SCAN, bytes_at, jpeg_segments};
use super::repeats::{Repeats, end_of_flat};
use super::zeros::{self, Flat, Tables};

const PROGRESSIVE_FRAME: u8 = 0xC2;
const HUFFMAN_TABLES: u8 = 0xC4;
const START_OF_IMAGE: u8 = 0xD8;
const RESTART_INTERVAL: u8 = 0xDD;
/// In a block of 8x8.
const COEFFICIENTS: usize = 64;
/// The decoder takes no more.
const MOST_SCANS: usize = 100;
/// Eight ones, as a scan has them. No code consists of ones alone.
const ONES: [u8; 2] = [0xFF, 0];

/// Where a file's scans are, and what in them may be damage.
pub struct Scans<'a> {
    file: &'a [u8],
    /// Where each scan ends, if it is progressive.
    ends: Vec<usize>,
    /// Each is either padding or damage.
    unlikely_zeros: Vec<Range<usize>>,
    /// The longest run of the others.
    flat: Option<Flat>,
    /// The end of the first data that has [`Repeats`].
    after_repeat: Option<Range<usize>>,
}

impl<'a> Scans<'a> {
    /// The file with ones wherever a whole image has no need to read, so that the decoder fails there.
    pub fn with_tripwires(&self) -> Cow<'a, [u8]> {
        self.with_ones(None)
    }

    /// If it has zeros that may be [`Flat`], or [`Repeats`] that may be a pattern, a copy that fails
    /// to decode if they are.
    pub fn with_fewer(&self) -> Option<Cow<'a, [u8]>> {
        let end = self.flat.as_ref().map(|it| &it.end).or(self.after_repeat.as_ref())?;
        Some(self.with_ones(Some(end)))
    }

    fn with_ones(&self, more: Option<&Range<usize>>) -> Cow<'a, [u8]> {
        let mut file = Cow::Borrowed(self.file);
        for stretch in self.unlikely_zeros.iter().chain(more) {
            file.to_mut()[stretch.clone()].as_chunks_mut().0.fill(ONES);
        }
        let Some(&last) = self.ends.last() else { return file };
        // The decoder takes an early end of a progressive scan for blank blocks.
        let starts = [0].into_iter().chain(self.ends.iter().copied());
        let mut parts =
            Vec::from_iter(starts.zip(&self.ends).map(|(start, &end)| &file[start..end]));
        parts.push(&file[last..]);
        Cow::Owned(parts.join([ONES; 1024].as_flattened()))
    }
}

/// `None` if the image ends too soon, another begins first, or its restarts are out of order.
pub fn walk(file: &[u8]) -> Option<Scans<'_>> {
    let (mut frame, mut tables, mut interval, mut rest) = (None, Tables::default(), 0, &[][..]);
    // Look only after the segments before the scan: a thumbnail in one has an end marker of its own.
    for (marker, segment) in jpeg_segments(file) {
        match marker {
            0xC0..=PROGRESSIVE_FRAME if frame.is_none() => frame = Frame::read(marker, segment),
            HUFFMAN_TABLES => tables.define(segment),
            RESTART_INTERVAL => interval = number_at(segment, 0)?,
            START_OF_SCAN => rest = segment,
            _ => {}
        }
    }
    let frame @ Frame { is_progressive, .. } = frame?;
    let (mut unfinished, mut restarts_due) = (COEFFICIENTS * frame.components.len(), 0_usize);
    let (mut last_restart, mut restarts_spare) = (None, 0);
    let (mut most_zeros, mut unlikely_zeros) = (None, Vec::new());
    // Where the data began, if it is all codes.
    let (mut codes_from, mut flat) = (None, None);
    let (mut repeats, mut after_repeat, mut after_flat) = (Repeats::new(), None, None);
    let (mut ends, mut is_in_scan) = (Vec::new(), false);
    loop {
        let start = file.len() - rest.len();
        let end = start + memchr::memchr(0xFF, rest)?;
        if let Some(most) = most_zeros {
            unlikely_zeros.extend(zeros::beyond(most, file, start..end));
        }
        rest = &file[end..];
        if let (Some(from), 0xC0..=0xFE) = (codes_from, rest.get(1)?) {
            if most_zeros.is_none() {
                let runs = flat.into_iter().chain(Flat::longest_in(file, from..end));
                flat = runs.max_by_key(|it| it.length);
            }
            after_repeat = after_repeat.or_else(|| repeats.end_of(file, from..end));
            after_flat = after_flat.or_else(|| end_of_flat(file, from..end));
            codes_from = matches!(rest[1], 0xD0..=0xD7).then_some(end + 2);
        }
        if let marker @ (0xC0..=0xCF | 0xD8..=0xFE) = *rest.get(1)? {
            ends.extend((is_progressive && is_in_scan).then_some(end));
            is_in_scan = marker == START_OF_SCAN;
        }
        let length = match *rest.get(1)? {
            // Data, or padding.
            ..0xC0 | 0xFF => 1,
            0xD0..=0xD7 => {
                // They are numbered in turn, and an encoder may write one after the last interval.
                let is_in_turn =
                    last_restart.replace(rest[1]).is_none_or(|it| (it + 1) % 8 == rest[1] % 8);
                restarts_spare += usize::from(restarts_due == 0);
                if interval > 0 && is_in_scan && (!is_in_turn || restarts_spare > 1) {
                    return None;
                }
                restarts_due = restarts_due.saturating_sub(1);
                1
            }
            START_OF_IMAGE => return None,
            _ if ends.len() > MOST_SCANS => return None,
            _ if restarts_due > 0 => return None,
            END_OF_IMAGE if unfinished > 0 => return None,
            END_OF_IMAGE => {
                let after_repeat = after_repeat.or(after_flat);
                return Some(Scans { file, ends, unlikely_zeros, flat, after_repeat });
            }
            marker => {
                let length = 2 + number_at(rest, 2)?;
                let segment = rest.get(4..length)?;
                match marker {
                    HUFFMAN_TABLES => tables.define(segment),
                    RESTART_INTERVAL => interval = number_at(segment, 0)?,
                    START_OF_SCAN => {
                        let (units, finished) = frame.covered_by(segment)?;
                        restarts_due = units.saturating_sub(1).checked_div(interval).unwrap_or(0);
                        (last_restart, restarts_spare) = (None, 0);
                        unfinished = unfinished.saturating_sub(finished);
                        most_zeros = tables.most_in(segment, is_progressive);
                        let refines = is_progressive && segment.last()? >> 4 != 0;
                        codes_from = (!refines).then_some(end + length);
                    }
                    _ => {}
                }
                length
            }
        };
        rest = rest.get(length..)?;
    }
}

struct Frame<'a> {
    is_progressive: bool,
    size: [usize; 2],
    /// Each has a name, how densely it is sampled, and a table's number.
    components: &'a [[u8; 3]],
    densest: [usize; 2],
}

impl<'a> Frame<'a> {
    fn read(marker: u8, segment: &'a [u8]) -> Option<Self> {
        let components = segment.get(6..6 + 3 * usize::from(*segment.get(5)?))?.as_chunks().0;
        let densest = |axis| components.iter().map(|it| density(it)[axis]).fold(1, usize::max);
        Some(Self {
            is_progressive: marker == PROGRESSIVE_FRAME,
            size: [number_at(segment, 3)?, number_at(segment, 1)?],
            components,
            densest: [0, 1].map(densest),
        })
    }

    /// How many of the units that restarts count a scan has, and to how many coefficients it gives
    /// their last bit.
    fn covered_by(&self, scan: &[u8]) -> Option<(usize, usize)> {
        let [count, name] = bytes_at(scan, 0)?;
        let [first, last, bits] = bytes_at(scan, 1 + 2 * usize::from(count))?;
        let each = match (self.is_progressive, bits & 15) {
            (false, _) => COEFFICIENTS,
            (true, 0) => (first..=last).count(),
            (true, _) => 0,
        };
        // A component that has a scan to itself comes a block at a time.
        let alone = self.components.iter().find(|it| count == 1 && it[0] == name);
        let blocks = alone.map_or([1, 1], density);
        let units = |axis: usize| (self.size[axis] * blocks[axis]).div_ceil(8 * self.densest[axis]);
        Some((units(0) * units(1), usize::from(count) * each))
    }
}

/// Across, and down.
fn density(&[_, sampling, _]: &[u8; 3]) -> [usize; 2] {
    [sampling >> 4, sampling & 15].map(usize::from)
}

fn number_at(bytes: &[u8], at: usize) -> Option<usize> {
    bytes_at(bytes, at).map(|number| u16::from_be_bytes(number).into())
}
