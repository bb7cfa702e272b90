//! Whether a model is computed alike with vectors of any width, for every input.
//!
//! Most of the runtime's operators have one kernel for both, or exact results. A few more add in the
//! same order with AVX2 and AVX-512, if the runtime has fused and laid them out alike. The rest, such as a
//! softmax or a dense 3x3 convolution in floats, do not. Journal 3700 has the evidence.

use tailcut_bundle::onnx::{Graph, Node};
use tailcut_bundle::sha256;

use super::{processor, saturation};

const ALIKE: &str = "Abs Add ArgMax Cast Clip Concat Constant ConvInteger CumSum DequantizeLinear Div \
    DynamicQuantizeLinear Expand Flatten Gather GlobalMaxPool Identity If MatMulInteger Max MaxPool Min \
    Mul Neg NhwcMaxPool Pad QGemm QLinearAveragePool QLinearConcat QLinearConv QLinearGlobalAveragePool \
    QLinearLeakyRelu QLinearMatMul QuantizeLinear Reciprocal ReduceMax ReduceMin Relu ReorderInput \
    ReorderOutput Reshape Round Shape Slice Split Sqrt Squeeze Sub TopK Transpose Unsqueeze";
/// These are alike only on processors with AVX2 and FMA, and in one layout.
const SUMS: &str = "AveragePool FusedGemm Gemm GlobalAveragePool MatMul QLinearAdd QLinearMul \
    QLinearSigmoid ReduceMean ReduceSum";

/// A hash of the sums of floats in the `optimised` graph, unless the width of vectors may change one.
pub fn plan(optimised: &Graph) -> Option<u64> {
    let (mut sums, has_fma) = (Vec::new(), processor().has("avx2") && processor().has("fma"));
    if !(list_sums(optimised, &mut sums) && (has_fma || sums.is_empty())) {
        return None;
    }
    sums.push(std::env::consts::ARCH.into());
    sums.sort();
    sha256(sums.concat().as_bytes()).0.first_chunk().copied().map(u64::from_le_bytes)
}

/// Returns whether every operator is known to be alike.
fn list_sums(graph: &Graph, sums: &mut Vec<String>) -> bool {
    let is_own = |node: &&Node| !node.outputs.iter().any(|it| it.starts_with(saturation::ADDED));
    graph.nodes.iter().filter(is_own).all(|node| {
        let Node { domain, operator, inputs, attributes, .. } = node;
        let is_in = |list: &str| list.split(' ').any(|it| it == operator);
        if is_in(ALIKE) {
            return attributes.iter().flat_map(|it| &it.graph).all(|it| list_sums(it, sums));
        }
        sums.push(format!("{domain}.{operator}/{};", inputs.len()));
        is_in(SUMS) || is_in("Conv FusedConv") && adds_in_one_order(graph, node)
    })
}

/// Channels come in blocks of 8 with AVX2 and of 16 with AVX-512. Those that fill no block have one
/// kernel, and the others are added a block at a time for each place of the window. Only a 1x1 window
/// with no padding has a kernel that adds across blocks. AVX-512 has one of its own for a depthwise
/// convolution that multiplies its channels (journal 3980).
fn adds_in_one_order(graph: &Graph, convolution: &Node) -> bool {
    let weights = graph.initializers.iter().find(|it| convolution.inputs.get(1) == Some(&it.name));
    let groups = convolution.int("group").unwrap_or(1);
    weights.is_some_and(|it| match it.shape[..] {
        [_, (16..), 1, 1] => {
            convolution.attribute("pads").iter().flat_map(|it| &it.ints).all(|it| *it == 0)
        }
        [outputs, ..8, _, _] => groups == 1 || groups == outputs,
        _ => false,
    })
}
