//! The entropy code of a baseline scan (ITU-T T.81, annexes C and F).

use crate::jpeg::scans::HuffmanTable;

const LONGEST_CODE: u32 = 16;
/// What the end of a block advances by. No run of zeros gets this far.
const END_OF_BLOCK: u8 = 128;
const QUICK_BITS: u32 = 9;
const LAST: usize = 63;
/// A lookup may take this many bits beyond those that it went by.
const MOST_BEYOND: u32 = 7;
/// A refill leaves at least 56 bits, and a lookup takes at most 18.
const LOOKUPS_IN_A_REFILL: usize = 3;

/// The tables for a block's first coefficient, and for the others. All of a photo's fit in the first cache.
pub type DcTable<'a> = Table<'a, 512>;
pub type AcTable<'a> = Table<'a, 2048>;

/// One coefficient, or a code that stands for zeros alone.
#[derive(Clone, Copy)]
struct Step {
    /// How far it lies after the one before, in zigzag order.
    advance: u8,
    value: i16,
}

/// The two steps that some bits begin with. If only one fits, it comes second, after a zero.
#[derive(Clone, Copy)]
#[repr(align(8))]
struct Pair {
    values: [i16; 2],
    advances: [u8; 2],
    /// The bits that both take. Its last ones, under `beyond`, are still to be added to the second value.
    length: u8,
    beyond: u8,
}

impl Pair {
    /// It leaves any block, so that the slow way is taken.
    const TOO_LONG: Self = Self { values: [0; 2], advances: [u8::MAX, 0], length: 0, beyond: 0 };
}

pub struct Table<'a, const SIZE: usize> {
    /// By the next bits.
    pairs: [Pair; SIZE],
    codes: Codes<'a>,
}

/// For a progressive scan, whose codes are read one at a time.
pub struct QuickCodes<'a> {
    /// By the next bits: a symbol and its code's length, which is 0 if it has more.
    short: [(u8, u8); 1 << QUICK_BITS],
    codes: Codes<'a>,
}

impl<'a> QuickCodes<'a> {
    /// `None` if it was never defined, or has more codes of some length than there are.
    pub fn new(table: HuffmanTable<'a>) -> Option<Self> {
        let mut short = [(0, 0); _];
        let codes = Codes::listing(table, |(code, length, symbol)| {
            if let Some(spare) = QUICK_BITS.checked_sub(length) {
                short[(code << spare) as usize..][..1 << spare].fill((symbol, length as u8));
            }
        })?;
        Some(Self { short, codes })
    }
}

struct Codes<'a> {
    /// For each length, the first code that is longer, in the high bits of 16.
    limits: [u32; LONGEST_CODE as usize],
    /// For each length, what a code is ahead of its symbol's place.
    offsets: [u32; LONGEST_CODE as usize],
    symbols: &'a [u8],
}

impl<'a> Codes<'a> {
    /// Gives `list` each code, its length and its symbol, shortest first.
    fn listing(table: HuffmanTable<'a>, mut list: impl FnMut((u32, u32, u8))) -> Option<Self> {
        let (counts, symbols) = table.split_at_checked(LONGEST_CODE as usize)?;
        let mut table = Self { limits: [0; _], offsets: [0; _], symbols };
        let (mut code, mut place) = (0, 0);
        for (index, &count) in counts.iter().enumerate() {
            let (length, count) = (index as u32 + 1, u32::from(count));
            code *= 2;
            table.offsets[index] = code - place;
            if code + count > 1 << length {
                return None;
            }
            let codes = (code..code + count).zip(symbols.get(place as usize..)?);
            codes.for_each(|(code, &symbol)| list((code, length, symbol)));
            (code, place) = (code + count, place + count);
            table.limits[index] = code << (LONGEST_CODE - length);
        }
        Some(table)
    }

    /// The symbol that the high bits of `window` begin with, and how many it takes.
    #[inline(always)]
    fn find(&self, window: u64) -> Option<(u8, u32)> {
        let start = (window >> (u64::BITS - LONGEST_CODE)) as u32;
        let index = self.limits.iter().map(|&limit| u32::from(limit <= start)).sum::<u32>();
        let (offset, length) = (self.offsets.get(index as usize)?, index + 1);
        Some((*self.symbols.get(((start >> (LONGEST_CODE - length)) - offset) as usize)?, length))
    }
}

impl<'a, const SIZE: usize> Table<'a, SIZE> {
    const BITS: u32 = SIZE.ilog2();

    pub fn new(table: HuffmanTable<'a>, in_pairs: bool) -> Option<Self> {
        let mut short = Vec::new();
        let codes = Codes::listing(table, |code| short.push(code))?;
        let mut table = Self { pairs: [Pair::TOO_LONG; _], codes };
        fill(&mut table.pairs, &short, None, in_pairs);
        Some(table)
    }

    #[inline(always)]
    fn pair(&self, window: u64) -> &Pair {
        &self.pairs[(window >> (u64::BITS - Self::BITS)) as usize]
    }

    /// The step that the high bits of `window` begin with, and how many it takes.
    #[inline(never)]
    fn search(&self, window: u64) -> Option<(Step, u32)> {
        let (symbol, length) = self.codes.find(window)?;
        let size = u32::from(symbol & 15);
        let bits = (window << length >> 1 >> (u64::BITS - 1 - size)) as u32;
        Some((Step::of(symbol, bits), length + size))
    }
}

impl Step {
    /// `bits` are those that follow its code.
    fn of(symbol: u8, bits: u32) -> Self {
        let (zeros, range) = (symbol >> 4, 1 << (symbol & 15));
        let advance = if range == 1 && zeros != 15 { END_OF_BLOCK } else { zeros + 1 };
        let value = if bits < range / 2 { (bits + 1).wrapping_sub(range) } else { bits };
        Self { advance, value: value as i16 }
    }
}

/// Writes the entries that begin with `first`, which takes so many bits, or else all of them.
/// `codes` are each a code, its length and its symbol, shortest first.
fn fill(pairs: &mut [Pair], codes: &[(u32, u32, u8)], first: Option<(Step, u32)>, again: bool) {
    let room = pairs.len().ilog2();
    for &(code, length, symbol) in codes.iter().take_while(|it| it.1 <= room) {
        let size = u32::from(symbol & 15);
        let (seen, beyond) = (size.min(room - length), size.saturating_sub(room - length));
        // Once its first bit has given its sign, a value is a sum of its parts.
        if beyond > MOST_BEYOND || seen < size.min(1) {
            continue;
        }
        let entries = pairs[(code << (room - length)) as usize..][..1 << (room - length)]
            .chunks_exact_mut(1 << (room - length - seen));
        for (bits, entries) in (0..).zip(entries) {
            let (step, length) = (Step::of(symbol, bits << beyond), length + size);
            let (values, advances, before) = match first {
                Some((it, before)) => ([it.value, step.value], [it.advance, step.advance], before),
                None => ([0, step.value], [1, step.advance - 1], 0),
            };
            let (total, beyond) = ((before + length) as u8, (1 << beyond) - 1);
            entries.fill(Pair { values, advances, length: total, beyond });
            if again && beyond == 0 && step.advance != END_OF_BLOCK {
                fill(entries, codes, Some((step, length)), false);
            }
        }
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

/// A place in unstuffed data, which endless zeros follow.
#[derive(Clone, Copy, Default)]
pub struct Bits {
    /// How many bytes have gone into the window.
    fetched: u32,
    /// The next bits, from the high end.
    window: u64,
    held: u32,
}

impl Bits {
    /// It is more than the data has if a step has read beyond its end.
    pub fn bytes_read(&self) -> usize {
        (self.fetched - self.held / 8) as usize
    }

    #[inline(always)]
    pub fn symbol(&mut self, data: &[u8], codes: &QuickCodes) -> Option<u8> {
        self.refill(data);
        let (symbol, length) = match codes.short[(self.window >> (u64::BITS - QUICK_BITS)) as usize]
        {
            (_, 0) => codes.codes.find(self.window)?,
            (symbol, length) => (symbol, length.into()),
        };
        self.skip(length);
        Some(symbol)
    }

    /// The next bits, up to 32 of them.
    #[inline(always)]
    pub fn number(&mut self, data: &[u8], length: u32) -> u32 {
        self.refill(data);
        self.held_number(length)
    }

    /// The same if the window is known to hold them.
    #[inline(always)]
    pub fn held_number(&mut self, length: u32) -> u32 {
        let number = self.window >> 1 >> (u64::BITS - 1 - length);
        self.skip(length);
        number as u32
    }

    /// Reads a block, and gives `put` its coefficients by their place in zigzag order. It may get a
    /// zero for a place before the real one, or for a place up to 255 that is beyond the block.
    /// `dc` is the first coefficient of the latest block. `None` if the codes make no sense.
    #[inline(always)]
    pub fn block(
        &mut self,
        data: &[u8],
        (dc_table, ac_table): (&DcTable, &AcTable),
        dc: &mut i16,
        mut put: impl FnMut(u8, i16),
    ) -> Option<()> {
        self.refill(data);
        *dc = dc.wrapping_add(match dc_table.pair(self.window) {
            Pair { length: 0, .. } => self.step(data, dc_table)?.value,
            pair => self.take(pair),
        });
        put(0, *dc);

        let mut at = 0;
        let last = 'block: loop {
            self.refill(data);
            for _ in 0..LOOKUPS_IN_A_REFILL {
                let pair = ac_table.pair(self.window);
                let between = at + usize::from(pair.advances[0]);
                // The second of the pair may be the next block's.
                if between >= LAST {
                    let Step { advance, value } = self.step(data, ac_table)?;
                    at += usize::from(advance);
                    put(at as u8, value);
                    if at >= LAST {
                        break 'block value;
                    }
                    continue 'block;
                }
                let value = self.take(pair);
                at = between + usize::from(pair.advances[1]);
                put(between as u8, pair.values[0]);
                put(at as u8, value);
                if at >= LAST {
                    break 'block value;
                }
            }
        };
        // A run of zeros may overshoot its block, but no coefficient.
        ((at == LAST) | (last == 0)).then_some(())
    }

    /// Goes past a pair, and gives its second value.
    #[inline(always)]
    fn take(&mut self, pair: &Pair) -> i16 {
        let last_bits = self.window.rotate_left(pair.length.into()) as u8;
        self.skip(pair.length.into());
        pair.values[1].wrapping_add((last_bits & pair.beyond).into())
    }

    #[inline(always)]
    fn step<const SIZE: usize>(&mut self, data: &[u8], table: &Table<SIZE>) -> Option<Step> {
        self.refill(data);
        let (step, length) = table.search(self.window)?;
        self.skip(length);
        Some(step)
    }

    #[inline(always)]
    fn skip(&mut self, length: u32) {
        self.window = self.window.wrapping_shl(length);
        self.held -= length;
    }

    #[inline(always)]
    pub fn refill(&mut self, data: &[u8]) {
        let next = match data.get(self.fetched as usize..self.fetched as usize + 8) {
            Some(bytes) => u64::from_be_bytes(bytes.try_into().expect("they are eight")),
            None => last_bytes(data, self.fetched as usize),
        };
        self.window |= next >> self.held;
        self.fetched += (63 - self.held) / 8;
        self.held |= 56;
    }
}

#[cold]
fn last_bytes(data: &[u8], from: usize) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| data.get(from + at).copied().unwrap_or(0)))
}
