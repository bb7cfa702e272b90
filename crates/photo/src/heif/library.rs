//! The few calls of libheif that we need. The process ends within seconds, so little is freed.
#![expect(unsafe_code, reason = "it calls a C library")]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::ptr::{null, null_mut};

use image::RgbImage;

use crate::{PhotoError, damaged};

const UNSUPPORTED_FEATURE: c_int = 4;
const UNSUPPORTED_CODEC: c_int = 3000;
const PLUGIN_LOADING: c_int = 11;
const MEMORY_ALLOCATION: c_int = 6;
const SECURITY_LIMIT: c_int = 1000;
/// Primaries, a transfer or a matrix that it does not know.
const UNKNOWN_COLOURS: RangeInclusive<c_int> = 133..=135;
const RGB: c_int = 1;
/// Both the form of three bytes to a pixel, and its only channel.
const INTERLEAVED: c_int = 10;
const INTERLEAVED_WITH_ALPHA: c_int = 11;
/// In place of a colour space, or of a form.
const AS_CODED: c_int = 99;
const AV1: c_int = 4;
/// It checks that a stream ends where its last block does, and dav1d does not.
const STRICT_DECODER: &CStr = c"aom";

type Object = *mut c_void;

#[repr(C)]
struct Status {
    code: c_int,
    subcode: c_int,
    message: *const c_char,
}

/// The start of `heif_decoding_options`, as far as its version 4.
#[repr(C)]
struct Options {
    version: u8,
    ignores_transformations: u8,
    progress: [Object; 4],
    converts_to_8_bits: u8,
    is_strict: u8,
    decoder: *const c_char,
}

impl Status {
    fn check(self) -> Result<(), PhotoError> {
        if self.code == 0 {
            return Ok(());
        }
        // SAFETY: the library promises a string for every status.
        let message = unsafe { CStr::from_ptr(self.message) }.to_string_lossy().into_owned();
        Err(match (self.code, self.subcode) {
            (PLUGIN_LOADING, _) | (_, UNSUPPORTED_CODEC) => PhotoError::NeedsLibheif(message),
            (UNSUPPORTED_FEATURE, _) | (MEMORY_ALLOCATION, SECURITY_LIMIT) => {
                PhotoError::BeyondLibheif(message)
            }
            (MEMORY_ALLOCATION, _) => PhotoError::NoProcess(ErrorKind::OutOfMemory.into()),
            _ => damaged(message),
        })
    }
}

pub struct Library {
    has_strict_decoder: bool,
    /// Whether our choice of decoder reaches a grid's tiles. It does in release 1.19, and not in 1.15.
    pub chooses_tiles_decoder: bool,
    handle: unsafe extern "C" fn(Object, u32, *mut Object) -> Status,
    release: unsafe extern "C" fn(Object),
    new_context: unsafe extern "C" fn() -> Object,
    read: unsafe extern "C" fn(Object, *const u8, usize, *const c_void) -> Status,
    primary: unsafe extern "C" fn(Object, *mut Object) -> Status,
    new_options: unsafe extern "C" fn() -> *mut Options,
    decode: unsafe extern "C" fn(Object, *mut Object, c_int, c_int, *const Options) -> Status,
    sides: [unsafe extern "C" fn(Object, c_int) -> c_int; 2],
    plane: unsafe extern "C" fn(Object, c_int, *mut c_int) -> *const u8,
}

impl Library {
    pub fn load() -> Result<Self, libloading::Error> {
        // SAFETY: these are the signatures in `heif.h`, and the library is never unloaded.
        unsafe {
            let library = Box::leak(Box::new(libloading::Library::new("libheif.so.1")?));
            // From release 1.14 on, this loads the codecs that are plugins.
            if let Ok(init) =
                library.get::<unsafe extern "C" fn(*const c_void) -> Status>("heif_init")
            {
                init(null());
            }
            let version =
                library.get::<unsafe extern "C" fn() -> u32>("heif_get_version_number")?();
            Ok(Self {
                chooses_tiles_decoder: version.to_be_bytes() >= [1, 19, 0, 0],
                handle: *library.get("heif_context_get_image_handle")?,
                release: *library.get("heif_image_release")?,
                has_strict_decoder: has_strict_decoder(library).unwrap_or(false),
                new_context: *library.get("heif_context_alloc")?,
                read: *library.get("heif_context_read_from_memory_without_copy")?,
                primary: *library.get("heif_context_get_primary_image_handle")?,
                new_options: *library.get("heif_decoding_options_alloc")?,
                decode: *library.get("heif_decode_image")?,
                sides: [
                    *library.get("heif_image_get_width")?,
                    *library.get("heif_image_get_height")?,
                ],
                plane: *library.get("heif_image_get_plane_readonly")?,
            })
        }
    }

    fn options(&self, is_avif: bool) -> Result<*mut Options, PhotoError> {
        if is_avif && !self.has_strict_decoder {
            let why = "only libheif 1.15 or later with libaom shows whether an AVIF is damaged";
            return Err(PhotoError::NeedsLibheif(why.into()));
        }
        // SAFETY: it writes only fields that the options' version has.
        unsafe {
            let options = (self.new_options)();
            if (*options).version >= 3 {
                // Or a tile that cannot be decoded is left out.
                (*options).is_strict = 1;
            }
            if is_avif && (*options).version >= 4 {
                (*options).decoder = STRICT_DECODER.as_ptr();
            }
            Ok(options)
        }
    }

    /// Fails unless these images of an AVIF, none of which is hidden, can be decoded.
    pub fn check_each(&self, file: &[u8], ids: &[u64]) -> Result<(), PhotoError> {
        let (options, mut handle, mut image) = (self.options(true)?, null_mut(), null_mut());
        // SAFETY: each object comes from a call that succeeded, and `file` outlives their use.
        unsafe {
            let context = (self.new_context)();
            (self.read)(context, file.as_ptr(), file.len(), null()).check()?;
            for &id in ids {
                (self.handle)(context, id as u32, &mut handle).check()?;
                (self.decode)(handle, &mut image, AS_CODED, AS_CODED, options).check()?;
                (self.release)(image);
            }
        }
        Ok(())
    }

    /// The handle of the file's main image, unless its boxes make no sense. `file` must outlive its use.
    pub fn open(&self, file: &[u8]) -> Result<Object, PhotoError> {
        let mut handle = null_mut();
        // SAFETY: each object comes from a call that succeeded.
        unsafe {
            let context = (self.new_context)();
            (self.read)(context, file.as_ptr(), file.len(), null()).check()?;
            (self.primary)(context, &mut handle).check()?;
        }
        Ok(handle)
    }

    /// The file's main image, upright and in 8 bits.
    pub fn decode(
        &self,
        file: &[u8],
        is_avif: bool,
        is_premultiplied: bool,
        must_stretch: bool,
    ) -> Result<RgbImage, PhotoError> {
        let options = self.options(is_avif)?;
        let (form, depth) =
            if is_premultiplied { (INTERLEAVED_WITH_ALPHA, 4) } else { (INTERLEAVED, 3) };
        let (handle, mut image, mut stride) = (self.open(file)?, null_mut(), 0);
        // SAFETY: each object comes from a call that succeeded, and `file` outlives their use. The
        // plane has `height` rows, `stride` bytes apart, each with `depth` bytes for a pixel.
        unsafe {
            let mut status = (self.decode)(handle, &mut image, RGB, form, options);
            if UNKNOWN_COLOURS.contains(&status.subcode) {
                (*options).is_strict = 0;
                status = (self.decode)(handle, &mut image, RGB, form, options);
            }
            status.check()?;
            let [width, height] = self.sides.map(|side| side(image, INTERLEAVED).max(0) as usize);
            let plane = (self.plane)(image, INTERLEAVED, &mut stride);
            if plane.is_null() || width * height == 0 {
                return Err(damaged("it has no pixels"));
            }
            let mut pixels = Vec::with_capacity(3 * width * height);
            for row in 0..height {
                let row =
                    std::slice::from_raw_parts(plane.add(row * stride as usize), depth * width);
                let stretched = must_stretch.then(|| in_full_range(row, depth));
                let row = stretched.as_deref().unwrap_or(row);
                match is_premultiplied {
                    true => pixels.extend(row.as_chunks().0.iter().flat_map(divided_by_alpha)),
                    false => pixels.extend(row),
                }
            }
            (self.release)(image);
            Ok(RgbImage::from_raw(width as u32, height as u32, pixels).expect("they fill it"))
        }
    }
}

/// A pixel has `depth` values, of which a fourth is its alpha.
fn in_full_range(row: &[u8], depth: usize) -> Vec<u8> {
    let stretched = |grey: u8| ((u16::from(grey.clamp(16, 235) - 16) * 255 + 109) / 219) as u8;
    row.iter()
        .enumerate()
        .map(|(at, &it)| if at % depth < 3 { stretched(it) } else { it })
        .collect()
}

pub fn divided_by_alpha(&[red, green, blue, alpha]: &[u8; 4]) -> [u8; 3] {
    let alpha = u16::from(alpha);
    let divided = |value| (255 * u16::from(value) + alpha / 2).checked_div(alpha).unwrap_or(0);
    [red, green, blue].map(|value| divided(value).min(255) as u8)
}

/// Fails for a release that lets no decoder be chosen.
fn has_strict_decoder(library: &libloading::Library) -> Result<bool, libloading::Error> {
    let mut decoders = [null_mut(); 16];
    // SAFETY: these are the signatures in `heif.h`. The first fills no more places than it is given.
    unsafe {
        let list: unsafe extern "C" fn(c_int, *mut Object, c_int) -> c_int =
            *library.get("heif_get_decoder_descriptors")?;
        let name: unsafe extern "C" fn(Object) -> *const c_char =
            *library.get("heif_decoder_descriptor_get_id_name")?;
        let count = list(AV1, decoders.as_mut_ptr(), decoders.len() as c_int);
        let mut names = decoders.into_iter().take(count as usize).map(|it| name(it));
        Ok(names.any(|it| !it.is_null() && CStr::from_ptr(it) == STRICT_DECODER))
    }
}
