//! A hash of all that enters a model's steps.
//!
//! Two machines can give the same outputs for every probe, and still differ in the last bit of a float
//! that some other input puts on the edge of a step. Those floats differ on nearly every input.

use std::collections::BTreeSet;

use anyhow::Result;
use bytes::Bytes;
use prost::Message;
use tailcut_bundle::onnx::{self, Model};
use tailcut_bundle::{Bundle, hides_steps, sha256, step_inputs};
use tailcut_core::Role;

use super::{Device, outputs, processor, saturation, value};
use crate::library;

/// It is of the graph as the runtime has optimised it. Processors lay that one's tensors out in their
/// own ways, so it leaves out the order of values and of tensors, and the zeros that may pad them.
pub fn trace<'a>(
    bundle: &Bundle,
    (device, optimised): (Device, Bytes),
    inputs: impl Iterator<Item = &'a [u8]>,
) -> Result<u64> {
    let graph = Model::decode(optimised.clone())?.graph.unwrap_or_default();
    let is_hidden = |name: &&str| {
        graph.inputs.iter().chain(&graph.outputs).all(|it| it.name != *name)
            && !name.starts_with(saturation::ADDED)
    };
    let hidden =
        Vec::from_iter(step_inputs(&graph).into_iter().filter(is_hidden).map(String::from));
    // What we cannot see is trusted only on the same vectors.
    let unseen = if hides_steps(&graph) { processor().vectors().into() } else { String::new() };
    drop(graph);
    let mut session =
        device.open(library::environment()?, &onnx::with_outputs(optimised.into(), &hidden))?;

    let elements = Vec::from_iter(session.outputs().iter().map(outputs::element));
    let mut sums = BTreeSet::new();
    for input in inputs {
        let image = &bundle.tensors(Role::Model, input)?[0];
        let given = session.run(vec![(image.name, value(image)?)])?;
        for (place, element) in elements.iter().enumerate() {
            let Some(element) = element else { continue };
            let tensor = outputs::tensor(&given[place], *element)?;
            sums.insert(element.values(&tensor.data).map(mix).fold(0, u64::wrapping_add));
        }
    }
    let hash =
        sha256(&Vec::from_iter(sums.into_iter().flat_map(u64::to_le_bytes).chain(unseen.bytes())));
    Ok(u64::from_le_bytes(*hash.0.first_chunk().expect("it is longer")))
}

/// Spreads a value's bits, so that no two changes cancel in a sum. Zero stays zero. Stored traces
/// were made with this, so it must never change.
fn mix(value: &[u8]) -> u64 {
    let bits = value.iter().fold(0, |bits: u64, &byte| bits.rotate_left(8) ^ u64::from(byte));
    let bits = bits.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
