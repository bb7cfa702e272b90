//! Decodes a JPEG, and refuses it if it is damaged.

mod arithmetic;
mod baseline;
mod damage;
mod decisions;
mod scans;
mod units;
mod usual_tables;

use std::collections::HashSet;

use jpeg_decoder::{CodingProcess, PixelFormat};
use zune_jpeg::errors::DecodeErrors;
use zune_jpeg::zune_core::bytestream::ZCursor;
use zune_jpeg::zune_core::colorspace::ColorSpace;
use zune_jpeg::zune_core::options::DecoderOptions;
use zune_jpeg::{JpegDecoder, JpegScale};

use self::scans::Scan;
use super::file::{
    END_OF_IMAGE, Encoding, Header, LEAST_USUAL_WIDTH, bytes_at, jpeg_hides_a_segment,
    jpeg_segments,
};
use super::fit::{Fit, image_of};
use super::meter::Allowance;
use super::{CUT_OFF, PhotoError, damaged};

const HEADERS_DISAGREE: &str = "its headers disagree";
const PART_MISSING: &str = "a part of it is missing";
const NONSENSE: &str = "some of its codes make no sense";
const ODD_SAMPLING: PhotoError =
    PhotoError::Unsupported("this JPEG's colours are sampled oddly; save it again");
const END: [u8; 2] = [0xFF, END_OF_IMAGE];

pub struct Wanted {
    /// Each side comes out this many times shorter.
    pub reduction: u32,
    /// Whether a reduced photo may differ from libjpeg's, to come closer to a resize of the whole.
    pub is_sharp: bool,
    /// How many may share the work.
    pub threads: usize,
}

/// Damage may show only after the `fits` have had their lines.
pub fn decode(
    file: &[u8],
    header: Header,
    wanted: &Wanted,
    allowance: Allowance,
    fits: &mut [Fit],
) -> Result<(), PhotoError> {
    let file = without_records(file).unwrap_or(file);
    // This spares the decoder the plainest cases. Each block of 8x8 takes a bit at the least.
    let is_too_short = (file.len() as u64) < header.pixels() / (64 * 8);
    let Some(scans) = scans::find(file).filter(|_| !is_too_short) else {
        return Err(damaged(format!("{CUT_OFF}, or its parts are out of order")));
    };
    if jpeg_hides_a_segment(file, header.is_cmyk) {
        return Err(damaged("a broken marker or length hides its EXIF, XMP or Adobe segment"));
    }
    let reduction = wanted.reduction;
    let [width, height] = [header.width, header.height].map(|side| side.div_ceil(reduction));

    if let Some(decoder) = baseline::Decoder::new(file, &scans, header, wanted) {
        return decoder.decode(fits, wanted.threads);
    }
    // No memory was set aside for the whole picture, and only broken tables get this far.
    if header.is_usual && width >= LEAST_USUAL_WIDTH {
        return Err(damaged(NONSENSE));
    }
    match header.encoding {
        Encoding::ArithmeticJpeg if header.is_sampled_in_thirds => return Err(ODD_SAMPLING),
        Encoding::ArithmeticJpeg => arithmetic::check(file, &scans, header.pixels() as usize)?,
        _ => damage::check(file, &scans, false).map_err(damaged)?,
    }
    let mut image = [&file[..scans.last().map_or(0, |scan| scan.data.end)], &END].concat();
    rename_twins(&mut image, file, &scans);
    let pixels = match header.is_sampled_in_thirds {
        true => pixels_in_thirds(&image, header, [width, height])?,
        false => pixels(&image, header, reduction, allowance)?,
    };
    let image = image_of(width, height, header.depth.into(), pixels);
    Fit::take_image(fits, 0, image.ok_or_else(|| damaged(HEADERS_DISAGREE))?);
    Ok(())
}

/// Whether our own decoder takes the file, and in about the time that its header foretells.
pub fn is_plain(file: &[u8], header: Header) -> bool {
    /// libjpeg writes ten.
    const MOST_SCANS: usize = 16;
    /// Finding the scans stops at each such byte, and one in 256 is usual.
    const BYTES_FOR_EACH_FF: usize = 16;

    let file = without_records(file).unwrap_or(file);
    let wanted = Wanted { reduction: 1, is_sharp: false, threads: 1 };
    memchr::memchr_iter(0xFF, file).count() <= file.len() / BYTES_FOR_EACH_FF
        && scans::find(file).is_some_and(|scans| {
            scans.len() <= MOST_SCANS
                && (header.is_usual
                    || baseline::Decoder::new(file, &scans, header, &wanted).is_some())
        })
}

/// Some encoders give several components one name, which the decoder refuses. If one scan has them
/// all, they come in the frame's order, so the `copy` of the file can number them.
fn rename_twins(copy: &mut [u8], file: &[u8], scans: &[Scan]) -> Option<()> {
    let (_, frame) = jpeg_segments(file).find(|it| matches!(it.0, 0xC0 | 0xC1))?;
    let ([scan], components) =
        (scans, frame.get(6..6 + 3 * usize::from(*frame.get(5)?))?.as_chunks::<3>().0)
    else {
        return None;
    };
    if HashSet::<_>::from_iter(components.iter().map(|it| it[0])).len() < components.len() {
        // A scan's header ends with a name and tables for each component, and three bytes more.
        let members = scan.data.start.checked_sub(3 + 2 * components.len())?;
        for (index, component) in components.iter().enumerate() {
            for at in [component.as_ptr().addr() - file.as_ptr().addr(), members + 2 * index] {
                copy[at] = index as u8 + 1;
            }
        }
    }
    Some(())
}

/// What comes before a Samsung phone's records. Its panoramas have no end marker, but the records'
/// directory, which ends the file, says how far before itself each one starts.
fn without_records(file: &[u8]) -> Option<&[u8]> {
    let (rest, length) = file.strip_suffix(b"SEFT")?.split_last_chunk()?;
    let (rest, directory) =
        rest.split_at(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?);
    let entries = directory.strip_prefix(b"SEFH")?.get(8..)?.chunks_exact(12);
    let furthest = entries.filter_map(|entry| bytes_at(entry, 4).map(u32::from_le_bytes)).max()?;
    rest.get(..rest.len().checked_sub(furthest as usize)?)
}

fn pixels(
    file: &[u8],
    header: Header,
    reduction: u32,
    allowance: Allowance,
) -> Result<Vec<u8>, PhotoError> {
    let options = DecoderOptions::default()
        .set_strict_mode(false)
        .jpeg_set_max_metadata_size(0)
        .set_max_width(header.width as usize)
        .set_max_height(header.height as usize)
        .jpeg_set_scale(match reduction {
            4 => Some(JpegScale::Quarter),
            8 => Some(JpegScale::Eighth),
            _ => None,
        });
    let mut decoder = JpegDecoder::new_with_options(ZCursor::new(file), options);
    decoder.set_cancel(move || allowance.is_spent());
    let failed = |error| match error {
        DecodeErrors::Cancelled => PhotoError::Bomb,
        error => damaged(error),
    };
    decoder.decode_headers().map_err(failed)?;
    // It makes room for the whole image at one go, so it must have read the header that we did.
    if Header::of_decoder(&mut decoder, header.encoding == Encoding::ArithmeticJpeg)
        != Some(Header { is_usual: false, ..header })
    {
        return Err(damaged(HEADERS_DISAGREE));
    }
    let colours = if header.depth == 1 { ColorSpace::Luma } else { ColorSpace::RGB };
    // Odd headers do no harm. But the decoder would paint the rest of a damaged scan grey, and
    // the model would then label a photo that nobody sent.
    decoder.set_options(options.jpeg_set_out_colorspace(colours).set_strict_mode(true));
    decoder.decode().map_err(failed)
}

/// The quick decoder knows only halves and quarters.
fn pixels_in_thirds(file: &[u8], header: Header, size: [u32; 2]) -> Result<Vec<u8>, PhotoError> {
    let mut decoder = jpeg_decoder::Decoder::new(file);
    decoder.read_info().map_err(damaged)?;
    let is_ours = decoder.info().is_some_and(|info| {
        [info.width, info.height].map(u32::from) == [header.width, header.height]
            && info.coding_process != CodingProcess::Lossless
            && matches!(
                (info.pixel_format, header.depth),
                (PixelFormat::L8, 1) | (PixelFormat::RGB24, 3)
            )
    });
    if !is_ours {
        return Err(ODD_SAMPLING);
    }
    decoder.scale(size[0] as u16, size[1] as u16).map_err(damaged)?;
    decoder.decode().map_err(damaged)
}
