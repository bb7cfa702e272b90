//! The few fields of an ONNX file that we read. Protobuf skips the rest.

use std::collections::HashSet;

use bytes::Bytes;
use prost::Message;

use crate::protobuf::put;

// The numbers of a model's graph and of that one's fields, for those who rewrite a file.
pub const GRAPH: u32 = 7;
pub const NODE: u32 = 1;
pub const INITIALIZER: u32 = 5;
pub const INPUT: u32 = 11;
pub const OUTPUT: u32 = 12;
pub const VALUE_INFO: u32 = 13;

/// The model with these tensors as further outputs. Protobuf merges a second graph into the first.
pub fn with_outputs(mut model: Vec<u8>, names: &[impl AsRef<str>]) -> Vec<u8> {
    let outputs = names.iter().map(|it| Port::named(it.as_ref())).collect();
    put(&mut model, GRAPH, &Graph { outputs, ..Graph::default() }.encode_to_vec());
    model
}

#[derive(Message)]
pub struct Model {
    #[prost(int64, tag = "1")]
    pub format: i64,
    #[prost(message, optional, tag = "7")]
    pub graph: Option<Graph>,
    #[prost(message, repeated, tag = "8")]
    pub opsets: Vec<Opset>,
    #[prost(message, repeated, tag = "14")]
    pub metadata: Vec<Entry>,
    #[prost(message, repeated, tag = "25")]
    pub functions: Vec<Function>,
}

#[derive(Message)]
pub struct Opset {
    #[prost(string, tag = "1")]
    pub domain: String,
    #[prost(int64, tag = "2")]
    pub version: i64,
}

#[derive(Message)]
pub struct Entry {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub value: String,
}

#[derive(Message)]
pub struct Function {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, repeated, tag = "4")]
    pub inputs: Vec<String>,
    #[prost(string, repeated, tag = "5")]
    pub outputs: Vec<String>,
    #[prost(message, repeated, tag = "7")]
    pub nodes: Vec<Node>,
    #[prost(string, tag = "10")]
    pub domain: String,
}

#[derive(Message)]
pub struct Graph {
    /// Each comes after the nodes that it reads from.
    #[prost(message, repeated, tag = "1")]
    pub nodes: Vec<Node>,
    #[prost(message, repeated, tag = "5")]
    pub initializers: Vec<Tensor>,
    #[prost(message, repeated, tag = "11")]
    pub inputs: Vec<Port>,
    #[prost(message, repeated, tag = "12")]
    pub outputs: Vec<Port>,
    /// The types of its other tensors, as far as it states them.
    #[prost(message, repeated, tag = "13")]
    pub values: Vec<Port>,
}

impl Graph {
    /// Whether it reads nothing from the graph around it.
    pub fn is_closed(&self) -> bool {
        let inputs = self.inputs.iter().map(|it| &it.name);
        let weights = self.initializers.iter().map(|it| &it.name);
        let made = self.nodes.iter().flat_map(|node| &node.outputs);
        let own: HashSet<_> = inputs.chain(weights).chain(made).collect();
        let is_flat = |node: &Node| node.attributes.iter().all(|it| it.graph.is_none());
        let mut read = self.nodes.iter().flat_map(|node| &node.inputs);
        self.nodes.iter().all(is_flat)
            && read.all(|name| name.is_empty() || own.contains(name))
            && self.outputs.iter().all(|it| own.contains(&it.name))
    }
}

#[derive(Message)]
pub struct Node {
    /// An optional input that is left out has an empty name.
    #[prost(string, repeated, tag = "1")]
    pub inputs: Vec<String>,
    #[prost(string, repeated, tag = "2")]
    pub outputs: Vec<String>,
    #[prost(string, tag = "4")]
    pub operator: String,
    #[prost(message, repeated, tag = "5")]
    pub attributes: Vec<Attribute>,
    #[prost(string, tag = "7")]
    pub domain: String,
}

impl Node {
    pub fn attribute(&self, name: &str) -> Option<&Attribute> {
        self.attributes.iter().find(|attribute| attribute.name == name)
    }

    pub fn int(&self, name: &str) -> Option<i64> {
        self.attribute(name).map(|attribute| attribute.int)
    }
}

#[derive(Message)]
pub struct Attribute {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(float, tag = "2")]
    pub float: f32,
    #[prost(int64, tag = "3")]
    pub int: i64,
    #[prost(bytes = "bytes", tag = "4")]
    pub text: Bytes,
    #[prost(message, optional, tag = "5")]
    pub tensor: Option<Tensor>,
    #[prost(message, optional, tag = "6")]
    pub graph: Option<Graph>,
    #[prost(float, repeated, tag = "7")]
    pub floats: Vec<f32>,
    #[prost(int64, repeated, tag = "8")]
    pub ints: Vec<i64>,
    #[prost(int32, tag = "20")]
    pub kind: i32,
}

/// `Attribute::kind`.
pub const INT: i32 = 2;
pub const TENSOR: i32 = 4;
pub const INTS: i32 = 7;

#[derive(Message)]
pub struct Tensor {
    #[prost(int64, repeated, tag = "1")]
    pub shape: Vec<i64>,
    #[prost(int32, tag = "2")]
    pub element: i32,
    #[prost(float, repeated, tag = "4")]
    pub floats: Vec<f32>,
    #[prost(int32, repeated, tag = "5")]
    pub small_ints: Vec<i32>,
    #[prost(int64, repeated, tag = "7")]
    pub ints: Vec<i64>,
    #[prost(string, tag = "8")]
    pub name: String,
    /// The values, little-endian, if they are in neither list.
    #[prost(bytes = "bytes", tag = "9")]
    pub raw: Bytes,
}

/// `Tensor::element`, and what `Cast` casts to.
pub const FLOAT: i32 = 1;
pub const UINT8: i32 = 2;
pub const INT8: i32 = 3;
pub const INT32: i32 = 6;
pub const INT64: i32 = 7;
pub const BOOL: i32 = 9;
pub const FLOAT16: i32 = 10;
pub const BFLOAT16: i32 = 16;
/// The two floats of 16 bits.
pub const HALVES: [i32; 2] = [FLOAT16, BFLOAT16];

#[derive(Message)]
pub struct Port {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(message, optional, tag = "2")]
    kind: Option<Kind>,
}

impl Port {
    pub fn named(name: &str) -> Self {
        Self { name: name.into(), kind: None }
    }

    pub fn new(name: &str, element: i32, shape: &[i64]) -> Self {
        let shape = Some(Shape {
            sides: shape.iter().map(|&length| Side { length, name: String::new() }).collect(),
        });
        Self { name: name.into(), kind: Some(Kind { tensor: Some(TensorKind { element, shape }) }) }
    }

    /// 0 if it is no tensor.
    pub fn element(&self) -> i32 {
        self.kind.as_ref().and_then(|kind| kind.tensor.as_ref()).map_or(0, |it| it.element)
    }

    /// Whether it holds whole numbers or flags.
    pub fn is_whole(&self) -> bool {
        matches!(self.element(), UINT8..=INT64 | BOOL)
    }

    /// As FP32, with no more than its first `rank` sides.
    pub fn into_floats(mut self, rank: usize) -> Self {
        if let Some(Kind { tensor: Some(tensor) }) = &mut self.kind {
            tensor.element = FLOAT;
            tensor.shape.iter_mut().for_each(|shape| shape.sides.truncate(rank));
        }
        self
    }

    /// What its first side is called, if it has a name.
    pub fn first_side(&self) -> Option<&str> {
        let side = self.kind.as_ref()?.tensor.as_ref()?.shape.as_ref()?.sides.first()?;
        (!side.name.is_empty()).then_some(&side.name)
    }

    /// `None` if it declares no shape. A side that is left open is 0.
    pub fn shape(&self) -> Option<Vec<i64>> {
        let shape = self.kind.as_ref()?.tensor.as_ref()?.shape.as_ref()?;
        Some(shape.sides.iter().map(|side| side.length.max(0)).collect())
    }
}

#[derive(Message)]
struct Kind {
    #[prost(message, optional, tag = "1")]
    tensor: Option<TensorKind>,
}

#[derive(Message)]
struct TensorKind {
    #[prost(int32, tag = "1")]
    element: i32,
    #[prost(message, optional, tag = "2")]
    shape: Option<Shape>,
}

#[derive(Message)]
struct Shape {
    #[prost(message, repeated, tag = "1")]
    sides: Vec<Side>,
}

#[derive(Message)]
struct Side {
    #[prost(int64, tag = "1")]
    length: i64,
    #[prost(string, tag = "2")]
    name: String,
}
