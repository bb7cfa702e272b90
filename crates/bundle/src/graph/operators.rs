//! The operators that are known to keep rows apart, and what each does to a shape.
//!
//! A rule marks each side that its operator works along as [`Steady`], or removes it. If that was
//! the batch's side it is gone from the output, and [`apply`] refuses.

use super::tensor::Side::{self, Batch, Is, Steady};
use super::tensor::{LONGEST_LIST, Tensor};
use crate::onnx::{INT64, Node};

/// Each number of the output comes from the numbers in the same place, after broadcasting.
const ELEMENTWISE: &str = "Abs Add And Cast Ceil Celu Clip Cos Div Elu Equal Erf Exp Floor Gelu \
    Greater GreaterOrEqual HardSigmoid HardSwish Identity LeakyRelu Less LessOrEqual Log Max Mean \
    Min Mish Mul Neg Not Or Pow PRelu Reciprocal Relu Round Selu Sigmoid Sign Sin Softplus \
    Softsign Sqrt Sub Sum Tanh Where";
/// They work on one image at a time, along its channels and pixels.
const PER_IMAGE: &str = "AveragePool Conv ConvInteger ConvTranspose DepthToSpace GlobalAveragePool \
    GlobalMaxPool GroupNormalization InstanceNormalization LRN MaxPool QLinearConv SpaceToDepth";
const REDUCTIONS: &str = "ReduceL1 ReduceL2 ReduceLogSumExp ReduceMax ReduceMean ReduceMin \
    ReduceProd ReduceSum ReduceSumSquare";

/// A node's output, if it is sure to be of one of the kinds that `rows` allows.
pub fn apply(node: &Node, inputs: &[Option<&Tensor>], opset: i64) -> Option<Tensor> {
    let call = Call { node, inputs, opset };
    match (&*node.domain, &*node.operator) {
        // ONNX Runtime's quantiser writes these two in its own domain for 4 and 16 bits.
        ("" | "ai.onnx", _) | ("com.microsoft", "QuantizeLinear" | "DequantizeLinear") => {}
        _ => return None,
    }
    if let Some(shape) = call.on_shapes().or_else(|| call.on_pairs()) {
        return Some(shape);
    }
    let output = call.on_data()?;
    let batch_sides = output.iter().filter(|&&side| side == Batch).count();
    (batch_sides == usize::from(call.given().any(Tensor::has_rows))).then(|| Tensor::shaped(output))
}

struct Call<'a> {
    node: &'a Node,
    inputs: &'a [Option<&'a Tensor>],
    opset: i64,
}

impl Call<'_> {
    /// Constants, and the arithmetic with which exporters put together the target of a reshape.
    fn on_shapes(&self) -> Option<Tensor> {
        let node = self.node;
        let content = |index| self.input(index).filter(|it| it.shape.len() <= 1)?.content.as_ref();
        let range = |list: &[Side], start: i64, end: i64| {
            let length = list.len() as i64;
            let place = |at: i64| (if at < 0 { at + length } else { at }).clamp(0, length) as usize;
            Some(Tensor::list(list.get(place(start)..place(end))?.to_vec()))
        };
        match &*node.operator {
            "Constant" => match &*node.attributes.first()?.name {
                "value" => Some(Tensor::constant(node.attributes[0].tensor.as_ref()?)),
                "value_ints" => Some(Tensor::list(self.list("value_ints", 0)?)),
                "value_int" => Some(scalar(Is(node.attributes[0].int))),
                "value_float" => Some(scalar(Steady)),
                _ => None,
            },
            "Shape" => {
                let (start, end) = (node.int("start"), node.int("end"));
                range(&self.input(0)?.shape, start.unwrap_or(0), end.unwrap_or(i64::MAX))
            }
            "ConstantOfShape" => {
                let [Is(length @ 0..=LONGEST_LIST)] = content(0)?[..] else { return None };
                let fill = Tensor::constant(node.attribute("value")?.tensor.as_ref()?).content?;
                Some(Tensor::list(fill.repeat(length as usize)))
            }
            "Identity" => self.input(0).cloned(),
            "Cast" if node.int("to")? == i64::from(INT64) => self.input(0).cloned(),
            "Gather" => {
                let list = content(0)?;
                let pick = |index| Some(list[place(index, list.len())?]);
                let picked = known(content(1)?)?.into_iter().map(pick).collect::<Option<_>>()?;
                Some(Tensor { shape: self.input(1)?.shape.clone(), content: Some(picked) })
            }
            "Slice" if self.input(4).is_none() || self.numbers("steps", 4)? == [1] => {
                let (start, end) = (self.numbers("starts", 1)?, self.numbers("ends", 2)?);
                range(content(0)?, *start.first()?, *end.first()?)
            }
            "Unsqueeze"
                if self.input(0)?.shape.is_empty() && self.numbers("axes", 1)?.len() == 1 =>
            {
                Some(Tensor::list(content(0)?.clone()))
            }
            "Reshape" if matches!(content(1)?[..], [Is(-1 | 1..)]) => {
                Some(Tensor::list(self.input(0)?.content.clone()?))
            }
            "Squeeze" if content(0)?.len() == 1 => Some(scalar(content(0)?[0])),
            "Concat" => {
                let lists: Option<Vec<_>> =
                    (0..self.inputs.len()).map(|at| content(at).cloned()).collect();
                Some(Tensor::list(lists?.concat()))
            }
            operator @ ("Add" | "Sub" | "Mul" | "Div") => {
                let number = match (operator, &content(0)?[..], &content(1)?[..]) {
                    ("Mul", [Batch], [Is(1..)]) | ("Mul", [Is(1..)], [Batch]) => Batch,
                    (_, [Is(_) | Steady], [Is(_) | Steady]) => Steady,
                    _ => return None,
                };
                Some(Tensor { shape: self.broadcast()?, content: Some(vec![number]) })
            }
            _ => None,
        }
    }

    /// PyTorch spells a padding as a list of pairs, which it fills up, reverses and transposes.
    fn on_pairs(&self) -> Option<Tensor> {
        let (first, content) = (self.input(0)?, self.input(0)?.content.as_ref()?);
        let (pairs, []) = content.as_chunks::<2>() else { return None };
        let table = vec![Is(pairs.len() as i64), Is(2)];
        let numbers = |index| known(self.input(index)?.content.as_ref()?);
        let (shape, content) = match &*self.node.operator {
            "Reshape" if numbers(1)? == [-1, 2] => (table, content.clone()),
            _ if first.shape != table => return None,
            "Slice" => {
                let bounds = [numbers(1)?, numbers(2)?, numbers(3)?, numbers(4)?].concat();
                let reverses = matches!(bounds[..], [-1, end, 0, -1] if end < -LONGEST_LIST);
                (table, reverses.then(|| pairs.iter().rev().flatten().copied().collect())?)
            }
            "Transpose" if self.numbers("perm", 1)? == [1, 0] => {
                let column = |at: usize| pairs.iter().map(move |pair| pair[at]);
                (vec![table[1], table[0]], column(0).chain(column(1)).collect())
            }
            _ => return None,
        };
        Some(Tensor { shape, content: Some(content) })
    }

    /// The shape of the output.
    fn on_data(&self) -> Option<Vec<Side>> {
        let (node, operator) = (self.node, &*self.node.operator);
        let is_among = |names: &str| names.split(' ').any(|name| name == operator);
        // The number of rows may decide a shape, and never a value.
        let is_target = |index| (operator, index) == ("Reshape", 1);
        let counts_rows = |index| self.input(index).is_some_and(Tensor::counts_rows);
        if (0..self.inputs.len()).any(|index| counts_rows(index) && !is_target(index)) {
            return None;
        }
        let shape = &self.input(0)?.shape;
        let axis = |default| node.int("axis").unwrap_or(default);
        match operator {
            _ if is_among(ELEMENTWISE) => return self.broadcast(),
            "MatMul" => return product(shape, &self.input(1)?.shape),
            "Concat" => {
                // Each part must have the rows: a constant would fit one batch size at most.
                let has_rows = self.input(0)?.has_rows();
                let parts = self.given().map(|it| along(&it.shape, [axis(0)]));
                let shape = parts.reduce(|a, b| broadcast(&a?, &b?))?;
                return shape.filter(|_| self.given().all(|it| it.has_rows() == has_rows));
            }
            // Any other operator takes rows in its first input alone, and weights in the rest.
            _ if self.inputs[1..].iter().flatten().any(|it| it.has_rows()) => return None,
            _ => {}
        }
        let from = |axis| Some(place(axis, shape.len())? as i64..shape.len() as i64);
        match operator {
            _ if is_among(PER_IMAGE) => along(shape, from(1)?),
            _ if is_among(REDUCTIONS) => {
                let axes = self.numbers("axes", 1).filter(|axes| !axes.is_empty())?;
                if node.int("keepdims") == Some(0) {
                    without(shape, &axes)
                } else {
                    along(shape, axes)
                }
            }
            // In training it takes its statistics from the batch, and gives them as further outputs.
            "BatchNormalization" if node.outputs.len() == 1 && self.opset >= 7 => {
                along(shape, [1]).filter(|_| node.int("training_mode").unwrap_or(0) == 0)
            }
            "Dropout" if self.inputs.len() <= 2 && self.opset >= 7 => Some(shape.clone()),
            "QuantizeLinear" | "DequantizeLinear" => match self.input(1)?.shape[..] {
                [] | [Is(1)] => Some(shape.clone()),
                [_] => apart(shape, [axis(1)]),
                _ => apart(shape, from(0)?),
            },
            "Softmax" | "LogSoftmax" if self.opset < 13 => apart(shape, from(axis(1))?),
            "Softmax" | "LogSoftmax" | "LpNormalization" => apart(shape, [axis(-1)]),
            "LayerNormalization" => {
                let shape = apart(shape, from(axis(-1))?)?;
                self.given().skip(1).try_fold(shape, |shape, it| broadcast(&shape, &it.shape))
            }
            "MatMulInteger" if self.given().skip(2).all(|it| it.shape.is_empty()) => {
                product(shape, &self.input(1)?.shape)
            }
            "CumSum" => apart(shape, self.numbers("axis", 1)?),
            "Gemm" if node.int("transA").unwrap_or(0) == 0 => {
                let bias = self.input(2).map_or(&[][..], |bias| &bias.shape);
                broadcast(&along(shape, [1])?, bias)
            }
            "Flatten" if place(axis(1), shape.len())? == 1 => Some(vec![shape[0], Steady]),
            "Reshape" => self.reshaped(shape),
            "Transpose" => match self.numbers("perm", 1) {
                Some(order) => {
                    order.iter().map(|&at| Some(shape[place(at, shape.len())?])).collect()
                }
                None => Some(shape.iter().rev().copied().collect()),
            },
            "Squeeze" => without(shape, &self.numbers("axes", 1).filter(|axes| !axes.is_empty())?),
            "Unsqueeze" => {
                let axes = self.numbers("axes", 1)?;
                let (rank, mut sides) = (shape.len() + axes.len(), shape.iter().copied());
                let is_new = |at| axes.iter().any(|&axis| place(axis, rank) == Some(at));
                (0..rank).map(|at| if is_new(at) { Some(Is(1)) } else { sides.next() }).collect()
            }
            "Split" => along(shape, [axis(0)]),
            "Slice" if self.input(3).is_none() && node.attribute("axes").is_none() => None,
            "Slice" => along(shape, self.numbers("axes", 3)?),
            "Gather" => {
                let at = place(axis(0), shape.len())?;
                Some([&shape[..at], &self.input(1)?.shape, &shape[at + 1..]].concat())
            }
            "Pad" if self.input(3).is_none() => {
                let (pads, rank) = (self.numbers("pads", 1)?, shape.len());
                let is_padded =
                    |&at: &usize| [at, rank + at].iter().any(|&at| pads.get(at) != Some(&0));
                along(shape, (0..rank).filter(is_padded).map(|at| at as i64))
            }
            "Scan" => self.scanned(shape),
            "Resize" if node.attribute("axes").is_none() => self.resized(shape),
            _ => None,
        }
    }

    /// A reshape keeps the order of the numbers, so rows that lead the input stay whole if they lead
    /// the output. They do not end halfway along its first side, or one row alone would not run.
    fn reshaped(&self, shape: &[Side]) -> Option<Vec<Side>> {
        let target = self.input(1)?.content.as_ref()?;
        let side = |side: &Side| if matches!(side, Is(..=0)) { Steady } else { *side };
        let mut output: Vec<Side> = target.iter().map(side).collect();
        if shape.first() == Some(&Batch) && matches!(target.first()?, Batch | Is(-1 | 0)) {
            output[0] = Batch;
        } else if target.contains(&Batch) {
            return None;
        }
        Some(output)
    }

    /// A scan that carries no state runs its body on each slice alone, whatever the body does.
    fn scanned(&self, shape: &[Side]) -> Option<Vec<Side>> {
        let body = self.node.attribute("body")?.graph.as_ref()?;
        // Any third attribute changes an axis or a direction, and a second input is a state.
        let is_plain = self.opset >= 9 && self.node.attributes.len() == 2 && self.inputs.len() == 1;
        let [output] = &body.outputs[..] else { return None };
        let sides = output.shape()?.into_iter().map(|_| Steady);
        (is_plain && body.is_closed())
            .then_some([*shape.first()?].into_iter().chain(sides).collect())
    }

    fn resized(&self, shape: &[Side]) -> Option<Vec<Side>> {
        // By scales alone, since sizes could name a multiple of the rows, and blend them.
        let keeps_rows = *self.input(2)?.content.as_ref()?.first()? == Is(1);
        let crops = self.input(1).is_some_and(|region| region.shape != [Is(0)]);
        along(shape, 1..shape.len() as i64).filter(|_| keeps_rows && !crops)
    }

    fn broadcast(&self) -> Option<Vec<Side>> {
        self.given().try_fold(Vec::new(), |shape, input| broadcast(&shape, &input.shape))
    }

    fn input(&self, index: usize) -> Option<&Tensor> {
        *self.inputs.get(index)?
    }

    fn given(&self) -> impl Iterator<Item = &Tensor> {
        self.inputs.iter().flatten().copied()
    }

    /// A list that older operator sets give as an attribute, and newer ones as an input.
    fn list(&self, attribute: &str, input: usize) -> Option<Vec<Side>> {
        match self.node.attribute(attribute) {
            Some(attribute) => Some(attribute.ints.iter().copied().map(Is).collect()),
            None => self.input(input)?.content.clone(),
        }
    }

    fn numbers(&self, attribute: &str, input: usize) -> Option<Vec<i64>> {
        known(&self.list(attribute, input)?)
    }
}

fn scalar(number: Side) -> Tensor {
    Tensor { shape: Vec::new(), content: Some(vec![number]) }
}

fn known(list: &[Side]) -> Option<Vec<i64>> {
    list.iter().map(|side| if let Is(number) = *side { Some(number) } else { None }).collect()
}

/// A negative axis counts from the end.
fn place(axis: i64, rank: usize) -> Option<usize> {
    usize::try_from(if axis < 0 { axis + rank as i64 } else { axis }).ok().filter(|&at| at < rank)
}

/// After work along these axes, which may change their lengths.
fn along(shape: &[Side], axes: impl IntoIterator<Item = i64>) -> Option<Vec<Side>> {
    let mut output = shape.to_vec();
    for axis in axes {
        output[place(axis, shape.len())?] = Steady;
    }
    Some(output)
}

/// After work along these axes that leaves the shape as it is.
fn apart(shape: &[Side], axes: impl IntoIterator<Item = i64>) -> Option<Vec<Side>> {
    let keeps_rows = along(shape, axes)?.contains(&Batch) == shape.contains(&Batch);
    keeps_rows.then(|| shape.to_vec())
}

fn without(shape: &[Side], axes: &[i64]) -> Option<Vec<Side>> {
    let gone: Vec<usize> =
        axes.iter().map(|&axis| place(axis, shape.len())).collect::<Option<_>>()?;
    Some((0..shape.len()).filter(|at| !gone.contains(at)).map(|at| shape[at]).collect())
}

/// Rows may only meet rows, or a side of 1. A longer constant would treat each by its place.
fn broadcast(a: &[Side], b: &[Side]) -> Option<Vec<Side>> {
    let rank = a.len().max(b.len());
    let side = |shape: &[Side], at: usize| {
        (at + shape.len()).checked_sub(rank).map_or(Is(1), |at| shape[at])
    };
    let meet = |at| match (side(a, at), side(b, at)) {
        (side, Is(1)) | (Is(1), side) => Some(side),
        (a, b) if a == b => Some(a),
        (Batch, _) | (_, Batch) => None,
        _ => Some(Steady),
    };
    (0..rank).map(meet).collect()
}

fn product(a: &[Side], b: &[Side]) -> Option<Vec<Side>> {
    let ([a @ .., height, a_inner], [b @ .., b_inner, width]) = (a, b) else { return None };
    let stacks = broadcast(a, b).filter(|_| *a_inner != Batch && *b_inner != Batch)?;
    Some([&stacks[..], &[*height, *width]].concat())
}
