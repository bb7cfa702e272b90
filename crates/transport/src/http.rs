//! What frontends and proxies both need of the protocol's HTTP side.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::StatusCode;
use hyper::header::{CONNECTION, CONTENT_TYPE, HeaderName, HeaderValue, WWW_AUTHENTICATE};
use hyper::http::request::Parts;

use crate::error::{Error, Reason};
use crate::json::quick_timeout;
use crate::limits::timeout_of;

pub type Response = hyper::Response<Full<Bytes>>;

/// In Triton's binary tensor extension: how much of the body is JSON. Raw tensors follow it.
pub static JSON_LENGTH: HeaderName = HeaderName::from_static("inference-header-content-length");

pub fn json_response(status: StatusCode, body: Vec<u8>) -> Response {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

pub fn describe(error: &Error) -> Response {
    let (word, status, _) = error.reason.codes();
    let mut response = json_response(status, error.to_json().into());
    response.headers_mut().insert("reason", HeaderValue::from_static(word));
    if error.reason == Reason::Unauthenticated {
        response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

/// The bytes of [`describe`]'s response, for a request that hyper has not seen.
pub(crate) fn spell_out(error: &Error, is_last: bool) -> String {
    let ((word, status, _), body) = (error.reason.codes(), error.to_json());
    let (length, closing) = (body.len(), if is_last { "connection: close\r\n" } else { "" });
    format!(
        "HTTP/1.1 {status}\r\ncontent-type: application/json\r\nreason: {word}\r\n\
         content-length: {length}\r\n{closing}\r\n{body}"
    )
}

/// Tells the client not to reuse the connection. Hyper closes one whose body is left unread.
pub fn closing(mut response: Response) -> Response {
    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    response
}

/// The `timeout` of a request, in little enough time for the thread that serves queries.
pub fn peek_timeout(head: &Parts, body: &[u8]) -> Option<Duration> {
    if !is_infer(head.uri.path()) {
        return timeout_in_query(head.uri.query()?);
    }
    quick_timeout(json_in(head, body)).flatten()
}

/// The JSON of a request, if it has too many parts for [`peek_timeout`].
pub fn json_in_doubt(head: &Parts, body: &Bytes) -> Option<Bytes> {
    let json = json_in(head, body);
    (is_infer(head.uri.path()) && quick_timeout(json).is_none()).then(|| body.slice_ref(json))
}

fn json_in<'a>(head: &Parts, body: &'a [u8]) -> &'a [u8] {
    let length = head.headers.get(&JSON_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    length.and_then(|length| body.get(..length)).unwrap_or(body)
}

pub(crate) fn is_infer(path: &str) -> bool {
    path.trim_end_matches('/').ends_with("/infer")
}

pub(crate) fn timeout_in_query(query: &str) -> Option<Duration> {
    let parameters = form_urlencoded::parse(query.as_bytes());
    let last = |wanted| parameters.filter(|(name, _)| name == wanted).last().map(|it| it.1);
    timeout_of(last("timeout").as_deref(), last("priority").as_deref())
}
