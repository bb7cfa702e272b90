//! What a frontend says about itself and its models. The answers are the gRPC messages, which the
//! protocol's JSON mirrors field by field.

use tailcut_bundle::{Bundle, Manifest};

use super::Edge;
use super::grpc::proto::{ModelMetadataResponse, ServerMetadataResponse, TensorMetadata};

/// Stands for the batch dimension.
const ANY_SIZE: i64 = -1;

pub fn server() -> ServerMetadataResponse {
    ServerMetadataResponse {
        name: "tailcut".into(),
        version: env!("CARGO_PKG_VERSION").into(),
        extensions: vec!["binary_tensor_data".into(), "parameters".into()],
    }
}

impl Edge {
    pub(super) fn model_metadata(&self, bundle: &Bundle) -> ModelMetadataResponse {
        let Manifest { model: name, input, output, .. } = bundle.manifest();
        let tensor = |name: &str, datatype: &str, row: &[usize]| TensorMetadata {
            name: name.into(),
            datatype: datatype.into(),
            shape: [ANY_SIZE].into_iter().chain(row.iter().map(|&size| size as i64)).collect(),
        };
        ModelMetadataResponse {
            name: name.clone(),
            versions: self.catalog.versions(name),
            platform: "onnx_onnxv1".into(),
            inputs: vec![tensor(&input.name, input.datatype.name(), &input.shape)],
            outputs: vec![tensor(&output.name, "FP32", &[output.classes])],
        }
    }

    /// Whether a server can be reached for the default version of every model.
    pub(super) async fn is_ready(&self) -> bool {
        let bundles = self.catalog.defaults();
        for bundle in &bundles {
            if !self.dispatcher.can_serve(bundle.digest()).await {
                return false;
            }
        }
        !bundles.is_empty()
    }
}
