//! A progressive JPEG's coefficients, which are gathered while its scans are checked for damage.

use std::ops::Range;

use crate::file::{START_OF_SCAN, bytes_at};
use crate::jpeg::scans::{HUFFMAN_TABLES, RESTART_INTERVAL, Scan};
use crate::jpeg_frame::Component;

/// In zigzag order.
pub type Block = [i16; 64];

/// Whether the scans bring each bit of each coefficient once and in order, and nothing between them
/// changes what those mean. Decoders differ on any others.
pub fn is_orderly(file: &[u8], scans: &[Scan]) -> bool {
    // For each component and coefficient, the lowest bit that has come.
    let mut lowest = [[None; 64]; 3];
    let is_next = |scan: &Scan| {
        let ([before, now], band) =
            (scan.bits, *scan.band.start() as usize..=*scan.band.end() as usize);
        let mut members = scan.owners.clone();
        members.dedup();
        !scan.is_odd
            && file[..scan.data.start - 1].ends_with(&[*scan.band.start(), *scan.band.end()])
            && (band == (0..=0) || !band.contains(&0) && !band.is_empty() && members.len() == 1)
            && members.is_sorted_by(|a, b| a + 1 == *b)
            && (now <= 13 && (before == 0 || before == now + 1))
            && members.into_iter().all(|it| {
                let mut had = lowest[it][band.clone()].iter_mut().map(|it| it.replace(now));
                had.all(|it| it == scan.refines().then_some(before))
            })
    };
    let has_only_codes = |[last, next]: &[Scan; 2]| {
        let mut rest = &file[last.data.end..next.data.start];
        while let Some([0xFF, HUFFMAN_TABLES | RESTART_INTERVAL | START_OF_SCAN, high, low]) =
            bytes_at(rest, 0)
        {
            rest = rest.get(2 + usize::from(u16::from_be_bytes([high, low]))..).unwrap_or(&[0]);
        }
        rest.is_empty()
    };
    scans.iter().all(is_next) && scans.windows(2).all(|it| it.try_into().is_ok_and(has_only_codes))
}

/// The blocks of some of the photo's units, in the order of a baseline scan.
#[derive(Default)]
pub struct Coefficients {
    /// Those units' columns and rows.
    kept: [Range<usize>; 2],
    /// Each component's first block in a unit, and its blocks across and down.
    components: Vec<(usize, [usize; 2])>,
    in_a_unit: usize,
    blocks: Vec<Block>,
}

impl Coefficients {
    pub fn new<'a>(frames: impl Iterator<Item = &'a Component>, kept: [Range<usize>; 2]) -> Self {
        let (mut components, mut in_a_unit) = (Vec::new(), 0);
        for &Component { density, .. } in frames {
            components.push((in_a_unit, density));
            in_a_unit += density[0] * density[1];
        }
        let blocks = bytemuck::zeroed_vec(kept[0].len() * kept[1].len() * in_a_unit);
        Self { kept, components, in_a_unit, blocks }
    }

    /// None, unless that unit is kept.
    #[inline(always)]
    pub fn of_unit(&mut self, column: usize, row: usize) -> &mut [Block] {
        let [columns, rows] = &self.kept;
        if !(columns.contains(&column) && rows.contains(&row)) {
            return &mut [];
        }
        let unit = (row - rows.start) * columns.len() + column - columns.start;
        &mut self.blocks[unit * self.in_a_unit..][..self.in_a_unit]
    }

    /// From the first that this unit of a scan has. If a scan has one component, a unit is one block.
    #[inline(always)]
    pub fn of_scan(&mut self, scan: &Scan, column: usize, row: usize) -> &mut [Block] {
        let Some(&(first, density)) = self.components.get(scan.owners[0]) else { return &mut [] };
        let [across, down] = density.map(|it| usize::from(it == 2 && scan.owners.len() == 1));
        let place = first + ((row & down) << across) + (column & across);
        self.of_unit(column >> across, row >> down).get_mut(place..).unwrap_or_default()
    }
}
