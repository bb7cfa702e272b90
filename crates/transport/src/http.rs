//! What frontends and proxies both need of the protocol's HTTP side.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::StatusCode;
use hyper::header::{CONNECTION, CONTENT_TYPE, HeaderName, HeaderValue, WWW_AUTHENTICATE};
use hyper::http::request::Parts;
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::error::{Error, Reason};
use crate::limits::timeout_of;
use crate::memory::SMALL_BYTES;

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
/// A body that misleads us harms nobody else.
pub fn peek_timeout(head: &Parts, body: &[u8]) -> Option<Duration> {
    if !is_infer(head.uri.path()) {
        return timeout_in_query(head.uri.query()?);
    }
    let json = json_in(head, body);
    let parsed = (json.len() <= SMALL_BYTES && is_in_doubt(json)).then(|| parse_timeout(json));
    // `parameters` come first or last, and the search gives up after a few finds.
    let at_end = || timeout_in_json(&json[json.len().saturating_sub(512)..]);
    parsed.flatten().unwrap_or_else(|| timeout_in_json(json).or_else(at_end))
}

/// The JSON of a request, if it may mislead [`peek_timeout`] and is too large for that to parse.
pub fn json_in_doubt(head: &Parts, body: &Bytes) -> Option<Bytes> {
    let json = json_in(head, body);
    (json.len() > SMALL_BYTES && is_infer(head.uri.path()) && is_in_doubt(json))
        .then(|| body.slice_ref(json))
}

fn json_in<'a>(head: &Parts, body: &'a [u8]) -> &'a [u8] {
    let length = head.headers.get(&JSON_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    length.and_then(|length| body.get(..length)).unwrap_or(body)
}

/// A search can be misled by the same word elsewhere, or by many escapes. Both are rare.
pub(crate) fn is_in_doubt(json: &[u8]) -> bool {
    let mut keys = timeout_keys(json);
    memchr::memmem::find(json, br"\u00").is_some()
        || keys.next().is_some_and(|key| {
            !is_in_parameters(json, key) || keys.next().is_some() || is_nested(json, key)
        })
}

/// Whether `key` is plainly a member of an object called `parameters`.
fn is_in_parameters(json: &[u8], key: usize) -> bool {
    let near = &json[key.saturating_sub(4 << 10)..key];
    let before = &near[..memchr::memrchr2(b'{', b'}', near).unwrap_or(0)];
    let name = before.trim_ascii_end().strip_suffix(b":").unwrap_or_default();
    name.trim_ascii_end().strip_suffix(br#""parameters""#).is_some_and(|it| !it.ends_with(br"\"))
}

/// Whether `key` lies deeper than the request's own parameters, if a short search can tell.
/// `json` may lack its start or its end.
fn is_nested(json: &[u8], key: usize) -> bool {
    let (before, after) = json.split_at(key);
    braces_opened(before).is_some_and(|it| it > 2) || braces_opened(after).is_some_and(|it| it < -2)
}

/// How many more objects begin than end, unless there is too much to count.
fn braces_opened(json: &[u8]) -> Option<i32> {
    let (mut depth, mut is_in_string) = (0, false);
    let mut marks = memchr::memchr3_iter(b'"', b'{', b'}', json);
    for at in marks.by_ref().take(4 << 10) {
        let is_escaped = || json[..at].iter().rev().take_while(|&&it| it == b'\\').count() % 2 == 1;
        match json[at] {
            b'"' => is_in_string ^= !is_escaped(),
            _ if is_in_string => {}
            b'{' => depth += 1,
            _ => depth -= 1,
        }
    }
    marks.next().is_none().then_some(depth)
}

/// Its `timeout`, or that it has none, unless it does not parse.
pub fn parse_timeout(json: &[u8]) -> Option<Option<Duration>> {
    #[derive(Deserialize)]
    struct Body<'a> {
        #[serde(borrow)]
        parameters: Option<Parameters<'a>>,
    }
    #[derive(Deserialize)]
    struct Parameters<'a> {
        #[serde(borrow)]
        timeout: Option<&'a RawValue>,
    }

    let Body { parameters } = serde_json::from_slice(json).ok()?;
    let named = parameters.and_then(|it| it.timeout);
    Some(named.and_then(|it| timeout_of(it.get().trim_matches('"'))))
}

pub(crate) fn is_infer(path: &str) -> bool {
    path.trim_end_matches('/').ends_with("/infer")
}

pub(crate) fn timeout_in_query(query: &str) -> Option<Duration> {
    let parameters = form_urlencoded::parse(query.as_bytes());
    timeout_of(&parameters.filter(|(name, _)| name == "timeout").last()?.1)
}

pub(crate) fn timeout_in_json(json: &[u8]) -> Option<Duration> {
    let value = |key_ends: usize| {
        let rest = json[key_ends..].trim_ascii_start().strip_prefix(b":")?.trim_ascii_start();
        let rest = String::from_utf8_lossy(&rest[..rest.len().min(64)]);
        timeout_of(rest.split([',', '}']).next()?.trim().trim_matches('"'))
    };
    // Each look at the depth is a search of its own, so only the first two get one.
    let keys = timeout_keys(json).filter(|&key| is_in_parameters(json, key)).enumerate();
    let keys = keys.filter(|&(index, key)| index >= 2 || !is_nested(json, key));
    // If several are left, the longest cuts no request short.
    keys.filter_map(|(_, key)| value(key)).max()
}

/// Where the first few strings end that read `timeout`. Any of its letters may be an escape.
fn timeout_keys(json: &[u8]) -> impl Iterator<Item = usize> {
    const PLAIN: &[u8] = br#""timeout""#;
    const LONGEST: usize = r"\u0074".len() * "timeout".len();

    let around = move |escape: usize| {
        let from = escape.saturating_sub(LONGEST);
        let start = from + memchr::memrchr(b'"', &json[from..escape])?;
        let end = escape + json[escape..].iter().take(LONGEST + 1).position(|&it| it == b'"')? + 1;
        (serde_json::from_slice::<String>(&json[start..end]).ok()? == "timeout").then_some(end)
    };
    let escapes = [br"\u006", br"\u007"].into_iter();
    let escapes = escapes.flat_map(|start| memchr::memmem::find_iter(json, start).take(64));
    let plain = memchr::memmem::find_iter(json, PLAIN).take(8).map(|start| start + PLAIN.len());
    plain.chain(escapes.filter_map(around))
}
