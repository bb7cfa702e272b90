//! What a frontend says about itself and its models. The answers are the gRPC messages, which the
//! protocol's JSON mirrors field by field.

use std::sync::atomic::Ordering::Relaxed;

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

    /// Whether any model can be served. If it took all of them, deploying one bad model would make
    /// load balancers drop every frontend. Each model has a readiness of its own.
    pub(super) async fn is_ready(&self) -> bool {
        for bundle in self.catalog.defaults() {
            if self.can_serve(&bundle).await {
                return true;
            }
        }
        false
    }

    pub(super) async fn can_serve(&self, bundle: &Bundle) -> bool {
        !self.draining.load(Relaxed) && self.dispatcher.can_serve(bundle.digest()).await
    }
}
