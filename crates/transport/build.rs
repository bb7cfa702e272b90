//! Generates the gRPC messages with protox, so that building needs no `protoc`.

use std::path::Path;
use std::{env, fs};

use prost::Message;

/// The messages that HTTP's JSON mirrors field by field.
const AS_JSON: [&str; 12] = [
    "ServerMetadataResponse",
    "ModelMetadataResponse",
    "TensorMetadata",
    "ModelConfig",
    "ModelInput",
    "ModelOutput",
    "ModelParameter",
    "ModelStatisticsResponse",
    "ModelStatistics",
    "InferStatistics",
    "StatisticDuration",
    "ModelIndex",
];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["inference.proto"], ["proto"])?;
    let for_reflection = Path::new(&env::var("OUT_DIR")?).join("inference.descriptors");
    fs::write(for_reflection, descriptors.encode_to_vec())?;

    let mut config = prost_build::Config::new();
    for message in AS_JSON {
        config.type_attribute(message, "#[derive(serde::Serialize)]");
    }
    for field in ["data_type", "format"] {
        config.field_attribute(field, format!("#[serde(serialize_with = \"{field}_by_name\")]"));
    }
    config.bytes(["."]).btree_map(["."]).compile_fds(descriptors)?;
    Ok(())
}
