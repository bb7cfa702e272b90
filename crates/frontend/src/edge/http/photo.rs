//! The simple endpoint: a photo in, labels out.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use hyper::StatusCode;
use hyper::http::request::Parts;
use serde::Serialize;
use tailcut_bundle::Bundle;
use tailcut_transport::error::Error;

use super::{Response, json_response, to_json};
use crate::edge::options::Options;
use crate::edge::reply::Reply;
use crate::edge::request::{Images, Request};
use crate::edge::selection::Selection;
use crate::edge::tensors::best_first;
use crate::edge::trial::Ballot;
use crate::edge::{Caller, Edge};

const DEFAULT_TOP: usize = 5;

#[derive(Serialize)]
struct Classified<'a> {
    model_name: &'a str,
    model_version: &'a str,
    digest: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<&'a str>,
    kind: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    group: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    confidence: Option<f32>,
    /// From a tagger: every class that reaches its threshold, best first.
    #[serde(skip_serializing_if = "Option::is_none")]
    tags: Option<Vec<Cow<'a, str>>>,
    /// These three run in step, best first.
    labels: Vec<Cow<'a, str>>,
    scores: Vec<f32>,
    classes: Vec<usize>,
}

pub async fn classify(
    edge: &Edge,
    bundle: Arc<Bundle>,
    ballot: Option<Ballot>,
    head: &Parts,
    file: Bytes,
    caller: Caller,
) -> Result<Response, Error> {
    let (mut options, mut id, mut top) = (Options::default(), None, DEFAULT_TOP);
    for (name, value) in form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes()) {
        match &*name {
            "id" => id = Some(value),
            "top" => {
                top = value.parse().ok().filter(|&top| top > 0).ok_or_else(|| {
                    Error::bad_input("`top` is how many labels you want; give 1 or more")
                })?;
            }
            name if Options::NAMES.contains(&name) => options.set(name, &value)?,
            _ => {
                return Err(Error::bad_input(format!(
                    "there is no parameter `{name:.64}`; use id, top, timeout, exact_only or \
                     min_confidence"
                )));
            }
        }
    }
    if head.headers.get("content-type").is_some_and(|t| t.as_bytes().starts_with(b"multipart/")) {
        return Err(Error::bad_input(
            "the body is a form; send the bare photo, as `curl --data-binary @photo.jpg` does",
        ));
    }
    if bundle.manifest().output.is_absent() {
        return Err(Error::bad_input(format!(
            "the model gives no class scores, so no labels; post the photo to \
             /v2/models/{}/infer as a BYTES input",
            bundle.manifest().model
        )));
    }
    let images = Images::Photos(vec![file.clone()]);
    let request = Request::new(bundle, id.as_deref(), options, Selection::nothing(), images)?;
    let request = Request { ballot, ..request };
    let write = move |reply: Reply| {
        let mut body = to_json(&Classified::new(&reply, top));
        body.push(b'\n');
        json_response(StatusCode::OK, body)
    };
    edge.answer(request, file, caller, write).await
}

impl<'a> Classified<'a> {
    fn new(reply: &'a Reply, top: usize) -> Self {
        let manifest = reply.bundle.manifest();
        let probabilities = manifest.output.shown(reply.scores());
        let classes = best_first(reply.scores(), top);
        let label = |class: usize| match &manifest.output.labels {
            Some(labels) => Cow::from(&labels[class]),
            None => class.to_string().into(),
        };
        let tags = manifest.output.form.is_tags().then(|| {
            let count = manifest.output.answer(reply.scores()).len();
            best_first(reply.scores(), count).into_iter().map(label).collect()
        });
        let reconstruction = reply.least_confident();
        Self {
            model_name: &manifest.model,
            model_version: &manifest.version,
            digest: reply.bundle.digest_hex(),
            id: reply.id.as_deref(),
            kind: reply.kind(),
            group: reconstruction.map(|rebuilt| rebuilt.group.as_str()),
            confidence: reconstruction.map(|rebuilt| rebuilt.confidence),
            tags,
            labels: classes.iter().map(|&class| label(class)).collect(),
            scores: classes.iter().map(|&class| probabilities[class]).collect(),
            classes,
        }
    }
}
