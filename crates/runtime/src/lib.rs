//! ONNX Runtime, and what needs it to run a model: the seal, recording known answers, making a bundle
//! of a bare model, and `tailcut eval`.

pub mod bare;
pub mod eval;
mod library;
pub mod recorder;
mod runtime;
pub mod timing;

pub use library::{Library, names_a_shortage};
pub use runtime::{
    Alignment, CodeReader, CodeSeal, Device, Interrupter, Order, Provider, Runtime, allowance,
    allows_kernels, check_arithmetic, imitate, libraries, processor,
};
pub use tailcut_kernels::crew;
