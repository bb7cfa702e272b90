//! What a model's graph shows about it, whatever its input. No set of trial inputs could.

mod operators;
mod rows;
#[cfg(test)]
mod tests;

use crate::onnx::{Model, Node};

const RANDOM: &[&str] = &[
    "Bernoulli",
    "Multinomial",
    "RandomNormal",
    "RandomNormalLike",
    "RandomUniform",
    "RandomUniformLike",
];

#[derive(Clone, Debug)]
pub struct Graph {
    /// Why a row of a batch might not get the output that it gets alone. `None` if it always does.
    pub mixes_rows: Option<String>,
    /// It draws random numbers, so two right outputs for one input can differ.
    pub is_random: bool,
    /// It has loops, branches or operators of its own, so its input may decide how long it runs.
    pub may_hang: bool,
}

impl Graph {
    pub(crate) fn of(model: &Model) -> Self {
        let functions = model.functions.iter().map(|function| &function.nodes);
        let bodies = model.graph.iter().map(|graph| &graph.nodes).chain(functions);
        let nodes: Vec<&Node> = bodies.flat_map(|nodes| with_nested(nodes)).collect();
        let draws = |node: &&Node| {
            // The third input of a dropout says whether it is still training.
            RANDOM.contains(&&*node.operator) || node.operator == "Dropout" && node.inputs.len() > 2
        };
        let is_opaque = |node: &&Node| {
            !matches!(&*node.domain, "" | "ai.onnx" | "com.microsoft")
                || node.attributes.iter().any(|attribute| attribute.graph.is_some())
        };
        Self {
            mixes_rows: rows::follow(model).err(),
            is_random: nodes.iter().any(draws),
            may_hang: nodes.iter().any(is_opaque),
        }
    }
}

fn with_nested(nodes: &[Node]) -> Vec<&Node> {
    let graphs = nodes.iter().flat_map(|node| &node.attributes).flat_map(|it| &it.graph);
    nodes.iter().chain(graphs.flat_map(|graph| with_nested(&graph.nodes))).collect()
}
