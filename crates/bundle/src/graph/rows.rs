//! Follows the batch axis through a graph, to show that no row's output depends on another row.
//!
//! Every tensor on the way must be one of three kinds:
//! - It has one [`Side::Batch`]. Along that side each row owns an equal stretch, in order, which
//!   holds what the tensor would hold if that row ran alone.
//! - It has none, and is the same whatever the input and however many rows there are.
//! - It is a shape in the making, whose `content` we know and may count the rows.
//!
//! An operator that is not known to keep this so ends the proof, and then nothing is batched.

use std::collections::HashMap;

use super::operators;
use super::tensor::{Side, Tensor};
use crate::onnx::{self, Model};

/// Nobody can give such a model a second row.
pub fn takes_one_row(model: &Model) -> bool {
    let is_fed =
        |graph: &onnx::Graph, name: &str| graph.initializers.iter().all(|it| it.name != name);
    model.graph.iter().any(|graph| {
        let mut inputs = graph.inputs.iter().filter(|input| is_fed(graph, &input.name));
        inputs.all(|input| matches!(input.shape().as_deref(), Some([1, ..])))
    })
}

/// The outputs whose first side counts what an operator picked from the input, such as boxes.
pub fn lists(graph: &onnx::Graph) -> Vec<String> {
    const PICKING: [&str; 4] = ["Compress", "NonMaxSuppression", "NonZero", "Unique"];
    let is_fed =
        |it: &&onnx::Port| graph.initializers.iter().all(|weights| weights.name != it.name);
    let Some(input) = graph.inputs.iter().find(is_fed) else { return Vec::new() };
    // Each tensor that depends on the input's values, and whether it does through a pick.
    let mut varying = HashMap::from([(&input.name, false)]);
    for node in graph.nodes.iter().filter(|it| it.operator != "Shape") {
        if let Some(&was_picked) = node.inputs.iter().filter_map(|it| varying.get(it)).max() {
            let is_picked = was_picked || PICKING.contains(&&*node.operator);
            varying.extend(node.outputs.iter().map(|it| (it, is_picked)));
        }
    }
    let has_rows = |it: &onnx::Port| {
        matches!(it.shape().as_deref(), Some([1, ..]))
            || it.first_side().is_some() && it.first_side() == input.first_side()
    };
    let lists =
        graph.outputs.iter().filter(|it| varying.get(&it.name) == Some(&true) && !has_rows(it));
    lists.map(|it| it.name.clone()).collect()
}

/// Says where the proof ends, if it does.
pub fn follow(model: &Model) -> Result<(), String> {
    let graph = model.graph.as_ref().ok_or("it has no graph")?;
    let mut tensors: HashMap<&str, Tensor> =
        graph.initializers.iter().map(|it| (&*it.name, Tensor::constant(it))).collect();
    // Old exporters list the weights among the inputs.
    let inputs: Vec<_> =
        graph.inputs.iter().filter(|it| !tensors.contains_key(&*it.name)).collect();
    for input in inputs {
        let shape = match input.shape().as_deref() {
            Some([_, row @ ..]) => {
                let side = |&length| if length > 0 { Side::Is(length) } else { Side::Steady };
                [Side::Batch].into_iter().chain(row.iter().map(side)).collect()
            }
            _ => return Err(format!("its input `{}` declares no shape", input.name)),
        };
        tensors.insert(&input.name, Tensor::shaped(shape));
    }
    if !model.functions.is_empty() {
        return Err("it defines operators of its own".into());
    }

    let standard = model.opsets.iter().find(|opset| matches!(&*opset.domain, "" | "ai.onnx"));
    let opset = standard.map_or(0, |opset| opset.version);
    for node in &graph.nodes {
        let given = |name: &String| match name.as_str() {
            "" => Some(None),
            name => tensors.get(name).map(Some),
        };
        let inputs: Option<Vec<_>> = node.inputs.iter().map(given).collect();
        let output = inputs.and_then(|inputs| operators::apply(node, &inputs, opset));
        let Some(output) = output else {
            let name = node.outputs.first().map_or("", String::as_str);
            return Err(format!("the {} that gives `{name}` may mix them", node.operator));
        };
        // Further outputs, such as a pool's indices, stay unknown: whatever reads one ends the proof.
        let known = if node.operator == "Split" { node.outputs.len() } else { 1 };
        tensors.extend(node.outputs.iter().take(known).map(|name| (&**name, output.clone())));
    }

    let leads =
        |name: &str| tensors.get(name).and_then(|it| it.shape.first()) == Some(&Side::Batch);
    match graph.outputs.iter().find(|output| !leads(&output.name)) {
        Some(output) => Err(format!("its output `{}` does not start with them", output.name)),
        None => Ok(()),
    }
}
