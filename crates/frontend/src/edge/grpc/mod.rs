//! The gRPC methods.
//!
//! Tonic writes the responses. Requests are read like any other body and not by tonic's server,
//! which would decompress and parse them on the runtime's thread, outside our memory bound.

mod census;
mod health;
mod infer;
pub mod proto;
mod reflection;
mod stream;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use futures::Stream;
use hyper::HeaderMap;
use hyper::body::Body;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::http::request::Parts;
use prost::Message;
use tonic::codec::{Codec, EncodeBody};
use tonic::metadata::MetadataValue;
use tonic_prost::ProstCodec;

use self::health::Probe;
pub use self::stream::StreamContext;
use super::arrival::Arrival;
use super::body::Encoding;
use super::error::{Error, Reason};
use super::settings::MAX_TIMEOUT;
use super::unsupported::Extension;
use super::workers::Work;
use super::{Caller, Edge};

type Response = hyper::Response<tonic::body::Body>;
type BoxError = Box<dyn std::error::Error + Send + Sync>;

pub trait RequestBody: Body<Data = Bytes, Error: Into<BoxError> + Send> + Send + 'static {}
impl<B: Body<Data = Bytes, Error: Into<BoxError> + Send> + Send + 'static> RequestBody for B {}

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
    arrived: Instant,
    arrival: &Arrival,
) -> Response {
    respond(edge, request, arrived, arrival).await.unwrap_or_else(|error| {
        edge.dispatcher.meter.count_error(error.reason.word());
        describe(&error).into_http()
    })
}

pub fn describe(error: &Error) -> tonic::Status {
    let (_, code) = error.reason.statuses();
    let mut status = tonic::Status::new(code, error.to_string());
    status.metadata_mut().insert("reason", MetadataValue::from_static(error.reason.word()));
    status
}

/// The sooner of a call's deadline and its request's `timeout`, without parsing all of it.
pub fn peek_timeout(head: &Parts, message: &Bytes) -> Option<Duration> {
    let named = head.uri.path().ends_with("Infer").then(|| infer::peek(message).timeout);
    named.flatten().into_iter().chain(call_timeout(&head.headers).ok()?).min()
}

/// Whether the call needs a [`StreamContext`].
pub fn is_stream<B>(request: &hyper::Request<B>) -> bool {
    request.uri().path().ends_with(stream::METHOD)
}

async fn respond(
    edge: &Arc<Edge>,
    request: hyper::Request<impl RequestBody>,
    arrived: Instant,
    arrival: &Arrival,
) -> Result<Response, Error> {
    let uri = request.uri().clone();
    let (service, method) = uri.path().trim_start_matches('/').split_once('/').unwrap_or_default();
    if let Some(probe) = Probe::at(service, method) {
        return Box::pin(probe.answer(edge, request.into_body())).await;
    }
    let mut caller = Caller::new(edge.access.tenant(request.headers())?, arrived);
    match (service, method) {
        (SERVICE, stream::METHOD) => Ok(stream::answer(edge.clone(), request)),
        (SERVICE, _) => {
            let (head, body) = request.into_parts();
            let framed = edge.read_body(body, &mut caller, arrival).await?;
            let call =
                unpack(edge, &head.headers, framed, caller, call_timeout(&head.headers)?).await?;
            match method {
                "ModelInfer" => {
                    infer::answer(edge, &head.headers, call, |it| ok(infer::response(it))).await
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
    let read_by = caller.arrived + timeout.unwrap_or_else(|| edge.settings.read_timeout());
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
        edge.parse(self.work(), self.caller, || self.timeout, move || decode(self.message)).await
    }
}

/// One message, still encoded.
pub fn unframe(headers: &HeaderMap, mut body: Bytes) -> Result<(Bytes, Encoding), Error> {
    let encoding = match (body.try_get_u8(), body.try_get_u32()) {
        (Ok(0), Ok(length)) if length as usize == body.len() => Encoding::Identity,
        (Ok(1), Ok(length)) if length as usize == body.len() => {
            Encoding::from_header(headers.get("grpc-encoding"))?
        }
        _ => return Err(Error::bad_input("the call is cut short or padded; send one message")),
    };
    Ok((body, encoding))
}

fn decode<M: Message + Default>(message: Bytes) -> Result<M, Error> {
    M::decode(message).map_err(|error| {
        Error::bad_input(format!("{error}; send this method's Open Inference Protocol message"))
    })
}

fn ok<M: Message + Send + 'static>(message: M) -> Response {
    many(futures::stream::iter([Ok(message)]))
}

fn many<M: Message + Send + 'static>(
    messages: impl Stream<Item = tonic::Result<M>> + Send + 'static,
) -> Response {
    let encoder = ProstCodec::<M, ()>::default().encoder();
    let body = EncodeBody::new_server(encoder, messages, None, Default::default(), None);
    let mut response = Response::new(tonic::body::Body::new(body));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    response
}

/// Protobuf has no way to tell a string that was left out from an empty one.
fn given(field: &str) -> Option<&str> {
    (!field.is_empty()).then_some(field)
}

/// The call's deadline. A very long one is cut short and not refused, since libraries set them
/// without being asked.
fn call_timeout(headers: &HeaderMap) -> Result<Option<Duration>, Error> {
    let Some(header) = headers.get("grpc-timeout") else { return Ok(None) };
    let timeout = header.to_str().ok().and_then(parse_timeout).ok_or_else(|| {
        Error::bad_input("`grpc-timeout` is malformed; give digits and a unit, as in `60m`")
    })?;
    Ok(Some(timeout.min(MAX_TIMEOUT)))
}

fn parse_timeout(text: &str) -> Option<Duration> {
    let (count, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    Some(unit * count.parse::<u32>().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_are_digits_and_a_unit() {
        assert_eq!(parse_timeout("60m"), Some(Duration::from_millis(60)));
        assert_eq!(parse_timeout("99999999H"), Some(Duration::from_secs(99_999_999 * 3600)));
        for text in ["", "m", "60", "-1S", "99999999999999999999S"] {
            assert_eq!(parse_timeout(text), None, "{text}");
        }
    }
}
