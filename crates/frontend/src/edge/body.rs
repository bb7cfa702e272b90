//! Reads and decompresses request bodies, within bounds of size, time and memory.

use std::io::Read;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use flate2::read::{MultiGzDecoder, ZlibDecoder};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::header::HeaderValue;

use super::Edge;
use super::error::{Error, Reason};

/// Bodies above this may not use the last quarter of the memory, so that a flood of large
/// uploads cannot shut out ordinary queries.
const SMALL_BYTES: usize = 256 << 10;

/// The bytes that all requests under way may hold.
pub struct Memory {
    held: AtomicUsize,
    limit: usize,
}

/// One request's part of the [`Memory`], given back when dropped.
pub struct Lease<'a> {
    memory: &'a Memory,
    bytes: usize,
}

impl Memory {
    pub fn new(limit: usize) -> Self {
        Self { held: AtomicUsize::new(0), limit }
    }

    pub fn lease(&self) -> Lease<'_> {
        Lease { memory: self, bytes: 0 }
    }
}

impl Lease<'_> {
    pub fn grow_to(&mut self, bytes: usize) -> Result<(), Error> {
        let Some(more @ 1..) = bytes.checked_sub(self.bytes) else { return Ok(()) };
        let Memory { held, limit } = self.memory;
        let limit = if bytes <= SMALL_BYTES { *limit } else { limit / 4 * 3 };
        held.fetch_update(Relaxed, Relaxed, |held| (held + more <= limit).then_some(held + more))
            .map(|_| self.bytes = bytes)
            .map_err(|_| {
                Error::overloaded(
                    "this frontend holds too many request bodies; retry later, \
                     or raise `--max-buffered-mb`",
                )
            })
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.memory.held.fetch_sub(self.bytes, Relaxed);
    }
}

impl Edge {
    pub(super) async fn read_body(
        &self,
        body: Incoming,
        arrived: Instant,
        lease: &mut Lease<'_>,
    ) -> Result<Bytes, Error> {
        let until = arrived + self.settings.read_timeout();
        let reading = collect(body, self.settings.max_body_bytes(), lease);
        tokio::time::timeout_at(until.into(), reading).await.unwrap_or_else(|_| {
            let advice = format!(
                "the body was not complete after {} ms; send as many bytes as you declared, \
                 without pausing",
                self.settings.read_timeout_ms
            );
            Err(Error::new(Reason::Stalled, advice))
        })
    }
}

/// Memory is charged as bytes arrive. If it went by the declared length, a client could take all
/// of it while sending nothing.
async fn collect(mut body: Incoming, limit: usize, lease: &mut Lease<'_>) -> Result<Bytes, Error> {
    if body.size_hint().lower() > limit as u64 {
        return Err(too_large("the body is", limit));
    }
    let mut whole = Vec::new();
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|_| {
            Error::bad_input("the body was cut short; send as many bytes as you declared")
        })?;
        let Ok(chunk) = frame.into_data() else { continue };
        if whole.len() + chunk.len() > limit {
            return Err(too_large("the body is", limit));
        }
        lease.grow_to(whole.len() + chunk.len())?;
        if whole.is_empty() && body.is_end_stream() {
            return Ok(chunk);
        }
        whole.extend_from_slice(&chunk);
        if whole.len() > SMALL_BYTES {
            // A fast uploader must not keep the thread from other queries.
            tokio::task::yield_now().await;
        }
    }
    Ok(whole.into())
}

fn too_large(what: &str, limit: usize) -> Error {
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

    /// Stops at `limit`, so that a bomb costs no more than an honest body of that size.
    pub fn decode(self, body: Bytes, limit: usize) -> Result<Bytes, Error> {
        let decoder: Box<dyn Read> = match self {
            Self::Identity => return Ok(body),
            Self::Gzip => Box::new(MultiGzDecoder::new(&body[..])),
            Self::Deflate => Box::new(ZlibDecoder::new(&body[..])),
        };
        let mut plain = Vec::new();
        decoder.take(limit as u64 + 1).read_to_end(&mut plain).map_err(|error| {
            Error::bad_input(format!(
                "the body does not decompress ({error}); send all of it, in the declared encoding"
            ))
        })?;
        if plain.len() > limit {
            return Err(too_large("the body decompresses to", limit));
        }
        Ok(plain.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_bodies_leave_room_for_small_ones_and_give_it_back() {
        let memory = Memory::new(4 << 20);
        let mut hog = memory.lease();
        hog.grow_to(3 << 20).unwrap();
        assert!(memory.lease().grow_to(SMALL_BYTES + 1).is_err());
        memory.lease().grow_to(SMALL_BYTES).unwrap();
        drop(hog);
        assert_eq!(memory.held.load(Relaxed), 0);
    }
}
