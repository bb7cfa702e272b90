//! A bundle that is not what it claims is refused, with the name of the file at fault.

use std::fs;

use serde_json::json;
use sha2::{Digest, Sha256};
use tailcut_bundle::{Bundle, MANIFEST_FILE, MODEL_FILE, PARITY_FILE};

use crate::support::{Scratch, assert_refused, demo};

/// A bundle with one file swapped and the manifest put right, so that every hash matches.
fn with_file(file: &str, content: &[u8]) -> Scratch {
    let scratch = Scratch::new();
    fs::write(scratch.path(file), content).unwrap();
    scratch.set(&format!("/files/{file}"), json!(format!("{:x}", Sha256::digest(content))))
}

#[test]
fn a_bundle_is_named_by_its_content_wherever_it_lies() {
    let digest = Bundle::open(demo("bundles/1")).unwrap().digest();
    assert_eq!(
        digest.0[..],
        Sha256::digest(fs::read(demo("bundles/1/manifest.json")).unwrap())[..]
    );
    assert_eq!(digest, Scratch::new().open().unwrap().digest());
    assert_ne!(digest, Bundle::open(demo("bundles/2")).unwrap().digest());
}

#[test]
fn a_missing_or_truncated_file_is_refused() {
    for file in [MANIFEST_FILE, MODEL_FILE, PARITY_FILE] {
        let scratch = Scratch::new();
        let content = fs::read(scratch.path(file)).unwrap();
        fs::write(scratch.path(file), &content[..content.len() / 2]).unwrap();
        assert_refused(scratch.open(), &[file, "hint:"]);
        fs::remove_file(scratch.path(file)).unwrap();
        assert_refused(scratch.open(), &["cannot read", file]);
    }
}

#[test]
fn one_flipped_bit_is_refused() {
    for file in [MODEL_FILE, PARITY_FILE] {
        let scratch = Scratch::new();
        let mut content = fs::read(scratch.path(file)).unwrap();
        content[5000] ^= 1;
        fs::write(scratch.path(file), content).unwrap();
        assert_refused(scratch.open(), &[file, "is damaged"]);
    }
}

#[test]
fn a_parity_model_for_another_model_is_refused_even_if_the_hashes_match() {
    for file in [MODEL_FILE, PARITY_FILE] {
        let scratch = with_file(file, &fs::read(demo("bundles/2").join(file)).unwrap());
        assert_refused(scratch.open(), &["parity.onnx` was trained for another model"]);
    }
}

#[test]
fn a_parity_model_must_say_what_it_was_trained_for() {
    let plain_model = fs::read(demo("bundles/1/model.onnx")).unwrap();
    assert_refused(with_file(PARITY_FILE, &plain_model).open(), &[PARITY_FILE, "trained_for"]);
    assert_refused(with_file(PARITY_FILE, b"<html>").open(), &[PARITY_FILE, "not an ONNX model"]);
}

#[test]
fn a_size_that_cannot_be_encoded_is_refused() {
    for (change, phrase) in [
        (json!({"tile": [7, 7]}), "a `tile` of [14, 14]"),
        (json!({"window": [20, 0, 14, 14]}), "beyond the image"),
        (json!({"window": [u64::MAX, 0, 14, 14]}), "beyond the image"),
        (json!({"window": [0, 0, 10, 20]}), "larger than its `window`"),
        (json!({"window": [0, 0, 14, 14], "tile": [0, 14]}), "is empty"),
        (json!({"discount": -1}), "`discount`"),
        (json!({"confidence": [[0.5, 2]]}), "from 0 to 1"),
    ] {
        let mut size =
            json!({"members": 4, "time": 1, "work": 1, "agreement": 1, "tile": [14, 14]});
        size.as_object_mut().unwrap().extend(change.as_object().unwrap().clone());
        assert_refused(Scratch::new().set("/code/sizes/0", size).open(), &[MANIFEST_FILE, phrase]);
    }
}

#[test]
fn an_impossible_manifest_is_refused() {
    let escaping = json!({"model.onnx": "", "parity.onnx": "", "../secret": ""});
    for (pointer, value, phrase) in [
        ("/format", json!(99), "format 99"),
        ("/model", json!("a/b"), "`model`"),
        ("/version", json!(""), "`version`"),
        ("/input/datatype", json!("INT64"), "INT64"),
        ("/input/shape", json!([1, 0, 28]), "`input.shape`"),
        ("/input/shape", json!([3, u64::MAX, u64::MAX]), "`input.shape`"),
        ("/input/shape", json!([1, 1, 1]), "too small"),
        ("/input/layout", json!("HWC"), "28 channels"),
        ("/input/mean", json!([]), "`input.mean`"),
        ("/input/std", json!([0.0]), "`input.std`"),
        ("/output/classes", json!(0), "`output.classes`"),
        ("/output/classes", json!(9), "10 names for 9 classes"),
        ("/code/name", json!("xor"), "xor"),
        ("/code/k", json!(1), "`code.k`"),
        ("/code/k", json!(1000), "`code.k`"),
        ("/code/losses_covered", json!(0), "`code.losses_covered`"),
        ("/code/losses_covered", json!(2), "`code.losses_covered`"),
        ("/files", json!({"model.onnx": ""}), "does not list `parity.onnx`"),
        ("/files", escaping, "../secret"),
        ("/measured/agreement", json!(85), "`measured`"),
    ] {
        let scratch = Scratch::coded("tile", 4, [1, 28, 28]).set(pointer, value);
        assert_refused(scratch.open(), &[MANIFEST_FILE, phrase]);
    }
}
