//! In training mode, batch normalisation writes its running statistics over its weights. A seal would
//! take that for damage, and one query could change the next one's answer. A momentum of 1 stops it.
//! If the statistics are read, the layer then runs again as it was, on copies of them.

use std::collections::HashSet;

use anyhow::Result;
use bytes::Bytes;
use prost::Message;
use tailcut_bundle::onnx::{Attribute, Graph, Model, Node, Port};
use tailcut_bundle::protobuf::{fields, put};

use super::rewriting::{ATTRIBUTE, replace_nodes, rewired};

/// An attribute's kind.
const FLOAT: i32 = 1;

pub fn frozen(model: Vec<u8>) -> Result<Vec<u8>> {
    let (model, mut read, mut is_training) = (Bytes::from(model), HashSet::new(), false);
    let Model { graph, functions, .. } = Model::decode(model.clone())?;
    let bodies = functions.into_iter().map(|it| Graph {
        nodes: it.nodes,
        outputs: it.outputs.iter().map(|name| Port::named(name)).collect(),
        ..Graph::default()
    });
    let mut graphs = Vec::from_iter(bodies.chain(graph));
    while let Some(Graph { nodes, outputs, .. }) = graphs.pop() {
        read.extend(outputs.into_iter().map(|port| port.name));
        for node in nodes {
            is_training |= trains(&node);
            read.extend(node.inputs.into_iter().filter(|name| !name.is_empty()));
            graphs.extend(node.attributes.into_iter().filter_map(|it| it.graph));
        }
    }
    if !is_training {
        return Ok(model.into());
    }
    replace_nodes(&model, &|bytes, node| {
        Ok(Some(if !trains(&node) {
            return Ok(None);
        } else if node.outputs[1..].iter().any(|name| read.contains(name)) {
            on_copies(bytes, node)?
        } else {
            vec![with_full_momentum(bytes)?]
        }))
    })
}

fn trains(node: &Node) -> bool {
    node.operator == "BatchNormalization" && node.outputs.len() > 1
}

fn with_full_momentum(layer: &[u8]) -> Result<Vec<u8>> {
    let mut copy = Vec::new();
    for field in fields(layer)? {
        if field.tag != ATTRIBUTE || Attribute::decode(field.value)?.name != "momentum" {
            copy.extend_from_slice(field.whole);
        }
    }
    let one = Attribute { name: "momentum".into(), float: 1.0, kind: FLOAT, ..<_>::default() };
    put(&mut copy, ATTRIBUTE, &one.encode_to_vec());
    Ok(copy)
}

/// The copies are of a frozen layer's outputs, since the optimiser would make a weight's copy a weight.
fn on_copies(layer: &[u8], Node { mut inputs, outputs, .. }: Node) -> Result<Vec<Vec<u8>>> {
    let frozen =
        Vec::from_iter((0..outputs.len()).map(|at| format!("tailcut/{}/{at}", outputs[0])));
    let mut nodes = vec![rewired(&with_full_momentum(layer)?, &inputs, &frozen)?];
    for (input, kept) in inputs.iter_mut().skip(3).zip(&frozen[1..]) {
        *input = kept.clone();
        for _ in 0..2 {
            let inputs = vec![input.clone()];
            input.push_str("/negated");
            let outputs = vec![input.clone()];
            nodes.push(
                Node { operator: "Neg".into(), inputs, outputs, ..Node::default() }.encode_to_vec(),
            );
        }
    }
    nodes.push(rewired(layer, &inputs, &outputs)?);
    Ok(nodes)
}
