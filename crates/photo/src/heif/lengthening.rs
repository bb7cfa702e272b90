//! Rewrites an HEVC image so that one decoding shows whether its data ends where its picture does.
//!
//! libde265 compares its place in a stream with a stated one only where an HEVC tile begins. So the
//! picture gets a second tile below it, which is cropped away and changes no pixel (journal 3925).
//! The fields are those of ITU-T H.265, section 7.3.

const SEQUENCE: u8 = 33;
const PICTURE: u8 = 34;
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

/// For a sequence in 4:4:4 that implies the default scaling lists, one that names them. Otherwise libde265
/// never sets those for its largest blocks of colour, and uses what its memory held (journal 3960).
pub fn with_named_lists(unit: &[u8]) -> Option<Vec<u8>> {
    let mut unit = (unit.first()? >> 1 == SEQUENCE).then(|| Editor::new(unit))?;
    (unit.keep_colour_format()? == 3).then_some(())?;
    unit.keep_numbers(2)?;
    let is_cropped = unit.keep(1)?;
    unit.keep_numbers(4 * is_cropped)?;
    unit.keep_block_sizes()?;
    (unit.keep(1)? == 1 && unit.take(1)? == 0).then_some(())?;
    unit.put(1, 1);
    // Each of the twenty is a copy of the default.
    (0..20).for_each(|_| unit.put(0b01, 2));
    unit.finish()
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

/// Reads a unit's fields, and writes those that are kept or put in their place.
struct Editor {
    /// Without escapes, and without zeros at the end.
    bytes: Vec<u8>,
    at: usize,
    written: Vec<bool>,
}

impl Editor {
    fn new(unit: &[u8]) -> Self {
        let (mut bytes, mut from) = (Vec::with_capacity(unit.len()), 0);
        for at in memchr::memmem::find_iter(unit, &[0, 0, 3]) {
            bytes.extend_from_slice(&unit[from..at + 2]);
            from = at + 3;
        }
        bytes.extend_from_slice(&unit[from..]);
        bytes.truncate(bytes.iter().rposition(|&it| it != 0).map_or(0, |at| at + 1));
        Self { bytes, at: 0, written: Vec::new() }
    }

    /// The last 32 of so many bits.
    fn take(&mut self, bits: usize) -> Option<u32> {
        self.at += bits;
        (self.at - bits..self.at).try_fold(0, |all, at| {
            Some(all << 1 | u32::from(self.bytes.get(at / 8)? >> (7 - at % 8) & 1))
        })
    }

    fn put(&mut self, value: u32, bits: u32) {
        self.written.extend((0..bits).rev().map(|at| value >> at & 1 == 1));
    }

    fn keep(&mut self, bits: usize) -> Option<u32> {
        (0..bits).try_fold(0, |all, _| {
            let bit = self.take(1)?;
            self.put(bit, 1);
            Some(all << 1 | bit)
        })
    }

    /// One in the Exp-Golomb code.
    fn number(&mut self) -> Option<u32> {
        let zeros = (0..24).find(|_| self.take(1) != Some(0))?;
        Some((1 << zeros) + self.take(zeros)? - 1)
    }

    fn put_number(&mut self, number: u32) {
        self.put(0, (number + 1).ilog2());
        self.put(number + 1, (number + 1).ilog2() + 1);
    }

    fn keep_number(&mut self) -> Option<u32> {
        self.number().inspect(|&it| self.put_number(it))
    }

    fn keep_numbers(&mut self, count: u32) -> Option<()> {
        (0..count).try_for_each(|_| self.keep_number().map(drop))
    }

    /// A sequence's fields before its size.
    fn keep_colour_format(&mut self) -> Option<u32> {
        // After the unit's type come its number of layers, which must be one, and its profile.
        (self.keep(16 + 8)? & 0b1110 == 0).then_some(())?;
        self.keep(96)?;
        let (_id, colours) = (self.keep_number()?, self.keep_number()?);
        (colours < 3 || self.keep(1)? == 0).then_some(colours)
    }

    /// A sequence's fields between its crop and its scaling lists. Gives its smallest and largest block.
    fn keep_block_sizes(&mut self) -> Option<(u32, u32)> {
        self.keep_numbers(3)?;
        self.keep(1)?;
        self.keep_numbers(3)?;
        let smallest = 8_u32.checked_shl(self.keep_number()?).filter(|it| (8..=64).contains(it))?;
        let largest =
            smallest.checked_shl(self.keep_number()?).filter(|it| (16..=64).contains(it))?;
        self.keep_numbers(4).map(|()| (smallest, largest))
    }

    /// Gives whether it is on.
    fn keep_deblocking(&mut self) -> Option<bool> {
        let is_on = self.keep(1)? == 0;
        self.keep_numbers(2 * u32::from(is_on)).map(|()| is_on)
    }

    /// With the flag that says whether there are any.
    fn keep_scaling_lists(&mut self) -> Option<()> {
        let sizes =
            if self.keep(1)? == 1 { &[(6, 16), (6, 64), (6, 65), (2, 65)][..] } else { &[] };
        for &(lists, numbers) in sizes {
            for _ in 0..lists {
                let is_listed = self.keep(1)? == 1;
                self.keep_numbers(if is_listed { numbers } else { 1 })?;
            }
        }
        Some(())
    }

    /// The unit with the rest of its fields.
    fn finish(mut self) -> Option<Vec<u8>> {
        let end = 8 * self.bytes.len() - self.bytes.last()?.trailing_zeros() as usize;
        self.keep(end.checked_sub(self.at)?)?;
        Some(self.output())
    }

    fn output(&self) -> Vec<u8> {
        let byte = |bits: &[bool]| {
            bits.iter().zip((0..8).rev()).map(|(&bit, at)| u8::from(bit) << at).sum()
        };
        escaped(&Vec::from_iter(self.written.chunks(8).map(byte)))
    }
}

/// With a three between two zeros and any small byte after them.
fn escaped(bytes: &[u8]) -> Vec<u8> {
    let mut all = Vec::with_capacity(bytes.len() + 16);
    for &byte in bytes {
        if byte <= 3 && all.ends_with(&[0, 0]) {
            all.push(3);
        }
        all.push(byte);
    }
    all
}
