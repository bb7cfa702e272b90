//! What a frontend says about itself and its models. The answers are the gRPC messages, which the
//! protocol's JSON mirrors field by field.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use serde_json::{Value, json};
use tailcut_bundle::manifest::{InputSpec, Recipe};
use tailcut_bundle::others::{ANY_SIZE, TensorSpec};
use tailcut_bundle::{Bundle, Layout, Manifest};

use super::{Edge, unsupported};
use tailcut_transport::Service;
use tailcut_transport::error::Error;
use tailcut_transport::grpc::proto::model_input::Format;
use tailcut_transport::grpc::proto::{
    DataType, ModelConfig, ModelIndex, ModelInput, ModelMetadataResponse, ModelOutput,
    ModelParameter, ModelStatisticsResponse, ServerMetadataResponse, TensorMetadata,
};

/// How an app can shrink a photo and keep nearly all of the model's labels (journal 3921). A filter that
/// does not antialias picks single pixels, so its model needs the photo as it is.
fn photo_advice(input: &InputSpec) -> BTreeMap<&'static str, String> {
    let size = input.size();
    let recipe = input.recipe.unwrap_or(Recipe::implied(input.resize, [size.height, size.width]));
    let short_side = (3 * recipe.resize_to[0].max(recipe.resize_to[1])).div_ceil(2);
    if input.tensors_only || !recipe.interpolation.antialiases() {
        return BTreeMap::new();
    }
    BTreeMap::from([
        ("photo_short_side", short_side.to_string()),
        ("photo_filter", "lanczos".into()),
        ("photo_format", "jpeg".into()),
        ("photo_quality", "95".into()),
        ("photo_subsampling", "4:4:4".into()),
    ])
}

impl Edge {
    pub(super) fn server_metadata(&self) -> ServerMetadataResponse {
        let always = ["binary_tensor_data", "classification", "model_configuration", "parameters"];
        // perf_analyzer reads the statistics if they are listed, and aborts at a version such as `v2`.
        let is_number = |bundle: &Arc<Bundle>| bundle.manifest().version.parse::<i64>().is_ok();
        let is_usable = !self.access.has_tenants() && self.catalog.all().iter().all(is_number);
        let statistics = is_usable.then_some("statistics");
        ServerMetadataResponse {
            name: "tailcut".into(),
            version: env!("CARGO_PKG_VERSION").into(),
            extensions: always.into_iter().chain(statistics).map(String::from).collect(),
        }
    }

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

    /// With the protocol's `properties`, which Triton's gRPC messages lack.
    pub(super) fn model_metadata_for_http(&self, bundle: &Bundle) -> Value {
        let mut metadata = json!(self.model_metadata(bundle));
        metadata["properties"] = json!(photo_advice(&bundle.manifest().input));
        if let Some(deadline) = self.usual_timeout(&bundle.manifest().model) {
            let ms = deadline.as_micros() as f64 / 1e3;
            metadata["properties"]["default_deadline_ms"] = ms.to_string().into();
        }
        metadata
    }

    /// As Triton would describe the same file. Its `parameters` are where gRPC's clients find the advice.
    pub(super) fn model_config(&self, bundle: &Bundle) -> ModelConfig {
        let manifest @ Manifest { model, input, .. } = bundle.manifest();
        let data_type = |name: &str| {
            // BYTES is the one that Triton calls something else.
            DataType::from_str_name(&format!("TYPE_{name}")).unwrap_or(DataType::TypeString).into()
        };
        let format = if input.layout == Layout::Chw { Format::Nchw } else { Format::Nhwc };
        let outputs = manifest.outputs().map(|TensorSpec { name, datatype, shape }| ModelOutput {
            name,
            data_type: data_type(&datatype.to_string()),
            dims: shape.into_iter().skip(1).collect(),
        });
        let advice = photo_advice(input).into_iter();
        ModelConfig {
            name: model.clone(),
            platform: "onnxruntime_onnx".into(),
            backend: "onnxruntime".into(),
            max_batch_size: self.settings.max_batch.try_into().unwrap_or(i32::MAX),
            input: vec![ModelInput {
                name: input.name.clone(),
                data_type: data_type(input.datatype.name()),
                format: format.into(),
                dims: input.shape.map(|side| side as i64).into(),
            }],
            output: outputs.collect(),
            parameters: advice
                .map(|(name, string_value)| (name.into(), ModelParameter { string_value }))
                .collect(),
        }
    }

    /// Triton's statistics of one version, of all of a model's, or of every model's.
    pub(super) fn statistics(
        &self,
        model: Option<&str>,
        version: Option<&str>,
    ) -> Result<ModelStatisticsResponse, Error> {
        if self.access.has_tenants() {
            return Err(unsupported::error(unsupported::STATISTICS));
        }
        if let Some(model) = model {
            self.catalog.resolve(model, version)?;
        }
        let is_asked_for = |bundle: &Bundle| {
            model.is_none_or(|model| model == bundle.manifest().model)
                && version.is_none_or(|version| version == bundle.manifest().version)
        };
        let bundles = self.catalog.all().into_iter().filter(|bundle| is_asked_for(bundle));
        let each = bundles.map(|bundle| self.dispatcher.meter.statistics(&bundle));
        Ok(ModelStatisticsResponse { model_stats: each.collect() })
    }

    /// Triton's repository index: each version that clients may ask for, and each model that this
    /// frontend could not load.
    pub(super) async fn index(&self, only_ready: bool) -> Vec<ModelIndex> {
        let entry = |name: &str, version: &str, trouble: &str| ModelIndex {
            name: name.into(),
            version: version.into(),
            state: if trouble.is_empty() { "READY" } else { "UNAVAILABLE" }.into(),
            reason: trouble.into(),
        };
        let mut index = Vec::new();
        for bundle in self.catalog.all() {
            let trouble = match self.can_serve(&bundle).await {
                true => "",
                false => "no server is in reach, or this frontend is stopping",
            };
            index.push(entry(&bundle.manifest().model, &bundle.manifest().version, trouble));
        }
        let missing = self.catalog.missing();
        index
            .extend(missing.iter().map(|name| entry(name, "", "not loaded; see `tailcut status`")));
        index.retain(|entry| !only_ready || entry.reason.is_empty());
        index
    }

    /// Whether any model can be served. If it took all of them, deploying one bad model would make
    /// load balancers drop every frontend. Each model has a readiness of its own.
    pub(super) async fn is_ready(&self) -> bool {
        !self.draining.load(Relaxed) && self.dispatcher.can_serve_any(self.catalog.defaults()).await
    }

    pub(super) async fn can_serve(&self, bundle: &Bundle) -> bool {
        !self.draining.load(Relaxed) && self.dispatcher.can_serve(bundle.digest()).await
    }
}
