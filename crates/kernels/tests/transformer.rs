//! A stored model keeps its bits. It has random weights, and was made by `quantise` in
//! `tests/test_transformer_kernels.py`.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use tailcut_bundle::sha256;
use tailcut_kernels::crew::{Crew, Threads, Work};
use tailcut_kernels::{Encoder, EncoderSpace, Failure, Images, InstructionSet};

const MODEL: &[u8] = include_bytes!("data/encoder.onnx");
/// Of what ONNX Runtime gives for the last norm.
const SHA256: &str = "f869f1d2e33790adbdc8ff69098d94ae56323698137423758fc82db609027b2b";

fn open(set: InstructionSet) -> (Encoder, EncoderSpace) {
    let (encoder, _) = Encoder::split(MODEL.into(), &[[1, 3, 30, 30]], set).unwrap();
    let space = encoder.working_space().unwrap();
    (encoder, space)
}

fn run(
    (encoder, space): &mut (Encoder, EncoderSpace),
    crew: &dyn Crew,
    stop: &AtomicBool,
) -> Result<String, Failure> {
    let image = Vec::from_iter((0..2700).map(|it| (it * it % 251) as f32 / 64.0 - 2.0));
    Ok(sha256(&encoder.run((0, Images::Floats(&image)), space, (crew, stop))?.data).to_string())
}

#[test]
fn every_instruction_set_and_number_of_threads_gives_the_runtimes_bits() {
    for mut opened in InstructionSet::available().map(open) {
        for threads in [1, 2, 5] {
            assert_eq!(run(&mut opened, &Threads(threads), &false.into()).unwrap(), SHA256);
        }
    }
}

/// Sets the flag as the piece with that number begins, and counts the pieces.
struct Stopping<'a>(&'a AtomicBool, usize, AtomicUsize);

impl Crew for Stopping<'_> {
    fn share(&self, work: Work) {
        work(&|| {
            self.0.store(self.2.fetch_add(1, Relaxed) == self.1, Relaxed);
            false
        });
    }
}

#[test]
fn a_run_stops_after_any_piece_and_leaves_no_trace_in_the_next() {
    for mut opened in InstructionSet::available().take(1).map(open) {
        for piece in 0..25 {
            let stop = AtomicBool::new(false);
            let crew = Stopping(&stop, piece, 0.into());
            assert!(matches!(run(&mut opened, &crew, &stop), Err(Failure::Stopped)));
            assert_eq!(crew.2.into_inner(), piece + 1);
            assert_eq!(run(&mut opened, &Threads(1), &false.into()).unwrap(), SHA256);
        }
    }
}

#[test]
fn an_image_of_another_size_is_refused() {
    for set in InstructionSet::available() {
        assert!(Encoder::split(MODEL.into(), &[[1, 3, 30, 35]], set).is_err());
    }
}

#[test]
fn a_parity_model_that_merges_tokens_gives_the_runtimes_bits_in_each_size() {
    let (shapes, model) = ([[3, 3, 25, 25], [1, 3, 30, 30]], include_bytes!("data/parity.onnx"));
    let expected = [
        "93b0468b51902f15d5d019368fa786eb76a8b8688ba8cf7d0e967f985a6a6ae5",
        "f821301fa447881b3c231cc97fd8f5bb3c3b6e6a4470ce915a7113740468134f",
    ];
    for set in InstructionSet::available() {
        let (encoder, _) = Encoder::split(model[..].into(), &shapes, set).unwrap();
        let mut space = encoder.working_space().unwrap();
        for (shape, threads) in [(0, 1), (1, 1), (0, 3)] {
            let pixels = (0..shapes[shape].iter().product()).map(|it: usize| (it * it % 251) as u8);
            let input = (shape, Images::Bytes(&Vec::from_iter(pixels)));
            let given = encoder.run(input, &mut space, (&Threads(threads), &false.into())).unwrap();
            assert_eq!(sha256(&given.data).to_string(), expected[shape]);
        }
    }
}
