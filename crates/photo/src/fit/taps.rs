//! The weights of a filter that antialiases, along one axis.
//!
//! They round as those of fast_image_resize 6 do. Stored bundles' answers depend on that.

use std::f64::consts::PI;
use std::ops::Range;

use tailcut_bundle::manifest::Interpolation;

use super::{Span, reach};

/// The most binary places in a weight, which leave a sum of pixels room in 32 bits.
const MOST_PLACES: u32 = 21;

pub struct Taps {
    /// The source's pixels that have any weight.
    pub read: Range<usize>,
    pub places: u32,
    /// For each pixel of the result: its first source, counted within `read`, and where its weights are.
    windows: Vec<(usize, Range<usize>)>,
    weights: Vec<i16>,
}

impl Taps {
    /// For a `span` that lies in these `pixels`, and counts from their start. Only the `kept` part of
    /// the result is made.
    #[inline(always)]
    pub(super) fn new(
        span: Span,
        pixels: Range<u32>,
        kept: Range<usize>,
        interpolation: Interpolation,
    ) -> Self {
        let Span { start, length, count } = span;
        // From the span's two ends, which were all that the library was told.
        let step = (start + length - start) / f64::from(count);
        let (reach, narrowing) = (reach(interpolation) * step.max(1.0), step.max(1.0).recip());
        let mut shares = Vec::with_capacity(count as usize * (2.0 * reach + 2.0) as usize);
        let mut windows = Vec::with_capacity(count as usize);
        for pixel in 0..count {
            let (middle, at) = (start + (f64::from(pixel) + 0.5) * step, shares.len());
            let sources =
                (middle - reach) as u32..(pixels.len() as u32).min((middle + reach).ceil() as u32);
            for source in sources.clone() {
                let distance = (f64::from(source) - (middle - 0.5)) * narrowing;
                shares.push(weight(interpolation, distance.abs()));
            }
            let total: f64 = shares[at..].iter().sum();
            shares[at..].iter_mut().for_each(|it| *it /= total);
            windows.push(((pixels.start + sources.start) as usize, at..shares.len()));
        }
        let fixed = |share: f64, places: u32| (share * f64::from(1 << places)).round();
        let most = shares.iter().copied().fold(0.0, f64::max);
        let places = (1..=MOST_PLACES).rfind(|&it| fixed(most, it) <= i16::MAX.into()).unwrap_or(1);
        let mut weights = vec![0; shares.len()];
        for (weight, share) in weights.iter_mut().zip(shares) {
            *weight = fixed(share, places) as i16;
        }
        let mut windows = windows[kept].to_vec();
        for (first, own) in &mut windows {
            while own.len() > 1 && weights[own.start] == 0 {
                (*first, own.start) = (*first + 1, own.start + 1);
            }
            while own.len() > 1 && weights[own.end - 1] == 0 {
                own.end -= 1;
            }
        }
        let low = windows.iter().map(|it| it.0).min().unwrap_or(0);
        let high = windows.iter().map(|it| it.0 + it.1.len()).max().unwrap_or(0);
        windows.iter_mut().for_each(|it| it.0 -= low);
        Self { read: low..high, places, windows, weights }
    }

    /// How many pixels the result has.
    pub fn count(&self) -> usize {
        self.windows.len()
    }

    /// Of one pixel of the result: its sources within `read`, and their weights.
    pub fn of(&self, pixel: usize) -> Option<(Range<usize>, &[i16])> {
        let (first, own) = self.windows.get(pixel)?;
        Some((*first..first + own.len(), &self.weights[own.clone()]))
    }

    pub fn all(&self) -> impl Iterator<Item = (Range<usize>, &[i16])> {
        (0..).map_while(|pixel| self.of(pixel))
    }
}

#[inline(always)]
fn weight(interpolation: Interpolation, distance: f64) -> f64 {
    let sinc = |x: f64| if x == 0.0 { 1.0 } else { (x * PI).sin() / (x * PI) };
    match (interpolation, distance) {
        _ if distance >= reach(interpolation) => 0.0,
        (Interpolation::Bilinear, x) => 1.0 - x,
        (Interpolation::Bicubic, x @ ..1.0) => (1.5 * x - 2.5) * x * x + 1.0,
        (Interpolation::Bicubic, x) => -0.5 * (((x - 5.0) * x + 8.0) * x - 4.0),
        (_, x) => sinc(x) * sinc(x / 3.0),
    }
}
