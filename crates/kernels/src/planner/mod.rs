//! From ONNX Runtime's optimised graph to layers. It checks every size that the kernels rely on.

mod body;
mod floats;
pub(crate) mod head;
mod identity;
mod input;
mod int8;
pub(crate) mod operator;
pub(crate) mod oracle;
mod pools;
mod tables;

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use prost::Message;
use tailcut_bundle::onnx::{FLOAT, Model, Port, UINT8};

use self::body::Body;
use self::operator::Operator;
pub use self::oracle::Evaluate;
use self::oracle::Oracle;
use self::tables::Mapping;
use crate::Images;
use crate::crew::Threads;
use crate::layers::{Average, MaxPool, Output, Pad};
use crate::network::{Layer, Network, Plan};
use crate::simd::InstructionSet;
use crate::tensor::{Tensor, Window};
use crate::weights::Weights;

/// The domain of the runtime's operators on floats whose channels are in blocks.
const BLOCKED: &str = "com.microsoft.nchwc";
/// The domain of the runtime's operators on bytes.
const QUANTISED: &str = "com.microsoft";

#[derive(Clone, Copy)]
struct Value {
    tensor: Tensor,
    /// The tensor may have more, to fill its last vector.
    channels: usize,
    is_of_bytes: bool,
    is_in_planes: bool,
    has_zeros: bool,
    axes: Axes,
}

/// How the graph sees an image. That has no bearing on how it is stored.
#[derive(Clone, Copy, PartialEq)]
enum Axes {
    ChannelsFirst,
    ChannelsLast,
    /// It has one pixel, and no axes for that. Only a classifier reads it, which checks its width.
    Flat,
}

impl Axes {
    fn are_moved_by(operator: &Operator) -> bool {
        ["Flatten", "Reshape", "Transpose"].contains(&&*operator.node.operator)
    }

    fn after(self, operator: &Operator, pixels: usize) -> Result<Self> {
        Ok(match (&*operator.node.operator, self, operator.ints("perm")) {
            ("Transpose", Self::ChannelsFirst, [0, 2, 3, 1]) => Self::ChannelsLast,
            ("Transpose", Self::ChannelsLast, [0, 3, 1, 2]) => Self::ChannelsFirst,
            ("Flatten", ..) if pixels == 1 && operator.node.int("axis").unwrap_or(1) == 1 => {
                Self::Flat
            }
            ("Reshape", ..) if pixels == 1 && operator.shaped::<i64>(1)?.1.len() == 2 => Self::Flat,
            _ => bail!("there is no kernel for it"),
        })
    }
}

struct Planner<'a> {
    set: InstructionSet,
    lanes: usize,
    /// The operators that are still to be planned.
    operators: &'a [Operator<'a>],
    values: HashMap<&'a str, Value>,
    mappings: HashMap<&'a str, Mapping>,
    oracle: &'a Oracle<'a>,
    /// The parts of the working space that the layer being planned may not overwrite.
    taken: Vec<Range<usize>>,
    words: usize,
    scratch: usize,
    layers: Vec<(Layer, Range<usize>)>,
    /// For each layer that could. The first shape decides for all, since they share their weights.
    uses_winograd: HashMap<&'a str, bool>,
    packed: Vec<f32>,
}

pub struct Split {
    pub network: Network,
    /// A model of all that follows it.
    pub head: Vec<u8>,
    /// Networks with the same one give the same bits for every input, on any instruction set.
    pub identity: u64,
}

/// So many images, of so many channels, rows and columns.
pub type Shape = [usize; 4];

/// The first operators of a graph, with the name and the element of the tensor that they begin with.
#[derive(Clone, Copy)]
struct Part<'a> {
    input: (&'a str, i32),
    operators: &'a [Operator<'a>],
    set: InstructionSet,
    oracle: &'a Oracle<'a>,
}

impl Network {
    /// The model is as ONNX Runtime optimised it on this machine, and takes inputs of these shapes.
    /// The error says what in it there is no kernel for.
    pub fn split(
        model: Bytes,
        shapes: &[Shape],
        set: InstructionSet,
        evaluate: Evaluate,
    ) -> Result<Split> {
        ensure!(InstructionSet::available().any(|it| it == set));
        let Model { format, graph, opsets, .. } = Model::decode(model.clone())?;
        let (body, oracle) =
            (Body::of(graph.context("it has no graph")?)?, &Oracle::new(evaluate, format, opsets));
        let constants = &HashMap::from_iter(body.constants.iter().map(|it| (&*it.name, it)));
        let operators = &Vec::from_iter(body.nodes.iter().map(|node| Operator { node, constants }));
        let end = |is_ours: &dyn Fn(&Operator) -> bool| {
            operators.iter().rposition(is_ours).map(|it| it + 1)
        };
        let bytes = |kinds: &[&str]| end(&|it| kinds.contains(&&*it.node.operator));
        let floats = end(&|it| it.node.domain == BLOCKED);
        let convolutions =
            floats.max(bytes(&["QLinearConv", "QLinearAdd"])).context("it has no convolution")?;
        let input = (&*body.input.name, body.input.element());
        let part = |count| Part { input, operators: &operators[..count], set, oracle };
        if let Some(count) = floats.filter(|&it| it < convolutions) {
            shapes.iter().try_for_each(|&shape| part(count).compare_floats(shape))?;
        }
        let split = |count| {
            let (network, port) = part(count).plan(shapes, model.len())?;
            Ok(Split {
                network,
                head: head::after(&model, &port)?,
                identity: part(count).identity()?,
            })
        };
        let classifier = bytes(&["QGemm"]).filter(|&it| it > convolutions);
        classifier.and_then(|it| split(it).ok()).map_or_else(|| split(convolutions), Ok)
    }
}

impl Part<'_> {
    /// With what it gives.
    fn plan(self, shapes: &[Shape], model_bytes: usize) -> Result<(Network, Port)> {
        ensure!(self.operators.iter().all(|it| it.node.outputs.len() == 1));
        let name = &self.operators.last().context("it has no convolution")?.node.outputs[0];
        let (mut plans, mut weights) = (Vec::new(), None);
        let (mut packed, mut uses_winograd) = (Vec::with_capacity(model_bytes / 3), HashMap::new());
        for &[images, channels, height, width] in shapes {
            packed.clear();
            let mut planner = Planner {
                set: self.set,
                lanes: self.set.lanes(),
                operators: self.operators,
                values: HashMap::new(),
                mappings: HashMap::new(),
                oracle: self.oracle,
                taken: Vec::new(),
                words: 0,
                scratch: 0,
                layers: Vec::new(),
                uses_winograd,
                packed,
            };
            let input = planner.input(self.input, [channels, height, width])?;
            while let Some(operator) = planner.operators.first() {
                planner.next().with_context(|| format!("at a `{}`", operator.node.operator))?;
            }
            let output = planner.output(name)?;
            let Planner { words, scratch, layers, .. } = planner;
            (packed, uses_winograd) = (planner.packed, planner.uses_winograd);
            ensure!(u32::try_from(words + scratch).is_ok());
            plans.push(Plan { images, input, layers, output, words, scratch });
            let first = match &weights {
                Some(first) => first,
                None => weights.insert(Weights::new(self.set, &packed)?),
            };
            ensure!(
                first.bytes() == bytemuck::cast_slice::<_, u8>(&packed),
                "its shapes need different weights"
            );
        }
        let weights = weights.context("it takes no shape")?;
        let shapes = Vec::from_iter(plans.iter().map(|it| it.output.kind(it.images).1));
        let side = |(axis, &side)| {
            if shapes.iter().all(|it: &Vec<_>| it[axis] == side) { side as i64 } else { -1 }
        };
        let element = if plans[0].output.is_of_bytes { UINT8 } else { FLOAT };
        let port =
            Port::new(name, element, &Vec::from_iter(shapes[0].iter().enumerate().map(side)));
        Ok((Network::new(self.set, plans, name.clone(), weights), port))
    }

    /// For first layers in floats, when the others are not. Rounding would hide a difference from nearly
    /// every input, so they are compared with the runtime's by themselves.
    fn compare_floats(self, [_, channels, height, width]: Shape) -> Result<()> {
        let operators = &self.operators
            [self.operators.iter().take_while(|it| it.node.domain != BLOCKED).count()..];
        let (name, shape) =
            (operators[0].input(0).unwrap_or_default(), [1, channels, height, width]);
        let (network, _) = Part { input: (name, FLOAT), operators, ..self }.plan(&[shape], 0)?;
        let noise = Vec::from_iter(
            (0..channels * height * width).map(|it| (it * it % 1009) as f32 / 3.7 - 136.0),
        );
        let theirs = self.oracle.ask(operators, vec![oracle::constant(name, &shape, &noise)])?;
        let space = &mut network.working_space()?;
        let ours = network.run((0, Images::Floats(&noise)), space, &Threads(1), &false.into())?;
        ensure!(
            *ours.data == *bytemuck::cast_slice::<_, u8>(&theirs),
            "its layers in floats give other bits"
        );
        Ok(())
    }
}

impl<'a> Planner<'a> {
    /// Plans the next operator, and any that are fused with it.
    fn next(&mut self) -> Result<()> {
        let (all, operator) = (self.operators, &self.operators[0]);
        self.values.retain(|&name, _| readers(all, name) > 0);
        self.mappings.retain(|&name, _| readers(all, name) > 0);
        self.taken = self.stored().map(|(_, it)| it.at..it.at + it.size()).collect();
        self.operators = &all[1..];
        if let Some(mapping) = self.mapping(operator)? {
            self.mappings.insert(&operator.node.outputs[0], mapping);
            return Ok(());
        }
        let output = self.layer(operator)?;
        self.values.insert(&all[all.len() - self.operators.len() - 1].node.outputs[0], output);
        Ok(())
    }

    /// Each name that is known, with each tensor that it rests on.
    fn stored(&self) -> impl Iterator<Item = (&'a str, Tensor)> {
        let mapped =
            self.mappings.iter().flat_map(|(&name, it)| it.tensors().map(move |it| (name, it)));
        self.values.iter().map(|(&name, it)| (name, it.tensor)).chain(mapped)
    }

    fn layer(&mut self, operator: &'a Operator) -> Result<Value> {
        match (&*operator.node.domain, &*operator.node.operator) {
            ("", "QuantizeLinear") if let Some(rounded) = self.round(operator)? => {
                return Ok(rounded);
            }
            (QUANTISED, "QLinearMul") => return self.gated(operator),
            (QUANTISED, "QLinearGlobalAveragePool") => return self.average_of_bytes(operator),
            (QUANTISED, "QLinearAveragePool") => return self.average_pool(operator),
            (QUANTISED, "QLinearConcat") => return self.concatenation(operator),
            _ => {}
        }
        let input = self.value(operator, 0)?;
        let Value { tensor, is_of_bytes, axes, .. } = input;
        if operator.node.domain.is_empty() && is_of_bytes && Axes::are_moved_by(operator) {
            return Ok(Value { axes: axes.after(operator, tensor.pixels())?, ..input });
        }
        Ok(match (&*operator.node.domain, &*operator.node.operator, is_of_bytes, axes) {
            (BLOCKED, "Conv", false, Axes::ChannelsFirst) => self.convolution(operator, input)?,
            (BLOCKED, "MaxPool", false, Axes::ChannelsFirst)
            | (QUANTISED, "NhwcMaxPool", true, Axes::ChannelsLast) => {
                ensure!(tensor.words >= self.lanes, "it has too few channels");
                let (window, input) = (operator.window(tensor)?, self.by_pixel(input));
                let output = self.allocate(window.output(tensor, tensor.words), 1);
                self.push(
                    MaxPool { input: input.tensor, window, is_of_bytes, output },
                    tensor.place(1, 0),
                );
                Value { tensor: output, ..input }
            }
            (BLOCKED, "GlobalAveragePool", false, Axes::ChannelsFirst) => {
                ensure!(tensor.words.is_multiple_of(self.lanes));
                let output = self.allocate(Tensor { height: 1, width: 1, ..tensor }, 1);
                self.push(Average { input: tensor, output }, 0);
                Value { tensor: output, ..input }
            }
            (BLOCKED, "ReorderOutput", false, Axes::ChannelsFirst) => {
                ensure!(operator.node.int("channels_last") != Some(1));
                let channels = operator.node.int("channels").unwrap_or_default() as usize;
                Value { channels: channels.min(tensor.words), ..input }
            }
            ("", "QuantizeLinear", false, _) => self.quantise(operator, input)?,
            (QUANTISED, "QLinearConv", true, Axes::ChannelsLast) => {
                self.quantised_convolution(operator, input)?
            }
            (QUANTISED, "QGemm", true, Axes::Flat) => self.classifier(operator, input)?,
            (QUANTISED, "QLinearAdd", true, _) => self.sum(operator, input)?,
            _ => bail!("there is no kernel for it"),
        })
    }

    fn output(&mut self, name: &'a str) -> Result<Output> {
        let value = self.stored_value(name).context("it ends in no image")?;
        let Value { tensor: input, channels, is_of_bytes, axes, .. } = self.by_pixel(value);
        ensure!(
            axes == Axes::Flat || is_of_bytes == (axes == Axes::ChannelsLast),
            "it ends in planes of bytes"
        );
        let output = Output { input, channels, is_of_bytes, is_flat: axes == Axes::Flat };
        self.push(output, 0);
        Ok(output)
    }

    fn value(&mut self, operator: &'a Operator, number: usize) -> Result<Value> {
        let value = operator.input(number).and_then(|it| self.stored_value(it));
        value.with_context(|| format!("input {number} is no image"))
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

    /// With the weights that were packed since the last, and so many scratch words for each thread.
    fn push(&mut self, layer: impl Into<Layer>, scratch: usize) {
        let weights = self.layers.last().map_or(0, |it| it.1.end)..self.packed.len();
        self.scratch = self.scratch.max(scratch.next_multiple_of(16));
        self.layers.push((layer.into(), weights));
    }

    /// The first place with room for so many of them.
    fn allocate(&mut self, tensor: Tensor, count: usize) -> Tensor {
        let (mut at, size) = (0, (count * tensor.size()).next_multiple_of(16));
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
        self.push(Pad { input, window, word, output }, 0);
        output
    }
}

fn readers(operators: &[Operator], name: &str) -> usize {
    operators.iter().flat_map(|it| &it.node.inputs).filter(|it| *it == name).count()
}
