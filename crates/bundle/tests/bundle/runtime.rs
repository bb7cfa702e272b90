//! Real inference. These need ONNX Runtime, which `make build` installs.

use std::fs;

use serde_json::json;
use tailcut_bundle::eval::{Summary, evaluate};
use tailcut_bundle::{Bundle, Dataset, MODEL_FILE, Runtime, Split};

use crate::{Scratch, assert_refused, demo};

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
fn models_that_do_not_fit_the_manifest_are_refused() {
    for (pointer, value, phrases) in [
        ("/input/name", json!("pixels"), ["model.onnx", "no input named `pixels`"]),
        ("/input/datatype", json!("FP32"), ["model.onnx", "calls for FP32"]),
        ("/input/shape", json!([1, 32, 32]), ["model.onnx", "[1, 1, 32, 32]"]),
        ("/output/name", json!("logits"), ["model.onnx", "no output named `logits`"]),
        ("/code/k", json!(3), ["parity.onnx", "`present`"]),
    ] {
        let scratch = Scratch::coded("tile", 4, [1, 28, 28]).set(pointer, value);
        assert_refused(Runtime::load(&scratch.open().unwrap()), &phrases);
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
    let data = Dataset::open(demo("images"), &bundle, Split::Test).unwrap();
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
