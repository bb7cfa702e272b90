//! Handing tensors to the runtime, which adds floats up in an order that depends on their address.

use ort::memory::Allocator;
use ort::session::SessionInputValue;
use ort::value::{Tensor, TensorRef};
use tailcut_bundle::{Datatype, InputTensor};

/// That of the runtime's own tensors.
const BOUNDARY: usize = 64;
const SHIFT: usize = 8;

/// Where a model's input of floats lies in memory.
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Alignment {
    /// As when the model is run directly.
    Aligned,
    /// Eight bytes further on. Stored known answers are for this, so it must never change.
    Shifted,
}

/// An aligned value, which is a copy if the tensor's floats lie elsewhere.
pub(crate) fn value<'a>(tensor: &'a InputTensor) -> ort::Result<SessionInputValue<'a>> {
    let (shape, data) = (&tensor.shape[..], &tensor.data[..]);
    Ok(match tensor.datatype {
        Datatype::Uint8 => TensorRef::from_array_view((shape, data))?.into(),
        Datatype::Fp32 if data.as_ptr().addr().is_multiple_of(BOUNDARY) => view(shape, data)?,
        Datatype::Fp32 => {
            let mut copy = Tensor::<f32>::new(&Allocator::default(), shape)?;
            bytemuck::cast_slice_mut(copy.extract_tensor_mut().1).copy_from_slice(data);
            copy.into()
        }
    })
}

impl Alignment {
    /// The tensor as a value that lies so. A shifted one is kept in `room`.
    pub(super) fn value<'a>(
        self,
        tensor: &'a InputTensor,
        room: &'a mut Vec<u8>,
    ) -> ort::Result<SessionInputValue<'a>> {
        if self == Self::Aligned || tensor.datatype != Datatype::Fp32 {
            return value(tensor);
        }
        room.resize(BOUNDARY + SHIFT + tensor.data.len(), 0);
        let start = room.as_ptr().align_offset(BOUNDARY) + SHIFT;
        let shifted = &mut room[start..][..tensor.data.len()];
        shifted.copy_from_slice(&tensor.data);
        view(&tensor.shape, shifted)
    }
}

fn view<'a>(shape: &'a [usize], floats: &'a [u8]) -> ort::Result<SessionInputValue<'a>> {
    Ok(TensorRef::from_array_view((shape, bytemuck::cast_slice::<_, f32>(floats)))?.into())
}
