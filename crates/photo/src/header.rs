//! Reads a photo's format and size from the start of its file.

use zune_jpeg::JpegDecoder;
use zune_jpeg::zune_core::bytestream::ZByteReaderTrait;

use super::PhotoError::{self, Unsupported};
use super::animation::Frame;
use super::file::{
    ARITHMETIC_FRAME, Encoding, Header, LEAST_USUAL_WIDTH, MOST_PARTS,
    PROGRESSIVE_ARITHMETIC_FRAME, START_OF_SCAN, bytes_at, jpeg_segments, png_chunks, webp_chunks,
};
use super::{damaged, heif, jpeg_frame, png};

impl Header {
    pub fn read(file: &[u8]) -> Result<Self, PhotoError> {
        let has = |at: usize, magic: &[u8]| file.get(at..).is_some_and(|it| it.starts_with(magic));
        let header = if has(0, b"\xFF\xD8\xFF") {
            let segments = || jpeg_segments(file).take(MOST_PARTS);
            let header = segments().find_map(|it| Self::of_jpeg(it, file));
            if header.is_none() && segments().any(|it| matches!(it.0, 0xC3 | 0xC5..=0xCF)) {
                return Err(Unsupported(
                    "this JPEG's coding is lossless or hierarchical, which few programs read; save \
                     it again as an ordinary one",
                ));
            }
            header.map(|it| Self {
                is_usual: it.width >= LEAST_USUAL_WIDTH
                    && it.encoding == Encoding::Jpeg
                    && jpeg_frame::components(segments()).is_some(),
                ..it
            })
        } else if has(0, b"\x89PNG\r\n\x1A\n") {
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

    fn of_jpeg((marker, segment): (u8, &[u8]), file: &[u8]) -> Option<Self> {
        let encoding = match marker {
            0xC0 | 0xC1 => Encoding::Jpeg,
            0xC2 => Encoding::ProgressiveJpeg,
            ARITHMETIC_FRAME | PROGRESSIVE_ARITHMETIC_FRAME => Encoding::ArithmeticJpeg,
            _ => return None,
        };
        let side = |at| bytes_at(segment, at).map(|side| u16::from_be_bytes(side).into());
        let components = *segment.get(5)?;
        let scan = jpeg_segments(file).take(MOST_PARTS).find(|it| it.0 == START_OF_SCAN);
        let is_whole = !matches!(marker, 0xC2 | PROGRESSIVE_ARITHMETIC_FRAME)
            && scan.and_then(|it| it.1.get(4)) == Some(&components);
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
            _ if is_arithmetic => Encoding::ArithmeticJpeg,
            frame if frame.is_progressive() => Encoding::ProgressiveJpeg,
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
        let (_, chunk) = png_chunks(file).nth(png::is_from_ios(file).into())?;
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
