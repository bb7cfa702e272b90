//! In training mode, batch normalisation writes its running statistics over its weights, which a seal
//! would take for damage. If nothing reads them, a momentum of 1 stops that and changes no output.

use std::collections::HashSet;

use anyhow::Result;
use bytes::Bytes;
use prost::Message;
use tailcut_bundle::onnx::{Attribute, GRAPH, Graph, Model, NODE, Node};
use tailcut_bundle::protobuf::{fields, put};

const ATTRIBUTE: u32 = 5;
const SUBGRAPH: u32 = 6;
/// An attribute's kind.
const FLOAT: i32 = 1;

pub fn frozen(model: Vec<u8>) -> Result<Vec<u8>> {
    let (model, mut read, mut is_training) = (Bytes::from(model), HashSet::new(), false);
    let mut graphs = Vec::from_iter(Model::decode(model.clone())?.graph);
    while let Some(Graph { nodes, outputs, .. }) = graphs.pop() {
        read.extend(outputs.into_iter().map(|port| port.name));
        for node in nodes {
            is_training |= trains(&node);
            read.extend(node.inputs.into_iter().filter(|name| !name.is_empty()));
            graphs.extend(node.attributes.into_iter().filter_map(|it| it.graph));
        }
    }
    if is_training { edited(&model, GRAPH, |it| freeze(it, &read)) } else { Ok(model.into()) }
}

fn trains(node: &Node) -> bool {
    node.operator == "BatchNormalization" && node.outputs.len() > 1
}

fn freeze(graph: &[u8], read: &HashSet<String>) -> Result<Vec<u8>> {
    edited(graph, NODE, |bytes| {
        let node = Node::decode(bytes)?;
        if !trains(&node) || node.outputs[1..].iter().any(|name| read.contains(name)) {
            return edited(bytes, ATTRIBUTE, |it| edited(it, SUBGRAPH, |it| freeze(it, read)));
        }
        let mut copy = Vec::new();
        for field in fields(bytes)? {
            if field.tag != ATTRIBUTE || Attribute::decode(field.value)?.name != "momentum" {
                copy.extend_from_slice(field.whole);
            }
        }
        let one = Attribute { name: "momentum".into(), float: 1.0, kind: FLOAT, ..<_>::default() };
        put(&mut copy, ATTRIBUTE, &one.encode_to_vec());
        Ok(copy)
    })
}

/// The message, with each field of this tag edited.
fn edited(message: &[u8], tag: u32, edit: impl Fn(&[u8]) -> Result<Vec<u8>>) -> Result<Vec<u8>> {
    let mut copy = Vec::new();
    for field in fields(message)? {
        match field.tag == tag {
            true => put(&mut copy, tag, &edit(field.value)?),
            false => copy.extend_from_slice(field.whole),
        }
    }
    Ok(copy)
}
