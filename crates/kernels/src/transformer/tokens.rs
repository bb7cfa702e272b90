//! Norms, and rounding to bytes. Each token's sums are long chains, so a tile's go side by side.

use super::product::{Matrix, ROWS, larger, reduce};
use crate::simd::Vector;

/// A norm adds every sixteenth channel, and then those sums.
const STRANDS: usize = 16;

/// Of a tile of tokens, which may be in place. `factors` has the scales and then the shifts.
#[inline(always)]
pub unsafe fn norm<V: Vector>(
    (from, width): (*const f32, usize),
    (epsilon, factors): (f32, *const f32),
    to: *mut f32,
) {
    unsafe {
        let centres = means::<V, false>(from, width, [0.0; ROWS]);
        let spreads = means::<V, true>(from, width, centres);
        for row in 0..ROWS {
            let (centre, gain) =
                (V::splat(centres[row]), V::splat(1.0 / (spreads[row] + epsilon).sqrt()));
            for at in (0..width).step_by(V::LANES) {
                let x = V::load(from.add(row * width + at)).sub(centre).mul(gain);
                let x = x.mul(V::load(factors.add(at))).add(V::load(factors.add(width + at)));
                x.store(to.add(row * width + at));
            }
        }
    }
}

/// Of each row's values, or of the squares of their distances from its centre.
#[inline(always)]
unsafe fn means<V: Vector, const OF_SQUARES: bool>(
    from: *const f32,
    width: usize,
    centres: [f32; ROWS],
) -> [f32; ROWS] {
    let mut strands = [[0.0; STRANDS]; ROWS];
    for strand in (0..STRANDS).step_by(V::LANES) {
        unsafe {
            let mut sums = [V::splat(0.0); ROWS];
            for at in (strand..width).step_by(STRANDS) {
                for (row, sum) in sums.iter_mut().enumerate() {
                    let x = V::load(from.add(row * width + at));
                    let distance = x.sub(V::splat(centres[row]));
                    *sum = sum.add(if OF_SQUARES { distance.mul(distance) } else { x });
                }
            }
            for (sum, strands) in sums.iter().zip(&mut strands) {
                sum.store(strands.as_mut_ptr().add(strand));
            }
        }
    }
    strands.map(|it| it.iter().sum::<f32>() / width as f32)
}

/// One group of a tile of tokens, into rows of the `matrix`'s input.
#[inline(always)]
pub unsafe fn round<V: Vector>(matrix: Matrix, (from, step): (*const f32, usize), to: *mut f32) {
    unsafe {
        let (mut least, mut most) = ([V::splat(f32::MAX); ROWS], [V::splat(f32::MIN); ROWS]);
        for at in (0..matrix.group).step_by(V::LANES) {
            for row in 0..ROWS {
                let x = V::load(from.add(row * step + at));
                (least[row], most[row]) = (least[row].min(x), most[row].max(x));
            }
        }
        let mut ranges = [(0.0, 0.0); ROWS];
        for row in 0..ROWS {
            let least = reduce(least[row], |a, b| if a < b { a } else { b });
            let extent = larger(reduce(most[row], larger) - least, 1e-6);
            ranges[row] = (least, 255.0 / extent);
            let to = to.add(row * matrix.row_words() + matrix.group / 4);
            to.cast::<[f32; 2]>().write([least * ranges[row].1, extent / 255.0]);
        }
        for (row, (least, gain)) in ranges.into_iter().enumerate() {
            for at in (0..matrix.group).step_by(4 * V::LANES) {
                let mut four = [V::splat(0.0); 4];
                for (n, whole) in four.iter_mut().enumerate() {
                    let x = V::load(from.add(row * step + at + n * V::LANES));
                    *whole = x.sub(V::splat(least)).mul(V::splat(gain)).to_integers();
                }
                V::concatenate_bytes(four).store(to.add(row * matrix.row_words() + at / 4));
            }
        }
    }
}
