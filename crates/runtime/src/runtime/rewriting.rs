//! Changing a model's nodes without dropping the fields that we do not know.

use anyhow::Result;
use prost::Message;
use tailcut_bundle::onnx::{GRAPH, NODE, Node};
use tailcut_bundle::protobuf::{fields, put};

const FUNCTION: u32 = 25;
const FUNCTIONS_NODE: u32 = 7;
const INPUT: u32 = 1;
const OUTPUT: u32 = 2;
const NAME: u32 = 3;
pub const ATTRIBUTE: u32 = 5;
const SUBGRAPH: u32 = 6;

/// Given a node's bytes and what they say, the nodes that take its place, if any do.
pub type Replace<'a> = &'a dyn Fn(&[u8], Node) -> Result<Option<Vec<Vec<u8>>>>;

/// In the model's graph, its functions, and all of their branches and loops.
pub fn replace_nodes(model: &[u8], replace: Replace) -> Result<Vec<u8>> {
    let model = edited(model, GRAPH, |it| replace_in(it, NODE, replace))?;
    edited(&model, FUNCTION, |it| replace_in(it, FUNCTIONS_NODE, replace))
}

fn replace_in(graph: &[u8], node_tag: u32, replace: Replace) -> Result<Vec<u8>> {
    let mut copy = Vec::new();
    for field in fields(graph)? {
        if field.tag != node_tag {
            copy.extend_from_slice(field.whole);
        } else if let Some(nodes) = replace(field.value, Node::decode(field.value)?)? {
            nodes.iter().for_each(|node| put(&mut copy, node_tag, node));
        } else {
            let in_subgraph = |it: &_| edited(it, SUBGRAPH, |it| replace_in(it, NODE, replace));
            put(&mut copy, node_tag, &edited(field.value, ATTRIBUTE, in_subgraph)?);
        }
    }
    Ok(copy)
}

/// The node with other inputs and outputs, and no name.
pub fn rewired(node: &[u8], inputs: &[String], outputs: &[String]) -> Result<Vec<u8>> {
    let mut copy = Vec::new();
    inputs.iter().for_each(|name| put(&mut copy, INPUT, name.as_bytes()));
    outputs.iter().for_each(|name| put(&mut copy, OUTPUT, name.as_bytes()));
    for field in fields(node)?.into_iter().filter(|it| ![INPUT, OUTPUT, NAME].contains(&it.tag)) {
        copy.extend_from_slice(field.whole);
    }
    Ok(copy)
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
