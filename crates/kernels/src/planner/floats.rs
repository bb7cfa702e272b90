//! Planning the layers that have weights in floats.

use anyhow::{Context, Result, bail, ensure};

use super::operator::Operator;
use super::{BLOCKED, Planner, Value};
use crate::convolution::{Convolution, Filter, Limits};
use crate::layers::HardSwish;
use crate::network::Layer;
use crate::product::TILE;
use crate::separable::Separable;
use crate::simd::runtime_block;
use crate::tensor::{Tensor, Window};

/// How many channels ONNX Runtime sums at a time.
const POINTWISE_GROUP: usize = 128;

fn is_convolution(operator: &Operator, is_depthwise: bool) -> bool {
    (&*operator.node.domain, &*operator.node.operator) == (BLOCKED, "Conv")
        && is_depthwise == (operator.node.int("group") > Some(1))
}

/// It is then a layer of its own.
fn has_hard_swish(operator: &Operator) -> bool {
    operator.text("activation") == b"HardSwish"
}

/// With the size of its output.
fn filter(operator: &Operator, input: Tensor, reads_zeros: bool) -> Result<(Filter, Tensor)> {
    let block = runtime_block();
    let ((shape, weights), window) = (operator.shaped::<f32>(1)?, operator.window(input)?);
    let [outputs, inputs, height, width] = shape[..] else { bail!("it is not over images") };
    let groups = operator.node.int("group").unwrap_or(1) as usize;
    ensure!(groups == 1 || (groups, inputs) == (outputs, 1) && Separable::supports(window));
    ensure!([height, width] == [window.size; 2] && inputs * groups == input.words);
    ensure!(outputs.is_multiple_of(block) && (inputs < block || inputs.is_multiple_of(block)));
    // Zero times infinity is not zero.
    ensure!(weights.iter().all(|it| it.is_finite()));
    let limits = operator.node.attribute("activation_params").map(|it| &it.floats[..]);
    let limits = match (operator.text("activation"), limits) {
        (b"", _) | (b"HardSwish", None) => Limits::NONE,
        (b"Relu", _) => Limits::new(0.0, f32::INFINITY),
        (b"Clip", Some(&[least, most])) => Limits::new(least, most),
        _ => bail!("there is no kernel for its activation"),
    };
    let together = if inputs < block { 1 } else { block };
    let weight = Box::new(move |output: usize, input: usize, tap: usize| {
        let (of_output, of_input) = (output & (block - 1), input & (together - 1));
        let first = (output - of_output) * inputs + (input - of_input) * block;
        weights[first * height * width + (tap * together + of_input) * block + of_output]
    });
    let is_pointwise = window.size == 1 && inputs >= block;
    let group = if is_pointwise { POINTWISE_GROUP } else { together };
    let bias = operator.list_or_zeros(2, outputs)?;
    let filter = Filter { window, inputs, group, weight, bias, limits, reads_zeros };
    Ok((filter, window.output(input, outputs)))
}

impl Value {
    fn of_floats(tensor: Tensor, limits: Limits) -> Self {
        Self { tensor, channels: tensor.words, is_of_bytes: false, has_zeros: limits.make_zeros() }
    }
}

impl<'a> Planner<'a> {
    pub(super) fn convolution(&mut self, operator: &'a Operator, input: Value) -> Result<Value> {
        if is_convolution(operator, true) {
            return self.separable(input.tensor, None, operator);
        }
        let (filter, output) = filter(operator, input.tensor, input.has_zeros)?;
        if let Some(depthwise) = self.take_convolution_after(operator, true) {
            return self.separable(input.tensor, Some((filter, output)), depthwise);
        }
        let addend = self.addend(operator, output)?;
        let Filter { window, limits, .. } = filter;
        let (input, output) = (self.pad(input.tensor, window, 0), self.allocate(output, 1));
        let pack =
            |part| filter.pack((&mut self.packed, self.lanes), (input, 0), part, 0..output.words);
        let (matrices, stride) = ((0..filter.parts()).map(pack).collect(), window.stride);
        self.layers.push(Layer::Convolution(Convolution {
            input,
            stride,
            matrices,
            addend,
            limits,
            output,
        }));
        if has_hard_swish(operator) {
            self.layers.push(Layer::HardSwish(HardSwish(output)));
        }
        Ok(Value::of_floats(output, limits))
    }

    fn separable(
        &mut self,
        input: Tensor,
        first: Option<(Filter, Tensor)>,
        depthwise: &Operator,
    ) -> Result<Value> {
        let (first, expanded) = first.map_or((None, input), |it| (Some(it.0), it.1));
        let last =
            self.take_convolution_after(depthwise, false).context("no convolution follows it")?;
        ensure!(!has_hard_swish(last), "there is no kernel for its activation");
        let (depthwise, filtered) = filter(depthwise, expanded, false)?;
        let (projection, output) = filter(last, filtered, depthwise.limits.make_zeros())?;
        ensure!(projection.window == Window::POINT);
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
        self.layers.push(Layer::Separable(layer.into()));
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

    fn addend(&self, operator: &Operator, output: Tensor) -> Result<Option<Tensor>> {
        let addend =
            operator.input(3).map(|_| self.value(operator, 3)).transpose()?.map(|it| it.tensor);
        ensure!(addend.is_none_or(|it| it == Tensor { at: it.at, ..output }));
        Ok(addend)
    }
}
