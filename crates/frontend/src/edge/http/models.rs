//! The response to `?models=A,B`, and to a form with several photos.

use bytes::Bytes;
use hyper::StatusCode;
use serde::{Serialize, Serializer};
use tailcut_transport::error::Error;
use tailcut_transport::memory::Lease;

use super::{Response, to_json};

type Outcome<'a, T> = Result<T, &'a Error>;

#[derive(Serialize)]
#[serde(untagged)]
enum Json<'a, T> {
    Answer(&'a T),
    Refusal(&'a Error),
    Several {
        /// If there is no answer at all, the first refusal stands for the whole.
        #[serde(flatten)]
        refusal: Option<&'a Error>,
        #[serde(flatten)]
        parts: Parts<'a, T>,
    },
}

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum Parts<'a, T> {
    #[serde(serialize_with = "as_object", bound = "T: Serialize")]
    Results(Vec<(&'a str, Json<'a, T>)>),
    Photos(Vec<Json<'a, T>>),
}

fn as_object<S: Serializer>(
    results: &[(&str, Json<impl Serialize>)],
    to: S,
) -> Result<S::Ok, S::Error> {
    to.collect_map(results.iter().map(|(name, it)| (name, it)))
}

fn refusal_of<'a, T>(outcomes: &[Outcome<'a, T>]) -> Option<&'a Error> {
    outcomes[0].as_ref().err().copied().filter(|_| outcomes.iter().all(Result::is_err))
}

/// One photo's, which are one for each model. A model that was not listed has no name.
fn of_photo<'a, T>(models: &'a [String], outcomes: &'a [Outcome<T>]) -> Json<'a, T> {
    let json = |it: &'a Outcome<T>| it.as_ref().map_or_else(|it| Json::Refusal(it), Json::Answer);
    if models[0].is_empty() {
        return json(&outcomes[0]);
    }
    let results = models.iter().map(String::as_str).zip(outcomes.iter().map(json));
    Json::Several { refusal: refusal_of(outcomes), parts: Parts::Results(results.collect()) }
}

pub fn to_line(value: &impl Serialize) -> Bytes {
    let mut json = to_json(value);
    json.push(b'\n');
    json.into()
}

/// The `lease` counts it as memory until it has been written.
pub fn response(models: &[String], outcomes: &[Outcome<impl Serialize>], lease: Lease) -> Response {
    let refusal = refusal_of(outcomes);
    let mut photos = Vec::from_iter(outcomes.chunks(models.len()).map(|it| of_photo(models, it)));
    let body = lease.end_with(to_line(&match photos.len() {
        1 => photos.remove(0),
        _ => Json::Several { refusal, parts: Parts::Photos(photos) },
    }));
    match refusal.map(|it| it.reason.codes()) {
        Some((word, status, _)) => Response::json(status, body).header("reason", word),
        None => Response::json(StatusCode::OK, body),
    }
}
