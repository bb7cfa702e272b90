//! Generates the gRPC messages with protox, so that building needs no `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["inference.proto"], ["proto"])?;
    let mut config = prost_build::Config::new();
    for message in ["ServerMetadataResponse", "ModelMetadataResponse", "TensorMetadata"] {
        config.type_attribute(message, "#[derive(serde::Serialize)]");
    }
    config.bytes(["."]).btree_map(["."]).compile_fds(descriptors)?;
    Ok(())
}
