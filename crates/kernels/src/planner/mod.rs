//! From ONNX Runtime's optimised graph to layers. It checks every size that the kernels rely on.

mod floats;
pub(crate) mod head;
mod int8;
pub(crate) mod operator;
mod tables;

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use prost::Message;
use tailcut_bundle::onnx::{Graph, Model, Node, Port};

use self::operator::{Element, Operator};
pub use self::tables::Evaluate;
use self::tables::Unrounded;
use crate::layers::{Average, Input, MaxPool, Output, Pad, Rounded, Rounding};
use crate::network::{Layer, Network, Plan};
use crate::simd::InstructionSet;
use crate::tensor::{Tensor, Window};

/// The domain of the runtime's operators on floats whose channels are in blocks.
const BLOCKED: &str = "com.microsoft.nchwc";

#[derive(Clone, Copy)]
struct Value {
    tensor: Tensor,
    /// The tensor may have more, to fill its last vector.
    channels: usize,
    is_of_bytes: bool,
    has_zeros: bool,
}

struct Planner<'a> {
    set: InstructionSet,
    lanes: usize,
    /// Those that are still to be planned.
    operators: &'a [Operator<'a>],
    values: HashMap<&'a str, Value>,
    unrounded: HashMap<&'a str, Unrounded>,
    evaluate: Evaluate<'a>,
    /// The parts of the working space that the layer being planned may not overwrite.
    taken: Vec<Range<usize>>,
    words: usize,
    layers: Vec<Layer>,
    packed: Vec<f32>,
}

pub struct Split {
    pub network: Network,
    /// Its first layers, if they are in floats and the others are not. They must be compared with the
    /// runtime's by themselves, since rounding hides a difference from nearly every input.
    pub stem: Option<Network>,
    /// A model of all that follows the convolutions.
    pub head: Vec<u8>,
}

impl Network {
    /// The model is as ONNX Runtime optimised it on this machine, and takes one image of floats with
    /// this shape. The error says what in it there is no kernel for.
    pub fn split(
        model: Bytes,
        shape: [usize; 3],
        set: InstructionSet,
        evaluate: Evaluate,
    ) -> Result<Split> {
        ensure!(InstructionSet::available().any(|it| it == set));
        let graph = Model::decode(model.clone())?.graph.context("it has no graph")?;
        let end =
            |is_ours: fn(&Node) -> bool| graph.nodes.iter().rposition(is_ours).map(|it| it + 1);
        let floats = end(|it| it.domain == BLOCKED);
        let bytes = end(|it| ["QLinearConv", "QLinearAdd"].contains(&&*it.operator));
        let count = floats.max(bytes).context("it has no convolution")?;
        let plan = |count| Self::plan((&graph, count), model.len(), shape, set, evaluate);
        let (network, port) = plan(count)?;
        let stem = floats.filter(|&it| it < count).map(plan).transpose()?.map(|it| it.0);
        Ok(Split { network, stem, head: head::of(&model, &graph.nodes, count, &port)? })
    }

    /// Of the graph's first `count` nodes, with what they give.
    fn plan(
        (graph, count): (&Graph, usize),
        model_bytes: usize,
        shape: [usize; 3],
        set: InstructionSet,
        evaluate: Evaluate,
    ) -> Result<(Self, Port)> {
        let constants = &HashMap::from_iter(graph.initializers.iter().map(|it| (&*it.name, it)));
        let nodes = graph.nodes[..count].iter();
        let operators = &Vec::from_iter(nodes.map(|node| Operator { node, constants }));
        ensure!(operators.iter().all(|it| it.node.outputs.len() == 1));
        let mut planner = Planner {
            set,
            lanes: set.lanes(),
            operators,
            values: HashMap::new(),
            unrounded: HashMap::new(),
            evaluate,
            taken: Vec::new(),
            words: 0,
            layers: Vec::new(),
            packed: Vec::with_capacity(model_bytes / 3),
        };
        let input = planner.input(&graph.inputs.first().context("it has no input")?.name, shape)?;
        while let Some(operator) = planner.operators.first() {
            planner.next().with_context(|| format!("at a `{}`", operator.node.operator))?;
        }
        let name = &graph.nodes[count - 1].outputs[0];
        let Value { tensor, channels, is_of_bytes, .. } = planner.values[&**name];
        ensure!(!is_of_bytes || channels.is_multiple_of(4));
        let output =
            Output { input: tensor, channels, is_of_bytes, room: planner.allocate(tensor, 1) };
        let Planner { words, layers, packed, .. } = planner;
        ensure!(u32::try_from(words).is_ok());
        let element = if is_of_bytes { u8::KIND } else { f32::KIND };
        let port = Port::new(name, element, &output.kind().1.map(|it| it as i64));
        Ok((Self::new(Plan { set, input, layers, output, words }, name.clone(), &packed)?, port))
    }
}

impl<'a> Planner<'a> {
    fn input(&mut self, name: &'a str, [channels, height, width]: [usize; 3]) -> Result<Input> {
        let (name, rounding) = self.rounding(name, channels)?;
        let (is_of_bytes, channels) = match rounding {
            Some(Rounding { then: Rounded::Packed { channels, .. }, .. }) => (true, channels),
            _ => (false, channels),
        };
        let words = if is_of_bytes { 1 } else { channels };
        let tensor = self.allocate(Tensor { at: 0, height, width, words }, 1);
        self.values.insert(name, Value { tensor, channels, is_of_bytes, has_zeros: false });
        Ok(Input { rounding, output: tensor })
    }

    /// Plans the next operator, and any that are fused with it.
    fn next(&mut self) -> Result<()> {
        let (all, operator) = (self.operators, &self.operators[0]);
        self.values.retain(|&name, _| readers(all, name) > 0);
        self.unrounded.retain(|&name, _| readers(all, name) > 0);
        let stored = self.values.values().map(|it| it.tensor);
        let alive = stored.chain(self.unrounded.values().flat_map(Unrounded::tensors));
        self.taken = alive.map(|it| it.at..it.at + it.size()).collect();
        self.operators = &all[1..];
        if let Some(floats) = self.unrounded(operator)? {
            self.unrounded.insert(&operator.node.outputs[0], floats);
            return Ok(());
        }
        let output = match operator.input(0).and_then(|it| self.unrounded.get(it)) {
            Some(floats) if operator.node.domain.is_empty() => {
                self.round(operator, floats.clone())?
            }
            _ => self.layer(operator)?,
        };
        self.values.insert(&all[all.len() - self.operators.len() - 1].node.outputs[0], output);
        Ok(())
    }

    fn layer(&mut self, operator: &'a Operator) -> Result<Value> {
        let input = self.value(operator, 0)?;
        let Value { tensor, is_of_bytes, .. } = input;
        Ok(match (&*operator.node.domain, &*operator.node.operator, is_of_bytes) {
            (BLOCKED, "Conv", false) => self.convolution(operator, input)?,
            (BLOCKED, "MaxPool", false) | ("com.microsoft", "NhwcMaxPool", true) => {
                ensure!(tensor.words.is_multiple_of(self.lanes));
                let window = operator.window(tensor)?;
                let output = self.allocate(window.output(tensor, tensor.words), 1);
                self.layers.push(Layer::MaxPool(MaxPool {
                    input: tensor,
                    window,
                    is_of_bytes,
                    output,
                }));
                Value { tensor: output, ..input }
            }
            (BLOCKED, "GlobalAveragePool", false) => {
                ensure!(tensor.words.is_multiple_of(self.lanes));
                let output = self.allocate(Tensor { height: 1, width: 1, ..tensor }, 1);
                self.layers.push(Layer::Average(Average { input: tensor, output }));
                Value { tensor: output, ..input }
            }
            (BLOCKED, "ReorderOutput", false) => {
                ensure!(operator.node.int("channels_last") != Some(1));
                let channels = operator.node.int("channels").unwrap_or_default() as usize;
                Value { channels: channels.min(tensor.words), ..input }
            }
            ("", "QuantizeLinear", false) => self.quantise(operator, input)?,
            ("com.microsoft", "QLinearConv", true) => {
                self.quantised_convolution(operator, input)?
            }
            ("com.microsoft", "QLinearGlobalAveragePool", true) => {
                self.average_of_bytes(operator, input)?
            }
            _ => bail!("there is no kernel for it"),
        })
    }

    fn value(&self, operator: &Operator, number: usize) -> Result<Value> {
        let value = operator.input(number).and_then(|it| self.values.get(it));
        value.copied().with_context(|| format!("input {number} is no image"))
    }

    /// Takes the next operator, if it is the only reader of this tensor and is wanted.
    fn take_reader(
        &mut self,
        of: &str,
        is_wanted: impl Fn(&Operator) -> bool,
    ) -> Option<&'a Operator<'a>> {
        let (next, rest) = self.operators.split_at_checked(1)?;
        (readers(next, of) == 1 && readers(rest, of) == 0 && is_wanted(&next[0])).then(|| {
            self.operators = rest;
            &next[0]
        })
    }

    /// The first place with room for so many of them.
    fn allocate(&mut self, tensor: Tensor, count: usize) -> Tensor {
        let (mut at, size) = (0, count * tensor.size());
        self.taken.sort_by_key(|it| it.start);
        for taken in &self.taken {
            if taken.start < at + size {
                at = at.max(taken.end.next_multiple_of(16));
            }
        }
        self.taken.push(at..at + size);
        self.words = self.words.max(at + size);
        Tensor { at, ..tensor }
    }

    fn pad(&mut self, input: Tensor, window: Window, word: u32) -> Tensor {
        if window.pads == [0; 4] {
            return input;
        }
        let output = self.allocate(window.padded(input), 1);
        self.layers.push(Layer::Pad(Pad { input, window, word, output }));
        output
    }
}

fn readers(operators: &[Operator], name: &str) -> usize {
    operators.iter().flat_map(|it| &it.node.inputs).filter(|it| *it == name).count()
}
