//! Writes an inference response: JSON, which raw tensors may follow.

use hyper::StatusCode;
use serde::{Serialize, Serializer};
use tailcut_bundle::others::Element;

use super::{JSON_LENGTH, Response, to_json};
use crate::edge::reply::Reply;
use crate::edge::tensors::Tensor;

#[derive(Serialize)]
struct Body<'a> {
    model_name: &'a str,
    model_version: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<&'a str>,
    #[serde(serialize_with = "parameters")]
    parameters: &'a Reply,
    outputs: Vec<Output<'a>>,
}

#[derive(Serialize)]
struct Output<'a> {
    name: &'a str,
    datatype: Element,
    shape: &'a [usize],
    #[serde(flatten)]
    contents: Contents<'a>,
}

#[derive(Serialize)]
enum Contents<'a> {
    #[serde(rename = "data", serialize_with = "values")]
    Json(&'a Tensor),
    #[serde(rename = "parameters")]
    Binary { binary_data_size: usize },
}

fn parameters<S: Serializer>(reply: &Reply, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(reply.parameters())
}

/// JSON has no NaN, so a refused row comes out as nulls.
fn values<S: Serializer>(tensor: &Tensor, serializer: S) -> Result<S::Ok, S::Error> {
    let Tensor { datatype, data, .. } = tensor;
    macro_rules! numbers {
        ($type:ty) => {
            serializer.collect_seq(data.as_chunks().0.iter().map(|&it| <$type>::from_le_bytes(it)))
        };
    }
    match datatype {
        Element::Bool => serializer.collect_seq(data.iter().map(|&byte| byte != 0)),
        Element::Uint8 => numbers!(u8),
        Element::Uint16 => numbers!(u16),
        Element::Uint32 => numbers!(u32),
        Element::Uint64 => numbers!(u64),
        Element::Int8 => numbers!(i8),
        Element::Int16 => numbers!(i16),
        Element::Int32 => numbers!(i32),
        Element::Int64 => numbers!(i64),
        Element::Fp32 => numbers!(f32),
        Element::Fp16 | Element::Bf16 | Element::Fp64 => {
            serializer.collect_seq(datatype.values(data).map(|value| datatype.float(value)))
        }
        Element::Bytes => {
            serializer.collect_seq(datatype.values(data).map(String::from_utf8_lossy))
        }
    }
}

pub fn response(reply: Reply) -> Response {
    let manifest = reply.bundle.manifest();
    let outputs = reply.tensors.iter().map(|tensor| Output {
        name: tensor.source.name(manifest),
        datatype: tensor.datatype,
        shape: &tensor.shape,
        contents: match tensor.binary {
            true => Contents::Binary { binary_data_size: tensor.data.len() },
            false => Contents::Json(tensor),
        },
    });
    let mut body = to_json(&Body {
        model_name: &manifest.model,
        model_version: &manifest.version,
        id: reply.id.as_deref(),
        parameters: &reply,
        outputs: outputs.collect(),
    });
    let mut raw = reply.tensors.iter().filter(|tensor| tensor.binary).peekable();
    let json_length = raw.peek().map(|_| body.len());
    body.reserve_exact(raw.clone().map(|tensor| tensor.data.len()).sum());
    raw.for_each(|tensor| body.extend_from_slice(&tensor.data));
    let body = reply.lease.end_with(body.into());
    let Some(json_length) = json_length else { return Response::json(StatusCode::OK, body) };
    Response::new(StatusCode::OK, body)
        .header("content-type", "application/octet-stream")
        .header(&JSON_LENGTH, itoa::Buffer::new().format(json_length))
}
