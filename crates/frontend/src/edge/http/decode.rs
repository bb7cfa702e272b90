//! Parses an inference request: JSON, which a raw tensor may follow.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use hyper::header::HeaderValue;
use serde::Deserialize;
use serde_json::value::RawValue;
use tailcut_bundle::Bundle;
use tailcut_bundle::manifest::InputSpec;

use super::encode::Format;
use super::parameters::Parameters;
use super::values;
use crate::edge::batch::{self, Batch, Declared};
use crate::edge::error::Error;

#[derive(Deserialize)]
#[serde(expecting = "an object with `inputs`")]
struct Request<'a> {
    #[serde(borrow)]
    id: Option<Cow<'a, str>>,
    parameters: Option<Parameters>,
    inputs: Vec<Tensor<'a>>,
    outputs: Option<Vec<Output<'a>>>,
}

#[derive(Deserialize)]
#[serde(expecting = "a tensor with `name`, `datatype` and `shape`")]
struct Tensor<'a> {
    #[serde(borrow)]
    name: Cow<'a, str>,
    #[serde(borrow)]
    datatype: Cow<'a, str>,
    shape: Vec<i64>,
    parameters: Option<TensorParameters>,
    /// Left as text until the shape has been checked, which bounds what it can grow to.
    data: Option<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(expecting = "an output with a `name`")]
struct Output<'a> {
    #[serde(borrow)]
    name: Cow<'a, str>,
    parameters: Option<TensorParameters>,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(expecting = "an object of parameters")]
struct TensorParameters {
    binary_data_size: Option<usize>,
    binary_data: Option<bool>,
    classification: Option<u32>,
}

pub fn json_length(header: &HeaderValue) -> Result<usize, Error> {
    header.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(wrong_json_length)
}

fn wrong_json_length() -> Error {
    Error::bad_input(
        "`Inference-Header-Content-Length` does not fit the body; set it to the length in bytes \
         of the JSON that comes before the tensor",
    )
}

pub fn request(
    bundle: Arc<Bundle>,
    body: &Bytes,
    json_length: Option<usize>,
    max_batch: u32,
) -> Result<(Batch, Format), Error> {
    let json = body.get(..json_length.unwrap_or(body.len())).ok_or_else(wrong_json_length)?;
    let request: Request = serde_json::from_slice(json).map_err(|error| {
        Error::bad_input(format!(
            "the body is not an inference request ({:.200}); send complete JSON with `inputs` \
             and no NaN or infinity. Raw tensors need `Inference-Header-Content-Length`, and \
             photos go to /classify",
            error.to_string()
        ))
    })?;
    let manifest = bundle.manifest();
    let Parameters { options, binary_data_output, mistake } =
        request.parameters.unwrap_or_default();
    if let Some(mistake) = mistake {
        return Err(mistake);
    }

    let mut binary = binary_data_output;
    for output in request.outputs.iter().flatten() {
        let asked = output.parameters.unwrap_or_default();
        batch::check_output(&manifest.output, &output.name, asked.classification > Some(0))?;
        binary = asked.binary_data.or(binary);
    }
    let format = if binary == Some(true) { Format::Binary } else { Format::Json };

    let tensor = batch::only_input(&manifest.input, &request.inputs)?;
    let declared =
        Declared { name: &tensor.name, datatype: &tensor.datatype, shape: &tensor.shape };
    let rows = batch::count_rows(&manifest.input, declared, max_batch)?;
    let data = tensor.data(&manifest.input, rows, body.slice(json.len()..))?;
    Ok((Batch::new(bundle, request.id.as_deref(), options, rows, data)?, format))
}

impl Tensor<'_> {
    /// The tensor's bytes, from its `data` or from `raw`, which is what follows the JSON.
    fn data(&self, spec: &InputSpec, rows: usize, raw: Bytes) -> Result<Bytes, Error> {
        match (self.data, self.parameters.unwrap_or_default().binary_data_size) {
            (None, Some(size)) if size == raw.len() => Ok(raw),
            (None, Some(size)) => Err(Error::bad_input(format!(
                "`binary_data_size` is {size}, but {} bytes follow the JSON; make them agree",
                raw.len()
            ))),
            (Some(data), None) if raw.is_empty() => values::parse(spec, rows, data.get()),
            _ => Err(Error::bad_input(format!(
                "give `{}` either `data`, or the parameter `binary_data_size` and its bytes \
                 after the JSON",
                self.name
            ))),
        }
    }
}
