//! Rewrites an HEVC image so that one decoding shows whether its data ends where its picture does.
//!
//! libde265 compares its place in a stream with a stated one only where an HEVC tile begins. So the
//! picture gets a second tile below it, which is cropped away and changes no pixel (journal 3925).

use super::editor::{Editor, PICTURE, SEQUENCE, escaped};

/// The two kinds of slice that need no other picture.
const INSTANT: [u8; 2] = [19, 20];
const INTRA: u32 = 2;

/// Its units as they become. `None` unless it is one slice of whole blocks, as a phone's tile is.
pub fn lengthened(units: &[&[u8]]) -> Option<Vec<Vec<u8>>> {
    let only = |is_wanted: fn(u8) -> bool| {
        let mut found =
            (0..units.len()).filter(|&at| units[at].first().is_some_and(|it| is_wanted(it >> 1)));
        found.next().filter(|_| found.next().is_none())
    };
    let places = [only(|it| it == SEQUENCE)?, only(|it| it == PICTURE)?, only(|it| it < 32)?];
    let [mut first, mut second, mut third] = places.map(|at| Editor::new(units[at]));
    let sequence = sequence(&mut first)?;
    let picture = picture(&mut second, sequence.rows)?;
    let edited = [first.finish()?, second.finish()?, slice(&mut third, &sequence, &picture)?];
    let mut all = Vec::from_iter(units.iter().map(|unit| unit.to_vec()));
    places.into_iter().zip(edited).for_each(|(at, unit)| all[at] = unit);
    Some(all)
}

struct Sequence {
    /// Of its largest blocks.
    rows: u32,
    /// How many flags for sample offsets a slice has.
    offset_flags: usize,
}

/// Makes the picture taller by its smallest block, and crops that off.
fn sequence(unit: &mut Editor) -> Option<Sequence> {
    let colours = unit.keep_colour_format()?;
    let (_width, height) = (unit.keep_number()?, unit.number()?);
    let mut crop = [0; 4];
    if unit.take(1)? == 1 {
        crop = [unit.number()?, unit.number()?, unit.number()?, unit.number()?];
    }
    // What is to be written here depends on fields that follow.
    let before = std::mem::take(&mut unit.written);
    let (smallest, largest) = unit.keep_block_sizes()?;
    if unit.keep(1)? == 1 {
        unit.keep_scaling_lists()?;
    }
    let offset_flags = (unit.keep(2)? as usize & 1) * if colours == 0 { 1 } else { 2 };

    let after = std::mem::replace(&mut unit.written, before);
    unit.put_number(height + smallest);
    unit.put(1, 1);
    crop[3] += if colours == 1 { smallest / 2 } else { smallest };
    crop.into_iter().for_each(|side| unit.put_number(side));
    unit.written.extend(after);
    (height > 0 && height % largest == 0)
        .then_some(Sequence { rows: height / largest, offset_flags })
}

/// What a slice's header holds.
struct Picture {
    spare_bits: usize,
    has_output_flag: bool,
    has_colour_offsets: bool,
    has_entry_points: bool,
    filters_across_slices: bool,
    may_override_deblocking: bool,
    deblocks: bool,
}

/// Begins a second tile after so many `rows`, which no filter reaches across.
fn picture(unit: &mut Editor, rows: u32) -> Option<Picture> {
    unit.keep(16)?;
    unit.keep_numbers(2)?;
    let (has_output_flag, spare_bits) = (unit.keep(2)? & 1 == 1, unit.keep(3)? as usize);
    unit.keep(2)?;
    unit.keep_numbers(3)?;
    let has_quantiser_depth = unit.keep(3)? & 1;
    unit.keep_numbers(has_quantiser_depth + 2)?;
    let has_colour_offsets = unit.keep(4)? >> 3 == 1;

    (unit.take(1)? == 0).then_some(())?;
    unit.put(1, 1);
    let has_entry_points = unit.keep(1)? == 1;
    // One column and two rows, unevenly spaced.
    unit.put_number(0);
    unit.put_number(1);
    unit.put(0, 1);
    unit.put_number(rows - 1);
    unit.put(0, 1);

    let filters_across_slices = unit.keep(1)? == 1;
    let (mut may_override_deblocking, mut deblocks) = (false, true);
    if unit.keep(1)? == 1 {
        may_override_deblocking = unit.keep(1)? == 1;
        deblocks = unit.keep_deblocking()?;
    }
    unit.keep_scaling_lists()?;
    unit.keep(1)?;
    unit.keep_number()?;
    // Extensions would add to a slice's header.
    (unit.keep(2)? == 0).then_some(Picture {
        spare_bits,
        has_output_flag,
        has_colour_offsets,
        has_entry_points,
        filters_across_slices,
        may_override_deblocking,
        deblocks,
    })
}

/// Makes its data end a tile in place of the slice, and states where the next begins. That one is zeros,
/// which never end.
fn slice(unit: &mut Editor, sequence: &Sequence, picture: &Picture) -> Option<Vec<u8>> {
    let (kind, is_first) = ((unit.keep(16)? >> 9) as u8, unit.keep(2)? >> 1 == 1);
    unit.keep_number()?;
    unit.keep(picture.spare_bits)?;
    (INSTANT.contains(&kind) && is_first && unit.keep_number()? == INTRA).then_some(())?;
    unit.keep(picture.has_output_flag.into())?;
    let has_offsets = unit.keep(sequence.offset_flags)? != 0;
    unit.keep_numbers(1 + 2 * u32::from(picture.has_colour_offsets))?;
    let overrides = unit.keep(picture.may_override_deblocking.into())? == 1;
    let deblocks = if overrides { unit.keep_deblocking()? } else { picture.deblocks };
    unit.keep((picture.filters_across_slices && (has_offsets || deblocks)).into())?;
    let count = if picture.has_entry_points { unit.number()? } else { 0 };
    let width = if count > 0 { unit.number().filter(|&it| it < 32)? as usize + 1 } else { 0 };
    let lengths = (0..count).map(|_| unit.take(width)?.checked_add(1));
    let mut lengths = lengths.collect::<Option<Vec<_>>>()?;
    let padding = 8 - unit.at % 8;
    (unit.take(padding)? == 1 << (padding - 1)).then_some(())?;

    // The arithmetic code's top two values end a slice, and the two below them a tile.
    let mut data = unit.bytes[unit.at / 8..].to_vec();
    let mut borrowed = 2 << data.last()?.trailing_zeros();
    for byte in data.iter_mut().rev() {
        let left = i32::from(*byte) - borrowed;
        (*byte, borrowed) = (left as u8, i32::from(left < 0));
        if borrowed == 0 {
            break;
        }
    }
    let data = escaped(&data);
    let stated = lengths.iter().try_fold(0_u32, |sum, &it| sum.checked_add(it))?;
    lengths.push((data.len() as u32).checked_sub(stated).filter(|&it| it > 0 && borrowed == 0)?);

    unit.put_number(count + 1);
    unit.put_number(24 - 1);
    for length in lengths {
        (length <= 1 << 24).then(|| unit.put(length - 1, 24))?;
    }
    unit.put(1, 1);
    Some([unit.output(), data, vec![0, 0, 3, 0, 0, 3]].concat())
}
