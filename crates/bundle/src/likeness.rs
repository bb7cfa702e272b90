//! Whether two inputs are the same, and how far apart two outputs are.

use tailcut_core::{Digest, Fingerprint, ROUNDING, Role};

use crate::others::{ANY_SIZE, TensorSpec};
use crate::{Bundle, Output};

/// How far an exact answer's scores may be from the model's own.
pub const PROMISED_GAP: f64 = 1e-4;
/// As a distance: what adding floats in another order stays within.
const REORDERING: f32 = 1e-5;
/// Between two labels: more than rounding, and no more than another processor can account for.
const FLIPPED: f32 = 0.25;
/// An output is measured against no less than this. One near zero, such as a rare flag's, still has
/// the rounding errors of the larger numbers that it came from.
const NEAR_ZERO: f64 = 0.01;
/// A score this low rules its class out. Beside it, any error in the others would look small.
const MASKED: f64 = -1e4;

/// One tenant's input must never pass for another's, nor a harmful one for one that was answered.
/// BLAKE3 is the quickest hash that can promise that.
pub fn fingerprint(bundle: Digest, input: &[u8]) -> Fingerprint {
    let hash = blake3::keyed_hash(&bundle.0, input);
    Fingerprint::new(u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer")))
}

/// How two outputs' floats differ, in whichever tensor that is worst.
#[derive(Clone, Copy, Debug)]
pub struct Difference {
    /// The widest gap between two values.
    pub gap: f64,
    /// That gap as a share of the tensor's largest value: the [distance](tailcut_core::Code::distance).
    pub share: f32,
}

impl Difference {
    pub fn of(gap: f64, largest: f64) -> Self {
        Self { gap, share: (gap / largest.max(NEAR_ZERO)) as f32 }
    }

    fn beyond_floats(share: f32) -> Self {
        Self { gap: if share > 0.0 { f64::INFINITY } else { 0.0 }, share }
    }

    fn max(self, other: Self) -> Self {
        Self { gap: self.gap.max(other.gap), share: self.share.max(other.share) }
    }
}

impl Bundle {
    /// Every value of an output. What is no float is a number that stands for its bytes.
    pub fn numbers(&self, output: &Output) -> Vec<f64> {
        let mut numbers = Vec::from_iter(output.iter().map(|&score| f64::from(score)));
        let others = self.others(output).unwrap_or_default();
        for (TensorSpec { datatype, .. }, tensor) in
            self.manifest().other_outputs.iter().zip(others)
        {
            let of_bytes =
                |it: &[u8]| it.iter().take(6).rfold(0.0, |sum, &it| 256.0 * sum + f64::from(it));
            let number = |it| datatype.float(it).unwrap_or_else(|| of_bytes(it));
            numbers.extend(datatype.values(tensor.data).map(number));
        }
        numbers
    }

    /// Rounding can flip a whole number, a text or an open side of a shape in a near tie. So those
    /// count only where there are no floats to go by.
    pub fn difference(&self, a: &Output, b: &Output) -> Difference {
        if a.len() != b.len() {
            return Difference::beyond_floats(f32::INFINITY);
        }
        let mut worst = spread(a.iter().zip(b.iter()).map(|(&a, &b)| (a.into(), b.into())));
        let others = |output| self.others(output).unwrap_or_default();
        let pairs = others(a).into_iter().zip(others(b));
        for (spec, (a, b)) in self.manifest().other_outputs.iter().zip(pairs) {
            let floats = |data| spec.datatype.values(data).map_while(|it| spec.datatype.float(it));
            let off = if a.shape == b.shape {
                spread(floats(a.data).zip(floats(b.data)))
            } else {
                let unlike = Difference::beyond_floats(f32::INFINITY);
                (!may_both_be(spec, &a.shape, &b.shape)).then_some(unlike)
            };
            worst = worst.into_iter().chain(off).reduce(Difference::max);
        }
        worst.unwrap_or(Difference::beyond_floats(if a == b { 0.0 } else { FLIPPED }))
    }

    /// The same between two servers, which must also give the same labels and shapes. Another label adds
    /// the least share that there is, so that any `--tolerance` allows it, and nothing else does.
    pub fn disagreement(&self, a: &Output, b: &Output) -> Difference {
        let labels = if self.unlike_labels(a, b).is_empty() { 0.0 } else { f32::MIN_POSITIVE };
        self.difference(a, b).max(Difference::beyond_floats(labels))
    }

    /// The places of the other outputs that differ in what [`difference`](Self::difference) passes over.
    pub fn unlike_labels(&self, a: &Output, b: &Output) -> Vec<usize> {
        let others = |output| self.others(output).unwrap_or_default();
        let pairs = others(a).into_iter().zip(others(b));
        let are_unlike = self.manifest().other_outputs.iter().zip(pairs).map(|(spec, (a, b))| {
            a.shape != b.shape || !spec.datatype.is_float() && a.data != b.data
        });
        are_unlike.enumerate().filter_map(|(place, is_unlike)| is_unlike.then_some(place)).collect()
    }

    /// Whether, in some other output, `given` is unlike `right` in most of the labels that `right`
    /// shares with all of those `nearby`.
    pub fn has_lost_firm_labels(&self, given: &Output, right: &Output, nearby: &[Output]) -> bool {
        self.manifest().other_outputs.iter().enumerate().any(|(place, spec)| {
            let labels = |output| {
                let tensor = self.others(output).unwrap_or_default().into_iter().nth(place);
                Vec::from_iter(tensor.into_iter().flat_map(|it| spec.datatype.values(it.data)))
            };
            let (given, right) = (labels(given), labels(right));
            let nearby = Vec::from_iter(nearby.iter().map(labels));
            let is_firm = |at: &usize| nearby.iter().all(|it| it.get(*at) == right.get(*at));
            let firm = Vec::from_iter((0..right.len()).filter(is_firm));
            let lost = firm.iter().filter(|&&at| given.get(at) != right.get(at));
            !spec.datatype.is_float() && 2 * lost.count() > firm.len()
        })
    }
}

/// Whether two sound servers of the version could have given these.
pub fn is_same(bundle: &Bundle, role: Role, a: &Output, b: &Output) -> bool {
    let Difference { gap, share } = bundle.disagreement(a, b);
    match role {
        Role::Parity(_) => share <= ROUNDING,
        Role::Model => gap <= PROMISED_GAP || gap.is_finite() && share <= REORDERING,
    }
}

/// Whether the two shapes differ only in sides that the model leaves open.
fn may_both_be(spec: &TensorSpec, a: &[usize], b: &[usize]) -> bool {
    let is_open = |side| spec.shape.get(side).is_none_or(|&length| length == ANY_SIZE);
    a.len() == b.len() && (0..a.len()).all(|side| a[side] == b[side] || is_open(side))
}

/// `None` if there are no pairs.
fn spread(pairs: impl Iterator<Item = (f64, f64)>) -> Option<Difference> {
    let size = |a: f64, b: f64| if a == b && a <= MASKED { 0.0 } else { a.abs().max(b.abs()) };
    let each = pairs.map(|(a, b)| ((a - b).abs(), size(a, b)));
    let (widest, largest) = each.reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)))?;
    Some(Difference::of(widest, largest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_that_are_made_to_collide_in_a_fast_hash_are_told_apart() {
        // XXH3 only adds up the words that share a half with its key, so their order is lost.
        let crafted = |marked: usize| {
            let mut input = [0; 784];
            input[..4].copy_from_slice(&[0xb8, 0xfe, 0x6c, 0x39]);
            input[64..68].copy_from_slice(&[0x7c, 0x01, 0x81, 0x2c]);
            input[marked] = 1;
            fingerprint(Digest([0; 32]), &input)
        };
        assert_ne!(crafted(4), crafted(68));
    }
}
