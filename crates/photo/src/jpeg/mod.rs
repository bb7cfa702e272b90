//! Decodes a JPEG once, and refuses it if that shows it to be damaged.

mod baseline;
mod damage;
mod reader;
mod scans;
mod units;

use std::ops::Range;

use image::DynamicImage;
use jpeg_decoder::{CodingProcess, PixelFormat};
use zune_jpeg::errors::DecodeErrors;
use zune_jpeg::zune_core::colorspace::ColorSpace;
use zune_jpeg::zune_core::options::DecoderOptions;
use zune_jpeg::{JpegDecoder, JpegScale};

use self::reader::{Input, Reader};
use super::file::{Encoding, Header};
use super::fit::image_of;
use super::meter::Allowance;
use super::{CUT_OFF, PhotoError, damaged};

const HEADERS_DISAGREE: &str = "its headers disagree";
const PART_MISSING: &str = "a part of it is missing";

/// The pixels, and the parts of the file that the decoder had no need of.
type Decoded = (Vec<u8>, Vec<Range<usize>>);

pub struct Wanted {
    /// Each side comes out this many times shorter.
    pub reduction: u32,
    /// Whether a reduced photo may differ from libjpeg's, to come closer to a resize of the whole.
    pub is_sharp: bool,
    /// The columns and rows that will be looked at. Any others may be left black.
    pub part: [Range<usize>; 2],
}

pub fn decode(
    file: &[u8],
    header: Header,
    wanted: &Wanted,
    allowance: Allowance,
) -> Result<DynamicImage, PhotoError> {
    // This spares the decoder the plainest cases. Each block of 8x8 takes a bit at the least.
    let is_too_short = (file.len() as u64) < header.pixels() / (64 * 8);
    let Some(scans) = scans::find(file).filter(|_| !is_too_short) else {
        return Err(damaged(format!("{CUT_OFF}, or its parts are out of order")));
    };
    let with_guards = header.encoding == Encoding::ProgressiveJpeg || header.is_sampled_in_thirds;
    let input = || Input::new(file, &scans, with_guards);
    let reduction = wanted.reduction;
    let [width, height] = [header.width, header.height].map(|side| side.div_ceil(reduction));

    let (pixels, unread) =
        if let Some(decoder) = baseline::Decoder::new(file, &scans, header, wanted) {
            decoder.decode()?
        } else if header.is_sampled_in_thirds {
            (pixels_in_thirds(&input(), header, [width, height])?, Vec::new())
        } else {
            let (input, mut skipped) = (input(), Vec::new());
            let pixels = pixels(Reader::new(&input, &mut skipped), header, reduction, allowance)?;
            (pixels, input.in_file(skipped).ok_or_else(|| damaged(PART_MISSING))?)
        };
    if let Some(problem) = damage::find(file, &scans, &unread) {
        return Err(damaged(problem));
    }
    image_of(width, height, header.depth.into(), pixels).ok_or_else(|| damaged(HEADERS_DISAGREE))
}

fn pixels(
    reader: Reader,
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
    let mut decoder = JpegDecoder::new_with_options(reader, options);
    decoder.set_cancel(move || allowance.is_spent());
    let failed = |error| match error {
        DecodeErrors::Cancelled => PhotoError::Bomb,
        error => damaged(error),
    };
    decoder.decode_headers().map_err(failed)?;
    // It makes room for the whole image at one go, so it must have read the header that we did.
    if Header::of_decoder(&mut decoder) != Some(header) {
        return Err(damaged(HEADERS_DISAGREE));
    }
    let colours = if header.depth == 1 { ColorSpace::Luma } else { ColorSpace::RGB };
    // Odd headers do no harm. But the decoder would paint the rest of a damaged scan grey, and
    // the model would then label a photo that nobody sent.
    decoder.set_options(options.jpeg_set_out_colorspace(colours).set_strict_mode(true));
    decoder.decode().map_err(failed)
}

/// The quick decoder knows only halves and quarters. This one cannot say what it left unread.
fn pixels_in_thirds(input: &Input, header: Header, size: [u32; 2]) -> Result<Vec<u8>, PhotoError> {
    let mut decoder = jpeg_decoder::Decoder::new(&*input.bytes);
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
        return Err(PhotoError::Unsupported(
            "this JPEG's colours are sampled oddly; save it again",
        ));
    }
    decoder.scale(size[0] as u16, size[1] as u16).map_err(damaged)?;
    decoder.decode().map_err(damaged)
}
