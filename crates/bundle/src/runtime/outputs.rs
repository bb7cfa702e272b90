//! Reading what a run of a model gave.

use ort::session::SessionOutputs;
use ort::value::{DynValue, Outlet, PrimitiveTensorElementType, TensorElementType};

use super::Port;
use crate::Output;
use crate::manifest::require;
use crate::others::{self, Element, MAX_OUTPUT_BYTES, Tensor, TensorSpec};

/// The outputs that the manifest calls for.
pub(super) struct Outputs {
    pub scores: Option<Port>,
    pub others: Vec<TensorSpec>,
}

impl Outputs {
    pub fn check(&self, outlets: &[Outlet]) -> Result<(), String> {
        self.scores.iter().try_for_each(|scores| scores.check("output", outlets))?;
        for TensorSpec { name, datatype, .. } in &self.others {
            let is_it =
                |outlet: &Outlet| outlet.name() == name && element(outlet) == Some(*datatype);
            require!(outlets.iter().any(is_it), "it has no {datatype} output named `{name}`");
        }
        Ok(())
    }

    /// One output for each row. With other outputs there must be only one row.
    pub fn read(&self, outputs: &SessionOutputs<'_>, rows: usize) -> ort::Result<Vec<Output>> {
        let (scores, each) = match &self.scores {
            Some(Port { name, shape, .. }) => {
                (outputs[name.as_str()].try_extract_tensor::<f32>()?.1, shape.iter().product())
            }
            None => (&[][..], 0),
        };
        let (found, expected) = (scores.len(), rows * each);
        if found != expected {
            return Err(ort::Error::new(format!("it gave {found} scores, not {expected}")));
        }
        let read = |spec: &TensorSpec| tensor(&outputs[spec.name.as_str()], spec.datatype);
        let others = others::pack(&self.others.iter().map(read).collect::<ort::Result<Vec<_>>>()?);
        let bytes = size_of::<f32>() * each + others.as_deref().map_or(0, <[u8]>::len);
        if bytes > MAX_OUTPUT_BYTES {
            return Err(ort::Error::new(format!(
                "its outputs for one image take {bytes} bytes, and the most is {MAX_OUTPUT_BYTES}"
            )));
        }
        let row =
            |row| Output { scores: scores[row * each..][..each].into(), others: others.clone() };
        Ok((0..rows).map(row).collect())
    }
}

/// None for what the protocol cannot carry, such as a sequence or a map.
pub(crate) fn element(outlet: &Outlet) -> Option<Element> {
    use TensorElementType as Onnx;
    Some(match outlet.dtype().tensor_type()? {
        Onnx::Bool => Element::Bool,
        Onnx::Uint8 => Element::Uint8,
        Onnx::Uint16 => Element::Uint16,
        Onnx::Uint32 => Element::Uint32,
        Onnx::Uint64 => Element::Uint64,
        Onnx::Int8 => Element::Int8,
        Onnx::Int16 => Element::Int16,
        Onnx::Int32 => Element::Int32,
        Onnx::Int64 => Element::Int64,
        Onnx::Float16 => Element::Fp16,
        Onnx::Bfloat16 => Element::Bf16,
        Onnx::Float32 => Element::Fp32,
        Onnx::Float64 => Element::Fp64,
        Onnx::String => Element::Bytes,
        _ => return None,
    })
}

fn tensor(value: &DynValue, element: Element) -> ort::Result<Tensor<Vec<u8>>> {
    fn raw<T: PrimitiveTensorElementType + bytemuck::NoUninit>(
        value: &DynValue,
    ) -> ort::Result<Vec<u8>> {
        Ok(bytemuck::cast_slice(value.try_extract_tensor::<T>()?.1).to_vec())
    }
    let data = match element {
        Element::Bool => raw::<bool>(value)?,
        Element::Uint8 => raw::<u8>(value)?,
        Element::Uint16 => raw::<u16>(value)?,
        Element::Uint32 => raw::<u32>(value)?,
        Element::Uint64 => raw::<u64>(value)?,
        Element::Int8 => raw::<i8>(value)?,
        Element::Int16 => raw::<i16>(value)?,
        Element::Int32 => raw::<i32>(value)?,
        Element::Int64 => raw::<i64>(value)?,
        Element::Fp16 => raw::<half::f16>(value)?,
        Element::Bf16 => raw::<half::bf16>(value)?,
        Element::Fp32 => raw::<f32>(value)?,
        Element::Fp64 => raw::<f64>(value)?,
        Element::Bytes => {
            let (mut data, (_, texts)) = (Vec::new(), value.try_extract_strings()?);
            texts.iter().for_each(|text| others::put_bytes(&mut data, text.as_bytes()));
            data
        }
    };
    Ok(Tensor { shape: value.shape().iter().map(|&side| side as usize).collect(), data })
}
