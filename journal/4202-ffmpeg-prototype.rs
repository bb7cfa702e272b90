//! The prototype of journal 4202: FFmpeg decodes a lengthened tile, and the added tile's pixels show
//! where in the stream it began. It counts the damaged tiles that this answers, and that libde265 does.
//! It is built beside crates/photo/src/heif's modules, and takes libavcodec, an Annex B file and a count.
#![allow(dead_code)]
mod editor;
mod full_colour;
mod hevc;
mod lengthening;
mod planes;

use std::ffi::{c_char, c_int, c_void};
use std::ptr::null_mut;
use std::time::Instant;

#[derive(Debug)]
pub enum PhotoError { Damaged, Misread, Unsupported(&'static str) }
fn damaged(_: &str) -> PhotoError { PhotoError::Damaged }

type Object = *mut c_void;
#[repr(C)]
struct Packet { buffer: Object, times: [i64; 2], data: *mut u8 }
#[repr(C)]
struct Frame { planes: [*const u8; 8], strides: [c_int; 8], more: Object, size: [c_int; 2] }

macro_rules! call {
    ($library:expr, $name:ident($($value:expr => $kind:ty),*) -> $result:ty) => {
        $library.get::<unsafe extern "C" fn($($kind),*) -> $result>(stringify!($name)).unwrap()($($value),*)
    };
}

/// The first luma samples of the added tile.
fn canary(library: &libloading::Library, units: &[&[u8]], bytes: &[u8]) -> Option<Vec<u8>> {
    let mut longer = lengthening::lengthened(units)?;
    let slice = longer.last_mut()?;
    slice.truncate(slice.len() - 6);
    slice.extend(bytes);
    let stream = Vec::from_iter(longer.iter().flat_map(|it| [&[0, 0, 1], &it[..]].concat()));
    unsafe {
        let codec = call!(library, avcodec_find_decoder_by_name(c"hevc".as_ptr() => *const c_char) -> Object);
        let mut context = call!(library, avcodec_alloc_context3(codec => Object) -> Object);
        call!(library, av_opt_set(context => Object, c"flags2".as_ptr() => *const c_char, c"+ignorecrop".as_ptr() => *const c_char, 0 => c_int) -> c_int);
        call!(library, avcodec_open2(context => Object, codec => Object, null_mut() => Object) -> c_int);
        let mut packet = call!(library, av_packet_alloc() -> *mut Packet);
        call!(library, av_new_packet(packet => *mut Packet, stream.len() as c_int => c_int) -> c_int);
        (*packet).data.copy_from(stream.as_ptr(), stream.len());
        let mut frame = call!(library, av_frame_alloc() -> *mut Frame);
        for packet in [packet, null_mut()] {
            call!(library, avcodec_send_packet(context => Object, packet => *mut Packet) -> c_int);
        }
        let status = call!(library, avcodec_receive_frame(context => Object, frame => *mut Frame) -> c_int);
        let seen = (status == 0).then(|| {
            let Frame { planes, strides, size, .. } = *frame;
            let row = |row: c_int| std::slice::from_raw_parts(planes[0].add((row * strides[0]) as usize), 32);
            (size[1] - 8..size[1]).flat_map(row).copied().collect()
        });
        call!(library, av_frame_free(&mut frame => *mut *mut Frame) -> ());
        call!(library, av_packet_free(&mut packet => *mut *mut Packet) -> ());
        call!(library, avcodec_free_context(&mut context => *mut Object) -> ());
        seen
    }
}

fn main() {
    let [_, library, file, trials] = &Vec::from_iter(std::env::args())[..] else { panic!() };
    let (library, file) = (unsafe { libloading::Library::new(library) }.unwrap(), std::fs::read(file).unwrap());
    unsafe { call!(library, av_log_set_level(-8 => c_int) -> ()) };
    let starts = Vec::from_iter(memchr::memmem::find_iter(&file, &[0, 0, 0, 1]).chain([file.len()]));
    let units = Vec::from_iter(starts.windows(2).map(|it| &file[it[0] + 4..it[1]]));
    let (libde265, mut state) = (hevc::Decoder::load().unwrap(), 1_u64);
    let mut below = |end: usize| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) as usize % end
    };
    let (mut counts, mut times, mut tiles) = ([[0; 4]; 4], [0.0; 2], 0);
    hevc::with_filled_memory(|| for tile in units.split_inclusive(|it| it[0] >> 1 < 32) {
        let (slice, sets) = tile.split_last().unwrap();
        let (bytes, seen) = loop {
            let bytes = Vec::from_iter((0..400).map(|_| 4 + below(250) as u8));
            let seen = canary(&library, tile, &bytes).expect("a sound tile");
            // The allocator's filling, or a flat block, would prove nothing.
            if std::collections::HashSet::<&u8>::from_iter(&seen).len() > 8 { break (bytes, seen) }
        };
        let began = Instant::now();
        assert!(libde265.planes(tile).is_ok());
        let between = Instant::now();
        assert!(canary(&library, tile, &bytes).as_ref() == Some(&seen));
        (times[0], times[1], tiles) = (times[0] + (between - began).as_secs_f64(), times[1] + between.elapsed().as_secs_f64(), tiles + 1);
        for _ in 0..trials.parse().unwrap() {
            let (mut copy, at, kind) = (slice.to_vec(), 16 + below(slice.len() - 16), below(4));
            let part = at..(at + 1 + below(slice.len() / 36 + 1)).min(slice.len());
            match kind {
                0 => copy[at] ^= 1 << below(8),
                1 => drop(copy.drain(part)),
                2 => drop(copy.splice(at..at, slice[part].to_vec())),
                _ => copy[part].fill_with(|| 4 + below(252) as u8),
            }
            let units = [sets, &[&copy]].concat();
            let answers = [libde265.planes(&units).is_ok(), canary(&library, &units, &bytes).as_ref() == Some(&seen)];
            counts[kind][usize::from(answers[0]) + 2 * usize::from(answers[1])] += usize::from(copy != *slice);
        }
    });
    println!("{tiles} tiles, ms each with libde265 and FFmpeg: {:?}", times.map(|it| 1e3 * it / f64::from(tiles)));
    println!("flipped, dropped, repeated, replaced; answered by neither, libde265, FFmpeg, both: {counts:?}");
}
