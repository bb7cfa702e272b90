//! The model of what follows the kernels' part, which ONNX Runtime still runs.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use prost::Message;
use tailcut_bundle::onnx::{
    GRAPH, INITIALIZER, INPUT, Model, NODE, Node, Port, Tensor, VALUE_INFO,
};
use tailcut_bundle::protobuf::{fields, put};

/// All of the model that its outputs still need, once `given` is one more input.
pub fn after(model: &Bytes, given: &Port) -> Result<Vec<u8>> {
    let whole = Model::decode(model.clone())?.graph.context("it has no graph")?;
    let mut read: HashSet<_> = whole.outputs.iter().map(|it| &it.name).collect();
    let mut are_kept = Vec::from_iter(whole.nodes.iter().rev().map(|node| {
        let is_kept = node.outputs.iter().any(|it| read.contains(it) && *it != given.name);
        read.extend(node.inputs.iter().filter(|it| is_kept && !it.is_empty()));
        is_kept.then_some(node)
    }));
    let is_light = |it: &&Node| {
        !it.operator.ends_with("Conv") && it.attributes.iter().all(|it| it.graph.is_none())
    };
    ensure!(
        are_kept.iter().flatten().all(is_light),
        "its head has a convolution, a branch or a loop"
    );
    let (mut head, mut graph) = (Vec::new(), Vec::new());
    for field in fields(model)? {
        if field.tag != GRAPH {
            head.extend(field.whole);
            continue;
        }
        for field in fields(field.value)? {
            let is_kept = match field.tag {
                NODE => are_kept.pop().flatten().is_some(),
                INITIALIZER => read.contains(&Tensor::decode(model.slice_ref(field.value))?.name),
                INPUT => read.contains(&Port::decode(field.value)?.name),
                tag => tag != VALUE_INFO,
            };
            if is_kept {
                graph.extend(field.whole);
            }
        }
    }
    put(&mut graph, INPUT, &given.encode_to_vec());
    put(&mut head, GRAPH, &graph);
    Ok(head)
}
