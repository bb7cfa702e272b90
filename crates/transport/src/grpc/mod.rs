//! What frontends and proxies both need of the protocol's gRPC side.
//!
//! Requests are read like any other body and not by tonic's server, which would decompress and
//! parse them on the runtime's thread, outside our memory bound.

pub mod proto;
mod reader;
pub mod stream;

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use futures::{Stream, StreamExt};
use http_body_util::StreamBody;
use hyper::HeaderMap;
use hyper::body::{Body, Frame};
use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue};
use prost::Message;
use prost::encoding::{DecodeContext, WireType, decode_key, skip_field};
use tonic::metadata::MetadataValue;

use self::proto::ModelInferRequest;
use crate::Origin;
use crate::body::Encoding;
use crate::error::Error;
use crate::limits::{MAX_TIMEOUT, timeout_of};
use crate::triage::in_turn;
pub use crate::window::CallBody;

pub type Request = hyper::Request<CallBody>;
pub type Response = hyper::Response<tonic::body::Body>;
type BoxError = Box<dyn std::error::Error + Send + Sync>;

pub trait RequestBody: Body<Data = Bytes, Error: Into<BoxError> + Send> + Send + 'static {}
impl<B: Body<Data = Bytes, Error: Into<BoxError> + Send> + Send + 'static> RequestBody for B {}

/// A flag for compression, and the message's length.
const PREFIX_BYTES: usize = 5;
/// Far more parameters and tensors than any honest request has.
pub const MAX_PARTS: usize = 256;
/// A name, an id or a `timeout` is never longer.
const PEEK_BYTES: usize = 1 << 10;

pub fn describe(error: &Error) -> Response {
    let (word, _, code) = error.reason.codes();
    let mut status = tonic::Status::new(code, error.to_string());
    status.metadata_mut().insert("reason", MetadataValue::from_static(word));
    status.metadata_mut().insert("cause", MetadataValue::from_static(error.cause.name()));
    status.into_http()
}

/// The last frame of a call.
pub fn ending(outcome: Result<(), &Error>) -> Frame<Bytes> {
    Frame::trailers(match outcome {
        Ok(()) => HeaderMap::from_iter([(HeaderName::from_static("grpc-status"), 0.into())]),
        Err(error) => describe(error).into_parts().0.headers,
    })
}

/// The error in a call's [`ending`].
pub fn message_in(trailers: &HeaderMap) -> String {
    tonic::Status::from_header_map(trailers).map(|it| it.message().into()).unwrap_or_default()
}

pub fn frame(message: &impl Message) -> Frame<Bytes> {
    Frame::data(framed(message))
}

/// A message with its prefix.
pub fn framed(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut framed = Vec::with_capacity(PREFIX_BYTES + length);
    framed.put_u8(0);
    framed.put_u32(length as u32);
    message.encode(&mut framed).expect("a vector grows");
    framed.into()
}

/// The response to a call that has succeeded with one [`framed`] message.
pub fn succeed(message: Bytes) -> Response {
    respond(futures::stream::iter([Frame::data(message), ending(Ok(()))]))
}

pub fn respond(frames: impl Stream<Item = Frame<Bytes>> + Send + 'static) -> Response {
    let body = StreamBody::new(frames.map(Ok::<_, Infallible>));
    let mut response = Response::new(tonic::body::Body::new(body));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    response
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

impl Origin {
    /// A unary call's wait at the gate. After a pause it lets hastier ones by.
    pub async fn take_turn_for(&mut self, headers: &HeaderMap, framed: &Bytes) {
        let usual = self.connection.as_ref().map_or(Duration::ZERO, |it| it.gate.deadline());
        let can_wait = || {
            let Some(own) = timeout_in(framed) else { return Duration::ZERO };
            own.into_iter().chain(call_timeout(headers).ok().flatten()).min().unwrap_or(usual)
        };
        in_turn(pin!(self.take_turn(|| Some(can_wait()))), |_, _| can_wait()).await;
    }
}

/// What an inference request says, for one that is not to be parsed here.
#[derive(Default)]
pub struct Peeked {
    pub model: String,
    /// Empty if it names none.
    pub version: String,
    pub id: String,
    pub timeout: Option<Duration>,
}

pub fn peek(message: &[u8]) -> Peeked {
    let (mut request, mut rest) = (ModelInferRequest::default(), message);
    // Its fields may come in any order, among unknown ones. The tensors have tags from 5.
    for _ in 0..MAX_PARTS {
        let mut within = rest;
        let Ok((tag, kind)) = decode_key(&mut within) else { break };
        if let WireType::Varint | WireType::ThirtyTwoBit | WireType::SixtyFourBit = kind {
            let Ok(()) = skip_field(kind, tag, &mut within, DecodeContext::default()) else {
                break;
            };
            rest = within;
            continue;
        }
        let length = prost::decode_length_delimiter(&mut within);
        let (WireType::LengthDelimited, Ok(length)) = (kind, length) else { break };
        let end = length.saturating_add(rest.len() - within.len());
        let Some(field) = rest.split_off(..end) else { break };
        if tag < 5 && length <= PEEK_BYTES {
            _ = request.merge(field);
        }
    }
    let text = |name| request.parameters.get(name).map(|it| it.text());
    let timeout = timeout_of(text("timeout").as_deref(), text("priority").as_deref());
    Peeked { model: request.model_name, version: request.model_version, id: request.id, timeout }
}

/// The same for the start of a [`framed`] message, which has this `encoding` if it is compressed.
pub fn peek_start(framed: &Bytes, encoding: Encoding) -> Peeked {
    let encoding = if framed.first() == Some(&0) { Encoding::Identity } else { encoding };
    peek(&encoding.start_of(&framed.slice(PREFIX_BYTES.min(framed.len())..)))
}

/// The `timeout` of a [`framed`] message, or that it has none, unless it is compressed.
pub(crate) fn timeout_in(framed: &[u8]) -> Option<Option<Duration>> {
    let is_plain = framed.len() > PREFIX_BYTES && framed[0] == 0;
    is_plain.then(|| peek(&framed[PREFIX_BYTES..]).timeout)
}

/// The call's deadline. A very long one is cut short and not refused, since libraries set them
/// without being asked.
pub fn call_timeout(headers: &HeaderMap) -> Result<Option<Duration>, Error> {
    let Some(header) = headers.get("grpc-timeout") else { return Ok(None) };
    let timeout = header.to_str().ok().and_then(parse_timeout).ok_or_else(|| {
        Error::bad_input("`grpc-timeout` is malformed; give digits and a unit, as in `60m`")
    })?;
    Ok(Some(timeout.min(MAX_TIMEOUT)))
}

pub(crate) fn parse_timeout(text: &str) -> Option<Duration> {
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
