//! Decodes a lossy WebP with libwebp, in a third of the time and to the same pixels (journal 3924).
//!
//! It is C that reads strangers' bytes, so it runs only in a [child process](crate::apart).
#![expect(unsafe_code, reason = "it calls a C library")]

use std::ffi::c_int;

use fearless_simd::{Level, dispatch};
use image::{ImageDecoder, ImageFormat, ImageReader};

use crate::file::{Header, bytes_at, webp_chunks};
use crate::fit::Line;
use crate::{CUT_OFF, Fit, PhotoError, damaged};

/// Luma, and the blue and the red difference at half of the size.
pub struct Planes {
    size: [usize; 2],
    planes: [Vec<u8>; 3],
}

pub fn decode(file: &[u8], Header { width, height, .. }: Header) -> Result<Planes, PhotoError> {
    // libwebp overlooks some damage around the pixels, which the decoder for smaller photos does not.
    let outside = ImageReader::with_format(std::io::Cursor::new(file), ImageFormat::WebP);
    if outside.into_decoder().map_err(damaged)?.dimensions() != (width, height) {
        return Err(damaged("its headers disagree about its size"));
    }
    // Encoders count on the byte that pads a chunk.
    let frame = frame_of(file).ok_or_else(|| damaged(CUT_OFF))?;
    let frame = [frame, &[0][..frame.len() % 2]].concat();
    let size = [width, height].map(|side| side as usize);
    let sizes = [1, 2, 2].map(|times| size.map(|side| side.div_ceil(times)));
    let mut planes = sizes.map(|[width, height]| vec![0; width * height]);
    let [y, u, v] =
        [0, 1, 2].map(|it| (planes[it].as_mut_ptr(), planes[it].len(), sizes[it][0] as c_int));
    // SAFETY: it is told the length of each buffer, and keeps none of them.
    let decoded = unsafe {
        libwebp_sys::WebPDecodeYUVInto(
            frame.as_ptr(),
            frame.len(),
            y.0,
            y.1,
            y.2,
            u.0,
            u.1,
            u.2,
            v.0,
            v.1,
            v.2,
        )
    };
    (!decoded.is_null())
        .then_some(Planes { size, planes })
        .ok_or_else(|| damaged("its data does not make a picture"))
}

impl Planes {
    /// Converts only the part that is wanted, with libwebp's own arithmetic.
    pub fn give_to(&self, fits: &mut [Fit]) {
        let ([columns, rows], level) = (Fit::part_of_all(fits), Level::new());
        let columns = columns.start & !1..columns.end;
        let mut sums = Vec::new();
        let mut lines = [(); 5].map(|()| vec![0; columns.len().next_multiple_of(2)]);
        let [blues, reds, to_red, to_green, to_blue] = &mut lines;
        for row in rows {
            let lumas = &self.planes[0][row * self.size[0]..][columns.clone()];
            dispatch!(level, _ => {
                self.spread(1, [columns.start, row], &mut sums, blues);
                self.spread(2, [columns.start, row], &mut sums, reds);
                let colours = to_red.iter_mut().zip(to_green.iter_mut()).zip(to_blue.iter_mut());
                for (((red, green), blue), ((&y, &u), &v)) in colours.zip(lumas.iter().zip(&*blues).zip(&*reds)) {
                    let times = |value: u8, factor: i32| (i32::from(value) * factor) >> 8;
                    let with = |colour: i32| ((times(y, 19_077) + colour) >> 6).clamp(0, 255) as u8;
                    *red = with(times(v, 26_149) - 14_234);
                    *green = with(8708 - times(u, 6419) - times(v, 13_320));
                    *blue = with(times(u, 33_050) - 17_685);
                }
            });
            Fit::take_all(
                fits,
                Line { row, left: columns.start, planes: &[to_red, to_green, to_blue] },
            );
        }
    }

    /// Fills a `line` from this even column on. Along each axis, the nearest sample counts three times
    /// as much as the next.
    #[inline(always)]
    fn spread(&self, plane: usize, [left, row]: [usize; 2], sums: &mut Vec<u16>, line: &mut [u8]) {
        let [width, height] = self.size.map(|side| side.div_ceil(2));
        let other = (row / 2 + 2 * (row & 1)).clamp(1, height) - 1;
        let [near, far] = [row / 2, other].map(|it| &self.planes[plane][it * width..][..width]);
        let sum = |(&near, &far): (&u8, &u8)| 3 * u16::from(near) + u16::from(far);
        sums.resize(width + 2, 0);
        sums[1..].iter_mut().zip(near.iter().zip(far)).for_each(|(to, from)| *to = sum(from));
        (sums[0], sums[width + 1]) = (sums[1], sums[width]);
        let around = sums[left / 2..].iter().zip(&sums[left / 2 + 1..]).zip(&sums[left / 2 + 2..]);
        for (pair, ((before, own), after)) in line.as_chunks_mut().0.iter_mut().zip(around) {
            *pair = ((3 * own + before + 8) >> 4 | (3 * own + after + 8) >> 4 << 8).to_le_bytes();
        }
    }
}

/// A file that was shortened to see whether its end is needed has only this chunk, and not all of it.
fn frame_of(file: &[u8]) -> Option<&[u8]> {
    let whole = webp_chunks(file).find(|(name, _)| name == b"VP8 ").map(|(_, frame)| frame);
    whole.or_else(|| file.get(20..).filter(|_| bytes_at(file, 12) == Some(*b"VP8 ")))
}
