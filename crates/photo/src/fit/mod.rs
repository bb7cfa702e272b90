//! From decoded pixels to a model's input: alpha is dropped, and the photo is brought to size.

mod finely;
mod resizing;
mod sampling;
mod taps;

use std::ops::Range;

use bytes::Bytes;
use fearless_simd::{Level, dispatch};
use image::metadata::Orientation;
use image::{DynamicImage, GrayImage, RgbImage};
use tailcut_bundle::Layout;
use tailcut_bundle::manifest::{Channels, InputSpec, Interpolation, Recipe, Resize, Rounding};

use self::finely::FineResizer;
use self::resizing::Resizer;
use self::sampling::Sampler;
use self::taps::Taps;

/// Bands of a result with a shorter side than this would overlap too much.
pub const LEAST_SHARED: usize = 64;

/// One row of a decoded photo, from the column `left` on: its greys, or its reds, greens and blues.
#[derive(Clone, Copy)]
pub struct Line<'a> {
    pub row: usize,
    pub left: usize,
    pub planes: &'a [&'a [u8]],
}

/// One of a file's axes. Its `side` pixels become `resized`, and `kept` of those come after the upright
/// photo's `margin`.
#[derive(Clone, Copy)]
struct Axis {
    side: u32,
    resized: u32,
    margin: u32,
    kept: u32,
    /// Whether it runs backwards in the upright photo.
    is_reversed: bool,
    /// Whether it runs across the upright photo.
    is_horizontal: bool,
}

impl Axis {
    /// Resizing just the part that is kept gives the same pixels for less work.
    fn span(self, reduction: u32) -> Span {
        let [whole, resized, margin, kept] =
            [self.side, self.resized, self.margin, self.kept].map(f64::from);
        let margin = if self.is_reversed { resized - kept - margin } else { margin };
        let start = margin * whole / resized;
        let length = (kept * whole / resized).min(whole - start);
        let [start, length] = [start, length].map(|it| it / f64::from(reduction));
        Span { start, length, count: self.kept }
    }
}

/// Along one axis: `length` pixels from `start` become `count`.
#[derive(Clone, Copy)]
struct Span {
    start: f64,
    length: f64,
    count: u32,
}

impl Span {
    /// The pixels that resampling reads of a `side`, and this span as it lies in those.
    fn narrowed(self, side: u32, interpolation: Interpolation) -> (Range<u32>, Self) {
        let Self { start, length, count } = self;
        let reach = reach(interpolation) * (length / f64::from(count)).max(1.0);
        let low = (start - reach).floor().max(0.0) as u32;
        let high = ((start + length + reach).ceil() as u32).min(side);
        let start = start - f64::from(low);
        (low..high, Self { start, length: length.min(f64::from(high - low) - start), count })
    }
}

/// How one photo becomes a model's input.
pub struct Fit<'a> {
    spec: &'a InputSpec,
    recipe: Recipe,
    orientation: Orientation,
    is_sideways: bool,
    /// The decoded image's sides are the photo's, divided by this and rounded up.
    reduction: u32,
    sides: [u32; 2],
    spans: [Span; 2],
    /// The rows of the result that it makes, as the file has them.
    band: Range<usize>,
    progress: Progress,
    /// Room for a line of a colour photo, if the model takes greys.
    greys: Vec<u8>,
}

enum Progress {
    None,
    Sampling(Sampler),
    Resizing(Box<Resizer>),
    ResizingFinely(FineResizer),
    /// Each channel's rows from the bands so far.
    Joining(Vec<Vec<u8>>),
}

impl<'a> Fit<'a> {
    /// For a photo of this width and height, which is not empty.
    pub fn new(
        original: [u32; 2],
        reduction: u32,
        orientation: Orientation,
        spec: &'a InputSpec,
    ) -> Self {
        use Orientation::*;

        let size = spec.size();
        let recipe = spec.recipe.unwrap_or(Recipe::implied(spec.resize, [size.height, size.width]));
        // Turning comes last, when there are the fewest pixels to move. Until then a pair is across and
        // down in the file, and an axis may run backwards.
        let is_sideways =
            matches!(orientation, Rotate90 | Rotate270 | Rotate90FlipH | Rotate270FlipH);
        let is_reversed = [
            matches!(orientation, FlipHorizontal | Rotate180 | Rotate270 | Rotate270FlipH),
            matches!(orientation, FlipVertical | Rotate180 | Rotate90 | Rotate270FlipH),
        ];
        let as_stored = |[height, width]: [usize; 2]| {
            if is_sideways { [height, width] } else { [width, height] }.map(|side| side as f64)
        };
        let sides = original.map(|side| side.div_ceil(reduction));
        // A sampler takes a reduced JPEG for the photo, as a program that asks libjpeg for one does.
        let is_sampled = !recipe.interpolation.antialiases();
        let (original, reduction) = if is_sampled { (sides, 1) } else { (original, reduction) };
        let (from, to) = (original.map(f64::from), as_stored([size.height, size.width]));
        let resized = resized_sides(from, as_stored(recipe.resize_to), spec);
        let axes = [0, 1].map(|axis| {
            let resized = resized[axis];
            let kept = resized.min(to[axis]);
            let margin = match recipe.rounding {
                Rounding::Even => ((resized - kept) / 2.0).round_ties_even(),
                Rounding::Down => ((resized - kept) / 2.0).floor(),
            };
            Axis {
                side: original[axis],
                resized: resized as u32,
                margin: margin as u32,
                kept: kept as u32,
                is_reversed: is_reversed[axis],
                is_horizontal: (axis == 0) != is_sideways,
            }
        });
        let progress = match is_sampled {
            true => Progress::Sampling(Sampler::new(axes, recipe.interpolation)),
            false => Progress::None,
        };
        let spans = axes.map(|axis| axis.span(reduction));
        let (band, greys) = (0..spans[1].count as usize, Vec::new());
        Self {
            spec,
            recipe,
            orientation,
            is_sideways,
            reduction,
            sides,
            spans,
            band,
            progress,
            greys,
        }
    }

    /// The decoded image's columns and rows that are read.
    pub fn part(&self) -> [Range<usize>; 2] {
        let read =
            |axis: usize| self.spans[axis].narrowed(self.sides[axis], self.recipe.interpolation).0;
        let part = match &self.progress {
            Progress::Sampling(sampler) => sampler.part(),
            _ if self.band.len() < self.spans[1].count as usize => {
                let Range { start, end } = self.taps(1).read;
                [read(0), start as u32..end as u32]
            }
            _ => [0, 1].map(read),
        };
        part.map(|it| it.start as usize..it.end as usize)
    }

    /// The columns and rows that hold what any of them reads.
    pub fn part_of_all(fits: &[Self]) -> [Range<usize>; 2] {
        let both = |a: Range<usize>, b: Range<usize>| a.start.min(b.start)..a.end.max(b.end);
        let part = fits.iter().map(Self::part).reduce(|[a, b], [c, d]| [both(a, c), both(b, d)]);
        part.expect("there is one")
    }

    /// One of so many fits that make its rows between them. `None` if it cannot be shared.
    pub fn band(&self, index: usize, count: usize) -> Option<Self> {
        let (rows, is_shareable) = (self.band.len(), matches!(self.progress, Progress::None));
        (is_shareable
            && !self.is_fine()
            && count > 1
            && rows.min(self.spans[0].count as usize) >= LEAST_SHARED)
            .then(|| Self {
                band: index * rows / count..(index + 1) * rows / count,
                progress: Progress::None,
                greys: Vec::new(),
                ..*self
            })
    }

    /// Takes the rows of its next band.
    pub fn append(&mut self, band: Self) {
        let Progress::Resizing(resizer) = band.progress else { unreachable!("a band has lines") };
        match &mut self.progress {
            Progress::Joining(planes) => {
                planes.iter_mut().zip(resizer.finish()).for_each(|(all, more)| all.extend(more))
            }
            progress => *progress = Progress::Joining(resizer.finish()),
        }
    }

    /// A row for each, from the whole photo.
    pub fn apply_all(mut fits: Vec<Self>, image: DynamicImage) -> Vec<Bytes> {
        Self::take_image(&mut fits, 0, image);
        fits.into_iter().map(Self::row).collect()
    }

    /// Gives each the decoded lines from `top` on, without any alpha.
    pub fn take_image(fits: &mut [Self], top: usize, image: DynamicImage) {
        let image = match image {
            DynamicImage::ImageRgb8(_) | DynamicImage::ImageRgba8(_) => image,
            _ if image.color().has_color() => image.into_rgb8().into(),
            _ => image.into_luma8().into(),
        };
        let ([columns, rows], level) = (Self::part_of_all(fits), Level::new());
        let (depth, left) = (usize::from(image.color().channel_count()), columns.start);
        let mut planes = [(); 3].map(|()| vec![0; columns.len()]);
        let lines = (top..).zip(image.as_bytes().chunks_exact(image.width() as usize * depth));
        for (row, line) in lines.filter(|(row, _)| rows.contains(row)) {
            let line = &line[left * depth..columns.end * depth];
            dispatch!(level, _ => match depth {
                1 => planes[0].copy_from_slice(line),
                3 => separate::<3>(line, &mut planes),
                _ => separate::<4>(line, &mut planes),
            });
            let planes = &planes.each_ref().map(Vec::as_slice)[..depth.min(3)];
            Self::take_all(fits, Line { row, left, planes });
        }
    }

    /// Every line of [`Self::part_of_all`] must come, in order.
    pub fn take_all(fits: &mut [Self], line: Line) {
        fits.iter_mut().for_each(|fit| fit.take(line));
    }

    fn take(&mut self, line: Line) {
        let channels = line.planes.len().min(self.spec.size().channels);
        if matches!(self.progress, Progress::None) {
            self.progress = self.begin(channels);
        }
        let mut planes = line.planes;
        let greys;
        if let (&[reds, greens, blues], 1) = (planes, channels) {
            let colours = reds.iter().zip(greens).zip(blues);
            self.greys.clear();
            self.greys.extend(colours.map(|((&red, &green), &blue)| grey([red, green, blue])));
            greys = [&self.greys[..]];
            planes = &greys;
        }
        match &mut self.progress {
            Progress::None | Progress::Joining(_) => unreachable!("it has begun, and has no bands"),
            Progress::Sampling(sampler) => sampler.take(Line { planes, ..line }),
            Progress::Resizing(resizer) => resizer.take(Line { planes, ..line }),
            Progress::ResizingFinely(resizer) => resizer.take(Line { planes, ..line }),
        }
    }

    fn is_fine(&self) -> bool {
        self.spec.recipe.is_some() && self.reduction > 1
    }

    /// Pillow begins across the upright photo. Versions without a recipe have always begun downwards.
    fn first_axis(&self) -> usize {
        usize::from(self.is_sideways || self.spec.recipe.is_none())
    }

    fn begin(&self, channels: usize) -> Progress {
        let interpolation = self.recipe.interpolation;
        if self.is_fine() {
            let axes =
                [0, 1].map(|axis| self.spans[axis].narrowed(self.sides[axis], interpolation));
            return Progress::ResizingFinely(FineResizer::new(axes, interpolation, channels));
        }
        let taps = [0, 1].map(|axis| self.taps(axis));
        Progress::Resizing(Resizer::new(taps, self.first_axis() == 0, channels).into())
    }

    fn taps(&self, axis: usize) -> Taps {
        let (span, side, interpolation) =
            (self.spans[axis], self.sides[axis], self.recipe.interpolation);
        // Where a span counts from shows in the last bit of its weights.
        let (pixels, span) = match self.spec.recipe {
            Some(_) if axis != self.first_axis() => span.narrowed(side, interpolation),
            _ => (0..side, span),
        };
        let kept = if axis == 1 { self.band.clone() } else { 0..span.count as usize };
        // Rounding is a call without the newer instructions.
        dispatch!(Level::new(), _ => Taps::new(span, pixels, kept, interpolation))
    }

    /// What it has taken: converted, resized and turned upright.
    pub fn row(self) -> Bytes {
        let Self { spec, recipe, orientation, spans: [across, down], .. } = self;
        let upright = |planes: Vec<Vec<u8>>| {
            let planes =
                planes.into_iter().map(|it| turned([across.count, down.count], it, orientation));
            planes.collect()
        };
        let fitted: Vec<GrayImage> = match self.progress {
            Progress::None => unreachable!("a photo has pixels"),
            Progress::Sampling(sampler) => sampler.finish(orientation),
            Progress::Resizing(resizer) => upright(resizer.finish()),
            Progress::ResizingFinely(resizer) => upright(resizer.finish()),
            Progress::Joining(planes) => upright(planes),
        };
        let size = spec.size();
        let margins =
            if size.channels == 1 { [grey(recipe.pad_colour); 3] } else { recipe.pad_colour };
        let mut row = Vec::with_capacity(size.values());
        for channel in 0..size.channels {
            let own =
                if spec.channels == Channels::Bgr { size.channels - 1 - channel } else { channel };
            let plane = &fitted[own % fitted.len()];
            let (width, height) = (plane.width() as usize, plane.height() as usize);
            // A padded photo is in the middle, and an odd pixel of margin goes right or below.
            let (left, top) = ((size.width - width) / 2, (size.height - height) / 2);
            for (line, pixels) in (channel * size.height + top..).zip(plane.chunks(width)) {
                row.resize(line * size.width + left, margins[own]);
                row.extend_from_slice(pixels);
            }
            row.resize((channel + 1) * size.plane(), margins[own]);
        }
        if spec.layout == Layout::Hwc && size.channels == 3 {
            let (reds, rest) = row.split_at(size.plane());
            let colours = reds.iter().zip(rest).zip(&rest[size.plane()..]);
            row = Vec::from_iter(colours.map(|((&a, &b), &c)| [a, b, c])).into_flattened();
        }
        row.into()
    }
}

/// The size of the whole photo once it is resized, rounded as the libraries round it.
fn resized_sides(from: [f64; 2], to: [f64; 2], spec: &InputSpec) -> [f64; 2] {
    let tightest = usize::from(to[0] * from[1] < to[1] * from[0]);
    let nearest =
        |axis: usize| from.map(|side| (side / (from[axis] / to[axis])).round_ties_even().max(1.0));
    match spec.resize {
        Resize::Squeeze => to,
        Resize::Pad => nearest(1 - tightest),
        // Only timm covers an oblong.
        Resize::Crop if spec.recipe.is_some() && to[0] != to[1] => nearest(tightest),
        Resize::Crop => from.map(|side| (to[tightest] * side / from[tightest]).floor()),
    }
}

/// How many pixels a filter reaches to each side.
fn reach(interpolation: Interpolation) -> f64 {
    match interpolation {
        Interpolation::Bilinear => 1.0,
        Interpolation::Bicubic => 2.0,
        Interpolation::Lanczos => 3.0,
        _ => unreachable!("a sampler takes the filters that do not antialias"),
    }
}

fn turned([width, height]: [u32; 2], pixels: Vec<u8>, orientation: Orientation) -> GrayImage {
    let plane = GrayImage::from_raw(width, height, pixels);
    let mut plane = DynamicImage::from(plane.expect("every line that is read has come"));
    plane.apply_orientation(orientation);
    plane.into_luma8()
}

/// Uses BT.601's weights, as Pillow does. The `image` crate's own are BT.709's, which give other greys.
fn grey(pixel: [u8; 3]) -> u8 {
    let [red, green, blue] = pixel.map(u32::from);
    ((19_595 * red + 38_470 * green + 7_471 * blue + (1 << 15)) >> 16) as u8
}

#[inline(always)]
fn separate<const DEPTH: usize>(line: &[u8], [reds, greens, blues]: &mut [Vec<u8>; 3]) {
    let planes = reds.iter_mut().zip(greens).zip(blues);
    for (((red, green), blue), pixel) in planes.zip(line.as_chunks::<DEPTH>().0) {
        (*red, *green, *blue) = (pixel[0], pixel[1], pixel[2]);
    }
}

/// Of grey or RGB pixels, if there are enough.
pub fn image_of(width: u32, height: u32, channels: usize, pixels: Vec<u8>) -> Option<DynamicImage> {
    match channels {
        1 => GrayImage::from_raw(width, height, pixels).map(DynamicImage::from),
        _ => RgbImage::from_raw(width, height, pixels).map(DynamicImage::from),
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use serde_json::json;

    use super::*;

    const MARGIN: [u8; 3] = [1, 128, 254];

    fn random_spec(rng: &mut impl Rng) -> InputSpec {
        let ([height, width], resize) = (
            [(); 2].map(|()| rng.random_range(8..90)),
            ["squeeze", "crop", "pad"][rng.random_range(0..3)],
        );
        let more = if resize == "crop" { rng.random_range(0..20) } else { 0 };
        let filters =
            ["bilinear", "bicubic", "lanczos", "nearest", "nearest-opencv", "bilinear-opencv"];
        let recipe = json!({
            "resize_to": [height + more, width + more], "interpolation": filters[rng.random_range(0..6)],
            "rounding": "even", "pad_colour": MARGIN,
        });
        let spec = json!({
            "name": "image", "datatype": "UINT8", "shape": [3, height, width], "layout": "CHW",
            "mean": [0], "std": [1], "resize": resize, "recipe": recipe,
        });
        serde_json::from_value(spec).unwrap()
    }

    /// As a decoder gives it: in strips of any height, and with nonsense outside the part that is read.
    fn in_strips(mut photo: RgbImage, fit: Fit, rng: &mut impl Rng) -> Bytes {
        let ([columns, rows], mut fits, mut top) = (fit.part(), [fit], 0);
        for (column, row, pixel) in photo.enumerate_pixels_mut() {
            if !(columns.contains(&(column as usize)) && rows.contains(&(row as usize))) {
                pixel.0 = rng.random();
            }
        }
        let photo = DynamicImage::from(photo);
        while top < photo.height() {
            let strip = photo.crop_imm(0, top, photo.width(), rng.random_range(1..40));
            let next = top + strip.height();
            Fit::take_image(&mut fits, top as usize, strip);
            top = next;
        }
        let [fit] = fits;
        fit.row()
    }

    #[test]
    fn strips_of_a_turned_photo_give_the_pixels_and_margins_of_the_whole_upright_one() {
        let (mut rng, mut padded) = (rand_pcg::Pcg32::seed_from_u64(0), 0);
        for exif in (1..=8).cycle().take(480) {
            let (spec, orientation) =
                (random_spec(&mut rng), Orientation::from_exif(exif).unwrap());
            let size = [(); 2].map(|()| rng.random_range(20..200));
            // No pixel has the margins' red, even where a filter overshoots.
            let photo = RgbImage::from_fn(size[0], size[1], |_, _| {
                [(); 3].map(|()| rng.random_range(70..186)).into()
            });
            let fit = || Fit::new(size, 1, orientation, &spec);
            let row = in_strips(photo.clone(), fit(), &mut rng);
            assert!(
                [row.clone()] == *Fit::apply_all(vec![fit()], photo.clone().into()),
                "{spec:?}"
            );

            let mut upright = DynamicImage::from(photo);
            upright.apply_orientation(orientation);
            let sides = [upright.width(), upright.height()];
            let plain = Fit::new(sides, 1, Orientation::NoTransforms, &spec);
            let expected = Fit::apply_all(vec![plain], upright).remove(0);
            // A weight may round the other way when its axis runs backwards.
            let most = row.iter().zip(&expected).map(|(a, &b)| a.abs_diff(b)).max();
            assert!(most <= Some(1), "{most:?} for {orientation:?} and {spec:?}");

            let (width, plane) = (spec.size().width, spec.size().plane());
            let inside = Vec::from_iter((0..plane).filter(|&at| row[at] != MARGIN[0]));
            for at in (0..plane).filter(|it| inside.binary_search(it).is_err()) {
                assert_eq!([0, 1, 2].map(|channel| row[channel * plane + at]), MARGIN);
            }
            // An odd pixel of margin goes right or below.
            let (before, after) = (inside[0], plane - 1 - inside[inside.len() - 1]);
            assert!(after % width - before % width <= 1 && after / width - before / width <= 1);
            assert!(inside.len() == plane || spec.resize == Resize::Pad);
            padded += usize::from(inside.len() < plane);
        }
        assert!(padded > 100);
    }
}
