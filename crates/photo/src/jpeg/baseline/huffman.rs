//! The entropy code of a baseline scan (ITU-T T.81, annexes C and F).

use std::sync::Arc;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};

use crate::jpeg::scans::HuffmanTable;

const LONGEST_CODE: u32 = 16;
/// What the end of a block advances by. No run of zeros gets this far.
const END_OF_BLOCK: u8 = 128;
const QUICK_BITS: u32 = 9;
/// How many bits a lookup goes by, in a block that is not kept.
const LEAP_BITS: u32 = 12;
const LAST: usize = 63;
/// A block that is kept counts its places in these parts, which an address can be scaled by.
pub const QUARTERS: usize = 4;
/// A lookup may take this many bits beyond those that it went by.
const MOST_BEYOND: u32 = 6;
/// A refill leaves at least 56 bits, and a lookup takes at most 18.
const LOOKUPS_IN_A_REFILL: usize = 3;

/// One coefficient, or a code that stands for zeros alone.
#[derive(Clone, Copy)]
struct Step {
    /// How far it lies after the one before, in zigzag order.
    advance: u8,
    value: i16,
}

/// The bits that some steps take, and how far they advance. Each lookup waits for the last one's, so
/// these have tables of their own, which stay in the first cache.
#[derive(Clone, Copy, Default)]
#[repr(align(2))]
struct Hop {
    length: u8,
    advance: u8,
}

/// The two steps that some bits begin with. If only one fits, it comes second, after a zero.
#[derive(Clone, Copy)]
#[repr(align(8))]
struct Pair {
    values: [i16; 2],
    /// A mask of the last bits, which the lookup did not see. They are to be added to the second value.
    beyond: u16,
    /// The shift that brings those to the window's low end.
    shift: u8,
    /// How many [`QUARTERS`] the first advances.
    first: u8,
}

/// Each is by the next bits, and its hops are in [`QUARTERS`].
struct Pairs<const SIZE: usize> {
    hops: [Hop; SIZE],
    pairs: [Pair; SIZE],
}

/// For the blocks of one component in a baseline scan.
pub struct Tables<'a> {
    first: Pairs<512>,
    others: Pairs<2048>,
    /// For as many steps as so many bits begin: first for none, then for one, and so on.
    leaps: [Hop; 2 << LEAP_BITS],
    /// For the first coefficient and the others, where a lookup fails.
    codes: [Codes<'a>; 2],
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

    /// The step that the high bits of `window` begin with, and how many it takes.
    #[inline(always)]
    fn search(&self, window: u64) -> Option<(Step, u32)> {
        let (symbol, length) = self.find(window)?;
        let size = u32::from(symbol & 15);
        let bits = (window << length >> 1 >> (u64::BITS - 1 - size)) as u32;
        Some((Step::of(symbol, bits), length + size))
    }

    /// The symbol that the high bits of `window` begin with, and how many it takes.
    #[inline(always)]
    fn find(&self, window: u64) -> Option<(u8, u32)> {
        let start = (window >> (u64::BITS - LONGEST_CODE)) as u32;
        // The compiler would take a vector of comparisons apart, to add them one by one.
        let passed = self.limits.iter().map(|&limit| limit.wrapping_sub(start + 1) >> 31);
        let index = passed.sum::<u32>();
        let (offset, length) = (self.offsets.get(index as usize)?, index + 1);
        Some((*self.symbols.get(((start >> (LONGEST_CODE - length)) - offset) as usize)?, length))
    }
}

impl Hop {
    #[inline(always)]
    fn and(self, other: Self) -> Self {
        Self {
            length: self.length + other.length,
            advance: self.advance.saturating_add(other.advance),
        }
    }
}

impl<const SIZE: usize> Pairs<SIZE> {
    /// Each entry leaves any block, so that the slow way is taken.
    const EMPTY: Self = Self {
        hops: [Hop { length: 0, advance: u8::MAX }; _],
        pairs: [Pair { values: [0; 2], beyond: 0, shift: 0, first: u8::MAX }; _],
    };

    #[inline(always)]
    fn of(&self, window: u64) -> (Hop, &Pair) {
        let index = (window >> (u64::BITS - SIZE.ilog2())) as usize;
        (self.hops[index], &self.pairs[index])
    }
}

impl<'a> Tables<'a> {
    pub fn new([dc, ac]: [HuffmanTable<'a>; 2]) -> Option<Arc<Self>> {
        let (mut firsts, mut others) = (Vec::new(), Vec::new());
        let codes =
            [Codes::listing(dc, |it| firsts.push(it))?, Codes::listing(ac, |it| others.push(it))?];
        let mut tables = Arc::new(Self {
            first: Pairs::EMPTY,
            others: Pairs::EMPTY,
            leaps: [Hop::default(); _],
            codes,
        });
        let Self { first, others: Pairs { hops, pairs }, leaps, .. } = Arc::get_mut(&mut tables)?;
        fill_pairs(&mut first.hops, &mut first.pairs, &firsts, None, false);
        fill_pairs(hops, pairs, &others, None, true);
        // This leaves any block and does not end it.
        leaps[1 << LEAP_BITS..].fill(Hop { length: 0, advance: 64 });
        for room in 1..=LEAP_BITS {
            let (shorter, leaps) = leaps.split_at_mut(1 << room);
            fill_leaps(&mut leaps[..1 << room], shorter, &others);
        }
        Some(tables)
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

/// Writes the entries that begin with `first`, or else all of them. `codes` are each a code, its length
/// and its symbol, shortest first.
fn fill_pairs(
    hops: &mut [Hop],
    pairs: &mut [Pair],
    codes: &[(u32, u32, u8)],
    first: Option<(Hop, i16)>,
    again: bool,
) {
    let room = pairs.len().ilog2();
    for &(code, length, symbol) in codes.iter().take_while(|it| it.1 <= room) {
        let size = u32::from(symbol & 15);
        let (seen, beyond) = (size.min(room - length), size.saturating_sub(room - length));
        // Once its first bit has given its sign, a value is a sum of its parts.
        if beyond > MOST_BEYOND || seen < size.min(1) {
            continue;
        }
        let spare = room - length - seen;
        for bits in 0..1 << seen {
            let start = ((code << seen | bits) << spare) as usize;
            let (hops, pairs) =
                (&mut hops[start..][..1 << spare], &mut pairs[start..][..1 << spare]);
            let Step { advance, value } = Step::of(symbol, bits << beyond);
            let own = Hop {
                length: (length + size) as u8,
                advance: advance.saturating_mul(QUARTERS as u8),
            };
            let (both, earlier) = first.map_or((own, 0), |(hop, value)| (hop.and(own), value));
            hops.fill(both);
            pairs.fill(Pair {
                values: [earlier, value],
                beyond: (1 << beyond) - 1,
                shift: u64::BITS as u8 - both.length,
                first: first.map_or(QUARTERS as u8, |it| it.0.advance),
            });
            if again && spare > 0 && advance != END_OF_BLOCK {
                fill_pairs(hops, pairs, codes, Some((own, value)), false);
            }
        }
    }
}

/// Each is a step, and then one of the leaps for `shorter` runs of bits.
fn fill_leaps(leaps: &mut [Hop], shorter: &[Hop], codes: &[(u32, u32, u8)]) {
    let room = leaps.len().ilog2();
    for &(code, length, symbol) in codes.iter().take_while(|it| it.1 <= room) {
        let own = &mut leaps[(code << (room - length)) as usize..][..1 << (room - length)];
        let (length, advance) = (length + u32::from(symbol & 15), Step::of(symbol, 0).advance);
        let hop = Hop { length: length as u8, advance };
        // So only a block's end advances by more than 64.
        if length < room && u32::from(advance) <= 4 * length {
            let rests = &shorter[1 << (room - length)..][..1 << (room - length)];
            let (first, others) = own.split_at_mut(rests.len());
            first.iter_mut().zip(rests).for_each(|(leap, &rest)| *leap = hop.and(rest));
            others.chunks_exact_mut(rests.len()).for_each(|it| it.copy_from_slice(first));
        } else if length <= room + MOST_BEYOND {
            own.fill(hop);
        }
    }
}

/// Copies one restart interval without the zero that follows each 0xFF, and without the fill bytes
/// before a marker.
pub fn unstuff(coded: &[u8], data: &mut Vec<u8>) {
    const VECTOR: usize = 64;

    data.resize(coded.len() + VECTOR, 0);
    let is_kept = |at: usize| match coded[at] {
        0 => at == 0 || coded[at - 1] != 0xFF,
        byte => byte != 0xFF || coded.get(at + 1) == Some(&0),
    };
    let (mut at, mut length) = (0, 0);
    dispatch!(Level::new(), simd => while at < coded.len() {
        let Some(around) = coded.get(at.wrapping_sub(1)..at + VECTOR + 1) else {
            data[length] = coded[at];
            (at, length) = (at + 1, length + usize::from(is_kept(at)));
            continue;
        };
        let bytes = |shift: usize| u8x64::from_slice(simd, &around[shift..][..VECTOR]);
        let (before, own, after) = (bytes(0), bytes(1), bytes(2));
        let kept = !(before.simd_eq(0xFF) & own.simd_eq(0) | own.simd_eq(0xFF) & !after.simd_eq(0));
        own.compress(kept).store_slice(&mut data[length..][..VECTOR]);
        (at, length) = (at + VECTOR, length + kept.to_bitmask().count_ones() as usize);
    });
    data.truncate(length);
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

    /// The next bits, if the window is known to hold them.
    #[inline(always)]
    pub fn held_number(&mut self, length: u32) -> u32 {
        let number = self.window >> 1 >> (u64::BITS - 1 - length);
        self.skip(length);
        number as u32
    }

    /// How much a block's first coefficient exceeds that of the block before.
    #[inline(always)]
    pub fn difference(&mut self, data: &[u8], tables: &Tables) -> Option<i16> {
        self.refill(data);
        Some(match tables.first.of(self.window) {
            (Hop { length: 0, .. }, _) => self.step(data, &tables.codes[0])?.value,
            (hop, pair) => self.take(hop, pair),
        })
    }

    /// Reads a block after the place `at` in zigzag order, and gives `put` each coefficient's place and
    /// value. Places are in [`QUARTERS`]. It may get a zero for a place before the real one, or for the
    /// one beyond the block. `None` if the codes make no sense.
    #[inline(always)]
    pub fn rest_of_block(
        &mut self,
        data: &[u8],
        tables: &Tables,
        mut at: usize,
        mut put: impl FnMut(usize, i16),
    ) -> Option<()> {
        const END: usize = LAST * QUARTERS;

        let (place, value) = 'block: loop {
            self.refill(data);
            for _ in 0..LOOKUPS_IN_A_REFILL {
                let (hop, pair) = tables.others.of(self.window);
                let (between, next) = (at + usize::from(pair.first), at + usize::from(hop.advance));
                if next < END {
                    put(between, pair.values[0]);
                    put(next, self.take(hop, pair));
                    at = next;
                } else if between < END {
                    put(between, pair.values[0]);
                    break 'block (next, self.take(hop, pair));
                } else {
                    // The second of the pair may be the next block's.
                    let Step { advance, value } = self.step(data, &tables.codes[1])?;
                    at += QUARTERS * usize::from(advance);
                    if at >= END {
                        break 'block (at, value);
                    }
                    put(at, value);
                    continue 'block;
                }
            }
        };
        put(if place == END { END } else { END + QUARTERS }, value);
        // A run of zeros may overshoot its block, but no coefficient.
        ((place == END) | (value == 0)).then_some(())
    }

    /// Goes past the rest of a block after its first coefficient. `None` if the codes make no sense.
    #[inline(always)]
    pub fn pass_block(&mut self, data: &[u8], tables: &Tables) -> Option<()> {
        let mut at = 0;
        loop {
            self.refill(data);
            for _ in 0..LOOKUPS_IN_A_REFILL {
                let index = (self.window >> (u64::BITS - LEAP_BITS)) as usize;
                let leap = tables.leaps[(1 << LEAP_BITS) + index];
                let next = at + usize::from(leap.advance);
                if next >= LAST {
                    if next.wrapping_sub(END_OF_BLOCK.into()) >= LAST {
                        return self.rest_of_block(data, tables, at * QUARTERS, |_, _| {});
                    }
                    self.skip(leap.length.into());
                    return Some(());
                }
                self.skip(leap.length.into());
                at = next;
            }
        }
    }

    /// Goes past a pair, and gives its second value.
    #[inline(always)]
    fn take(&mut self, hop: Hop, pair: &Pair) -> i16 {
        let last_bits = self.window.wrapping_shr(pair.shift.into()) as u16;
        self.skip(hop.length.into());
        pair.values[1].wrapping_add_unsigned(last_bits & pair.beyond)
    }

    #[inline(always)]
    fn step(&mut self, data: &[u8], codes: &Codes) -> Option<Step> {
        self.refill(data);
        let (step, length) = codes.search(self.window)?;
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
