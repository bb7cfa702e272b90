//! Reading what a run of a model gave.

use anyhow::Result;
use ort::value::{DynValue, Outlet, PrimitiveTensorElementType, TensorElementType};
use tailcut_bundle::others::{self, Element, Tensor, TensorSpec};
use tailcut_bundle::{Bundle, Output};
use tailcut_core::Role;

/// The outputs that the manifest calls for, of those that `find` has.
pub fn read<'a>(
    bundle: &Bundle,
    role: Role,
    find: impl Fn(&str) -> Result<&'a DynValue>,
) -> Result<Output> {
    let scores = match bundle.output_values(role) {
        0 => &[],
        _ => find(bundle.output_name(role))?.try_extract_tensor::<f32>()?.1,
    };
    let read = |spec: &TensorSpec| Ok(tensor(find(&spec.name)?, spec.datatype)?);
    let others = bundle.other_outputs(role).iter().map(read).collect::<Result<Vec<_>>>()?;
    bundle.output(role, scores.into(), &others)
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

pub fn tensor(value: &DynValue, element: Element) -> ort::Result<Tensor<Vec<u8>>> {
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
