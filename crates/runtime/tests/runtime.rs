//! Real inference. These need ONNX Runtime, which `make build` installs.

#[path = "../../bundle/tests/bundle/support.rs"]
mod support;

use std::fs;

use serde_json::json;
use tailcut_bundle::{Bundle, MODEL_FILE, PARITY_FILE};
use tailcut_core::{Code, Role};
use tailcut_photo::Dataset;
use tailcut_runtime::eval::{Summary, evaluate};
use tailcut_runtime::{Device, Runtime};

use crate::support::{Scratch, assert_refused, demo, format_1};

#[test]
fn a_wrong_length_is_rejected_and_harms_no_later_query() {
    let bundle = Bundle::open(demo("bundles/1")).unwrap();
    let mut runtime = Runtime::load(&bundle).unwrap();
    for role in bundle.roles() {
        let length = bundle.input_bytes(role);
        let before = runtime.run(role, &vec![1; length]).unwrap();
        assert_eq!(before.len(), bundle.output_values(role));
        for wrong in [0, length - 1, length + 1, 2 * length] {
            assert_refused(runtime.run(role, &vec![1; wrong]), &[&format!("takes {length}")]);
        }
        assert_eq!(runtime.run(role, &vec![1; length]).unwrap(), before);
    }
}

#[test]
fn a_seal_takes_in_the_weights_and_changes_no_output() {
    let bundle = Bundle::open(demo("bundles/1")).unwrap();
    let mut plain = Runtime::load(&bundle).unwrap();
    let mut sealed = Runtime::open(&bundle, Device::ONE_CORE).unwrap().warm(Runtime::run).unwrap();
    for (role, file) in bundle.roles().zip([MODEL_FILE, PARITY_FILE]) {
        let input = Vec::from_iter((0..bundle.input_bytes(role)).map(|at| (at * at) as u8));
        assert_eq!(sealed.run(role, &input).unwrap(), plain.run(role, &input).unwrap());
        assert!(sealed.take_changes(role).is_empty());
        // The rest of a file is its graph.
        assert!(sealed.sealed_bytes(role) > bundle.read_verified(file).unwrap().len() * 95 / 100);
    }
}

#[test]
fn a_masked_class_hides_no_difference() {
    let bundle = Bundle::open(demo("bundles/1")).unwrap();
    assert!(!bundle.is_same(Role::Model, &[1.0, -1e9].into(), &[1.001, -1e9].into()));
    assert!(bundle.is_same(Role::Model, &[1.0, -1e9].into(), &[1.00005, -1e9].into()));
}

#[test]
fn models_that_do_not_fit_the_manifest_are_refused() {
    let tile = json!({"name": "tile", "k": 4, "losses_covered": 1});
    for (pointer, value, phrases) in [
        ("/input/name", json!("pixels"), ["model.onnx", "input name: pixels"]),
        ("/input/datatype", json!("FP32"), ["model.onnx", "input data type"]),
        ("/input/shape", json!([1, 32, 32]), ["model.onnx", "Got: 32 Expected: 28"]),
        ("/output/name", json!("logits"), ["model.onnx", "no output named `logits`"]),
        ("/code/k", json!(3), ["parity.onnx", "input: present"]),
    ] {
        let scratch = Scratch::of(&format_1()).set("/code", tile.clone()).set(pointer, value);
        assert_refused(Runtime::load(&scratch.open().unwrap()), &phrases);
    }
}

#[test]
fn a_bundle_from_before_sizes_still_rebuilds() {
    let bundle = Bundle::open(format_1()).unwrap();
    let data = Dataset::open(demo("images"), &bundle).unwrap();
    let summary = evaluate(&bundle, &data, 0, 2).unwrap();
    // What the release that wrote it measured.
    assert!((summary.agreement - 0.9535).abs() < 0.002, "{summary}");
    assert!((summary.agreement_alone - 0.9555).abs() < 0.002, "{summary}");
    assert!(summary.calibration_error < 0.012, "{summary}");
}

#[test]
fn a_parity_query_holds_only_its_filled_slots() {
    let bundle = Bundle::open(demo("bundles/1")).unwrap();
    for members in 1..=4 {
        let role = Role::Parity(bundle.best_size(members).unwrap());
        assert_eq!(bundle.input_bytes(role), members * 14 * 14);
        assert_eq!(bundle.work(role), members as f32 / 4.0);
    }
}

#[test]
fn a_model_swapped_after_opening_is_not_run() {
    let scratch = Scratch::new();
    let bundle = scratch.open().unwrap();
    fs::copy(demo("bundles/2/model.onnx"), scratch.path(MODEL_FILE)).unwrap();
    assert_refused(Runtime::load(&bundle), &[MODEL_FILE, "was replaced"]);
}

#[test]
fn an_evaluation_does_not_depend_on_its_threads() {
    let bundle = Bundle::open(demo("bundles/1")).unwrap();
    let data = Dataset::open(demo("images"), &bundle).unwrap();
    let with = |threads| {
        let mut summary = evaluate(&bundle, &data, 7, threads).unwrap();
        summary.sizes.iter_mut().for_each(|size| size.parity_cost = 0.0);
        Summary { parity_cost: 0.0, parity_cost_alone: 0.0, ..summary }
    };
    assert_eq!(with(2), with(7));
}

#[test]
fn the_demo_model_may_be_batched() {
    let bundle = Bundle::open(demo("bundles/1")).unwrap();
    assert_eq!(bundle.graph(tailcut_core::Role::Model).mixes_rows, None);
}
