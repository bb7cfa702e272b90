//! The gRPC methods.
//!
//! Tonic writes the responses. Requests are read like any other body and not by tonic's server,
//! which would decompress and parse them on the runtime's thread, outside our memory bound.

mod census;
mod infer;

#[allow(dead_code, reason = "some requests are empty, so they are never decoded")]
#[allow(clippy::enum_variant_names, reason = "the names are the protocol's")]
pub mod proto {
    include!(concat!(env!("OUT_DIR"), "/inference.rs"));
}

use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use http_body_util::{BodyExt, Limited};
use hyper::HeaderMap;
use hyper::body::Body;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::http::request::Parts;
use prost::Message;
use tailcut_observe::trace::Parent;
use tonic::codec::{Codec, EncodeBody};
use tonic::metadata::MetadataValue;
use tonic_prost::ProstCodec;

use super::body::Encoding;
use super::error::{Error, Reason};
use super::request::Envelope;
use super::settings::MAX_TIMEOUT;
use super::workers::Work;
use super::{Caller, Edge, metadata};

type Response = hyper::Response<tonic::body::Body>;
type BoxError = Box<dyn std::error::Error + Send + Sync>;

const SERVICE: &str = "/inference.GRPCInferenceService/";
/// Up to this size, parsing takes tens of microseconds and stays on the runtime's thread.
const LIGHT_BYTES: usize = 16 << 10;
/// Up to this one, it takes a few milliseconds.
const SMALL_BYTES: usize = 4 << 20;

pub async fn handle(
    edge: &Edge,
    request: hyper::Request<impl Body<Data = Bytes, Error: Into<BoxError>>>,
    arrived: Instant,
) -> Response {
    respond(edge, request, arrived).await.unwrap_or_else(|error| {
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
pub fn glance_at_timeout(head: &Parts, message: &Bytes) -> Option<Duration> {
    let named = head.uri.path().ends_with("Infer").then(|| infer::glance(message).1);
    named.flatten().into_iter().chain(call_timeout(&head.headers).ok()?).min()
}

async fn respond(
    edge: &Edge,
    request: hyper::Request<impl Body<Data = Bytes, Error: Into<BoxError>>>,
    arrived: Instant,
) -> Result<Response, Error> {
    let (head, body) = request.into_parts();
    let method = head.uri.path().strip_prefix(SERVICE).unwrap_or_default();
    // Load balancers probe without a token.
    if let "ServerLive" | "ServerReady" = method {
        return Ok(probe(edge, method, body).await);
    }
    let caller = Caller { tenant: edge.access.tenant(&head.headers)?, arrived };
    let (message, encoding) = unframe(&head.headers, edge.read_body(body, arrived).await?)?;
    let call_timeout = call_timeout(&head.headers)?;
    let read_by = arrived + call_timeout.unwrap_or_else(|| edge.settings.read_timeout());
    let message = edge.decompress(message, encoding, caller.tenant, read_by).await?;
    let work = match message.len() {
        ..=LIGHT_BYTES => None,
        bytes if bytes <= SMALL_BYTES => Some(Work::Tensor),
        _ => Some(Work::LargeTensor),
    };
    match method {
        "ModelInfer" => {
            let sooner = |timeout: Option<Duration>| timeout.into_iter().chain(call_timeout).min();
            let (catalog, max_batch) = (edge.catalog(), edge.settings.max_batch);
            let whole = message.clone();
            let parse = move || infer::request(&catalog, whole, max_batch);
            let glance = || {
                let (model, timeout) = infer::glance(&message);
                sooner(timeout).or(edge.catalog.defaults_of(&model).deadline())
            };
            let request = edge.parse(work, caller, glance, parse).await?;
            let trace_parent = Parent::of(&head.headers);
            let envelope = Envelope { body: message, caller, timeout: call_timeout, trace_parent };
            edge.answer(request, envelope, |reply| ok(infer::response(reply))).await
        }
        "ServerMetadata" => Ok(ok(metadata::server())),
        "ModelReady" => {
            let asked: proto::ModelReadyRequest =
                edge.parse(work, caller, || call_timeout, || decode(message)).await?;
            let ready = match edge.catalog.resolve(&asked.name, version(&asked.version)) {
                Ok(bundle) => edge.can_serve(&bundle).await,
                Err(_) => false,
            };
            Ok(ok(proto::ModelReadyResponse { ready }))
        }
        "ModelMetadata" => {
            let asked: proto::ModelMetadataRequest =
                edge.parse(work, caller, || call_timeout, || decode(message)).await?;
            let bundle = edge.catalog.resolve(&asked.name, version(&asked.version))?;
            Ok(ok(edge.model_metadata(&bundle)))
        }
        _ => Err(Error::new(
            Reason::UnknownPath,
            format!(
                "there is no method {:.128}; call ModelInfer, or a health or metadata method of \
                 the Open Inference Protocol",
                head.uri.path()
            ),
        )),
    }
}

async fn probe(edge: &Edge, method: &str, body: impl Body<Error: Into<BoxError>>) -> Response {
    // Its message is empty, but answering before the call has ended would reset the stream.
    let _ =
        tokio::time::timeout(edge.settings.read_timeout(), Limited::new(body, 64).collect()).await;
    match method {
        "ServerLive" => ok(proto::ServerLiveResponse { live: true }),
        _ => ok(proto::ServerReadyResponse { ready: edge.is_ready().await }),
    }
}

/// The one message of a unary call, still encoded.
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
    let encoder = ProstCodec::<M, ()>::default().encoder();
    let messages = futures::stream::iter([Ok(message)]);
    let body = EncodeBody::new_server(encoder, messages, None, Default::default(), None);
    let mut response = Response::new(tonic::body::Body::new(body));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    response
}

fn version(field: &str) -> Option<&str> {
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
