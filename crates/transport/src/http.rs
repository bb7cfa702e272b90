//! What frontends and proxies both need of the protocol's HTTP side.

use std::borrow::Cow;
use std::time::Duration;

use bytes::Bytes;
use hyper::header::HeaderName;
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode, Version};

use crate::error::{Error, Reason};
use crate::json::quick_timeout;
use crate::limits::timeout_of;

/// In Triton's binary tensor extension: how much of the body is JSON. Raw tensors follow it.
pub static JSON_LENGTH: HeaderName = HeaderName::from_static("inference-header-content-length");

pub struct Response {
    pub status: StatusCode,
    /// Its headers, as HTTP/1 has them. The body's length is not among them.
    lines: Vec<u8>,
    pub body: Bytes,
}

impl Response {
    pub fn new(status: StatusCode, body: impl Into<Bytes>) -> Self {
        Self { status, lines: Vec::with_capacity(160), body: body.into() }
    }

    pub fn json(status: StatusCode, body: impl Into<Bytes>) -> Self {
        Self::new(status, body).header("content-type", "application/json")
    }

    /// The `value` must hold no line's end.
    pub fn header(mut self, name: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Self {
        self.push_line(&[name.as_ref(), b": ", value.as_ref()]);
        self
    }

    pub fn headers(self, headers: &HeaderMap) -> Self {
        let headers = headers.iter().filter(|&(name, _)| name != "content-length");
        headers.fold(self, |response, (name, value)| response.header(name, value))
    }

    /// The name and the value of each header.
    pub(crate) fn fields(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.lines.split(|&byte| byte == b'\n').filter_map(|line| {
            let (name, rest) = line.split_at(memchr::memchr(b':', line)?);
            Some((name, rest[1..].trim_ascii()))
        })
    }

    fn push_line(&mut self, parts: &[&[u8]]) {
        parts.iter().for_each(|part| self.lines.extend_from_slice(part));
        self.lines.extend_from_slice(b"\r\n");
    }

    /// Its head and its body in HTTP/1.
    pub(crate) fn encode(mut self, version: Version) -> (Vec<u8>, Bytes) {
        let (status, length) = (self.status, self.body.len());
        if !status.is_informational() {
            self = self.header("content-length", itoa::Buffer::new().format(length));
        }
        self.push_line(&[]);
        let version = if version == Version::HTTP_10 { "HTTP/1.0 " } else { "HTTP/1.1 " };
        let (reason, headers) = (status.canonical_reason().unwrap_or_default(), self.lines.len());
        self.push_line(&[version, status.as_str(), " ", reason].map(str::as_bytes));
        self.lines.rotate_left(headers);
        (self.lines, self.body)
    }
}

impl From<hyper::Response<http_body_util::Full<Bytes>>> for Response {
    fn from(response: hyper::Response<http_body_util::Full<Bytes>>) -> Self {
        let (head, body) = response.into_parts();
        Self::new(head.status, body.into_inner().unwrap_or_default()).headers(&head.headers)
    }
}

pub fn to_json(value: &impl serde::Serialize) -> Vec<u8> {
    let mut json = Vec::with_capacity(512);
    serde_json::to_writer(&mut json, value).expect("our responses have only strings as keys");
    json
}

pub fn describe(error: &Error) -> Response {
    let (word, status, _) = error.reason.codes();
    let response = Response::json(status, to_json(error)).header("reason", word);
    match error.reason {
        Reason::Unauthenticated => response.header("www-authenticate", "Bearer"),
        _ => response,
    }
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

/// Whether only raw tensors follow this `start` of a body, so that it can hide no `timeout`.
pub fn has_all_json(head: &Parts, start: &[u8]) -> bool {
    json_length(head).is_some_and(|length| length <= start.len())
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
    timeout_of(last_in(query, "timeout").as_deref(), last_in(query, "priority").as_deref())
}

/// Whether a request's URL asks for background work. Its body may do so too.
pub fn is_background(head: &Parts) -> bool {
    head.uri
        .query()
        .and_then(|it| last_in(it, "priority"))
        .is_some_and(|it| it == crate::BACKGROUND)
}

fn last_in<'a>(query: &'a str, wanted: &str) -> Option<Cow<'a, str>> {
    let parameters = form_urlencoded::parse(query.as_bytes());
    parameters.filter(|(name, _)| name == wanted).last().map(|it| it.1)
}
