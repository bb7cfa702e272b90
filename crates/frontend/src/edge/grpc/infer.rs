//! Converts `ModelInfer`'s messages to a batch and from a reply.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tailcut_bundle::Datatype;

use super::proto::infer_parameter::Choice;
use super::proto::{InferParameter, ModelInferRequest, ModelInferResponse, Tensor};
use super::{decode, version};
use crate::catalog::Catalog;
use crate::edge::batch::{self, Batch, Declared};
use crate::edge::error::Error;
use crate::edge::options::Options;
use crate::edge::reply::{Parameter, Reply};

/// Far more parameters and tensors than any honest request has.
const MAX_PARTS: usize = 256;
/// Encoders put the parameters before the tensors, and so within this much of the start.
const GLANCE_BYTES: usize = 1 << 10;

/// Counts the parts of a `ModelInferRequest` without storing them. An empty tensor is two bytes on
/// the wire and over a hundred in memory, so a message full of them is a bomb.
#[derive(prost::Message)]
struct Census {
    #[prost(message, repeated, tag = "4")]
    parameters: Vec<()>,
    #[prost(message, repeated, tag = "5")]
    inputs: Vec<()>,
    #[prost(message, repeated, tag = "6")]
    outputs: Vec<()>,
}

/// The model and the `timeout` of a request that is too large to parse here.
pub fn glance(message: &Bytes) -> (String, Option<Duration>) {
    let (mut start, mut options) = (ModelInferRequest::default(), Options::default());
    // This fails at the cut, and keeps the fields before it.
    _ = start.merge(message.slice(..message.len().min(GLANCE_BYTES)));
    if let Some(timeout) = start.parameters.get("timeout") {
        _ = options.set("timeout", &text(timeout));
    }
    (start.model_name, options.timeout)
}

pub fn request(catalog: &Catalog, message: Bytes, max_batch: u32) -> Result<Batch, Error> {
    let Census { parameters, inputs, outputs } = decode(message.clone())?;
    if parameters.len() + inputs.len() + outputs.len() > MAX_PARTS {
        return Err(Error::bad_input(
            "the request has hundreds of tensors or parameters; send one input for the whole batch",
        ));
    }
    let request: ModelInferRequest = decode(message)?;
    let bundle = catalog.resolve(&request.model_name, version(&request.model_version))?;
    let manifest = bundle.manifest();

    let mut options = Options::default();
    for (name, value) in &request.parameters {
        options.set(name, &text(value))?;
    }
    for output in &request.outputs {
        let classification = output.parameters.contains_key("classification");
        batch::check_output(&manifest.output, &output.name, classification)?;
    }
    let tensor = batch::only_input(&manifest.input, &request.inputs)?;
    let declared =
        Declared { name: &tensor.name, datatype: &tensor.datatype, shape: &tensor.shape };
    let rows = batch::count_rows(&manifest.input, declared, max_batch)?;
    let data = data(manifest.input.datatype, tensor, &request.raw_input_contents)?;
    Batch::new(bundle, Some(&request.id), options, rows, data)
}

fn text(parameter: &InferParameter) -> String {
    match &parameter.choice {
        Some(Choice::BoolParam(value)) => value.to_string(),
        Some(Choice::Int64Param(value)) => value.to_string(),
        Some(Choice::Uint64Param(value)) => value.to_string(),
        Some(Choice::DoubleParam(value)) => value.to_string(),
        Some(Choice::StringParam(value)) => value.clone(),
        None => String::new(),
    }
}

/// The tensor's bytes, from its typed contents or from `raw`.
fn data(datatype: Datatype, tensor: &Tensor, raw: &[Bytes]) -> Result<Bytes, Error> {
    let (integers, floats) = match &tensor.contents {
        Some(contents) => (&contents.uint_contents[..], &contents.fp32_contents[..]),
        None => (&[][..], &[][..]),
    };
    match (datatype, raw, integers, floats) {
        (_, [raw], [], []) => Ok(raw.clone()),
        (Datatype::Fp32, [], [], [_, ..]) => {
            Ok(floats.iter().flat_map(|value| value.to_le_bytes()).collect())
        }
        (Datatype::Uint8, [], [_, ..], []) => {
            let pixels: Result<_, _> = integers.iter().map(|&value| u8::try_from(value)).collect();
            pixels.map_err(|_| Error::bad_input("`uint_contents` is out of range; send 0 to 255"))
        }
        _ => Err(Error::bad_input(format!(
            "give `{}` either one entry in `raw_input_contents`, or `contents` of its datatype \
             (`uint_contents` for UINT8, `fp32_contents` for FP32)",
            tensor.name
        ))),
    }
}

pub fn response(reply: &Reply) -> ModelInferResponse {
    let manifest = reply.bundle.manifest();
    let parameters = reply.parameters().into_iter().map(|(name, value)| {
        let choice = match value {
            Parameter::Text(text) => Choice::StringParam(text.into_owned()),
            Parameter::Number(number) => Choice::DoubleParam(number.into()),
        };
        (name.into(), InferParameter { choice: Some(choice) })
    });
    let mut scores = Vec::new();
    reply.append_raw_scores(&mut scores);
    ModelInferResponse {
        model_name: manifest.model.clone(),
        model_version: manifest.version.clone(),
        id: reply.id.as_deref().unwrap_or_default().into(),
        parameters: parameters.collect(),
        outputs: vec![Tensor {
            name: manifest.output.name.clone(),
            datatype: "FP32".into(),
            shape: reply.shape().map(|size| size as i64).into(),
            contents: None,
        }],
        // Always raw, as in Triton, whose client reads nothing else.
        raw_output_contents: vec![scores.into()],
    }
}
