//! The filters that do not antialias. Each pixel of the result comes from at most four of the photo's,
//! so only those are kept as the photo is decoded.
//!
//! A place that is off by a hair picks other pixels, so each step rounds as its library does. Stored
//! bundles' answers depend on that.

use std::iter;
use std::ops::Range;

use image::GrayImage;
use image::metadata::Orientation;
use tailcut_bundle::manifest::Interpolation;

use super::{Axis, Line, turned};

/// OpenCV's weights are in 2048ths.
const ONE: f32 = 2048.0;
/// To the start of a crop. Only a sliver of a photo has more, which would take long to add up.
const MOST_STEPS: u32 = 1 << 16;

/// Along one axis: the two sources of a pixel of the result, each with its weight.
type Taps = [(u32, i32); 2];

pub struct Sampler {
    /// Across and down the upright result. Their sources count within the upright `planes`.
    taps: [Vec<Taps>; 2],
    /// The columns and rows of the file that are read, in rising order.
    read: [Vec<u32>; 2],
    planes: Vec<Vec<u8>>,
}

impl Sampler {
    /// The `axes` are across and down in the file.
    pub(super) fn new(axes: [Axis; 2], interpolation: Interpolation) -> Self {
        let [across, down] = axes.map(|axis| {
            let mut taps = taps(axis, interpolation);
            let mut read = Vec::from_iter(taps.iter().flatten().map(|it| it.0));
            read.sort_unstable();
            read.dedup();
            for (source, _) in taps.iter_mut().flatten() {
                *source = read.partition_point(|it| it < source) as u32;
            }
            if axis.is_reversed {
                read = read.iter().rev().map(|it| axis.side - 1 - it).collect();
            }
            (taps, read)
        });
        let mut taps = [across.0, down.0];
        if !axes[0].is_horizontal {
            taps.reverse();
        }
        Self { taps, read: [across.1, down.1], planes: Vec::new() }
    }

    /// The columns and rows that hold all that it reads.
    pub fn part(&self) -> [Range<u32>; 2] {
        self.read.each_ref().map(|read| read[0]..read[read.len() - 1] + 1)
    }

    pub fn take(&mut self, line: Line) {
        let [columns, rows] = &self.read;
        self.planes
            .resize_with(line.planes.len(), || Vec::with_capacity(columns.len() * rows.len()));
        if rows.binary_search(&(line.row as u32)).is_ok() {
            for (plane, values) in self.planes.iter_mut().zip(line.planes) {
                plane.extend(columns.iter().map(|&column| values[column as usize - line.left]));
            }
        }
    }

    /// The result's planes, upright.
    pub fn finish(self, orientation: Orientation) -> Vec<GrayImage> {
        let Self { taps: [across, down], read, planes } = self;
        let sampled = |pixels| {
            let plane = turned(read.each_ref().map(|it| it.len() as u32), pixels, orientation);
            GrayImage::from_fn(across.len() as u32, down.len() as u32, |column, row| {
                let (columns, rows) = (across[column as usize], down[row as usize]);
                let line =
                    |row| columns.map(|(it, weight)| weight * i32::from(plane[(it, row)][0]));
                // OpenCV drops these bits, so that its products fit in 16.
                let [upper, lower] =
                    rows.map(|(it, weight)| (weight * (line(it).iter().sum::<i32>() >> 4)) >> 16);
                [((upper + lower + 2) >> 2) as u8].into()
            })
        };
        planes.into_iter().map(sampled).collect()
    }
}

/// For each pixel that is kept, in the upright photo.
fn taps(axis: Axis, interpolation: Interpolation) -> Vec<Taps> {
    let (side, resized, last) = (f64::from(axis.side), f64::from(axis.resized), axis.side - 1);
    let whole = move |place: f64| [ONE as i32, 0].map(|weight| (last.min(place as u32), weight));
    // Pillow adds up its steps, and OpenCV multiplies by the inverse of an inverse.
    let (steps, pitch) = (axis.margin.min(MOST_STEPS), side / resized);
    let start = (f64::from(axis.margin - steps) + 0.5) * pitch;
    let middles = iter::successors(Some(start), |it| Some(it + pitch)).skip(steps as usize);
    let step = (resized / side).recip();
    let kept = (axis.margin..axis.margin + axis.kept).map(f64::from);
    let taps = kept.zip(middles).map(|(at, middle)| match interpolation {
        Interpolation::Nearest => whole(middle),
        Interpolation::NearestOpencv => whole(at * step),
        _ => {
            let place = ((at + 0.5) * step - 0.5) as f32;
            if axis.is_horizontal && !(0.0..last as f32).contains(&place) {
                return whole(place.into());
            }
            let (first, share) = (place.floor(), place - place.floor());
            [(first, 1.0 - share), (first + 1.0, share)]
                .map(|(it, share)| (last.min(it as u32), (share * ONE).round_ties_even() as i32))
        }
    });
    taps.collect()
}
