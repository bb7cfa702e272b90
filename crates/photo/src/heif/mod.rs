//! HEIC and AVIF photos, which the system's libheif and its codecs decode.
//!
//! Their licences keep them out of our executable. They are also C and C++ that read strangers' bytes,
//! so they run only in a [child process](crate::apart).

mod av1;
mod boxes;
mod dav1d;
mod editor;
mod full_colour;
mod hevc;
mod layer;
mod lengthening;
mod library;
mod memory;
mod planes;
mod threads;
mod transform;

use std::sync::OnceLock;

use bytes::Bytes;
use image::metadata::Orientation;
use image::{DynamicImage, RgbImage};
use tailcut_bundle::manifest::{HeifColours, InputSpec};

use self::boxes::{MainImage, Property};
pub use self::boxes::{coded_length, header};
use self::layer::{Layer, Tile};
use self::library::Library;
pub use self::library::divided_by_alpha;
use self::planes::{Colours, Manner, Planes};
use self::transform::View;
use super::file::{Encoding, bytes_at};
use super::{CUT_OFF, Fit, PhotoError, damaged};

const FULL_RANGE: u8 = 0x80;
/// So many of the upright photo's rows are converted and resized at a time, and stay in the cache.
const STRIP: usize = 128;

pub struct Decoder<'a> {
    file: &'a [u8],
    main: MainImage<'a>,
    is_avif: bool,
    library: Library,
    hevc_images: Vec<Tile<'a>>,
    hevc: Option<hevc::Decoder>,
    av1: Option<av1::Decoder>,
    colours: HeifColours,
}

impl<'a> Decoder<'a> {
    /// Loads the libraries that this file needs. The process has no limits yet, so it reads little.
    pub fn load(file: &'a [u8], colours: HeifColours) -> Result<Self, PhotoError> {
        let main = MainImage::of(file).unwrap_or_default();
        let is_avif = header(file)?.encoding == Encoding::Avif;
        // libheif converts those wrongly, and no stored bundle has ever answered one.
        let colours = if main.is_ycgco { HeifColours::Planes } else { colours };
        let needs_planes = colours == HeifColours::Planes;
        let missing = |error: libloading::Error| PhotoError::NeedsLibheif(error.to_string());
        let (library, mut hevc_images) = (Library::load().map_err(missing)?, Tile::all(file));
        hevc_images.retain(|it| it.configuration.0 == b"hvcC");
        let needs_hevc = !hevc_images.is_empty() || !is_avif;
        let hevc = needs_hevc.then(hevc::Decoder::load).transpose().map_err(missing)?;
        let av1 = (needs_planes && is_avif).then(av1::Decoder::load);
        let av1 = av1.transpose().map_err(missing)?;
        Ok(Self { file, main, is_avif, library, hevc_images, hevc, av1, colours })
    }

    pub fn rows(self, specs: &[InputSpec]) -> Result<Vec<Bytes>, PhotoError> {
        if boxes::is_cut_off(self.file) {
            return Err(damaged(CUT_OFF));
        }
        if boxes::has_hole(self.file) {
            return Err(damaged("zeros stand in for a part of it"));
        }
        let is_new = self.colours == HeifColours::Planes;
        match &self.layers() {
            Some((colour, alpha))
                if is_new
                    || alpha.iter().chain([colour]).any(|it| self.libheif_misreads(&it.tiles)) =>
            {
                self.convert(colour, alpha.as_ref(), specs)
            }
            None if self.libheif_misreads(&self.hevc_images) => Err(PhotoError::Misread),
            None if self.main.is_ycgco => Err(PhotoError::Unsupported(planes::ODD_COLOURS)),
            // Pillow reads none of them, and libheif's colours differ between its releases.
            None if is_new && self.is_avif => Err(PhotoError::Unsupported(
                "programs disagree on an AVIF that is neither one image nor a plain grid of them; \
                 save it again",
            )),
            _ => self.ask_libheif(specs),
        }
    }

    /// A stored bundle keeps libheif's pixels, but not those that come of a fault in its codec.
    fn libheif_misreads(&self, tiles: &[Tile]) -> bool {
        let Some(hevc) = &self.hevc else { return false };
        let is_misread = |Tile { configuration: (name, settings), data, .. }: &Tile| {
            let data = data.concat();
            let units = boxes::units(settings, &data).filter(|_| name == b"hvcC");
            units.is_some_and(|it| hevc.needs_named_lists(&it))
        };
        memory::filled(|| tiles.iter().any(is_misread))
    }

    /// `stream` is what the main image's own says, if that is HEVC.
    fn has_full_range(&self, stream: Option<Colours>) -> bool {
        let Self { file, ref main, .. } = *self;
        let boxed = main.range_flags.first().map(|&flags| flags & FULL_RANGE != 0);
        match stream.filter(|_| self.hevc_images.iter().any(|it| it.id == main.coded_id)) {
            // Sony's cameras say so in the stream, and wrongly the opposite in the box. A stream that
            // names no matrix may have only the standard's default.
            Some(it) if !it.has_full_range && it.matrix != hevc::UNSPECIFIED => false,
            Some(stream) => boxed.unwrap_or(stream.has_full_range),
            None if main.is_grey => {
                boxed.or_else(|| boxes::grey_av1_has_full_range(file, main.coded_id)) != Some(false)
            }
            None => boxed != Some(false),
        }
    }

    /// The photo's colours, and any alpha that they were multiplied by, unless its layout is rare.
    fn layers(&self) -> Option<(Layer<'a>, Option<Layer<'a>>)> {
        let Self { file, ref main, .. } = *self;
        match main.alpha(file).filter(|_| main.is_premultiplied) {
            Some(alpha) => Some((Layer::of(file, main.id)?, Some(Layer::of(file, alpha)?))),
            None => Some((Layer::of(file, main.id)?, None)),
        }
    }

    /// The rows, from its codec's planes.
    fn convert(
        &self,
        colour: &Layer,
        alpha: Option<&Layer>,
        specs: &[InputSpec],
    ) -> Result<Vec<Bytes>, PhotoError> {
        let Self { file, ref main, is_avif, .. } = *self;
        self.library.open(&mended(file, main, true))?;
        let steps = main.transformations(file);
        let wanted = |size| {
            let view = upright(size, &steps)?;
            Ok(view.cropped(Fit::part_of_all(&fits(view.size(), specs))).coded_part())
        };
        let decode = |layer: &Layer| {
            layer.planes(wanted, |tile| {
                let planes = self.planes(tile)?.checked()?;
                check_size(file, tile.id, planes.size()).map(|()| planes)
            })
        };
        let to_rgb = |planes: Planes, boxed: Option<Colours>, has_full_range| {
            let colours = boxed.unwrap_or(planes.colours);
            match is_avif {
                true => planes.into_rgb(colours, Manner::Libavif),
                false => planes.into_rgb(Colours { has_full_range, ..colours }, Manner::Libheif),
            }
        };
        let decode_both = || (decode(colour), alpha.map(decode).transpose());
        let (colour, alpha) = match self.hevc {
            Some(_) => memory::filled(decode_both),
            None => decode_both(),
        };
        let (colour, alpha) = (colour?, alpha?);
        if alpha.as_ref().is_some_and(|it| it.size() != colour.size()) {
            return Err(damaged("its alpha is not of its size"));
        }
        let view = upright(colour.size(), &steps)?;
        let has_full_range = self.has_full_range(Some(colour.colours));
        let mut colour = to_rgb(colour, main.colours, has_full_range)?;
        let mut alpha = alpha.map(|it| to_rgb(it, None, true)).transpose()?;
        Ok(fitted(&view, specs, |start, pixels| {
            colour.fill(start, pixels);
            if let Some(alpha) = &mut alpha {
                let mut alphas = pixels.to_vec();
                alpha.fill(start, &mut alphas);
                for (pixel, [alpha, ..]) in pixels.iter_mut().zip(alphas) {
                    *pixel = divided_by_alpha(&[pixel[0], pixel[1], pixel[2], alpha]);
                }
            }
        }))
    }

    fn planes(&self, Tile { configuration, data, .. }: &Tile) -> Result<Planes, PhotoError> {
        let (data, is_malformed) =
            (data.concat(), || damaged("its codec's settings make no sense"));
        match (configuration, &self.av1, &self.hevc) {
            // After four bytes, it may hold the start of the stream.
            ((b"av1C", settings), Some(av1), _) => {
                av1.planes(&[settings.get(4..).ok_or_else(is_malformed)?, &data].concat())
            }
            ((b"hvcC", settings), _, Some(hevc)) => {
                hevc.planes(&boxes::units(settings, &data).ok_or_else(is_malformed)?)
            }
            _ => Err(is_malformed()),
        }
    }

    /// Checks every HEVC image, and gives the colours that the main one's stream describes.
    fn check_streams(&self) -> Result<Option<Colours>, PhotoError> {
        let Some(hevc) = &self.hevc else { return Ok(None) };
        let (main, colours) = (self.main.coded_id, OnceLock::new());
        let check = |Tile { id, configuration, data }: &Tile| {
            let data = data.concat();
            let Some(units) = boxes::units(configuration.1, &data) else { return Ok(()) };
            let Some(planes) = hevc.check(&units)? else { return Ok(()) };
            if *id == main {
                _ = colours.set(planes.colours);
            }
            // A thumbnail's size does not matter.
            match boxes::is_a_part(self.file, *id) {
                true => check_size(self.file, *id, planes.size()),
                false => Ok(()),
            }
        };
        memory::filled(|| threads::share(self.hevc_images.iter(), check))?;
        Ok(colours.into_inner())
    }

    /// The rows, in the colours that this release of libheif gives the photo.
    fn ask_libheif(&self, specs: &[InputSpec]) -> Result<Vec<Bytes>, PhotoError> {
        let Self { file, ref main, ref library, is_avif, .. } = *self;
        let has_full_range = self.has_full_range(self.check_streams()?);
        if is_avif && !library.chooses_tiles_decoder {
            check_tiles(library, file, main)?;
        }
        // libheif leaves greys in a limited range as they are, so we stretch those.
        let mended = mended(file, main, has_full_range || main.is_grey);
        let must_stretch = main.is_grey && !has_full_range;
        let image = library.decode(&mended, is_avif, main.is_premultiplied, must_stretch)?;
        let steps = main.transformations(file);
        let left = if transform::is_beyond_libheif(&steps) { &steps[..] } else { &[] };
        let size = [image.width(), image.height()].map(|it| it as usize);
        check_size(file, main.id, size)?;
        Ok(fitted(&upright(size, left)?, specs, |[column, row], pixels| {
            pixels.copy_from_slice(&image.as_chunks().0[row * size[0] + column..][..pixels.len()]);
        }))
    }
}

/// Fails unless an image came out of its decoder in the size that the file states. Some programs
/// would show a larger one's padding, and others would cut it off or shrink the whole.
fn check_size(file: &[u8], id: u64, size: [usize; 2]) -> Result<(), PhotoError> {
    let mut properties = boxes::properties_of(file, id).unwrap_or_default();
    let Some(&(_, stated)) = properties.iter().find(|it| it.0 == b"ispe") else { return Ok(()) };
    let [across, down] = [4, 8].map(|at| bytes_at(stated, at).map_or(0, u32::from_be_bytes));
    // Some encoders state the size after its crop or its turn.
    properties.retain(boxes::is_transformation);
    let shown = View::new(size, &properties).map(|it| it.size());
    let mut sizes = shown.into_iter().chain([size.map(|it| it as u32)]);
    let is_turned = properties.iter().any(|it| it.0 == b"irot");
    match sizes.any(|it| it == [across, down] || is_turned && it == [down, across]) {
        true => Ok(()),
        false => Err(PhotoError::Unsupported(
            "this photo is coded in another size than it states, so programs disagree on its \
             pixels; save it again",
        )),
    }
}

fn upright(size: [usize; 2], steps: &[Property]) -> Result<View, PhotoError> {
    View::new(size, steps).ok_or_else(|| damaged("its crop leaves no pixels"))
}

fn fits(size: [u32; 2], specs: &[InputSpec]) -> Vec<Fit<'_>> {
    specs.iter().map(|spec| Fit::new(size, 1, Orientation::NoTransforms, spec)).collect()
}

/// A row for each input. `fill` gives the coded photo's pixels from a column and row on.
fn fitted(
    view: &View,
    specs: &[InputSpec],
    mut fill: impl FnMut([usize; 2], &mut [[u8; 3]]),
) -> Vec<Bytes> {
    let mut fits = fits(view.size(), specs);
    let [columns, rows] = Fit::part_of_all(&fits);
    for top in rows.clone().step_by(STRIP) {
        let rows = top..rows.end.min(top + STRIP);
        let mut strip = RgbImage::new(view.size()[0], rows.len() as u32);
        view.cropped([columns.clone(), rows]).draw(&mut strip, columns.start, &mut fill);
        Fit::take_image(&mut fits, top, DynamicImage::from(strip));
    }
    fits.into_iter().map(Fit::row).collect()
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
    let tiles = Vec::from_iter(boxes::tiles_of(file, main.id).into_iter().filter(show));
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
