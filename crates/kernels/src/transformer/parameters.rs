//! A block's parameters, found by their names and held to their types and shapes.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use bytemuck::Pod;
use tailcut_bundle::onnx::{self, Tensor};

use super::float::Float;

pub const INT16: i32 = 5;

#[derive(Clone, Copy)]
pub struct Parameters<'a> {
    pub constants: &'a HashMap<&'a str, &'a Tensor>,
    pub prefix: &'a str,
}

impl<'a> Parameters<'a> {
    fn tensor(self, name: &str) -> Result<&'a Tensor> {
        let tensor = self.constants.get(&*format!("{}{name}", self.prefix));
        tensor.copied().with_context(|| format!("it has no `{name}`"))
    }

    /// Of its first side.
    pub fn length(self, name: &str) -> Result<usize> {
        let Tensor { shape, raw, .. } = self.tensor(name)?;
        let length = shape.first().and_then(|&it| usize::try_from(it).ok());
        length.filter(|&it| it <= raw.len()).with_context(|| format!("`{name}` has no length"))
    }

    pub fn values<T: Pod>(self, name: &str, element: i32, shape: &[usize]) -> Result<Vec<T>> {
        let tensor = self.tensor(name)?;
        let bytes = shape.iter().try_fold(size_of::<T>(), |bytes, &side| bytes.checked_mul(side));
        let is_expected = tensor.element == element
            && tensor.shape.iter().copied().eq(shape.iter().map(|&it| it as i64))
            && Some(tensor.raw.len()) == bytes;
        ensure!(is_expected && !tensor.raw.is_empty(), "`{name}` has another type or shape");
        Ok(bytemuck::pod_collect_to_vec(&tensor.raw))
    }

    pub fn floats(self, name: &str, shape: &[usize]) -> Result<Vec<f32>> {
        let floats = self.values::<f32>(name, onnx::FLOAT, shape)?;
        ensure!(floats.iter().all(|it| it.is_finite()), "`{name}` is not finite");
        Ok(floats)
    }

    pub fn float(self, name: &str) -> Result<Float> {
        Ok(Float::new(self.floats(name, &[])?[0]))
    }

    pub fn integers<const N: usize>(self, name: &str) -> Result<[i64; N]> {
        Ok(self.values::<i64>(name, onnx::INT64, &[N])?[..].try_into()?)
    }

    /// The size of the groups that a reshape cuts each token's channels into.
    pub fn group(self, name: &str) -> Result<usize> {
        let [0, 0, -1, size @ (1..)] = self.integers(name)? else {
            anyhow::bail!("`{name}` does not cut channels into groups")
        };
        Ok(size.try_into()?)
    }
}
