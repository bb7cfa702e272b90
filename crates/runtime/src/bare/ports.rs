//! Gives an ordinary export the ports that a bundle needs: FP32 in place of an FP16 input, and class
//! scores of FP32 `[N, classes]` in place of FP16, 8 bits or `[N, classes, 1, 1]`. Each keeps its
//! name, and what the model computes between them is unchanged.

use anyhow::{Context, Result, ensure};
use prost::Message;
use tailcut_bundle::form::{self, Meaning};
use tailcut_bundle::onnx::{
    self, Attribute, FLOAT, FLOAT16, GRAPH, Graph, INPUT, INT8, NODE, Node, OUTPUT, Port, UINT8,
};
use tailcut_bundle::protobuf::{Field, MOST_DEPTH, fields, put};

use super::FormFlag;

/// What becomes of an FP16 port's rounding. ONNX Runtime computes in FP32, and drops a cast that meets its own.
#[derive(Clone, Copy, PartialEq)]
pub enum Rounding {
    Kept,
    /// As by release 0.6 and those before it.
    Lost,
}

/// `None` if the model needs no change. `output` and `form` are the flags.
pub fn adapt(
    model: &[u8],
    output: Option<&str>,
    form: Option<FormFlag>,
    rounding: Rounding,
    notes: &mut Vec<String>,
) -> Result<Option<Vec<u8>>> {
    let graph = onnx::Model::decode(model)?.graph.context("it has no graph")?;
    let is_weight = |port: &Port| graph.initializers.iter().any(|it| it.name == port.name);
    let (mut changed, mut first, mut last) = (Vec::new(), Vec::new(), Vec::new());
    for port in graph.inputs.iter().filter(|it| it.element() == FLOAT16 && !is_weight(it)) {
        first.extend(match rounding {
            Rounding::Kept => rounded(&port.name, &inner(&port.name)).into(),
            Rounding::Lost => vec![cast(&port.name, &inner(&port.name), FLOAT16)],
        });
        notes.push(format!("`{}` is FP16, and clients will send it as FP32", port.name));
        changed.push(port);
    }
    for port in odd_scores(&graph, output, form) {
        let floats = format!("{}.fp32", inner(&port.name));
        let to_floats = match quantisation(&graph, port) {
            Some(scale_and_zero) => {
                let mut step = node("DequantizeLinear", &inner(&port.name), &floats);
                step.inputs.extend_from_slice(scale_and_zero);
                step
            }
            None => cast(&inner(&port.name), &floats, FLOAT),
        };
        last.extend(if rounding == Rounding::Kept && port.element() == FLOAT16 {
            let halves = format!("{}.fp16", inner(&port.name));
            [node("Flatten", &inner(&port.name), &halves), cast(&halves, &port.name, FLOAT)]
        } else {
            [to_floats, node("Flatten", &floats, &port.name)]
        });
        notes.push(format!("clients will get `{}` as FP32 [N, classes]", port.name));
        changed.push(port);
    }
    if changed.is_empty() {
        return Ok(None);
    }

    let names = Vec::from_iter(changed.iter().map(|port| &*port.name));
    let mut copy = Vec::new();
    first.iter().for_each(|node| put(&mut copy, NODE, &node.encode_to_vec()));
    let (graphs, rest): (Vec<_>, _) = fields(model)?.into_iter().partition(|it| it.tag == GRAPH);
    for graph in graphs {
        for field in fields(graph.value)? {
            match field.tag {
                INPUT | OUTPUT => match Port::decode(field.value)? {
                    port if names.contains(&&*port.name) => {
                        let rank = if field.tag == INPUT { usize::MAX } else { 2 };
                        put(&mut copy, field.tag, &port.into_floats(rank).encode_to_vec());
                    }
                    _ => copy.extend_from_slice(field.whole),
                },
                _ => rename(field, Part::Graph, &names, 0, &mut copy)?,
            }
        }
    }
    last.iter().for_each(|node| put(&mut copy, NODE, &node.encode_to_vec()));
    let mut adapted = Vec::from_iter(rest.iter().flat_map(|field| field.whole).copied());
    put(&mut adapted, GRAPH, &copy);
    Ok(Some(adapted))
}

/// The outputs that would be taken for class scores but for their type or their sides of 1.
fn odd_scores<'a>(graph: &'a Graph, output: Option<&str>, form: Option<FormFlag>) -> Vec<&'a Port> {
    let is_scores = |port: &&Port| {
        let shape = port.shape().unwrap_or_default();
        let [_, width, ref ones @ ..] = shape[..] else { return false };
        // The model has not run yet, so a row that could only be logits stands in for its own.
        let row = vec![-1.0; if (1..1 << 20).contains(&width) { width as usize } else { 2 }];
        let is_meant = match (output, form) {
            (_, Some(FormFlag::Embedding)) => false,
            (Some(name), _) => name == port.name,
            (None, Some(_)) => true,
            (None, None) => matches!(form::guess(graph, &port.name, &[row]), Meaning::Scores(_)),
        };
        // Whole numbers could be anything, so only a flag makes scores of them.
        let is_quantised =
            (output.is_some() || form.is_some()) && quantisation(graph, port).is_some();
        let is_float = [FLOAT, FLOAT16].contains(&port.element());
        is_meant && (is_float || is_quantised) && ones.iter().all(|&it| it == 1)
    };
    let is_plain = |port: &Port| {
        output.is_none_or(|name| name == port.name)
            && port.element() == FLOAT
            && !form::is_named_as_vector(&port.name)
            && port.shape().is_none_or(|shape| shape.len() == 2)
    };
    match graph.outputs.iter().any(is_plain) {
        true => Vec::new(),
        false => graph.outputs.iter().filter(is_scores).collect(),
    }
}

/// The names of the scale and the zero point of an output in 8 bits, if the graph gives them.
fn quantisation<'a>(graph: &'a Graph, port: &'a Port) -> Option<&'a [String]> {
    let mut name = [INT8, UINT8].contains(&port.element()).then_some(&port.name)?;
    for node in graph.nodes.iter().rev() {
        if node.outputs.contains(name) {
            let at = match &*node.operator {
                "Identity" | "Reshape" | "Flatten" | "Squeeze" | "Unsqueeze" | "Transpose" => {
                    name = node.inputs.first()?;
                    continue;
                }
                "QuantizeLinear" => 1,
                "QLinearSoftmax" | "QLinearSigmoid" | "QLinearGlobalAveragePool" => 3,
                "QLinearConv" | "QLinearMatMul" | "QLinearAdd" => 6,
                "QGemm" => 7,
                _ => return None,
            };
            return node.inputs.get(at..node.inputs.len().min(at + 2));
        }
    }
    None
}

fn inner(name: &str) -> String {
    format!("{name}.as_exported")
}

fn node(operator: &str, from: &str, to: &str) -> Node {
    let (inputs, outputs) = (vec![from.into()], vec![to.into()]);
    Node { inputs, outputs, operator: operator.into(), ..Node::default() }
}

/// To FP16, through a reshaping that changes nothing, but which the runtime does in FP16.
fn rounded(from: &str, to: &str) -> [Node; 3] {
    let [halves, shape] = ["fp16", "shape"].map(|it| format!("{to}.{it}"));
    let mut reshape = node("Reshape", &halves, to);
    reshape.inputs.push(shape.clone());
    [cast(from, &halves, FLOAT16), node("Shape", from, &shape), reshape]
}

fn cast(from: &str, to: &str, element: i32) -> Node {
    let (name, int) = ("to".into(), element.into());
    let attributes = vec![Attribute { name, int, kind: onnx::INT, ..Attribute::default() }];
    Node { attributes, ..node("Cast", from, to) }
}

/// The messages of `onnx.proto` that lead to a value's name.
#[derive(Clone, Copy)]
enum Part {
    Graph,
    Node,
    Attribute,
    Value,
}

/// Copies a field of `part`, with the [`inner`] name for each of `names`.
fn rename(
    field: Field,
    part: Part,
    names: &[&str],
    depth: usize,
    copy: &mut Vec<u8>,
) -> Result<()> {
    ensure!(depth <= MOST_DEPTH, "its graphs are nested too deeply");
    let name = names.iter().find(|name| name.as_bytes() == field.value);
    let mut descend = |part| {
        let mut value = Vec::new();
        for field in fields(field.value)? {
            rename(field, part, names, depth + 1, &mut value)?;
        }
        put(copy, field.tag, &value);
        anyhow::Ok(())
    };
    match (part, field.tag, name) {
        (Part::Graph, NODE, _) => descend(Part::Node)?,
        (Part::Graph, INPUT | OUTPUT | 13, _) => descend(Part::Value)?,
        (Part::Node, 5, _) => descend(Part::Attribute)?,
        (Part::Attribute, 6 | 11, _) => descend(Part::Graph)?,
        (Part::Node, 1 | 2, Some(name)) | (Part::Value, 1, Some(name)) => {
            put(copy, field.tag, inner(name).as_bytes());
        }
        _ => copy.extend_from_slice(field.whole),
    }
    Ok(())
}
