//! Floats travel as pixels whenever that loses nothing, and large groups are encoded only when read.

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tailcut_bundle::{Bundle, Input};
use tailcut_core::Code;

use crate::support::{Scratch, bytes_of};

const MEAN: [f32; 3] = [0.485, 0.456, 0.406];
const STD: [f32; 3] = [0.229, 0.224, 0.225];
const VALUES: usize = 3 * 64 * 64;

fn float_model(layout: &str) -> Bundle {
    let shape = if layout == "CHW" { [3, 64, 64] } else { [64, 64, 3] };
    let input = json!({"name": "image", "datatype": "FP32", "shape": shape, "layout": layout,
                       "mean": MEAN.map(|mean| mean * 255.0), "std": STD.map(|std| std * 255.0)});
    Scratch::coded("sum", 2, [3, 64, 64]).set("/input", input).open().unwrap()
}

fn tensor(layout: &str, normalise: impl Fn(f32, usize) -> f32) -> Vec<f32> {
    let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
    let channel = |index| if layout == "CHW" { index / (64 * 64) } else { index % 3 };
    (0..VALUES).map(|index| normalise(rng.random::<u8>().into(), channel(index))).collect()
}

#[test]
fn packing_keeps_every_bit_and_gives_the_same_parity_query() {
    for layout in ["CHW", "HWC"] {
        let bundle = float_model(layout);
        let spec = &bundle.manifest().input;
        let ours = tensor(layout, |pixel, c| (pixel - MEAN[c] * 255.0) / (STD[c] * 255.0));
        let torchvisions = tensor(layout, |pixel, c| (pixel / 255.0 - MEAN[c]) / STD[c]);
        let parity = |row| bundle.encode(bundle.best_size(1).unwrap(), &[Input::from(row)]);
        for (floats, length) in [(ours, VALUES), (torchvisions, VALUES + 3 * 256 * 4)] {
            let sent = Bytes::copy_from_slice(&bytes_of(&floats));
            let row = spec.pack(&sent).unwrap();
            assert_eq!((row.len(), spec.check(&row)), (length, Ok(())));
            assert_eq!(*spec.tensor(&row), *sent);
            assert_eq!(parity(row).as_ref(), parity(sent).as_ref());

            for index in [0, VALUES / 2, VALUES - 1] {
                let mut off_the_grid = floats.clone();
                off_the_grid[index] = off_the_grid[index].next_up();
                assert_eq!(spec.pack(&bytes_of(&off_the_grid)), None);
            }
        }
    }
}

#[test]
fn a_large_group_is_encoded_by_whoever_first_reads_it() {
    let bundle = float_model("CHW");
    let members = [10, 30].map(|pixel| Input::from(Bytes::from(vec![pixel; VALUES])));
    let parity = bundle.encode(bundle.best_size(2).unwrap(), &members);
    assert!(!parity.is_encoded());
    assert_eq!(parity.clone().as_ref()[..VALUES], [20; VALUES]);
    assert!(parity.is_encoded());
}
