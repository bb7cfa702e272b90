//! Writes an inference response: JSON, which the raw scores may follow.

use std::time::Duration;

use hyper::StatusCode;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use serde::{Serialize, Serializer};

use super::{JSON_LENGTH, Response, json_response, to_json};
use crate::edge::batch::Batch;
use crate::edge::reply::Reply;

/// Up to this many scores are printed on the runtime's thread.
const LIGHT_SCORES: usize = 4096;
/// A generous estimate for printing one score.
const TIME_PER_SCORE: Duration = Duration::from_nanos(100);

/// How the client wants its scores.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Json,
    Binary,
}

impl Format {
    /// The time to set aside for writing the response, if it is enough to need a worker.
    pub fn time_to_write(self, batch: &Batch) -> Option<Duration> {
        let scores = batch.rows() * batch.bundle.manifest().output.classes;
        (self == Self::Json && scores > LIGHT_SCORES).then(|| TIME_PER_SCORE * scores as u32)
    }
}

#[derive(Serialize)]
struct Body<'a> {
    model_name: &'a str,
    model_version: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<&'a str>,
    #[serde(serialize_with = "parameters")]
    parameters: &'a Reply,
    outputs: [Output<'a>; 1],
}

#[derive(Serialize)]
struct Output<'a> {
    name: &'a str,
    datatype: &'a str,
    shape: [usize; 2],
    #[serde(flatten)]
    contents: Contents<'a>,
}

#[derive(Serialize)]
enum Contents<'a> {
    #[serde(rename = "data", serialize_with = "scores")]
    Json(&'a Reply),
    #[serde(rename = "parameters")]
    Binary { binary_data_size: usize },
}

fn parameters<S: Serializer>(reply: &Reply, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(reply.parameters())
}

/// JSON has no NaN, so a refused row comes out as nulls.
fn scores<S: Serializer>(reply: &Reply, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(reply.scores())
}

pub fn response(reply: &Reply, format: Format) -> Response {
    let (manifest, shape) = (reply.bundle.manifest(), reply.shape());
    let name = &manifest.output.name;
    let contents = match format {
        Format::Json => Contents::Json(reply),
        Format::Binary => {
            Contents::Binary { binary_data_size: shape[0] * shape[1] * size_of::<f32>() }
        }
    };
    let mut body = to_json(&Body {
        model_name: &manifest.model,
        model_version: &manifest.version,
        id: reply.id.as_deref(),
        parameters: reply,
        outputs: [Output { name, datatype: "FP32", shape, contents }],
    });
    if format == Format::Json {
        return json_response(StatusCode::OK, body);
    }
    let json_length = body.len();
    reply.append_raw_scores(&mut body);
    let mut response = Response::new(body.into());
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
    headers.insert(&JSON_LENGTH, json_length.into());
    response
}
