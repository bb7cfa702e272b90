//! Where a JPEG's scans are, and whether all of them are there. A decoder is content with a file
//! that was cut off at a marker and given an end, and leaves the rest of the image blurred or blank.

use std::ops::{Range, RangeInclusive};

use fearless_simd::{Level, dispatch};

use super::usual_tables::USUAL_TABLES;
use crate::file::{
    ARITHMETIC_FRAME, END_OF_IMAGE, PROGRESSIVE_ARITHMETIC_FRAME, START_OF_SCAN, bytes_at,
    jpeg_segments,
};
use crate::jpeg_frame::density;

const PROGRESSIVE_FRAME: u8 = 0xC2;
pub const HUFFMAN_TABLES: u8 = 0xC4;
const CONDITIONING: u8 = 0xCC;
const FIRST_RESTART: u8 = 0xD0;
const LAST_RESTART: u8 = 0xD7;
const START_OF_IMAGE: u8 = 0xD8;
pub const RESTART_INTERVAL: u8 = 0xDD;
const USUAL_CONDITIONING: [[u8; 4]; 2] = [[0x10; 4], [5; 4]];
/// The decoder takes no more.
const MOST_SCANS: usize = 100;

/// How many codes there are of each length, and then their symbols. It is empty if never defined.
pub type HuffmanTable<'a> = &'a [u8];

pub struct Scan<'a> {
    /// Its coded data in the file, with the restart markers but no interval beyond the image.
    pub data: Range<usize>,
    /// The units between two restart markers, or 0 if it has none.
    pub restart_interval: usize,
    /// Where the last restart interval starts, and how many units come before it.
    pub last_interval: (usize, usize),
    /// How many units (MCUs) it has across, and down.
    pub units: [usize; 2],
    /// The DC and the AC table of each block in a unit.
    pub blocks: Vec<[HuffmanTable<'a>; 2]>,
    /// Those tables' numbers.
    pub tables: Vec<[usize; 2]>,
    /// What an arithmetic coding has in place of each DC and each AC table.
    pub conditioning: [[u8; 4]; 2],
    /// The place in the frame of each of those blocks' components.
    pub owners: Vec<usize>,
    /// The coefficients that it has.
    pub band: RangeInclusive<u8>,
    /// How many of their low bits were missing before it, or 0 if it begins them, and how many are after it.
    pub bits: [u8; 2],
    /// Its header or an earlier table has a field out of range or bytes to spare, which we overlooked.
    pub is_odd: bool,
}

impl Scan<'_> {
    /// Whether it adds a bit to coefficients that an earlier scan began.
    pub fn refines(&self) -> bool {
        self.bits[0] != 0
    }
}

/// The scans up to the one that completes the image, whatever follows that. `None` if the file ends
/// first, another image begins, or restart markers are missing or out of order.
pub fn find(file: &[u8]) -> Option<Vec<Scan<'_>>> {
    let (mut frame, mut coding, mut at) = (None, Coding::default(), file.len());
    coding.read(HUFFMAN_TABLES, USUAL_TABLES)?;
    coding.conditioning = USUAL_CONDITIONING;
    // Look only after the segments before the scan: a thumbnail in one has markers of its own.
    for (marker, segment) in jpeg_segments(file) {
        match marker {
            0xC0..=PROGRESSIVE_FRAME | ARITHMETIC_FRAME | PROGRESSIVE_ARITHMETIC_FRAME
                if frame.is_none() =>
            {
                frame = Frame::read(marker, segment)
            }
            START_OF_SCAN => at -= segment.len(),
            _ => coding.read(marker, segment)?,
        }
    }
    let (mut frame, mut scans) = (frame?, Vec::new());
    while frame.unfinished.iter().any(|&coefficients| coefficients != 0) {
        let (start, marker) = next_marker(file, at)?;
        at = start + 2;
        match marker {
            FIRST_RESTART..=LAST_RESTART => continue,
            ..0xC0 | START_OF_IMAGE | END_OF_IMAGE => return None,
            _ if scans.len() == MOST_SCANS => return None,
            _ => at += number_at(file, at)?,
        }
        let segment = file.get(start + 4..at)?;
        coding.read(marker, segment)?;
        if marker == START_OF_SCAN {
            let scan = frame.scan(segment, &coding, file, at)?;
            at = scan.data.end;
            scans.push(scan);
        }
    }
    Some(scans)
}

/// The first marker from a place in the file on, and where it starts.
pub fn next_marker(file: &[u8], mut from: usize) -> Option<(usize, u8)> {
    const VECTOR: usize = 64;

    let is_marker = |first: u8, second: u8| (first == 0xFF) & (second != 0) & (second != 0xFF);
    // Coded data has too many bytes of 0xFF to stop at each.
    dispatch!(Level::new(), _ => while let Some(bytes) = file.get(from..=from + VECTOR)
        && !(0..VECTOR).fold(false, |any, at| any | is_marker(bytes[at], bytes[at + 1]))
    {
        from += VECTOR;
    });
    let at = from + file.get(from..)?.windows(2).position(|it| is_marker(it[0], it[1]))?;
    Some((at, file[at + 1]))
}

/// What holds for the scans that follow.
#[derive(Default)]
struct Coding<'a> {
    /// Four for DC, and four for AC.
    tables: [[HuffmanTable<'a>; 4]; 2],
    conditioning: [[u8; 4]; 2],
    restart_interval: usize,
    is_odd: bool,
}

impl<'a> Coding<'a> {
    fn read(&mut self, marker: u8, mut segment: &'a [u8]) -> Option<()> {
        if marker == RESTART_INTERVAL {
            self.restart_interval = number_at(segment, 0)?;
            self.is_odd |= segment.len() > 2;
        }
        if marker == CONDITIONING {
            for &[name, value] in segment.as_chunks().0 {
                self.conditioning[usize::from(name >> 4 & 1)][usize::from(name & 3)] = value;
            }
        }
        while marker == HUFFMAN_TABLES
            && let Some([name, counts @ ..]) = bytes_at::<17>(segment, 0)
        {
            let length = counts.len() + counts.map(usize::from).iter().sum::<usize>();
            let table = &mut self.tables[usize::from(name >> 4 & 1)][usize::from(name & 3)];
            (*table, segment) = segment[1..].split_at_checked(length)?;
            let is_too_wide = name < 16 && table[16..].iter().any(|&size| size > 15);
            // No code may be all ones.
            let is_full = counts.iter().fold(0, |used, &it| 2 * used + u32::from(it)) >= 1 << 16;
            self.is_odd |= is_full || length > 16 + 256;
            self.is_odd |= name & !0x13 != 0 || is_too_wide || (1..17).contains(&segment.len());
        }
        Some(())
    }
}

struct Frame<'a> {
    is_progressive: bool,
    size: [usize; 2],
    /// Each has a name, how densely it is sampled, and a table's number.
    components: &'a [[u8; 3]],
    densest: [usize; 2],
    /// For each component, a bit for each coefficient whose last scan is still to come.
    unfinished: Vec<u64>,
}

impl<'a> Frame<'a> {
    fn read(marker: u8, segment: &'a [u8]) -> Option<Self> {
        let components = segment.get(6..6 + 3 * usize::from(*segment.get(5)?))?.as_chunks().0;
        let densest = |axis| components.iter().map(|it| density(it)[axis]).fold(1, usize::max);
        Some(Self {
            is_progressive: matches!(marker, PROGRESSIVE_FRAME | PROGRESSIVE_ARITHMETIC_FRAME),
            size: [number_at(segment, 3)?, number_at(segment, 1)?],
            components,
            densest: [0, 1].map(densest),
            unfinished: vec![u64::MAX; components.len()],
        })
    }

    /// The scan with this header, whose data is at `start`.
    fn scan(
        &mut self,
        header: &[u8],
        coding: &Coding<'a>,
        file: &[u8],
        start: usize,
    ) -> Option<Scan<'a>> {
        let (&count @ 1..=4, rest) = header.split_first()? else { return None };
        let (members, rest) = rest.split_at_checked(2 * usize::from(count))?;
        let [first, last, bits] = if self.is_progressive { bytes_at(rest, 0)? } else { [0, 63, 0] };
        let band = first..=last.min(63);

        let (mut blocks, mut units_in_a_full_one) = (Vec::new(), [1, 1]);
        let (mut others, mut owners) = (Vec::from_iter(0..self.components.len()), Vec::new());
        let mut numbers = Vec::new();
        for &[name, tables] in members.as_chunks().0 {
            // Some encoders give every component the same name.
            let index =
                others.remove(others.iter().position(|&it| self.components[it][0] == name)?);
            if bits & 15 == 0 {
                self.unfinished[index] &= !band.clone().map(|it| 1 << it).sum::<u64>();
            }
            let mut sampling = density(&self.components[index]);
            // A component that has a scan to itself comes a block at a time.
            if count == 1 {
                std::mem::swap(&mut sampling, &mut units_in_a_full_one);
            }
            let [dc, ac] = [tables >> 4 & 3, tables & 3].map(usize::from);
            let tables = [coding.tables[0][dc], coding.tables[1][ac]];
            blocks.extend(std::iter::repeat_n(tables, sampling[0] * sampling[1]));
            owners.resize(blocks.len(), index);
            numbers.resize(blocks.len(), [dc, ac]);
        }
        let units = [0, 1].map(|axis| {
            (self.size[axis] * units_in_a_full_one[axis]).div_ceil(8 * self.densest[axis])
        });

        let interval = coding.restart_interval;
        let restarts = (units[0] * units[1]).checked_sub(1)?.checked_div(interval).unwrap_or(0);
        let (mut last_start, mut previous) = (start, None);
        for _ in 0..restarts {
            let (at, marker @ FIRST_RESTART..=LAST_RESTART) = next_marker(file, last_start)? else {
                return None;
            };
            if previous.replace(marker).is_some_and(|it| (it + 1) % 8 != marker % 8) {
                return None;
            }
            last_start = at + 2;
        }
        let end = next_marker(file, last_start).map_or(file.len(), |(at, _)| at);
        let last_interval = (last_start, restarts * interval);
        Some(Scan {
            data: start..end,
            restart_interval: interval,
            last_interval,
            units,
            blocks,
            tables: numbers,
            conditioning: coding.conditioning,
            owners,
            band,
            bits: [bits >> 4, bits & 15],
            is_odd: coding.is_odd
                || rest.len() != 3
                || members.chunks(2).any(|it| it[1] & !0x33 != 0),
        })
    }
}

fn number_at(bytes: &[u8], at: usize) -> Option<usize> {
    bytes_at(bytes, at).map(|number| u16::from_be_bytes(number).into())
}
