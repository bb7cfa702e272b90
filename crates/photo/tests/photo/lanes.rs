//! A lane makes of a job with files just what a frontend would have sent.

use std::io::Cursor;

use bytes::Bytes;
use image::{ImageFormat, Rgb, RgbImage};
use tailcut_bundle::{Bundle, Input};
use tailcut_core::{Code, Role};
use tailcut_photo::{decode, decode_job, suits_a_lane};

use crate::support::Scratch;

fn bundle() -> Bundle {
    Scratch::coded("sum", 2, [3, 40, 40]).open().unwrap()
}

fn jpeg(seed: u32) -> Vec<u8> {
    let image = RgbImage::from_fn(50, 37, |x, y| Rgb([x * seed, y * 7, x + y].map(|it| it as u8)));
    let mut file = Cursor::new(Vec::new());
    image.write_to(&mut file, ImageFormat::Jpeg).unwrap();
    file.into_inner()
}

/// The input of a parity job, and its role.
fn parity(bundle: &Bundle, members: &[Vec<u8>]) -> (Role, Input) {
    let size = bundle.best_size(members.len()).unwrap();
    let members = Vec::from_iter(members.iter().map(|it| Bytes::from(it.clone()).into()));
    (Role::Parity(size), bundle.encode(size, &members))
}

#[test]
fn a_group_with_files_is_encoded_as_its_rows_are() {
    let (bundle, files) = (bundle(), [jpeg(3), jpeg(5)]);
    let rows = files.clone().map(|file| decode(&bundle, &file).unwrap().to_vec());
    let (role, expected) = parity(&bundle, &rows);
    // With this much after its end, the members take just as many bytes as their parity query.
    let mut padded = files[1].clone();
    padded.resize(bundle.input_bytes(role) - files[0].len() - 8, 0);
    for second in [&files[1], &rows[1], &padded] {
        let (_, input) = parity(&bundle, &[files[0].clone(), second.clone()]);
        assert_eq!(decode_job(&bundle, role, input.as_ref()).unwrap(), expected.as_ref());
    }
    assert_eq!(decode_job(&bundle, role, expected.as_ref()).unwrap(), expected.as_ref());
}

#[test]
fn pixels_that_begin_as_a_jpeg_does_are_no_file() {
    let (bundle, mut row) = (bundle(), jpeg(3));
    row.resize(bundle.input_bytes(Role::Model), 0);
    assert!(!suits_a_lane(&bundle, &row));
    assert_eq!(decode_job(&bundle, Role::Model, &row).unwrap(), row);
}

#[test]
fn a_lane_does_not_decode_a_small_file_that_declares_a_large_image() {
    let (bundle, mut file) = (bundle(), jpeg(3));
    assert!(suits_a_lane(&bundle, &file));
    let sides = file.windows(2).position(|it| it == [0xFF, 0xC0]).unwrap() + 5;
    file[sides..sides + 4].fill(0x20);
    let error = decode_job(&bundle, Role::Model, &file).unwrap_err();
    assert!(error.to_string().contains("only a frontend"), "{error}");
}
