//! The HTTP routes. `openapi.yaml` describes them.

mod decode;
mod embedding;
mod encode;
mod form;
mod labels;
mod models;
mod parameters;
mod photo;
mod values;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use hyper::body::Body;
use hyper::header::CONTENT_ENCODING;
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use serde_json::json;
use tailcut_core::frontend::{Cause, Refusal, Tenant};
use tailcut_observe::metrics::{self, Snapshot};
use tailcut_observe::web;
use tailcut_transport::body::Encoding;
use tailcut_transport::digest::ContentDigest;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::http::{
    JSON_LENGTH, Response, describe, has_all_json, listed_models, longest_timeout, peek_timeout,
    to_json,
};
use tailcut_transport::{Origin, Service};

use self::photo::Gives;
use super::body::Allowed;
use super::options::{check_headers, check_misplaced};
use super::receipt::ProxyCall;
use super::workers::Work;
use super::{Caller, Edge};
use super::{relay, unsupported};

/// Up to these sizes, parsing takes tens of microseconds and stays on the runtime's thread.
const LIGHT_JSON_BYTES: usize = 8 << 10;
pub(super) const LIGHT_BODY_BYTES: usize = 256 << 10;
/// Up to these, it takes a few milliseconds.
const SMALL_JSON_BYTES: usize = 256 << 10;
const SMALL_BODY_BYTES: usize = 4 << 20;

const OPENAPI: &str = include_str!(concat!(env!("OUT_DIR"), "/openapi.json"));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Route<'a> {
    action: Action,
    model: Option<&'a str>,
    version: Option<&'a str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Live,
    Ready,
    Metadata,
    Config,
    Statistics,
    Metrics,
    OpenApi,
    Index,
    Infer,
    Photo(Gives),
}

impl<'a> Route<'a> {
    fn parse(path: &'a str) -> Option<Self> {
        let path = path.strip_suffix('/').unwrap_or(path);
        let split =
            |path: &'a str| path.split_once('/').map_or((Some(path), ""), |it| (Some(it.0), it.1));
        let of_model = path.strip_prefix("/v2/models/").filter(|&rest| rest != "stats");
        let (model, rest) = of_model.map_or((None, path), split);
        let (version, rest) = rest.strip_prefix("versions/").map_or((None, rest), split);
        let action = match (model, rest) {
            (None, "/v2/health/live") => Action::Live,
            (None, "/v2/health/ready") | (Some(_), "ready") => Action::Ready,
            (None, "/v2") | (Some(_), "") => Action::Metadata,
            (Some(_), "config") => Action::Config,
            (None, "/v2/models/stats") | (Some(_), "stats") => Action::Statistics,
            (None, "/metrics") => Action::Metrics,
            (None, "/openapi.json") => Action::OpenApi,
            (None, "/v2/repository/index") => Action::Index,
            (Some(_), "infer") => Action::Infer,
            (None, "/classify") | (Some(_), "classify") => Action::Photo(Gives::Labels),
            (None, "/embed") | (Some(_), "embed") => Action::Photo(Gives::Embedding),
            _ => return None,
        };
        Some(Self { action, model, version })
    }

    fn infers(&self) -> bool {
        matches!(self.action, Action::Infer | Action::Photo(_))
    }

    fn method(&self) -> Method {
        if self.infers() || self.action == Action::Index { Method::POST } else { Method::GET }
    }

    /// Load balancers and kubelets send these without a token.
    fn is_probe(&self) -> bool {
        matches!(self.action, Action::Live | Action::Ready) && self.model.is_none()
    }
}

/// `gone` ends if the client goes. It is polled only once the body has been read.
pub async fn handle(
    edge: &Edge,
    head: &mut Parts,
    body: impl Body<Data = Bytes>,
    origin: &mut Origin,
    proxy_call: Option<Arc<ProxyCall>>,
    gone: impl Future<Output = ()>,
) -> Response {
    // A body would be taken for frames.
    if body.is_end_stream()
        && proxy_call.is_none()
        && let Some(response) = relay::upgrade(edge, &head.headers)
    {
        return response;
    }
    // A request with no token is no query, or anyone could fill the operator's view with misses.
    let (route, tenant) = (route(&head.method, head.uri.path()), edge.access.tenant(&head.headers));
    let entry = edge.entry(origin, tenant.is_ok() && route.as_ref().is_ok_and(Route::infers));
    entry.set_background(tailcut_transport::http::is_background(head));
    let outcome = 'outcome: {
        let tenant = match tenant {
            Err(_) if route.as_ref().is_ok_and(Route::is_probe) && body.is_end_stream() => {
                Tenant::default()
            }
            Err(error) => break 'outcome Err(error),
            Ok(tenant) => tenant,
        };
        // The body is read even if the path is wrong, so that the connection stays fit for reuse.
        let (body, route) = match (edge.read_body(body, tenant, origin).await, route) {
            (Ok(body), Ok(route)) => (body, route),
            (Err(error), _) | (_, Err(error)) => break 'outcome Err(error),
        };
        // Its token may have been withdrawn while its body came.
        if !route.is_probe()
            && let Err(error) = edge.access.tenant(&head.headers)
        {
            break 'outcome Err(error);
        }
        origin.add_trailers_to(&mut head.headers);
        let mut caller = Caller::new(tenant, &head.headers, origin, &entry, proxy_call);
        match select(pin!(answer(edge, route, head, body, &mut caller)), pin!(gone)).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right(_) => Err(Error::gone()),
        }
    };
    outcome.unwrap_or_else(|error| {
        let meant = (error.reason == Reason::WrongMethod).then(|| Route::parse(head.uri.path()));
        let response = describe(&entry.failed(origin.due.explain(error)));
        match meant.flatten() {
            Some(route) => response.header("allow", route.method().as_str()),
            None => response,
        }
    })
}

async fn answer(
    edge: &Edge,
    route: Route<'_>,
    head: &Parts,
    body: Bytes,
    caller: &mut Caller,
) -> Result<Response, Error> {
    let digest = ContentDigest::from_headers(&head.headers)?.map(|it| (it, body.clone()));
    let mut encoding = Encoding::Identity;
    if route.infers() {
        check_headers(&head.headers)?;
        encoding = Encoding::from_header(head.headers.get(CONTENT_ENCODING))?;
    }
    let peek =
        |start: &Bytes| match (peek_timeout(head, start), edge.usual_timeout_at(head, route.model))
        {
            (None, usual) if route.action == Action::Infer && !has_all_json(head, start) => {
                Allowed::Usually(usual)
            }
            (timeout, usual) => Allowed::Known(timeout.unwrap_or(usual)),
        };
    let body = edge.unpack(digest, (body, encoding), caller, peek).await?;
    if route.infers() {
        let model = || route.model.map(Into::into).or(listed_models(head)).unwrap_or_default();
        edge.wait_for_reload(caller, || (model().into(), peek_timeout(head, &body))).await;
    }
    let target = match (route.action, route.model) {
        (Action::Infer, Some(model)) => {
            head.uri.query().map_or(Ok(()), check_query)?;
            edge.target(model, route.version, caller.earlier_bundle(0)).inspect_err(|_| {
                caller.entry.has_rows(decode::declared_rows(&body), edge.settings.max_batch);
            })?
        }
        (Action::Photo(gives), _) => {
            let named = (route.model, route.version);
            return Box::pin(photo::answer(edge, gives, named, head, body, caller)).await;
        }
        _ => return Box::pin(inform(edge, route, &body)).await,
    };

    let json_length = head.headers.get(&JSON_LENGTH).map(decode::json_length).transpose()?;
    let work = match (json_length.unwrap_or(usize::MAX).min(body.len()), body.len()) {
        (..=LIGHT_JSON_BYTES, ..=LIGHT_BODY_BYTES) => None,
        (..=SMALL_JSON_BYTES, ..=SMALL_BODY_BYTES) => Some(Work::Tensor),
        _ => Some(Work::LargeTensor),
    };
    let (whole, max_batch, usual) =
        (body.clone(), edge.settings.max_batch, edge.timeout_of(&target));
    let parse = move || decode::request(target, &whole, json_length, max_batch);
    let peek = || peek_timeout(head, &body).unwrap_or(usual);
    let request = edge.parse(work, caller, peek, parse).await?;
    edge.answer(request, body, caller, encode::response).await
}

fn check_query(query: &str) -> Result<(), Error> {
    form_urlencoded::parse(query.as_bytes()).try_for_each(|(name, _)| match &*name {
        "priority" => Err(Error::bad_input(
            "`priority` is not read in the URL of /infer; put it in the request's `parameters`",
        )),
        "models" => Err(Error::bad_input(
            "`models` is not read in the URL of /infer; send the photo to /classify",
        )),
        name => check_misplaced(name, "in the URL of /infer"),
    })
}

/// The routes that run no model.
async fn inform(edge: &Edge, route: Route<'_>, body: &[u8]) -> Result<Response, Error> {
    let resolve = |model| edge.catalog.resolve(model, route.version);
    Ok(match (route.action, route.model) {
        (Action::Ready, None) => readiness(edge.is_ready().await),
        (Action::Ready, Some(model)) => readiness(edge.can_serve(&*resolve(model)?).await),
        (Action::Metadata, None) => ok(&edge.server_metadata()),
        (Action::Metadata, Some(model)) => ok(&edge.model_metadata_for_http(&*resolve(model)?)),
        (Action::Config, Some(model)) => ok(&edge.model_config(&*resolve(model)?)),
        (Action::Statistics, model) => ok(&edge.statistics(model, route.version)?),
        (Action::Metrics, _) => metrics(edge).await?,
        (Action::OpenApi, _) => Response::json(StatusCode::OK, OPENAPI),
        (Action::Index, _) => ok(&edge.index(asks_for_ready(body)).await),
        _ => ok(&json!({ "live": true })),
    })
}

impl Edge {
    /// For a request that names none, with this `model` in its path.
    fn usual_timeout_at(&self, head: &Parts, model: Option<&str>) -> Duration {
        longest_timeout(head, model.unwrap_or_default(), |it| self.usual_timeout(it))
            .unwrap_or(self.settings.deadline())
    }
}

fn route<'a>(used: &Method, path: &'a str) -> Result<Route<'a>, Error> {
    let Some(route) = Route::parse(path) else {
        let advice = format!(
            "nothing is at {path:.128}; POST a photo to /classify, or tensors to \
             /v2/models/MODEL/infer, or see /openapi.json"
        );
        return Err(unsupported::path(path).unwrap_or(Error::new(Reason::UnknownPath, advice)));
    };
    let method = route.method();
    if used != method {
        return Err(Error::new(Reason::WrongMethod, format!("use {method} for {path:.128}")));
    }
    Ok(route)
}

/// The index's body is empty, or `{"ready": true}`.
fn asks_for_ready(body: &[u8]) -> bool {
    body.len() <= LIGHT_JSON_BYTES
        && serde_json::from_slice::<serde_json::Value>(body).is_ok_and(|it| it["ready"] == true)
}

/// The same as on the metrics port, for scrapers that should come in as clients do.
async fn metrics(edge: &Edge) -> Result<Response, Error> {
    if edge.access.has_tenants() {
        let advice = "metrics would show you other tenants' traffic; scrape the `--metrics` port";
        return Err(Error::new(Reason::UnknownPath, advice));
    }
    let snapshot =
        edge.dispatcher.snapshot().await.ok_or(Refusal::Unavailable.because(Cause::OwnPause))?;
    Ok(web::ok(metrics::CONTENT_TYPE, snapshot.into_text()).into())
}

fn readiness(ready: bool) -> Response {
    let status = if ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    Response::json(status, json!({ "ready": ready }).to_string())
}

fn ok(value: &impl serde::Serialize) -> Response {
    Response::json(StatusCode::OK, to_json(value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_name_a_model_a_version_and_an_action() {
        let model = |version, action| Some(Route { action, model: Some("m"), version });
        assert_eq!(Route::parse("/v2/models/m/infer"), model(None, Action::Infer));
        assert_eq!(Route::parse("/v2/models/m/"), model(None, Action::Metadata));
        assert_eq!(Route::parse("/v2/models/m/versions/2"), model(Some("2"), Action::Metadata));
        assert_eq!(Route::parse("/v2/models/m/versions/2/ready"), model(Some("2"), Action::Ready));
        assert_eq!(Route::parse("/v2/models/m/infer/more"), None);
    }
}
