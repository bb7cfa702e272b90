//! The HTTP routes.

mod decode;
mod encode;
mod parameters;
mod photo;
mod values;

use std::sync::Arc;

use bytes::Bytes;
use hyper::body::Body;
use hyper::header::CONTENT_ENCODING;
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use serde_json::json;
use tailcut_bundle::Bundle;
use tailcut_core::frontend::{Cause, Refusal, Tenant};
use tailcut_observe::metrics::{self, Snapshot};
use tailcut_observe::trace::Parent;
use tailcut_observe::web;
use tailcut_transport::Origin;
use tailcut_transport::http::{
    JSON_LENGTH, Response, closing, describe, json_response, peek_timeout,
};

use super::receipt::ProxyCall;
use super::request::Envelope;
use super::unsupported::Extension;
use super::workers::Work;
use super::{Caller, Edge};
use tailcut_transport::body::Encoding;
use tailcut_transport::error::{Error, Reason};

/// Up to these sizes, parsing takes tens of microseconds and stays on the runtime's thread.
const LIGHT_JSON_BYTES: usize = 8 << 10;
const LIGHT_BODY_BYTES: usize = 256 << 10;
/// Up to these, it takes a few milliseconds.
const SMALL_JSON_BYTES: usize = 256 << 10;
const SMALL_BODY_BYTES: usize = 4 << 20;

/// A request whose body has been read.
struct Received {
    head: Parts,
    body: Bytes,
    caller: Caller,
}

#[derive(Debug, PartialEq, Eq)]
enum Route<'a> {
    Live,
    Ready,
    ServerMetadata,
    Metrics,
    Index,
    Statistics {
        name: Option<&'a str>,
        version: Option<&'a str>,
    },
    /// A photo for the only model there is.
    Classify,
    Model {
        name: &'a str,
        version: Option<&'a str>,
        action: Action,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Metadata,
    Config,
    Ready,
    Infer,
    Classify,
}

impl<'a> Route<'a> {
    fn parse(path: &'a str) -> Option<Self> {
        let path = path.strip_suffix('/').unwrap_or(path);
        let Some(rest) = path.strip_prefix("/v2/models/") else {
            return match path {
                "/v2" => Some(Self::ServerMetadata),
                "/v2/health/live" => Some(Self::Live),
                "/v2/health/ready" => Some(Self::Ready),
                "/v2/repository/index" => Some(Self::Index),
                "/metrics" => Some(Self::Metrics),
                "/classify" => Some(Self::Classify),
                _ => None,
            };
        };
        if rest == "stats" {
            return Some(Self::Statistics { name: None, version: None });
        }
        let split = |path: &'a str| path.split_once('/').unwrap_or((path, ""));
        let (name, rest) = split(rest);
        let (version, action) = match rest.strip_prefix("versions/").map(split) {
            Some((version, action)) => (Some(version), action),
            None => (None, rest),
        };
        let action = match action {
            "" => Action::Metadata,
            "config" => Action::Config,
            "stats" => return Some(Self::Statistics { name: Some(name), version }),
            "ready" => Action::Ready,
            "infer" => Action::Infer,
            "classify" => Action::Classify,
            _ => return None,
        };
        Some(Self::Model { name, version, action })
    }

    fn infers(&self) -> bool {
        matches!(
            self,
            Self::Classify | Self::Model { action: Action::Infer | Action::Classify, .. }
        )
    }

    fn method(&self) -> Method {
        if self.infers() || *self == Self::Index { Method::POST } else { Method::GET }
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
    let (head, body) = request.into_parts();
    // A stranger's request is no query, or anyone could fill the operator's view with misses.
    let tenant = edge.access.tenant(&head.headers);
    let entry = edge.entry(&origin, tenant.is_ok() && route(&head).is_ok_and(|it| it.infers()));
    let fail = |error: Error| {
        entry.fail(&error);
        describe(&error)
    };
    let tenant = match tenant {
        Ok(tenant) => tenant,
        // Load balancers and kubelets probe without a token.
        Err(_)
            if matches!(route(&head), Ok(Route::Live | Route::Ready)) && body.is_end_stream() =>
        {
            Tenant::default()
        }
        Err(stranger) => return fail(stranger),
    };
    // The body is read even if the path is wrong, so that the connection stays fit for reuse.
    let body = match edge.read_body(body, tenant, &mut origin).await {
        Ok(body) => body,
        Err(error) => return closing(fail(error)),
    };
    let request = Received { head, body, caller: Caller::new(tenant, &origin, &entry, proxy_call) };
    tokio::select! {
        biased;
        response = answer(edge, request) => response.unwrap_or_else(fail),
        () = gone => fail(Error::gone()),
    }
}

async fn answer(edge: &Edge, request: Received) -> Result<Response, Error> {
    let (route, catalog) = (route(&request.head)?, edge.catalog_for(&request.caller));
    let pinned = matches!(route, Route::Model { version: Some(_), .. });
    let (action, bundle) = match route {
        Route::Live => return Ok(ok(&json!({ "live": true }))),
        Route::Ready => return Ok(readiness(edge.is_ready().await)),
        Route::ServerMetadata => return Ok(ok(&edge.server_metadata())),
        Route::Metrics if edge.access.has_tenants() => {
            let advice =
                "metrics would show you other tenants' traffic; scrape the `--metrics` port";
            return Err(Error::new(Reason::UnknownPath, advice));
        }
        Route::Metrics => return Box::pin(metrics(edge)).await,
        Route::Index => return Ok(ok(&Box::pin(edge.index(asks_for_ready(&request.body))).await)),
        Route::Statistics { name, version } => return Ok(ok(&edge.statistics(name, version)?)),
        Route::Classify => (Action::Classify, catalog.resolve(&catalog.oldest()?, None)?),
        Route::Model { name, version, action } => (action, catalog.resolve(name, version)?),
    };
    match action {
        Action::Infer => infer(edge, bundle, pinned, request).await,
        Action::Classify => Box::pin(photo::classify(edge, bundle, pinned, request)).await,
        Action::Metadata => Ok(ok(&edge.model_metadata(&bundle))),
        Action::Config => Ok(ok(&edge.model_config(&bundle))),
        Action::Ready => Ok(readiness(edge.can_serve(&bundle).await)),
    }
}

fn route(head: &Parts) -> Result<Route<'_>, Error> {
    let path = head.uri.path();
    let Some(route) = Route::parse(path) else {
        if let Some(extension) = Extension::at_path(path) {
            return Err(extension.into());
        }
        let advice = format!(
            "nothing is at {path:.128}; POST a photo to /classify, or tensors to \
             /v2/models/MODEL/infer"
        );
        return Err(Error::new(Reason::UnknownPath, advice));
    };
    if head.method != route.method() {
        let advice = format!("use {} for {path:.128}", route.method());
        return Err(Error::new(Reason::WrongMethod, advice));
    }
    Ok(route)
}

async fn infer(
    edge: &Edge,
    bundle: Arc<Bundle>,
    pinned: bool,
    request: Received,
) -> Result<Response, Error> {
    let Received { head, body, caller } = request;
    let encoding = Encoding::from_header(head.headers.get(CONTENT_ENCODING))?;
    let json_length = head.headers.get(&JSON_LENGTH).map(decode::json_length).transpose()?;
    // Nobody can see the request's `timeout` yet.
    let read_by = caller.arrived + edge.settings.limits.read_timeout();
    let body = edge.decompress(body, encoding, caller.tenant, read_by).await?;

    let json = json_length.and_then(|length| body.get(..length)).unwrap_or(&body);
    let work = match (json.len(), body.len()) {
        (..=LIGHT_JSON_BYTES, ..=LIGHT_BODY_BYTES) => None,
        (..=SMALL_JSON_BYTES, ..=SMALL_BODY_BYTES) => Some(Work::Tensor),
        _ => Some(Work::LargeTensor),
    };
    let (whole, max_batch) = (body.clone(), edge.settings.max_batch);
    let model = bundle.clone();
    let parse = move || decode::request(model, &whole, json_length, max_batch);
    let peek = || peek_timeout(&head, &body).or(edge.defaults(&bundle).deadline());
    let mut request = edge.parse(work, &caller, peek, parse).await?;
    request.options().pinned = pinned;
    let envelope =
        Envelope { body, caller, timeout: None, trace_parent: Parent::of(&head.headers) };
    edge.answer(request, envelope, encode::response).await
}

/// The index's body is empty, or `{"ready": true}`.
fn asks_for_ready(body: &[u8]) -> bool {
    body.len() <= LIGHT_JSON_BYTES
        && serde_json::from_slice::<serde_json::Value>(body).is_ok_and(|it| it["ready"] == true)
}

/// The same as on the metrics port, for scrapers that should come in as clients do.
async fn metrics(edge: &Edge) -> Result<Response, Error> {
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
        let model = |version, action| Some(Route::Model { name: "m", version, action });
        assert_eq!(Route::parse("/v2/models/m/infer"), model(None, Action::Infer));
        assert_eq!(Route::parse("/v2/models/m/"), model(None, Action::Metadata));
        assert_eq!(Route::parse("/v2/models/m/versions/2"), model(Some("2"), Action::Metadata));
        assert_eq!(Route::parse("/v2/models/m/versions/2/ready"), model(Some("2"), Action::Ready));
        assert_eq!(Route::parse("/v2/models/m/infer/more"), None);
    }
}
