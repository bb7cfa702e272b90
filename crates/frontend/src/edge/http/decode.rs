//! Parses an inference request: JSON, which a raw tensor may follow.

use std::borrow::Cow;

use bytes::Bytes;
use hyper::header::HeaderValue;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use tailcut_transport::error::Error;

use super::parameters::Parameters;
use super::values;
use crate::edge::options::{Options, check_misplaced};
use crate::edge::request::{
    Declared, Images, Request, Target, count_rows, only_input, split_photos,
};
use crate::edge::selection::{Asked, Selection};
use crate::edge::unsupported;

/// Gives a struct the request's parameters as members, only so that they can be refused there.
/// Flattening would buffer their values.
macro_rules! refusing_parameters {
    ($(#[$meta:meta])* struct $name:ident $(<$life:lifetime>)? { $($members:tt)* }) => {
        #[derive(Deserialize)]
        $(#[$meta])*
        struct $name $(<$life>)? {
            $($members)*
            timeout: Option<IgnoredAny>,
            #[serde(alias = "exactOnly", alias = "exact-only")]
            exact_only: Option<IgnoredAny>,
            #[serde(alias = "minConfidence", alias = "min-confidence")]
            min_confidence: Option<IgnoredAny>,
            allow_partial: Option<IgnoredAny>,
        }

        impl $(<$life>)? $name $(<$life>)? {
            fn check_absent(&self, place: &str) -> Result<(), Error> {
                let found = [self.timeout, self.exact_only, self.min_confidence, self.allow_partial];
                let first = found.iter().position(Option::is_some);
                first.map_or(Ok(()), |index| check_misplaced(Options::NAMES[index], place))
            }
        }
    };
}

refusing_parameters! {
    #[serde(expecting = "an object with `inputs`")]
    struct Body<'a> {
        #[serde(borrow)]
        id: Option<Cow<'a, str>>,
        parameters: Option<Parameters>,
        inputs: Vec<Tensor<'a>>,
        outputs: Option<Vec<Output<'a>>>,
        #[serde(rename = "Parameters", alias = "parameter")]
        misnamed: Option<&'a RawValue>,
        params: Option<&'a RawValue>,
        options: Option<&'a RawValue>,
    }
}

refusing_parameters! {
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
}

refusing_parameters! {
    #[serde(expecting = "an output with a `name`")]
    struct Output<'a> {
        #[serde(borrow)]
        name: Cow<'a, str>,
        parameters: Option<TensorParameters>,
    }
}

refusing_parameters! {
    #[serde(expecting = "an object of parameters")]
    #[derive(Clone, Copy, Default)]
    struct TensorParameters {
        binary_data_size: Option<usize>,
        binary_data: Option<bool>,
        classification: Option<usize>,
        shared_memory_region: Option<IgnoredAny>,
    }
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

/// The first number of the first `shape`, for a request that is not to be parsed.
pub fn declared_rows(json: &[u8]) -> Option<i64> {
    let (_, rest) = json.split_at(memchr::memmem::find(json, br#""shape""#)?);
    let first = rest[..rest.len().min(256)].split(|it| b"[,]".contains(it)).nth(1)?;
    serde_json::from_slice(first).ok()
}

pub fn request(
    target: Target,
    body: &Bytes,
    json_length: Option<usize>,
    max_batch: u32,
) -> Result<Request, Error> {
    if json_length == Some(0) {
        return raw_request(target, body.clone());
    }
    let json = body.get(..json_length.unwrap_or(body.len())).ok_or_else(wrong_json_length)?;
    // The parser would take an array for the members in their order, but no search for `timeout` does.
    let parsed = match json.trim_ascii_start() {
        [b'[', ..] => Err(serde::de::Error::custom("it is an array")),
        _ => serde_json::from_slice(json),
    };
    let request: Body = parsed.map_err(|error| {
        Error::bad_input(format!(
            "the body is not an inference request ({:.200}); send complete JSON with `inputs` \
             and no NaN or infinity. Raw tensors need `Inference-Header-Content-Length`, and \
             photos go to /classify",
            error.to_string()
        ))
    })?;
    request.check_absent("beside `inputs`")?;
    // Such a member may be a gateway's own, so it is refused only if it holds one of ours.
    for member in [request.misnamed, request.params, request.options].into_iter().flatten() {
        let found = serde_json::from_str(member.get()).unwrap_or_default();
        TensorParameters::check_absent(&found, "under another name")?;
    }
    let manifest = target.bundle.manifest();
    let Parameters { options, binary_data_output, mistake } =
        request.parameters.unwrap_or_default();
    if let Some(mistake) = mistake {
        return Err(mistake);
    }

    let tensor = only_input(&manifest.input, &request.inputs)?;
    let outputs = request.outputs.unwrap_or_default();
    tensor.check_absent("on a tensor")?;
    outputs.iter().try_for_each(|it| it.check_absent("on a tensor"))?;
    let mut parameters = outputs.iter().map(|output| output.parameters).chain([tensor.parameters]);
    parameters.clone().flatten().try_for_each(|it| it.check_absent("on a tensor"))?;
    if parameters.any(|it| it.is_some_and(|it| it.shared_memory_region.is_some())) {
        return Err(unsupported::error(unsupported::SHARED_MEMORY));
    }
    let binary = binary_data_output.unwrap_or_default();
    let selection = Selection::new(manifest, outputs.iter().map(|it| it.asked(binary)), binary)?;

    let declared =
        Declared { name: &tensor.name, datatype: &tensor.datatype, shape: &tensor.shape };
    let rows = count_rows(&manifest.input, &declared, max_batch)?;
    let (size, raw) =
        (tensor.parameters.unwrap_or_default().binary_data_size, body.slice(json.len()..));
    let images = match (tensor.data, size) {
        (None, Some(size)) if size != raw.len() => {
            return Err(Error::bad_input(format!(
                "`binary_data_size` is {size}, but {} bytes follow the JSON; make them agree",
                raw.len()
            )));
        }
        (None, Some(_)) if declared.is_photos() => split_photos(rows, &raw)?,
        (None, Some(_)) => Images::Tensor(rows, raw),
        (Some(data), None) if raw.is_empty() => match declared.is_photos() {
            true => Images::Photos(values::files(rows, data.get())?),
            false => Images::Tensor(rows, values::parse(&manifest.input, rows, data.get())?),
        },
        _ => {
            return Err(Error::bad_input(format!(
                "give `{}` either `data`, or the parameter `binary_data_size` and its bytes after \
                 the JSON",
                tensor.name
            )));
        }
    };
    Request::new(target, request.id.as_deref(), options, selection, images)
}

/// Triton's request with no JSON. Its body is a photo's file, or else one row.
fn raw_request(target: Target, body: Bytes) -> Result<Request, Error> {
    let manifest = target.bundle.manifest();
    let selection = Selection::new(manifest, std::iter::empty(), true)?;
    let is_photo = tailcut_photo::may_be_photo(&body);
    let images = if is_photo { Images::Photos(vec![body]) } else { Images::Tensor(1, body) };
    Request::new(target, None, Options::default(), selection, images)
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
