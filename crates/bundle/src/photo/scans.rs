//! Whether all of a JPEG's scans are there. A decoder is content with a file that was cut off at a
//! marker and given an end, and leaves the rest of the image blurred or blank.

use std::borrow::Cow;
use std::ops::Range;

use super::file::{END_OF_IMAGE, START_OF_SCAN, bytes_at, jpeg_segments};
use super::zeros::{self, Tables};

const PROGRESSIVE_FRAME: u8 = 0xC2;
const HUFFMAN_TABLES: u8 = 0xC4;
const START_OF_IMAGE: u8 = 0xD8;
const RESTART_INTERVAL: u8 = 0xDD;
/// In a block of 8x8.
const COEFFICIENTS: usize = 64;
/// Eight ones, as a scan has them. No code consists of ones alone.
const ONES: [u8; 2] = [0xFF, 0];

/// The file with ones wherever a whole image has no need to read, so that the decoder fails there.
/// `None` if it plainly is not whole.
pub fn with_tripwires(file: &[u8]) -> Option<Cow<'_, [u8]>> {
    let Walk { end, is_progressive, unlikely_zeros } = walk(file)?;
    let mut file = if is_progressive {
        // The decoder takes an early end of a progressive scan for blank blocks.
        Cow::Owned([&file[..end], [ONES; 1024].as_flattened(), &[0xFF, END_OF_IMAGE]].concat())
    } else {
        Cow::Borrowed(file)
    };
    for zeros in unlikely_zeros {
        file.to_mut()[zeros].as_chunks_mut().0.fill(ONES);
    }
    Some(file)
}

struct Walk {
    /// Where the marker is that ends the image.
    end: usize,
    is_progressive: bool,
    /// Each is either padding or damage.
    unlikely_zeros: Vec<Range<usize>>,
}

/// `None` if the image ends too soon, or another begins first.
fn walk(file: &[u8]) -> Option<Walk> {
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
    let (mut most_zeros, mut unlikely_zeros) = (None, Vec::new());
    loop {
        let start = file.len() - rest.len();
        let end = start + memchr::memchr(0xFF, rest)?;
        if let Some(most) = most_zeros {
            unlikely_zeros.extend(zeros::beyond(most, file, start..end));
        }
        rest = &file[end..];
        let length = match *rest.get(1)? {
            // Data, or padding.
            ..0xC0 | 0xFF => 1,
            0xD0..=0xD7 => {
                restarts_due = restarts_due.saturating_sub(1);
                1
            }
            START_OF_IMAGE => return None,
            _ if restarts_due > 0 => return None,
            END_OF_IMAGE if unfinished > 0 => return None,
            END_OF_IMAGE => return Some(Walk { end, is_progressive, unlikely_zeros }),
            marker => {
                let length = 2 + number_at(rest, 2)?;
                let segment = rest.get(4..length)?;
                match marker {
                    HUFFMAN_TABLES => tables.define(segment),
                    RESTART_INTERVAL => interval = number_at(segment, 0)?,
                    START_OF_SCAN => {
                        let (units, finished) = frame.covered_by(segment)?;
                        restarts_due = units.saturating_sub(1).checked_div(interval).unwrap_or(0);
                        unfinished = unfinished.saturating_sub(finished);
                        most_zeros = tables.most_in(segment, is_progressive);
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
