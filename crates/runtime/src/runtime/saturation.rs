//! Keeping int8 sums exact on AVX2 without VNNI.
//!
//! There the runtime multiplies unsigned bytes by signed ones, and adds each pair of products in 16 bits,
//! which can overflow. Its kernels for two unsigned operands are exact. So we add 128 to the signed one
//! and to its zero point. That is done on the graph as the runtime has optimised it, so it does not
//! matter how the file spells its weights (journal 3042).

use std::cell::Cell;
use std::collections::HashMap;

use anyhow::Result;
use bytes::Bytes;
use prost::Message;
use tailcut_bundle::onnx::{self, Attribute, Graph, INT8, INT32, Model, Node, Tensor, UINT8};

use super::rewriting::{replace_nodes, rewired};

/// The tensors that are added have names which start with this.
pub const ADDED: &str = "tailcut/unsigned/";
/// Two weights of this size, each times a byte, still fit 16 bits.
const SAFE_WEIGHT: u32 = 64;

/// Where an operand is among a node's inputs, and where its zero point is.
type Operand = (usize, usize);

/// The first operand of each of the runtime's integer products, and those that it is multiplied by.
fn operands(operator: &str) -> Option<(Operand, &'static [Operand])> {
    Some(match operator {
        "ConvInteger" | "MatMulInteger" => ((0, 2), &[(1, 3)]),
        "MatMulIntegerToFloat" => ((0, 4), &[(1, 5)]),
        "QAttention" => ((0, 6), &[(1, 7)]),
        "QGemm" | "QLinearConv" | "QLinearMatMul" => ((0, 2), &[(3, 5)]),
        // These make their first operand unsigned themselves.
        "DynamicQuantizeMatMul" => ((0, 0), &[(1, 3)]),
        "DynamicQuantizeLSTM" => ((0, 0), &[(1, 9), (2, 11)]),
        _ => return None,
    })
}

/// The `optimised` model with exact sums, or `None` if none of its sums can overflow.
pub fn prevented(optimised: Vec<u8>) -> Result<Option<Vec<u8>>> {
    let (optimised, mut signed, is_changed) =
        (Bytes::from(optimised), HashMap::new(), Cell::new(false));
    Model::decode(optimised.clone())?.graph.iter().for_each(|it| find_signed(it, &mut signed));
    let rewritten =
        replace_nodes(&optimised, &|bytes, Node { operator, mut inputs, outputs, .. }| {
            let Some((first, operands)) = operands(&operator) else { return Ok(None) };
            // The graph may not state a tensor's type, which is that of its zero point.
            let is_wide = |(operand, zero): Operand| {
                let find = |place| signed.get(inputs.get(place)?).copied();
                find(operand).or(find(zero).map(|_| true))
            };
            // Two signed operands go to a kernel that is exact.
            if is_wide(first).is_some() || !operands.iter().any(|&it| is_wide(it) == Some(true)) {
                return Ok(None);
            }
            let mut nodes = Vec::new();
            for place in operands.iter().flat_map(|&(operand, zero)| [operand, zero]) {
                inputs.resize(inputs.len().max(place + 1), String::new());
                let unsigned = format!("{ADDED}{}/{place}", outputs.concat());
                nodes.extend(plus_128(&inputs[place], &unsigned).iter().map(Node::encode_to_vec));
                inputs[place] = unsigned;
            }
            nodes.push(rewired(bytes, &inputs, &outputs)?);
            is_changed.set(true);
            Ok(Some(nodes))
        })?;
    Ok(is_changed.get().then_some(rewritten))
}

/// Notes each tensor of signed bytes, with whether its values may be too large.
fn find_signed(graph: &Graph, signed: &mut HashMap<String, bool>) {
    let weights = graph.initializers.iter().filter(|it| it.element == INT8);
    let mut own = HashMap::<_, _>::from_iter(weights.map(|weights| {
        let raw = weights.raw.iter().map(|it| i32::from(it.cast_signed()));
        let mut values = raw.chain(weights.small_ints.iter().copied());
        (&weights.name, values.any(|it| it.unsigned_abs() > SAFE_WEIGHT))
    }));
    let ports = graph.inputs.iter().chain(&graph.outputs).chain(&graph.values);
    ports.filter(|it| it.element() == INT8).for_each(|it| _ = own.entry(&it.name).or_insert(true));
    for (name, is_wide) in own {
        *signed.entry(name.clone()).or_default() |= is_wide;
    }
    let attributes = graph.nodes.iter().flat_map(|node| &node.attributes);
    attributes.flat_map(|it| &it.graph).for_each(|it| find_signed(it, signed));
}

/// The runtime folds these nodes if the input is a constant. One that is left out stands for zero.
fn plus_128(input: &str, output: &str) -> Vec<Node> {
    let [offset, wide, sum] = ["offset", "wide", "sum"].map(|it| format!("{output}/{it}"));
    let node = |operator: &str, inputs: &[&str], output: &str, attribute: Option<Attribute>| Node {
        operator: operator.into(),
        inputs: inputs.iter().map(|&it| it.into()).collect(),
        outputs: vec![output.into()],
        attributes: attribute.into_iter().collect(),
        ..Node::default()
    };
    let cast = |input, output, to: i32| {
        let to = Attribute { name: "to".into(), int: to.into(), kind: onnx::INT, ..<_>::default() };
        node("Cast", &[input], output, Some(to))
    };
    let tensor = Some(Tensor { element: INT32, small_ints: vec![128], ..<_>::default() });
    let value = Attribute { name: "value".into(), tensor, kind: onnx::TENSOR, ..<_>::default() };
    let constant = node("Constant", &[], &offset, Some(value));
    if input.is_empty() {
        return vec![constant, cast(&offset, output, UINT8)];
    }
    let add = node("Add", &[&wide, &offset], &sum, None);
    vec![constant, cast(input, &wide, INT32), add, cast(&sum, output, UINT8)]
}
