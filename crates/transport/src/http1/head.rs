//! A request's head, and what it says of where the request ends (RFC 9112).

use std::mem::MaybeUninit;
use std::time::Duration;

use bytes::Bytes;
use hyper::header::{
    CONNECTION, CONTENT_ENCODING, CONTENT_LENGTH, EXPECT, HeaderName, HeaderValue,
    TRANSFER_ENCODING,
};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, Request, StatusCode, Uri, Version};

use crate::body::Encoding;
use crate::http::{has_all_json, is_infer, json_length, peek_timeout};
use crate::json::quick_timeout;

pub const MOST_HEADERS: usize = 100;

pub struct Head {
    pub parts: Parts,
    /// Its own length.
    pub bytes: usize,
    /// `None` for a body in chunks.
    pub body_bytes: Option<u64>,
    pub keeps_alive: bool,
    pub expects_continue: bool,
}

impl Head {
    /// Gives `None` until all of it has come.
    pub fn parse(input: &Bytes) -> Result<Option<Self>, StatusCode> {
        let mut fields = [const { MaybeUninit::uninit() }; MOST_HEADERS];
        let mut parsed = httparse::Request::new(&mut []);
        match parsed.parse_with_uninit_headers(input, &mut fields) {
            Ok(httparse::Status::Complete(bytes)) => {
                Self::of(&parsed, input, bytes).map(Some).ok_or(StatusCode::BAD_REQUEST)
            }
            Ok(httparse::Status::Partial) => Ok(None),
            Err(httparse::Error::TooManyHeaders) => {
                Err(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE)
            }
            Err(_) => Err(StatusCode::BAD_REQUEST),
        }
    }

    fn of(parsed: &httparse::Request, input: &Bytes, bytes: usize) -> Option<Self> {
        let (mut parts, is_old) = (Request::new(()).into_parts().0, parsed.version? == 0);
        parts.method = Method::from_bytes(parsed.method?.as_bytes()).ok()?;
        parts.uri = Uri::from_maybe_shared(input.slice_ref(parsed.path?.as_bytes())).ok()?;
        parts.version = if is_old { Version::HTTP_10 } else { Version::HTTP_11 };
        parts.headers = header_map(parsed.headers, input)?;

        let values = |name| {
            let lists = parts.headers.get_all(name).into_iter().map(HeaderValue::as_bytes);
            lists.flat_map(|list| list.split(|&it| it == b',')).map(<[u8]>::trim_ascii)
        };
        let has = |name, value: &[u8]| values(name).any(|it| it.eq_ignore_ascii_case(value));
        let mut lengths = values(CONTENT_LENGTH).map(number);
        let (length, coding) = (lengths.next(), values(TRANSFER_ENCODING).next_back());
        let body_bytes = match coding {
            Some(last) if last.eq_ignore_ascii_case(b"chunked") && !is_old => None,
            None if lengths.all(|it| Some(it) == length) => Some(length.unwrap_or(Some(0))?),
            _ => return None,
        };
        // A load balancer may have gone by the length, and so see another next request than we do.
        let is_ambiguous = coding.is_some() && length.is_some();
        let keeps_alive = !is_ambiguous
            && !has(CONNECTION, b"close")
            && (!is_old || has(CONNECTION, b"keep-alive"));
        let expects_continue = !is_old && has(EXPECT, b"100-continue");
        drop(lengths);
        Some(Self { parts, bytes, body_bytes, keeps_alive, expects_continue })
    }

    /// The request's `timeout`, or that it has none, if that shows in the bytes that are `behind` its head.
    pub fn timeout(&self, behind: &Bytes) -> Option<Option<Duration>> {
        if !is_infer(self.parts.uri.path()) {
            return Some(peek_timeout(&self.parts, &[]));
        }
        let length = usize::try_from(self.body_bytes?).ok()?;
        let body = behind.slice(..length.min(behind.len()));
        match Encoding::from_header(self.parts.headers.get(CONTENT_ENCODING)).ok()? {
            Encoding::Identity => {
                quick_timeout(body.get(..json_length(&self.parts).unwrap_or(length))?)
            }
            packed => {
                let start = packed.start_of(&body);
                let timeout = peek_timeout(&self.parts, &start);
                (timeout.is_some() || has_all_json(&self.parts, &start)).then_some(timeout)
            }
        }
    }

    /// The same for a request that these bytes begin.
    pub fn timeout_in(input: &Bytes) -> Option<Option<Duration>> {
        let head = Self::parse(input).ok()??;
        (head.parts.method == Method::POST).then(|| head.timeout(&input.slice(head.bytes..)))?
    }

    /// The model that it asks for an inference. That of `/classify` or `/embed` has an empty name.
    pub fn model(&self) -> Option<&str> {
        const FOR_PHOTOS: [&str; 2] = ["/classify", "/embed"];
        let path = (self.parts.method == Method::POST).then(|| self.parts.uri.path())?;
        let infers = is_infer(path) || FOR_PHOTOS.iter().any(|end| path.ends_with(end));
        let named = path.strip_prefix("/v2/models/").filter(|_| infers);
        named.and_then(|it| it.split('/').next()).or(FOR_PHOTOS.contains(&path).then_some(""))
    }
}

/// The `fields` that were parsed from `input`.
pub fn header_map(fields: &[httparse::Header], input: &Bytes) -> Option<HeaderMap> {
    let mut headers = HeaderMap::with_capacity(fields.len());
    for field in fields {
        let value = HeaderValue::from_maybe_shared(input.slice_ref(field.value)).ok()?;
        headers.append(HeaderName::from_bytes(field.name.as_bytes()).ok()?, value);
    }
    Some(headers)
}

fn number(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits).ok().filter(|it| !it.starts_with('+'))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    const BODY: &str = r#"{"parameters": {"timeout": 5000}}"#;
    const SHOWN: Option<Option<Duration>> = Some(Some(Duration::from_millis(5)));

    fn post(headers: &str, body: &[u8]) -> Bytes {
        let start = "POST /v2/models/m/infer HTTP/1.1\r\nContent-Length:";
        [format!("{start} {}\r\n{headers}\r\n", body.len()).as_bytes(), body].concat().into()
    }

    #[test]
    fn a_request_shows_its_own_timeout_once_that_has_come() {
        let (own, next) = (BODY.as_bytes(), BODY.replace("5000", "9000"));
        let both = Bytes::from([post("", own), post("", next.as_bytes())].concat());
        assert_eq!(Head::timeout_in(&both), SHOWN);
        assert_eq!(Head::timeout_in(&both.slice(..both.len() / 2 - 3)), None);
        let other = BODY.replace("parameters", "my_gateway");
        assert_eq!(Head::timeout_in(&post("", other.as_bytes())), Some(None));
    }

    #[test]
    fn a_compressed_request_shows_a_timeout_at_its_start_and_may_hide_one_further_in() {
        for (padding, expected) in [(0, SHOWN), (10_000, SHOWN), (20_000, None)] {
            let (plain, mut packed) = (" ".repeat(padding) + BODY, Vec::new());
            let mut packer = flate2::read::GzEncoder::new(plain.as_bytes(), Default::default());
            packer.read_to_end(&mut packed).unwrap();
            assert_eq!(Head::timeout_in(&post("Content-Encoding: gzip\r\n", &packed)), expected);
        }
    }

    #[test]
    fn a_request_whose_end_is_in_question_is_refused_or_is_its_connections_last() {
        let framing = |version, headers: &str| {
            let head =
                format!("POST / HTTP/1.{version}\r\n{}\r\n\r\n", headers.replace('|', "\r\n"));
            let head = Head::parse(&head.into()).ok()?.unwrap();
            Some((head.body_bytes, head.keeps_alive))
        };
        for (version, headers, expected) in [
            (1, "a: b", Some((Some(0), true))),
            (1, "content-length: 3|content-length: 3", Some((Some(3), true))),
            (1, "content-length: 3|content-length: 4", None),
            (1, "content-length: +3", None),
            (1, "content-length:", None),
            (1, "content-length : 3", None),
            (1, "content-length: 99999999999999999999", None),
            (1, "transfer-encoding: Chunked", Some((None, true))),
            (1, "transfer-encoding: chunked|content-length: 3", Some((None, false))),
            (1, "transfer-encoding: chunked, gzip", None),
            (1, "connection: upgrade, Close", Some((Some(0), false))),
            (0, "transfer-encoding: chunked", None),
            (0, "a: b", Some((Some(0), false))),
            (0, "connection: keep-alive", Some((Some(0), true))),
        ] {
            assert_eq!(framing(version, headers), expected, "{headers}");
        }
    }
}
