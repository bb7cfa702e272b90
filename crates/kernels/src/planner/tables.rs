//! Planning the floats between two layers in int8. Only their last operator, which rounds, is a layer.

use anyhow::{Context, Result, bail, ensure};
use prost::Message;
use tailcut_bundle::onnx::{self, Attribute, FLOAT, Graph, Model, Node, Opset, Port};

use super::operator::Operator;
use super::{Planner, Value};
use crate::network::Layer;
use crate::quantised::{Excite, Lookup, Mapped, Quantiser, Scale, Squeeze};
use crate::tensor::Tensor;

const ACTIVATIONS: [&str; 6] = ["HardSigmoid", "HardSwish", "LeakyRelu", "Relu", "Sigmoid", "Tanh"];

/// Has ONNX Runtime run a model, whose input `x` has this shape and these values, for its only output.
pub type Evaluate<'a> = &'a dyn Fn(&[u8], &[usize], Vec<f32>) -> Result<Vec<f32>>;

/// Floats that are still to be rounded.
#[derive(Clone)]
pub(super) struct Unrounded {
    image: Mapped,
    channels: usize,
    then: Then,
}

#[derive(Clone)]
enum Then {
    Nothing,
    Mean,
    Times(Mapped),
}

impl Unrounded {
    pub fn tensors(&self) -> impl Iterator<Item = Tensor> {
        let gate = if let Then::Times(gate) = &self.then { Some(gate.tensor) } else { None };
        gate.into_iter().chain([self.image.tensor])
    }
}

impl Mapped {
    fn new(tensor: Tensor, float: impl Fn(usize) -> f32) -> Self {
        Self { tensor, table: Box::new(std::array::from_fn(|byte| float(byte).to_bits())) }
    }

    fn float(&self, byte: usize) -> f32 {
        f32::from_bits(self.table[byte])
    }
}

impl Planner<'_> {
    /// `None` for an operator that gives no such floats.
    pub(super) fn unrounded(&self, operator: &Operator) -> Result<Option<Unrounded>> {
        let Node { domain, operator: name, inputs, .. } = operator.node;
        if !domain.is_empty() || name == "QuantizeLinear" {
            return Ok(None);
        }
        if name == "DequantizeLinear" {
            let Value { tensor, channels, is_of_bytes, .. } = self.value(operator, 0)?;
            ensure!(is_of_bytes && (4 * tensor.words).is_multiple_of(self.lanes));
            let Scale { scale, zero } = operator.scale(1)?;
            let image = Mapped::new(tensor, |byte| (byte as f32 - f32::from(zero)) * scale);
            return Ok(Some(Unrounded { image, channels, then: Then::Nothing }));
        }
        let input = |number| match operator.input(number).and_then(|it| self.unrounded.get(it)) {
            Some(Unrounded { image, channels, then: Then::Nothing }) => {
                Ok((image.clone(), *channels))
            }
            _ => bail!("there is no kernel for it"),
        };
        let (first, channels) = input(0)?;
        let (image, then) = match name.as_str() {
            "Mul" => {
                let (second, others) = input(1)?;
                ensure!(channels == others && first.tensor.words == second.tensor.words);
                if first.tensor == second.tensor {
                    (
                        Mapped::new(first.tensor, |it| first.float(it) * second.float(it)),
                        Then::Nothing,
                    )
                } else if second.tensor.pixels() == 1 {
                    (first, Then::Times(second))
                } else {
                    ensure!(first.tensor.pixels() == 1, "neither input is a gate");
                    (second, Then::Times(first))
                }
            }
            "ReduceMean" => {
                let listed = operator.input(1).map(|_| operator.shaped::<i64>(1)).transpose()?;
                let axes = listed.as_ref().map_or(operator.ints("axes"), |it| &it.1);
                ensure!(
                    matches!(axes, [1, 2] | [2, 1]) && operator.node.int("keepdims") != Some(0)
                );
                self.check_order_of_mean(first.tensor, channels)?;
                (first, Then::Mean)
            }
            name if ACTIVATIONS.contains(&name) && inputs.len() == 1 => {
                let node = Node::decode(&*operator.node.encode_to_vec())?;
                let floats =
                    self.evaluate(node, &[256], (0..256).map(|it| first.float(it)).collect())?;
                ensure!(floats.len() == 256);
                (Mapped::new(first.tensor, |byte| floats[byte]), Then::Nothing)
            }
            _ => bail!("there is no kernel for it"),
        };
        ensure!((0..256).all(|it| image.float(it).is_finite()));
        Ok(Some(Unrounded { image, channels, then }))
    }

    pub(super) fn round(&mut self, operator: &Operator, input: Unrounded) -> Result<Value> {
        let (Unrounded { image, channels, then }, to) = (input, operator.scale(1)?);
        let (tensor, quantiser) = (image.tensor, Quantiser::new(to));
        if let Then::Mean = then {
            return Ok(self.squeeze((image, channels), [tensor.pixels() as f32, 1.0], to));
        }
        let output = self.allocate(tensor, 1);
        let layer = if let Then::Times(gate) = then {
            let factors = self.allocate(float_for_each_channel(tensor), 1);
            Layer::Excite(Excite { input: image, gate, quantiser, factors, output })
        } else {
            let byte =
                |it| ((image.float(it) / to.scale).round_ties_even() + f32::from(to.zero)) as u8;
            Layer::Lookup(Lookup {
                input: tensor,
                table: Box::new(std::array::from_fn(byte)),
                output,
            })
        };
        self.layers.push(layer);
        Ok(Value::of_bytes(output, channels))
    }

    /// The runtime sums bytes as integers, which floats can match while the sums are small.
    pub(super) fn average_of_bytes(&mut self, operator: &Operator, input: Value) -> Result<Value> {
        let (from, to, tensor) = (operator.scale(1)?, operator.scale(3)?, input.tensor);
        ensure!(operator.node.int("channels_last") == Some(1) && tensor.pixels() <= 1 << 16);
        ensure!((4 * tensor.words).is_multiple_of(self.lanes));
        let image = Mapped::new(tensor, |byte| byte as f32 - f32::from(from.zero));
        let factor = from.scale / (to.scale * tensor.pixels() as f32);
        Ok(self.squeeze((image, input.channels), [1.0, factor], Scale { scale: 1.0, ..to }))
    }

    fn squeeze(&mut self, (input, channels): (Mapped, usize), by: [f32; 2], to: Scale) -> Value {
        let ([divisor, factor], quantiser) = (by.map(f32::to_bits), Quantiser::new(to));
        let sums = self.allocate(float_for_each_channel(input.tensor), 1);
        let output = self.allocate(Tensor { height: 1, width: 1, ..input.tensor }, 1);
        self.layers.push(Layer::Squeeze(Squeeze {
            input,
            divisor,
            factor,
            quantiser,
            sums,
            output,
        }));
        Value::of_bytes(output, channels)
    }

    /// Another order would seldom change a byte, so the probes could miss it.
    fn check_order_of_mean(&self, image: Tensor, channels: usize) -> Result<()> {
        let noise = |it: usize| 1.0 / (1 + it * it % 1009) as f32;
        let values = Vec::from_iter((0..image.pixels() * channels).map(noise));
        let sum = |first| values[first..].iter().step_by(channels).fold(0.0, |sum, it| sum + it);
        let ours = Vec::from_iter((0..channels).map(|it| sum(it) / image.pixels() as f32));
        let axes =
            Attribute { name: "axes".into(), ints: vec![1, 2], kind: onnx::INTS, ..<_>::default() };
        let node = Node { operator: "ReduceMean".into(), attributes: vec![axes], ..<_>::default() };
        let theirs = self.evaluate(node, &[1, image.height, image.width, channels], values)?;
        ensure!(ours == theirs, "the runtime sums it in another order");
        Ok(())
    }

    fn evaluate(&self, node: Node, shape: &[usize], values: Vec<f32>) -> Result<Vec<f32>> {
        let sides = Vec::from_iter(shape.iter().map(|&it| it as i64));
        let graph = Graph {
            nodes: vec![Node { inputs: vec!["x".into()], outputs: vec!["y".into()], ..node }],
            inputs: vec![Port::new("x", FLOAT, &sides)],
            outputs: vec![Port::new("y", FLOAT, &vec![-1; sides.len()])],
            ..Graph::default()
        };
        let opsets = vec![Opset { domain: String::new(), version: 14 }];
        let model = Model { format: 8, graph: Some(graph), opsets, ..Model::default() };
        (self.evaluate)(&model.encode_to_vec(), shape, values)
            .context("the runtime cannot run it alone")
    }
}

fn float_for_each_channel(bytes: Tensor) -> Tensor {
    Tensor { at: 0, height: 1, width: 1, words: 4 * bytes.words }
}
