//! Planning the layers in int8 that read their input through a table: pools, gates and concatenations.

use anyhow::{Context, Result, ensure};

use super::int8::OUT_OF_RANGE;
use super::operator::Operator;
use super::oracle::constant;
use super::tables::{Mapping, NO_KERNEL, Table, Then, gate_last};
use super::{Axes, Planner, Value};
use crate::quantised::{AveragePool, Combine, Excite, Mapped, Quantiser, Rounding, Scale, Squeeze};
use crate::tensor::{Tensor, Window};

pub(super) const ROUNDS_OTHERWISE: &str = "the runtime rounds it in another way";

impl Planner<'_> {
    fn mapped(&self, Table { of, values }: &Table) -> Mapped {
        let table = std::array::from_fn(|it| values[it].to_bits());
        let line = values.iter().position(|&it| it == 0.0).and_then(|zero| {
            let scale = values.get(zero + 1).copied().unwrap_or_else(|| -values[zero - 1]);
            let is_line =
                (0..256).all(|it| ((it as f32 - zero as f32) * scale).to_bits() == table[it]);
            is_line.then_some((zero as u8, scale.to_bits()))
        });
        Mapped { layout: self.layout(*of), table, line }
    }

    /// `None` unless it rounds a mean or a gated image.
    pub(super) fn round(&mut self, operator: &Operator) -> Result<Option<Value>> {
        let Some(Mapping { image, then, .. }) =
            operator.input(0).and_then(|it| self.mappings.get(it)).cloned()
        else {
            return Ok(None);
        };
        let to = operator.scale(1)?;
        Ok(match then {
            Then::Nothing => None,
            Then::Mean { axes } => {
                let (by, is_of_planes) =
                    ([image.of.tensor.pixels() as f32, 1.0], image.of.axes == Axes::ChannelsFirst);
                Some(Value { axes, ..self.squeeze((&image, is_of_planes), by, to) })
            }
            Then::Times(gate) => {
                Some(self.excite((&image, &gate), Rounding::Quantised(Quantiser::new(to))))
            }
        })
    }

    /// The product of an image and a gate, both in bytes.
    pub(super) fn gated(&mut self, operator: &Operator) -> Result<Value> {
        let ((a, of_a), (b, of_b), to) =
            (self.centred(operator, 0)?, self.centred(operator, 3)?, operator.scale(6)?);
        let (ratio, is_gate_last) = (of_a * of_b / to.scale, b.of.tensor.pixels() == 1);
        ensure!(ratio < 1e4, OUT_OF_RANGE);
        // The runtime multiplies every pair of bytes, and must round as the kernel does.
        let mut sides = [(0, operator.scale(1)?.zero), (3, operator.scale(4)?.zero)];
        sides.rotate_left(usize::from(!is_gate_last));
        let [image, gate] = sides.map(|it| operator.input(it.0).unwrap_or_default());
        let rows = Vec::from_iter((0..=u8::MAX).flat_map(|it| [it; 256]));
        let given = vec![
            constant(image, &[256, 256], &rows),
            constant(gate, &[1, 256], &Vec::from_iter(0..=u8::MAX)),
        ];
        let ours = (0..1 << 16).map(|it: i32| {
            let product = (it / 256 - i32::from(sides[0].1)) * (it % 256 - i32::from(sides[1].1));
            (product as f32 * ratio + f32::from(to.zero)).round_ties_even().clamp(0.0, 255.0)
        });
        ensure!(ours.eq(self.oracle.ask(std::slice::from_ref(operator), given)?), ROUNDS_OTHERWISE);
        let (image, gate) = gate_last(a, b)?;
        Ok(self.excite((&image, &gate), Rounding::Scaled { ratio: ratio.to_bits(), zero: to.zero }))
    }

    fn excite(&mut self, (image, gate): (&Table, &Table), rounding: Rounding) -> Value {
        let output = self.allocate(image.of.tensor, 1);
        self.push(
            Excite { input: self.mapped(image), gate: self.mapped(gate), rounding, output },
            0,
        );
        Value { tensor: output, ..image.of }
    }

    /// The runtime sums bytes as integers, which floats can match while the sums are small.
    pub(super) fn average_of_bytes(&mut self, operator: &Operator) -> Result<Value> {
        let ((image, scale), to) = (self.centred(operator, 0)?, operator.scale(3)?);
        let is_last = operator.node.int("channels_last") == Some(1);
        let (axes, pixels) = (
            if is_last { Axes::ChannelsLast } else { Axes::ChannelsFirst },
            image.of.tensor.pixels(),
        );
        ensure!(image.of.axes == axes && pixels <= 1 << 16);
        let factor = scale / (to.scale * pixels as f32);
        Ok(self.squeeze((&image, false), [1.0, factor], Scale { scale: 1.0, ..to }))
    }

    pub(super) fn average_pool(&mut self, operator: &Operator) -> Result<Value> {
        let ((centred, scale), node) = (self.centred(operator, 0)?, operator.node);
        let (image, window) = (centred.map(|it| it * scale), operator.window(centred.of.tensor)?);
        let (Value { tensor, axes, .. }, counts_padding) =
            (image.of, node.int("count_include_pad") == Some(1));
        ensure!(node.int("channels_last") == Some(1) && axes == Axes::ChannelsLast, NO_KERNEL);
        // The runtime counts only some of what `ceil_mode` adds, and has another way to average a whole image.
        let is_as_listed =
            window.pads.iter().sum::<usize>() as i64 == operator.ints("pads").iter().sum::<i64>();
        let output = window.output(tensor, tensor.words);
        ensure!((is_as_listed || !counts_padding) && output.pixels() > 1, NO_KERNEL);
        let (to, output) = (
            operator.scale(3)?,
            Value { tensor: self.allocate(output, 1), is_in_planes: true, ..image.of },
        );
        self.check_average_pool(operator, (window, counts_padding), output.tensor, tensor)?;
        let (input, quantiser) = (self.mapped(&image), Quantiser::new(to));
        self.push(
            AveragePool { input, window, counts_padding, quantiser, output: self.layout(output) },
            0,
        );
        Ok(output)
    }

    /// The runtime must round noise as the kernel does. A few pixels have many means that are near a tie.
    fn check_average_pool(
        &self,
        operator: &Operator,
        (window, counts_padding): (Window, bool),
        output: Tensor,
        input: Tensor,
    ) -> Result<()> {
        let (from, to, channels) =
            (operator.scale(1)?, operator.scale(3)?, (1_usize << 17).div_ceil(output.pixels()));
        let noise =
            Vec::from_iter((0..input.pixels() * channels).map(|it| (it * it % 65521) as u8));
        let ours = (0..output.pixels() * channels).map(|it| {
            let (pixel, channel) = (it / channels, it % channels);
            let rows = window.reach(0, pixel / output.width, input.height);
            let columns = window.reach(1, pixel % output.width, input.width);
            let count =
                if counts_padding { window.size.pow(2) } else { rows.len() * columns.len() };
            let bytes = rows.flat_map(|y| {
                columns.clone().map(move |x| (y * input.width + x) * channels + channel)
            });
            let sum = bytes.fold(0.0, |sum, it| {
                sum + (f32::from(noise[it]) - f32::from(from.zero)) * from.scale
            });
            (sum / count as f32 / to.scale + f32::from(to.zero)).round_ties_even().clamp(0.0, 255.0)
        });
        let given =
            constant(&operator.node.inputs[0], &[1, input.height, input.width, channels], &noise);
        ensure!(
            ours.eq(self.oracle.ask(std::slice::from_ref(operator), vec![given])?),
            ROUNDS_OTHERWISE
        );
        Ok(())
    }

    /// Of channels. Each input gets the output's scale by a table.
    pub(super) fn concatenation(&mut self, operator: &Operator) -> Result<Value> {
        let names = Vec::from_iter(operator.node.inputs.iter().skip(2).step_by(3));
        let tables = names.iter().map(|it| self.table(it).filter(|it| it.1).map(|it| it.0));
        let tables = tables.collect::<Option<Vec<_>>>().context(NO_KERNEL)?;
        let first = tables.first().context(NO_KERNEL)?.of;
        let kind = |it: &Value| (it.tensor.height, it.tensor.width, it.axes);
        ensure!(
            first.axes == Axes::ChannelsLast && matches!(operator.node.int("axis"), Some(3 | -1)),
            NO_KERNEL
        );
        let is_whole = |Table { of, .. }: &Table| {
            kind(of) == kind(&first) && of.channels == 4 * of.tensor.words
        };
        ensure!(tables.iter().all(is_whole), "its channels do not fill our vectors");
        let given = names
            .iter()
            .zip(&tables)
            .map(|(name, it)| constant(name, &[1, 1, 1, 256], &it.bytes()));
        let bytes = self.oracle.ask(std::slice::from_ref(operator), given.collect())?;
        ensure!(bytes.len() == 256 * tables.len());
        let channels = tables.iter().map(|it| it.of.channels).sum();
        let whole = Value::of_bytes(
            self.allocate(Tensor { words: channels / 4, ..first.tensor }, 1),
            channels,
        );
        let mut output = self.layout(whole);
        for (Table { of, .. }, values) in tables.into_iter().zip(bytes.chunks(256)) {
            let input = self.look_up(&Table { of, values: values.into() });
            self.push(Combine { input: self.layout(input), addend: None, output }, 0);
            output.tensor.at += input.tensor.words;
        }
        Ok(whole)
    }

    fn squeeze(&mut self, (image, is_of_planes): (&Table, bool), by: [f32; 2], to: Scale) -> Value {
        let ([divisor, factor], quantiser) = (by.map(f32::to_bits), Quantiser::new(to));
        let output = self.allocate(Tensor { height: 1, width: 1, ..image.of.tensor }, 1);
        self.push(
            Squeeze { input: self.mapped(image), is_of_planes, divisor, factor, quantiser, output },
            0,
        );
        Value { tensor: output, is_in_planes: false, ..image.of }
    }
}
