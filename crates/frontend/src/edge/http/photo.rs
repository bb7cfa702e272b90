//! The simple endpoints: a photo in, and labels or an embedding out.

use std::sync::Arc;

use bytes::Bytes;
use hyper::StatusCode;
use hyper::http::request::Parts;
use serde::Serialize;
use tailcut_bundle::Bundle;
use tailcut_transport::error::Error;

use super::embedding::{self, Embedding};
use super::labels::{self, Labels};
use super::{LIGHT_BODY_BYTES, Response, form, json_response, to_json};
use crate::edge::options::Options;
use crate::edge::reply::Reply;
use crate::edge::request::{Images, Request};
use crate::edge::trial::Ballot;
use crate::edge::workers::Work;
use crate::edge::{Caller, Edge};

const DEFAULT_TOP: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gives {
    Labels,
    Embedding,
}

#[derive(Serialize)]
struct Marked<'a, T> {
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
    #[serde(flatten)]
    content: T,
}

pub async fn answer(
    edge: &Edge,
    gives: Gives,
    bundle: Arc<Bundle>,
    ballot: Option<Ballot>,
    head: &Parts,
    file: Bytes,
    caller: Caller,
) -> Result<Response, Error> {
    let (mut options, mut id, mut top, mut output) = (Options::default(), None, DEFAULT_TOP, None);
    for (name, value) in form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes()) {
        match &*name {
            "id" => id = Some(value),
            "output" if gives == Gives::Embedding => output = Some(value),
            "top" if gives == Gives::Labels => {
                top = value.parse().ok().filter(|&top| top > 0).ok_or_else(|| {
                    Error::bad_input("`top` is how many labels you want; give 1 or more")
                })?;
            }
            name if name == "priority" || Options::NAMES.contains(&name) => {
                options.set(name, &value)?
            }
            _ => {
                let own = if gives == Gives::Labels { "top" } else { "output" };
                return Err(Error::bad_input(format!(
                    "there is no parameter `{name:.64}`; use id, {own}, timeout, priority, \
                     exact_only or min_confidence"
                )));
            }
        }
    }
    let file = match form::boundary(&head.headers) {
        Some(boundary) => {
            let work = (file.len() > LIGHT_BODY_BYTES).then_some(Work::Tensor);
            let timeout = || options.timeout().or(Some(edge.timeout_of(&bundle)));
            edge.parse(work, &caller, timeout, move || form::photo(&file, &boundary)).await?
        }
        None => file,
    };
    let selection = match gives {
        Gives::Labels => labels::select(bundle.manifest())?,
        Gives::Embedding => embedding::select(bundle.manifest(), output.as_deref())?,
    };
    let images = Images::Photos(vec![file.clone()]);
    let request = Request::new(bundle, id.as_deref(), options, selection, images)?;
    let request = Request { ballot, ..request };
    let write = move |reply: Reply| {
        let mut body = match gives {
            Gives::Labels => to_json(&Marked::new(&reply, Labels::new(&reply, top))),
            Gives::Embedding => to_json(&Marked::new(&reply, Embedding::new(&reply))),
        };
        body.push(b'\n');
        json_response(StatusCode::OK, body)
    };
    edge.answer(request, file, caller, write).await
}

impl<'a, T> Marked<'a, T> {
    fn new(reply: &'a Reply, content: T) -> Self {
        let manifest = reply.bundle.manifest();
        let reconstruction = reply.least_confident();
        Self {
            model_name: &manifest.model,
            model_version: &manifest.version,
            digest: reply.bundle.digest_hex(),
            id: reply.id.as_deref(),
            kind: reply.kind(),
            group: reconstruction.map(|rebuilt| rebuilt.group.as_str()),
            confidence: reconstruction.map(|rebuilt| rebuilt.confidence),
            content,
        }
    }
}
