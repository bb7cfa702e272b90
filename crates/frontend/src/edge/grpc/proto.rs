//! The messages of `proto/inference.proto`.

#![allow(dead_code, reason = "some requests are empty, so they are never decoded")]
#![allow(clippy::enum_variant_names, reason = "the names are the protocol's")]

use serde::Serializer;

include!(concat!(env!("OUT_DIR"), "/inference.rs"));

// In JSON an enum goes by its name.

fn data_type_by_name<S: Serializer>(number: &i32, json: S) -> Result<S::Ok, S::Error> {
    json.serialize_str(DataType::try_from(*number).unwrap_or_default().as_str_name())
}

fn format_by_name<S: Serializer>(number: &i32, json: S) -> Result<S::Ok, S::Error> {
    json.serialize_str(model_input::Format::try_from(*number).unwrap_or_default().as_str_name())
}
