//! How sure a reconstruction is.
//!
//! Its own top probability is no guide: that is the model's doubt about the image, and we want the
//! chance of having the model's answer. Training measures that chance against the gap to
//! another answer, for each size of group, and the manifest holds the curves.

use crate::Manifest;
use crate::manifest::require;

pub(super) fn check(curves: &[Vec<(f32, f32)>], k: usize) -> Result<(), String> {
    let is_curve = |points: &Vec<(f32, f32)>| {
        !points.is_empty()
            && points.is_sorted_by(|left, right| left.0 < right.0)
            && points.iter().flat_map(|&(x, y)| [x, y]).all(|value| (0.0..=1.0).contains(&value))
    };
    require!(
        curves.is_empty() || curves.len() == k && curves.iter().all(is_curve),
        "`code.confidence` must hold {k} lists of points from 0 to 1, in order of rising gap"
    );
    Ok(())
}

/// The chance that scores with this `gap`, rebuilt in a group of `members`, give the model's answer.
pub(super) fn estimate(manifest: &Manifest, members: usize, gap: f32) -> f32 {
    let Some(curve) = manifest.code.confidence.get(members - 1) else {
        return manifest.measured.agreement as f32;
    };
    let above = curve.partition_point(|point| point.0 < gap);
    if above == 0 || above == curve.len() {
        return curve[above.saturating_sub(1)].1;
    }
    let ((x0, y0), (x1, y1)) = (curve[above - 1], curve[above]);
    y0 + (y1 - y0) * (gap - x0) / (x1 - x0)
}
