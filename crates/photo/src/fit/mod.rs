//! From decoded pixels to a model's input: alpha is dropped, and the photo is brought to size.

mod sampling;
mod strips;

use std::mem;
use std::ops::Range;

use bytes::Bytes;
use fast_image_resize::images::{Image, ImageRef};
use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions, Resizer};
use image::metadata::Orientation;
use image::{DynamicImage, GrayImage, RgbImage};
use tailcut_bundle::manifest::{InputSpec, Interpolation, Recipe, Resize, Rounding};

use self::sampling::Sampler;
use self::strips::FirstPass;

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
    fn unchanged(start: u32, end: u32) -> Self {
        Self { start: start.into(), length: (end - start).into(), count: end - start }
    }

    /// The pixels that resampling reads of a `side`, and this span as it lies in those.
    fn narrowed(self, side: u32, interpolation: Interpolation) -> (Range<u32>, Self) {
        let Self { start, length, count } = self;
        let reach = filter(interpolation).1 * (length / f64::from(count)).max(1.0);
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
    progress: Progress,
}

enum Progress {
    None,
    Sampling(Sampler),
    Strips(FirstPass),
    Resized(DynamicImage),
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
            true => Progress::Sampling(Sampler::new(axes, recipe.interpolation, size.channels)),
            false => Progress::None,
        };
        let spans = axes.map(|axis| axis.span(reduction));
        Self { spec, recipe, orientation, is_sideways, reduction, sides, spans, progress }
    }

    /// The decoded image's columns and rows that are read.
    pub fn part(&self) -> [Range<usize>; 2] {
        let read =
            |axis: usize| self.spans[axis].narrowed(self.sides[axis], self.recipe.interpolation).0;
        let part = match &self.progress {
            Progress::Sampling(sampler) => sampler.part(),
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

    /// A row for each, from the whole photo.
    pub fn apply_all(mut fits: Vec<Self>, image: DynamicImage) -> Vec<Bytes> {
        Self::take_all(&mut fits, 0, image);
        fits.into_iter().map(Self::row).collect()
    }

    /// Gives each the decoded lines from `top` on. They are the whole photo, or the next strip of one
    /// that is not reduced.
    pub fn take_all(fits: &mut [Self], top: u32, mut image: DynamicImage) {
        // Greys can be made from colours, so they come last.
        for channels in [3, 1] {
            for fit in fits.iter_mut().filter(|it| it.spec.size().channels == channels) {
                image = converted(image, channels);
                fit.take(top, &image);
            }
        }
    }

    fn take(&mut self, top: u32, image: &DynamicImage) {
        if let Progress::Sampling(sampler) = &mut self.progress {
            return sampler.take(top, image);
        }
        let ((axis, [first, second]), interpolation) = (self.passes(), self.recipe.interpolation);
        match &mut self.progress {
            Progress::Strips(pass) => pass.take(top, image),
            _ if image.height() < self.sides[1] => {
                let channels = self.spec.size().channels;
                let mut pass = FirstPass::new(first, axis, self.sides[1], interpolation, channels);
                pass.take(top, image);
                self.progress = Progress::Strips(pass);
            }
            _ => {
                self.progress = Progress::Resized(match self.spec.recipe {
                    Some(_) if self.reduction > 1 => {
                        resample_finely(image, self.spans, interpolation)
                    }
                    Some(_) => {
                        resample(&resample(image, first, interpolation), second, interpolation)
                    }
                    None => resample(image, self.spans, interpolation),
                });
            }
        }
    }

    /// The axis that is resampled first, and the spans of both passes. Pixels are rounded to 8 bits in
    /// between, so the order shows. Pillow begins across the upright photo, and [`resample`] downwards.
    fn passes(&self) -> (usize, [[Span; 2]; 2]) {
        let Self { spec, recipe, sides, spans, .. } = *self;
        let first = usize::from(self.is_sideways || spec.recipe.is_none());
        let second = 1 - first;
        // The first pass skips the lines that the second will not read.
        let (lines, narrowed) = match spec.recipe {
            Some(_) => spans[second].narrowed(sides[second], recipe.interpolation),
            None => (0..sides[second], spans[second]),
        };
        let (mut before, mut after) = (spans, spans);
        before[second] = Span::unchanged(lines.start, lines.end);
        after[first] = Span::unchanged(0, spans[first].count);
        after[second] = narrowed;
        (first, [before, after])
    }

    /// What it has taken: converted, resized and turned upright.
    pub fn row(mut self) -> Bytes {
        let Self { spec, recipe, orientation, .. } = self;
        let upright = |mut image: DynamicImage| {
            image.apply_orientation(orientation);
            image
        };
        let fitted = match mem::replace(&mut self.progress, Progress::None) {
            Progress::None => unreachable!("a photo has pixels"),
            Progress::Sampling(sampler) => sampler.finish(orientation),
            Progress::Strips(pass) => {
                let (_, [_, second]) = self.passes();
                upright(resample(&pass.finish(), second, recipe.interpolation))
            }
            Progress::Resized(image) => upright(image),
        };
        match spec.resize {
            Resize::Pad => spec.row_from_interleaved(&padded(&fitted, spec, recipe.pad_colour)),
            _ => spec.row_from_interleaved(fitted.as_bytes()),
        }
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

/// Resamples in 16 bits. A reduced photo has too few lines to average out a rounding between the passes.
fn resample_finely(
    image: &DynamicImage,
    [across, down]: [Span; 2],
    interpolation: Interpolation,
) -> DynamicImage {
    let channels = usize::from(image.color().channel_count());
    let (columns, across) = across.narrowed(image.width(), interpolation);
    let (rows, down) = down.narrowed(image.height(), interpolation);
    let mut wide = Vec::with_capacity(columns.len() * rows.len() * channels);
    for row in rows.clone() {
        let start = (row * image.width() + columns.start) as usize * channels;
        let values = &image.as_bytes()[start..][..columns.len() * channels];
        wide.extend(values.iter().map(|&value| u16::from(value) << 8));
    }
    let kind = if channels == 1 { PixelType::U16 } else { PixelType::U16x3 };
    let source =
        ImageRef::new(columns.len() as u32, rows.len() as u32, bytemuck::cast_slice(&wide), kind);
    let wide = convolve(&source.expect("the pixels fill the image"), [across, down], interpolation);
    let narrow = |&value| (u16::from_ne_bytes(value).saturating_add(128) >> 8) as u8;
    let pixels = wide.as_chunks().0.iter().map(narrow).collect();
    image_of(across.count, down.count, channels, pixels).expect("they fill it")
}

fn resample(
    image: &DynamicImage,
    [across, down]: [Span; 2],
    interpolation: Interpolation,
) -> DynamicImage {
    let channels = image.color().channel_count().into();
    let kind = if channels == 1 { PixelType::U8 } else { PixelType::U8x3 };
    let source = ImageRef::new(image.width(), image.height(), image.as_bytes(), kind)
        .expect("the pixels fill the image");
    let pixels = convolve(&source, [across, down], interpolation);
    image_of(across.count, down.count, channels, pixels).expect("they fill it")
}

fn convolve(source: &ImageRef, [across, down]: [Span; 2], interpolation: Interpolation) -> Vec<u8> {
    let options = ResizeOptions::new()
        .resize_alg(ResizeAlg::Convolution(filter(interpolation).0))
        .crop(across.start, down.start, across.length, down.length);
    let mut target = Image::new(across.count, down.count, source.pixel_type());
    Resizer::new().resize(source, &mut target, &options).expect("the crop lies within the image");
    target.into_vec()
}

/// With how many pixels it reaches to each side.
fn filter(interpolation: Interpolation) -> (FilterType, f64) {
    match interpolation {
        Interpolation::Bilinear => (FilterType::Bilinear, 1.0),
        Interpolation::Bicubic => (FilterType::CatmullRom, 2.0),
        Interpolation::Lanczos => (FilterType::Lanczos3, 3.0),
        _ => unreachable!("a sampler takes the filters that do not antialias"),
    }
}

/// In the middle of an image of the model's size. An odd pixel of margin goes right or below.
fn padded(image: &DynamicImage, spec: &InputSpec, colour: [u8; 3]) -> Vec<u8> {
    let (size, width, height) = (spec.size(), image.width() as usize, image.height() as usize);
    let colour = converted(RgbImage::from_pixel(1, 1, colour.into()).into(), size.channels);
    let mut pixels = colour.as_bytes().repeat(size.plane());
    let (left, top) = ((size.width - width) / 2, (size.height - height) / 2);
    let rows = pixels.chunks_exact_mut(size.width * size.channels).skip(top);
    for (row, given) in rows.zip(image.as_bytes().chunks_exact(width * size.channels)) {
        row[left * size.channels..][..given.len()].copy_from_slice(given);
    }
    pixels
}

fn converted(image: DynamicImage, channels: usize) -> DynamicImage {
    let (width, height) = (image.width(), image.height());
    let pixels = if channels == 1 { grey(image) } else { rgb(image) };
    image_of(width, height, channels, pixels).expect("the pixels fill the image")
}

/// Uses BT.601's weights, as Pillow does. The `image` crate's own are BT.709's, which give other greys.
fn grey(image: DynamicImage) -> Vec<u8> {
    if !image.color().has_color() {
        return image.into_luma8().into_raw();
    }
    let luma = |pixel: &[u8; 3]| {
        let [red, green, blue] = pixel.map(u32::from);
        ((19_595 * red + 38_470 * green + 7_471 * blue + (1 << 15)) >> 16) as u8
    };
    rgb(image).as_chunks().0.iter().map(luma).collect()
}

/// The `image` crate's own conversion takes several times as long as decoding did.
fn rgb(image: DynamicImage) -> Vec<u8> {
    match image {
        DynamicImage::ImageLuma8(greys) => {
            Vec::from_iter(greys.iter().map(|&grey| [grey; 3])).into_flattened()
        }
        // In place, or a phone's photo with alpha would not fit in a frontend's default memory.
        DynamicImage::ImageRgba8(image) => {
            let mut pixels = image.into_raw();
            let count = pixels.len() / 4;
            for at in 0..count {
                let pixel: [u8; 3] = *pixels[4 * at..].first_chunk().expect("it has four values");
                *pixels[3 * at..].first_chunk_mut().expect("that is no further on") = pixel;
            }
            pixels.truncate(3 * count);
            pixels
        }
        image => image.into_rgb8().into_raw(),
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
    use serde_json::json;

    use super::*;

    #[test]
    fn strips_give_the_pixels_that_the_whole_photo_does() {
        let mut state = 1_u64;
        let mut below = |end: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as usize % end
        };
        for _ in 0..900 {
            let [width, height, depth] = [1 + below(150), 2 + below(900), 1 + 2 * below(2)];
            let (shape, margin) = ([1 + 2 * below(2), 1 + below(40), 1 + below(40)], below(9));
            let resize = ["squeeze", "crop", "pad"][below(3)];
            let interpolation =
                ["bilinear", "bicubic", "lanczos", "nearest", "bilinear-opencv"][below(5)];
            let recipe = (resize == "pad" || below(4) > 0).then(|| {
                let resize_to = [shape[1] + margin, shape[2] + margin];
                json!({"resize_to": resize_to, "interpolation": interpolation, "rounding": "even",
                    "pad_colour": [0, 0, 0]})
            });
            let spec: InputSpec = serde_json::from_value(json!({
                "name": "", "datatype": "UINT8", "shape": shape, "layout": "CHW", "mean": [0],
                "std": [1], "resize": resize, "recipe": recipe,
            }))
            .unwrap();
            let orientation = Orientation::from_exif(1 + below(8) as u8).unwrap();
            let pixels = Vec::from_iter((0..width * height * depth).map(|_| 255 * below(2) as u8));
            let row_from_strips_of = |lines: usize| {
                let mut fits = [Fit::new([width as u32, height as u32], 1, orientation, &spec)];
                for (index, strip) in pixels.chunks(lines * width * depth).enumerate() {
                    let count = (strip.len() / width / depth) as u32;
                    let strip = image_of(width as u32, count, depth, strip.into()).unwrap();
                    Fit::take_all(&mut fits, (index * lines) as u32, strip);
                }
                fits.map(Fit::row)
            };
            let is_same = row_from_strips_of(1 + below(height - 1)) == row_from_strips_of(height);
            assert!(is_same, "{width}x{height}, {orientation:?}, {spec:?}");
        }
    }
}
