//! Reads and decompresses request bodies, within bounds of size, time and memory.

use std::io::Read;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use flate2::read::{MultiGzDecoder, ZlibDecoder};
use http_body_util::BodyExt;
use hyper::body::Body;
use hyper::header::HeaderValue;
use tailcut_core::frontend::Tenant;

use super::arrival::Arrival;
use super::error::{Error, Reason};
use super::memory::{Lease, Memory, SMALL_BYTES};
use super::workers::Work;
use super::{Caller, Edge};

/// Decompressing this much takes a few milliseconds.
const SMALL_INFLATED_BYTES: usize = 1 << 20;

impl Edge {
    pub(super) fn memory_of(&self, tenant: Tenant) -> &Arc<Memory> {
        self.memory_parts.get(&tenant).unwrap_or(&self.memory)
    }

    pub(super) async fn read_body(
        &self,
        body: impl Body<Data = Bytes>,
        caller: &mut Caller,
        arrival: &Arrival,
    ) -> Result<Bytes, Error> {
        // Not from its arrival: the time that it waited for us is no stall of the client's.
        let until = Instant::now() + self.settings.read_timeout();
        // While we read nothing the client can send nothing, so a fresh last byte proves little.
        let mut longest_wait = caller.arrived.elapsed();
        let lease = self.memory_of(caller.tenant).lease();
        let reading = collect(body, self.settings.max_body_bytes(), lease, || {
            let now = Instant::now();
            longest_wait = longest_wait.max(now - arrival.get());
            caller.uploaded = now - longest_wait;
        });
        tokio::time::timeout_at(until.into(), reading).await.unwrap_or_else(|_| {
            let advice = format!(
                "the body was not complete after {} ms; send as many bytes as you declared, \
                 without pausing",
                self.settings.read_timeout_ms
            );
            Err(Error::new(Reason::Stalled, advice))
        })
    }

    /// A body's size says little of what it holds. So each gets one try as small work, and one that
    /// turns out to be large, as a bomb does, starts again behind the other large ones.
    pub(super) async fn decompress(
        &self,
        body: Bytes,
        encoding: Encoding,
        tenant: Tenant,
        deadline: Instant,
    ) -> Result<Bytes, Error> {
        if encoding == Encoding::Identity {
            return Ok(body);
        }
        let attempt = |work, limit| {
            let (body, lease) = (body.clone(), self.memory_of(tenant).lease());
            let job = move || encoding.decode(&body, limit, lease);
            Box::pin(self.workers.run(work, tenant, deadline, job))
        };
        if body.len() <= SMALL_INFLATED_BYTES
            && let Some(plain) = attempt(Work::Tensor, SMALL_INFLATED_BYTES).await?
        {
            return Ok(plain);
        }
        let limit = self.settings.max_body_bytes();
        let plain = attempt(Work::LargeTensor, limit).await?;
        plain.ok_or_else(|| too_large("the body decompresses to", limit))
    }
}

/// Memory is charged as bytes arrive. If it went by the declared length, a client could take all
/// of it while sending nothing.
pub(super) async fn collect(
    body: impl Body<Data = Bytes>,
    limit: usize,
    mut lease: Lease,
    mut on_chunk: impl FnMut(),
) -> Result<Bytes, Error> {
    if body.size_hint().lower() > limit as u64 {
        return Err(too_large("the body is", limit));
    }
    let (mut body, mut whole) = (pin!(body), Vec::new());
    while let Some(frame) = body.frame().await.map(Result::ok) {
        let frame = frame.ok_or_else(|| {
            Error::bad_input("the body was cut short; send as many bytes as you declared")
        })?;
        let Ok(chunk) = frame.into_data() else { continue };
        on_chunk();
        if whole.len() + chunk.len() > limit {
            return Err(too_large("the body is", limit));
        }
        lease.grow_to(whole.len() + chunk.len())?;
        if whole.is_empty() && body.is_end_stream() {
            return lease.attach(chunk);
        }
        whole.extend_from_slice(&chunk);
        if whole.len() > SMALL_BYTES {
            // A fast uploader must not keep the thread from other queries.
            tokio::task::yield_now().await;
        }
    }
    lease.attach(whole.into())
}

pub(super) fn too_large(what: &str, limit: usize) -> Error {
    let advice = format!(
        "{what} over {} MiB; send fewer rows or a smaller photo, or raise `--max-body-mb`",
        limit >> 20
    );
    Error::new(Reason::TooLarge, advice)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Encoding {
    Identity,
    Gzip,
    Deflate,
}

impl Encoding {
    pub fn from_header(header: Option<&HeaderValue>) -> Result<Self, Error> {
        match header.map(|value| value.as_bytes().to_ascii_lowercase()).as_deref() {
            None | Some(b"identity") => Ok(Self::Identity),
            Some(b"gzip") => Ok(Self::Gzip),
            Some(b"deflate") => Ok(Self::Deflate),
            Some(_) => Err(Error::new(
                Reason::UnknownEncoding,
                "the body's encoding is not supported; use gzip, deflate or none",
            )),
        }
    }

    /// Gives up beyond `limit`, so that a bomb costs no more than an honest body of that size.
    pub(super) fn decode(
        self,
        body: &[u8],
        limit: usize,
        mut lease: Lease,
    ) -> Result<Option<Bytes>, Error> {
        let mut decoder: Box<dyn Read> = match self {
            Self::Identity => Box::new(body),
            Self::Gzip => Box::new(MultiGzDecoder::new(body)),
            Self::Deflate => Box::new(ZlibDecoder::new(body)),
        };
        let mut plain = Vec::new();
        while plain.len() <= limit {
            lease.grow_to(plain.len())?;
            let read = (&mut decoder).take(SMALL_BYTES as u64).read_to_end(&mut plain);
            let read = read.map_err(|error| {
                Error::bad_input(format!(
                    "the body does not decompress ({error}); send all of it, in the declared encoding"
                ))
            })?;
            if read == 0 {
                return lease.attach(plain.into()).map(Some);
            }
        }
        Ok(None)
    }
}
