//! Reading a node's attributes and constants.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use tailcut_bundle::onnx::{self, Node};

use crate::quantised::Scale;
use crate::tensor::{Tensor, Window};

pub struct Operator<'a> {
    pub node: &'a Node,
    pub constants: &'a HashMap<&'a str, &'a onnx::Tensor>,
}

pub trait Element: bytemuck::Pod {
    /// As ONNX numbers it.
    const KIND: i32;
}

impl Element for f32 {
    const KIND: i32 = onnx::FLOAT;
}
impl Element for u8 {
    const KIND: i32 = 2;
}
impl Element for i8 {
    const KIND: i32 = 3;
}
impl Element for i32 {
    const KIND: i32 = 6;
}
impl Element for i64 {
    const KIND: i32 = onnx::INT64;
}

impl Operator<'_> {
    pub fn input(&self, number: usize) -> Option<&str> {
        self.node.inputs.get(number).map(String::as_str).filter(|it| !it.is_empty())
    }

    /// An input's shape and values.
    pub fn shaped<T: Element>(&self, number: usize) -> Result<(Vec<usize>, Vec<T>)> {
        let constant = self.input(number).and_then(|it| self.constants.get(it));
        let constant = constant.filter(|it| it.element == T::KIND);
        let onnx::Tensor { shape, raw, floats, small_ints, ints, .. } =
            constant.with_context(|| format!("input {number} is not the constant expected"))?;
        let small =
            small_ints.iter().flat_map(|it| it.to_le_bytes().into_iter().take(size_of::<T>()));
        let listed = [bytemuck::cast_slice(floats), bytemuck::cast_slice(ints)].concat();
        let bytes = if raw.is_empty() { &Bytes::from_iter(small.chain(listed)) } else { raw };
        let shape = Vec::from_iter(shape.iter().map(|&it| it as usize));
        ensure!(
            bytes.len() == size_of::<T>() * shape.iter().product::<usize>() && !bytes.is_empty()
        );
        Ok((shape, bytemuck::pod_collect_to_vec(bytes)))
    }

    /// One for each of so many channels, or one for all.
    pub fn list<T: Element>(&self, number: usize, length: usize) -> Result<Vec<T>> {
        let values = self.shaped(number)?.1;
        ensure!([1, length].contains(&values.len()), "input {number} has another length");
        Ok(values.repeat(length / values.len()))
    }

    pub fn list_or_zeros<T: Element>(&self, number: usize, length: usize) -> Result<Vec<T>> {
        self.input(number).map_or(Ok(vec![T::zeroed(); length]), |_| self.list(number, length))
    }

    /// The shape and values of signed or unsigned weights, less the zero point of each output, which is
    /// two inputs further on. `axis` counts the outputs.
    pub fn whole_weights(&self, number: usize, axis: usize) -> Result<(Vec<usize>, Vec<i16>)> {
        fn centred<T: Element + Into<i16>>(
            of: &Operator,
            number: usize,
            axis: usize,
        ) -> Result<(Vec<usize>, Vec<i16>)> {
            let (shape, values) = of.shaped::<T>(number)?;
            let zeros =
                of.list::<T>(number + 2, *shape.get(axis).context("it has too few axes")?)?;
            let mut weights = Vec::with_capacity(values.len());
            for (values, &zero) in
                values.chunks(shape[axis + 1..].iter().product()).zip(zeros.iter().cycle())
            {
                weights.extend(values.iter().map(|&it| it.into() - zero.into()));
            }
            Ok((shape, weights))
        }
        centred::<i8>(self, number, axis).or_else(|_| centred::<u8>(self, number, axis))
    }

    /// From this input and the next.
    pub fn scale(&self, number: usize) -> Result<Scale> {
        let (scale, zero) = (self.list::<f32>(number, 1)?[0], self.list(number + 1, 1)?[0]);
        ensure!(scale.is_normal() && scale > 0.0, "its scale is {scale}");
        Ok(Scale { scale, zero })
    }

    pub fn ints(&self, name: &str) -> &[i64] {
        self.node.attribute(name).map_or(&[], |it| &it.ints)
    }

    pub fn text(&self, name: &str) -> &[u8] {
        self.node.attribute(name).map_or(&[], |it| &it.text)
    }

    pub fn window(&self, input: Tensor) -> Result<Window> {
        let square = |name, otherwise: &[i64]| match (self.ints(name), otherwise) {
            ([], &[height @ 1..=16, width]) | (&[height @ 1..=16, width], _) if height == width => {
                Ok(height as usize)
            }
            _ => bail!("`{name}` is no small square"),
        };
        let mut constants = self.node.inputs.iter().filter_map(|it| self.constants.get(&**it));
        let weights = constants.find(|it| it.shape.len() == 4).map_or(&[][..], |it| &it.shape[2..]);
        let (size, stride) = (square("kernel_shape", weights)?, square("strides", &[1, 1])?);
        let pads =
            <[i64; 4]>::try_from(self.ints("pads")).unwrap_or_default().map(|it| it as usize);
        ensure!(square("dilations", &[1, 1])? == 1);
        ensure!(
            matches!(self.text("auto_pad"), b"" | b"NOTSET") && pads.iter().all(|&it| it < size)
        );
        let mut window = Window { size, stride, pads };
        let Tensor { height, width, .. } = window.padded(input);
        ensure!(size <= height.min(width));
        if self.node.int("ceil_mode") == Some(1) {
            for (pad, side) in window.pads[2..].iter_mut().zip([height, width]) {
                *pad += (side - size).next_multiple_of(stride) - (side - size);
                ensure!(*pad < size, "its last window is all padding");
            }
        }
        Ok(window)
    }
}
