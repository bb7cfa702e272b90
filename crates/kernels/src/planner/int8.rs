//! Planning the layers that have weights in int8.

use anyhow::{Context, Result, bail, ensure};

use super::operator::Operator;
use super::{Planner, Value};
use crate::layers::Rounding;
use crate::network::Layer;
use crate::product::Matrix;
use crate::quantised::{Addition, Bytes, QuantisedConvolution, Scale};
use crate::simd::InstructionSet;
use crate::tensor::Tensor;

/// Two products of a byte and such a weight fit in 16 bits.
const SAFE_WEIGHT: u8 = 64;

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
        let mut blank = [0; 4];
        let (before, pad, after) = (take("Transpose"), take("Pad"), take("Transpose"));
        ensure!(before.xor(after).is_some_and(|it| it.ints("perm") == [0, 2, 3, 1]));
        if let Some(pad) = pad {
            let one_more = (0..8).map(|it| i64::from(it == if before.is_some() { 7 } else { 5 }));
            ensure!(
                one_more.eq(pad.list::<i64>(1, 8)?)
                    && matches!(pad.text("mode"), b"" | b"constant")
            );
            blank[channels..].fill(pad.list_or_zeros(2, 1)?[0]);
        }
        Ok((name, Some(Rounding { channels: factors, blank: u32::from_le_bytes(blank) })))
    }

    pub(super) fn quantised_convolution(
        &mut self,
        operator: &Operator,
        input: Value,
    ) -> Result<Value> {
        ensure!(
            operator.node.int("channels_last") == Some(1) && operator.node.int("group") <= Some(1)
        );
        let (mut scale, name) = (operator.scale(6)?, &*operator.node.outputs[0]);
        let mut layer = self.product(operator, input, scale)?;
        if let Some(add) = self.take_reader(name, |it| it.node.operator == "QLinearAdd") {
            let other = if add.input(0) == Some(name) { 3 } else { 0 };
            let addend = self.value(add, other)?.tensor;
            ensure!(addend == Tensor { at: addend.at, ..layer.output });
            scale = add.scale(6)?;
            layer.addition =
                Some(Addition::new(addend, other == 0, [add.scale(1)?, add.scale(4)?, scale]));
        }
        let tensor = layer.output;
        self.layers.push(Layer::Quantised(layer));
        // Too few words have four bytes of zero for skipping them to pay.
        Ok(Value { tensor, channels: 4 * tensor.words, is_of_bytes: true, has_zeros: false })
    }

    fn product(
        &mut self,
        operator: &Operator,
        input: Value,
        to: Scale,
    ) -> Result<QuantisedConvolution> {
        let window = operator.window(input.tensor)?;
        let ((shape, weights), from) = (operator.shaped::<i8>(3)?, operator.scale(1)?);
        let [outputs, inputs, ..] = shape[..] else { bail!("its weights are no matrix") };
        let (words, taps) = (input.tensor.words, window.size.pow(2));
        ensure!(inputs.div_ceil(4) == words && weights.len() == outputs * inputs * taps);
        ensure!(operator.list::<i8>(5, outputs)?.iter().all(|&it| it == 0));
        ensure!(outputs.is_multiple_of(self.lanes));
        // AVX2 saturates the sum of each pair of products. With an odd number of channels, the runtime's
        // pairs span two taps, and ours do not.
        ensure!(
            self.lanes != InstructionSet::Avx2.lanes()
                || inputs.is_multiple_of(2)
                || weights.iter().all(|it| it.unsigned_abs() <= SAFE_WEIGHT),
            "its sums could saturate otherwise than the runtime's"
        );
        let (scales, bias) =
            (operator.list::<f32>(4, outputs)?, operator.list_or_zeros::<i32>(8, outputs)?);
        let padded = self.pad(input.tensor, window, u32::from_le_bytes([from.zero; 4]));
        let terms =
            Vec::from_iter((0..taps).flat_map(|tap| (0..words).map(move |word| (tap, word))));
        let offset =
            |&(tap, word)| (padded.place(tap / window.size, tap % window.size) + word) as u32;
        let shape = (terms.iter().map(offset).collect(), 0..outputs);
        let matrix =
            Matrix::pack::<Bytes>(&mut self.packed, self.lanes, shape, false, |row, output| {
                let weights = &weights[output * inputs * taps..][..inputs * taps];
                match terms.get(row) {
                    Some(&(tap, word)) => f32::from_le_bytes(std::array::from_fn(|byte| {
                        weights.get((4 * word + byte) * taps + tap).map_or(0, |&it| it as u8)
                    })),
                    None if row == terms.len() => {
                        let sum: i32 = weights.iter().map(|&it| i32::from(it)).sum();
                        f32::from_bits(
                            bias[output].wrapping_sub(sum.wrapping_mul(from.zero.into())) as u32,
                        )
                    }
                    None => from.scale * scales[output] / to.scale,
                }
            });
        let output = self.allocate(window.output(input.tensor, outputs / 4), 1);
        let (stride, zero) = (window.stride, to.zero);
        Ok(QuantisedConvolution { input: padded, stride, matrix, zero, addition: None, output })
    }
}
