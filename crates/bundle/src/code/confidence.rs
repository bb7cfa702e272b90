//! How sure a reconstruction is.
//!
//! Its own top probability is no guide: that is the model's doubt about the image, and we want the
//! chance of having the model's answer. Training measures that chance against the gap to
//! another answer, for each size, and the manifest holds the curves.

use crate::manifest::SizeSpec;

/// The chance that scores with this `gap`, rebuilt at this size, give the model's answer.
pub fn estimate(size: &SizeSpec, gap: f32) -> f32 {
    let curve = &size.confidence;
    if curve.is_empty() {
        return size.agreement;
    }
    let above = curve.partition_point(|point| point.0 < gap);
    if above == 0 || above == curve.len() {
        return curve[above.saturating_sub(1)].1;
    }
    let ((x0, y0), (x1, y1)) = (curve[above - 1], curve[above]);
    y0 + (y1 - y0) * (gap - x0) / (x1 - x0)
}
