//! The model of what follows a network's convolutions, which ONNX Runtime still runs.

use std::collections::HashSet;

use anyhow::Result;
use bytes::Bytes;
use prost::Message;
use tailcut_bundle::onnx::{GRAPH, INITIALIZER, INPUT, NODE, Node, Port, Tensor, VALUE_INFO};
use tailcut_bundle::protobuf::{fields, put};

/// The model without its first `skipped` nodes, and with what they give as one more input.
pub fn of(model: &Bytes, nodes: &[Node], skipped: usize, input: &Port) -> Result<Vec<u8>> {
    let read: HashSet<_> = nodes[skipped..].iter().flat_map(|it| &it.inputs).collect();
    let (mut head, mut graph, mut skipped) = (Vec::new(), Vec::new(), 0..skipped);
    for field in fields(model)? {
        if field.tag != GRAPH {
            head.extend(field.whole);
            continue;
        }
        for field in fields(field.value)? {
            let is_kept = match field.tag {
                NODE => skipped.next().is_none(),
                INITIALIZER => read.contains(&Tensor::decode(model.slice_ref(field.value))?.name),
                tag => tag != VALUE_INFO,
            };
            if is_kept {
                graph.extend(field.whole);
            }
        }
    }
    put(&mut graph, INPUT, &input.encode_to_vec());
    put(&mut head, GRAPH, &graph);
    Ok(head)
}
