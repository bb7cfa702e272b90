//! What a proxy and a frontend send each other.
//!
//! A connection begins as HTTP/1.1 on the frontend's HTTP port, and is upgraded to [`PROTOCOL`].
//! From then on it carries [frames], each with a head and the body of the request or the response
//! that the head describes.

mod frames;
mod pace;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use bytes::Bytes;
pub use frames::{Message, Part, Reader, prefix, write_all};
use hyper::header::{HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, Request, Uri};
pub use pace::Pace;
use serde::{Deserialize, Serialize};
use socket2::SockRef;

use crate::Protocol;

/// Any change to the frames needs a new number here, or a header by which both ends agree to it.
pub const PROTOCOL: &str = "tailcut-relay/2";
/// A header of the response that agrees to it, from a frontend that has `--tokens`.
pub const NEEDS_TOKENS: &str = "tailcut-needs-tokens";
/// A header that the request and the response must both have.
pub const CHECKSUMS: &str = "tailcut-checksums";
/// A header by which both ends agree to mark the pieces of long bodies. Release 0.5 does not have it.
pub const PIECES: &str = "tailcut-pieces";
/// A header by which both ends agree to the marks of a [`Pace`]. Release 0.6 does not have it.
pub const MARKS: &str = "tailcut-marks";
/// A header of a relayed response: how many photos wait at its frontend for a core, if any do.
pub const DECODING: &str = "tailcut-decoding";

/// More than either HTTP lets a caller send. Each costs far more memory and time than its bytes.
const MOST_HEADERS: usize = 512;

/// Run it beside a connection. What the kernel has been given cannot be overtaken, so that gets only
/// about so many `unsent_bytes`.
pub async fn keep_tuned(socket: impl AsFd, unsent_bytes: u32) -> Infallible {
    _ = SockRef::from(&socket).set_tcp_notsent_lowat(unsent_bytes);
    loop {
        _ = tailcut_wire::send_promptly(&socket);
        tokio::time::sleep(tailcut_wire::RESTART_BBR_EVERY).await;
    }
}

/// Times are in nanoseconds on the proxy's clock.
#[derive(Serialize, Deserialize)]
pub enum FromProxy {
    Call { id: u64, arrived: u64, sent_at: u64, receipt: Option<Bytes>, request: RequestHead },
    Cancel { id: u64 },
    Ping { sent_at: u64 },
    Mark,
}

/// The body of an `Alive`: each model's deadline for a request that names none. The model that
/// answers at `/classify` is also there with an empty name.
pub type Deadlines = BTreeMap<String, Duration>;

/// Follows the [`Deadlines`].
pub type Inventory = BTreeMap<String, Versions>;

/// Follows the [`Inventory`], and is empty if the frontend names none.
pub type Zone = String;

/// What a frontend has of one model.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Versions {
    /// The epoch of the model's settings. It grows when the model is undeployed, or deployed again.
    pub epoch: u64,
    /// None, if the store says that it was undeployed.
    pub versions: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum ToProxy {
    Alive { ready: bool, usual_timeout: Duration, point: u64 },
    Receipt { id: u64, receipt: Bytes, held: Duration, server: u64, timeout: Duration },
    Response { id: u64, response: ResponseHead },
    Echo,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RequestHead {
    pub protocol: Protocol,
    method: Bytes,
    target: Bytes,
    headers: Headers,
}

impl RequestHead {
    pub fn new(protocol: Protocol, head: &Parts) -> Self {
        let target = head.uri.path_and_query().map_or("/", |target| target.as_str());
        let [method, target] = [head.method.as_str(), target].map(|text| text.to_owned().into());
        Self { protocol, method, target, headers: Headers::new(&head.headers) }
    }

    pub fn to_request<B>(&self, body: B) -> io::Result<Request<B>> {
        let mut request = Request::new(body);
        *request.method_mut() = Method::from_bytes(&self.method).map_err(malformed)?;
        // What follows the host in `http://host?a` is no URI. One caller's odd target must not end
        // the connection for all, so it is left to find nothing at `/`.
        *request.uri_mut() = Uri::from_maybe_shared(self.target.clone()).unwrap_or_default();
        *request.headers_mut() = self.headers.parse()?;
        Ok(request)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ResponseHead {
    pub status: u16,
    pub headers: Headers,
    pub trailers: Option<Headers>,
}

impl From<&crate::http::Response> for ResponseHead {
    fn from(it: &crate::http::Response) -> Self {
        Self { status: it.status.as_u16(), headers: Headers::of(it.fields()), trailers: None }
    }
}

/// Lines of `name:value`, as neither can hold a line's end.
#[derive(Clone, Serialize, Deserialize)]
pub struct Headers(Bytes);

impl Headers {
    pub fn new(headers: &HeaderMap) -> Self {
        Self::of(headers.iter().map(|(name, value)| (name.as_ref(), value.as_bytes())))
    }

    /// Leaves out those that are about one connection.
    fn of<'a>(fields: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Self {
        let mut lines = Vec::with_capacity(256);
        for (name, value) in fields {
            if !matches!(name, b"connection" | b"upgrade" | b"transfer-encoding" | b"expect") {
                [name, b":", value, b"\n"].iter().for_each(|part| lines.extend(*part));
            }
        }
        Self(Bytes::copy_from_slice(&lines))
    }

    pub fn add(&mut self, name: &str, value: usize) {
        self.0 = [&self.0, format!("{name}:{value}\n").as_bytes()].concat().into();
    }

    pub fn parse(&self) -> io::Result<HeaderMap> {
        let mut headers = HeaderMap::new();
        for line in self.0.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()) {
            if headers.len() == MOST_HEADERS {
                return Err(malformed("a frame has too many headers"));
            }
            let mut parts = line.splitn(2, |&byte| byte == b':');
            let name = HeaderName::from_bytes(parts.next().unwrap_or_default());
            let value = HeaderValue::from_bytes(parts.next().unwrap_or_default());
            let added = headers.try_append(name.map_err(malformed)?, value.map_err(malformed)?);
            added.map_err(malformed)?;
        }
        Ok(headers)
    }
}

pub fn malformed(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
