//! The simple endpoints: a photo in, and labels or an embedding out.

use bytes::Bytes;
use hyper::StatusCode;
use hyper::http::request::Parts;
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use tailcut_transport::error::Error;
use tailcut_transport::models::Listed;

use super::embedding::{self, Embedding};
use super::labels::{self, Labels};
use super::{LIGHT_BODY_BYTES, Response, form, json_response, models};
use crate::catalog::Catalog;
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

/// What a photo's URL asks for.
struct Upload {
    gives: Gives,
    options: Options,
    id: Option<String>,
    top: usize,
    output: Option<String>,
}

/// `model` and `version` are those in the path.
pub async fn answer(
    edge: &Edge,
    gives: Gives,
    (model, version): (Option<&str>, Option<&str>),
    head: &Parts,
    file: Bytes,
    caller: Caller,
) -> Result<Response, Error> {
    let (mut options, mut id, mut top, mut output) = (Options::default(), None, DEFAULT_TOP, None);
    let (query, mut list) = (head.uri.query().unwrap_or_default(), None::<String>);
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        match &*name {
            "id" => id = Some(value.into()),
            "models" if model.is_none() && list.is_none() => list = Some(value.into()),
            "models" => {
                return Err(Error::bad_input(
                    "name the models once: in the path, or as in `/classify?models=a,b`",
                ));
            }
            "output" if gives == Gives::Embedding => output = Some(value.into()),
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
    let file = match form::boundary(&head.headers) {
        Some(boundary) => {
            let work = (file.len() > LIGHT_BODY_BYTES).then_some(Work::Tensor);
            let timeout = || options.timeout().or(Some(edge.usual_timeout_at(head, model)));
            edge.parse(work, &caller, timeout, move || form::photo(&file, &boundary)).await?
        }
        None => file,
    };
    let upload = Upload { gives, options, id, top, output };
    if let Some(list) = list {
        let prepare = move |catalog: &Catalog, Listed { model, version, .. }| {
            upload.request(catalog, model, version, file.clone(), true)
        };
        return Ok(models::response(&Box::pin(edge.answer_several(&list, caller, prepare)).await?));
    }
    let catalog = edge.catalog_for(&caller);
    let model = model.map_or_else(|| catalog.oldest(), |it| Ok(it.into()))?;
    let (request, write) = upload.request(&catalog, &model, version, file.clone(), false)?;
    let mut body = String::from(Box::<str>::from(edge.answer(request, file, caller, write).await?));
    body.push('\n');
    Ok(json_response(StatusCode::OK, body.into()))
}

impl Upload {
    /// Among several, a model that has no labels gives its embedding.
    fn request(
        &self,
        catalog: &Catalog,
        model: &str,
        version: Option<&str>,
        file: Bytes,
        is_among_several: bool,
    ) -> Result<(Request, impl FnOnce(Reply) -> Box<RawValue> + use<>), Error> {
        let (intake, bundle) = (catalog.intake_of(model), catalog.resolve(model, version)?);
        let (ballot, manifest) =
            (Ballot::for_request(catalog, &bundle, version), bundle.manifest());
        let gives = if is_among_several && manifest.output.is_absent() {
            Gives::Embedding
        } else {
            self.gives
        };
        let selection = match gives {
            Gives::Labels => labels::select(manifest)?,
            Gives::Embedding => embedding::select(manifest, self.output.as_deref())?,
        };
        let images = Images::Photos(vec![file]);
        let request = Request::new(bundle, self.id.as_deref(), self.options, selection, images)?;
        let top = self.top;
        let write = move |reply: Reply| {
            let json = match gives {
                Gives::Labels => to_raw_value(&Marked::new(&reply, Labels::new(&reply, top))),
                Gives::Embedding => to_raw_value(&Marked::new(&reply, Embedding::new(&reply))),
            };
            json.expect("its keys are strings")
        };
        Ok((Request { ballot, intake, ..request }, write))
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
