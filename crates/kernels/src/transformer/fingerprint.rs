//! Knowing a block of the graph by a hash of all that it computes.

use std::collections::HashMap;

use prost::Message;
use tailcut_bundle::onnx::{Node, Tensor};
use tailcut_bundle::sha256;

/// Of the blocks that `writing.py` makes. Stored bundles have them, so these may never change.
pub const STEM: u128 = 0xb663a6812954223e379f94d520d521ce;
pub const NORM: u128 = 0x876b5c21657a51303c23301a3998ab32;
pub const LAYER: u128 = 0x22e7764b504fc683c5c81e9b1969b5e5;
pub const TILES: u128 = 0x8a555036167ea81f8b885cfbc65d5aef;
pub const MERGING: u128 = 0xbd76e34038d72178c59a0cb2892d98ee;
pub const WEIGHTED: u128 = 0xebc30f500a2b4a4cfd63f44f5950982b;

/// Of the `outputs`, as functions of the `inputs` and of the constants whose names have the `prefix`.
/// Other constants count by their values, and no other name counts. `None` if they need anything else.
pub fn of(
    nodes: &[Node],
    (inputs, outputs): (&[String], &[String]),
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
    let roles = inputs.iter().zip(["input", "counts"]);
    let mut known =
        HashMap::<_, _>::from_iter(roles.map(|(it, role)| (it, hash(&[role.as_bytes()]))));
    for Node { inputs, outputs: given, operator, attributes, domain } in nodes {
        let inputs = inputs.iter().map(|it| known.get(it).copied().or_else(|| of_constant(it)));
        let Some(inputs) = inputs.collect::<Option<Vec<u128>>>() else { continue };
        let attributes = attributes.iter().flat_map(Message::encode_length_delimited_to_vec);
        let (inputs, attributes) = (bytemuck::cast_slice(&inputs), &Vec::from_iter(attributes));
        let made = hash(&[domain.as_bytes(), operator.as_bytes(), attributes, inputs]);
        known.extend(given.iter().zip((0..).map(|place| made.wrapping_add(place))));
        if let Some(found) =
            outputs.iter().map(|it| known.get(it).copied()).collect::<Option<Vec<_>>>()
        {
            return found.into_iter().reduce(|a, b| hash(&[bytemuck::cast_slice(&[a, b])]));
        }
    }
    None
}
