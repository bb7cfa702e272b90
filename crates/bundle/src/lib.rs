//! A bundle is one immutable version of a model: the model, its parity model, and a manifest that
//! says how to feed them and names both by their content.
//!
//! A frontend opens a [`Bundle`] to encode groups and rebuild lost outputs, and runs no model. A
//! model server loads the bundle into a [`Runtime`].

pub mod bare;
mod bundle;
mod code;
mod dataset;
mod demo;
pub mod eval;
mod graph;
mod library;
mod likeness;
pub mod manifest;
mod onnx;
pub mod others;
mod photo;
mod runtime;
mod scores;
mod tensor;

pub use bundle::{Bundle, BundleError, MANIFEST_FILE, MODEL_FILE, PARITY_FILE};
pub use code::{Input, ParityInput};
pub use dataset::{Dataset, DatasetError, Split};
pub use demo::demo_dir;
pub use graph::Graph;
pub use library::python_prefixes;
pub use manifest::{CodeName, Datatype, Layout, Manifest};
pub use photo::{PhotoError, is_small_photo};
pub use runtime::{Device, Interrupter, Provider, Runtime, RuntimeError};
pub use scores::{Form, top_class};
pub use tailcut_core::Output;
pub use tensor::{InputError, Size};
