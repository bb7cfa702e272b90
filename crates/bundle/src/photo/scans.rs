//! Whether all of a JPEG's scans are there. A decoder is content with a file that was cut off at a
//! marker and given an end, and leaves the rest of the image blurred or blank.

use super::file::{END_OF_IMAGE, START_OF_SCAN, bytes_at, jpeg_segments};

const PROGRESSIVE_FRAME: u8 = 0xC2;
const START_OF_IMAGE: u8 = 0xD8;
const RESTART_INTERVAL: u8 = 0xDD;
/// In a block of 8x8.
const COEFFICIENTS: usize = 64;

/// Where the marker is that ends the image, unless that comes too soon or another image begins first.
pub fn end_if_whole(file: &[u8]) -> Option<usize> {
    let (mut frame, mut interval, mut rest) = (None, 0, &[][..]);
    // Look only after the segments before the scan: a thumbnail in one has an end marker of its own.
    for (marker, segment) in jpeg_segments(file) {
        match marker {
            0xC0..=PROGRESSIVE_FRAME if frame.is_none() => frame = Frame::read(marker, segment),
            RESTART_INTERVAL => interval = number_at(segment, 0)?,
            START_OF_SCAN => rest = segment,
            _ => {}
        }
    }
    let frame = frame?;
    let (mut unfinished, mut restarts_due) = (COEFFICIENTS * frame.components.len(), 0_usize);
    loop {
        rest = &rest[memchr::memchr(0xFF, rest)?..];
        let length = match *rest.get(1)? {
            // Data, or padding.
            ..0xC0 | 0xFF => 1,
            0xD0..=0xD7 => {
                restarts_due = restarts_due.saturating_sub(1);
                1
            }
            START_OF_IMAGE => return None,
            _ if restarts_due > 0 => return None,
            END_OF_IMAGE => return (unfinished == 0).then(|| file.len() - rest.len()),
            marker => {
                if marker == RESTART_INTERVAL {
                    interval = number_at(rest, 4)?;
                } else if marker == START_OF_SCAN {
                    let (units, finished) = frame.covered_by(rest.get(4..)?)?;
                    restarts_due = units.saturating_sub(1).checked_div(interval).unwrap_or(0);
                    unfinished = unfinished.saturating_sub(finished);
                }
                2 + number_at(rest, 2)?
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
