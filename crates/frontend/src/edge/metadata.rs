//! What a frontend says about itself and its models. The answers are the gRPC messages, which the
//! protocol's JSON mirrors field by field.

use std::sync::atomic::Ordering::Relaxed;

use tailcut_bundle::others::{ANY_SIZE, TensorSpec};
use tailcut_bundle::{Bundle, Manifest};

use super::Edge;
use super::grpc::proto::{ModelMetadataResponse, ServerMetadataResponse, TensorMetadata};

pub fn server() -> ServerMetadataResponse {
    ServerMetadataResponse {
        name: "tailcut".into(),
        version: env!("CARGO_PKG_VERSION").into(),
        extensions: vec!["binary_tensor_data".into(), "classification".into(), "parameters".into()],
    }
}

impl Edge {
    pub(super) fn model_metadata(&self, bundle: &Bundle) -> ModelMetadataResponse {
        let manifest @ Manifest { model: name, input, .. } = bundle.manifest();
        let image = TensorMetadata {
            name: input.name.clone(),
            datatype: input.datatype.name().into(),
            shape: [ANY_SIZE].into_iter().chain(input.shape.map(|side| side as i64)).collect(),
        };
        let outputs = manifest.outputs().map(|TensorSpec { name, datatype, shape }| {
            TensorMetadata { name, datatype: datatype.to_string(), shape }
        });
        ModelMetadataResponse {
            name: name.clone(),
            versions: self.catalog.versions(name),
            platform: "onnx_onnxv1".into(),
            inputs: vec![image],
            outputs: outputs.collect(),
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
