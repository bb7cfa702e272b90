//! Two servers agree only if their whole outputs do.

use std::fs;

use serde_json::{Value, json};
use tailcut_bundle::others::{Tensor, pack};
use tailcut_bundle::{Bundle, MANIFEST_FILE, Output};
use tailcut_core::{Code, Role};

use crate::support::Scratch;

/// Beside its scores it gives a label, and any number of boxes.
fn detector() -> Bundle {
    let scratch = Scratch::new();
    let path = scratch.path(MANIFEST_FILE);
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["other_outputs"] = json!([
        {"name": "label", "datatype": "UINT8", "shape": [1]},
        {"name": "boxes", "datatype": "FP32", "shape": [-1, 4]},
    ]);
    fs::write(path, manifest.to_string()).unwrap();
    scratch.open().unwrap()
}

fn output(score: f32, label: u8, boxes: usize) -> Output {
    let label = Tensor { shape: vec![1], data: vec![label] };
    let boxes = Tensor { shape: vec![boxes, 4], data: vec![0; 16 * boxes] };
    Output { scores: [score; 10].into(), others: pack(&[label, boxes]) }
}

#[test]
fn another_label_or_another_number_of_boxes_is_a_difference_though_the_floats_agree() {
    let (bundle, right) = (detector(), output(1.0, 3, 2));
    assert!(bundle.is_same(Role::Model, &right, &output(1.000_001, 3, 2)));
    for wrong in [output(1.0, 2, 2), output(1.000_001, 2, 2), output(1.0, 3, 1)] {
        assert!(!bundle.is_same(Role::Model, &right, &wrong));
        // Only a `--tolerance` allows it, however small.
        let distance = bundle.distance(&right, &wrong);
        assert!(distance > 0.0 && distance < 1e-5, "{distance}");
    }
}
