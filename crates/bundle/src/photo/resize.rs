//! Pillow's bilinear resize, from interleaved pixels to a plane for each channel.
//!
//! Mixing whole rows suits vector instructions, and mixing neighbours within a row does not. So
//! each axis is done by mixing rows and then transposing. That takes 60% of the time that
//! `fast_image_resize` does, and parts the channels for nothing.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i16x32, i32x16, u8x16, u8x64};

/// Weights are in units of 1/2^this. Whole numbers give the same pixels on any machine.
const FRACTION_BITS: u32 = 14;
/// How many pixels of a row are mixed at once.
const RUN: usize = 64;
/// The side of the squares that are transposed at once.
const BLOCK: usize = 16;

/// How one side of an image is resized.
#[derive(Clone, Copy)]
pub struct Axis {
    pub from: usize,
    pub to: usize,
    /// The start and length of the part that is kept.
    pub kept: (f64, f64),
}

/// From `[down.from, across.from, channels]` to `[channels, down.to, across.to]`.
pub fn to_planes(pixels: &[u8], across: Axis, down: Axis) -> Vec<u8> {
    dispatch!(Level::new(), simd => {
        let columns = mix_and_transpose(simd, pixels, down);
        mix_and_transpose(simd, &columns, across)
    })
}

impl Axis {
    /// The first row that new row `index` is mixed from, and then `weights` for it and the next.
    fn taps(&self, index: usize, weights: &mut Vec<i32>) -> usize {
        let scale = self.kept.1 / self.to as f64;
        let (centre, reach) = (self.kept.0 + (index as f64 + 0.5) * scale, scale.max(1.0));
        let rows = (centre - reach + 0.5) as usize..self.from.min((centre + reach + 0.5) as usize);
        let weight = |row: usize| (reach - (row as f64 + 0.5 - centre).abs()).max(0.0);
        let total: f64 = rows.clone().map(weight).sum();
        // Rounding the running sum makes the weights add up to exactly 1, so nothing overflows.
        let (unit, mut sum, mut spent) = (f64::from(1 << FRACTION_BITS) / total, 0.5, 0);
        weights.clear();
        for row in rows.clone() {
            sum += weight(row) * unit;
            weights.push(sum as i32 - spent);
            spent = sum as i32;
        }
        rows.start
    }
}

/// From `[axis.from, width]` to `[width, axis.to]`.
#[inline(always)]
fn mix_and_transpose<S: Simd>(simd: S, rows: &[u8], axis: Axis) -> Vec<u8> {
    let width = rows.len() / axis.from;
    let stride = width.next_multiple_of(RUN);
    let mut weights = Vec::new();
    let (mut strip, mut columns) = (vec![0; BLOCK * stride], vec![0; width * axis.to]);
    for top in (0..axis.to).step_by(BLOCK) {
        let height = BLOCK.min(axis.to - top);
        for (index, mixed) in (top..top + height).zip(strip.chunks_exact_mut(stride)) {
            let first = axis.taps(index, &mut weights);
            for (number, run) in mixed.chunks_exact_mut(RUN).enumerate() {
                mix(simd, &rows[first * width + number * RUN..], width, &weights).store_slice(run);
            }
        }
        for (number, columns) in columns.chunks_mut(BLOCK * axis.to).enumerate() {
            let block = transposed(simd, &strip[number * BLOCK..], stride);
            for (column, part) in columns.chunks_exact_mut(axis.to).zip(block) {
                // A length that the compiler knows is one instruction, and any other is a call.
                if height == BLOCK {
                    column[top..][..BLOCK].copy_from_slice(&*part);
                } else {
                    column[top..].copy_from_slice(&(*part)[..height]);
                }
            }
        }
    }
    columns
}

/// The weighted sum of the runs at the start of `rows`. What lies beyond a row's end is not used.
#[inline(always)]
fn mix<S: Simd>(simd: S, rows: &[u8], width: usize, weights: &[i32]) -> u8x64<S> {
    // One total for each byte of a 32-bit lane. Starting from a half rounds half up.
    let mut totals = [i32x16::splat(simd, 1 << (FRACTION_BITS - 1)); 4];
    for (index, &weight) in weights.iter().enumerate() {
        let row = &rows[index * width..];
        let pixels: i32x16<S> = if let Some(run) = row.get(..RUN) {
            u8x64::from_slice(simd, run).bitcast()
        } else {
            let mut run = [0; RUN];
            run[..row.len()].copy_from_slice(row);
            u8x64::from_slice(simd, &run).bitcast()
        };
        let weight: i16x32<S> = i32x16::splat(simd, weight).bitcast();
        for (byte, total) in (0_u32..).zip(&mut totals) {
            let pixels: i16x32<S> = (pixels >> (8 * byte) & 0xFF).bitcast();
            *total += pixels.pairwise_dot_product(weight);
        }
    }
    let mut mixed = i32x16::splat(simd, 0);
    for (byte, total) in (0_u32..).zip(totals) {
        mixed |= total >> FRACTION_BITS << (8 * byte);
    }
    mixed.bitcast()
}

/// The columns of the square at the start of `rows`. Four perfect shuffles make a transposition.
#[inline(always)]
fn transposed<S: Simd>(simd: S, rows: &[u8], stride: usize) -> [u8x16<S>; BLOCK] {
    let mut block = [u8x16::splat(simd, 0); BLOCK];
    for (index, row) in block.iter_mut().enumerate() {
        *row = u8x16::from_slice(simd, &rows[index * stride..][..BLOCK]);
    }
    for _ in 0..BLOCK.ilog2() {
        let before = block;
        for index in 0..BLOCK / 2 {
            let (one, other) = (before[index], before[index + BLOCK / 2]);
            (block[2 * index], block[2 * index + 1]) = (one.zip_low(other), one.zip_high(other));
        }
    }
    block
}

#[cfg(test)]
mod tests {
    use fast_image_resize::images::{Image, ImageRef};
    use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions, Resizer};
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn any_sizes_give_the_pixels_that_a_library_does() {
        let mut rng = rand_pcg::Pcg64Mcg::seed_from_u64(1);
        for _ in 0..200 {
            let [across, down] = [(); 2].map(|()| {
                let (from, to) = (rng.random_range(1..150), rng.random_range(1..70));
                let start = rng.random_range(0.0..0.3) * from as f64;
                Axis { from, to, kept: (start, rng.random_range(0.3..0.7) * from as f64) }
            });
            let pixels: Vec<u8> = (0..3 * across.from * down.from).map(|_| rng.random()).collect();
            let planes = to_planes(&pixels, across, down);

            let kind = PixelType::U8x3;
            let from = ImageRef::new(across.from as u32, down.from as u32, &pixels, kind).unwrap();
            let mut to = Image::new(across.to as u32, down.to as u32, kind);
            let options = ResizeOptions::new()
                .resize_alg(ResizeAlg::Convolution(FilterType::Bilinear))
                .crop(across.kept.0, down.kept.0, across.kept.1, down.kept.1);
            Resizer::new().resize(&from, &mut to, &options).unwrap();
            assert_eq!(planes.len(), to.buffer().len());
            for (index, &expected) in to.buffer().iter().enumerate() {
                let found = planes[index % 3 * planes.len() / 3 + index / 3];
                assert!(found.abs_diff(expected) <= 1, "{found} is not {expected}");
            }
        }
    }

    #[test]
    fn white_stays_white_however_many_rows_are_mixed() {
        let whole = |from: usize, to| Axis { from, to, kept: (0.0, from as f64) };
        assert_eq!(to_planes(&vec![255; 65_535], whole(1, 2), whole(65_535, 1)), [255; 2]);
    }
}
