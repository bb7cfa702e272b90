//! What a model's graph shows about it, whatever its input. No set of trial inputs could.

mod operators;
mod rows;
mod tensor;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use crate::onnx::{self, Model, Node, Tensor};

const RANDOM: &[&str] = &[
    "Bernoulli",
    "Multinomial",
    "RandomNormal",
    "RandomNormalLike",
    "RandomUniform",
    "RandomUniformLike",
];

/// They can make a tensor of any size, and then one operator of any duration.
const SIZING: &[&str] =
    &["ConstantOfShape", "Expand", "OneHot", "Pad", "Range", "Resize", "Tile", "Upsample"];

const SMOOTH: &[&str] =
    &["Erf", "Gelu", "HardSigmoid", "HardSwish", "LayerNormalization", "Sigmoid", "Softmax"];
/// With those, the operators of ordinary networks. None turns a small change into a step.
const CONTINUOUS: &str = "Add AveragePool BatchNormalization Clip Concat Conv Div Dropout Expand \
    Flatten Gather Gemm GlobalAveragePool GlobalMaxPool Identity LeakyRelu LogSoftmax MatMul MaxPool \
    Mul PRelu Pad Pow ReduceL2 ReduceMean Relu Reshape Slice Split Sqrt Squeeze Sub Tanh Transpose \
    Unsqueeze";
const MANY_CONVOLUTIONS: usize = 8;

#[derive(Clone, Debug)]
pub struct Graph {
    /// Why a row of a batch might not get the output that it gets alone. `None` if it always does.
    pub mixes_rows: Option<String>,
    /// The outputs whose first side is not the batch's, even where it happens to be as long.
    pub lists: Vec<String>,
    /// It draws random numbers, so two right outputs for one input can differ.
    pub is_random: bool,
    /// A dropout draws some of them.
    pub drops_out: bool,
    /// Of its dropouts, or of its functions that may pass one on to a dropout.
    pub seeds: Vec<i64>,
    /// Its input may decide how long it runs: by a loop, a size, or an operator of its own.
    pub may_hang: bool,
    /// It has a branch, a loop or an operator of its own, so one run may not show all that it does.
    pub is_opaque: bool,
    /// It computes in 8 or 16 bits, where two processors can differ by a whole step.
    pub rounds_coarsely: bool,
    /// It has weights of a full 8 bits, whose sums some processors [cut short](crate::NumericClass::saturates).
    pub may_saturate: bool,
    /// Its outputs move no more than in proportion to its input.
    pub is_continuous: bool,
    /// It has many convolutions, and none of the usual gates, smooth activations or norms among them.
    pub is_convolutional: bool,
}

impl Graph {
    pub(crate) fn of(model: &Model) -> Self {
        let functions = model.functions.iter().map(|function| &function.nodes);
        let bodies = model.graph.iter().map(|graph| &graph.nodes).chain(functions);
        let nodes: Vec<&Node> = bodies.flat_map(|nodes| with_nested(nodes)).collect();
        let draws = |node: &&Node| {
            // The third input of a dropout says whether it is still training.
            let trains = node.inputs.get(2).is_some_and(|it| !is_false(model, &nodes, it));
            RANDOM.contains(&&*node.operator) || node.operator == "Dropout" && trains
        };
        let is_quantised = |node: &&Node| {
            ["Quantize", "QLinear", "Integer", "NBits"].iter().any(|it| node.operator.contains(it))
        };
        let mut weights = model.graph.iter().flat_map(|graph| &graph.initializers);
        let branches = |node: &&Node| node.attributes.iter().any(|it| it.graph.is_some());
        let is_opaque = |node: &&Node| {
            !matches!(&*node.domain, "" | "ai.onnx" | "com.microsoft") || branches(node)
        };
        // Where the rows can be followed, every size is shown to be the same for any input too.
        let proof = rows::follow(model);
        let has_open_size = |node: &&Node| proof.is_err() && SIZING.contains(&&*node.operator);
        let others = nodes.iter().filter(|node| !RANDOM.contains(&&*node.operator));
        let seeds = BTreeSet::from_iter(others.filter_map(|node| node.int("seed")));
        let drops_out = nodes.iter().any(|node| node.operator == "Dropout" && draws(node));
        let is_convolution = |node: &&Node| node.operator.ends_with("Conv");
        let body = &nodes[..nodes.iter().rposition(is_convolution).map_or(0, |it| it + 1)];
        let rounds_coarsely =
            nodes.iter().any(is_quantised) || weights.any(|it| onnx::HALVES.contains(&it.element));
        Self {
            is_convolutional: body.iter().copied().filter(is_convolution).count()
                >= MANY_CONVOLUTIONS
                && !body.iter().any(|node| SMOOTH.contains(&&*node.operator)),
            is_random: nodes.iter().any(draws),
            drops_out,
            seeds: seeds.into_iter().collect(),
            may_hang: nodes.iter().any(|node| is_opaque(node) || has_open_size(node)),
            is_opaque: nodes.iter().any(is_opaque),
            rounds_coarsely,
            may_saturate: model.graph.iter().flat_map(|it| &it.initializers).any(is_wide),
            is_continuous: !rounds_coarsely
                && !nodes.iter().any(is_opaque)
                && model.graph.as_ref().is_some_and(is_continuous),
            lists: model.graph.iter().flat_map(rows::lists).collect(),
            mixes_rows: proof.err().filter(|_| !rows::takes_one_row(model)),
        }
    }
}

/// Whether two of these weights, each times a byte, could add up to more than 16 bits hold.
fn is_wide(weights: &Tensor) -> bool {
    let raw = weights.raw.iter().map(|it| i32::from(it.cast_signed()));
    weights.element == onnx::INT8
        && weights.shape.len() > 1
        && raw.chain(weights.small_ints.iter().copied()).any(|it| it.unsigned_abs() > 64)
}

/// Only what depends on the input's values counts, and not what is computed from its shape.
fn is_continuous(graph: &onnx::Graph) -> bool {
    let mut varying = BTreeSet::from_iter(graph.inputs.iter().map(|it| &it.name));
    graph.nodes.iter().all(|node| {
        if node.operator == "Shape" || !node.inputs.iter().any(|it| varying.contains(it)) {
            return true;
        }
        varying.extend(&node.outputs);
        CONTINUOUS.split(' ').chain(SMOOTH.iter().copied()).any(|it| it == node.operator)
            || node.operator == "Cast" && node.int("to") == Some(onnx::FLOAT.into())
    })
}

/// Whether this input of a node is left out, or a constant that is false.
fn is_false(model: &Model, nodes: &[&Node], name: &str) -> bool {
    let weights = model.graph.iter().flat_map(|graph| &graph.initializers);
    let makers = nodes.iter().filter(|node| node.outputs.iter().any(|it| it == name));
    let made = makers.map(|node| {
        node.attribute("value").filter(|_| node.operator == "Constant")?.tensor.as_ref()
    });
    // Two subgraphs may each have a tensor of this name.
    let values = Vec::from_iter(weights.filter(|it| it.name == name).map(Some).chain(made));
    let is_zero = |it: &Tensor| it.raw[..] == [0] || it.small_ints == [0];
    name.is_empty() || !values.is_empty() && values.iter().all(|it| it.is_some_and(is_zero))
}

fn with_nested(nodes: &[Node]) -> Vec<&Node> {
    let graphs = nodes.iter().flat_map(|node| &node.attributes).flat_map(|it| &it.graph);
    nodes.iter().chain(graphs.flat_map(|graph| with_nested(&graph.nodes))).collect()
}
