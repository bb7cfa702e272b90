//! The part of a GIF that its first frame does not cover.

use image::{DynamicImage, Rgba};

use super::{CUT_OFF, PhotoError, damaged};

/// The decoder leaves it black. Pillow gives it the palette's clear colour, or else its first.
pub fn paint(file: &[u8], decoded: DynamicImage) -> Result<DynamicImage, PhotoError> {
    let mut decoder = gif::Decoder::new(file).map_err(damaged)?;
    let &gif::Frame { left, top, width, height, transparent, .. } =
        decoder.next_frame_info().map_err(damaged)?.ok_or_else(|| damaged(CUT_OFF))?;
    let [left, top, width, height] = [left, top, width, height].map(u32::from);
    let (columns, rows) = (left..left + width, top..top + height);
    // Some programs crop such a frame, and others enlarge the picture.
    if columns.end > decoded.width() || rows.end > decoded.height() {
        return Err(damaged("its first frame does not fit its picture"));
    }
    if (width, height) == (decoded.width(), decoded.height()) {
        return Ok(decoded);
    }
    let (palette, _) = decoder.palette().map_err(damaged)?.as_chunks();
    let &[red, green, blue] = palette.get(usize::from(transparent.unwrap_or(0))).unwrap_or(&[0; 3]);
    let mut canvas = decoded.into_rgba8();
    for (x, y, pixel) in canvas.enumerate_pixels_mut() {
        if !(columns.contains(&x) && rows.contains(&y)) {
            *pixel = Rgba([red, green, blue, 0]);
        }
    }
    Ok(canvas.into())
}
