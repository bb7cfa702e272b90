//! The encoders and decoders against their twins in the trainer, which wrote `twins.json`.
//! `tests/test_train_twins.py` checks that the trainer still gives the same.

use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Value, json};
use tailcut_bundle::Input;
use tailcut_core::{Code, Output};

use crate::support::Scratch;

#[derive(Deserialize)]
struct Case {
    code: Value,
    shape: [usize; 3],
    output: Value,
    /// The members' pixels are [`noise`].
    exact: Vec<Vec<f32>>,
    parity_query_hex: String,
    parity_output: Vec<f32>,
    rebuilt: Vec<Vec<f32>>,
    confidence: Vec<f32>,
}

fn noise(index: usize) -> u8 {
    (index * index * 31 % 1009) as u8
}

#[test]
fn every_code_and_group_size_matches_the_trainer() {
    let cases: Vec<Case> = serde_json::from_str(include_str!("../twins.json")).unwrap();
    for case in cases {
        let name = format!("{} for k={}", case.code["name"], case.code["k"]);
        let scratch = Scratch::new().set("/code", case.code).set("/output", case.output);
        let bundle = scratch.set("/input/shape", json!(case.shape)).open().unwrap();

        let values: usize = case.shape.iter().product();
        let pixels: Vec<u8> = (0..case.exact.len() * values).map(noise).collect();
        let members: Vec<Input> =
            pixels.chunks(values).map(|row| Bytes::copy_from_slice(row).into()).collect();
        let size = bundle.best_size(members.len()).unwrap();
        let query = bundle.encode(size, &members).as_ref().to_vec();
        let hex = &case.parity_query_hex;
        let byte = |at| u8::from_str_radix(&hex[2 * at..][..2], 16).unwrap();
        // The two sides interpolate with different roundings. All else is in whole numbers.
        let slack = u8::from(bundle.manifest().code.sizes[0].window.is_some());
        assert_eq!(2 * query.len(), hex.len(), "{name}");
        assert!((0..query.len()).all(|at| query[at].abs_diff(byte(at)) <= slack), "{name}");

        let parity = case.parity_output.into();
        for (slot, expected) in case.rebuilt.iter().enumerate() {
            let mut outputs: Vec<_> =
                case.exact.iter().map(|o| Some(Output::from(&o[..]))).collect();
            outputs[slot] = None;
            let rebuilt = bundle.decode(size, slot, &parity, &outputs);
            let found = rebuilt.output.iter().chain([&rebuilt.confidence]);
            for (found, expected) in found.zip(expected.iter().chain([&case.confidence[slot]])) {
                assert!((found - expected).abs() < 1e-3, "{name}: {found} is not {expected}");
            }
        }
    }
}
