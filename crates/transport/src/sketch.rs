//! A quick look at an HTTP/1 request that hyper has not read. Whatever is at all unusual is left to hyper.

use std::time::Duration;

use hyper::HeaderMap;
use hyper::header::{AUTHORIZATION, HeaderValue};

use crate::http::{JSON_LENGTH, is_infer, timeout_in_query};
use crate::json::quick_timeout;

/// A POST with a declared length, or its start.
#[derive(Default)]
pub(crate) struct Sketch<'a> {
    path: &'a str,
    query: &'a str,
    token: Option<&'a [u8]>,
    /// As much of it as there is.
    body: &'a [u8],
    /// How much of the body is JSON, unless it is compressed.
    json_length: Option<usize>,
    /// Of the whole request, if it asks nothing of its connection.
    pub length: Option<usize>,
}

impl<'a> Sketch<'a> {
    pub fn of(bytes: &'a [u8]) -> Option<Self> {
        let mut headers = [httparse::EMPTY_HEADER; 32];
        let mut head = httparse::Request::new(&mut headers);
        let httparse::Status::Complete(head_length) = head.parse(bytes).ok()? else { return None };
        let (mut sketch, mut length) = (Self::default(), None);
        let (mut is_plain, mut is_compressed) = (head.version == Some(1), false);
        for &httparse::Header { name, value } in &*head.headers {
            let is = |known: &str| name.eq_ignore_ascii_case(known);
            if is("transfer-encoding") || is("content-length") && length.is_some() {
                return None;
            } else if is("content-length") {
                length = Some(number(value)?);
            } else if is(JSON_LENGTH.as_str()) {
                sketch.json_length.get_or_insert(number(value)?);
            } else if is("authorization") {
                sketch.token.get_or_insert(value);
            }
            is_compressed |= is("content-encoding");
            is_plain &= !(is("expect") || is("upgrade"));
            is_plain &= !is("connection") || value.eq_ignore_ascii_case(b"keep-alive");
        }
        let (target, length, rest) = (head.path?, length?, &bytes[head_length..]);
        (sketch.path, sketch.query) = target.split_once('?').unwrap_or((target, ""));
        sketch.body = &rest[..length.min(rest.len())];
        sketch.json_length = (!is_compressed).then(|| sketch.json_length.unwrap_or(length));
        sketch.length = head_length.checked_add(length).filter(|_| is_plain);
        (head.method == Some("POST")).then_some(sketch)
    }

    /// Its `timeout`, or that it has none, if that shows.
    pub fn timeout(&self) -> Option<Option<Duration>> {
        match is_infer(self.path) {
            true => quick_timeout(self.body.get(..self.json_length?)?),
            false => Some(timeout_in_query(self.query)),
        }
    }

    /// The model that it asks for an inference. That of `/classify` or `/embed` has an empty name.
    pub fn model(&self) -> Option<&'a str> {
        const FOR_PHOTOS: [&str; 2] = ["/classify", "/embed"];
        let infers = is_infer(self.path) || FOR_PHOTOS.iter().any(|end| self.path.ends_with(end));
        let named = self.path.strip_prefix("/v2/models/").filter(|_| infers);
        named.and_then(|it| it.split('/').next()).or(FOR_PHOTOS.contains(&self.path).then_some(""))
    }

    /// The one header that says whose it is.
    pub fn credentials(&self) -> HeaderMap {
        let token = self.token.and_then(|token| HeaderValue::from_bytes(token).ok());
        token.into_iter().map(|token| (AUTHORIZATION, token)).collect()
    }
}

fn number(digits: &[u8]) -> Option<usize> {
    str::from_utf8(digits).ok().filter(|it| !it.starts_with('+'))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const BODY: &str = r#"{"parameters": {"timeout": 5000}}"#;

    fn post(headers: &str) -> String {
        format!("POST /v2/models/m/infer HTTP/1.1\r\nContent-Length: 33\r\n{headers}\r\n{BODY}")
    }

    #[test]
    fn a_request_ends_where_it_says_and_shows_its_own_timeout() {
        let both = post("") + &post("").replace("5000", "9000");
        let sketch = Sketch::of(both.as_bytes()).unwrap();
        assert_eq!((sketch.length, sketch.model()), (Some(both.len() / 2), Some("m")));
        assert_eq!(sketch.timeout(), Some(Some(Duration::from_millis(5))));
        let cut = Sketch::of(&both.as_bytes()[..both.len() / 2 - 3]).unwrap();
        assert_eq!((cut.length, cut.timeout()), (sketch.length, None));
    }

    #[test]
    fn the_word_in_another_object_is_not_taken_for_its_timeout() {
        let request = post("").replace("parameters", "my_gateway");
        assert_eq!(Sketch::of(request.as_bytes()).unwrap().timeout(), Some(None));
    }

    #[test]
    fn one_whose_end_or_connection_is_in_question_is_left_to_hyper() {
        let odd =
            ["Content-Length: 3", "Transfer-Encoding: chunked", "Connection: close", "Expect: x"];
        for header in odd {
            let request = post(&format!("{header}\r\n"));
            assert_eq!(Sketch::of(request.as_bytes()).and_then(|it| it.length), None, "{header}");
        }
    }
}
