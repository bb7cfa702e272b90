//! Decodes one AV1 image with libaom, which checks that a stream ends where its last block does.
//!
//! A recent dav1d checks that too, and goes first if it is installed. libaom judges whatever it declines,
//! so no photo is refused for its being there.
#![expect(unsafe_code, reason = "it calls a C library")]

use std::ffi::{CStr, c_char, c_int, c_long, c_uint, c_void};
use std::io::ErrorKind;
use std::ptr::{null, null_mut};

use super::dav1d;
use super::planes::{Colours, Plane, Planes, Sampling};
use crate::{PhotoError, damaged};

/// `AOM_DECODER_ABI_VERSION`, with which the library checks that its structures are ours.
const ABI_VERSION: c_int = 22;
const MEMORY_ERROR: c_int = 2;
const ABI_MISMATCH: c_int = 3;
/// In an image's format.
const HAS_TWO_BYTES: c_int = 0x800;

type Object = *const c_void;
/// Room for an `aom_codec_ctx_t`.
type Context = [u64; 8];

/// The start of `aom_image_t`.
#[repr(C)]
struct Image {
    format: c_int,
    primaries: c_int,
    transfer: c_int,
    matrix: c_int,
    is_grey: c_int,
    chroma_position: c_int,
    has_full_range: c_int,
    stored_size: [c_uint; 2],
    bits: c_uint,
    size: [c_uint; 2],
    rendered_size: [c_uint; 2],
    halvings: [c_uint; 2],
    planes: [*const u8; 3],
    strides: [c_int; 3],
}

pub struct Decoder {
    quicker: Option<dav1d::Decoder>,
    interface: unsafe extern "C" fn() -> Object,
    start: unsafe extern "C" fn(*mut Context, Object, Object, c_long, c_int) -> c_int,
    decode: unsafe extern "C" fn(*mut Context, *const u8, usize, *mut c_void) -> c_int,
    frame: unsafe extern "C" fn(*mut Context, *mut Object) -> *const Image,
    describe: unsafe extern "C" fn(c_int) -> *const c_char,
    end: unsafe extern "C" fn(*mut Context) -> c_int,
}

impl Decoder {
    pub fn load() -> Result<Self, libloading::Error> {
        // SAFETY: these are the signatures in `aom_decoder.h`, and the library is never unloaded.
        unsafe {
            let library = Box::leak(Box::new(libloading::Library::new("libaom.so.3")?));
            Ok(Self {
                quicker: dav1d::Decoder::load(),
                interface: *library.get("aom_codec_av1_dx")?,
                start: *library.get("aom_codec_dec_init_ver")?,
                decode: *library.get("aom_codec_decode")?,
                frame: *library.get("aom_codec_get_frame")?,
                describe: *library.get("aom_codec_err_to_string")?,
                end: *library.get("aom_codec_destroy")?,
            })
        }
    }

    pub fn planes(&self, stream: &[u8]) -> Result<Planes, PhotoError> {
        if let Some(planes) = self.quicker.as_ref().and_then(|it| it.planes(stream)) {
            return Ok(planes);
        }
        let context = &mut Context::default();
        // SAFETY: the context is this thread's alone, and its image lasts until it ends.
        unsafe {
            self.check((self.start)(context, (self.interface)(), null(), 0, ABI_VERSION))?;
            let status = (self.decode)(context, stream.as_ptr(), stream.len(), null_mut());
            let planes = self.check(status).and_then(|()| {
                let image = (self.frame)(context, &mut null()).as_ref();
                image.map(|it| it.planes()).ok_or_else(|| damaged("it has no pixels"))
            });
            (self.end)(context);
            planes
        }
    }

    fn check(&self, status: c_int) -> Result<(), PhotoError> {
        // SAFETY: the library has a string for every status.
        let why = || unsafe { CStr::from_ptr((self.describe)(status)) }.to_string_lossy();
        match status {
            0 => Ok(()),
            MEMORY_ERROR => Err(PhotoError::NoProcess(ErrorKind::OutOfMemory.into())),
            ABI_MISMATCH => Err(PhotoError::NeedsLibheif(format!("libaom: {}", why()))),
            _ => Err(damaged(why())),
        }
    }
}

impl Image {
    /// # Safety
    /// Its decoder must not have been used since.
    unsafe fn planes(&self) -> Planes {
        let halvings = (self.is_grey == 0).then_some(self.halvings);
        let sampling = Sampling { bits: self.bits, halvings };
        let bytes = if self.format & HAS_TWO_BYTES == 0 { 1 } else { 2 };
        let planes =
            sampling.sizes(self.size.map(|it| it as usize)).enumerate().map(|(at, size)| {
                // SAFETY: the plane has so many rows, `stride` bytes apart.
                Plane::read(size, self.bits, |row| unsafe {
                    let start = self.planes[at].add(row * self.strides[at] as usize);
                    std::slice::from_raw_parts(start, size[0] * bytes)
                })
            });
        let [primaries, matrix] = [self.primaries, self.matrix].map(|it| it as u16);
        let colours = Colours { primaries, matrix, has_full_range: self.has_full_range != 0 };
        Planes { sampling, colours, planes: planes.collect() }
    }
}
