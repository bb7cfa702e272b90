//! Keeping int8 sums exact on AVX2 without VNNI.
//!
//! There the runtime multiplies unsigned bytes by signed ones, and adds each pair of products in 16 bits,
//! which can overflow. Its kernels for two unsigned operands are exact. So we add 128 to the signed one
//! and to its zero point. That is done on the graph as the runtime has optimised it, so it does not
//! matter how the file spells its weights (journal 3042).

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use bytes::Bytes;
use prost::Message;
use tailcut_bundle::onnx::{self, Attribute, Graph, INT8, INT32, Model, Node, Tensor, UINT8};
use tailcut_bundle::protobuf::put;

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

/// The runtime's other operators that may read a table of signed bytes. None multiplies it by bytes.
const WITHOUT_PRODUCTS: &str = "DequantizeLinear GatherBlockQuantized QEmbedLayerNormalization \
    QLinearAdd QLinearConcat QLinearMul QLinearWhere";

/// The `optimised` model with exact sums, or `None` if none of its sums can overflow. It needs no
/// further optimisation.
pub fn prevented(optimised: Vec<u8>) -> Result<Option<Vec<u8>>> {
    let (optimised, mut signed) = (Bytes::from(optimised), HashMap::new());
    let graph = Model::decode(optimised.clone())?.graph.unwrap_or_default();
    find_signed(&graph, &mut signed);
    let (constants, added) = (constants(&graph), RefCell::new(BTreeMap::new()));
    let rewritten =
        replace_nodes(&optimised, &|bytes, Node { operator, mut inputs, outputs, domain, .. }| {
            let Some((first, operands)) = operands(&operator) else {
                let is_weights = |name: &String| {
                    signed.get(name) == Some(&true)
                        && constants.get(&**name).is_some_and(|it| it.shape.len() > 1)
                };
                let is_known = ["", "ai.onnx"].contains(&&*domain)
                    || WITHOUT_PRODUCTS.split(' ').any(|it| it == operator);
                ensure!(
                    is_known || !inputs.iter().any(is_weights),
                    "the sums of its `{operator}` may overflow on AVX2 without VNNI\n\
                     hint: quantise it with `reduce_range=True`, or serve it on other processors"
                );
                return Ok(None);
            };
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
                let (name, added) = (&inputs[place], &mut *added.borrow_mut());
                // One that is left out stands for zero.
                let zero = Tensor { small_ints: vec![0], ..Tensor::default() };
                let unsigned =
                    match constants.get(&**name).copied().or(name.is_empty().then_some(&zero)) {
                        Some(constant) => {
                            let unsigned = format!("{ADDED}constant/{name}");
                            added
                                .entry(unsigned.clone())
                                .or_insert_with(|| constant_plus_128(constant));
                            unsigned
                        }
                        None => {
                            let unsigned = format!("{ADDED}{}/{place}", outputs.concat());
                            let offset =
                                Tensor { element: INT32, small_ints: vec![128], ..<_>::default() };
                            added.insert(format!("{ADDED}offset"), offset);
                            nodes.extend(plus_128(name, &unsigned).iter().map(Node::encode_to_vec));
                            unsigned
                        }
                    };
                inputs[place] = unsigned;
            }
            nodes.push(rewired(bytes, &inputs, &outputs)?);
            Ok(Some(nodes))
        })?;
    let named = added.into_inner().into_iter().map(|(name, it)| Tensor { name, ..it });
    let added = Graph { initializers: named.collect(), ..Graph::default() };
    Ok((!added.initializers.is_empty()).then(|| {
        // Protobuf merges a second graph into the first.
        let mut model = rewritten;
        put(&mut model, onnx::GRAPH, &added.encode_to_vec());
        model
    }))
}

/// The signed constants of the graph and of its branches, but for any whose name another tensor has too.
fn constants(graph: &Graph) -> HashMap<&str, &Tensor> {
    let (mut graphs, mut found) = (vec![(graph, false)], HashMap::new());
    while let Some((graph, is_inner)) = graphs.pop() {
        let made = graph.nodes.iter().flat_map(|it| &it.outputs);
        let given = graph.inputs.iter().map(|it| &it.name).filter(|_| is_inner);
        found.extend(made.chain(given).map(|it| (&**it, None)));
        for constant in &graph.initializers {
            found.entry(&*constant.name).and_modify(|it| *it = None).or_insert(Some(constant));
        }
        let attributes = graph.nodes.iter().flat_map(|node| &node.attributes);
        graphs.extend(attributes.flat_map(|it| &it.graph).map(|it| (it, true)));
    }
    found
        .into_iter()
        .filter_map(|(name, it)| Some((name, it.filter(|it| it.element == INT8)?)))
        .collect()
}

fn constant_plus_128(Tensor { shape, raw, small_ints, .. }: &Tensor) -> Tensor {
    let bytes = raw.iter().copied().chain(small_ints.iter().map(|&it| it as u8));
    let raw = bytes.map(|it| it.wrapping_add(128)).collect();
    Tensor { shape: shape.clone(), element: UINT8, raw, ..Tensor::default() }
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

/// For an operand that is no constant.
fn plus_128(input: &str, output: &str) -> [Node; 3] {
    let [wide, sum] = ["wide", "sum"].map(|it| format!("{output}/{it}"));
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
    let add = node("Add", &[&wide, &format!("{ADDED}offset")], &sum, None);
    [cast(input, &wide, INT32), add, cast(&sum, output, UINT8)]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading_wide_weights(operator: &str) -> Vec<u8> {
        let (name, raw) = ("weights".into(), vec![127; 4].into());
        let weights = Tensor { name, shape: vec![2, 2], element: INT8, raw, ..<_>::default() };
        let (operator, domain) = (operator.into(), "com.microsoft".into());
        let inputs = vec!["image".into(), "weights".into()];
        let node =
            Node { operator, domain, inputs, outputs: vec!["sums".into()], ..<_>::default() };
        let graph = Graph { nodes: vec![node], initializers: vec![weights], ..<_>::default() };
        Model { graph: Some(graph), ..<_>::default() }.encode_to_vec()
    }

    #[test]
    fn a_product_that_a_later_runtime_brings_is_not_left_to_saturate() {
        assert!(prevented(reading_wide_weights("MatMulIntegerToFloat")).unwrap().is_some());
        assert!(prevented(reading_wide_weights("DequantizeLinear")).unwrap().is_none());
        let error = prevented(reading_wide_weights("QNewProduct")).unwrap_err();
        assert!(error.to_string().contains("`QNewProduct` may overflow"));
    }
}
