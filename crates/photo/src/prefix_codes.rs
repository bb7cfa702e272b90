//! Rewrites the prefix codes of a lossless WebP that our decoder would misread (RFC 9649, section 3).
//!
//! A simple code lists two symbols. Our decoder numbers them as listed, while libwebp sorts them, and
//! reads no bit if they are the same. Codes lie between small coded images, so we walk past those.

use std::iter;

use super::file::{webp_chunks, webp_of};

/// The order in which the lengths of the code for lengths come.
const ORDER: [usize; 19] = [17, 18, 0, 1, 2, 3, 4, 5, 16, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];
const LITERALS: usize = 256;
/// Among the green symbols, those for a copy's length come next, and then those for the colour cache.
const FIRST_CACHED: usize = LITERALS + 24;
const DISTANCES: usize = 40;

/// The decoder's limit on memory bounds the work for a file that it could read, and this for others.
const MOST_GROUPS_UNDECODED: usize = 256;

pub enum Codes {
    Plain,
    /// A file of the same pixels, in codes that every decoder reads alike.
    Rewritten(Vec<u8>),
}

/// `None` if they make no sense. A file's alpha is not used, and so not looked at.
pub fn read(file: &[u8], was_decoded: bool) -> Option<Codes> {
    let Some((name, data)) = webp_chunks(file).find(|(name, _)| name == b"VP8L") else {
        return Some(Codes::Plain);
    };
    let mut stream = Stream { data, at: 8, odd: Vec::new() };
    stream.all_codes(if was_decoded { usize::MAX } else { MOST_GROUPS_UNDECODED })?;
    if stream.odd.is_empty() {
        return Some(Codes::Plain);
    }
    let (mut data, mut spare) = (data.to_vec(), Vec::new());
    for OddCode { at, bits, symbols: [first, second] } in stream.odd {
        let last = at + 2 + bits;
        if first == second {
            // The second symbol is a byte's worth, so the bits before it move up a byte, and one goes.
            put(&mut data, at, 1, 0);
            let before = data[last / 8].into();
            put(&mut data, last / 8 * 8 + 8, last % 8, before);
            spare.push(last / 8);
        } else {
            put(&mut data, at + 2, bits + 8, second | first << bits);
        }
    }
    let mut places = 0..;
    data.retain(|_| places.next().is_some_and(|at| spare.binary_search(&at).is_err()));
    Some(Codes::Rewritten(webp_of(name, &data)))
}

/// The lowest `bits` of a `number`, from the bit `at` on.
fn put(data: &mut [u8], at: usize, bits: usize, number: usize) {
    for (at, bit) in (at..).zip((0..bits).map(|it| (number >> it & 1) as u8)) {
        data[at / 8] = data[at / 8] & !(1 << (at % 8)) | bit << (at % 8);
    }
}

/// A simple code of two symbols that do not rise.
struct OddCode {
    /// Where the bit is that says that it has two.
    at: usize,
    /// Those of the first.
    bits: usize,
    symbols: [usize; 2],
}

/// How many symbols have each length, and the symbols in the order of their codes.
struct Code {
    counts: [usize; 16],
    symbols: Vec<usize>,
}

impl Code {
    fn new(lengths: &[usize]) -> Self {
        let mut symbols = Vec::from_iter((0..lengths.len()).filter(|&it| lengths[it] > 0));
        symbols.sort_by_key(|&it| lengths[it]);
        let mut counts = [0; 16];
        symbols.iter().for_each(|&it| counts[lengths[it]] += 1);
        Self { counts, symbols }
    }
}

struct Stream<'a> {
    data: &'a [u8],
    /// In bits.
    at: usize,
    odd: Vec<OddCode>,
}

impl Stream<'_> {
    /// Reads as far as the photo's own pixels.
    fn all_codes(&mut self, most_groups: usize) -> Option<()> {
        let (mut width, height) = (self.number(14)? + 1, self.number(14)? + 1);
        self.number(4)?;
        let mut transforms = 0..4;
        while self.flag()? {
            transforms.next()?;
            match self.number(2)? {
                0 | 1 => _ = self.map(width, height)?,
                2 => {}
                // With a small palette, several pixels are packed into one.
                _ => {
                    let colours = self.number(8)? + 1;
                    self.image(colours)?;
                    let halvings = [2, 4, 16].into_iter().filter(|&it| colours <= it).count();
                    width = width.div_ceil(1 << halvings);
                }
            }
        }
        let cached = self.cached()?;
        let last_group = if self.flag()? { self.map(width, height)? } else { 0 };
        (last_group < most_groups)
            .then_some(0..=last_group)?
            .try_for_each(|_| self.group(cached).map(drop))
    }

    /// An image with a pixel for each block of the photo.
    fn map(&mut self, width: usize, height: usize) -> Option<usize> {
        let side = 4 << self.number(3)?;
        self.image(width.div_ceil(side) * height.div_ceil(side))
    }

    /// Gives the highest number that a pixel's red and green make. No copy brings a new one.
    fn image(&mut self, pixels: usize) -> Option<usize> {
        let cached = self.cached()?;
        let [green, red, blue, alpha, distance] = &self.group(cached)?;
        let (mut done, mut highest) = (0, 0);
        while done < pixels {
            done += match self.symbol(green)? {
                green @ ..LITERALS => {
                    highest = highest.max(self.symbol(red)? << 8 | green);
                    self.symbol(blue).and(self.symbol(alpha)).map(|_| 1)?
                }
                length @ ..FIRST_CACHED => {
                    let length = self.extended(length - LITERALS)?;
                    let distance = self.symbol(distance)?;
                    self.extended(distance).map(|_| length)?
                }
                _ => 1,
            };
        }
        Some(highest)
    }

    /// A copy's length or distance, from its symbol and the bits after that.
    fn extended(&mut self, symbol: usize) -> Option<usize> {
        let bits = symbol.saturating_sub(2) / 2;
        let least = if symbol < 4 { symbol } else { (2 + symbol % 2) << bits };
        Some(least + self.number(bits)? + 1)
    }

    /// How many colours the cache holds.
    fn cached(&mut self) -> Option<usize> {
        Some(if self.flag()? { 1 << self.number(4).filter(|&it| it <= 11)? } else { 0 })
    }

    fn group(&mut self, cached: usize) -> Option<[Code; 5]> {
        let green = self.code(FIRST_CACHED + cached)?;
        let mut next = |symbols| self.code(symbols);
        Some([green, next(LITERALS)?, next(LITERALS)?, next(LITERALS)?, next(DISTANCES)?])
    }

    fn code(&mut self, symbols: usize) -> Option<Code> {
        if self.flag()? {
            let at = self.at;
            let (has_two, bits) = (self.flag()?, if self.flag()? { 8 } else { 1 });
            let mut code = Code { counts: [0; 16], symbols: vec![self.number(bits)?] };
            if has_two {
                let symbols @ [first, second] = [code.symbols[0], self.number(8)?];
                self.odd.extend((first >= second).then_some(OddCode { at, bits, symbols }));
                (code.counts[1], code.symbols) = (2, vec![first.min(second), first.max(second)]);
                code.symbols.dedup();
            }
            return Some(code);
        }
        let mut lengths = [0; ORDER.len()];
        for &symbol in &ORDER[..4 + self.number(4)?] {
            lengths[symbol] = self.number(3)?;
        }
        let steps = match self.flag()? {
            true => self.number(3).and_then(|it| self.number(2 + 2 * it))? + 2,
            false => symbols,
        };
        let (code, mut lengths, mut previous) = (Code::new(&lengths), Vec::new(), 8);
        for _ in 0..steps {
            if lengths.len() >= symbols {
                break;
            }
            let (length, times) = match self.symbol(&code)? {
                16 => (previous, 3 + self.number(2)?),
                17 => (0, 3 + self.number(3)?),
                18 => (0, 11 + self.number(7)?),
                length => (length, 1),
            };
            previous = if length > 0 { length } else { previous };
            lengths.extend(iter::repeat_n(length, times));
        }
        Some(Code::new(&lengths))
    }

    fn symbol(&mut self, code: &Code) -> Option<usize> {
        if let [only] = code.symbols[..] {
            return Some(only);
        }
        // Its place among the codes of this length, and how many symbols have shorter ones.
        let (mut place, mut shorter) = (0, 0);
        for &count in &code.counts[1..] {
            place = 2 * place + self.number(1)?;
            if place < count {
                return Some(code.symbols[shorter + place]);
            }
            (place, shorter) = (place - count, shorter + count);
        }
        None
    }

    fn flag(&mut self) -> Option<bool> {
        Some(self.number(1)? == 1)
    }

    /// The lowest bit comes first.
    fn number(&mut self, bits: usize) -> Option<usize> {
        let bit = |at: usize| Some(usize::from(self.data.get(at / 8)? >> (at % 8) & 1));
        let number = (0..bits).map(|it| Some(bit(self.at + it)? << it)).sum();
        self.at += bits;
        number
    }
}
