//! Lets a proxy take a request, and turn one down, just as a frontend does.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Body;
use hyper::header::CONTENT_ENCODING;
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use tailcut_core::frontend::Refusal;

use crate::edge::body::{Encoding, collect, too_large};
pub use crate::edge::error::{Error, Reason};
use crate::edge::memory::Memory;
use crate::edge::{Protocol, grpc, http};

const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Intake {
    memory: Arc<Memory>,
    max_body_bytes: usize,
}

impl Intake {
    pub fn new(max_body_bytes: usize, max_buffered_bytes: usize) -> Self {
        Self { memory: Memory::new(max_buffered_bytes), max_body_bytes }
    }

    /// The bytes count against the memory for as long as they live.
    pub async fn read(&self, body: impl Body<Data = Bytes>) -> Result<Bytes, Error> {
        let reading = collect(body, self.max_body_bytes, self.memory.lease(), || ());
        tokio::time::timeout(READ_TIMEOUT, reading).await.unwrap_or_else(|_| {
            let advice = "the body stopped arriving; send as many bytes as you declared";
            Err(Error::new(Reason::Stalled, advice))
        })
    }

    pub fn check_size(&self, bytes: usize) -> Result<(), Error> {
        let limit = self.max_body_bytes;
        if bytes > limit { Err(too_large("the message is", limit)) } else { Ok(()) }
    }

    /// The timeout that a request names. A mistake in it is for the frontend to explain.
    pub async fn timeout(
        &self,
        protocol: Protocol,
        head: &Parts,
        body: &Bytes,
    ) -> Option<Duration> {
        match protocol {
            Protocol::Http => {
                let encoding = Encoding::from_header(head.headers.get(CONTENT_ENCODING)).ok()?;
                http::peek_timeout(head, &self.plain(body.clone(), encoding).await?)
            }
            Protocol::Grpc => {
                let (message, encoding) = grpc::unframe(&head.headers, body.clone()).ok()?;
                grpc::peek_timeout(head, &self.plain(message, encoding).await?)
            }
        }
    }

    async fn plain(&self, body: Bytes, encoding: Encoding) -> Option<Bytes> {
        if encoding == Encoding::Identity {
            return Some(body);
        }
        let (limit, lease) = (self.max_body_bytes, self.memory.lease());
        tokio::task::spawn_blocking(move || encoding.decode(&body, limit, lease))
            .await
            .ok()?
            .ok()?
    }
}

pub fn error_response(protocol: Protocol, error: &Error) -> hyper::Response<Full<Bytes>> {
    match protocol {
        Protocol::Http => http::describe(error),
        Protocol::Grpc => grpc::describe(error).into_http(),
    }
}

/// The refusal that a frontend's response stands for, if another frontend might do better.
pub fn refusal_in(status: StatusCode, headers: &HeaderMap) -> Option<Refusal> {
    // One that has not been warned yet would give the input two more servers.
    if headers.get("reason").is_some_and(|reason| reason == Refusal::Quarantined.reason()) {
        return None;
    }
    let code = headers.get("grpc-status").map(|code| tonic::Code::from_bytes(code.as_bytes()));
    [Refusal::Overloaded, Refusal::Unavailable, Refusal::Deadline].into_iter().find(|&refusal| {
        let (http, grpc) = Reason::Refused(refusal).statuses();
        status == http || code == Some(grpc)
    })
}
