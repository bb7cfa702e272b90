//! The gRPC methods.

mod census;
mod health;
mod infer;
mod reflection;
mod several;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::HeaderMap;
use hyper::body::Frame;
use hyper::header::HeaderValue;
use prost::Message;
use tailcut_core::frontend::Tenant;
use tailcut_transport::digest::ContentDigest;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::grpc::stream::{self, Reader, Received};
use tailcut_transport::grpc::{
    Peeked, RequestBody, Response, call_timeout, describe, framed, peek, proto, succeed, unframe,
};
use tailcut_transport::models::longest_timeout;
use tailcut_transport::{Origin, Service};

use self::health::Probe;
use super::body::Allowed;
use super::options::check_headers;
use super::receipt::ProxyCall;
use super::unsupported;
use super::{Caller, Edge};
use crate::dispatch::Entry;

const SERVICE: &str = "inference.GRPCInferenceService";
/// Up to this size, parsing takes tens of microseconds and stays on the runtime's thread.
const LIGHT_BYTES: usize = 16 << 10;

pub async fn handle(
    edge: &Arc<Edge>,
    request: hyper::Request<impl RequestBody>,
    origin: Origin,
    proxy_call: Option<Arc<ProxyCall>>,
) -> Response {
    let tenant = edge.access.tenant(request.headers());
    let infers = tenant.is_ok() && request.uri().path().ends_with("/ModelInfer");
    let (entry, due) = (edge.entry(&origin, infers), origin.due.clone());
    let outcome = respond(edge, request, origin, tenant, &entry, proxy_call).await;
    outcome.unwrap_or_else(|error| describe(&entry.failed(due.explain(error))))
}

async fn respond(
    edge: &Arc<Edge>,
    request: hyper::Request<impl RequestBody>,
    mut origin: Origin,
    tenant: Result<Tenant, Error>,
    entry: &Arc<Entry>,
    proxy_call: Option<Arc<ProxyCall>>,
) -> Result<Response, Error> {
    let uri = request.uri().clone();
    let (service, method) = uri.path().trim_start_matches('/').split_once('/').unwrap_or_default();
    if let Some(probe) = Probe::at(service, method) {
        if let (Probe::Watch, Some(_)) = (probe, &proxy_call) {
            // A relay carries whole responses, and this one never ends.
            let advice = "health cannot be watched through a proxy; call Check";
            return Err(Error::new(Reason::UnknownPath, advice));
        }
        return Box::pin(probe.answer(edge, request.into_body())).await;
    }
    let tenant = tenant?;
    check_headers(request.headers())?;
    let digest = ContentDigest::from_headers(request.headers())?;
    match (service, method) {
        (SERVICE, stream::METHOD) if digest.is_some() => Err(Error::bad_input(
            "a stream is answered before its end, so its `Content-Digest` cannot be checked; call \
             ModelInfer, or leave the header out",
        )),
        (SERVICE, stream::METHOD) => {
            let ((head, body), memory) = (request.into_parts(), edge.memory_of(tenant));
            let reader =
                Reader::new(&head.headers, body, origin, edge.settings.limits, move || {
                    memory.clone()
                });
            let (edge, entry, headers) = (edge.clone(), entry.clone(), Arc::new(head.headers));
            let revoked = {
                let (edge, headers) = (edge.clone(), headers.clone());
                async move { edge.access.revoked(&headers).await }
            };
            let answer =
                move |it| answer_message(edge.clone(), headers.clone(), it, proxy_call.clone());
            Ok(stream::serve(reader, answer, revoked, move |error| entry.fail(error)))
        }
        (SERVICE, _) => {
            let (head, body) = request.into_parts();
            let body = edge.read_body(body, tenant, &mut origin).await?;
            // Its token may have been withdrawn while its body came.
            edge.access.tenant(&head.headers)?;
            origin.take_turn_for(&head.headers, &body).await;
            let mut caller = Caller::new(tenant, &head.headers, &origin, entry, proxy_call);
            caller.timeout = call_timeout(&head.headers)?;
            let message = unpack(edge, &head.headers, body, digest, &caller).await?;
            match method {
                "ModelInfer" => {
                    Box::pin(infer::answer(edge, message, &mut caller, |it| framed(&it)))
                        .await
                        .map(succeed)
                }
                _ => Box::pin(inform(edge, method, message)).await,
            }
        }
        (reflection::SERVICE | reflection::OLD_SERVICE, _) => {
            Ok(Box::pin(reflection::answer(request)).await)
        }
        // It may be a stream, so its end is not waited for.
        _ => Err(no_method(uri.path())),
    }
}

/// One message of a `ModelStreamInfer`.
async fn answer_message(
    edge: Arc<Edge>,
    headers: Arc<HeaderMap>,
    Received { framed, mut id, origin }: Received,
    proxy_call: Option<Arc<ProxyCall>>,
) -> Frame<Bytes> {
    let entry = edge.entry(&origin, true);
    let outcome = async {
        // The token may have been withdrawn since the stream began.
        let tenant = edge.access.tenant(&headers)?;
        // The call's own deadline is for the whole stream, so it is no request's `timeout`.
        let mut caller = Caller::new(tenant, &headers, &origin, &entry, proxy_call);
        let message = unpack(&edge, &headers, framed?, None, &caller).await?;
        let peeked = peek(&message);
        id = peeked.id;
        // In overload most messages end here, and what is left of the CPU goes to answers.
        let timeout = peeked.timeout.unwrap_or_else(|| usual_timeout(&edge, &peeked.model));
        caller.shed(caller.arrived + timeout)?;
        let encode = |it| stream::response(String::new(), Ok::<_, Error>(it));
        Box::pin(infer::answer(&edge, message, &mut caller, encode)).await
    };
    let outcome = outcome.await.map_err(|error| entry.failed(origin.due.explain(error)));
    Frame::data(outcome.unwrap_or_else(|error| stream::response(id, Err(error))))
}

/// The methods that run no model.
async fn inform(edge: &Edge, method: &str, message: Bytes) -> Result<Response, Error> {
    if message.len() > LIGHT_BYTES {
        return Err(Error::bad_input("the message is too long; send only a name and a version"));
    }
    // Each method about a model has a message of its own, and all have the same two fields.
    let asked = || decode::<proto::ModelMetadataRequest>(message.clone());
    let bundle = || asked().map(|it| edge.catalog.resolve(&it.name, given(&it.version)));
    match method {
        "ServerMetadata" => Ok(ok(edge.server_metadata())),
        "ModelReady" => Ok(match bundle()? {
            Ok(bundle) => ok(proto::ModelReadyResponse { ready: edge.can_serve(&bundle).await }),
            Err(error) => {
                // The protocol makes this no error, but a proxy must know to ask its other frontends.
                let mut response = ok(proto::ModelReadyResponse { ready: false });
                let reason = HeaderValue::from_static(Error::from(error).reason.word());
                response.headers_mut().insert("reason", reason);
                response
            }
        }),
        "ModelMetadata" => Ok(ok(edge.model_metadata(&*bundle()??))),
        "ModelConfig" => {
            Ok(ok(proto::ModelConfigResponse { config: Some(edge.model_config(&*bundle()??)) }))
        }
        "ModelStatistics" => {
            let asked = asked()?;
            Ok(ok(edge.statistics(given(&asked.name), given(&asked.version))?))
        }
        "RepositoryIndex" => {
            let asked: proto::RepositoryIndexRequest = decode(message)?;
            Ok(ok(proto::RepositoryIndexResponse { models: edge.index(asked.ready).await }))
        }
        _ => Err(unsupported::method(method).unwrap_or_else(|| no_method(method))),
    }
}

fn no_method(name: &str) -> Error {
    let advice =
        format!("there is no method {name:.128}; call ModelInfer, or list them all by reflection");
    Error::new(Reason::UnknownPath, advice)
}

async fn unpack(
    edge: &Edge,
    headers: &HeaderMap,
    framed: Bytes,
    digest: Option<ContentDigest>,
    caller: &Caller,
) -> Result<Bytes, Error> {
    let to_check = digest.map(|digest| (digest, framed.clone()));
    let (message, encoding) = unframe(headers, framed)?;
    let peek = |start: &Bytes| {
        let Peeked { model, timeout, .. } = peek(start);
        let usual = usual_timeout(edge, &model);
        timeout
            .into_iter()
            .chain(caller.timeout)
            .min()
            .map_or(Allowed::Usually(usual), Allowed::Known)
    };
    edge.unpack(to_check, (message, encoding), caller, peek).await
}

fn usual_timeout(edge: &Edge, models: &str) -> Duration {
    longest_timeout(models, |model| edge.usual_timeout(model)).unwrap_or(edge.settings.deadline())
}

fn decode<M: Message + Default>(message: Bytes) -> Result<M, Error> {
    M::decode(message).map_err(|error| {
        Error::bad_input(format!("{error}; send this method's Open Inference Protocol message"))
    })
}

fn ok(message: impl Message) -> Response {
    succeed(framed(&message))
}

/// Protobuf has no way to tell a string that was left out from an empty one.
fn given(field: &str) -> Option<&str> {
    (!field.is_empty()).then_some(field)
}
