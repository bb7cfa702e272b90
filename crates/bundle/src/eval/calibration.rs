//! Whether confidence means what it says.

const BINS: usize = 15;

/// Confidences are added up in millionths, so that the order of adding does not matter.
const UNIT: f64 = 1e6;

#[derive(Clone, Copy, Default)]
pub struct Calibration {
    /// For each equal range of confidence, the agreements promised less those that came.
    excess: [i64; BINS],
}

impl Calibration {
    pub fn record(&mut self, confidence: f32, agreed: bool) {
        let bin = ((confidence * BINS as f32) as usize).min(BINS - 1);
        self.excess[bin] += ((f64::from(confidence) - f64::from(agreed)) * UNIT).round() as i64;
    }

    pub fn merge(&mut self, other: &Self) {
        self.excess.iter_mut().zip(other.excess).for_each(|(total, excess)| *total += excess);
    }

    /// The expected calibration error of the `count` reconstructions recorded.
    pub fn error(&self, count: usize) -> f64 {
        self.excess.iter().map(|excess| excess.abs()).sum::<i64>() as f64 / UNIT / count as f64
    }
}
