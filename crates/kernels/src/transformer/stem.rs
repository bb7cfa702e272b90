//! From an image to its first tokens, in whole numbers of 16 bits.

use super::blocks::PANEL;
use super::product::{ROWS, each, tile};
use super::tables::{Sizes, Tables};
use crate::simd::Vector;

pub const MOST_PIXEL: f32 = 2047.0;
/// A float of this size has no fraction, and its last bits are those of a whole number.
const ROUNDER: f32 = (3 << 22) as f32;

/// One row of patches. Tokens that have no patch come first, and get zeros.
#[inline(always)]
pub unsafe fn cut(sizes: &Sizes, tables: &Tables, row: usize, gain: f32) {
    let Sizes { image: [channels, height, breadth], side, tokens, .. } = *sizes;
    let (across, length) = (breadth / side, 2 * sizes.patch_words());
    let first = tokens - (height / side - row) * across;
    unsafe {
        let patches = tables.wide.cast::<i16>();
        if row == 0 {
            patches.write_bytes(0, first * length);
            std::slice::from_raw_parts_mut(tables.counts, tokens).fill(1.0);
        }
        let line = std::slice::from_raw_parts_mut(tables.floats.cast::<i16>(), breadth);
        for (channel, y) in (0..channels).flat_map(|channel| (0..side).map(move |y| (channel, y))) {
            let from = tables.image.add((channel * height + row * side + y) * breadth);
            for (x, to) in line.iter_mut().enumerate() {
                *to = ((*from.add(x) * gain).clamp(-MOST_PIXEL, MOST_PIXEL) + ROUNDER).to_bits()
                    as i16;
            }
            for (x, pixels) in line.chunks_exact(side).enumerate() {
                let to = patches.add((first + x) * length + (channel * side + y) * side);
                to.copy_from_nonoverlapping(pixels.as_ptr(), side);
            }
        }
    }
}

/// A panel has the weights with two inputs to a word, and then its scales.
#[inline(always)]
pub unsafe fn embed<V: Vector, const N: usize>(
    sizes: &Sizes,
    tables: &Tables,
    (panel, weights): (usize, *const f32),
) {
    let words = sizes.patch_words();
    for column in (0..PANEL).step_by(N * V::LANES) {
        for first in (0..sizes.tokens).step_by(ROWS) {
            unsafe {
                let (rows, weights) = (tables.wide.add(first * words), weights.add(column));
                let sums = tile::<V, N, false>((rows, words), (weights, PANEL), words, || ());
                let to = tables.stream.add(first * sizes.width + panel * PANEL + column);
                each!(row < ROWS, n < N, {
                    let scale = V::load(weights.add(words * PANEL + n * V::LANES));
                    sums[row][n]
                        .to_floats()
                        .mul(scale)
                        .store(to.add(row * sizes.width + n * V::LANES));
                });
            }
        }
    }
}

/// Adds each token's own row of `places` to one panel of the stream.
#[inline(always)]
pub unsafe fn place<V: Vector>(
    sizes: &Sizes,
    tables: &Tables,
    (panel, places): (usize, *const f32),
) {
    for token in 0..sizes.tokens {
        for column in (0..PANEL).step_by(V::LANES) {
            unsafe {
                let at = tables.stream.add(token * sizes.width + panel * PANEL + column);
                V::load(at).add(V::load(places.add(token * PANEL + column))).store(at);
            }
        }
    }
}
