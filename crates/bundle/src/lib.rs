//! A bundle is one immutable version of a model: the model, its parity model, and a manifest that
//! says how to feed them and names both by their content.
//!
//! A frontend opens a [`Bundle`] to encode groups and rebuild lost outputs, and runs no model. A
//! model server loads the bundle into a [`Runtime`].

pub mod answers;
pub mod bare;
mod bundle;
mod code;
mod coding;
mod dataset;
mod demo;
pub mod eval;
mod form;
mod graph;
mod input;
mod library;
mod likeness;
pub mod manifest;
mod onnx;
pub mod others;
mod photo;
mod protobuf;
pub mod python;
mod recipe;
mod runtime;
mod scores;
mod tensor;
mod weights;

pub use bundle::{Bundle, BundleError};
pub use coding::InputTensor;
pub use dataset::Dataset;
pub use demo::demo_dir;
pub use graph::Graph;
pub use input::{Input, MAX_INPUT_BYTES};
pub use library::python_prefixes;
pub use library::return_freed_memory;
pub use likeness::{Difference, PROMISED_GAP};
pub use manifest::{
    CodeName, Datatype, Form, Layout, MANIFEST_FILE, MODEL_FILE, Manifest, PARITY_FILE,
};
pub use photo::{DecoderArgs, Metered, Photo, PhotoError, run_decoder};
pub use runtime::{
    CodeSeal, Damaged, Device, Endless, Interrupter, NumericClass, Provider, Reading, Runtime,
};
pub use scores::top_class;
pub use tailcut_core::Output;
pub use tensor::{InputError, Size, floats};
