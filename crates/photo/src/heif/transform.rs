//! Crops, turns and mirrors a photo as its file says to (ISO/IEC 23008-12).
//!
//! Every release of libheif can turn one. But 1.15 cannot mirror 10 bits, and 1.23 takes an image that
//! is much larger than its crop for a bomb.

use std::ops::Range;

use image::DynamicImage;
use image::metadata::Orientation::*;

use super::boxes::Property;
use crate::file::bytes_at;

pub fn is_beyond_libheif(steps: &[Property]) -> bool {
    steps.iter().any(|step| step.0 != b"irot")
}

/// `None` if a step makes no sense.
pub fn apply(mut image: DynamicImage, (name, content): Property) -> Option<DynamicImage> {
    let code = usize::from(*content.first()?);
    match name {
        b"irot" => {
            image.apply_orientation([NoTransforms, Rotate270, Rotate180, Rotate90][code & 3])
        }
        b"imir" => image.apply_orientation([FlipVertical, FlipHorizontal][code & 1]),
        _ => {
            let (x, y) = (kept(content, 0, image.width())?, kept(content, 1, image.height())?);
            image = image.crop_imm(x.start, y.start, x.end - x.start, y.end - y.start);
        }
    }
    Some(image)
}

/// A crop is four fractions: its width and height, and how far its middle is from the photo's.
fn kept(crop: &[u8], axis: usize, side: u32) -> Option<Range<u32>> {
    let number = |at| bytes_at(crop, at).map(|it| f64::from(i32::from_be_bytes(it)));
    let fraction = |index: usize| Some(number(8 * index)? / number(8 * index + 4)?);
    let (length, offset) = (fraction(axis)?, fraction(2 + axis)?);
    // As in libheif, a corner between pixels moves left and down.
    let start = ((f64::from(side) - length) / 2.0 + offset + [0.0, 0.5][axis]).floor();
    let kept = start as u32..side.min((start + length).round() as u32);
    (!kept.is_empty()).then_some(kept)
}
