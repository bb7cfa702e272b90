//! Reads the fields of an HEVC unit, and writes those that are kept or put in their place. They are
//! those of ITU-T H.265, section 7.3.

pub const SEQUENCE: u8 = 33;
pub const PICTURE: u8 = 34;

pub struct Editor {
    /// Without escapes, and without zeros at the end.
    pub bytes: Vec<u8>,
    pub at: usize,
    pub written: Vec<bool>,
    /// How many a sequence has beyond its first.
    sub_layers: u32,
}

impl Editor {
    pub fn new(unit: &[u8]) -> Self {
        let (mut bytes, mut from) = (Vec::with_capacity(unit.len()), 0);
        for at in memchr::memmem::find_iter(unit, &[0, 0, 3]) {
            bytes.extend_from_slice(&unit[from..at + 2]);
            from = at + 3;
        }
        bytes.extend_from_slice(&unit[from..]);
        bytes.truncate(bytes.iter().rposition(|&it| it != 0).map_or(0, |at| at + 1));
        Self { bytes, at: 0, written: Vec::new(), sub_layers: 0 }
    }

    /// The last 32 of so many bits.
    pub fn take(&mut self, bits: usize) -> Option<u32> {
        self.at += bits;
        (self.at - bits..self.at).try_fold(0, |all, at| {
            Some(all << 1 | u32::from(self.bytes.get(at / 8)? >> (7 - at % 8) & 1))
        })
    }

    pub fn put(&mut self, value: u32, bits: u32) {
        self.written.extend((0..bits).rev().map(|at| value >> at & 1 == 1));
    }

    pub fn keep(&mut self, bits: usize) -> Option<u32> {
        (0..bits).try_fold(0, |all, _| {
            let bit = self.take(1)?;
            self.put(bit, 1);
            Some(all << 1 | bit)
        })
    }

    /// One in the Exp-Golomb code.
    pub fn number(&mut self) -> Option<u32> {
        let zeros = (0..24).find(|_| self.take(1) != Some(0))?;
        Some((1 << zeros) + self.take(zeros)? - 1)
    }

    pub fn put_number(&mut self, number: u32) {
        self.put(0, (number + 1).ilog2());
        self.put(number + 1, (number + 1).ilog2() + 1);
    }

    pub fn keep_number(&mut self) -> Option<u32> {
        self.number().inspect(|&it| self.put_number(it))
    }

    pub fn keep_numbers(&mut self, count: u32) -> Option<()> {
        (0..count).try_for_each(|_| self.keep_number().map(drop))
    }

    /// A sequence's fields before its size.
    pub fn keep_colour_format(&mut self) -> Option<u32> {
        // After the unit's type come its number of layers, its profile, and theirs.
        self.sub_layers = self.keep(16 + 8)? >> 1 & 7;
        self.keep(96)?;
        let stated = self.keep(16 * self.sub_layers.min(1) as usize)?;
        self.keep(
            (88 * (stated & 0xAAAA).count_ones() + 8 * (stated & 0x5555).count_ones()) as usize,
        )?;
        let (_id, colours) = (self.keep_number()?, self.keep_number()?);
        (colours < 3 || self.keep(1)? == 0).then_some(colours)
    }

    /// A sequence's fields between its crop and its scaling lists. Gives its smallest and largest block.
    pub fn keep_block_sizes(&mut self) -> Option<(u32, u32)> {
        self.keep_numbers(3)?;
        let is_for_each_layer = self.keep(1)?;
        self.keep_numbers(3 + 3 * is_for_each_layer * self.sub_layers)?;
        let smallest = 8_u32.checked_shl(self.keep_number()?).filter(|it| (8..=64).contains(it))?;
        let largest =
            smallest.checked_shl(self.keep_number()?).filter(|it| (16..=64).contains(it))?;
        self.keep_numbers(4).map(|()| (smallest, largest))
    }

    /// Gives whether it is on.
    pub fn keep_deblocking(&mut self) -> Option<bool> {
        let is_on = self.keep(1)? == 0;
        self.keep_numbers(2 * u32::from(is_on)).map(|()| is_on)
    }

    /// With the flag that says whether there are any. For each size of block and each use, it gives the
    /// first factor and then all of them, or nothing for the default.
    pub fn keep_scaling_lists(&mut self) -> Option<[[Vec<u8>; 6]; 4]> {
        let mut all: [[Vec<u8>; 6]; 4] = Default::default();
        let sizes =
            if self.keep(1)? == 1 { &[(6, 16), (6, 64), (6, 65), (2, 65)][..] } else { &[] };
        for (lists, &(count, numbers)) in all.iter_mut().zip(sizes) {
            for at in 0..count {
                if self.keep(1)? == 0 {
                    lists[at] = lists[at.checked_sub(self.keep_number()? as usize)?].clone();
                    continue;
                }
                let mut factor = 8_u8;
                for _ in 0..numbers {
                    let code = self.keep_number()?;
                    let step = code.div_ceil(2) as u8;
                    factor =
                        factor.wrapping_add(if code % 2 == 1 { step } else { step.wrapping_neg() });
                    lists[at].push(factor);
                }
                if numbers == 64 {
                    lists[at].insert(0, lists[at][0]);
                }
            }
        }
        Some(all)
    }

    /// The unit with the rest of its fields.
    pub fn finish(mut self) -> Option<Vec<u8>> {
        let end = 8 * self.bytes.len() - self.bytes.last()?.trailing_zeros() as usize;
        self.keep(end.checked_sub(self.at)?)?;
        Some(self.output())
    }

    pub fn output(&self) -> Vec<u8> {
        let byte = |bits: &[bool]| {
            bits.iter().zip((0..8).rev()).map(|(&bit, at)| u8::from(bit) << at).sum()
        };
        escaped(&Vec::from_iter(self.written.chunks(8).map(byte)))
    }
}

/// With a three between two zeros and any small byte after them.
pub fn escaped(bytes: &[u8]) -> Vec<u8> {
    let mut all = Vec::with_capacity(bytes.len() + 16);
    for &byte in bytes {
        if byte <= 3 && all.ends_with(&[0, 0]) {
            all.push(3);
        }
        all.push(byte);
    }
    all
}
