//! The response to `?models=A,B`, and to a form with several photos.

use hyper::StatusCode;
use serde::{Serialize, Serializer};
use serde_json::value::RawValue;
use tailcut_transport::error::Error;
use tailcut_transport::models::Listed;

use super::{Response, to_json};

type Outcome = Result<Box<RawValue>, Error>;

#[derive(Serialize)]
#[serde(untagged)]
enum Json<'a> {
    Answer(&'a RawValue),
    Refusal(&'a Error),
    Several {
        /// If there is no answer at all, the first refusal stands for the whole.
        #[serde(flatten)]
        refusal: Option<&'a Error>,
        #[serde(flatten)]
        parts: Parts<'a>,
    },
}

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum Parts<'a> {
    #[serde(serialize_with = "as_object")]
    Results(Vec<(&'a str, Json<'a>)>),
    Photos(Vec<Json<'a>>),
}

fn as_object<S: Serializer>(results: &[(&str, Json)], to: S) -> Result<S::Ok, S::Error> {
    to.collect_map(results.iter().map(|(name, it)| (name, it)))
}

fn refusal_of(outcomes: &[Outcome]) -> Option<&Error> {
    outcomes[0].as_ref().err().filter(|_| outcomes.iter().all(Result::is_err))
}

/// One photo's, which are one for each model. A model that was not listed has no name.
fn of_photo<'a>(models: &[Listed<'a>], outcomes: &'a [Outcome]) -> Json<'a> {
    let json = |it: &'a Outcome| it.as_deref().map_or_else(Json::Refusal, Json::Answer);
    if models[0].name.is_empty() {
        return json(&outcomes[0]);
    }
    let results = models.iter().map(|it| it.name).zip(outcomes.iter().map(json));
    Json::Several { refusal: refusal_of(outcomes), parts: Parts::Results(results.collect()) }
}

pub fn response(models: &[Listed], outcomes: &[Outcome]) -> Response {
    let refusal = refusal_of(outcomes);
    let mut photos = Vec::from_iter(outcomes.chunks(models.len()).map(|it| of_photo(models, it)));
    let mut body = to_json(&match photos.len() {
        1 => photos.remove(0),
        _ => Json::Several { refusal, parts: Parts::Photos(photos) },
    });
    body.push(b'\n');
    match refusal.map(|it| it.reason.codes()) {
        Some((word, status, _)) => Response::json(status, body).header("reason", word),
        None => Response::json(StatusCode::OK, body),
    }
}
