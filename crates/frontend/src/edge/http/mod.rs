//! The HTTP routes.

mod decode;
mod embedding;
mod encode;
mod form;
mod labels;
mod models;
mod parameters;
mod photo;
mod values;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::body::Body;
use hyper::header::CONTENT_ENCODING;
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use serde_json::json;
use tailcut_bundle::Bundle;
use tailcut_core::frontend::{Cause, Refusal, Tenant};
use tailcut_observe::metrics::{self, Snapshot};
use tailcut_observe::web;
use tailcut_transport::body::Encoding;
use tailcut_transport::digest::ContentDigest;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::http::{
    JSON_LENGTH, Response, describe, json_response, longest_timeout, peek_timeout,
};
use tailcut_transport::{Origin, Service};

use self::photo::Gives;
use super::body::Allowed;
use super::options::{check_headers, check_misplaced};
use super::receipt::ProxyCall;
use super::trial::Ballot;
use super::unsupported;
use super::workers::Work;
use super::{Caller, Edge};

/// Up to these sizes, parsing takes tens of microseconds and stays on the runtime's thread.
const LIGHT_JSON_BYTES: usize = 8 << 10;
const LIGHT_BODY_BYTES: usize = 256 << 10;
/// Up to these, it takes a few milliseconds.
const SMALL_JSON_BYTES: usize = 256 << 10;
const SMALL_BODY_BYTES: usize = 4 << 20;

#[derive(Debug, PartialEq, Eq)]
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

    /// Load balancers and kubelets send these without a token.
    fn is_probe(&self) -> bool {
        matches!(self.action, Action::Live | Action::Ready) && self.model.is_none()
    }
}

/// `gone` ends if the client goes. It is polled only once the body has been read.
pub async fn handle(
    edge: &Edge,
    request: hyper::Request<impl Body<Data = Bytes>>,
    mut origin: Origin,
    proxy_call: Option<Arc<ProxyCall>>,
    gone: impl Future<Output = ()>,
) -> Response {
    let (mut head, body) = request.into_parts();
    // A stranger's request is no query, or anyone could fill the operator's view with misses.
    let tenant = edge.access.tenant(&head.headers);
    let entry = edge.entry(&origin, tenant.is_ok() && route(&head).is_ok_and(|it| it.infers()));
    let due = origin.due.clone();
    let fail = |error: Error| {
        let error = due.explain(error);
        entry.fail(&error);
        describe(&error)
    };
    let tenant = match tenant {
        Ok(tenant) => tenant,
        Err(_) if route(&head).is_ok_and(|it| it.is_probe()) && body.is_end_stream() => {
            Tenant::default()
        }
        Err(stranger) => return fail(stranger),
    };
    // The body is read even if the path is wrong, so that the connection stays fit for reuse.
    let body = match edge.read_body(body, tenant, &mut origin).await {
        Ok(body) => body,
        Err(error) => return fail(error),
    };
    origin.add_trailers_to(&mut head.headers);
    let caller = Caller::new(tenant, &head.headers, &origin, &entry, proxy_call);
    tokio::select! {
        biased;
        response = answer(edge, &head, body, caller) => response.unwrap_or_else(fail),
        () = gone => fail(Error::gone()),
    }
}

async fn answer(edge: &Edge, head: &Parts, body: Bytes, caller: Caller) -> Result<Response, Error> {
    let (Route { action, model, version }, catalog) = (route(head)?, edge.catalog_for(&caller));
    let resolve = || match model {
        Some(model) => catalog.resolve(model, version),
        None => catalog.resolve(&catalog.oldest()?, None),
    };
    if matches!(action, Action::Infer | Action::Photo(_)) {
        check_headers(&head.headers)?;
    }
    let encoding = || Encoding::from_header(head.headers.get(CONTENT_ENCODING));
    if let Some(digest) = ContentDigest::from_headers(&head.headers)? {
        let peek = || allowed(edge, head, &body, action, model);
        Box::pin(edge.check_digest(digest, body.clone(), &caller, peek)).await?;
    }
    match action {
        Action::Live => Ok(ok(&json!({ "live": true }))),
        Action::Ready if model.is_none() => Ok(readiness(edge.is_ready().await)),
        Action::Ready => Ok(readiness(edge.can_serve(&*resolve()?).await)),
        Action::Metadata if model.is_none() => Ok(ok(&edge.server_metadata())),
        Action::Metadata => Ok(ok(&edge.model_metadata(&*resolve()?))),
        Action::Config => Ok(ok(&edge.model_config(&*resolve()?))),
        Action::Statistics => Ok(ok(&edge.statistics(model, version)?)),
        Action::Metrics => Box::pin(metrics(edge)).await,
        Action::Index => Ok(ok(&Box::pin(edge.index(asks_for_ready(&body))).await)),
        Action::Infer => {
            let query = form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes());
            for (name, _) in query {
                if name == "priority" {
                    return Err(Error::bad_input(
                        "`priority` is not read in the URL of /infer; put it in the request's `parameters`",
                    ));
                }
                check_misplaced(&name, "in the URL of /infer")?;
            }
            let (_intake, bundle) = (model.and_then(|it| catalog.intake_of(it)), resolve()?);
            let ballot = Ballot::for_request(&catalog, &bundle, version);
            let peek = |start: &Bytes| {
                let usually = || Allowed::Usually(edge.timeout_of(&bundle));
                peek_timeout(head, start).map_or_else(usually, Allowed::Known)
            };
            let body = edge.decompress(body, encoding()?, &caller, peek).await?;
            infer(edge, bundle, ballot, head, body, caller).await
        }
        Action::Photo(gives) => {
            let peek = |_: &Bytes| allowed(edge, head, &body, action, model);
            let file = edge.decompress(body.clone(), encoding()?, &caller, peek).await?;
            drop(body);
            Box::pin(photo::answer(edge, gives, (model, version), head, file, caller)).await
        }
    }
}

/// What a quick look at a body, as it was sent, shows of its time.
fn allowed(
    edge: &Edge,
    head: &Parts,
    body: &Bytes,
    action: Action,
    model: Option<&str>,
) -> Allowed {
    let encoding = Encoding::from_header(head.headers.get(CONTENT_ENCODING));
    let encoding = encoding.unwrap_or(Encoding::Identity);
    let usual = edge.usual_timeout_at(head, model);
    match peek_timeout(head, &encoding.start_of(body)) {
        None if action == Action::Infer && encoding != Encoding::Identity => {
            Allowed::Usually(usual)
        }
        timeout => Allowed::Known(timeout.unwrap_or(usual)),
    }
}

impl Edge {
    /// For a request that names none, with this `model` in its path.
    fn usual_timeout_at(&self, head: &Parts, model: Option<&str>) -> Duration {
        longest_timeout(head, model.unwrap_or_default(), |it| self.usual_timeout(it))
            .unwrap_or(self.settings.deadline())
    }
}

fn route(head: &Parts) -> Result<Route<'_>, Error> {
    let path = head.uri.path();
    let Some(route) = Route::parse(path) else {
        let advice = format!(
            "nothing is at {path:.128}; POST a photo to /classify, or tensors to \
             /v2/models/MODEL/infer"
        );
        return Err(unsupported::path(path).unwrap_or(Error::new(Reason::UnknownPath, advice)));
    };
    let method =
        if route.infers() || route.action == Action::Index { Method::POST } else { Method::GET };
    if head.method != method {
        return Err(Error::new(Reason::WrongMethod, format!("use {method} for {path:.128}")));
    }
    Ok(route)
}

async fn infer(
    edge: &Edge,
    bundle: Arc<Bundle>,
    ballot: Option<Ballot>,
    head: &Parts,
    body: Bytes,
    caller: Caller,
) -> Result<Response, Error> {
    let json_length = head.headers.get(&JSON_LENGTH).map(decode::json_length).transpose()?;
    let json = json_length.and_then(|length| body.get(..length)).unwrap_or(&body);
    let work = match (json.len(), body.len()) {
        (..=LIGHT_JSON_BYTES, ..=LIGHT_BODY_BYTES) => None,
        (..=SMALL_JSON_BYTES, ..=SMALL_BODY_BYTES) => Some(Work::Tensor),
        _ => Some(Work::LargeTensor),
    };
    let (whole, max_batch) = (body.clone(), edge.settings.max_batch);
    let model = bundle.clone();
    let parse = move || decode::request(model, &whole, json_length, max_batch);
    let peek = || peek_timeout(head, &body).or(Some(edge.timeout_of(&bundle)));
    let mut request = edge.parse(work, &caller, peek, parse).await?;
    request.ballot = ballot;
    edge.answer(request, body, caller, encode::response).await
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
    Ok(web::ok(metrics::CONTENT_TYPE, snapshot.into_text()))
}

fn readiness(ready: bool) -> Response {
    let status = if ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    json_response(status, json!({ "ready": ready }).to_string().into())
}

fn ok(value: &impl serde::Serialize) -> Response {
    json_response(StatusCode::OK, to_json(value))
}

fn to_json(value: &impl serde::Serialize) -> Vec<u8> {
    let mut json = Vec::with_capacity(512);
    serde_json::to_writer(&mut json, value).expect("our responses have only strings as keys");
    json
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
