//! Checks that each HEVC stream ends where its last block does.
//!
//! libde265 paints over a stream that does not, with a warning that libheif throws away. So we have it
//! read each stream once more, for the warning alone.
#![expect(unsafe_code, reason = "it calls a C library")]

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::thread;

const CTB_OUTSIDE_IMAGE_AREA: c_int = 1004;
const EOSS_BIT_NOT_SET: c_int = 1017;
const DISABLE_DEBLOCKING: c_int = 7;
const DISABLE_SAO: c_int = 8;
/// As many as libheif gives to a grid's tiles.
const THREADS: usize = 4;

type Decoder = *mut c_void;

pub struct Checker {
    new: unsafe extern "C" fn() -> Decoder,
    set: unsafe extern "C" fn(Decoder, c_int, c_int),
    push: unsafe extern "C" fn(Decoder, *const u8, c_int, i64, *mut c_void) -> c_int,
    flush: unsafe extern "C" fn(Decoder) -> c_int,
    decode: unsafe extern "C" fn(Decoder, *mut c_int) -> c_int,
    take_picture: unsafe extern "C" fn(Decoder) -> *const c_void,
    warning: unsafe extern "C" fn(Decoder) -> c_int,
    free: unsafe extern "C" fn(Decoder) -> c_int,
}

impl Checker {
    pub fn load() -> Result<Self, libloading::Error> {
        // SAFETY: these are the signatures in `de265.h`, and the library is never unloaded.
        unsafe {
            let library = Box::leak(Box::new(libloading::Library::new("libde265.so.0")?));
            // Or the last decoder to be freed would take its tables with it.
            library.get::<unsafe extern "C" fn() -> c_int>("de265_init")?();
            Ok(Self {
                new: *library.get("de265_new_decoder")?,
                set: *library.get("de265_set_parameter_bool")?,
                push: *library.get("de265_push_NAL")?,
                flush: *library.get("de265_flush_data")?,
                decode: *library.get("de265_decode")?,
                take_picture: *library.get("de265_get_next_picture")?,
                warning: *library.get("de265_get_warning")?,
                free: *library.get("de265_free_decoder")?,
            })
        }
    }

    pub fn finds_damage(&self, images: &[Vec<&[u8]>]) -> bool {
        thread::scope(|scope| {
            let shares = images.chunks(images.len().div_ceil(THREADS).max(1));
            let checks = Vec::from_iter(
                shares.map(|share| scope.spawn(|| share.iter().any(|it| self.overruns(it)))),
            );
            checks.into_iter().any(|check| check.join().unwrap_or(true))
        })
    }

    fn overruns(&self, units: &[&[u8]]) -> bool {
        // SAFETY: the decoder is this thread's alone, and copies each unit.
        unsafe {
            let (decoder, mut has_more, mut overruns) = ((self.new)(), 1, false);
            assert!(!decoder.is_null(), "there is no memory for a decoder");
            for filter in [DISABLE_DEBLOCKING, DISABLE_SAO] {
                (self.set)(decoder, filter, 1);
            }
            for unit in units {
                (self.push)(decoder, unit.as_ptr(), unit.len() as c_int, 0, null_mut());
            }
            (self.flush)(decoder);
            // Any error is libheif's to find.
            while has_more != 0 && (self.decode)(decoder, &mut has_more) == 0 {
                (self.take_picture)(decoder);
                while let warning @ 1.. = (self.warning)(decoder) {
                    overruns |= matches!(warning, CTB_OUTSIDE_IMAGE_AREA | EOSS_BIT_NOT_SET);
                }
            }
            (self.free)(decoder);
            overruns
        }
    }
}
