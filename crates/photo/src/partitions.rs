//! Whether a lossy WebP holds the partitions that it says it has. Its decoder makes room for each,
//! up to 16 MiB, before it reads any of it. The layout is that of RFC 6386, sections 9 and 19.

use super::file::{bytes_at, webp_chunks};

/// The frame's tag, start code and size.
const PLAIN_BYTES: usize = 10;

pub fn are_there(file: &[u8]) -> bool {
    webp_chunks(file).filter(|(name, _)| name == b"VP8 ").all(|(_, frame)| rest_of(frame).is_some())
}

/// The file with a last byte of zero counted as padding, if it has no other. Our decoder makes up one
/// such byte at the end. So it reads the same picture, but refuses data that runs on past its end.
pub fn with_zero_as_padding(file: &[u8]) -> Option<Vec<u8>> {
    let (_, frame) = webp_chunks(file).find(|(name, _)| name == b"VP8 ")?;
    (frame.len() % 2 == 0 && rest_of(frame)?.ends_with(&[0])).then(|| {
        let (mut copy, start) = (file.to_vec(), frame.as_ptr().addr() - file.as_ptr().addr());
        copy[start - 4..start].copy_from_slice(&(frame.len() as u32 - 1).to_le_bytes());
        copy
    })
}

/// The last partition, which has whatever the others leave.
fn rest_of(frame: &[u8]) -> Option<&[u8]> {
    let number = |[low, middle, high]: [u8; 3]| u32::from_le_bytes([low, middle, high, 0]) as usize;
    let first_length = number(bytes_at(frame, 0)?) >> 5;
    let (first, rest) = frame.get(PLAIN_BYTES..)?.split_at_checked(first_length)?;
    // No encoder begins so, and decoders differ on what follows.
    if first.starts_with(&[0xFF]) {
        return None;
    }
    let (lengths, rest) = rest.split_at_checked(3 * (count(Bits::new(first)) - 1))?;
    rest.get(lengths.as_chunks().0.iter().copied().map(number).sum()..)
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
