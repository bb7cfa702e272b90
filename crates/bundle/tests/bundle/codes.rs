//! Encoders and decoders, on numbers small enough to check by hand.

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tailcut_bundle::{Bundle, Input, InputError};
use tailcut_core::{Code, Output};

use crate::support::{Scratch, assert_refused, bytes_of};

/// In a manifest that lists no sizes, the first is for a full group, and all decode alike.
const FULL: tailcut_core::SizeId = tailcut_core::SizeId(0);

fn encode(bundle: &Bundle, members: &[&[u8]]) -> Vec<u8> {
    let members: Vec<Input> =
        members.iter().map(|row| Bytes::copy_from_slice(row).into()).collect();
    bundle.encode(bundle.best_size(members.len()).unwrap(), &members).as_ref().to_vec()
}

fn cells(depth: usize, height: usize, width: usize) -> impl Iterator<Item = (usize, usize, usize)> {
    (0..depth * height * width).map(move |i| (i / width / height, i / width % height, i % width))
}

fn three_classes(form: &str) -> Bundle {
    let output = json!({"name": "scores", "classes": 3, "form": form, "labels": null});
    Scratch::coded("sum", 3, [1, 2, 2]).set("/output", output).open().unwrap()
}

fn scores(values: [f32; 3]) -> Option<Output> {
    Some(values.into())
}

#[test]
fn sum_is_the_rounded_mean_of_the_members_present() {
    let bundle = Scratch::coded("sum", 3, [1, 1, 3]).open().unwrap();
    assert_eq!(encode(&bundle, &[&[0, 255, 10], &[1, 255, 20]]), [1, 255, 15, 1, 1, 0]);
    assert_eq!(encode(&bundle, &[&[0, 0, 9], &[0, 1, 9], &[1, 1, 9]]), [0, 1, 9, 1, 1, 1]);
}

#[test]
fn tiles_fill_row_by_row_in_each_channel_and_leave_the_rest_black() {
    let bundle = Scratch::coded("tile", 4, [3, 2, 2]).open().unwrap();
    let member = |first: u8| [[first; 4], [first + 1; 4], [first + 2; 4]].concat();
    assert_eq!(
        encode(&bundle, &[&member(10), &member(20), &member(30)]),
        [[10, 20, 30, 0], [11, 21, 31, 0], [12, 22, 32, 0], [1, 1, 1, 0]].concat()
    );
}

#[test]
fn a_halved_tile_rounds_each_block_half_up() {
    let bundle = Scratch::coded("tile", 3, [1, 2, 4]).open().unwrap();
    let parity =
        encode(&bundle, &[&[0, 1, 255, 255, 0, 1, 255, 255], &[1, 0, 10, 20, 0, 0, 30, 40]]);
    assert_eq!(parity, [1, 255, 0, 25, 0, 0, 0, 0, 1, 1, 0]);
}

#[test]
fn tiles_of_an_odd_side_average_overlapping_windows() {
    let bundle = Scratch::coded("tile", 2, [1, 1, 5]).open().unwrap();
    let parity = encode(&bundle, &[&[0, 3, 30, 60, 90], &[1, 1, 0, 0, 1]]);
    assert_eq!(parity, [11, 60, 1, 0, 0, 1, 1]);
}

/// The twins are small, and cover only the group sizes that the trainer offers.
#[test]
fn a_filter_is_a_plain_convolution_for_every_grid() {
    let (channels, height, width) = (3, 13, 151);
    let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
    for (k, rows, columns) in [(2, 1, 2), (4, 2, 2), (6, 2, 3), (9, 3, 3), (12, 3, 4), (16, 4, 4)] {
        let window = channels * (rows + 2) * (columns + 2);
        let weights: Vec<i32> = (0..3 * window).map(|_| rng.random_range(-300..=300)).collect();
        let bias = [0, 1 << 17, 1 << 18];
        let code = json!({"name": "slots", "k": k, "losses_covered": 1,
                          "filter": {"weights": weights, "bias": bias}});
        let scratch = Scratch::coded("slots", k, [channels, height, width]).set("/code", code);
        let member: Vec<u8> = (0..channels * height * width).map(|_| rng.random()).collect();
        let parity = encode(&scratch.open().unwrap(), &[&member]);

        // Counted from the black border.
        let pixel = |channel: usize, y: usize, x: usize| {
            let inside = (1..=height).contains(&y) && (1..=width).contains(&x);
            if inside { member[(channel * height + y - 1) * width + x - 1].into() } else { 0 }
        };
        for (out, y, x) in cells(channels, height / rows, width / columns) {
            let terms = cells(channels, rows + 2, columns + 2).zip(&weights[out * window..]);
            let total: i32 = terms
                .map(|((c, dy, dx), weight)| weight * pixel(c, y * rows + dy, x * columns + dx))
                .sum();
            let expected = ((total + bias[out] + 512) >> 10).clamp(0, 255) as u8;
            assert_eq!(parity[(out * height + y) * width + x], expected, "k={k}: {out}, {y}, {x}");
        }
    }
}

#[test]
fn float_rows_go_back_to_clamped_chw_pixels() {
    let input = json!({"name": "image", "datatype": "FP32", "shape": [1, 2, 3], "layout": "HWC",
                       "mean": [100, 110, 120], "std": [10, 20, 30]});
    let bundle = Scratch::coded("sum", 2, [1, 1, 1]).set("/input", input).open().unwrap();
    let row = bytes_of(&[0.0, 1.0, -1.0, 0.26, f32::MAX, f32::MIN]);
    assert_eq!(encode(&bundle, &[&row]), [100, 103, 130, 255, 90, 0, 1, 0]);

    let spec = &bundle.manifest().input;
    assert_eq!(spec.check(&row), Ok(()));
    assert_eq!(spec.check(&row[1..]), Err(InputError::Length { found: 23, expected: 24 }));
    for bad in [f32::NAN, f32::INFINITY] {
        let row = bytes_of(&[0.0, 0.0, 0.0, 0.0, bad, 0.0]);
        assert_eq!(spec.check(&row), Err(InputError::NotFinite { index: 4 }));
    }
}

#[test]
fn subtraction_recovers_the_lost_member() {
    let outputs = [scores([1.0, 2.0, 3.0]), None, scores([0.5, 0.5, -4.0])];
    let bundle = three_classes("logits");
    let rebuilt = bundle.decode(FULL, 1, &[1.5, 4.5, -1.0].into(), &outputs);
    assert_eq!(*rebuilt.output, [0.0, 2.0, 0.0]);
    // This bundle has no calibration curve.
    assert_eq!(rebuilt.confidence, bundle.manifest().measured.agreement as f32);
}

#[test]
fn rebuilt_probabilities_are_a_distribution_with_the_same_top_class() {
    let bundle = three_classes("probabilities");
    let rebuild =
        |parity: [f32; 3]| bundle.decode(FULL, 0, &parity.into(), &[None, scores([0.5; 3])]);
    assert_eq!(*rebuild([0.25, 2.0, 1.0]).output, [0.0, 0.75, 0.25]);

    let all_negative = rebuild([0.0, 0.1, 0.4]).output;
    assert!((all_negative.iter().sum::<f32>() - 1.0).abs() < 1e-6);
    assert!(all_negative.is_sorted());
}

#[test]
#[should_panic(expected = "not decodable")]
fn two_losses_are_never_decoded_by_subtraction() {
    three_classes("logits").decode(FULL, 0, &[0.0; 3].into(), &[None, None, scores([0.0; 3])]);
}

/// A learned code for three members of four classes, whose filter does not matter.
fn learned(code: &str, losses_covered: usize) -> Scratch {
    let output = json!({"name": "scores", "classes": 4, "form": "probabilities", "labels": null});
    let curve = [[0.25, 0.5], [0.75, 0.9]];
    let code = json!({"name": code, "k": 3, "losses_covered": losses_covered,
                      "filter": {"weights": vec![64; 16], "bias": [0]},
                      "confidence": [[[0.5, 0.1]], curve, curve]});
    Scratch::new().set("/output", output).set("/code", code)
}

#[test]
fn pairs_recover_each_member_from_a_perfect_parity_output_and_need_every_sibling() {
    let bundle = learned("parity", 1).open().unwrap();
    let members = [[0.1, 0.2, 0.3, 0.4], [0.7, 0.1, 0.1, 0.1], [0.05, 0.15, 0.6, 0.2]];
    let [a, b, c] = members;
    let parity =
        [a[0] + c[2], a[1] + b[3], b[0] + a[2], b[1] + c[3], c[0] + b[2], c[1] + a[3]].into();
    for slot in 0..3 {
        let mut outputs = members.map(|member| Some(Output::from(member)));
        outputs[slot] = None;
        let is_right = |outputs: &[_]| {
            let rebuilt = bundle.decode(FULL, slot, &parity, outputs).output;
            rebuilt.iter().zip(members[slot]).all(|(found, exact)| (found - exact).abs() < 1e-6)
        };
        assert!(is_right(&outputs));
        for sibling in (0..3).filter(|&sibling| sibling != slot) {
            let mut changed = outputs.clone();
            changed[sibling] = Some([0.25; 4].into());
            assert!(!is_right(&changed));
        }
    }
}

#[test]
fn only_slots_may_claim_to_cover_several_losses() {
    assert_refused(learned("parity", 2).open(), &["this code covers 1"]);
    assert_refused(learned("slots", 4).open(), &["this code covers 3"]);

    let parity = [[1.0, 0.0, 0.0, 0.0], [0.0, 0.25, 0.75, 0.0], [0.25; 4]].concat().into();
    let rebuilt = learned("slots", 3).open().unwrap().decode(FULL, 1, &parity, &[None, None, None]);
    assert_eq!(*rebuilt.output, [0.0, 0.25, 0.75, 0.0]);
}

#[test]
fn confidence_follows_the_curve_for_the_size_of_the_group() {
    let bundle = learned("slots", 3).open().unwrap();
    let confidence = |top: f32, members| {
        let parity = [1.0 - top, top, 0.0, 0.0].repeat(3).into();
        bundle
            .decode(bundle.best_size(members).unwrap(), 0, &parity, &vec![None; members])
            .confidence
    };
    for (top, members, expected) in [(0.5, 3, 0.5), (0.75, 3, 0.7), (1.0, 3, 0.9), (1.0, 1, 0.1)] {
        assert!((confidence(top, members) - expected).abs() < 1e-6);
    }
}

#[test]
fn a_filter_or_curve_that_does_not_fit_is_refused() {
    for (pointer, value, phrase) in [
        ("/code/filter", json!(null), "needs a `code.filter`"),
        ("/code/filter/weights", json!([1, 2]), "16 weights"),
        ("/code/filter/bias", json!([i32::MIN]), "a bias"),
        ("/code/confidence", json!([[[0.5, 0.5]]]), "3 lists"),
        ("/code/confidence/1", json!([]), "3 lists"),
        ("/code/confidence/1", json!([[0.5, 0.5], [0.5, 0.6]]), "rising gap"),
        ("/code/confidence/1", json!([[0.5, 1.5]]), "from 0 to 1"),
    ] {
        assert_refused(learned("parity", 1).set(pointer, value).open(), &[phrase]);
    }
}

#[test]
fn garbage_is_not_plausible() {
    let bundle = three_classes("logits");
    for role in bundle.roles() {
        assert!(bundle.is_plausible(role, &[-50.0, 0.0, 50.0].into()));
        assert!(!bundle.is_plausible(role, &[0.0; 2].into()));
        for bad in [f32::NAN, f32::NEG_INFINITY, f32::MAX] {
            assert!(!bundle.is_plausible(role, &[0.0, bad, 0.0].into()));
        }
    }
}

#[test]
fn a_label_that_a_siblings_misplaced_probability_explains_is_steered() {
    let bundle = learned("parity", 1).open().unwrap();
    let (a, b, c) = ([0.8, 0.1, 0.1, 0.0], [0.0, 1.0, 0.0, 0.0], [0.1, 0.1, 0.1, 0.7]);
    let rebuild = |a: [f32; 4], seen: [f32; 4]| {
        let parity = [
            a[0] + c[2],
            a[1] + seen[3],
            seen[0] + a[2],
            seen[1] + c[3],
            c[0] + seen[2],
            c[1] + a[3],
        ];
        let it = bundle.decode(FULL, 0, &parity.into(), &[None, Some(b.into()), Some(c.into())]);
        (tailcut_bundle::top_class(&it.output), it.is_steered)
    };
    assert_eq!(rebuild(a, b), (0, false));
    assert_eq!(rebuild(a, [1.0, 0.0, 0.0, 0.0]), (2, true));
    assert_eq!(
        rebuild([0.1, 0.1, 0.8, 0.0], [0.0, 0.0, 1.0, 0.0]),
        (2, false),
        "it lies elsewhere"
    );
}
