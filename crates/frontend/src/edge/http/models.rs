//! The response to `?models=A,B`.

use hyper::StatusCode;
use hyper::header::HeaderValue;
use serde::Serialize;
use serde_json::value::RawValue;
use tailcut_transport::error::Error;

use super::{Response, json_response, to_json};

type Outcome<'a> = (&'a str, Result<Box<RawValue>, Error>);

#[derive(Serialize)]
struct Results<'a> {
    /// If no model has answered, the first one's refusal stands for the request.
    #[serde(flatten)]
    refusal: Option<serde_json::Value>,
    #[serde(serialize_with = "as_object")]
    results: Vec<(&'a str, Box<RawValue>)>,
}

fn as_object<S: serde::Serializer>(
    results: &[(&str, Box<RawValue>)],
    to: S,
) -> Result<S::Ok, S::Error> {
    to.collect_map(results.iter().map(|(name, result)| (name, result)))
}

pub fn response<'a>(outcomes: &[Outcome<'a>]) -> Response {
    let refusal = outcomes[0].1.as_ref().err().filter(|_| outcomes.iter().all(|it| it.1.is_err()));
    let result = |(name, outcome): &Outcome<'a>| {
        let refusal = |it: &Error| RawValue::from_string(it.to_json()).expect("it is JSON");
        (*name, outcome.as_ref().map_or_else(refusal, Clone::clone))
    };
    let mut body = to_json(&Results {
        refusal: refusal.map(|it| serde_json::from_str(&it.to_json()).expect("it is JSON")),
        results: outcomes.iter().map(result).collect(),
    });
    body.push(b'\n');
    let mut response = json_response(StatusCode::OK, body);
    if let Some((word, status, _)) = refusal.map(|it| it.reason.codes()) {
        *response.status_mut() = status;
        response.headers_mut().insert("reason", HeaderValue::from_static(word));
    }
    response
}
