//! From a JPEG or PNG file to a model's input.
//!
//! Models are mostly trained on Pillow's output, so these steps follow its `exif_transpose`,
//! `convert` and bilinear `resize`: alpha is dropped, and the photo is squeezed or cropped to fit.
//! Their twin is in `python/tailcut/train/images.py`.

use std::io::Cursor;

use bytes::Bytes;
use fast_image_resize::images::{Image, ImageRef};
use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions, Resizer};
use image::metadata::Orientation;
use image::{DynamicImage, GrayImage, ImageDecoder, ImageFormat, ImageReader, Limits, RgbImage};

use crate::manifest::{InputSpec, Resize};

/// Room for a phone's 50-megapixel photo, and 192 MB as 8-bit colour.
const MAX_PIXELS: u64 = 64_000_000;
const MAX_DECODED_BYTES: u64 = 3 * MAX_PIXELS;
/// Resizing needs memory for each pixel of a side, however thin the image. JPEG stops here too.
const MAX_SIDE: u32 = 65_535;
const SMALL_PIXELS: u64 = 1_000_000;
const SMALL_BYTES: usize = 256 << 10;

#[derive(Debug, thiserror::Error)]
pub enum PhotoError {
    #[error(
        "this version does not know how its model scales pixels; send tensors, or deploy a version \
         with `--mean` and `--std`"
    )]
    TensorsOnly,
    #[error("this is not a JPEG or PNG file; convert it to one of those")]
    UnknownFormat,
    #[error(
        "the photo is {width}x{height}, too large to decode (the limit is {} megapixels of 8-bit \
         colour, and {MAX_SIDE} a side); shrink it first",
        MAX_PIXELS / 1_000_000
    )]
    TooLarge { width: u32, height: u32 },
    #[error("the photo is damaged or incomplete: {0}")]
    Damaged(String),
}

impl From<image::ImageError> for PhotoError {
    fn from(error: image::ImageError) -> Self {
        Self::Damaged(error.to_string().trim().to_owned())
    }
}

/// Whether decoding will take a few milliseconds at most. It reads only the header's plain fields,
/// so it is safe to ask on a thread that must not be held up.
pub fn is_small_photo(file: &[u8]) -> bool {
    let number = |bytes: &[u8]| bytes.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
    let sides = match image::guess_format(file) {
        _ if file.len() > SMALL_BYTES => None,
        Ok(ImageFormat::Png) => file.get(16..24),
        Ok(ImageFormat::Jpeg) => jpeg_segments(file).take(1000).find_map(|segment| match segment {
            // The frame headers of baseline, extended and progressive files.
            [0xFF, 0xC0..=0xC2, ..] => segment.get(5..9),
            _ => None,
        }),
        _ => None,
    };
    let sides = sides.map(|sides| sides.split_at(sides.len() / 2));
    sides.is_some_and(|(one, other)| number(one) * number(other) <= SMALL_PIXELS)
}

pub(crate) fn to_row(file: &[u8], spec: &InputSpec) -> Result<Bytes, PhotoError> {
    if spec.tensors_only {
        return Err(PhotoError::TensorsOnly);
    }
    let (image, orientation) = decode(file)?;
    Ok(fit(image, orientation, spec))
}

fn decode(file: &[u8]) -> Result<(DynamicImage, Orientation), PhotoError> {
    let format = match image::guess_format(file) {
        Ok(format @ (ImageFormat::Jpeg | ImageFormat::Png)) => format,
        _ => return Err(PhotoError::UnknownFormat),
    };
    // This limit is for bombs in the metadata, such as a PNG's compressed colour profile.
    let mut limits = Limits::default();
    limits.max_alloc = Some(MAX_DECODED_BYTES);
    let mut reader = ImageReader::with_format(Cursor::new(file), format);
    reader.limits(limits);

    // Only the header has been read at this point.
    let mut decoder = reader.into_decoder()?;
    let (width, height) = decoder.dimensions();
    if u64::from(width) * u64::from(height) > MAX_PIXELS
        || width.max(height) > MAX_SIDE
        || decoder.total_bytes() > MAX_DECODED_BYTES
    {
        return Err(PhotoError::TooLarge { width, height });
    }
    // Each block of 8x8 takes a bit at the least. Without this, 2 KB could cost us 64 megapixels.
    let too_short = (file.len() as u64) < u64::from(width) * u64::from(height) / (64 * 8);
    if format == ImageFormat::Jpeg && (too_short || !jpeg_is_whole(file)) {
        return Err(PhotoError::Damaged("the file ends before the image does".into()));
    }
    let orientation = decoder.orientation().unwrap_or(Orientation::NoTransforms);
    Ok((DynamicImage::from_decoder(decoder)?, orientation))
}

/// The decoder paints the missing part of a cut-off JPEG grey, and the model would then label a
/// photo that nobody sent.
fn jpeg_is_whole(file: &[u8]) -> bool {
    const START_OF_SCAN: [u8; 2] = [0xFF, 0xDA];
    const END_OF_IMAGE: [u8; 2] = [0xFF, 0xD9];
    // Look only after the segments before the scan: a thumbnail in one has an end marker of its own.
    let scan = jpeg_segments(file).find(|segment| segment.starts_with(&START_OF_SCAN));
    scan.is_some_and(|scan| scan.windows(2).rev().any(|pair| pair == END_OF_IMAGE))
}

/// The rest of the file from each segment's start, and from each stray byte between segments.
fn jpeg_segments(file: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::successors(file.get(2..), |rest| match **rest {
        [0xFF, 0xC0..=0xFE, high, low, ..] => {
            rest.get(2 + usize::from(u16::from_be_bytes([high, low]))..)
        }
        _ => rest.get(1..),
    })
}

/// Converts, resizes, turns upright and normalises an image that is not empty.
pub(crate) fn fit(image: DynamicImage, orientation: Orientation, spec: &InputSpec) -> Bytes {
    use Orientation::{Rotate90, Rotate90FlipH, Rotate270, Rotate270FlipH};

    // Turning comes last, when there are the fewest pixels to move.
    let size = spec.size();
    let (width, height) = match orientation {
        Rotate90 | Rotate270 | Rotate90FlipH | Rotate270FlipH => (size.height, size.width),
        _ => (size.width, size.height),
    };
    let (from, to) = ((image.width(), image.height()), (width as u32, height as u32));
    let options = ResizeOptions::new().resize_alg(ResizeAlg::Convolution(FilterType::Bilinear));
    let options = match spec.resize {
        Resize::Squeeze => options,
        Resize::Crop => {
            let [(left, width), (top, height)] = middle(from, to, orientation);
            options.crop(left, top, width, height)
        }
    };
    let fitted = if size.channels == 1 {
        let pixels = resize(&grey(image), PixelType::U8, from, to, &options);
        GrayImage::from_raw(to.0, to.1, pixels).map(DynamicImage::from)
    } else {
        let pixels = resize(&image.into_rgb8(), PixelType::U8x3, from, to, &options);
        RgbImage::from_raw(to.0, to.1, pixels).map(DynamicImage::from)
    };
    let mut fitted = fitted.expect("the resized pixels fill the image");
    fitted.apply_orientation(orientation);
    spec.row_from_interleaved(fitted.as_bytes())
}

/// The start and length, across and then down, of what is left after resizing an image to cover 8/7
/// of `to` and cutting out the middle. Resizing just that part gives the same pixels for less work.
/// All of the rounding is torchvision's.
fn middle(from: (u32, u32), to: (u32, u32), orientation: Orientation) -> [(f64, f64); 2] {
    use Orientation::*;

    let [from, to] = [from, to].map(|(width, height)| [width, height].map(u64::from));
    let cover = to.map(|side| side * 8 / 7);
    let tightest = usize::from(cover[0] * from[1] < cover[1] * from[0]);
    // A margin may be a pixel wider than the one opposite, and turning upright can swap the two.
    let reversed = [
        matches!(orientation, FlipHorizontal | Rotate180 | Rotate270 | Rotate270FlipH),
        matches!(orientation, FlipVertical | Rotate180 | Rotate90 | Rotate270FlipH),
    ];
    [0, 1].map(|axis| {
        let resized = (cover[tightest] * from[axis] / from[tightest]) as f64;
        let (whole, kept) = (from[axis] as f64, to[axis] as f64);
        let margin = ((resized - kept) / 2.0).round_ties_even();
        let margin = if reversed[axis] { resized - kept - margin } else { margin };
        let start = margin * whole / resized;
        (start, (kept * whole / resized).min(whole - start))
    })
}

/// Uses BT.601's weights, as Pillow does. The `image` crate's own are BT.709's, which give other greys.
fn grey(image: DynamicImage) -> Vec<u8> {
    if !image.color().has_color() {
        return image.into_luma8().into_raw();
    }
    let luma = |pixel: &[u8; 3]| {
        let [red, green, blue] = pixel.map(u32::from);
        ((19_595 * red + 38_470 * green + 7_471 * blue + (1 << 15)) >> 16) as u8
    };
    image.into_rgb8().as_chunks().0.iter().map(luma).collect()
}

fn resize(
    pixels: &[u8],
    kind: PixelType,
    from: (u32, u32),
    to: (u32, u32),
    options: &ResizeOptions,
) -> Vec<u8> {
    let source = ImageRef::new(from.0, from.1, pixels, kind).expect("the pixels fill the image");
    let mut target = Image::new(to.0, to.1, kind);
    Resizer::new().resize(&source, &mut target, options).expect("the crop lies within the image");
    target.into_vec()
}
