//! Decodes HEVC images with libde265, and checks that each stream ends where its last block does.
//!
//! libde265 paints over a stream that does not, with a warning if the picture is too short for it. It
//! does not say how much it has read. A [lengthened] stream shows that in one reading. Any that does not
//! is read again with another end, which must show, and with more bytes, which must not (journal 3540).
#![expect(unsafe_code, reason = "it calls a C library")]

use std::ffi::{c_int, c_void};
use std::ops::RangeInclusive;
use std::ptr::null_mut;

use super::full_colour::{is_misread, with_named_lists};
use super::lengthening::lengthened;
use super::memory;
use super::planes::{Colours, Plane, Planes, Sampling};
use crate::{PhotoError, damaged};

const CTB_OUTSIDE_IMAGE_AREA: c_int = 1004;
const EOSS_BIT_NOT_SET: c_int = 1017;
/// The switches that leave out deblocking and sample offsets.
const UNFILTERED: &[c_int] = &[7, 8];
/// More bytes than an encoder writes to close a stream.
const END_BYTES: usize = 32;
/// Releases 1.0.17 to 1.1.2 get colours wrong if they are predicted from luma.
const MISPREDICTING: RangeInclusive<u32> = 0x0100_1700..=0x0101_0200;
pub const UNSPECIFIED: u16 = 2;

type Context = *mut c_void;
type Picture = *const c_void;

pub struct Decoder {
    version: u32,
    new: unsafe extern "C" fn() -> Context,
    set: unsafe extern "C" fn(Context, c_int, c_int),
    push: unsafe extern "C" fn(Context, *const u8, c_int, i64, *mut c_void) -> c_int,
    flush: unsafe extern "C" fn(Context) -> c_int,
    decode: unsafe extern "C" fn(Context, *mut c_int) -> c_int,
    release: unsafe extern "C" fn(Context),
    peek: unsafe extern "C" fn(Context) -> Picture,
    plane: unsafe extern "C" fn(Picture, c_int, *mut c_int) -> *const u8,
    chroma: unsafe extern "C" fn(Picture) -> c_int,
    /// A plane's width, height and bits in a sample.
    sizes: [unsafe extern "C" fn(Picture, c_int) -> c_int; 3],
    /// The flag for the full range, the primaries and the matrix. Old releases have none.
    colours: [Option<unsafe extern "C" fn(Picture) -> c_int>; 3],
    warning: unsafe extern "C" fn(Context) -> c_int,
    free: unsafe extern "C" fn(Context) -> c_int,
}

impl Decoder {
    pub fn load() -> Result<Self, libloading::Error> {
        // SAFETY: these are the signatures in `de265.h`, and the library is never unloaded.
        unsafe {
            let library = Box::leak(Box::new(libloading::Library::new("libde265.so.0")?));
            // Or the last decoder to be freed would take its tables with it.
            library.get::<unsafe extern "C" fn() -> c_int>("de265_init")?();
            let version =
                library.get::<unsafe extern "C" fn() -> u32>("de265_get_version_number")?();
            Ok(Self {
                version,
                new: *library.get("de265_new_decoder")?,
                set: *library.get("de265_set_parameter_bool")?,
                push: *library.get("de265_push_NAL")?,
                flush: *library.get("de265_flush_data")?,
                decode: *library.get("de265_decode")?,
                release: *library.get("de265_release_next_picture")?,
                peek: *library.get("de265_peek_next_picture")?,
                plane: *library.get("de265_get_image_plane")?,
                chroma: *library.get("de265_get_chroma_format")?,
                sizes: [
                    *library.get("de265_get_image_width")?,
                    *library.get("de265_get_image_height")?,
                    *library.get("de265_get_bits_per_pixel")?,
                ],
                colours: ["full_range_flag", "colour_primaries", "matrix_coefficients"]
                    .map(|name| library.get(format!("de265_get_image_{name}")).ok().map(|it| *it)),
                warning: *library.get("de265_get_warning")?,
                free: *library.get("de265_free_decoder")?,
            })
        }
    }

    /// Its picture, unless it is damaged. Call this only within [`memory::filled`].
    pub fn planes(&self, units: &[&[u8]]) -> Result<Planes, PhotoError> {
        let named = named(units);
        let units = named.as_ref().map_or_else(|| units.to_vec(), |it| slices(it));
        self.checked(&units, &[])?.ok_or_else(|| damaged("its data does not make a picture"))
    }

    /// Whether the stream as it stands, which is how libheif passes it on, gets wrong colours. Call this
    /// only within [`memory::filled`].
    pub fn needs_named_lists(&self, units: &[&[u8]]) -> bool {
        named(units).is_some_and(|it| {
            !memory::CAN_BE_FILLED
                || self.run(&slices(&it), UNFILTERED) != self.run(units, UNFILTERED)
        })
    }

    /// Fails as [`Self::planes`] does for damage, with less work. Its samples are not filtered.
    pub fn check(&self, units: &[&[u8]]) -> Result<Option<Planes>, PhotoError> {
        self.checked(units, UNFILTERED)
    }

    fn checked(&self, units: &[&[u8]], switches: &[c_int]) -> Result<Option<Planes>, PhotoError> {
        if is_misread(units, MISPREDICTING.contains(&self.version)) {
            return Err(PhotoError::Misread);
        }
        // Only the added tile may run past the picture, and any other warning is a doubt.
        if let Some(longer) = lengthened(units)
            && let (warnings, planes @ Some(_)) = self.run(&slices(&longer), switches)
            && warnings == [CTB_OUTSIDE_IMAGE_AREA]
        {
            return Ok(planes);
        }
        match self.run(units, switches) {
            (warnings, planes)
                if is_damage(&warnings)
                    || self.leaves_end_unread(units)
                    || self.reads_past_end(units, switches, &planes) =>
            {
                Err(damaged("its data does not end where its picture does"))
            }
            // No warning tells of blocks that no slice had.
            (_, Some(planes))
                if planes.may_have_block_of(memory::FILLING)
                    && memory::filled_otherwise(|| self.decode(units, switches)).1.as_ref()
                        != Some(&planes) =>
            {
                Err(damaged("a part of its picture is missing"))
            }
            (_, planes) => Ok(planes),
        }
    }

    fn leaves_end_unread(&self, units: &[&[u8]]) -> bool {
        let Some(last) = units.iter().rposition(|unit| is_slice(unit)) else { return false };
        // A slice may be padded with zeros and threes.
        let end = units[last].iter().rposition(|byte| ![0, 3].contains(byte));
        let Some(end) = end.filter(|&it| it > 4 * END_BYTES) else { return false };
        let (mut slice, mut altered) = (units[last].to_vec(), units.to_vec());
        slice[end - END_BYTES..end].iter_mut().for_each(|byte| *byte = !*byte | 4);
        altered[last] = &slice;
        // Nearly always it shows as a warning, and there is no need to compare pixels.
        let (warnings, picture) = self.run(&altered, UNFILTERED);
        !is_damage(&warnings) && picture == self.run(units, UNFILTERED).1
    }

    /// libde265 makes up zeros after a slice's end, so other bytes there must change nothing.
    fn reads_past_end(&self, units: &[&[u8]], switches: &[c_int], planes: &Option<Planes>) -> bool {
        let more = |unit| if is_slice(unit) { &[0xA5; END_BYTES][..] } else { &[] };
        let longer = Vec::from_iter(units.iter().map(|&unit| [unit, more(unit)].concat()));
        let (warnings, picture) = self.run(&slices(&longer), switches);
        is_damage(&warnings) || picture != *planes
    }

    fn run(&self, units: &[&[u8]], switches: &[c_int]) -> (Vec<c_int>, Option<Planes>) {
        memory::filled_as_usual(|| self.decode(units, switches))
    }

    /// Its warnings, and its last picture before any error.
    fn decode(&self, units: &[&[u8]], switches: &[c_int]) -> (Vec<c_int>, Option<Planes>) {
        let (mut has_more, mut warnings, mut last) = (1, Vec::new(), None);
        // SAFETY: the context is this thread's alone, and copies each unit. A picture lasts until it is
        // released.
        unsafe {
            let context = (self.new)();
            assert!(!context.is_null(), "there is no memory for a decoder");
            for &switch in switches {
                (self.set)(context, switch, 1);
            }
            for unit in units {
                (self.push)(context, unit.as_ptr(), unit.len() as c_int, 0, null_mut());
            }
            (self.flush)(context);
            while has_more != 0 && (self.decode)(context, &mut has_more) == 0 {
                let picture = (self.peek)(context);
                if !picture.is_null() {
                    last = Some(self.copy(picture));
                    (self.release)(context);
                }
                while let warning @ 1.. = (self.warning)(context) {
                    warnings.push(warning);
                }
            }
            (self.free)(context);
        }
        (warnings, last)
    }

    /// # Safety
    /// The picture must not have been released.
    unsafe fn copy(&self, picture: Picture) -> Planes {
        // SAFETY: a plane's rows are `stride` bytes apart, with a byte or two for a sample.
        unsafe {
            let halvings = match (self.chroma)(picture) {
                0 => None,
                format => Some([format < 3, format < 2].map(u32::from)),
            };
            let planes = (0..if halvings.is_some() { 3 } else { 1 }).map(|channel| {
                let [width, height, bits] = self.sizes.map(|it| it(picture, channel) as usize);
                let mut stride = 0;
                let (plane, bytes) =
                    ((self.plane)(picture, channel, &mut stride), bits.div_ceil(8));
                Plane::read([width, height], bits as u32, |row| {
                    std::slice::from_raw_parts(plane.add(row * stride as usize), width * bytes)
                })
            });
            let [range, primaries, matrix] = self.colours.map(|get| get.map(|get| get(picture)));
            let [primaries, matrix] =
                [primaries, matrix].map(|it| it.map_or(UNSPECIFIED, |it| it as u16));
            Planes {
                sampling: Sampling { bits: self.sizes[2](picture, 0) as u32, halvings },
                colours: Colours { primaries, matrix, has_full_range: range != Some(0) },
                planes: planes.collect(),
            }
        }
    }
}

/// `None` if no unit needs its scaling lists named.
fn named(units: &[&[u8]]) -> Option<Vec<Vec<u8>>> {
    let own = |unit: &&[u8]| with_named_lists(unit).unwrap_or_else(|| unit.to_vec());
    units.iter().any(|it| with_named_lists(it).is_some()).then(|| units.iter().map(own).collect())
}

/// The units of the first 32 types are slices.
fn is_slice(unit: &[u8]) -> bool {
    unit.first().is_some_and(|it| it >> 1 < 32)
}

fn slices(units: &[Vec<u8>]) -> Vec<&[u8]> {
    units.iter().map(Vec::as_slice).collect()
}

fn is_damage(warnings: &[c_int]) -> bool {
    warnings.iter().any(|&it| matches!(it, CTB_OUTSIDE_IMAGE_AREA | EOSS_BIT_NOT_SET))
}
