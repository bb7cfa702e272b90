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
/// Stored traces depend on both lists, so a change makes mixed fleets record their answers again.
const CONTINUOUS: &str = "Abs Add Attention AveragePool BatchNormalization BiasGelu Celu Clip Concat \
    Conv ConvTranspose DepthToSpace Div Dropout Einsum Elu Exp Expand FastGelu Flatten FusedConv \
    FusedGemm FusedMatMul Gather GatherElements GatherND Gemm GlobalAveragePool GlobalLpPool \
    GlobalMaxPool GroupNormalization Identity InstanceNormalization LRN LeakyRelu Log LogSoftmax \
    LpNormalization LpPool MatMul Max MaxPool Mean Min Mish Mul MultiHeadAttention Neg PRelu Pad Pow \
    QuickGelu RMSNormalization Reciprocal ReduceL1 ReduceL2 ReduceLogSumExp ReduceMax ReduceMean \
    ReduceMin ReduceSum ReduceSumSquare Relu Reshape Resize ScatterElements ScatterND Selu \
    SkipLayerNormalization Slice Softplus Softsign SpaceToDepth Split Sqrt Squeeze Sub Sum Tanh Tile \
    Transpose Trilu Unsqueeze Upsample Where";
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
    /// It makes or reads quantised tensors. The runtime may then multiply integers, though the file has only floats' products.
    pub has_bytes: bool,
    /// Some of its weights are in bf16.
    pub has_bf16: bool,
    /// Some operator may turn the last bit of a float into a real difference, as rounding, a
    /// comparison or a sort does. Any operator that we do not know is taken for one.
    pub has_steps: bool,
    /// It has many convolutions, and none of the usual gates, smooth activations or norms among them.
    /// One that rounds coarsely may have gates.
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
            ["Quantize", "QLinear", "QGemm", "QAttention", "Integer", "NBits"]
                .iter()
                .any(|it| node.operator.contains(it))
        };
        let weights = || model.graph.iter().flat_map(|graph| &graph.initializers);
        let branches = |node: &&Node| node.attributes.iter().any(|it| it.graph.is_some());
        let is_opaque = |node: &&Node| {
            !matches!(&*node.domain, "" | "ai.onnx" | "com.microsoft") || branches(node)
        };
        // Where the rows can be followed, every size is shown to be the same for any input too.
        let proof = rows::follow(model);
        let is_constant = |name: &String| {
            nodes.iter().any(|it| it.operator == "Constant" && it.outputs.contains(name))
        };
        let has_open_size = |node: &&Node| {
            proof.is_err()
                && SIZING.contains(&&*node.operator)
                && !node.inputs.iter().all(is_constant)
        };
        let others = nodes.iter().filter(|node| !RANDOM.contains(&&*node.operator));
        let seeds = BTreeSet::from_iter(others.filter_map(|node| node.int("seed")));
        let drops_out = nodes.iter().any(|node| node.operator == "Dropout" && draws(node));
        let is_convolution = |node: &&Node| node.operator.ends_with("Conv");
        let body = &nodes[..nodes.iter().rposition(is_convolution).map_or(0, |it| it + 1)];
        let rounds_coarsely = nodes.iter().any(is_quantised)
            || weights().any(|it| onnx::HALVES.contains(&it.element));
        let is_smooth_in_floats = |node: &&Node| {
            let is_gate = ["HardSigmoid", "HardSwish", "Sigmoid"].contains(&&*node.operator);
            SMOOTH.contains(&&*node.operator) && !(is_gate && rounds_coarsely)
        };
        Self {
            is_convolutional: body.iter().copied().filter(is_convolution).count()
                >= MANY_CONVOLUTIONS
                && !body.iter().any(is_smooth_in_floats),
            is_random: nodes.iter().any(draws),
            drops_out,
            seeds: seeds.into_iter().collect(),
            may_hang: nodes.iter().any(|node| is_opaque(node) || has_open_size(node)),
            is_opaque: nodes.iter().any(is_opaque),
            rounds_coarsely,
            has_bytes: nodes.iter().any(|it| is_quantised(it) || it.operator.contains("Dequant")),
            has_bf16: weights().any(|it| it.element == onnx::BFLOAT16),
            has_steps: rounds_coarsely
                || nodes.iter().any(is_opaque)
                || model.graph.as_ref().is_none_or(|it| !step_inputs(it).is_empty()),
            lists: model.graph.iter().flat_map(rows::lists).collect(),
            mixes_rows: proof.err().filter(|_| !rows::takes_one_row(model)),
        }
    }
}

/// The tensors that go into a step and depend on the input's values, not merely on its shape.
pub fn step_inputs(graph: &onnx::Graph) -> BTreeSet<&str> {
    varying(graph).into_iter().filter(|it| !is_continuous(it.0)).flat_map(|it| it.1).collect()
}

/// The operators that compute with the input's values, by name. Any that the runtime fuses or drops shows here.
pub fn computing_operators(graph: &onnx::Graph) -> Vec<(&str, usize)> {
    const MOVING: [&str; 6] =
        ["Flatten", "Identity", "Reshape", "Squeeze", "Transpose", "Unsqueeze"];
    let nodes = varying(graph).into_iter().flat_map(|it| with_nested(std::slice::from_ref(it.0)));
    let computing = nodes.filter(|it| !MOVING.contains(&&*it.operator));
    let mut found = Vec::from_iter(computing.map(|it| (&*it.operator, it.inputs.len())));
    found.sort_unstable();
    found
}

/// Each node that reads tensors which depend on the input's values, with those tensors.
fn varying(graph: &onnx::Graph) -> Vec<(&Node, Vec<&str>)> {
    let mut varying = BTreeSet::from_iter(graph.inputs.iter().map(|it| &*it.name));
    graph.initializers.iter().for_each(|it| _ = varying.remove(&*it.name));
    let mut found = Vec::new();
    for node in graph.nodes.iter().filter(|node| node.operator != "Shape") {
        // A branch or a loop may read any tensor of the graph around it.
        let read = with_nested(std::slice::from_ref(node)).into_iter().flat_map(|it| &it.inputs);
        let read = Vec::from_iter(read.map(String::as_str).filter(|it| varying.contains(it)));
        if !read.is_empty() {
            varying.extend(node.outputs.iter().map(String::as_str).filter(|it| !it.is_empty()));
            found.push((node, read));
        }
    }
    found
}

/// Whether a branch or a loop puts floats of its own making into a step, where no output can show them.
pub fn hides_steps(graph: &onnx::Graph) -> bool {
    let attributes = graph.nodes.iter().flat_map(|node| &node.attributes);
    attributes.flat_map(|it| &it.graph).any(|inner| {
        let is_whole = |name| inner.values.iter().any(|it| it.name == name && it.is_whole());
        let is_own = |name| {
            let mut made = inner.nodes.iter().flat_map(|node| &node.outputs);
            made.any(|it| it == name) || inner.inputs.iter().any(|it| &it.name == name)
        };
        let steps = inner.nodes.iter().filter(|it| it.operator != "Shape" && !is_continuous(it));
        steps.flat_map(|node| &node.inputs).any(|it| is_own(it) && !is_whole(it.as_str()))
            || hides_steps(inner)
    })
}

fn is_continuous(node: &Node) -> bool {
    match &*node.operator {
        "Cast" => node.int("to") == Some(onnx::FLOAT.into()),
        // Its second output says where the largest value was.
        "MaxPool" if node.outputs.len() > 1 => false,
        operator => CONTINUOUS.split(' ').chain(SMOOTH.iter().copied()).any(|it| it == operator),
    }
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
