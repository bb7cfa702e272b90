//! Whether a lossy WebP holds the partitions that it says it has. Its decoder makes room for each,
//! up to 16 MiB, before it reads any of it. The layout is that of RFC 6386, sections 9 and 19.

use super::file::{MOST_PARTS, bytes_at, webp_chunks};

/// The frame's tag, start code and size.
const PLAIN_BYTES: usize = 10;

pub fn are_there(file: &[u8]) -> bool {
    frames(file).all(|frame| Partitions::of(frame).is_some())
}

/// Our decoder makes up a zero at the end of each partition, so damaged data may run on into that.
/// libwebp's encoder ends each with a zero of its own. Without those, our decoder reads the same
/// picture and refuses such data.
pub fn without_last_zeros(file: &[u8]) -> Option<Vec<u8>> {
    let frame = frames(file).next()?;
    let [first, last] = Partitions::of(frame)?.without_zeros()?;
    // The tag has the first partition's length above its five lowest bits.
    let tag = (first.len() as u32) << 5 | u32::from(frame[0] & 31);
    let new = [&tag.to_le_bytes()[..3], &frame[3..PLAIN_BYTES], first, last].concat();
    let start = frame.as_ptr().addr() - file.as_ptr().addr();
    let after = file.get(start + frame.len().next_multiple_of(2)..).unwrap_or_default();
    let length = (new.len() as u32).to_le_bytes();
    let mut copy = [&file[..start - 4], &length, &new, &[0][..new.len() % 2], after].concat();
    let saved = (frame.len().next_multiple_of(2) - new.len().next_multiple_of(2)) as u32;
    let whole = u32::from_le_bytes(bytes_at(file, 4)?).saturating_sub(saved);
    copy[4..8].copy_from_slice(&whole.to_le_bytes());
    Some(copy)
}

/// Whether it is lossy, and only libwebp can tell if its data runs on past an end.
pub fn lack_last_zeros(file: &[u8]) -> bool {
    frames(file).next().and_then(Partitions::of).is_some_and(|it| it.without_zeros().is_none())
}

fn frames(file: &[u8]) -> impl Iterator<Item = &[u8]> {
    webp_chunks(file).take(MOST_PARTS).filter(|(name, _)| name == b"VP8 ").map(|it| it.1)
}

struct Partitions<'a> {
    first: &'a [u8],
    has_others: bool,
    /// It has whatever the others leave.
    last: &'a [u8],
    /// Whether a byte of padding follows, which libwebp reads too.
    is_padded: bool,
}

impl<'a> Partitions<'a> {
    fn of(frame: &'a [u8]) -> Option<Self> {
        let number =
            |[low, middle, high]: [u8; 3]| u32::from_le_bytes([low, middle, high, 0]) as usize;
        let first_length = number(bytes_at(frame, 0)?) >> 5;
        let (first, rest) = frame.get(PLAIN_BYTES..)?.split_at_checked(first_length)?;
        // No encoder begins so, and decoders differ on what follows.
        if first.starts_with(&[0xFF]) {
            return None;
        }
        let (lengths, rest) = rest.split_at_checked(3 * (count(Bits::new(first)) - 1))?;
        let last = rest.get(lengths.as_chunks().0.iter().copied().map(number).sum()..)?;
        Some(Self { first, has_others: !lengths.is_empty(), last, is_padded: frame.len() % 2 == 1 })
    }

    fn without_zeros(&self) -> Option<[&'a [u8]; 2]> {
        let last = if self.is_padded { self.last } else { self.last.strip_suffix(&[0])? };
        (!self.has_others).then_some([self.first.strip_suffix(&[0])?, last])
    }
}

fn count(mut header: Bits) -> usize {
    let _colours = header.take(2);
    if header.flag() {
        let [has_map, has_segments] = [header.flag(), header.flag()];
        if has_segments {
            let _mode = header.flag();
            header.skip_optional(&[8, 8, 8, 8, 7, 7, 7, 7]);
        }
        if has_map {
            header.skip_optional(&[8; 3]);
        }
    }
    let _filter = header.take(10);
    let adjusts_filter = header.flag();
    if adjusts_filter && header.flag() {
        header.skip_optional(&[7; 8]);
    }
    1 << header.take(2)
}

/// The format's arithmetic code, for bits that are as likely to be set as not.
struct Bits<'a> {
    bytes: &'a [u8],
    read: usize,
    range: u32,
    value: u32,
}

impl<'a> Bits<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, read: 8, range: 255, value: bytes.first().copied().unwrap_or(0).into() }
    }

    fn flag(&mut self) -> bool {
        let split = self.range.div_ceil(2);
        let is_set = self.value >= split;
        (self.range, self.value) =
            if is_set { (self.range - split, self.value - split) } else { (split, self.value) };
        while self.range < 128 {
            let next =
                self.bytes.get(self.read / 8).map_or(0, |byte| byte >> (7 - self.read % 8) & 1);
            (self.range, self.value) = (self.range << 1, self.value << 1 | u32::from(next));
            self.read += 1;
        }
        is_set
    }

    fn take(&mut self, bits: u8) -> u32 {
        (0..bits).fold(0, |number, _| number << 1 | u32::from(self.flag()))
    }

    /// Numbers of these widths, each of which is there only if a flag before it says so.
    fn skip_optional(&mut self, widths: &[u8]) {
        for &bits in widths {
            if self.flag() {
                self.take(bits);
            }
        }
    }
}
