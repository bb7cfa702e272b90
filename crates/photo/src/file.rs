//! The parts of a photo's file, found without decoding any of them.

use std::iter::successors;

use flate2::Crc;
use zune_jpeg::JpegDecoder;
use zune_jpeg::zune_core::bytestream::ZByteReaderTrait;

use super::PhotoError::{self, Unsupported};
use super::animation::Frame;
use super::{damaged, heif, jpeg_frame};

/// A header must come within this many parts, so that looking for it takes no time to speak of.
pub const MOST_PARTS: usize = 10_000;
/// libjpeg spreads the colours of a narrower photo in another way.
pub const LEAST_USUAL_WIDTH: u32 = 5;
pub const ARITHMETIC_FRAME: u8 = 0xC9;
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

    pub fn read(file: &[u8]) -> Result<Self, PhotoError> {
        let has = |at: usize, magic: &[u8]| file.get(at..).is_some_and(|it| it.starts_with(magic));
        let header = if has(0, b"\xFF\xD8\xFF") {
            let segments = || jpeg_segments(file).take(MOST_PARTS);
            let header = segments().find_map(|it| Self::of_jpeg(it, file));
            if header.is_none() && segments().any(|it| matches!(it.0, 0xC3 | 0xC5..=0xCF)) {
                return Err(Unsupported(
                    "this JPEG's coding is lossless, hierarchical, or both arithmetic and \
                     progressive, which few programs read; save it again as an ordinary one",
                ));
            }
            header.map(|it| Self {
                is_usual: it.width >= LEAST_USUAL_WIDTH
                    && it.encoding == Encoding::Jpeg
                    && jpeg_frame::components(segments()).is_some(),
                ..it
            })
        } else if has(0, b"\x89PNG\r\n\x1A\n") {
            if has(12, b"IHDR") && has(24, &[16, 0]) {
                // Pillow makes all but the darkest 256 of their 65,536 greys white.
                return Err(Unsupported(
                    "programs disagree on the pixels of a 16-bit grey PNG; send it with 8 bits",
                ));
            }
            if has(12, b"CgBI") {
                return Err(Unsupported(
                    "this PNG is in the private format of iOS apps (CgBI); save it again",
                ));
            }
            Self::of_png(file)
        } else if has(0, b"RIFF") && has(8, b"WEBP") {
            let flags = file.get(20).filter(|_| has(12, b"VP8X")).unwrap_or(&0);
            match flags & 2 {
                0 => webp_chunks(file)
                    .take(MOST_PARTS)
                    .find_map(|it| Self::of_webp(it, flags & 16 != 0)),
                _ => Frame::first(file).and_then(Self::of_animation),
            }
        } else if has(0, b"GIF87a") || has(0, b"GIF89a") {
            Self::of_gif(file)
        } else if has(4, b"ftyp") {
            Some(heif::header(file)?)
        } else {
            return Err(PhotoError::UnknownFormat);
        };
        header.filter(|header| header.pixels() > 0).ok_or_else(|| damaged("it gives no size"))
    }

    pub fn pixels(&self) -> u64 {
        u64::from(self.width) * u64::from(self.height)
    }

    fn of_jpeg((marker, segment): (u8, &[u8]), file: &[u8]) -> Option<Self> {
        let encoding = match marker {
            0xC0 | 0xC1 => Encoding::Jpeg,
            0xC2 => Encoding::ProgressiveJpeg,
            ARITHMETIC_FRAME => Encoding::ArithmeticJpeg,
            _ => return None,
        };
        let side = |at| bytes_at(segment, at).map(|side| u16::from_be_bytes(side).into());
        let components = *segment.get(5)?;
        let scan = jpeg_segments(file).take(MOST_PARTS).find(|it| it.0 == START_OF_SCAN);
        let is_whole = marker != 0xC2 && scan.and_then(|it| it.1.get(4)) == Some(&components);
        let samples =
            segment.iter().skip(7).step_by(3).map(|it| usize::from((it >> 4) * (it & 15)));
        Some(Self::of_frame(encoding, (side(3)?, side(1)?), samples.collect(), is_whole))
    }

    /// A JPEG's header as its decoder has read it.
    pub fn of_decoder(
        decoder: &mut JpegDecoder<impl ZByteReaderTrait>,
        is_arithmetic: bool,
    ) -> Option<Self> {
        let (info, is_whole) = (decoder.info()?, !decoder.buffers_all_coefficients()?);
        let encoding = match info.sof {
            frame if frame.is_lossless() => return None,
            frame if frame.is_progressive() => Encoding::ProgressiveJpeg,
            _ if is_arithmetic => Encoding::ArithmeticJpeg,
            _ => Encoding::Jpeg,
        };
        let planes = decoder.raw_output().layout()?.into_iter().take(info.components.into());
        let samples = planes.map(|it| it.horizontal_sampling_factor * it.vertical_sampling_factor);
        let size = (info.width.into(), info.height.into());
        Some(Self::of_frame(encoding, size, samples.collect(), is_whole))
    }

    /// `samples` says how many blocks of each component cover the same pixels.
    fn of_frame(encoding: Encoding, size: (u32, u32), samples: Vec<usize>, is_whole: bool) -> Self {
        let densest = samples.iter().copied().fold(1, usize::max);
        let in_a_pixel = samples.iter().sum::<usize>() as f32 / densest as f32;
        // Unless the first scan has everything, each sample is kept until the last: in four bytes,
        // or if it is progressive in two, and a bit that says whether it is zero.
        let each = if encoding == Encoding::ProgressiveJpeg { 2.125 } else { 4.0 };
        let is_sampled_in_thirds = samples.iter().any(|it| it % 3 == 0);
        let scratch = match (is_sampled_in_thirds, is_whole) {
            // That decoder may keep every coefficient, and whole planes besides.
            (true, _) => 3.0 * samples.len() as f32,
            (false, true) => 0.0,
            (false, false) => each * in_a_pixel,
        };
        let depth = if samples.len() == 1 { 1 } else { 3 };
        let is_cmyk = samples.len() == 4;
        Self { is_sampled_in_thirds, is_cmyk, ..Self::new(encoding, size, depth, scratch) }
    }

    fn of_png(file: &[u8]) -> Option<Self> {
        let (_, chunk) = png_chunks(file).next()?;
        let side = |at| bytes_at(chunk, at).map(u32::from_be_bytes);
        let names = png_chunks(file).take(MOST_PARTS).map(|(name, _)| name);
        let is_clear = names.take_while(|name| name != b"IDAT").any(|name| name == b"tRNS");
        let [bits, colours] = bytes_at(chunk, 8)?;
        let channels = if colours & 2 == 0 { 1 } else { 3 } + u8::from(colours > 3 || is_clear);
        let depth = if bits == 16 { 2 * channels } else { channels };
        Some(Self::new(Encoding::Png, (side(0)?, side(4)?), depth, 0.0))
    }

    fn of_gif(file: &[u8]) -> Option<Self> {
        let side = |at| bytes_at(file, at).map(|side| u16::from_le_bytes(side).into());
        let flags = file.get(10)?;
        let palette = if flags & 0x80 == 0 { 0 } else { 6 << (flags & 7) };
        // Any bytes make a size, so it counts only if an extension or a frame follows.
        file.get(13 + palette).filter(|block| b"!,".contains(block))?;
        // It holds places in the palette, and a frame that does not fill the picture.
        Some(Self::new(Encoding::Gif, (side(6)?, side(8)?), 4, 5.0))
    }

    fn of_animation(
        Frame { canvas: [width, height], corner: [left, top], as_file }: Frame,
    ) -> Option<Self> {
        let still =
            webp_chunks(as_file).take(MOST_PARTS).find_map(|it| Self::of_webp(it, false))?;
        let fits = left + still.width <= width && top + still.height <= height;
        fits.then_some(Self { width, height, scratch: still.scratch + 3.0, ..still })
    }

    /// From the pixels' own chunk, since that is the size that the decoder will make room for.
    fn of_webp((name, chunk): (&[u8], &[u8]), has_alpha: bool) -> Option<Self> {
        let side =
            |at, shift: u32| bytes_at(chunk, at).map(|it| u32::from_le_bytes(it) >> shift & 0x3FFF);
        let (encoding, width, height) = match name {
            b"VP8 " => (Encoding::WebP, side(6, 0)?, side(6, 16)?),
            b"VP8L" => (Encoding::LosslessWebP, side(1, 0)? + 1, side(1, 14)? + 1),
            _ => return None,
        };
        let (depth, scratch) = match (encoding, has_alpha) {
            (Encoding::WebP, false) => (3, 1.5),
            (Encoding::WebP, true) => (4, 3.0),
            _ => (4, 0.0),
        };
        Some(Self::new(encoding, (width, height), depth, scratch))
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

/// Whether a PNG has its last chunk, and the chunks beside its pixels have their checksums. Its
/// decoder checks only those that it needs, and the others can say which way up it is.
pub fn png_is_whole(file: &[u8]) -> bool {
    let mut end = 8;
    let is_sound = |(name, content): (&[u8], &[u8])| {
        end += 12 + content.len();
        let mut crc = Crc::new();
        name == b"IDAT" || {
            [name, content].iter().for_each(|part| crc.update(part));
            bytes_at(file, end - 4) == Some(crc.sum().to_be_bytes())
        }
    };
    png_chunks(file).all(is_sound) && bytes_at(file, end + 4) == Some(*b"IEND")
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
    let (name, pixels) = webp_pixels(file)?;
    let (length, padding) = (pixels.len() as u32, &[0][..pixels.len() % 2]);
    let whole = 12 + length.next_multiple_of(2);
    Some(
        [b"RIFF", &whole.to_le_bytes(), b"WEBP", name, &length.to_le_bytes(), pixels, padding]
            .concat(),
    )
}

/// Each chunk's name and content.
pub fn webp_chunks(file: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let length = |rest| bytes_at(rest, 4).map(|length| u32::from_le_bytes(length) as usize);
    successors(file.get(12..), move |rest| rest.get(8 + length(rest)?.next_multiple_of(2)..))
        .map_while(move |rest| Some((rest.get(..4)?, rest.get(8..8 + length(rest)?)?)))
}
