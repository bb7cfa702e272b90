//! Planning the layers in int8 that have weights, and sums.

use anyhow::{Context, Result, bail, ensure};

use super::operator::Operator;
use super::oracle::constant;
use super::pools::ROUNDS_OTHERWISE;
use super::{Axes, Planner, QUANTISED, Value, readers};
use crate::quantised::{
    Addition, Combine, Dense, Depthwise, Ending, Filter, Finish, Layout, Quantise, Quantiser,
    Scale, Winograd,
};
use crate::simd::InstructionSet;
use crate::tensor::{Tensor, Window};

pub(super) const OUT_OF_RANGE: &str = "its scales are too far apart";

/// Whether it is a convolution in which each channel has a filter of its own.
fn is_depthwise(operator: &Operator, input: Value) -> bool {
    let weights = operator.input(3).and_then(|it| operator.constants.get(it));
    (&*operator.node.domain, &*operator.node.operator) == (QUANTISED, "QLinearConv")
        && (input.channels > 1 && operator.node.int("group") == Some(input.channels as i64))
        && weights.is_some_and(|it| it.shape.first() == Some(&(input.channels as i64)))
        && operator.window(input.tensor).is_ok_and(Depthwise::supports)
}

impl Value {
    /// Too few words have four bytes of zero for skipping them to pay.
    pub(super) fn of_bytes(tensor: Tensor, channels: usize) -> Self {
        let axes = Axes::ChannelsLast;
        Self { tensor, channels, is_of_bytes: true, is_in_planes: false, has_zeros: false, axes }
    }

    fn is_like(&self, other: &Self) -> bool {
        (self.is_of_bytes, self.channels, self.axes)
            == (other.is_of_bytes, other.channels, other.axes)
            && self.tensor == Tensor { at: self.tensor.at, ..other.tensor }
    }
}

impl Filter {
    /// `scales` are of the input, of each output's weights, and of the output.
    fn new(
        (window, groups): (Window, usize),
        (weights, mut bias): (Vec<i16>, Vec<i32>),
        (from, scales, to): (Scale, Vec<f32>, Scale),
    ) -> Result<Self> {
        let ratios = Vec::from_iter(scales.into_iter().map(|it| from.scale * it / to.scale));
        let each = weights.len() / bias.len();
        for ((bias, weights), ratio) in bias.iter_mut().zip(weights.chunks(each)).zip(&ratios) {
            let add = |(sum, size): (i32, u32), &it: &i16| {
                (sum.wrapping_add(it.into()), size.wrapping_add(it.unsigned_abs().into()))
            };
            let (sum, size) = weights.iter().fold((0, 0), add);
            let largest_sum = (*bias as f32).abs() + 255.0 * size as f32;
            ensure!(each < 1 << 23 && largest_sum * ratio.abs() < 1e9, OUT_OF_RANGE);
            *bias = bias.wrapping_sub(sum.wrapping_mul(from.zero.into()));
        }
        let (inputs, input_zero, output_zero) = (each / window.size.pow(2), from.zero, to.zero);
        Ok(Self { window, groups, inputs, weights, bias, ratios, input_zero, output_zero })
    }

    fn of_convolution(operator: &Operator, input: Value) -> Result<Self> {
        ensure!(operator.node.int("channels_last") == Some(1));
        let (window, (shape, weights)) =
            (operator.window(input.tensor)?, operator.whole_weights(3, 0)?);
        let [outputs, inputs, height, width] = shape[..] else { bail!("it is not over images") };
        let groups = operator.node.int("group").unwrap_or(1) as usize;
        ensure!(
            [height, width] == [window.size; 2]
                && inputs.checked_mul(groups) == Some(input.channels)
        );
        ensure!(outputs.is_multiple_of(groups));
        let scales = (operator.scale(1)?, operator.list(4, outputs)?, operator.scale(6)?);
        Self::new((window, groups), (weights, operator.list_or_zeros(8, outputs)?), scales)
    }
}

impl<'a> Planner<'a> {
    pub(super) fn layout(&self, value: Value) -> Layout {
        let layout = if value.is_in_planes { Layout::in_planes } else { Layout::by_pixel };
        layout(value.tensor, self.lanes)
    }

    pub(super) fn by_pixel(&mut self, value: Value) -> Value {
        if value.is_in_planes { self.combine(value, None) } else { value }
    }

    fn combine(&mut self, input: Value, addend: Option<(Layout, Addition)>) -> Value {
        let output = Value { tensor: self.allocate(input.tensor, 1), is_in_planes: false, ..input };
        self.push(Combine { input: self.layout(input), addend, output: self.layout(output) }, 0);
        output
    }

    pub(super) fn quantise(&mut self, operator: &Operator, input: Value) -> Result<Value> {
        let (quantiser, Value { tensor, channels, axes, .. }) =
            (Quantiser::new(operator.scale(1)?), input);
        ensure!(tensor.words.is_multiple_of(self.lanes));
        let output = self.allocate(Tensor { words: tensor.words / 4, ..tensor }, 1);
        self.push(Quantise { input: tensor, quantiser, output }, 0);
        Ok(Value { axes, ..Value::of_bytes(output, channels) })
    }

    /// One that no convolution has taken.
    pub(super) fn sum(&mut self, operator: &'a Operator, input: Value) -> Result<Value> {
        let addend = self.value(operator, 3)?;
        ensure!(addend.is_like(&input) && (4 * input.tensor.words).is_multiple_of(self.lanes));
        Ok(self.combine(input, Some((self.layout(addend), self.addition(operator)?))))
    }

    pub(super) fn quantised_convolution(
        &mut self,
        operator: &'a Operator,
        input: Value,
    ) -> Result<Value> {
        let filter = Filter::of_convolution(operator, input)?;
        let (output, name) = (self.output_of(&filter, input.tensor), &*operator.node.outputs[0]);
        if is_depthwise(operator, input) && input.tensor.words >= output.tensor.words {
            return Ok(self.depthwise(input, (None, None), filter));
        }
        if (filter.window, filter.groups) == (Window::POINT, 1)
            && let Some((activation, next)) =
                self.take_mapped_reader((name, output), |it| is_depthwise(it, output))?
        {
            return Ok(self.depthwise(
                input,
                (Some(filter), activation),
                Filter::of_convolution(next, output)?,
            ));
        }
        ensure!(filter.groups == 1 || filter.is_narrow(), "its weights are too large for groups");
        let pays = Winograd::pays(&filter, self.set, output.tensor);
        let uses_winograd = Winograd::supports(&filter, self.lanes)
            && *self.uses_winograd.entry(name).or_insert(pays);
        let window =
            if uses_winograd { Winograd::padding(&filter, output.tensor) } else { filter.window };
        // AMX needs a pixel's channels together, and pays for moving them if each has many products.
        let is_for_amx = self.set == InstructionSet::Amx && filter.outputs() >= 64;
        let is_plain = window.pads == [0; 4] && filter.groups == 1 && !uses_winograd && !is_for_amx;
        let mut input = if is_plain { input } else { self.by_pixel(input) };
        input.tensor = self.pad(input.tensor, window, u32::from_le_bytes([filter.input_zero; 4]));
        let ending = self.ending((name, output), filter.output_zero, input.tensor)?;
        if uses_winograd {
            let layer =
                Winograd::new((&mut self.packed, self.lanes), &filter, input.tensor, ending);
            let scratch = layer.scratch(self.lanes);
            self.push(layer, scratch);
        } else {
            self.dense(&filter, input, ending);
        }
        Ok(Value { tensor: ending.output, ..output })
    }

    pub(super) fn classifier(&mut self, operator: &Operator, input: Value) -> Result<Value> {
        let (node, is_by_output) = (operator.node, operator.node.int("transB") == Some(1));
        ensure!(
            node.int("transA") != Some(1)
                && node.attribute("alpha").is_none_or(|it| it.float == 1.0)
        );
        let (shape, mut weights) = operator.whole_weights(3, usize::from(!is_by_output))?;
        let (inputs, outputs) = (input.channels, weights.len() / input.channels);
        ensure!(shape == if is_by_output { [outputs, inputs] } else { [inputs, outputs] });
        if !is_by_output {
            weights =
                (0..weights.len()).map(|it| weights[it % inputs * outputs + it / inputs]).collect();
        }
        let to = operator.input(7).map(|_| operator.scale(7)).transpose()?;
        let scales = (
            operator.scale(1)?,
            operator.list(4, outputs)?,
            to.unwrap_or(Scale { scale: 1.0, zero: 0 }),
        );
        let filter = Filter::new(
            (Window::POINT, 1),
            (weights, operator.list_or_zeros(6, outputs)?),
            scales,
        )?;
        let bytes = self.output_of(&filter, input.tensor);
        let (finish, words) =
            to.map_or((Finish::Floats, 4), |it| (Finish::Bytes { zero: it.zero }, 1));
        let output = self.allocate(Tensor { words: words * bytes.tensor.words, ..bytes.tensor }, 1);
        self.dense(&filter, input, Ending { finish, output });
        Ok(Value { tensor: output, is_of_bytes: to.is_some(), axes: Axes::Flat, ..bytes })
    }

    fn dense(&mut self, filter: &Filter, input: Value, ending: Ending) {
        let input = self.layout(input);
        let layer = Dense::new((&mut self.packed, self.set), filter, input, ending);
        let scratch = layer.scratch();
        self.push(layer, scratch);
    }

    /// For the convolution that reads `input` and gives `name`. It takes a sum that follows.
    fn ending(&mut self, (name, output): (&str, Value), zero: u8, input: Tensor) -> Result<Ending> {
        let Some(add) = self.take_reader(name, |it| it.node.operator == "QLinearAdd") else {
            return Ok(Ending {
                finish: Finish::Bytes { zero },
                output: self.allocate(output.tensor, 1),
            });
        };
        let is_addend_first = add.input(0) != Some(name);
        let addend = self.value(add, if is_addend_first { 0 } else { 3 })?;
        ensure!(addend.is_like(&output));
        let addend = self.by_pixel(addend).tensor;
        // Writing over it keeps a large image out of the cache.
        let is_needed = |(name, tensor)| tensor == addend && readers(self.operators, name) > 0;
        let is_needed = addend == input || self.stored().any(is_needed);
        let output = if is_needed { self.allocate(addend, 1) } else { addend };
        Ok(Ending {
            finish: Finish::Sum { zero, addend, is_addend_first, addition: self.addition(add)? },
            output,
        })
    }

    fn depthwise(
        &mut self,
        input: Value,
        expansion: (Option<Filter>, Option<Box<[u8; 256]>>),
        filter: Filter,
    ) -> Value {
        let output = self.output_of(&filter, input.tensor);
        let (input, tensor) = (self.layout(input), self.allocate(output.tensor, 1));
        let layer =
            Depthwise::new((&mut self.packed, self.set), expansion, filter, (input, tensor));
        let scratch = layer.scratch();
        self.push(layer, scratch);
        Value { tensor, is_in_planes: true, ..output }
    }

    /// It has no place yet.
    fn output_of(&self, filter: &Filter, input: Tensor) -> Value {
        let words = filter.outputs().next_multiple_of(self.lanes) / 4;
        Value::of_bytes(filter.window.output(input, words), filter.outputs())
    }

    /// The runtime adds every pair of bytes, and must round as the kernels do.
    fn addition(&self, operator: &Operator) -> Result<Addition> {
        let addition = Addition::new([operator.scale(1)?, operator.scale(4)?, operator.scale(6)?])
            .context(OUT_OF_RANGE)?;
        self.oracle.check_once(operator, || {
            let pairs = Vec::from_iter((0..=u16::MAX).map(u16::to_le_bytes));
            let terms = [0, 3].into_iter().enumerate().map(|(side, number)| {
                let bytes = Vec::from_iter(pairs.iter().map(|it| it[side]));
                constant(operator.input(number).unwrap_or_default(), &[pairs.len()], &bytes)
            });
            let theirs = self.oracle.ask(std::slice::from_ref(operator), terms.collect())?;
            ensure!(pairs.iter().map(|&[a, b]| addition.of(a, b)).eq(theirs), ROUNDS_OTHERWISE);
            Ok(())
        })?;
        Ok(addition)
    }
}
