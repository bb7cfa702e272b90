//! Whether two inputs are the same, and how far apart two outputs are.

use std::hash::Hasher;

use rustc_hash::FxHasher;
use tailcut_core::Digest;
use twox_hash::XxHash3_128;

use crate::{Bundle, Output};

/// A sample reads this many cache lines, evenly spread, and so all of a tiny image.
const STRETCHES: usize = 16;
const STRETCH: usize = 64;

pub fn sample(bundle: Digest, input: &[u8]) -> u64 {
    let mut hasher = FxHasher::default();
    hasher.write(&bundle.0[..8]);
    let stretches = input.chunks(STRETCH);
    let step = stretches.len().div_ceil(STRETCHES).max(1);
    stretches.step_by(step).for_each(|stretch| hasher.write(stretch));
    hasher.finish()
}

/// A popular photo is hashed each time that it comes, which SHA-256 is ten times too slow for.
pub fn hash(mut bundle: Digest, input: &[u8]) -> Digest {
    bundle.0[..16].copy_from_slice(&XxHash3_128::oneshot(input).to_le_bytes());
    bundle
}

/// Whole numbers, text and shapes are left out, since rounding can flip any of them in a near tie.
pub fn distance(bundle: &Bundle, a: &Output, b: &Output) -> f32 {
    if a.len() != b.len() {
        return f32::INFINITY;
    }
    let mut distance = spread(a.iter().zip(b.iter()).map(|(&a, &b)| (a.into(), b.into())));
    let others = |output| bundle.others(output).unwrap_or_default();
    let pairs = others(a).into_iter().zip(others(b));
    for (spec, (a, b)) in bundle.manifest().other_outputs.iter().zip(pairs) {
        let floats = |data| spec.datatype.values(data).map_while(|it| spec.datatype.float(it));
        if a.shape == b.shape {
            distance = distance.max(spread(floats(a.data).zip(floats(b.data))));
        }
    }
    distance
}

fn spread(pairs: impl Iterator<Item = (f64, f64)>) -> f32 {
    let (mut widest, mut largest) = (0.0, f64::MIN_POSITIVE);
    for (a, b) in pairs.filter(|(a, b)| a.is_finite() && b.is_finite()) {
        (widest, largest) = ((a - b).abs().max(widest), a.abs().max(b.abs()).max(largest));
    }
    (widest / largest) as f32
}
