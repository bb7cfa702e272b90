//! The simple endpoint: a photo in, labels out.

use std::borrow::Cow;
use std::sync::Arc;

use hyper::StatusCode;
use hyper::header::CONTENT_ENCODING;
use serde::Serialize;
use tailcut_bundle::Bundle;
use tailcut_observe::trace::Parent;

use super::{Received, Response, json_response, to_json};
use crate::edge::Edge;
use crate::edge::options::Options;
use crate::edge::question::Question;
use crate::edge::reply::Reply;
use crate::edge::selection::Selection;
use crate::edge::tensors::best_first;
use tailcut_transport::body::Encoding;
use tailcut_transport::error::Error;

const DEFAULT_TOP: usize = 5;

/// The query string.
struct Asked {
    options: Options,
    id: Option<String>,
    top: usize,
}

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
    pinned: bool,
    request: Received,
) -> Result<Response, Error> {
    let Received { head, body, caller } = request;
    let Asked { mut options, id, top } = Asked::parse(head.uri.query().unwrap_or_default())?;
    (options.pinned, options.trace_parent) = (pinned, Parent::of(&head.headers));
    let encoding = Encoding::from_header(head.headers.get(CONTENT_ENCODING))?;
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
    let question = Question::new(bundle, id.as_deref(), options, Selection::nothing())?;
    let caller = caller.of_photo();
    let deadline = edge.deadline(&question.bundle, caller.arrived, options.timeout);
    let file = edge.decompress(body, encoding, caller.tenant, deadline).await?;
    let batch = edge.decode_photos(question, vec![file], &caller).await?;
    let write = move |reply: Reply| {
        let mut body = to_json(&Classified::new(&reply, top));
        body.push(b'\n');
        json_response(StatusCode::OK, body)
    };
    edge.infer(batch, &caller, write).await
}

impl Asked {
    fn parse(query: &str) -> Result<Self, Error> {
        let mut asked = Self { options: Options::default(), id: None, top: DEFAULT_TOP };
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            match &*name {
                "id" => asked.id = Some(value.into_owned()),
                "top" => {
                    asked.top = value.parse().ok().filter(|&top| top > 0).ok_or_else(|| {
                        Error::bad_input("`top` is how many labels you want; give 1 or more")
                    })?;
                }
                name if Options::NAMES.contains(&name) => asked.options.set(name, &value)?,
                _ => {
                    return Err(Error::bad_input(format!(
                        "there is no parameter `{name:.64}`; use id, top, timeout, exact_only \
                         or min_confidence"
                    )));
                }
            }
        }
        Ok(asked)
    }
}

impl<'a> Classified<'a> {
    fn new(reply: &'a Reply, top: usize) -> Self {
        let manifest = reply.bundle.manifest();
        let probabilities = manifest.output.probabilities(reply.scores());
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
