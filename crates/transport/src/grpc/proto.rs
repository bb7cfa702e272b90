//! The messages of `proto/inference.proto`.

#![allow(clippy::enum_variant_names, reason = "the names are the protocol's")]

use serde::Serializer;

use self::infer_parameter::Choice;

include!(concat!(env!("OUT_DIR"), "/inference.rs"));

/// The whole file, for gRPC's reflection.
pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/inference.descriptors"));

impl InferParameter {
    pub fn text(&self) -> String {
        match &self.choice {
            Some(Choice::BoolParam(value)) => value.to_string(),
            Some(Choice::Int64Param(value)) => value.to_string(),
            Some(Choice::Uint64Param(value)) => value.to_string(),
            Some(Choice::DoubleParam(value)) => value.to_string(),
            Some(Choice::StringParam(value)) => value.clone(),
            None => String::new(),
        }
    }
}

// In JSON an enum goes by its name.

fn data_type_by_name<S: Serializer>(number: &i32, json: S) -> Result<S::Ok, S::Error> {
    json.serialize_str(DataType::try_from(*number).unwrap_or_default().as_str_name())
}

fn format_by_name<S: Serializer>(number: &i32, json: S) -> Result<S::Ok, S::Error> {
    json.serialize_str(model_input::Format::try_from(*number).unwrap_or_default().as_str_name())
}
