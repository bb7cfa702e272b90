//! What a model's own file shows of its input, to hold against a configuration.

use std::collections::HashSet;

use tailcut_bundle::manifest::Layout;
use tailcut_bundle::onnx::{Function, Model, Node, UINT8};

/// Operators that hand pixels on with their values and colours as they were.
const PASSING: &[&str] = &[
    "Identity",
    "Cast",
    "CastLike",
    "Transpose",
    "Reshape",
    "Flatten",
    "Squeeze",
    "Unsqueeze",
    "Pad",
    "QuantizeLinear",
    "DequantizeLinear",
    "SplitToSequence",
    "ConcatFromSequence",
];
const SCALING: &[&str] = &[
    "Add",
    "Sub",
    "Mul",
    "Div",
    "Sum",
    "Neg",
    "Pow",
    "Clip",
    "Affine",
    "Scaler",
    "ImageScaler",
    "QLinearAdd",
    "QLinearMul",
    "BatchNormalization",
    "InstanceNormalization",
    "MeanVarianceNormalization",
];
/// Operators that resize or crop a photo, or take its colours apart.
const REARRANGING: &[&str] = &[
    "Resize",
    "Upsample",
    "GridSample",
    "Crop",
    "CenterCropPad",
    "Slice",
    "Split",
    "Gather",
    "ReverseSequence",
];

/// The input that a configuration's library gives its model.
#[derive(Clone, Copy)]
pub struct Expected {
    pub layout: Layout,
    pub channels: i64,
}

/// Each holds a clause that says what the graph does.
pub enum Contradiction {
    /// It is the library's model behind a scaling of its own, so the rest of the recipe holds.
    Scale(String),
    /// Something other than the library shaped its input, so none of the recipe can be trusted.
    Whole(String),
}

pub fn contradiction(model: &Model, expected: Expected) -> Option<Contradiction> {
    let graph = model.graph.as_ref()?;
    let is_weight = |name: &String| graph.initializers.iter().any(|it| it.name == *name);
    let input = graph.inputs.iter().find(|it| !is_weight(&it.name))?;
    let (layout, channels) = match input.shape()?[..] {
        [_, channels @ (1 | 3), _, _] => (Layout::Chw, channels),
        [_, _, _, channels @ (1 | 3)] => (Layout::Hwc, channels),
        _ => (Layout::Chw, expected.channels),
    };
    let (functions, mut steps) = (Vec::from_iter(&model.functions), Vec::new());
    follow(&graph.nodes, &functions, HashSet::from([&input.name]), &mut steps);
    let step = |kinds: &[&str]| steps.iter().find(|it| kinds.contains(it));
    let whole = if layout != expected.layout {
        let place = if layout == Layout::Hwc { "last" } else { "first" };
        format!("takes its channels {place}")
    } else if channels != expected.channels {
        format!("has a channel count of {channels}, and not {}", expected.channels)
    } else if let Some(step) = step(REARRANGING) {
        format!("prepares photos itself, with `{step}`")
    } else if let Some(step) = step(SCALING) {
        return Some(Contradiction::Scale(format!("scales pixels itself, with `{step}`")));
    } else if input.element() == UINT8 {
        "takes uint8, and does not normalise it".into()
    } else {
        return None;
    };
    Some(Contradiction::Whole(whole))
}

/// Adds the operators that `pixels` go through before any other kind reads them, in functions,
/// branches and loops too. Returns every tensor that holds pixels by then.
fn follow<'a>(
    nodes: &'a [Node],
    functions: &[&'a Function],
    mut pixels: HashSet<&'a String>,
    steps: &mut Vec<&'a str>,
) -> HashSet<&'a String> {
    for node in nodes {
        let operator = &*node.operator;
        // `CastLike` takes only a type from its second input.
        let read = if SCALING.contains(&operator) { usize::MAX } else { 1 };
        if [PASSING, SCALING, REARRANGING].iter().any(|kinds| kinds.contains(&operator))
            && node.inputs.iter().take(read).any(|name| pixels.contains(name))
        {
            pixels.extend(&node.outputs);
            steps.push(operator);
        }
        let is_called = |it: &&Function| it.name == operator && it.domain == node.domain;
        if let Some(function) = functions.iter().copied().find(is_called) {
            // A file whose function calls itself is refused later, and must not fill the stack now.
            let others = Vec::from_iter(functions.iter().copied().filter(|it| !is_called(it)));
            let given = passed(&pixels, node.inputs.iter().zip(&function.inputs));
            let inside = follow(&function.nodes, &others, given, steps);
            pixels.extend(passed(&inside, function.outputs.iter().zip(&node.outputs)));
        }
        for graph in node.attributes.iter().flat_map(|it| &it.graph) {
            let inputs = graph.inputs.iter().map(|it| &it.name);
            let given = &pixels | &passed(&pixels, node.inputs.iter().zip(inputs));
            let inside = follow(&graph.nodes, functions, given, steps);
            // A loop's body gives its condition before the node's outputs.
            let outputs = graph.outputs.iter().rev().map(|it| &it.name);
            pixels.extend(passed(&inside, outputs.zip(node.outputs.iter().rev())));
        }
    }
    pixels
}

/// The second name of each pair whose first holds pixels.
fn passed<'a>(
    pixels: &HashSet<&String>,
    pairs: impl Iterator<Item = (&'a String, &'a String)>,
) -> HashSet<&'a String> {
    pairs.filter(|it| pixels.contains(it.0)).map(|it| it.1).collect()
}
