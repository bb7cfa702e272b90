//! Changes a JPEG's pixels without encoding it again, for which a load generator has no time.
//!
//! A block's DC coefficient is stored as a difference from the block before, and the last bit of
//! that difference lies outside the Huffman code. Flipping it leaves a valid file of one length, in
//! which the blocks from there on are one quantisation step brighter or darker. That outlasts
//! decoding at an eighth of the size. The bits are spread over the middle, to outlast a crop.

use crate::query_id::QueryId;

const BITS: usize = 24;

pub struct JpegStamp {
    /// Each is an offset in the file, and its byte as it was and with a bit flipped.
    bits: Vec<(usize, [u8; 2])>,
}

impl JpegStamp {
    /// `None` unless `file` is a Huffman-coded JPEG with enough blocks that differ.
    pub fn new(file: &[u8]) -> Option<Self> {
        let middle = Scan::first(file)?.free_bits();
        let spread = (0..BITS).map(|place| {
            let near = &middle[place * middle.len() / BITS..(place + 1) * middle.len() / BITS];
            // Flips brighten and darken by turns, so that they do not add up.
            let suits =
                |&&(at, mask): &&(usize, u8)| usize::from(file[at] & mask != 0) == place % 2;
            let &(at, mask) = near.iter().find(suits).unwrap_or(&near[0]);
            (at, [file[at], file[at] ^ mask])
        });
        (middle.len() >= BITS).then(|| Self { bits: spread.collect() })
    }

    pub fn bytes(&self) -> usize {
        self.bits[BITS - 1].0 + 1
    }

    pub fn apply(&self, query: QueryId, file: &mut [u8]) {
        // Homes count from the highest bit down, and numbers from the lowest up.
        let id = query.home.reverse_bits() >> (32 - BITS) ^ query.number;
        for (place, &(at, bytes)) in self.bits.iter().enumerate() {
            file[at] = bytes[(id >> place & 1) as usize];
        }
    }
}

/// A Huffman table: how many codes have each length, and their symbols in order.
#[derive(Clone, Copy, Default)]
struct Table<'a> {
    counts: &'a [u8],
    symbols: &'a [u8],
}

#[derive(Clone, Copy)]
struct Block<'a> {
    is_luma: bool,
    dc: Table<'a>,
    /// A progressive file's first scan has none.
    ac: Option<Table<'a>>,
}

struct Scan<'a> {
    reader: BitReader<'a>,
    /// Those of one minimum coded unit.
    blocks: Vec<Block<'a>>,
    /// How many units there are, down and across.
    units: [usize; 2],
    /// In units, or 0 for none.
    restart_interval: usize,
}

impl<'a> Scan<'a> {
    fn first(file: &'a [u8]) -> Option<Self> {
        let mut rest = file.strip_prefix(b"\xff\xd8")?;
        let (mut tables, mut restart_interval) = ([Table::default(); 256], 0);
        let (mut components, mut is_progressive): (&[[u8; 3]], _) = (&[], false);
        let mut sides = [0; 2];
        let header = loop {
            let &[0xff, marker, high, low] = rest.first_chunk()? else { return None };
            let length = usize::from(u16::from_be_bytes([high, low]));
            let mut body = rest.split_off(..2 + length)?.get(4..)?;
            match marker {
                0xc0..=0xc2 => {
                    (components, is_progressive) = (body.get(6..)?.as_chunks().0, marker == 0xc2);
                    sides = [1, 3].map(|at| u16::from_be_bytes([body[at], body[at + 1]]));
                }
                0xc4 => {
                    while let Some(&id) = body.split_off_first() {
                        let counts = body.split_off(..16)?;
                        let total: usize = counts.iter().copied().map(usize::from).sum();
                        tables[usize::from(id)] =
                            Table { counts, symbols: body.split_off(..total)? };
                    }
                }
                0xdd => restart_interval = u16::from_be_bytes(*body.first_chunk()?).into(),
                0xda => break body,
                _ => {}
            }
        };
        let scanned = header.get(1..)?.as_chunks().0.get(..usize::from(header[0]))?;
        let (mut blocks, mut unit) = (Vec::new(), [1, 1]);
        for &[id, chosen] in scanned {
            let [_, sampling, _] = components.iter().find(|it| it[0] == id)?;
            let [down, across] =
                if scanned.len() == 1 { [1, 1] } else { [sampling & 15, sampling >> 4] };
            unit = [down.max(unit[0]), across.max(unit[1])];
            let block = Block {
                is_luma: id == components[0][0],
                dc: tables[usize::from(chosen >> 4)],
                ac: (!is_progressive).then(|| tables[usize::from(16 | chosen & 15)]),
            };
            blocks.extend(std::iter::repeat_n(block, (down * across).into()));
        }
        let reader = BitReader { file, at: file.len() - rest.len() - 1, mask: 1 };
        let units =
            [0, 1].map(|axis| usize::from(sides[axis]).div_ceil(8 * usize::from(unit[axis])));
        (!blocks.is_empty() && units[1] > 0).then_some(Self {
            reader,
            blocks,
            units,
            restart_interval,
        })
    }

    /// In the middle half of each side, the last bit of each luma block's DC difference, if either
    /// value leaves a valid file.
    fn free_bits(self) -> Vec<(usize, u8)> {
        let Self { mut reader, blocks, units: [rows, columns], restart_interval } = self;
        let mut free: Vec<(usize, u8)> = Vec::new();
        for unit in 0..rows * 3 / 4 * columns {
            let is_central = unit / columns >= rows / 4
                && (columns / 4..columns * 3 / 4).contains(&(unit % columns));
            for block in &blocks {
                let Some(size) = reader.coefficient(block.dc) else { return free };
                let BitReader { file, at, mask } = reader;
                // 0xff would begin a marker, and two bits of one byte might make it together.
                if is_central
                    && block.is_luma
                    && size > 0
                    && file[at] | mask != 0xff
                    && free.last().is_none_or(|last| last.0 != at)
                {
                    free.push((at, mask));
                }
                if block.ac.is_some_and(|table| reader.skip_ac(table).is_none()) {
                    return free;
                }
            }
            if (unit + 1).is_multiple_of(restart_interval) && reader.restart().is_none() {
                break;
            }
        }
        free
    }
}

/// Its position is that of the bit that was read last. Reads give `None` at a marker.
#[derive(Clone, Copy)]
struct BitReader<'a> {
    file: &'a [u8],
    at: usize,
    mask: u8,
}

impl BitReader<'_> {
    /// A zero is stuffed after each 0xff of data.
    fn next_byte(&self) -> usize {
        self.at + 1 + usize::from(self.file[self.at] == 0xff)
    }

    fn bit(&mut self) -> Option<usize> {
        if self.mask == 1 {
            let next = self.next_byte();
            let (&[0xff, 0] | &[..0xff, _]) = self.file.get(next..)?.first_chunk()? else {
                return None;
            };
            self.at = next;
        }
        self.mask = self.mask.rotate_right(1);
        Some(usize::from(self.file[self.at] & self.mask != 0))
    }

    fn restart(&mut self) -> Option<()> {
        let next = self.next_byte();
        let &[0xff, 0xd0..=0xd7] = self.file.get(next..)?.first_chunk()? else { return None };
        (self.at, self.mask) = (next + 1, 1);
        Some(())
    }

    /// Returns its symbol, having read the bits of its value too.
    fn coefficient(&mut self, table: Table) -> Option<u8> {
        let (mut code, mut shorter) = (0, 0);
        for count in table.counts.iter().copied().map(usize::from) {
            code = code << 1 | self.bit()?;
            if code < count {
                let symbol = table.symbols[shorter + code];
                return (0..symbol & 15).all(|_| self.bit().is_some()).then_some(symbol);
            }
            (code, shorter) = (code - count, shorter + count);
        }
        None
    }

    fn skip_ac(&mut self, table: Table) -> Option<()> {
        let mut next = 1;
        while next < 64 {
            match self.coefficient(table)? {
                0 => break,
                symbol => next += 1 + (symbol >> 4),
            }
        }
        Some(())
    }
}
