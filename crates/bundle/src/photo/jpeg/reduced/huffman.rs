//! The entropy code of a baseline scan (ITU-T T.81, annexes C and F).

use crate::photo::jpeg::scans::HuffmanTable;

/// Nearly every code fits in this many bits together with its coefficient, and so takes one look.
const LOOKUP_BITS: u32 = 11;
/// A refill leaves at least 56 bits.
pub const PAIRS_IN_A_REFILL: u32 = 56 / LOOKUP_BITS;
const LONGEST_CODE: u8 = 16;
/// What the end of a block advances by. No run of zeros gets this far.
pub const END_OF_BLOCK: u8 = 128;

/// One coefficient, or a code that stands for zeros alone.
#[derive(Clone, Copy, Default)]
#[repr(align(4))]
pub struct Step {
    /// The bits that it takes. In a lookup table, 0 means more than one look can tell.
    length: u8,
    /// How far it lies after the one before, in zigzag order.
    pub advance: u8,
    pub value: i16,
}

/// Two steps in one look. The second does nothing if it does not fit, or the first ends the block.
#[derive(Clone, Copy, Default)]
pub struct Pair {
    pub values: [f32; 2],
    pub advances: [u8; 2],
    length: u8,
}

pub struct Table<'a> {
    lookup: [Step; 1 << LOOKUP_BITS],
    pairs: [Pair; 1 << LOOKUP_BITS],
    /// For each length, the first code that is longer, in the high bits of 16.
    limits: [u32; LONGEST_CODE as usize],
    /// For each length, what a code is ahead of its symbol's place.
    offsets: [u32; LONGEST_CODE as usize],
    symbols: &'a [u8],
}

impl<'a> Table<'a> {
    /// `None` if it was never defined, or has more codes of some length than there are.
    pub fn new(table: HuffmanTable<'a>) -> Option<Box<Self>> {
        let (counts, symbols) = table.split_at_checked(LONGEST_CODE.into())?;
        let mut table = Box::new(Self {
            lookup: [Step::default(); _],
            pairs: [Pair::default(); _],
            limits: [0; _],
            offsets: [0; _],
            symbols,
        });
        let (mut code, mut place) = (0, 0);
        for (index, &count) in counts.iter().enumerate() {
            table.offsets[index] = 2 * code - place;
            (code, place) = (2 * code + u32::from(count), place + u32::from(count));
            if code > 2 << index {
                return None;
            }
            table.limits[index] = code << (counts.len() - 1 - index);
        }
        for start in 0..table.lookup.len() {
            let step = table.search((start as u64) << (u64::BITS - LOOKUP_BITS));
            let step = step.filter(|step| u32::from(step.length) <= LOOKUP_BITS);
            table.lookup[start] = step.unwrap_or_default();
        }
        for (start, first) in table.lookup.iter().enumerate() {
            let next = table.lookup[(start << first.length) % table.lookup.len()];
            let fits = u32::from(first.length + next.length) <= LOOKUP_BITS;
            let second = if fits && first.advance != END_OF_BLOCK { next } else { Step::default() };
            table.pairs[start] = Pair {
                values: [first.value.into(), second.value.into()],
                advances: [first.advance, second.advance],
                length: first.length + second.length,
            };
        }
        Some(table)
    }

    /// The step that the high bits of `window` begin with.
    #[cold]
    fn search(&self, window: u64) -> Option<Step> {
        let start = (window >> (64 - LONGEST_CODE)) as u32;
        let index =
            self.limits.iter().map(|&limit| u32::from(limit <= start)).sum::<u32>() as usize;
        let (offset, code_length) = (self.offsets.get(index)?, index as u8 + 1);
        let symbol =
            self.symbols.get(((start >> (LONGEST_CODE - code_length)) - offset) as usize)?;
        let (zeros, size) = (symbol >> 4, symbol & 15);
        if size == 0 {
            let advance = if zeros == 15 { 16 } else { END_OF_BLOCK };
            return Some(Step { length: code_length, advance, value: 0 });
        }
        let bits = (window << code_length >> (64 - size)) as i32;
        let value = if bits >> (size - 1) == 0 { bits + 1 - (1 << size) } else { bits };
        Some(Step { length: code_length + size, advance: zeros + 1, value: value as i16 })
    }
}

/// Copies one restart interval without the zero that follows each 0xFF, and without the fill bytes
/// before a marker.
pub fn unstuff(coded: &[u8], data: &mut Vec<u8>) {
    data.clear();
    data.reserve(coded.len());
    let mut from = 0;
    for at in memchr::memchr_iter(0xFF, coded) {
        let is_data = usize::from(coded.get(at + 1) == Some(&0));
        data.extend_from_slice(&coded[from..at + is_data]);
        from = at + 1 + is_data;
    }
    data.extend_from_slice(&coded[from..]);
}

/// Unstuffed data, followed by endless zeros.
#[derive(Clone, Copy)]
pub struct Bits<'a> {
    data: &'a [u8],
    /// How many bytes have gone into the window.
    fetched: usize,
    /// The next bits, from the high end.
    window: u64,
    held: u32,
}

impl<'a> Bits<'a> {
    pub fn new(data: &'a [u8]) -> Self {
        Self { data, fetched: 0, window: 0, held: 0 }
    }

    /// It is more than the data has if a step has read beyond its end.
    pub fn bytes_read(&self) -> usize {
        self.fetched - self.held as usize / 8
    }

    /// `None` if the next bits are no code.
    #[inline(always)]
    pub fn step(&mut self, table: &Table) -> Option<Step> {
        self.refill();
        let mut step = table.lookup[(self.window >> (u64::BITS - LOOKUP_BITS)) as usize];
        if step.length == 0 {
            step = table.search(self.window)?;
        }
        self.skip(step.length);
        Some(step)
    }

    /// `None` if the next step is too long for one look.
    #[inline(always)]
    pub fn pair<'t>(&mut self, table: &'t Table) -> Option<&'t Pair> {
        let pair = &table.pairs[(self.window >> (u64::BITS - LOOKUP_BITS)) as usize];
        self.skip(pair.length);
        (pair.length != 0).then_some(pair)
    }

    #[inline(always)]
    fn skip(&mut self, length: u8) {
        self.window <<= length;
        self.held -= u32::from(length);
    }

    /// Fetches enough for a step, or for [`PAIRS_IN_A_REFILL`] pairs.
    #[inline(always)]
    pub fn refill(&mut self) {
        let next = match self.data.get(self.fetched..self.fetched + 8) {
            Some(bytes) => u64::from_be_bytes(bytes.try_into().expect("they are eight")),
            None => last_bytes(self.data, self.fetched),
        };
        self.window |= next >> self.held;
        self.fetched += (63 - self.held as usize) / 8;
        self.held |= 56;
    }
}

#[cold]
fn last_bytes(data: &[u8], from: usize) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| data.get(from + at).copied().unwrap_or(0)))
}
