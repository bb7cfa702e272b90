//! What a JPEG's header says of its components.

use super::progressive;
use crate::file::jpeg_segments;
use crate::jpeg::scans::{Scan, density};

const QUANTISERS: u8 = 0xDB;
const ADOBE: u8 = 0xEE;

pub struct Component {
    /// Its blocks in one unit, across and down.
    pub density: [usize; 2],
    /// In zigzag order.
    pub quantisers: [i32; 64],
}

/// `None` unless one scan has all of them or the scans are an orderly progression, the file is grey or
/// YCbCr, and it halves its colour at most.
pub fn components(file: &[u8], scans: &[Scan], is_progressive: bool) -> Option<Vec<Component>> {
    let (mut frame, mut quantisers) = (None, [None; 4]);
    for (marker, segment) in jpeg_segments(file) {
        match marker {
            0xC0..=0xC2 if frame.is_none() => frame = Some(segment),
            0 | 0xC0..=0xC3 | 0xC5..=0xCF => return None,
            QUANTISERS => read_quantisers(segment, &mut quantisers)?,
            ADOBE if segment.get(11) != Some(&1) => return None,
            _ => {}
        }
    }
    let &[8, _, _, _, _, count @ (1 | 3), ref rest @ ..] = frame? else { return None };
    let listed = rest.as_chunks::<3>().0.get(..count.into())?;
    let densest = density(&listed[0]);
    let is_whole = |scan: &Scan| {
        // A scan's header ends with a name and tables for each component, and three bytes more.
        let members = &file[..scan.data.start - 3][scan.data.start - 3 - 2 * listed.len()..];
        file[..scan.data.start].ends_with(&[0, 63, 0])
            && members.iter().copied().step_by(2).eq(1..=count)
            && scan.blocks.len() == densest[0] * densest[1] + listed.len() - 1
    };
    let is_usual = listed.iter().map(|it| it[0]).eq(1..=count)
        && matches!((count, densest), (1, [1, 1]) | (3, [1 | 2, 1 | 2]))
        && listed[1..].iter().all(|it| density(it) == [1, 1])
        && match scans {
            _ if is_progressive => progressive::is_orderly(file, scans),
            [scan] => is_whole(scan),
            _ => false,
        };
    let component = |it: &[u8; 3]| {
        Some(Component {
            density: density(it),
            quantisers: (*quantisers.get(usize::from(it[2]))?)?,
        })
    };
    is_usual.then(|| listed.iter().map(component).collect())?
}

fn read_quantisers(mut segment: &[u8], tables: &mut [Option<[i32; 64]>; 4]) -> Option<()> {
    while let Some(name) = segment.split_off_first() {
        let width = if name >> 4 == 0 { 1 } else { 2 };
        let values = segment.split_off(..64 * width)?;
        let value =
            |at| values[at * width..][..width].iter().fold(0, |all, &it| all << 8 | i32::from(it));
        *tables.get_mut(usize::from(name & 15))? = Some(std::array::from_fn(value));
    }
    Some(())
}
