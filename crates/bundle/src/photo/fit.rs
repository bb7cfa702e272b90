//! From decoded pixels to a model's input: alpha is dropped, and the photo is squeezed or cropped.

use bytes::Bytes;
use fast_image_resize::images::{Image, ImageRef};
use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions, Resizer};
use image::metadata::Orientation;
use image::{DynamicImage, GrayImage, RgbImage};

use crate::manifest::{InputSpec, Resize};

/// Converts, resizes, turns upright and normalises an image that is not empty. It is a photo of
/// the `original` width and height, each divided by `reduction` and rounded up.
pub fn fit(
    image: DynamicImage,
    original: (u32, u32),
    reduction: u32,
    orientation: Orientation,
    spec: &InputSpec,
) -> Bytes {
    use Orientation::{Rotate90, Rotate90FlipH, Rotate270, Rotate270FlipH};

    // Turning comes last, when there are the fewest pixels to move.
    let size = spec.size();
    let (width, height) = match orientation {
        Rotate90 | Rotate270 | Rotate90FlipH | Rotate270FlipH => (size.height, size.width),
        _ => (size.width, size.height),
    };
    let (from, to) = ((image.width(), image.height()), (width as u32, height as u32));
    let kept = match spec.resize {
        Resize::Squeeze => [(0.0, original.0.into()), (0.0, original.1.into())],
        Resize::Crop => middle(original, to, orientation),
    };
    let [(left, width), (top, height)] =
        kept.map(|(start, length)| (start / f64::from(reduction), length / f64::from(reduction)));
    let options = ResizeOptions::new()
        .resize_alg(ResizeAlg::Convolution(FilterType::Bilinear))
        .crop(left, top, width, height);
    let (pixels, kind) = match size.channels {
        1 => (grey(image), PixelType::U8),
        _ => (rgb(image), PixelType::U8x3),
    };
    let source = ImageRef::new(from.0, from.1, &pixels, kind).expect("the pixels fill the image");
    let mut target = Image::new(to.0, to.1, kind);
    Resizer::new().resize(&source, &mut target, &options).expect("the crop lies within the image");
    let mut fitted = image_of(to.0, to.1, size.channels, target.into_vec()).expect("they fill it");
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
    rgb(image).as_chunks().0.iter().map(luma).collect()
}

/// The `image` crate's own conversion takes several times as long as decoding did.
fn rgb(image: DynamicImage) -> Vec<u8> {
    let pixels: Vec<_> = match &image {
        DynamicImage::ImageLuma8(greys) => greys.iter().map(|&grey| [grey; 3]).collect(),
        DynamicImage::ImageRgba8(pixels) => {
            pixels.as_chunks().0.iter().map(|&[red, green, blue, _]| [red, green, blue]).collect()
        }
        _ => return image.into_rgb8().into_raw(),
    };
    pixels.into_flattened()
}

/// Of grey or RGB pixels, if there are enough.
pub fn image_of(width: u32, height: u32, channels: usize, pixels: Vec<u8>) -> Option<DynamicImage> {
    match channels {
        1 => GrayImage::from_raw(width, height, pixels).map(DynamicImage::from),
        _ => RgbImage::from_raw(width, height, pixels).map(DynamicImage::from),
    }
}
