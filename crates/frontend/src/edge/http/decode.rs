//! Parses an inference request: JSON, which a raw tensor may follow.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use hyper::header::HeaderValue;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use tailcut_bundle::Bundle;

use super::parameters::Parameters;
use super::values;
use crate::edge::batch::{self, Batch, Declared};
use crate::edge::question::Question;
use crate::edge::request::Request;
use crate::edge::selection::{Asked, Selection};
use crate::edge::unsupported::Extension;
use tailcut_transport::error::Error;

#[derive(Deserialize)]
#[serde(expecting = "an object with `inputs`")]
struct Body<'a> {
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
    classification: Option<usize>,
    shared_memory_region: Option<IgnoredAny>,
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
) -> Result<Request, Error> {
    let json = body.get(..json_length.unwrap_or(body.len())).ok_or_else(wrong_json_length)?;
    let request: Body = serde_json::from_slice(json).map_err(|error| {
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

    let tensor = batch::only_input(&manifest.input, &request.inputs)?;
    let outputs = request.outputs.unwrap_or_default();
    let mut parameters = outputs.iter().map(|output| output.parameters).chain([tensor.parameters]);
    if parameters.any(|it| it.is_some_and(|it| it.shared_memory_region.is_some())) {
        return Err(Extension::SharedMemory.into());
    }
    let binary = binary_data_output.unwrap_or_default();
    let selection = Selection::new(manifest, outputs.iter().map(|it| it.asked(binary)), binary)?;

    let declared =
        Declared { name: &tensor.name, datatype: &tensor.datatype, shape: &tensor.shape };
    let is_photos = declared.is_photos();
    let rows = batch::count_rows(&manifest.input, declared, max_batch)?;
    let question = Question::new(bundle, request.id.as_deref(), options, selection)?;
    let data = match (tensor.data(body.slice(json.len()..))?, is_photos) {
        (Data::Raw(raw), true) => {
            return Ok(Request::Photos(question, batch::split_photos(rows, &raw)?));
        }
        (Data::Json(text), true) => {
            return Ok(Request::Photos(question, values::files(rows, text)?));
        }
        (Data::Raw(raw), false) => raw,
        (Data::Json(text), false) => values::parse(&question.bundle.manifest().input, rows, text)?,
    };
    Batch::new(question, rows, data).map(Request::Rows)
}

impl Output<'_> {
    fn asked(&self, binary: bool) -> Asked<'_> {
        let parameters = self.parameters.unwrap_or_default();
        Asked {
            name: &self.name,
            binary: parameters.binary_data.unwrap_or(binary),
            classes: parameters.classification.unwrap_or_default(),
        }
    }
}

enum Data<'a> {
    Json(&'a str),
    Raw(Bytes),
}

impl Tensor<'_> {
    /// The tensor's `data`, or else `raw`, which is what follows the JSON.
    fn data(&self, raw: Bytes) -> Result<Data<'_>, Error> {
        match (self.data, self.parameters.unwrap_or_default().binary_data_size) {
            (None, Some(size)) if size == raw.len() => Ok(Data::Raw(raw)),
            (None, Some(size)) => Err(Error::bad_input(format!(
                "`binary_data_size` is {size}, but {} bytes follow the JSON; make them agree",
                raw.len()
            ))),
            (Some(data), None) if raw.is_empty() => Ok(Data::Json(data.get())),
            _ => Err(Error::bad_input(format!(
                "give `{}` either `data`, or the parameter `binary_data_size` and its bytes \
                 after the JSON",
                self.name
            ))),
        }
    }
}
