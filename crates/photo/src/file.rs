//! The parts of a photo's file, found without decoding any of them.

use std::iter::successors;

/// A header must come within this many parts, so that looking for it takes no time to speak of.
pub const MOST_PARTS: usize = 10_000;
/// libjpeg spreads the colours of a narrower photo in another way.
pub const LEAST_USUAL_WIDTH: u32 = 5;
pub const ARITHMETIC_FRAME: u8 = 0xC9;
pub const PROGRESSIVE_ARITHMETIC_FRAME: u8 = 0xCA;
pub const END_OF_IMAGE: u8 = 0xD9;
pub const START_OF_SCAN: u8 = 0xDA;
pub const EXIF: &[u8] = b"Exif\0\0";
pub const XMP: &[u8] = b"http://ns.adobe.com/xap/1.0/\0";

#[derive(Clone, Copy, PartialEq)]
pub enum Encoding {
    Jpeg,
    ProgressiveJpeg,
    ArithmeticJpeg,
    Png,
    Gif,
    WebP,
    LosslessWebP,
    Heic,
    Avif,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Header {
    pub encoding: Encoding,
    pub width: u32,
    pub height: u32,
    /// The most bytes in a decoded pixel.
    pub depth: u8,
    /// What the decoder holds besides, in bytes for each pixel of the file.
    pub scratch: f32,
    /// A JPEG with three blocks of one component to one of another, which takes another decoder.
    pub is_sampled_in_thirds: bool,
    pub is_cmyk: bool,
    /// A baseline JPEG that our own decoder takes, a line at a time.
    pub is_usual: bool,
    /// A HEIC's or an AVIF's, which several threads can share.
    pub has_tiles: bool,
}

impl Header {
    pub fn new(encoding: Encoding, (width, height): (u32, u32), depth: u8, scratch: f32) -> Self {
        Self {
            encoding,
            width,
            height,
            depth,
            scratch,
            is_sampled_in_thirds: false,
            is_cmyk: false,
            is_usual: false,
            has_tiles: false,
        }
    }

    pub fn pixels(&self) -> u64 {
        u64::from(self.width) * u64::from(self.height)
    }
}

pub fn bytes_at<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
    bytes.get(at..)?.first_chunk().copied()
}

/// Each marker before the first scan with its content, and then that scan with the rest of the
/// file. A stray byte between segments counts as a marker of 0.
pub fn jpeg_segments(file: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    let mut rest = file.get(2..).unwrap_or_default();
    std::iter::from_fn(move || {
        let segment;
        (segment, rest) = match *rest {
            [0xFF, START_OF_SCAN, ..] => ((START_OF_SCAN, rest), &[][..]),
            [0xFF, marker @ 0xC0..=0xFE, high, low, ..] => {
                let end = 2 + usize::from(u16::from_be_bytes([high, low]));
                ((marker, rest.get(4..end)?), &rest[end..])
            }
            _ => ((0, &[][..]), rest.get(1..)?),
        };
        Some(segment)
    })
}

/// Whether a damaged marker or length hides a segment that says which way up a JPEG is, or what its
/// colours are. Stray bytes alone prove nothing, since cameras write those.
pub fn jpeg_hides_a_segment(file: &[u8], is_cmyk: bool) -> bool {
    let has_stray_bytes = jpeg_segments(file).any(|it| it.0 == 0);
    let is_hidden = |start: &[u8]| {
        let scan = jpeg_segments(file).find(|it| it.0 == START_OF_SCAN).map_or(0, |it| it.1.len());
        memchr::memmem::find(&file[..file.len() - scan], start).is_some()
            && !jpeg_segments(file).any(|it| it.1.starts_with(start))
    };
    // Only CMYK needs Adobe's segment, and other files often have one in a thumbnail.
    has_stray_bytes
        && [EXIF, XMP].into_iter().chain(is_cmyk.then_some(&b"Adobe\0d"[..])).any(is_hidden)
}

/// How much of a JPEG of one scan is the image. A motion photo has its video after that.
pub fn jpeg_length(file: &[u8]) -> Option<usize> {
    let (_, scan) = jpeg_segments(file).take(MOST_PARTS).find(|it| it.0 == START_OF_SCAN)?;
    let data = scan.get(2 + usize::from(u16::from_be_bytes(bytes_at(scan, 2)?))..)?;
    Some(file.len() - data.len() + memchr::memmem::find(data, &[0xFF, END_OF_IMAGE])?)
}

/// Each chunk's name and content.
pub fn png_chunks(file: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let length = |rest| bytes_at(rest, 0).map(|length| u32::from_be_bytes(length) as usize);
    successors(file.get(8..), move |rest| rest.get(12 + length(rest)?..))
        .map_while(move |rest| Some((rest.get(4..8)?, rest.get(8..8 + length(rest)?)?)))
        .take_while(|&(name, _)| name != b"IEND")
}

/// Whether an upload broke off, and its retry fills the length that it declared. A WebP has no
/// checksum and no end marker, so its decoder would take those bytes for pixels.
pub fn webp_begins_again(file: &[u8]) -> bool {
    let length = bytes_at(file, 4).map_or(0, |length| 8 + u32::from_le_bytes(length) as usize);
    let Some((start, rest)) = file.split_at_checked(12) else { return false };
    memchr::memmem::find(rest, start).is_some_and(|at| start.len() + at < length)
}

/// If a WebP's pixels have a long run of zeros, the file without their end. No encoder adds bytes that
/// it does not need, but zeros in place of a lost part make more pixels than it did, and leave the
/// end unread.
pub fn webp_with_fewer(file: &[u8]) -> Option<Vec<u8>> {
    const MANY: usize = 64;
    /// So many bytes are more than an encoder writes to close the stream.
    const END: usize = 16;

    let (_, pixels) = webp_pixels(file)?;
    memchr::memmem::find(pixels, &[0; MANY])?;
    let mut still = plain_webp(file)?;
    still.truncate(still.len() - pixels.len() % 2 - END);
    Some(still)
}

fn webp_pixels(file: &[u8]) -> Option<(&[u8], &[u8])> {
    webp_chunks(file).find(|(name, _)| matches!(*name, b"VP8 " | b"VP8L"))
}

/// A file of nothing but its colours. Their alpha would be dropped anyway.
pub fn plain_webp(file: &[u8]) -> Option<Vec<u8>> {
    webp_pixels(file).map(|(name, pixels)| webp_of(name, pixels))
}

/// A file of this one chunk.
pub fn webp_of(name: &[u8], pixels: &[u8]) -> Vec<u8> {
    let (length, padding) = (pixels.len() as u32, &[0][..pixels.len() % 2]);
    let whole = 12 + length.next_multiple_of(2);
    [b"RIFF", &whole.to_le_bytes(), b"WEBP", name, &length.to_le_bytes(), pixels, padding].concat()
}

/// Each chunk's name and content.
pub fn webp_chunks(file: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let length = |rest| bytes_at(rest, 4).map(|length| u32::from_le_bytes(length) as usize);
    successors(file.get(12..), move |rest| rest.get(8 + length(rest)?.next_multiple_of(2)..))
        .map_while(move |rest| Some((rest.get(..4)?, rest.get(8..8 + length(rest)?)?)))
}
