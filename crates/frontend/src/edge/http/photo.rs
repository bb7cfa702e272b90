//! The simple endpoints: a photo in, and labels or an embedding out.

use bytes::Bytes;
use hyper::StatusCode;
use hyper::http::request::Parts;
use serde::{Serialize, Serializer};
use tailcut_transport::error::Error;
use tailcut_transport::http::listed_models;
use tailcut_transport::memory::Lease;
use tailcut_transport::models::Listed;

use super::embedding::{self, Embedding};
use super::labels::{self, Labels};
use super::models::{self, to_line};
use super::{LIGHT_BODY_BYTES, Response, form};
use crate::edge::options::Options;
use crate::edge::reply::Reply;
use crate::edge::request::{Images, Request, Target};
use crate::edge::several::Outcomes;
use crate::edge::workers::Work;
use crate::edge::{Caller, Edge, several};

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

/// One photo's reply as JSON, with so many labels unless it holds an embedding.
struct Answer<'a>(&'a Reply, usize);

/// `model` and `version` are those in the path.
pub async fn answer(
    edge: &Edge,
    gives: Gives,
    (model, version): (Option<&str>, Option<&str>),
    head: &Parts,
    file: Bytes,
    caller: &mut Caller,
) -> Result<Response, Error> {
    let (mut options, mut id, mut top, mut output) = (Options::default(), None, DEFAULT_TOP, None);
    let (query, mut list) = (head.uri.query().unwrap_or_default(), None);
    let may_embed = gives == Gives::Embedding || listed_models(head).is_some();
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        match &*name {
            "id" => id = Some(value),
            "models" if model.is_none() && list.is_none() => list = Some(value),
            "models" => {
                return Err(Error::bad_input(
                    "name the models once: in the path, or as in `/classify?models=a,b`",
                ));
            }
            "output" if may_embed => output = Some(value),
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
                    "there is no parameter `{name:.64}`; use id, {own}, models, timeout, priority, \
                     exact_only or min_confidence"
                )));
            }
        }
    }
    let listed = list.as_deref().map(several::listed).transpose()?;
    let most = (edge.settings.max_batch as usize / listed.as_ref().map_or(1, Vec::len)).max(1);
    let files = match form::boundary(&head.headers) {
        Some(boundary) => {
            let work = (file.len() > LIGHT_BODY_BYTES).then_some(Work::Tensor);
            let timeout = || options.timeout().unwrap_or(edge.usual_timeout_at(head, model));
            edge.parse(work, caller, timeout, move || form::photos(&file, &boundary, most)).await?
        }
        None => vec![file],
    };
    let count = files.len();
    let prepare = move |listed: &str, target: Target, photo: usize| {
        let manifest = target.bundle.manifest();
        // Among several, a model that has no labels gives its embedding.
        let embeds = gives == Gives::Embedding || !listed.is_empty() && manifest.output.is_absent();
        let selection = if embeds {
            // At /classify the name is for those of the models that need one.
            let is_meant = gives == Gives::Embedding || embedding::names(manifest).len() > 1;
            embedding::select(manifest, output.as_deref().filter(|_| is_meant))
        } else {
            labels::select(manifest, top)
        }?;
        let images = Images::Photos(vec![files[photo].clone()]);
        Request::new(target, id.as_deref(), options, selection, images)
    };
    let model = match (model, &listed) {
        (None, None) => edge.catalog.oldest()?,
        _ => model.unwrap_or_default().into(),
    };
    if listed.is_some() || count > 1 {
        let models = listed.unwrap_or_else(|| vec![Listed { name: "", model: &model, version }]);
        let names = Vec::from_iter(models.iter().map(|it| it.name.to_owned()));
        let write = move |outcomes: Outcomes, lease: Lease| {
            let answers = outcomes.iter().map(|it| it.as_ref().map(|reply| Answer(reply, top)));
            models::response(&names, &Vec::from_iter(answers), lease)
        };
        return Box::pin(edge.answer_several(&models, count, caller, prepare, write)).await;
    }
    let request = prepare("", edge.target(&model, version, caller.earlier_bundle(0))?, 0)?;
    // It holds the photo, which is freed once it has been decoded.
    drop(prepare);
    let file = request.rows[0].clone();
    let write = move |reply: Reply| {
        let line = to_line(&Answer(&reply, top));
        Response::json(StatusCode::OK, reply.lease.end_with(line))
    };
    edge.answer(request, file, caller, write).await
}

impl Serialize for Answer<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let &Self(reply, top) = self;
        match reply.tensors.is_empty() {
            true => Marked::new(reply, Labels::new(reply, top)).serialize(to),
            false => Marked::new(reply, Embedding::new(reply)).serialize(to),
        }
    }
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
