//! Checks that each part of an arithmetic JPEG's data ends where its blocks do (ITU-T T.81, F.2.4 and G.2).
//!
//! An encoder may leave out its last zeros, so a decoder supplies any number and finishes a part that
//! was cut off. But a whole one needs few. The decoder does not say how far it read, so we read too.

use super::baseline::huffman::unstuff;
use super::damage::TOO_LONG;
use super::decisions::{Decisions, Odds};
use super::scans::{Scan, next_marker};
use super::{END, NONSENSE, PART_MISSING};
use crate::{CUT_OFF, PhotoError, damaged};

/// A photo with a blank bottom needs up to 16.
const MOST_ZEROS: usize = 24;
/// A likely decision takes almost no bits, so a small file could ask for any number of them.
const DECISIONS_FOR_A_BYTE: usize = 64;
const DECISIONS_FOR_A_PIXEL: usize = 8;

/// Among a table's odds, where those for the number of a large value's bits begin.
const DC_SIZES: usize = 20;
const AC_SIZES: [usize; 2] = [189, 217];
/// The odds for the bits themselves lie so much further on.
const TO_BITS: usize = 14;

pub fn check(file: &[u8], scans: &[Scan], pixels: usize) -> Result<(), PhotoError> {
    if !file[scans.last().map_or(0, |it| it.data.end)..].starts_with(&END) {
        return Err(damaged(CUT_OFF));
    }
    let mut allowed = DECISIONS_FOR_A_BYTE * file.len() + DECISIONS_FOR_A_PIXEL * pixels;
    // For each component, the coefficients that each of its blocks has so far.
    let mut begun = [const { Vec::new() }; 4];
    for scan in scans {
        let last = scan.owners.last().and_then(|&it| begun.get_mut(it));
        check_scan(file, scan, last.ok_or_else(|| damaged(NONSENSE))?, &mut allowed)?;
    }
    Ok(())
}

fn check_scan(
    file: &[u8],
    scan: &Scan,
    begun: &mut Vec<u64>,
    allowed: &mut usize,
) -> Result<(), PhotoError> {
    let (count, has_history) = (scan.units[0] * scan.units[1], *scan.band.start() > 0);
    if has_history {
        begun.resize(count, 0);
    }
    let interval = if scan.restart_interval == 0 { count } else { scan.restart_interval };
    let (mut start, mut data) = (scan.data.start, Vec::new());
    for first in (0..count).step_by(interval) {
        let end = next_marker(file, start).map_or(file.len(), |(at, _)| at);
        unstuff(&file[start..end], &mut data);
        let mut part = Part::new(scan, &data);
        for unit in first..count.min(first + interval) {
            for block in 0..scan.owners.len() {
                let own = begun.get_mut(unit).filter(|_| has_history);
                part.block(block, own.unwrap_or(&mut 0)).ok_or_else(|| damaged(NONSENSE))?;
                if part.decisions.count > *allowed {
                    return Err(PhotoError::Bomb);
                }
            }
        }
        let Decisions { bytes_read, count, .. } = part.decisions;
        // The last bits of flat blocks' means are coded as they are, so any number may be zeros.
        let may_be_zeros = scan.refines() && !has_history;
        if bytes_read > data.len() + MOST_ZEROS && !may_be_zeros {
            return Err(damaged(PART_MISSING));
        } else if data.len() > bytes_read {
            return Err(damaged(TOO_LONG));
        }
        (start, *allowed) = (end + 2, *allowed - count);
    }
    Ok(())
}

/// A scan, or what lies between two of its restart markers.
struct Part<'a> {
    scan: &'a Scan<'a>,
    decisions: Decisions<'a>,
    /// For each table.
    dc: [[Odds; 64]; 4],
    ac: [[Odds; 256]; 4],
    /// For each component, which odds its last difference has chosen for the next.
    dc_starts: [usize; 4],
}

impl<'a> Part<'a> {
    fn new(scan: &'a Scan, data: &'a [u8]) -> Self {
        let (dc, ac) = ([[Odds::default(); 64]; 4], [[Odds::default(); 256]; 4]);
        Self { scan, decisions: Decisions::new(data), dc, ac, dc_starts: [0; 4] }
    }

    /// `begun` has a bit for each of its coefficients that is not zero.
    fn block(&mut self, block: usize, begun: &mut u64) -> Option<()> {
        let ([dc, ac], band) = (self.scan.tables[block], &self.scan.band);
        match (*band.start(), self.scan.refines()) {
            (0, false) => self.mean(dc, self.scan.owners[block])?,
            (0, true) => _ = self.decisions.even(),
            _ => {}
        }
        self.others(ac, [(*band.start()).max(1), *band.end()].map(usize::from), begun)
    }

    fn mean(&mut self, table: usize, component: usize) -> Option<()> {
        let (odds, start) = (&mut self.dc[table], self.dc_starts.get_mut(component)?);
        let at = std::mem::take(start);
        if !self.decisions.next(&mut odds[at]) {
            return Some(());
        }
        let sign = usize::from(self.decisions.next(&mut odds[at + 1]));
        let size = match self.decisions.next(&mut odds[at + 2 + sign]) {
            true => magnitude(&mut self.decisions, &mut odds[DC_SIZES..], 1)?,
            false => 0,
        };
        let bounds = self.scan.conditioning[0][table];
        let [small, large] = [bounds & 15, bounds >> 4].map(|it| (1 << it) >> 1);
        if size >= small {
            *start = 4 * sign + if size > large { 12 } else { 4 };
        }
        Some(())
    }

    fn others(&mut self, table: usize, [first, last]: [usize; 2], begun: &mut u64) -> Option<()> {
        let (decisions, odds, refines) =
            (&mut self.decisions, &mut self.ac[table], self.scan.refines());
        let earlier = if refines { *begun & u64::MAX >> (63 - last) } else { 0 };
        // The block cannot end before an earlier scan's coefficient, or just after a zero.
        let mut may_end = true;
        for place in first..=last {
            let at = 3 * (place - 1);
            if may_end && earlier >> place == 0 && decisions.next(&mut odds[at]) {
                break;
            } else if earlier >> place & 1 == 1 {
                (may_end, _) = (true, decisions.next(&mut odds[at + 2]));
                continue;
            }
            may_end = decisions.next(&mut odds[at + 1]);
            if may_end {
                *begun |= 1 << place;
                decisions.even();
                if !refines
                    && decisions.next(&mut odds[at + 2])
                    && decisions.next(&mut odds[at + 2])
                {
                    let is_high = place > self.scan.conditioning[1][table].into();
                    magnitude(decisions, &mut odds[AC_SIZES[usize::from(is_high)]..], 2)?;
                }
            }
        }
        may_end.then_some(())
    }
}

/// Reads a value of at `least` this power of two, and gives its highest bit.
fn magnitude(decisions: &mut Decisions, odds: &mut [Odds], least: u32) -> Option<u32> {
    let doublings =
        (0..(0x8000 / least).ilog2() as usize).find(|&at| !decisions.next(&mut odds[at]))?;
    let size = least << doublings;
    (0..size.ilog2()).for_each(|_| _ = decisions.next(&mut odds[doublings + TO_BITS]));
    Some(size)
}
