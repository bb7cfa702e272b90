//! A model's outputs other than its class scores: an embedding, boxes, a label as text.
//!
//! No code rebuilds them, so they are only ever part of an exact answer. They may have any type and
//! shape, and travel from server to client as bytes in the Open Inference Protocol's raw layout.

use std::fmt;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

/// What one query's outputs may add up to, so that they fit a frame between nodes.
pub const MAX_OUTPUT_BYTES: usize = 4_000_000;

/// A side that the model leaves open.
pub const ANY_SIZE: i64 = -1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TensorSpec {
    pub name: String,
    pub datatype: Element,
    /// The whole shape, with the batch dimension if it has one.
    pub shape: Vec<i64>,
}

impl TensorSpec {
    /// Whether it is one row of floats for each image, as an embedding is.
    pub fn is_vector(&self) -> bool {
        self.datatype.is_float()
            && matches!(&self.shape[..], [1 | ANY_SIZE, _, rest @ ..] if rest.iter().all(|&it| it == 1))
    }
}

/// The protocol's datatypes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Element {
    Bool,
    Uint8,
    Uint16,
    Uint32,
    Uint64,
    Int8,
    Int16,
    Int32,
    Int64,
    Fp16,
    Bf16,
    Fp32,
    Fp64,
    /// Each value is its length in four bytes, and then that many.
    Bytes,
}

impl Element {
    /// Bytes in one value, unless that varies.
    pub fn size(self) -> Option<usize> {
        match self {
            Self::Bool | Self::Uint8 | Self::Int8 => Some(1),
            Self::Uint16 | Self::Int16 | Self::Fp16 | Self::Bf16 => Some(2),
            Self::Uint32 | Self::Int32 | Self::Fp32 => Some(4),
            Self::Uint64 | Self::Int64 | Self::Fp64 => Some(8),
            Self::Bytes => None,
        }
    }

    /// The bytes of each value in `data`, for as long as they are whole.
    pub fn values(self, mut data: &[u8]) -> impl Iterator<Item = &[u8]> {
        std::iter::from_fn(move || {
            let size = self.size().or_else(|| Some(data.try_get_u32_le().ok()? as usize))?;
            data.split_off(..size)
        })
    }

    /// Whether `data` is exactly `count` values.
    pub fn fills(self, data: &[u8], count: usize) -> bool {
        match self.size() {
            Some(size) => count.checked_mul(size) == Some(data.len()),
            None => {
                let add = |(values, bytes), value: &[u8]| (values + 1, bytes + 4 + value.len());
                self.values(data).fold((0, 0), add) == (count, data.len())
            }
        }
    }

    pub fn is_float(self) -> bool {
        matches!(self, Self::Fp16 | Self::Bf16 | Self::Fp32 | Self::Fp64)
    }

    /// Whether `data` holds no NaN and no infinity.
    pub fn are_finite(self, data: &[u8]) -> bool {
        // A loop that never stops early vectorises.
        fn all<const N: usize>(data: &[u8], is_finite: impl Fn([u8; N]) -> bool) -> bool {
            data.as_chunks().0.iter().fold(true, |all, &value| all & is_finite(value))
        }
        match self {
            Self::Fp16 => all(data, |value| half::f16::from_le_bytes(value).is_finite()),
            Self::Bf16 => all(data, |value| half::bf16::from_le_bytes(value).is_finite()),
            Self::Fp32 => all(data, |value| f32::from_le_bytes(value).is_finite()),
            Self::Fp64 => all(data, |value| f64::from_le_bytes(value).is_finite()),
            _ => true,
        }
    }

    /// One value of a floating-point type.
    pub fn float(self, value: &[u8]) -> Option<f64> {
        Some(match self {
            Self::Fp16 => half::f16::from_le_bytes(value.try_into().ok()?).into(),
            Self::Bf16 => half::bf16::from_le_bytes(value.try_into().ok()?).into(),
            Self::Fp32 => f32::from_le_bytes(value.try_into().ok()?).into(),
            Self::Fp64 => f64::from_le_bytes(value.try_into().ok()?),
            _ => return None,
        })
    }

    /// Appends the nearest value of a floating-point type.
    pub fn put_float(self, data: &mut Vec<u8>, value: f64) -> Option<()> {
        match self {
            Self::Fp16 => data.extend(half::f16::from_f64(value).to_le_bytes()),
            Self::Bf16 => data.extend(half::bf16::from_f64(value).to_le_bytes()),
            Self::Fp32 => data.put_f32_le(value as f32),
            Self::Fp64 => data.put_f64_le(value),
            _ => return None,
        }
        Some(())
    }
}

impl fmt::Display for Element {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// Appends one value of a [`Element::Bytes`] tensor.
pub fn put_bytes(data: &mut Vec<u8>, value: &[u8]) {
    data.put_u32_le(value.len() as u32);
    data.put_slice(value);
}

/// One of the other outputs, for one query.
#[derive(Clone, Debug, PartialEq)]
pub struct Tensor<D> {
    pub shape: Vec<usize>,
    pub data: D,
}

/// The tensors as [`Output::others`](crate::Output::others): for each its rank, sides, length and
/// data.
pub fn pack(tensors: &[Tensor<impl AsRef<[u8]>>]) -> Option<Arc<[u8]>> {
    let mut packed = Vec::new();
    for Tensor { shape, data } in tensors {
        packed.put_u8(shape.len() as u8);
        shape.iter().for_each(|&side| packed.put_u32_le(side as u32));
        put_bytes(&mut packed, data.as_ref());
    }
    (!packed.is_empty()).then(|| packed.into())
}

/// One tensor for each of `specs`, unless `packed` holds anything else.
pub fn unpack<'a>(specs: &[TensorSpec], mut packed: &'a [u8]) -> Option<Vec<Tensor<&'a [u8]>>> {
    let next = |spec: &TensorSpec| {
        let rank = packed.try_get_u8().ok()?;
        let mut number = || Some(packed.try_get_u32_le().ok()? as usize);
        let shape: Vec<usize> = (0..rank).map(|_| number()).collect::<Option<_>>()?;
        let length = number()?;
        let data = packed.split_off(..length)?;
        let count = shape.iter().try_fold(1, |count: usize, &side| count.checked_mul(side))?;
        spec.datatype.fills(data, count).then_some(Tensor { shape, data })
    };
    let tensors = specs.iter().map(next).collect::<Option<_>>()?;
    packed.is_empty().then_some(tensors)
}
