//! The response to `?models=A,B`.

use hyper::StatusCode;
use serde::{Serialize, Serializer};
use serde_json::value::{RawValue, to_raw_value};
use tailcut_transport::error::Error;

use super::{Response, to_json};

type Outcome<'a> = (&'a str, Result<Box<RawValue>, Error>);

#[derive(Serialize)]
struct Results<'a> {
    /// If no model has answered, the first one's refusal stands for the request.
    #[serde(flatten)]
    refusal: Option<&'a Error>,
    #[serde(serialize_with = "as_object")]
    results: &'a [Outcome<'a>],
}

fn as_object<S: Serializer>(results: &[Outcome], to: S) -> Result<S::Ok, S::Error> {
    let refusal = |error| to_raw_value(error).expect("its keys are strings");
    to.collect_map(
        results.iter().map(|(name, it)| (name, it.as_ref().map_or_else(refusal, Box::clone))),
    )
}

pub fn response(results: &[Outcome]) -> Response {
    let refusal = results[0].1.as_ref().err().filter(|_| results.iter().all(|it| it.1.is_err()));
    let mut body = to_json(&Results { refusal, results });
    body.push(b'\n');
    match refusal.map(|it| it.reason.codes()) {
        Some((word, status, _)) => Response::json(status, body).header("reason", word),
        None => Response::json(StatusCode::OK, body),
    }
}
