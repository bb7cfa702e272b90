//! What a JPEG's header says of its components.

const QUANTISERS: u8 = 0xDB;
const ADOBE: u8 = 0xEE;

#[derive(Clone)]
pub struct Component {
    /// Its blocks in one unit, across and down.
    pub density: [usize; 2],
    /// In zigzag order.
    pub quantisers: [i32; 64],
}

/// From the `segments` up to the first scan. `None` unless the file is grey or YCbCr, halves its colour
/// at most, and is progressive or has all of them in that scan.
pub fn components<'a>(segments: impl Iterator<Item = (u8, &'a [u8])>) -> Option<Vec<Component>> {
    let (mut frame, mut quantisers, mut last) = (None, [None; 4], &[][..]);
    for (marker, segment) in segments {
        match marker {
            0xC0..=0xC2 if frame.is_none() => frame = Some((marker == 0xC2, segment)),
            0 | 0xC0..=0xC3 | 0xC5..=0xCF => return None,
            QUANTISERS => read_quantisers(segment, &mut quantisers)?,
            ADOBE if segment.get(11) != Some(&1) => return None,
            _ => last = segment,
        }
    }
    let (is_progressive, &[8, _, _, _, _, count @ (1 | 3), ref rest @ ..]) = frame? else {
        return None;
    };
    let listed = rest.as_chunks::<3>().0.get(..count.into())?;
    // After its marker and length, a scan has a name and tables for each component, and then its band.
    let is_whole = last.get(2..8 + 2 * listed.len()).is_some_and(|it| {
        it.starts_with(&[0, 6 + 2 * count, count])
            && it.ends_with(&[0, 63, 0])
            && it[3..it.len() - 3].iter().copied().step_by(2).eq(1..=count)
    });
    let is_usual = listed.iter().map(|it| it[0]).eq(1..=count)
        && matches!((count, density(&listed[0])), (1, [1, 1]) | (3, [1 | 2, 1 | 2]))
        && listed[1..].iter().all(|it| density(it) == [1, 1])
        && (is_progressive || is_whole);
    let component = |it: &[u8; 3]| {
        Some(Component {
            density: density(it),
            quantisers: (*quantisers.get(usize::from(it[2]))?)?,
        })
    };
    is_usual.then(|| listed.iter().map(component).collect())?
}

/// Across, and down.
pub fn density(&[_, sampling, _]: &[u8; 3]) -> [usize; 2] {
    [sampling >> 4, sampling & 15].map(usize::from)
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
