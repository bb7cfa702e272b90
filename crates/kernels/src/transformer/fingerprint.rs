//! Knowing a block of the graph by a hash of all that it computes.

use std::collections::HashMap;

use prost::Message;
use tailcut_bundle::onnx::{Node, Tensor};
use tailcut_bundle::sha256;

/// Of the blocks that `writing.py` makes. Stored bundles have them, so these may never change.
pub const STEM: u128 = 0xb663a6812954223e379f94d520d521ce;
pub const NORM: u128 = 0x876b5c21657a51303c23301a3998ab32;
pub const LAYER: u128 = 0x22e7764b504fc683c5c81e9b1969b5e5;

/// Of the last node's output, as a function of `input` and of the constants whose names have the
/// `prefix`. Other constants count by their values, and no other name counts. `None` if the nodes
/// read anything else.
pub fn of(
    nodes: &[Node],
    input: &str,
    prefix: &str,
    constants: &HashMap<&str, &Tensor>,
) -> Option<u128> {
    let hash = |parts: &[&[u8]]| {
        let hashes = parts.iter().flat_map(|it| sha256(it).0);
        u128::from_le_bytes(*sha256(&Vec::from_iter(hashes)).0.first_chunk().expect("it is longer"))
    };
    let of_constant = |name: &str| {
        let Tensor { shape, element, raw, .. } = constants.get(name)?;
        if let Some(role) = name.strip_prefix(prefix) {
            return Some(hash(&[b"parameter", role.as_bytes()]));
        }
        let shape = bytemuck::cast_slice(shape);
        (!raw.is_empty()).then(|| hash(&[b"constant", shape, &element.to_le_bytes(), raw]))
    };
    let (mut known, mut last) = (HashMap::from([(input, hash(&[b"input"]))]), None);
    for Node { inputs, outputs, operator, attributes, domain } in nodes {
        let [output] = &outputs[..] else { return None };
        let inputs =
            inputs.iter().map(|it| known.get(it.as_str()).copied().or_else(|| of_constant(it)));
        let inputs: Vec<u128> = inputs.collect::<Option<_>>()?;
        let attributes = attributes.iter().flat_map(Message::encode_length_delimited_to_vec);
        let (inputs, attributes) = (bytemuck::cast_slice(&inputs), &Vec::from_iter(attributes));
        let made = hash(&[domain.as_bytes(), operator.as_bytes(), attributes, inputs]);
        known.insert(output.as_str(), made);
        last = Some(made);
    }
    last
}
