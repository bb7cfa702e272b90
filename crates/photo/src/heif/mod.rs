//! HEIC and AVIF photos, which the system's libheif decodes.
//!
//! Its licence keeps it out of our executable. It is also C++ that reads strangers' bytes, so it runs
//! only in a [child process](crate::apart).

mod boxes;
mod hevc;
mod library;
mod transform;

use bytes::Bytes;
use image::DynamicImage;
use image::metadata::Orientation;
use tailcut_bundle::manifest::InputSpec;

use self::boxes::MainImage;
pub use self::boxes::{coded_length, header};
use self::library::Library;
use super::file::Encoding;
use super::{CUT_OFF, Fit, PhotoError, damaged};

const FULL_RANGE: u8 = 0x80;

pub struct Decoder<'a> {
    file: &'a [u8],
    library: Library,
    hevc: Vec<(u64, Vec<&'a [u8]>)>,
    checker: Option<hevc::Checker>,
}

impl<'a> Decoder<'a> {
    /// Loads the libraries that this file needs.
    pub fn load(file: &'a [u8]) -> Result<Self, PhotoError> {
        let missing = |error: libloading::Error| PhotoError::NeedsLibheif(error.to_string());
        let (library, hevc) = (Library::load().map_err(missing)?, boxes::hevc_images(file));
        let checker = (!hevc.is_empty()).then(hevc::Checker::load).transpose().map_err(missing)?;
        Ok(Self { file, library, hevc, checker })
    }

    pub fn rows(self, specs: &[InputSpec]) -> Result<Vec<Bytes>, PhotoError> {
        let Self { file, library, hevc, checker } = self;
        if boxes::is_cut_off(file) {
            return Err(damaged(CUT_OFF));
        }
        if boxes::has_hole(file) {
            return Err(damaged("zeros stand in for a part of it"));
        }
        let readings = checker.map(|it| it.check_all(&hevc)).unwrap_or_default();
        if readings.values().any(|it| it.is_damaged) {
            return Err(damaged("its data does not end where its picture does"));
        }
        let main = MainImage::of(file).unwrap_or_default();
        let boxed = main.range_flags.first().map(|&flags| flags & FULL_RANGE != 0);
        let has_full_range = match readings.get(&main.coded_id) {
            // Sony's cameras say so in the stream, and wrongly the opposite in the box.
            Some(stream) if stream.has_limited_range && stream.describes_colours => false,
            Some(stream) => boxed.unwrap_or(!stream.has_limited_range),
            None if main.is_grey => {
                boxed.or_else(|| boxes::grey_av1_has_full_range(file, main.coded_id)) != Some(false)
            }
            None => boxed != Some(false),
        };
        let is_avif = header(file)?.encoding == Encoding::Avif;
        if is_avif && !library.chooses_tiles_decoder {
            check_tiles(&library, file, &main)?;
        }
        // libheif leaves greys in a limited range as they are, so we stretch those.
        let mended = mended(file, &main, has_full_range || main.is_grey);
        let must_stretch = main.is_grey && !has_full_range;
        let image = library.decode(&mended, is_avif, main.is_premultiplied, must_stretch)?;
        let (mut image, steps) = (DynamicImage::from(image), main.transformations(file));
        if transform::is_beyond_libheif(&steps) {
            let upright = steps.into_iter().try_fold(image, transform::apply);
            image = upright.ok_or_else(|| damaged("its crop leaves no pixels"))?;
        }
        let size = [image.width(), image.height()];
        let fits = specs.iter().map(|spec| Fit::new(size, 1, Orientation::NoTransforms, spec));
        Ok(Fit::apply_all(fits.collect(), image))
    }
}

/// Decodes each as a photo of its own.
fn check_tiles<'a>(
    library: &Library,
    file: &'a [u8],
    main: &MainImage<'a>,
) -> Result<(), PhotoError> {
    let (mut coded, mut shown) =
        (boxes::coded_images(file).unwrap_or_default(), mended(file, main, true));
    let show = |id: &u64| coded.remove(id).map(|flags| shown[place_in(file, flags)] = 0).is_some();
    let tiles = Vec::from_iter(main.tiles(file).into_iter().filter(show));
    if tiles.is_empty() { Ok(()) } else { library.check_each(&shown, &tiles) }
}

fn place_in(file: &[u8], byte: &u8) -> usize {
    std::ptr::from_ref(byte).addr() - file.as_ptr().addr()
}

/// The file as libheif is to read it.
fn mended<'a>(file: &'a [u8], main: &MainImage<'a>, has_full_range: bool) -> Vec<u8> {
    let mut copy = file.to_vec();
    let place = |byte: &u8| place_in(file, byte);
    for flags in &main.range_flags {
        copy[place(flags)] = if has_full_range { FULL_RANGE } else { 0 };
    }
    // Some encoders write these, and libheif would then turn each tile as well.
    let mut unwanted = main.repeated_transformations(file);
    if transform::is_beyond_libheif(&main.transformations(file)) {
        unwanted.extend(main.own_transformations(file));
    }
    for index in unwanted {
        copy[place(&index[0])..][..index.len()].fill(0);
    }
    // Old releases refuse a gain map or EXIF that is for two images, as from iOS 18 on. We need neither.
    for reference in boxes::references(file).filter(|it| it.count > 1 && it.name != b"dimg") {
        copy[place(&reference.name[0])..][..4].copy_from_slice(b"free");
    }
    copy
}
