//! Photos become the input that Pillow would have made, and hostile files are refused.

use std::io::Cursor;

use image::codecs::jpeg::JpegEncoder;
use image::{DynamicImage, GrayImage, ImageEncoder, ImageFormat, Rgb, RgbImage};
use rand::{Rng, SeedableRng};
use serde_json::json;
use tailcut_bundle::Bundle;
use tailcut_photo::{Photo, PhotoError, decode};

use crate::support::{Scratch, assert_refused, bytes_of};

// What Pillow's `convert` and bilinear `resize` make of `pattern()`, as 1x3x4 and 3x2x3.
const PILLOW_GREY: [u8; 12] = [44, 67, 87, 104, 96, 116, 134, 151, 143, 162, 180, 197];
const PILLOW_RGB: [u8; 18] =
    [47, 123, 198, 47, 123, 198, 74, 74, 74, 178, 178, 178, 81, 119, 120, 118, 127, 127];

const FORMATS: [ImageFormat; 3] = [ImageFormat::Jpeg, ImageFormat::Png, ImageFormat::WebP];

fn pattern() -> RgbImage {
    RgbImage::from_fn(50, 37, |x, y| Rgb([x * 5, y * 7, x * y].map(|value| value as u8)))
}

fn file(image: impl Into<DynamicImage>, format: ImageFormat) -> Vec<u8> {
    let mut file = Cursor::new(Vec::new());
    image.into().write_to(&mut file, format).unwrap();
    file.into_inner()
}

fn taking(shape: [usize; 3]) -> Bundle {
    Scratch::coded("sum", 2, shape).open().unwrap()
}

#[track_caller]
fn assert_close(found: &[u8], expected: &[u8], by: u8) {
    let close = found.iter().zip(expected).all(|(a, b)| a.abs_diff(*b) <= by);
    assert!(close && found.len() == expected.len(), "{found:?} is not {expected:?}");
}

#[test]
fn resizing_and_grey_match_pillow() {
    let png = file(pattern(), ImageFormat::Png);
    assert_close(&decode(&taking([1, 3, 4]), &png).unwrap(), &PILLOW_GREY, 1);
    assert_close(&decode(&taking([3, 2, 3]), &png).unwrap(), &PILLOW_RGB, 1);
}

#[test]
fn a_float_model_gets_normalised_values_in_its_own_layout() {
    let png =
        file(RgbImage::from_raw(2, 1, vec![10, 20, 30, 50, 60, 70]).unwrap(), ImageFormat::Png);
    for (layout, shape, expected) in [
        ("HWC", [1, 2, 3], [0.0, 0.5, 1.0, 2.0, 2.5, 3.0]),
        ("CHW", [3, 1, 2], [0.0, 2.0, 0.5, 2.5, 1.0, 3.0]),
    ] {
        let input = json!({"name": "image", "datatype": "FP32", "shape": shape, "layout": layout,
                           "mean": [10], "std": [20]});
        let bundle = Scratch::coded("sum", 2, shape).set("/input", input).open().unwrap();
        let row = decode(&bundle, &png).unwrap();
        assert_eq!(row.len(), 6);
        assert_eq!(*bundle.manifest().input.tensor(&row), bytes_of(&expected));
    }
}

#[test]
fn a_photo_taken_sideways_is_turned_upright() {
    const TURN_RIGHT: &[u8] = b"MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0\x06\0\0\0\0\0\0";
    let mut jpeg = Vec::new();
    let mut encoder = JpegEncoder::new_with_quality(&mut jpeg, 100);
    encoder.set_exif_metadata(TURN_RIGHT.to_vec()).unwrap();
    image::imageops::rotate270(&pattern()).write_with_encoder(encoder).unwrap();
    assert_close(&decode(&taking([1, 3, 4]), &jpeg).unwrap(), &PILLOW_GREY, 2);
}

#[test]
fn a_crop_is_the_middle_of_the_resized_photo_whichever_way_it_was_taken() {
    let input = json!({"name": "image", "datatype": "UINT8", "shape": [1, 14, 14], "layout": "CHW",
                       "mean": [0], "std": [1], "resize": "crop"});
    let cropping = Scratch::coded("sum", 2, [1, 14, 14]).set("/input", input).open().unwrap();
    for orientation in 1..=8 {
        let mut exif = b"MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0".to_vec();
        exif.extend([orientation, 0, 0, 0, 0, 0, 0]);
        let mut jpeg = Vec::new();
        let mut encoder = JpegEncoder::new_with_quality(&mut jpeg, 100);
        encoder.set_exif_metadata(exif).unwrap();
        pattern().write_with_encoder(encoder).unwrap();

        // Torchvision makes 50x37 into 21x16, and of the 7 pixels to spare puts 4 first.
        let (height, width, top, left) =
            if orientation <= 4 { (16, 21, 1, 4) } else { (21, 16, 4, 1) };
        let resized = decode(&taking([1, height, width]), &jpeg).unwrap();
        let rows = resized.chunks(width).skip(top).take(14);
        let middle: Vec<u8> = rows.flat_map(|row| &row[left..left + 14]).copied().collect();
        assert_close(&decode(&cropping, &jpeg).unwrap(), &middle, 1);
    }
    for (width, height) in [(1, 1), (60_000, 1), (1, 60_000)] {
        let thin = file(GrayImage::new(width, height), ImageFormat::Png);
        assert_eq!(decode(&cropping, &thin).unwrap().len(), 14 * 14);
    }
}

#[test]
fn a_bomb_is_refused_from_its_header() {
    let bundle = taking([1, 3, 4]);
    let mut jpeg = file(pattern(), ImageFormat::Jpeg);
    let frame = jpeg.windows(2).position(|marker| marker == [0xFF, 0xC0]).unwrap();
    jpeg[frame + 5..frame + 9].fill(0xF0);
    let mut png = file(pattern(), ImageFormat::Png);
    png[16..24].copy_from_slice(&[20_000_u32.to_be_bytes(); 2].concat());
    let mut checksum = flate2::Crc::new();
    checksum.update(&png[12..29]);
    png[29..33].copy_from_slice(&checksum.sum().to_be_bytes());
    let thin = file(GrayImage::new(100_000, 1), ImageFormat::Png);

    for bomb in [jpeg, png, thin] {
        let result = decode(&bundle, &bomb);
        assert!(matches!(result, Err(PhotoError::TooLarge { .. })), "{result:?}");
    }
}

#[test]
fn a_photo_is_slow_to_decode_by_its_pixels_and_not_only_its_bytes() {
    let bundle = taking([1, 3, 4]);
    for format in FORMATS {
        let time = |file: &[u8]| Photo::of(&bundle, file).map(|photo| photo.decoding_time());
        let (mut small, blank) =
            (file(pattern(), format), file(GrayImage::new(2000, 1000), format));
        assert!(time(&small[..20]).is_err());
        small.resize(small.len().max(blank.len()), 0);
        assert!(time(&blank).unwrap() > 5 * time(&small).unwrap());
    }
}

#[test]
fn a_large_jpeg_is_reduced_only_if_the_bundle_says_so() {
    let noise = RgbImage::from_fn(400, 300, |x, y| Rgb([x * x, y * y, x * y].map(|it| it as u8)));
    let jpeg = file(noise, ImageFormat::Jpeg);
    let png = file(image::load_from_memory(&jpeg).unwrap(), ImageFormat::Png);
    let reducing_to = |least: u32| {
        let input = json!({"name": "image", "datatype": "UINT8", "shape": [3, 32, 32],
                           "layout": "CHW", "mean": [0], "std": [1], "reduce_to": least});
        let bundle = Scratch::coded("sum", 2, [3, 32, 32]).set("/input", input).open().unwrap();
        decode(&bundle, &jpeg).unwrap()
    };
    let in_full = decode(&taking([3, 32, 32]), &png).unwrap();
    assert_eq!(decode(&taking([3, 32, 32]), &jpeg).unwrap(), in_full);
    assert_eq!(reducing_to(76), in_full);
    assert_ne!(reducing_to(75), in_full);
}

#[test]
fn a_jpeg_that_claims_more_pixels_than_its_bytes_could_hold_is_not_decoded() {
    let mut jpeg = file(pattern(), ImageFormat::Jpeg);
    let frame = jpeg.windows(2).position(|marker| marker == [0xFF, 0xC0]).unwrap();
    jpeg[frame + 5..frame + 9].fill(0x10);
    assert_refused(decode(&taking([1, 3, 4]), &jpeg), &["damaged or incomplete"]);
    let blank = file(GrayImage::new(2000, 2000), ImageFormat::Jpeg);
    assert!(decode(&taking([1, 3, 4]), &blank).is_ok());
}

#[test]
fn a_cut_off_or_foreign_file_is_refused() {
    let bundle = taking([1, 3, 4]);
    for format in FORMATS {
        let whole = file(pattern(), format);
        for length in [12, whole.len() / 2, whole.len() - 40] {
            assert_refused(decode(&bundle, &whole[..length]), &["damaged or incomplete"]);
        }
    }
    for foreign in [&b""[..], b"%PDF-1.7", b"{}"] {
        assert_refused(decode(&bundle, foreign), &["not a JPEG, PNG, WebP or GIF"]);
    }
    assert_refused(decode(&bundle, &b"GIF89a".repeat(50)), &["damaged or incomplete"]);
    assert_refused(decode(&bundle, b"\0\0\0\x0cftypisom"), &["video"]);
    assert_refused(decode(&bundle, b"\0\0\0\x0cftypheic"), &["damaged or incomplete"]);
}

#[test]
fn no_mangled_file_causes_a_panic() {
    let bundle = taking([1, 3, 4]);
    let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
    for format in FORMATS {
        let whole = file(pattern(), format);
        for _ in 0..2000 {
            let mut mangled = whole.clone();
            for _ in 0..rng.random_range(1..4) {
                mangled[rng.random_range(0..whole.len())] = rng.random();
            }
            assert!(decode(&bundle, &mangled).map_or(true, |row| row.len() == 12));
        }
    }
}

#[test]
fn bands_give_the_row_and_the_refusal_that_one_thread_does() {
    let pixel = |x: u32, y: u32| Rgb([x * y / 97, x ^ y, x / 3 + y].map(|value| value as u8));
    let sound = file(RgbImage::from_fn(2500, 1700, pixel), ImageFormat::Jpeg);
    let holed = |at: usize| [&sound[..at], &sound[at + 500..]].concat();
    let bundle = taking([3, 70, 90]);
    let row = |file: &[u8], cores| Photo::of(&bundle, file).unwrap().on_cores(cores).decode().ok();
    let whole = row(&sound, 1);
    assert!(whole.is_some() && (2..=4).all(|cores| row(&sound, cores) == whole));
    for part in [1, 10, 19] {
        assert_eq!(row(&holed(sound.len() * part / 20), 4), None);
    }
}
