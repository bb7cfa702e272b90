//! What frontends and proxies both need of the protocol's HTTP side.

use std::borrow::Cow;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{
    CONNECTION, CONTENT_LENGTH, CONTENT_TYPE, HeaderName, HeaderValue, WWW_AUTHENTICATE,
};
use hyper::http::request::Parts;
use hyper::{StatusCode, Version};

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

/// A response's head and body in HTTP/1.
pub(crate) fn encode(response: Response) -> (Vec<u8>, Bytes) {
    let (head, body) = response.into_parts();
    let (status, body) = (head.status, body.into_inner().unwrap_or_default());
    let version = if head.version == Version::HTTP_10 { "HTTP/1.0 " } else { "HTTP/1.1 " };
    let mut bytes = Vec::with_capacity(256);
    let mut line = |parts: &[&[u8]]| {
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        bytes.extend_from_slice(b"\r\n");
    };
    let reason = status.canonical_reason().unwrap_or_default();
    line(&[version, status.as_str(), " ", reason].map(str::as_bytes));
    for (name, value) in head.headers.iter().filter(|it| it.0 != CONTENT_LENGTH) {
        line(&[name.as_ref(), b": ", value.as_bytes()]);
    }
    if !status.is_informational() {
        line(&[b"content-length: ", HeaderValue::from(body.len()).as_bytes()]);
    }
    line(&[]);
    (bytes, body)
}

/// Tells the client not to reuse the connection.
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

/// The value of `models` in a request's URL.
pub fn listed_models(head: &Parts) -> Option<Cow<'_, str>> {
    let mut parameters = form_urlencoded::parse(head.uri.query()?.as_bytes());
    parameters.find(|(name, _)| name == "models").map(|(_, list)| list)
}

/// The `usual` timeout of the `model` in a request's path, or else the longest of those in its list.
pub fn longest_timeout(
    head: &Parts,
    model: &str,
    usual: impl Fn(&str) -> Option<Duration>,
) -> Option<Duration> {
    match listed_models(head).filter(|_| model.is_empty()) {
        Some(list) => crate::models::longest_timeout(&list, usual),
        None => usual(model),
    }
}

/// The JSON of a request, if it has too many parts for [`peek_timeout`].
pub fn json_in_doubt(head: &Parts, body: &Bytes) -> Option<Bytes> {
    let json = json_in(head, body);
    (is_infer(head.uri.path()) && quick_timeout(json).is_none()).then(|| body.slice_ref(json))
}

fn json_in<'a>(head: &Parts, body: &'a [u8]) -> &'a [u8] {
    json_length(head).and_then(|length| body.get(..length)).unwrap_or(body)
}

pub(crate) fn json_length(head: &Parts) -> Option<usize> {
    head.headers.get(&JSON_LENGTH)?.to_str().ok()?.parse().ok()
}

pub(crate) fn is_infer(path: &str) -> bool {
    path.trim_end_matches('/').ends_with("/infer")
}

fn timeout_in_query(query: &str) -> Option<Duration> {
    let parameters = form_urlencoded::parse(query.as_bytes());
    let last = |wanted| parameters.filter(|(name, _)| name == wanted).last().map(|it| it.1);
    timeout_of(last("timeout").as_deref(), last("priority").as_deref())
}
