//! A bundle is one immutable version of a model: the model, its parity model, and a manifest that
//! says how to feed them and names both by their content.
//!
//! A frontend opens a [`Bundle`] to encode groups and rebuild lost outputs, and runs no model. A
//! model server loads the bundle into `tailcut_runtime`'s `Runtime`.

pub mod answers;
mod bundle;
mod code;
mod coding;
mod demo;
mod files;
pub mod form;
mod graph;
mod input;
mod likeness;
pub mod manifest;
pub mod memory;
pub mod onnx;
pub mod others;
mod processor;
pub mod protobuf;
pub mod python;
mod recipe;
mod scores;
mod tensor;
pub mod weights;

pub use answers::Endless;
pub use bundle::{Bundle, BundleError, sha256};
pub use coding::InputTensor;
pub use demo::demo_dir;
pub use graph::{Graph, computing_operators, hides_steps, step_inputs};
pub use input::{Input, MAX_INPUT_BYTES};
pub use likeness::{Difference, PROMISED_GAP};
pub use manifest::{
    CodeName, Datatype, Form, Layout, MANIFEST_FILE, MODEL_FILE, Manifest, PARITY_FILE,
};
pub use processor::Processor;
pub use python::python_prefixes;
pub use scores::top_class;
pub use tailcut_core::Output;
pub use tensor::{InputError, Size, floats};
