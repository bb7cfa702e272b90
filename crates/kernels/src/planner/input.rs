//! Planning the operators that prepare a model's input for its first convolution.

use anyhow::{Result, bail, ensure};
use tailcut_bundle::onnx::{FLOAT, UINT8};

use super::operator::Operator;
use super::{Axes, Planner, Value};
use crate::input::{Input, Step};
use crate::quantised::Scale;
use crate::tensor::Tensor;
use crate::unpack::{Form, PATCH, Unpack};

impl<'a> Planner<'a> {
    /// Takes those operators, and the stem if there is one.
    pub(super) fn input(
        &mut self,
        (mut name, element): (&'a str, i32),
        shape @ [channels, height, width]: [usize; 3],
    ) -> Result<Input> {
        ensure!([FLOAT, UINT8].contains(&element), "its input is neither floats nor bytes");
        let (mut steps, mut is_of_bytes, mut axes) =
            (Vec::new(), element == UINT8, Axes::ChannelsFirst);
        let (mut blank, mut patches) = (None, None);
        let is_preparation =
            |it: &Operator| it.node.domain.is_empty() && !it.node.operator.ends_with("Conv");
        while let Some(operator) = self.take_reader(name, is_preparation) {
            ensure!(
                operator.input(0) == Some(name) && patches.is_none(),
                "there is no kernel for its input"
            );
            name = &operator.node.outputs[0];
            let mut step = |step, values: Vec<f32>| {
                steps.push((
                    step,
                    values.repeat(channels / values.len()).into_iter().map(f32::to_bits).collect(),
                ));
            };
            let operand = || {
                let (shape, values) = operator.shaped::<f32>(1)?;
                let is_by_channel =
                    axes == Axes::ChannelsFirst && shape.ends_with(&[channels, 1, 1]);
                ensure!(
                    values.len() == if is_by_channel { channels } else { 1 } && shape.len() <= 4
                );
                ensure!(values.iter().all(|it| it.is_finite()));
                Ok(values)
            };
            match (&*operator.node.operator, is_of_bytes, blank) {
                ("Add", false, _) => step(Step::Add, operand()?),
                ("Sub", false, _) => {
                    step(Step::Add, operand()?.into_iter().map(|it| -it).collect())
                }
                ("Mul", false, _) => step(Step::Multiply, operand()?),
                ("Div", false, _) => step(Step::Divide, operand()?),
                ("QuantizeLinear", false, _) => {
                    let Scale { scale, zero } = operator.scale(1)?;
                    step(Step::Divide, vec![scale]);
                    step(Step::Round, vec![zero.into()]);
                    is_of_bytes = true;
                }
                ("Cast", true, None) if operator.node.int("to") == Some(FLOAT.into()) => {
                    is_of_bytes = false
                }
                ("Transpose", ..) => axes = axes.after(operator, height * width)?,
                ("Pad", true, None) => {
                    ensure!(
                        matches!(operator.text("mode"), b"" | b"constant")
                            && operator.input(3).is_none()
                    );
                    let fill = operator.list_or_zeros::<u8>(2, 1)?[0];
                    if axes == Axes::ChannelsFirst
                        && let Some(last) = self.take_patches(name, channels)
                    {
                        (name, axes, patches) = (last, Axes::ChannelsLast, Some(fill));
                        continue;
                    }
                    let end = if axes == Axes::ChannelsLast { 7 } else { 5 };
                    ensure!((0..8).map(|it| i64::from(it == end)).eq(operator.list::<i64>(1, 8)?));
                    blank = Some(fill);
                }
                (other, ..) => bail!("there is no kernel for a `{other}` on its input"),
            }
        }
        let whole = Tensor { at: 0, height, width, words: channels };
        let (form, tensor, channels) = if let Some(blank) = patches {
            let [height, width] = [height, width].map(|it| it.div_ceil(PATCH));
            let tensor = Tensor { at: 0, height, width, words: channels * PATCH };
            (Form::Patches { blank }, tensor, channels * PATCH * PATCH)
        } else if is_of_bytes {
            let padded = channels + usize::from(blank.is_some());
            ensure!(padded <= 4, "its input has too many channels");
            let blank = u32::from(blank.unwrap_or(0)).unbounded_shl(8 * channels as u32);
            (Form::Words { blank }, Tensor { words: 1, ..whole }, padded)
        } else {
            ensure!(axes == Axes::ChannelsFirst, "its input has its channels last");
            if self.stem(name, whole)? {
                return Ok(Input { shape, steps });
            }
            (Form::Floats, whole, channels)
        };
        let output = self.allocate(tensor, 1);
        self.push(Unpack { form, output }, Unpack::scratch(width));
        let value = Value { is_of_bytes, axes, ..Value::of_bytes(output, channels) };
        self.values.insert(name, value);
        Ok(Input { shape, steps })
    }

    /// Takes the operators with which a parity model cuts its padded input into squares, if those are next,
    /// and returns the name of their output. The reshapes leave room for no other padding than to whole squares.
    fn take_patches(&mut self, mut name: &'a str, channels: usize) -> Option<&'a str> {
        let (channels, side) = (channels as i64, PATCH as i64);
        let expected: [(_, &[i64]); 6] = [
            ("Unsqueeze", &[3]),
            ("Reshape", &[0, 0, -1, side, 0]),
            ("Transpose", &[0, 2, 1, 3, 4]),
            ("Reshape", &[0, 0, channels * side, -1, side]),
            ("Transpose", &[0, 1, 3, 2, 4]),
            ("Reshape", &[0, 0, 0, channels * side * side]),
        ];
        let (next, rest) = self.operators.split_at_checked(expected.len())?;
        for (operator, (kind, numbers)) in next.iter().zip(expected) {
            let has_numbers = operator.ints("perm") == numbers
                || operator.shaped::<i64>(1).is_ok_and(|it| it.1 == numbers);
            (operator.node.operator == kind && has_numbers && operator.input(0) == Some(name))
                .then_some(())?;
            name = &operator.node.outputs[0];
        }
        self.operators = rest;
        Some(name)
    }
}
