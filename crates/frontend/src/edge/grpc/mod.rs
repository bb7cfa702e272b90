//! The gRPC methods.

mod census;
mod health;
mod infer;
mod reflection;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::HeaderMap;
use prost::Message;
use tailcut_core::frontend::Tenant;
use tailcut_transport::Origin;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::grpc::stream::{self, Reader, Responded};
use tailcut_transport::grpc::{
    self, RequestBody, Response, call_timeout, describe, ending, frame, peek, proto, unframe,
};

use self::health::Probe;
use super::receipt::ProxyCall;
use super::unsupported::Extension;
use super::workers::Work;
use super::{Caller, Edge};
use crate::dispatch::Entry;

const SERVICE: &str = "inference.GRPCInferenceService";
/// Up to this size, parsing takes tens of microseconds and stays on the runtime's thread.
const LIGHT_BYTES: usize = 16 << 10;
/// Up to this one, it takes a few milliseconds.
const SMALL_BYTES: usize = 4 << 20;

/// One request's message, decompressed.
struct Call {
    message: Bytes,
    caller: Caller,
    timeout: Option<Duration>,
}

pub async fn handle(
    edge: &Arc<Edge>,
    request: hyper::Request<impl RequestBody>,
    origin: Origin,
    proxy_call: Option<Arc<ProxyCall>>,
) -> Response {
    let tenant = edge.access.tenant(request.headers());
    let infers = tenant.is_ok() && request.uri().path().ends_with("/ModelInfer");
    let entry = edge.entry(&origin, infers);
    respond(edge, request, origin, tenant, &entry, proxy_call).await.unwrap_or_else(|error| {
        entry.fail(&error);
        describe(&error)
    })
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
        return Box::pin(probe.answer(edge, request.into_body())).await;
    }
    let tenant = tenant?;
    match (service, method) {
        (SERVICE, stream::METHOD) => {
            let ((head, body), memory) = (request.into_parts(), edge.memory_of(tenant).clone());
            let reader = Reader::new(body, origin, edge.settings.limits, memory);
            let (edge, entry, headers) = (edge.clone(), entry.clone(), Arc::new(head.headers));
            let answer = move |framed, origin| {
                answer_message(edge.clone(), headers.clone(), framed, origin, proxy_call.clone())
            };
            Ok(stream::serve(reader, answer, move |error| entry.fail(error)))
        }
        (SERVICE, _) => {
            let (head, body) = request.into_parts();
            let (framed, timeout) =
                (edge.read_body(body, tenant, &mut origin).await?, call_timeout(&head.headers)?);
            origin.take_turn().await;
            let caller = Caller::new(tenant, &origin, entry, proxy_call);
            let call = unpack(edge, &head.headers, framed, caller, timeout).await?;
            match method {
                "ModelInfer" => {
                    let write = |reply| ok(infer::response(reply));
                    Box::pin(infer::answer(edge, &head.headers, call, write)).await
                }
                _ => Box::pin(inform(edge, method, call)).await,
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
    framed: Bytes,
    origin: Origin,
    proxy_call: Option<Arc<ProxyCall>>,
) -> Responded {
    let (mut id, entry) = (stream::id_of(&framed), edge.entry(&origin, true));
    let outcome = async {
        // The token may have been withdrawn since the stream began.
        let caller = Caller::new(edge.access.tenant(&headers)?, &origin, &entry, proxy_call);
        // The call's own deadline is for the whole stream, so it is no request's `timeout`.
        let call = unpack(&edge, &headers, framed, caller, None).await?;
        id = peek(&call.message).id;
        infer::answer(&edge, &headers, call, infer::response).await
    };
    let outcome = outcome.await.inspect_err(|error| entry.fail(error));
    Responded::new(id, outcome)
}

/// The methods that run no model.
async fn inform(edge: &Edge, method: &str, call: Call) -> Result<Response, Error> {
    match method {
        "ServerMetadata" => Ok(ok(edge.server_metadata())),
        "ModelReady" => {
            let asked: proto::ModelReadyRequest = call.parse(edge).await?;
            let ready = match edge.catalog.resolve(&asked.name, given(&asked.version)) {
                Ok(bundle) => edge.can_serve(&bundle).await,
                Err(_) => false,
            };
            Ok(ok(proto::ModelReadyResponse { ready }))
        }
        "ModelMetadata" => {
            let asked: proto::ModelMetadataRequest = call.parse(edge).await?;
            let bundle = edge.catalog.resolve(&asked.name, given(&asked.version))?;
            Ok(ok(edge.model_metadata(&bundle)))
        }
        "ModelConfig" => {
            let asked: proto::ModelConfigRequest = call.parse(edge).await?;
            let bundle = edge.catalog.resolve(&asked.name, given(&asked.version))?;
            Ok(ok(proto::ModelConfigResponse { config: Some(edge.model_config(&bundle)) }))
        }
        "ModelStatistics" => {
            let asked: proto::ModelStatisticsRequest = call.parse(edge).await?;
            Ok(ok(edge.statistics(given(&asked.name), given(&asked.version))?))
        }
        "RepositoryIndex" => {
            let asked: proto::RepositoryIndexRequest = call.parse(edge).await?;
            Ok(ok(proto::RepositoryIndexResponse { models: edge.index(asked.ready).await }))
        }
        _ => Err(Extension::of_method(method).map_or_else(|| no_method(method), Into::into)),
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
    caller: Caller,
    timeout: Option<Duration>,
) -> Result<Call, Error> {
    let (message, encoding) = unframe(headers, framed)?;
    let read_by = caller.arrived + timeout.unwrap_or_else(|| edge.settings.limits.read_timeout());
    let message = edge.decompress(message, encoding, caller.tenant, read_by).await?;
    Ok(Call { message, caller, timeout })
}

impl Call {
    fn work(&self) -> Option<Work> {
        match self.message.len() {
            ..=LIGHT_BYTES => None,
            bytes if bytes <= SMALL_BYTES => Some(Work::Tensor),
            _ => Some(Work::LargeTensor),
        }
    }

    async fn parse<M: Message + Default + 'static>(self, edge: &Edge) -> Result<M, Error> {
        edge.parse(self.work(), &self.caller, || self.timeout, move || decode(self.message)).await
    }
}

fn decode<M: Message + Default>(message: Bytes) -> Result<M, Error> {
    M::decode(message).map_err(|error| {
        Error::bad_input(format!("{error}; send this method's Open Inference Protocol message"))
    })
}

fn ok(message: impl Message) -> Response {
    grpc::respond(futures::stream::iter([frame(&message), ending(Ok(()))]))
}

/// Protobuf has no way to tell a string that was left out from an empty one.
fn given(field: &str) -> Option<&str> {
    (!field.is_empty()).then_some(field)
}
