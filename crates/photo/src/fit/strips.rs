//! The first pass of a resize, over a photo that comes a strip of lines at a time. All of a phone's
//! pixels would take 35 MiB, whose new pages cost over half as much time as decoding does.

use std::ops::Range;

use fearless_simd::{Level, dispatch};
use image::DynamicImage;
use tailcut_bundle::manifest::Interpolation;

use super::{Span, filter, image_of, resample};

/// The most binary places in a weight, which leave a sum of pixels room in 32 bits.
const MOST_PLACES: i32 = 21;
/// So many sums stay in registers.
const BLOCK: usize = 64;

/// Gives the very pixels that [`resample`] makes of the whole photo.
pub struct FirstPass {
    spans: [Span; 2],
    interpolation: Interpolation,
    channels: usize,
    /// A pass across needs none, since each line stands alone.
    downwards: Option<Downwards>,
    pixels: Vec<u8>,
}

/// The library cannot carry a sum from one strip to the next, so this rounds as it does.
struct Downwards {
    places: i32,
    /// Those that are not finished.
    lines: Vec<Line>,
}

/// A line of the result.
struct Line {
    sources: Range<u32>,
    weights: Vec<i16>,
    sums: Vec<i32>,
}

impl FirstPass {
    /// The span of the other `axis` must change nothing.
    pub(super) fn new(
        spans: [Span; 2],
        axis: usize,
        height: u32,
        interpolation: Interpolation,
        channels: usize,
    ) -> Self {
        let downwards = (axis == 1).then(|| Downwards::new(spans[1], height, interpolation));
        let pixels = Vec::with_capacity((spans[0].count * spans[1].count) as usize * channels);
        Self { spans, interpolation, channels, downwards, pixels }
    }

    /// The next strip, which begins at the photo's line `top`.
    pub fn take(&mut self, top: u32, strip: &DynamicImage) {
        let ([across, down], lines) = (self.spans, top..top + strip.height());
        let Some(Downwards { places, lines: unfinished }) = &mut self.downwards else {
            let read = overlap(&lines, &(down.start as u32..down.start as u32 + down.count));
            if !read.is_empty() {
                let down = Span::unchanged(read.start - top, read.end - top);
                self.pixels.extend(resample(strip, [across, down], self.interpolation).as_bytes());
            }
            return;
        };
        let [stride, left, width] = [strip.width(), across.start as u32, across.count]
            .map(|it| it as usize * self.channels);
        unfinished.retain_mut(|Line { sources, weights, sums }| {
            let read = overlap(&lines, sources);
            if !read.is_empty() {
                sums.resize(width, 1 << (*places - 1));
                let weights = &weights[(read.start - sources.start) as usize..][..read.len()];
                let values = &strip.as_bytes()[(read.start - top) as usize * stride + left..];
                dispatch!(Level::new(), _ => add_lines(values, stride, weights, sums));
            }
            let is_finished = sources.end <= lines.end;
            if is_finished {
                self.pixels.extend(sums.iter().map(|sum| (sum >> *places).clamp(0, 255) as u8));
            }
            !is_finished
        });
    }

    pub fn finish(self) -> DynamicImage {
        image_of(self.spans[0].count, self.spans[1].count, self.channels, self.pixels)
            .expect("every line that is read has come")
    }
}

impl Downwards {
    fn new(Span { start, length, count }: Span, height: u32, interpolation: Interpolation) -> Self {
        // From the span's two ends, which are all that the library is told.
        let step = (start + length - start) / f64::from(count);
        let (reach, narrowing) = (filter(interpolation).1 * step.max(1.0), step.max(1.0).recip());
        let shares = Vec::from_iter((0..count).map(|line| {
            let middle = start + (f64::from(line) + 0.5) * step;
            let sources = (middle - reach) as u32..height.min((middle + reach).ceil() as u32);
            let distances = sources.clone().map(|it| (f64::from(it) - (middle - 0.5)) * narrowing);
            let weights = Vec::from_iter(distances.map(|it| weight(interpolation, it.abs())));
            let total: f64 = weights.iter().sum();
            (sources, Vec::from_iter(weights.into_iter().map(|it| it / total)))
        }));
        let fixed = |share: f64, places| (share * 2_f64.powi(places)).round();
        let most = shares.iter().flat_map(|it| &it.1).copied().fold(0.0, f64::max);
        let places = (1..=MOST_PLACES).rfind(|&it| fixed(most, it) <= i16::MAX.into()).unwrap_or(1);
        let lines = shares.into_iter().map(|(sources, shares)| Line {
            sources,
            weights: shares.into_iter().map(|it| fixed(it, places) as i16).collect(),
            sums: Vec::new(),
        });
        Self { places, lines: lines.collect() }
    }
}

fn weight(interpolation: Interpolation, distance: f64) -> f64 {
    let sinc = |x: f64| if x == 0.0 { 1.0 } else { x.sin() / x };
    let (square, angle) = (distance * distance, std::f64::consts::PI * distance);
    match interpolation {
        _ if distance >= filter(interpolation).1 => 0.0,
        Interpolation::Bilinear => 1.0 - distance,
        Interpolation::Bicubic if distance < 1.0 => 1.0 + square * (1.5 * distance - 2.5),
        Interpolation::Bicubic => 0.5 * (1.0 - distance) * (2.0 - distance).powi(2),
        _ => sinc(angle) * sinc(angle / 3.0),
    }
}

fn overlap(a: &Range<u32>, b: &Range<u32>) -> Range<u32> {
    a.start.max(b.start)..a.end.min(b.end)
}

/// The lines begin `stride` values apart.
#[inline(always)]
fn add_lines(values: &[u8], stride: usize, weights: &[i16], sums: &mut [i32]) {
    let (blocks, rest) = sums.as_chunks_mut::<BLOCK>();
    add_from(&values[blocks.len() * BLOCK..], stride, weights, rest);
    for (index, block) in blocks.iter_mut().enumerate() {
        let mut sums = *block;
        add_from(&values[index * BLOCK..], stride, weights, &mut sums);
        *block = sums;
    }
}

#[inline(always)]
fn add_from(values: &[u8], stride: usize, weights: &[i16], sums: &mut [i32]) {
    for (line, &weight) in weights.iter().enumerate() {
        let values = &values[line * stride..][..sums.len()];
        for (sum, &value) in sums.iter_mut().zip(values) {
            *sum = sum.wrapping_add(i32::from(value) * i32::from(weight));
        }
    }
}
