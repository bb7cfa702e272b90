//! What is known of a tensor, as the batch axis is followed through a graph.

use crate::onnx;

/// Shapes and lists of axes are no longer than this.
pub const LONGEST_LIST: i64 = 16;

/// The length of a tensor's side, or a number in a shape that the graph computes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Side {
    Is(i64),
    /// Not known, but the same for any batch.
    Steady,
    /// A multiple of the number of rows.
    Batch,
}

#[derive(Clone, Debug)]
pub struct Tensor {
    pub shape: Vec<Side>,
    /// The numbers in a scalar or a short list, if we know of them.
    pub content: Option<Vec<Side>>,
}

impl Tensor {
    pub fn shaped(shape: Vec<Side>) -> Self {
        Self { shape, content: None }
    }

    pub fn list(content: Vec<Side>) -> Self {
        Self { shape: vec![Side::Is(content.len() as i64)], content: Some(content) }
    }

    pub fn constant(tensor: &onnx::Tensor) -> Self {
        let is_short = matches!(tensor.shape[..], [] | [0..=LONGEST_LIST]);
        // Of floats, only a resize's scale of 1 matters.
        let scale = |value: f32| if value == 1.0 { Side::Is(1) } else { Side::Steady };
        let content: Option<Vec<Side>> = match tensor.element {
            onnx::INT64 if is_short => {
                let raw = tensor.raw.as_chunks().0.iter().copied().map(i64::from_le_bytes);
                Some(raw.chain(tensor.ints.iter().copied()).map(Side::Is).collect())
            }
            onnx::FLOAT if is_short => {
                let raw = tensor.raw.as_chunks().0.iter().copied().map(f32::from_le_bytes);
                Some(raw.chain(tensor.floats.iter().copied()).map(scale).collect())
            }
            _ => None,
        };
        let is_whole =
            |content: &Vec<Side>| content.len() as i64 == tensor.shape.iter().product::<i64>();
        let shape = tensor.shape.iter().copied().map(Side::Is).collect();
        Self { shape, content: content.filter(is_whole) }
    }

    pub fn has_rows(&self) -> bool {
        self.shape.contains(&Side::Batch)
    }

    pub fn counts_rows(&self) -> bool {
        self.content.as_ref().is_some_and(|content| content.contains(&Side::Batch))
    }
}
