//! Planning the layers that have weights in int8.

use anyhow::{Context, Result, bail, ensure};
use tailcut_bundle::onnx::FLOAT;

use super::operator::Operator;
use super::{Planner, Value};
use crate::layers::{Rounded, Rounding};
use crate::network::Layer;
use crate::quantised::{Addition, Dense, Depthwise, Filter, Layout, Quantise, Quantiser, Scale};
use crate::tensor::{Tensor, Window};

const OUT_OF_RANGE: &str = "its scales are too far apart";

fn is_depthwise(operator: &Operator) -> bool {
    operator.node.int("group") > Some(1)
}

/// Whether it moves the channels to the last axis.
fn is_turn(operator: &Operator) -> bool {
    operator.node.operator == "Transpose" && operator.ints("perm") == [0, 2, 3, 1]
}

impl Value {
    /// Too few words have four bytes of zero for skipping them to pay.
    pub(super) fn of_bytes(tensor: Tensor, channels: usize) -> Self {
        Self { tensor, channels, is_of_bytes: true, has_zeros: false }
    }
}

impl<'a> Planner<'a> {
    /// Takes the operators with which `train --serve int8` turns a model's input into bytes, if it
    /// begins with them, and returns the name of their output.
    pub(super) fn rounding(
        &mut self,
        mut name: &'a str,
        channels: usize,
    ) -> Result<(&'a str, Option<Rounding>)> {
        let mut take = |operator: &str| {
            self.take_reader(name, |it| it.node.operator == operator)
                .inspect(|it| name = &it.node.outputs[0])
        };
        let Some(factors) = take("Mul") else { return Ok((name, None)) };
        let bits = |operator: Option<&Operator>| {
            let (shape, values) = operator.context("it scales its input")?.shaped::<f32>(1)?;
            ensure!(shape == [channels, 1, 1] && channels <= 4);
            Ok(values.into_iter().map(f32::to_bits))
        };
        let factors = bits(Some(factors))?.zip(bits(take("Add"))?).map(<[_; 2]>::from).collect();
        let Scale { scale, zero } =
            take("QuantizeLinear").context("it scales its input")?.scale(1)?;
        ensure!((scale, zero) == (1.0, 0));
        if let Some(cast) = take("Cast") {
            let (shape, means) = take("Sub").context("it casts its input")?.shaped::<f32>(1)?;
            ensure!(cast.node.int("to") == Some(FLOAT.into()));
            ensure!(shape == [1, channels, 1, 1] || shape == [channels, 1, 1]);
            let then = Rounded::Centred(means.into_iter().map(f32::to_bits).collect());
            return Ok((name, Some(Rounding { channels: factors, then })));
        }
        let (mut blank, mut padded) = ([0; 4], channels);
        let (before, pad, after) = (take("Transpose"), take("Pad"), take("Transpose"));
        ensure!(before.xor(after).is_some_and(is_turn));
        if let Some(pad) = pad {
            let one_more = (0..8).map(|it| i64::from(it == if before.is_some() { 7 } else { 5 }));
            ensure!(
                one_more.eq(pad.list::<i64>(1, 8)?)
                    && matches!(pad.text("mode"), b"" | b"constant")
            );
            blank[channels..].fill(pad.list_or_zeros(2, 1)?[0]);
            padded += 1;
        }
        ensure!(padded <= 4);
        let then = Rounded::Packed { blank: u32::from_le_bytes(blank), channels: padded };
        Ok((name, Some(Rounding { channels: factors, then })))
    }

    /// Of floats, which the runtime then turns to have their channels last.
    pub(super) fn quantise(&mut self, operator: &Operator, input: Value) -> Result<Value> {
        let quantiser = Quantiser::new(operator.scale(1)?);
        self.take_reader(&operator.node.outputs[0], is_turn).context("it stays in planes")?;
        let Value { tensor: input, channels, .. } = input;
        ensure!(input.words.is_multiple_of(self.lanes));
        let output = self.allocate(Tensor { words: input.words / 4, ..input }, 1);
        self.layers.push(Layer::Quantise(Quantise { input, quantiser, output }));
        Ok(Value::of_bytes(output, channels))
    }

    pub(super) fn quantised_convolution(
        &mut self,
        operator: &'a Operator,
        input: Value,
    ) -> Result<Value> {
        let filter = self.filter(operator, input)?;
        if is_depthwise(operator) {
            return self.depthwise(input.tensor, None, (operator, filter));
        }
        if filter.window == Window::POINT
            && let Some(next) = self.take_quantised_after(operator, is_depthwise)
        {
            let expanded = self.output_of(&filter, input.tensor);
            let depthwise = (next, self.filter(next, expanded)?);
            return self.depthwise(input.tensor, Some(&filter), depthwise);
        }
        let blank = u32::from_le_bytes([filter.input_zero; 4]);
        let padded = Layout::by_pixel(self.pad(input.tensor, filter.window, blank), self.lanes);
        self.dense(operator, &filter, padded, self.output_of(&filter, input.tensor))
    }

    fn dense(
        &mut self,
        operator: &Operator,
        filter: &Filter,
        input: Layout,
        output: Value,
    ) -> Result<Value> {
        let (name, mut addition) = (&*operator.node.outputs[0], None);
        if let Some(add) = self.take_reader(name, |it| it.node.operator == "QLinearAdd") {
            let other = if add.input(0) == Some(name) { 3 } else { 0 };
            let Value { tensor: addend, channels, is_of_bytes, .. } = self.value(add, other)?;
            ensure!(is_of_bytes && channels == output.channels);
            ensure!(addend == Tensor { at: addend.at, ..output.tensor });
            let scales = [add.scale(1)?, add.scale(4)?, add.scale(6)?];
            addition = Some(Addition::new(addend, other == 0, scales).context(OUT_OF_RANGE)?);
        }
        let tensor = self.allocate(output.tensor, 1);
        let layer = Dense::new((&mut self.packed, self.lanes), filter, input, addition, tensor);
        self.layers.push(Layer::Dense(layer));
        Ok(Value { tensor, ..output })
    }

    /// With the pointwise convolution after it, if there is one.
    fn depthwise(
        &mut self,
        input: Tensor,
        expansion: Option<&Filter>,
        (operator, filter): (&Operator, Filter),
    ) -> Result<Value> {
        ensure!(Depthwise::supports(filter.window));
        let (lanes, mut output) = (self.lanes, self.output_of(&filter, input));
        ensure!(expansion.is_some() || input.words >= output.tensor.words);
        let is_pointwise = |it: &Operator| {
            !is_depthwise(it) && it.window(output.tensor).is_ok_and(|it| it == Window::POINT)
        };
        let projection = self.take_quantised_after(operator, is_pointwise);
        let [quads, padded] =
            Depthwise::buffers(input, filter.window, lanes).map(|it| self.allocate(it, 1));
        output.tensor = self.allocate(output.tensor, 1);
        let layout = if projection.is_some() { Layout::in_planes } else { Layout::by_pixel };
        let (layout, filters) = (layout(output.tensor, lanes), (expansion, &filter));
        let layer =
            Depthwise::new((&mut self.packed, lanes), filters, [input, quads, padded], layout);
        self.layers.push(Layer::Depthwise(layer));
        let Some(projection) = projection else { return Ok(output) };
        let filter = self.filter(projection, output)?;
        self.dense(projection, &filter, layout, self.output_of(&filter, output.tensor))
    }

    fn take_quantised_after(
        &mut self,
        operator: &Operator,
        is_wanted: impl Fn(&Operator) -> bool,
    ) -> Option<&'a Operator<'a>> {
        self.take_reader(&operator.node.outputs[0], |next| {
            (&*next.node.domain, &*next.node.operator) == ("com.microsoft", "QLinearConv")
                && next.input(0) == Some(&operator.node.outputs[0])
                && is_wanted(next)
        })
    }

    /// It has no place yet.
    fn output_of(&self, filter: &Filter, input: Tensor) -> Value {
        let words = filter.outputs().next_multiple_of(self.lanes) / 4;
        Value::of_bytes(filter.window.output(input, words), filter.outputs())
    }

    fn filter(&self, operator: &Operator, input: Value) -> Result<Filter> {
        ensure!(operator.node.int("channels_last") == Some(1));
        let (window, (shape, weights)) =
            (operator.window(input.tensor)?, operator.shaped::<i8>(3)?);
        let [outputs, inputs, height, width] = shape[..] else { bail!("it is not over images") };
        let groups = operator.node.int("group").unwrap_or(1) as usize;
        ensure!(groups == 1 || (groups, inputs) == (outputs, 1), "its channels are in groups");
        ensure!([height, width] == [window.size; 2] && inputs * groups == input.channels);
        ensure!(operator.list::<i8>(5, outputs)?.iter().all(|&it| it == 0));
        ensure!(
            weights.iter().all(|it| it.unsigned_abs() <= self.set.largest_weight()),
            "its sums could saturate"
        );
        let (from, to) = (operator.scale(1)?, operator.scale(6)?);
        let ratio = |it: f32| from.scale * it / to.scale;
        let ratios = Vec::from_iter(operator.list(4, outputs)?.into_iter().map(ratio));
        let mut bias = operator.list_or_zeros::<i32>(8, outputs)?;
        let each = weights.chunks(inputs * height * width);
        for ((bias, weights), ratio) in bias.iter_mut().zip(each).zip(&ratios) {
            let largest_sum = (*bias as f32).abs() + 255.0 * 128.0 * weights.len() as f32;
            ensure!(largest_sum * ratio.abs() < 1e9, OUT_OF_RANGE);
            let sum: i32 = weights.iter().map(|&it| i32::from(it)).sum();
            *bias = bias.wrapping_sub(sum.wrapping_mul(from.zero.into()));
        }
        let (input_zero, output_zero) = (from.zero, to.zero);
        Ok(Filter { window, inputs, weights, bias, ratios, input_zero, output_zero })
    }
}
