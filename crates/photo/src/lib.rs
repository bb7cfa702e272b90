//! From a JPEG, PNG, WebP, GIF, HEIC or AVIF file to a model's input.
//!
//! Models are mostly trained on Pillow's output, so these steps follow its `draft`,
//! `exif_transpose`, `convert` and `resize`. Serving, training and `eval` all read photos here.

mod animation;
mod apart;
mod cost;
mod dataset;
mod error;
mod file;
mod fit;
mod header;
mod heif;
mod jpeg;
mod jpeg_frame;
mod lane;
mod libwebp;
mod margins;
mod meter;
mod orientation;
mod packing;
mod partitions;
mod png;
mod prefix_codes;

use std::time::Instant;

use bytes::Bytes;
use image::{DynamicImage, ImageFormat, ImageReader, Limits, RgbImage, imageops};
use tailcut_bundle::Bundle;
use tailcut_bundle::manifest::InputSpec;

use self::animation::Frame;
pub use self::apart::{cpu_time, run_decoder};
pub use self::dataset::Dataset;
pub use self::error::PhotoError;
use self::error::{CUT_OFF, damaged};
use self::file::{Encoding, Header};
pub(crate) use self::fit::{Fit, image_of};
pub use self::lane::{decode_job, suits_a_lane};
pub use self::meter::Metered;
use self::meter::{Allowance, Rationed};
use self::prefix_codes::Codes;

/// 192 MB as 8-bit colour. Under a recipe a larger JPEG is decoded at an eighth, so it must not change.
const MAX_PIXELS: u64 = 64_000_000;
/// For JPEG, HEIC and AVIF. It has room for a phone's 200 megapixels.
const MAX_CAMERA_PIXELS: u64 = 256_000_000;
/// Resizing needs memory for each pixel of a side, however thin the image. JPEG stops here too.
const MAX_SIDE: u32 = 65_535;
/// Under a recipe, a JPEG is decoded at a quarter of its size if each side then has this many times the
/// pixels that it is resized to, and [`AMPLE_SIDE`]. Few labels change then (journal 1361). Stored
/// bundles' answers depend on this and the next three, so they must never change.
const AMPLE_TIMES: f32 = 2.5;
const AMPLE_SIDE: u32 = 512;
/// A JPEG of more pixels than this is also decoded smaller, as it might not fit in a frontend's default memory.
const MAX_UNREDUCED: u64 = 16 << 20;
/// [`MAX_UNREDUCED`] for a JPEG that takes more memory, having several scans or other channels than the model.
const MAX_UNREDUCED_COSTLY: u64 = 6 << 20;
/// For a decoder's tables, and whatever else it needs for even the smallest photo.
const SPARE_BYTES: usize = 2 << 20;
/// From this size on, libwebp saves more time than it takes to start a process for it.
const LEAST_FOR_LIBWEBP: u64 = 1 << 18;
/// An app sends fewer pixels than this, and a camera more.
const MOST_FROM_AN_APP: u64 = 1 << 22;
/// More would add little for a JPEG, and libheif gives as many to a grid's tiles.
pub const MOST_THREADS: usize = 4;
/// A photo that needs more memory than this, which a frontend has by default, gets a process.
const MOST_BYTES_HERE: usize = 80 << 20;

/// One row for the bundle's model. A large photo takes tens of milliseconds, so keep this off any
/// thread that has deadlines.
pub fn decode(bundle: &Bundle, file: &[u8]) -> Result<Bytes, PhotoError> {
    Photo::of(bundle, file)?.decode()
}

/// Whether a file that starts so is of a kind that can be decoded.
pub fn may_be_photo(start: &[u8]) -> bool {
    !matches!(Header::read(start), Err(PhotoError::UnknownFormat | PhotoError::Unsupported(_)))
}

/// A file of which only the header has been read.
pub struct Photo<'a> {
    file: &'a [u8],
    spec: &'a InputSpec,
    header: Header,
    threads: usize,
    deadline: Option<Instant>,
    takes_idle_cores: bool,
}

impl<'a> Photo<'a> {
    /// Quick whatever the file holds, so it is safe on a thread that must not be held up.
    pub fn open(file: &'a [u8], spec: &'a InputSpec) -> Result<Self, PhotoError> {
        Self::with_header(file, Header::read(file), spec)
    }

    /// The file as this bundle's model takes it.
    pub fn of(bundle: &'a Bundle, file: &'a [u8]) -> Result<Self, PhotoError> {
        Self::open(file, &bundle.manifest().input)
    }

    /// The same file as another model takes it.
    pub fn view(&self, spec: &'a InputSpec) -> Result<Self, PhotoError> {
        Self::with_header(self.file, Ok(self.header), spec)
    }

    fn with_header(
        file: &'a [u8],
        header: Result<Header, PhotoError>,
        spec: &'a InputSpec,
    ) -> Result<Self, PhotoError> {
        if spec.tensors_only {
            return Err(PhotoError::TensorsOnly);
        }
        let header @ Header { width, height, .. } = header?;
        let photo =
            Self { file, spec, header, threads: 1, deadline: None, takes_idle_cores: false };
        let most = match header.encoding {
            Encoding::Png | Encoding::Gif | Encoding::WebP | Encoding::LosslessWebP => MAX_PIXELS,
            _ => MAX_CAMERA_PIXELS,
        };
        if header.pixels() > most || width.max(height) > MAX_SIDE {
            return Err(PhotoError::TooLarge { width, height });
        }
        Ok(photo)
    }

    /// Whether its decoder is a process of its own, whose memory is not ours.
    pub fn is_decoded_apart(&self) -> bool {
        self.is_heif() || self.needs_libwebp() || self.pixels_memory() > MOST_BYTES_HERE
    }

    fn needs_libwebp(&self) -> bool {
        let still = || Frame::first(self.file).map_or(self.file, |it| it.as_file);
        self.suits_libwebp()
            || self.header.encoding == Encoding::WebP && partitions::lack_last_zeros(still())
    }

    fn suits_libwebp(&self) -> bool {
        (self.header.encoding, self.header.depth) == (Encoding::WebP, 3)
            && self.header.pixels() >= LEAST_FOR_LIBWEBP
            && Frame::first(self.file).is_none()
    }

    /// Whether it has as many pixels as a camera saves.
    pub fn is_original(&self) -> bool {
        self.header.pixels() > MOST_FROM_AN_APP
    }

    /// Whether several threads share its decoding in any case.
    pub fn has_tiles(&self) -> bool {
        self.header.has_tiles
    }

    /// Has its decoder's process ended at this time, after which nobody wants its row.
    pub fn until(self, deadline: Instant) -> Self {
        Self { deadline: Some(deadline), ..self }
    }

    /// Whether its decoder's process is to run only on cores that nothing else wants.
    pub fn on_idle_cores(self, takes_idle_cores: bool) -> Self {
        Self { takes_idle_cores, ..self }
    }

    /// Lets a large JPEG be decoded in bands, on up to so many `cores`. That takes more CPU in all.
    pub fn on_cores(self, cores: usize) -> Self {
        Self { threads: if self.is_original() { cores.clamp(1, MOST_THREADS) } else { 1 }, ..self }
    }

    fn is_heif(&self) -> bool {
        matches!(self.header.encoding, Encoding::Heic | Encoding::Avif)
    }

    /// Whether a version with this `reduce_to` would decode fewer of its pixels.
    pub fn would_be_reduced_to(&self, side: u32) -> bool {
        let spec = InputSpec { reduce_to: Some(side), ..self.spec.clone() };
        Photo { spec: &spec, ..*self }.reduction() > self.reduction()
    }

    /// Whether one decoding serves both of these views of a file.
    pub fn decodes_like(&self, other: &Self) -> bool {
        let way = |it: &Self| {
            (it.reduction(), it.is_sharp(), it.is_heif().then_some(it.spec.heif_colours))
        };
        way(self) == way(other)
    }

    fn is_sharp(&self) -> bool {
        self.spec.recipe.is_some() && !self.is_sampled() && self.reduction() > 1
    }

    /// Whether its filter skips pixels as it shrinks a photo.
    fn is_sampled(&self) -> bool {
        self.spec.recipe.is_some_and(|it| !it.interpolation.antialiases())
    }

    /// One row for the model.
    pub fn decode(self) -> Result<Bytes, PhotoError> {
        Ok(Self::decode_all(&[self])?.remove(0))
    }

    /// A row for each of these views of one file, which [decode alike](Self::decodes_like). Under a
    /// [`Metered`] allocator, it fails as soon as the decoder holds much more than [`Photo::decoding_memory`].
    pub fn decode_all(photos: &[Self]) -> Result<Vec<Bytes>, PhotoError> {
        match photos.iter().any(Self::is_decoded_apart) {
            true => apart::decode(photos),
            false => Self::decode_here(photos),
        }
    }

    fn decode_here(photos: &[Self]) -> Result<Vec<Bytes>, PhotoError> {
        let first @ Self { file, header, .. } = &photos[0];
        let (size, orientation) =
            ([header.width, header.height], orientation::of(file, header.encoding)?);
        let fits = photos.iter().map(|it| Fit::new(size, it.reduction(), orientation, it.spec));
        let mut fits = Vec::from_iter(fits);
        first.decode_into(&mut fits)?;
        Ok(fits.into_iter().map(Fit::row).collect())
    }

    fn decode_into(&self, fits: &mut [Fit]) -> Result<(), PhotoError> {
        let spare = self.decoding_memory() / 8 + 2 * self.file.len() + SPARE_BYTES;
        let allowance = Allowance::of(self.decoding_memory() + spare);
        let image = match self.header.encoding {
            Encoding::Jpeg | Encoding::ProgressiveJpeg | Encoding::ArithmeticJpeg => {
                let (reduction, is_sharp) = (self.reduction(), self.is_sharp());
                let wanted = jpeg::Wanted { reduction, is_sharp, threads: self.threads };
                return jpeg::decode(self.file, self.header, &wanted, allowance, fits);
            }
            Encoding::Png if png::is_from_ios(self.file) => {
                let image =
                    self.decode_as(ImageFormat::Png, &png::as_usual(self.file), allowance)?;
                png::with_usual_colours(self.file, image).ok_or(PhotoError::Unsupported(
                    "this PNG is marked as an iOS app's (CgBI), and has pixels that those do not; \
                     save it again",
                ))
            }
            Encoding::Png => self.decode_as(ImageFormat::Png, self.file, allowance),
            Encoding::Gif => {
                margins::paint(self.file, self.decode_as(ImageFormat::Gif, self.file, allowance)?)
            }
            _ => match Frame::first(self.file) {
                Some(frame) => self.decode_frame(frame, allowance),
                None if self.suits_libwebp() => {
                    let planes = self.decode_webp(|file| libwebp::decode(file, self.header));
                    return planes.map(|it| it.give_to(fits));
                }
                None => self.decode_webp_here(allowance),
            },
        };
        Fit::take_image(fits, 0, image?);
        Ok(())
    }

    /// How many times shorter each side comes out of the decoder.
    fn reduction(&self) -> u32 {
        let Header { encoding, width, height, depth, scratch, .. } = self.header;
        // A half is no quicker than the whole, whose transform the decoder vectorises.
        let leaving = |least| {
            [8, 4].into_iter().find(|times| width.min(height) / times >= least).unwrap_or(1)
        };
        match (encoding, self.spec.reduce_to, self.spec.recipe) {
            (Encoding::Jpeg | Encoding::ProgressiveJpeg, Some(least), _) => leaving(least),
            (Encoding::Jpeg | Encoding::ProgressiveJpeg, None, Some(recipe))
                if !self.is_sampled() =>
            {
                let is_costly = scratch > 0.0 || usize::from(depth) != self.spec.size().channels;
                let most = if is_costly { MAX_UNREDUCED_COSTLY } else { MAX_UNREDUCED };
                let least = recipe.resize_to[0].max(recipe.resize_to[1]) as u32;
                let ample = AMPLE_SIDE.max((least as f32 * AMPLE_TIMES) as u32);
                match self.header.pixels() {
                    pixels if pixels > MAX_PIXELS => leaving(least),
                    pixels if pixels > most => leaving(least).min(4),
                    // Its colours are products of two inks, which the product of their means is not.
                    _ if self.header.is_cmyk => 1,
                    _ => leaving(ample).min(4),
                }
            }
            _ => 1,
        }
    }

    /// Black shows where the frame does not reach.
    fn decode_frame(&self, frame: Frame, allowance: Allowance) -> Result<DynamicImage, PhotoError> {
        let file = file::plain_webp(frame.as_file).ok_or_else(|| damaged(CUT_OFF))?;
        let photo = Photo::open(&file, self.spec)?;
        let still = photo.decode_webp_here(allowance)?.into_rgb8();
        let mut canvas = RgbImage::new(self.header.width, self.header.height);
        imageops::replace(&mut canvas, &still, frame.corner[0].into(), frame.corner[1].into());
        Ok(canvas.into())
    }

    /// With the decoder that is safe in any process.
    fn decode_webp_here(&self, allowance: Allowance) -> Result<DynamicImage, PhotoError> {
        if partitions::lack_last_zeros(self.file) {
            libwebp::decode(self.file, self.header)?;
        }
        self.decode_webp(|file| {
            let exact = partitions::without_last_zeros(file);
            self.decode_as(ImageFormat::WebP, exact.as_deref().unwrap_or(file), allowance)
        })
    }

    fn decode_webp<T>(
        &self,
        decode: impl Fn(&[u8]) -> Result<T, PhotoError>,
    ) -> Result<T, PhotoError> {
        if file::webp_begins_again(self.file)
            || !partitions::are_there(self.file)
            || file::webp_with_fewer(self.file).is_some_and(|shorter| decode(&shorter).is_ok())
        {
            return Err(damaged(CUT_OFF));
        }
        let image = decode(self.file);
        if image.as_ref().is_err_and(|it| !matches!(it, PhotoError::Damaged(_))) {
            return image;
        }
        match prefix_codes::read(self.file, image.is_ok()) {
            Some(Codes::Plain) => image,
            Some(Codes::Rewritten(file)) => {
                drop(image);
                decode(&file)
            }
            None => image.and_then(|_| Err(damaged("some of its codes make no sense"))),
        }
    }

    fn decode_as(
        &self,
        format: ImageFormat,
        file: &[u8],
        allowance: Allowance,
    ) -> Result<DynamicImage, PhotoError> {
        let Header { width, height, depth, .. } = self.header;
        let mut limits = Limits::default();
        // A PNG's colour profile is inflated up to this limit, and then ignored. So allow no more
        // than the pixels and the file can need, or a tiny photo could take as long as a huge one.
        let needed =
            u64::from(depth) * self.header.pixels() + 2 * self.file.len() as u64 + (1 << 20);
        let frames = if format == ImageFormat::Gif { 2 } else { 1 };
        limits.max_alloc = Some(frames * needed);
        (limits.max_image_width, limits.max_image_height) = (Some(width), Some(height));
        let mut file = Rationed::new(file, allowance);
        let mut reader = ImageReader::with_format(&mut file, format);
        reader.limits(limits);
        match reader.decode() {
            _ if file.was_cut_off => Err(PhotoError::Bomb),
            Ok(image) if (image.width(), image.height()) == (width, height) => Ok(image),
            Ok(_) => Err(damaged("its headers disagree about its size")),
            Err(image::ImageError::Limits(_)) => Err(PhotoError::TooLarge { width, height }),
            Err(error) => Err(damaged(error)),
        }
    }
}
