//! Planning the layers that have weights in floats.

use anyhow::{Context, Result, bail, ensure};

use super::operator::Operator;
use super::{Axes, BLOCKED, Planner, Value, readers};
use crate::convolution::{Convolution, Filter, Limits};
use crate::layers::HardSwish;
use crate::product::TILE;
use crate::quantised::Quantiser;
use crate::separable::Separable;
use crate::simd::runtime_block;
use crate::stem::Stem;
use crate::tensor::{Tensor, Window};

/// How many channels ONNX Runtime sums at a time.
const POINTWISE_GROUP: usize = 128;
/// It can be so on a server that has the runtime compute as an older processor.
const NARROW: &str = "its channels do not fill our vectors";

fn is_convolution(operator: &Operator, is_depthwise: bool) -> bool {
    (&*operator.node.domain, &*operator.node.operator) == (BLOCKED, "Conv")
        && is_depthwise == (operator.node.int("group") > Some(1))
}

/// It is then a layer of its own.
fn has_hard_swish(operator: &Operator) -> bool {
    operator.text("activation") == b"HardSwish"
}

/// A convolution's weights, and the order in which the runtime adds their products.
pub(super) struct Sums {
    /// Its outputs, the inputs of each, and the side of its window.
    pub shape: [usize; 3],
    /// See [`Filter::group`].
    pub group: usize,
    /// By output, input and tap.
    pub weight: Box<dyn Fn(usize, usize, usize) -> f32>,
}

impl Sums {
    pub fn of(operator: &Operator) -> Result<Self> {
        let (block, (shape, weights)) = (runtime_block(), operator.shaped::<f32>(1)?);
        let [outputs, inputs, height, width] = shape[..] else { bail!("it is not over images") };
        ensure!(height == width && outputs.is_multiple_of(block));
        ensure!(inputs < block || inputs.is_multiple_of(block));
        // Zero times infinity is not zero.
        ensure!(weights.iter().all(|it| it.is_finite()));
        let together = if inputs < block { 1 } else { block };
        let weight = Box::new(move |output: usize, input: usize, tap: usize| {
            let (of_output, of_input) = (output & (block - 1), input & (together - 1));
            let first = (output - of_output) * inputs + (input - of_input) * block;
            weights[first * height * width + (tap * together + of_input) * block + of_output]
        });
        let group = if height == 1 && inputs >= block { POINTWISE_GROUP } else { together };
        Ok(Self { shape: [outputs, inputs, height], group, weight })
    }
}

/// With the size of its output.
fn filter(operator: &Operator, input: Tensor, reads_zeros: bool) -> Result<(Filter, Tensor)> {
    let Sums { shape: [outputs, inputs, size], group, weight } = Sums::of(operator)?;
    let (window, groups) =
        (operator.window(input)?, operator.node.int("group").unwrap_or(1) as usize);
    ensure!(groups == 1 || (groups, inputs) == (outputs, 1) && Separable::supports(window));
    ensure!(size == window.size && inputs * groups == input.words);
    let limits = operator.node.attribute("activation_params").map(|it| &it.floats[..]);
    let limits = match (operator.text("activation"), limits) {
        (b"", _) | (b"HardSwish", None) => Limits::NONE,
        (b"Relu", _) => Limits::new(0.0, f32::INFINITY),
        (b"Clip", Some(&[least, most])) => Limits::new(least, most),
        _ => bail!("there is no kernel for its activation"),
    };
    let bias = operator.list_or_zeros(2, outputs)?;
    let filter = Filter { window, inputs, group, weight, bias, limits, reads_zeros };
    Ok((filter, window.output(input, outputs)))
}

impl Value {
    fn of_floats(tensor: Tensor, limits: Limits) -> Self {
        let (has_zeros, axes) = (limits.make_zeros(), Axes::ChannelsFirst);
        Self { is_of_bytes: false, has_zeros, axes, ..Self::of_bytes(tensor, tensor.words) }
    }
}

impl<'a> Planner<'a> {
    /// Plans the next three operators on the model's input, if they are a [`Stem`], and any that round its output.
    pub(super) fn stem(&mut self, name: &str, input: Tensor) -> Result<bool> {
        let [first, depthwise, last, rest @ ..] = self.operators else { return Ok(false) };
        let [wide, filtered, mut output] = [first, depthwise, last].map(|it| &*it.node.outputs[0]);
        let reads = |operator: &Operator, is_depthwise, of, addend: Option<&str>| {
            is_convolution(operator, is_depthwise)
                && (operator.input(0) == Some(of) && readers(rest, of) == 0)
                && [None, addend].contains(&operator.input(3))
        };
        let is_chain = reads(first, false, name, None)
            && reads(depthwise, true, wide, None)
            && reads(last, false, filtered, Some(wide));
        if !is_chain || has_hard_swish(depthwise) || has_hard_swish(last) {
            return Ok(false);
        }
        let options = (has_hard_swish(first), last.input(3).is_some());
        let (first, wide) = filter(first, input, false)?;
        let (depthwise, filtered) = filter(depthwise, wide, false)?;
        let (last, tensor) = filter(last, filtered, false)?;
        if !Stem::supports([&first, &depthwise, &last]) || options.1 && tensor != wide {
            return Ok(false);
        }
        let (mut value, mut quantiser) = (Value::of_floats(tensor, last.limits), None);
        self.operators = rest;
        if let [reorder, quantise, after @ ..] = rest
            && (reorder.node.operator == "ReorderOutput"
                && reorder.node.int("channels_last") != Some(1))
            && quantise.node.operator == "QuantizeLinear"
            && (reorder.input(0), quantise.input(0))
                == (Some(output), Some(&reorder.node.outputs[0]))
            && readers(after, output) + readers(after, &reorder.node.outputs[0]) == 0
        {
            let channels =
                tensor.words.min(reorder.node.int("channels").unwrap_or_default() as usize);
            let bytes = Value::of_bytes(Tensor { words: tensor.words / 4, ..tensor }, channels);
            value = Value { axes: Axes::ChannelsFirst, ..bytes };
            quantiser = Some(Quantiser::new(quantise.scale(1)?));
            (self.operators, output) = (after, &quantise.node.outputs[0]);
        }
        value.tensor = self.allocate(value.tensor, 1);
        let stem = Stem::new(
            &mut self.packed,
            [&first, &depthwise, &last],
            options,
            quantiser,
            value.tensor,
        );
        let scratch = stem.scratch();
        self.push(stem, scratch);
        self.values.insert(output, value);
        Ok(true)
    }

    pub(super) fn convolution(&mut self, operator: &'a Operator, input: Value) -> Result<Value> {
        if is_convolution(operator, true) {
            return self.separable(input.tensor, None, operator);
        }
        let (filter, output) = filter(operator, input.tensor, input.has_zeros)?;
        ensure!(output.words.is_multiple_of(self.lanes), NARROW);
        if let Some(depthwise) = self.take_convolution_after(operator, true) {
            return self.separable(input.tensor, Some((filter, output)), depthwise);
        }
        let addend = self.addend(operator, output)?;
        let Filter { window, limits, .. } = filter;
        let (input, output) = (self.pad(input.tensor, window, 0), self.allocate(output, 1));
        let packed = (&mut self.packed, self.lanes);
        let layer = Convolution::new(packed, &filter, (input, addend), output);
        self.push(layer, 0);
        if has_hard_swish(operator) {
            self.push(HardSwish(output), 0);
        }
        Ok(Value::of_floats(output, limits))
    }

    fn separable(
        &mut self,
        input: Tensor,
        first: Option<(Filter, Tensor)>,
        depthwise: &'a Operator,
    ) -> Result<Value> {
        let (first, expanded) = first.map_or((None, input), |it| (Some(it.0), it.1));
        let last =
            self.take_convolution_after(depthwise, false).context("no convolution follows it")?;
        ensure!(!has_hard_swish(last), "there is no kernel for its activation");
        let (depthwise, filtered) = filter(depthwise, expanded, false)?;
        let (projection, output) = filter(last, filtered, depthwise.limits.make_zeros())?;
        ensure!(projection.window == Window::POINT);
        ensure!([expanded, output].iter().all(|it| it.words.is_multiple_of(self.lanes)), NARROW);
        let (before, limits) =
            first.as_ref().map_or((Window::POINT, Limits::NONE), |it| (it.window, it.limits));
        let (window, group) = (depthwise.window, POINTWISE_GROUP.min(expanded.words));
        let [ring, filtered] = Separable::buffers(expanded, window, self.lanes, group);
        let (input, filtered) = (self.pad(input, before, 0), self.allocate(filtered, 1));
        let filters = (first.as_ref(), &depthwise, &projection);
        let layer = Separable {
            input,
            stride: before.stride,
            expanded,
            window,
            ring: self.allocate(ring, group.div_ceil(TILE * self.lanes)),
            filtered,
            groups: Separable::pack((&mut self.packed, self.lanes), filters, [input, filtered]),
            limits: [limits, depthwise.limits, projection.limits],
            addend: self.addend(last, output)?,
            output: self.allocate(output, 1),
        };
        let output = Value::of_floats(layer.output, projection.limits);
        self.push(layer, 0);
        Ok(output)
    }

    fn take_convolution_after(
        &mut self,
        operator: &Operator,
        is_depthwise: bool,
    ) -> Option<&'a Operator<'a>> {
        let between = &*operator.node.outputs[0];
        self.take_reader(between, |next| {
            operator.input(3).is_none()
                && !has_hard_swish(operator)
                && next.input(0) == Some(between)
                && is_convolution(next, is_depthwise)
        })
    }

    fn addend(&mut self, operator: &'a Operator, output: Tensor) -> Result<Option<Tensor>> {
        let addend =
            operator.input(3).map(|_| self.value(operator, 3)).transpose()?.map(|it| it.tensor);
        ensure!(addend.is_none_or(|it| it == Tensor { at: it.at, ..output }));
        Ok(addend)
    }
}
