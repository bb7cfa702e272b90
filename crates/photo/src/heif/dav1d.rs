//! Decodes one AV1 image with dav1d, in about half of libaom's time and to the same planes.
#![expect(unsafe_code, reason = "it calls a C library")]

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::mem;
use std::ptr::null_mut;

use super::planes::{Colours, Plane, Planes, Sampling};

/// Debian 12's 1.0 does not check that a stream ends where its last block does, and this one does.
const OLDEST: [u32; 2] = [1, 5];
/// The first bytes of units that state their sizes: a delimiter, a sequence's header, and a frame.
const DELIMITER: u8 = 0x12;
const SEQUENCE: u8 = 0x0A;
const FRAME: u8 = 0x32;

type Object = *mut c_void;

/// `Dav1dSettings`, and the next three are also as in `libdav1d.so.7`. Each has room for its other fields.
#[repr(C)]
struct Settings {
    threads: c_int,
    frame_delay: c_int,
    applies_grain: c_int,
    operating_point: c_int,
    gives_all_layers: c_int,
    most_pixels: c_uint,
    allocator: [Object; 3],
    logger: [Object; 2],
    is_strict: c_int,
    rest: [c_int; 16],
}

#[repr(C)]
struct Data {
    start: *const u8,
    length: usize,
    rest: [usize; 16],
}

#[repr(C)]
struct Picture {
    sequence: *const Sequence,
    frame: Object,
    planes: [*const u8; 3],
    /// Of luma, and of both colours.
    strides: [isize; 2],
    size: [c_int; 2],
    layout: c_int,
    bits: c_int,
    rest: [usize; 48],
}

#[repr(C)]
struct Sequence {
    profile: u8,
    largest_size: [c_int; 2],
    layout: c_int,
    primaries: c_int,
    transfer: c_int,
    matrix: c_int,
    chroma_position: c_int,
    depth: u8,
    has_full_range: u8,
}

pub struct Decoder {
    defaults: unsafe extern "C" fn(*mut Settings),
    open: unsafe extern "C" fn(*mut Object, *const Settings) -> c_int,
    new_data: unsafe extern "C" fn(*mut Data, usize) -> *mut u8,
    send: unsafe extern "C" fn(Object, *mut Data) -> c_int,
    picture: unsafe extern "C" fn(Object, *mut Picture) -> c_int,
    free_picture: unsafe extern "C" fn(*mut Picture),
    free_data: unsafe extern "C" fn(*mut Data),
    close: unsafe extern "C" fn(*mut Object),
}

impl Decoder {
    /// `None` unless a release that shows damage is installed.
    pub fn load() -> Option<Self> {
        // SAFETY: these are the signatures in `dav1d.h`, and the library is never unloaded.
        unsafe {
            let library = Box::leak(Box::new(libloading::Library::new("libdav1d.so.7").ok()?));
            let version = library.get::<unsafe extern "C" fn() -> *const c_char>("dav1d_version");
            let version = CStr::from_ptr(version.ok()?()).to_string_lossy();
            let mut numbers = version.split('.').map_while(|it| it.parse::<u32>().ok());
            ([numbers.next()?, numbers.next()?] >= OLDEST).then_some(Self {
                defaults: *library.get("dav1d_default_settings").ok()?,
                open: *library.get("dav1d_open").ok()?,
                new_data: *library.get("dav1d_data_create").ok()?,
                send: *library.get("dav1d_send_data").ok()?,
                picture: *library.get("dav1d_get_picture").ok()?,
                free_picture: *library.get("dav1d_picture_unref").ok()?,
                free_data: *library.get("dav1d_data_unref").ok()?,
                close: *library.get("dav1d_close").ok()?,
            })
        }
    }

    /// `None` unless the stream keeps strictly to the standard, and is just one frame.
    pub fn planes(&self, stream: &[u8]) -> Option<Planes> {
        // SAFETY: zeros are each structure's empty value. The context is this thread's alone, the new
        // data has the stream's length, and a picture lasts until it is freed.
        unsafe {
            let (mut settings, mut data, mut picture): (Settings, Data, Picture) = mem::zeroed();
            let (mut context, mut planes) = (null_mut(), None);
            (self.defaults)(&mut settings);
            (settings.threads, settings.is_strict) = (1, 1);
            if is_one_frame(stream) != Some(true) || (self.open)(&mut context, &settings) != 0 {
                return None;
            }
            let room = (self.new_data)(&mut data, stream.len());
            if !room.is_null() {
                room.copy_from(stream.as_ptr(), stream.len());
                if (self.send)(context, &mut data) == 0
                    && (self.picture)(context, &mut picture) == 0
                {
                    planes = Some(picture.planes());
                }
            }
            (self.free_picture)(&mut picture);
            (self.free_data)(&mut data);
            (self.close)(&mut context);
            planes
        }
    }
}

/// Whether it has headers, a frame and nothing else. dav1d passes over any unit that it does not know.
fn is_one_frame(mut stream: &[u8]) -> Option<bool> {
    loop {
        let kind = *stream.split_off_first()?;
        // Seven bits of its size in each byte, the lowest first.
        let digits = stream.split_off(..1 + stream.iter().take(8).position(|&it| it < 0x80)?)?;
        let size = digits.iter().rfold(0, |size, &it| size << 7 | usize::from(it & 0x7F));
        stream.split_off(..size)?;
        if ![DELIMITER, SEQUENCE].contains(&kind) {
            return Some(kind == FRAME && stream.is_empty());
        }
    }
}

impl Picture {
    /// # Safety
    /// It must have come from the decoder, and not have been freed.
    unsafe fn planes(&self) -> Planes {
        // The layouts are grey, 4:2:0, 4:2:2 and 4:4:4.
        let halvings = (self.layout > 0).then(|| [self.layout < 3, self.layout < 2].map(u32::from));
        let (sampling, bytes) =
            (Sampling { bits: self.bits as u32, halvings }, 1 + usize::from(self.bits > 8));
        let planes =
            sampling.sizes(self.size.map(|it| it as usize)).enumerate().map(|(at, size)| {
                // SAFETY: the plane has so many rows, `stride` bytes apart.
                Plane::read(size, sampling.bits, |row| unsafe {
                    let start = self.planes[at].offset(row as isize * self.strides[at.min(1)]);
                    std::slice::from_raw_parts(start, size[0] * bytes)
                })
            });
        // SAFETY: a picture keeps its sequence's header.
        let Sequence { primaries, matrix, has_full_range, .. } = unsafe { &*self.sequence };
        let [primaries, matrix] = [primaries, matrix].map(|&it| it as u16);
        let colours = Colours { primaries, matrix, has_full_range: *has_full_range != 0 };
        Planes { sampling, colours, planes: planes.collect() }
    }
}
