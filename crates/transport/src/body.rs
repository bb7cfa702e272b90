//! Reads and decompresses request bodies, within bounds of size, time and memory.

use std::io::Read;
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flate2::read::{MultiGzDecoder, ZlibDecoder};
use http_body_util::BodyExt;
use hyper::HeaderMap;
use hyper::body::Body;
use hyper::header::HeaderValue;
use tailcut_core::frontend::Cause;

use crate::error::{Error, Reason};
use crate::memory::{Lease, SMALL_BYTES};
use crate::timeout::within;
use crate::{Limits, MAX_TIMEOUT, Origin};

/// Room for a message's model, id and parameters.
const START_BYTES: usize = 2 << 10;
/// A body of at most the first size, which holds at most the second, is decompressed in less time than
/// it takes to hand it to another thread.
const LIGHT_BYTES: (usize, usize) = (4 << 10, 16 << 10);
/// What a request holds at least while it is under way, apart from its body.
const REQUEST_BYTES: usize = 16 << 10;
/// What is set aside for the piece of a body that is being read.
const READ_BUFFER_BYTES: usize = 64 << 10;

/// Its time counts from now, since the time that it waited for us is no stall of the client's.
pub async fn read(
    body: impl Body<Data = Bytes>,
    limits: &Limits,
    lease: Lease,
    origin: &mut Origin,
) -> Result<Bytes, Error> {
    if !body.is_end_stream() {
        let length = body.size_hint().exact().map_or(usize::MAX, |it| it as usize);
        origin.reserve(REQUEST_BYTES + length.min(READ_BUFFER_BYTES))?;
    }
    // While we read nothing the client can send nothing, so a fresh last byte proves little.
    let mut longest_wait = origin.arrived.elapsed();
    // A fast uploader must not keep the thread from other queries. But a gRPC connection takes turns
    // already, and has reserved only what one turn brings. A relay hands over a few pieces at a time.
    let must_yield = !origin.is_reserved && origin.connection.is_some();
    let (mut trailers, came) = (None, AtomicUsize::new(0));
    // A relayed body that others have interrupted has not stalled.
    let relayed = origin.relayed_bytes.clone();
    let progress = relayed.as_deref().unwrap_or(&came);
    let reading =
        collect(body, limits.max_body_bytes(), lease, must_yield, &mut trailers, |bytes| {
            came.fetch_add(bytes, Relaxed);
            let now = Instant::now();
            longest_wait = longest_wait.max(now - origin.last_read());
            origin.uploaded = now - longest_wait;
        });
    let body = while_it_comes(limits.read_timeout(), progress, pin!(reading)).await;
    let body = body.unwrap_or_else(|| {
        let advice = format!(
            "the body was not complete after {} ms; send as many bytes as you declared, \
             without pausing",
            limits.read_timeout_ms
        );
        Err(origin.stalled(advice))
    })?;
    origin.trailers = trailers;
    origin.body_was_read();
    Ok(body)
}

/// Keeps none of it, and leaves its connection fit for the next request.
pub async fn discard(mut body: impl Body + Unpin, limits: &Limits) {
    let discard = async {
        while matches!(body.frame().await, Some(Ok(_))) && !body.is_end_stream() {
            // A fast uploader must not keep the thread from other queries.
            tokio::task::yield_now().await;
        }
    };
    within(limits.read_timeout(), discard).await;
}

/// Gives a body more `patience` each time that enough of it `came` in the last. A trickle gets none,
/// since it would hold its memory for nothing.
async fn while_it_comes<F: Future>(
    patience: Duration,
    came: &AtomicUsize,
    mut reading: Pin<&mut F>,
) -> Option<F::Output> {
    for _ in 0..MAX_TIMEOUT.as_millis().div_ceil(patience.as_millis()) {
        let before = came.load(Relaxed);
        let whole = within(patience, reading.as_mut()).await;
        if whole.is_some() || came.load(Relaxed) - before < SMALL_BYTES {
            return whole;
        }
    }
    None
}

/// Memory is charged as bytes arrive. If it went by the declared length, a client could take all
/// of it while sending nothing.
async fn collect(
    body: impl Body<Data = Bytes>,
    limit: usize,
    mut lease: Lease,
    must_yield: bool,
    trailers: &mut Option<Box<HeaderMap>>,
    mut on_chunk: impl FnMut(usize),
) -> Result<Bytes, Error> {
    if body.size_hint().lower() > limit as u64 {
        return Err(too_large("the body is", limit));
    }
    lease.could_hold(body.size_hint().lower() as usize)?;
    let (mut body, mut whole) = (pin!(body), Vec::new());
    while let Some(frame) = body.frame().await.map(Result::ok) {
        let frame = frame.ok_or_else(|| {
            Error::bad_input("the body was cut short; send as many bytes as you declared")
                .because(Cause::Client)
        })?;
        let chunk = match frame.into_data() {
            Ok(chunk) => chunk,
            Err(last) => {
                *trailers = last.into_trailers().ok().map(Box::new);
                continue;
            }
        };
        on_chunk(chunk.len());
        if whole.len() + chunk.len() > limit {
            return Err(too_large("the body is", limit));
        }
        lease.could_hold(whole.len() + chunk.len())?;
        lease.grow_to(whole.len() + chunk.len())?;
        if whole.is_empty() && body.is_end_stream() {
            return lease.attach(chunk);
        }
        // Growing by small steps would copy it again and again. What is set aside is counted, since
        // it may be memory that was in use before, and so much is set aside only once much has come.
        let needed = whole.len() + chunk.len();
        if let (true, Some(left)) = (needed > whole.capacity(), body.size_hint().exact()) {
            let room = needed + (left as usize).min(3 * needed);
            lease.grow_to(room)?;
            whole.reserve_exact(room - whole.len());
        }
        whole.extend_from_slice(&chunk);
        if must_yield && whole.len() > SMALL_BYTES {
            tokio::task::yield_now().await;
        }
    }
    lease.attach(whole.into())
}

pub fn too_large(what: &str, limit: usize) -> Error {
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

    /// As much of the start as can be had in microseconds, and so on the runtime's thread.
    pub fn start_of(self, body: &Bytes) -> Bytes {
        if let Some(whole) = self.decode_if_light(body) {
            return whole;
        }
        let (packed, mut plain) = (&body[..body.len().min(START_BYTES)], Vec::new());
        _ = self.decoder(packed).take(START_BYTES as u64).read_to_end(&mut plain);
        plain.into()
    }

    /// All of it, if that too takes only microseconds and it is sound.
    pub fn decode_if_light(self, body: &Bytes) -> Option<Bytes> {
        if self == Self::Identity {
            return Some(body.clone());
        }
        let (most, mut plain) = (LIGHT_BYTES.1, Vec::new());
        let decoder = (body.len() <= LIGHT_BYTES.0).then(|| self.decoder(body))?;
        let length = decoder.take(most as u64 + 1).read_to_end(&mut plain).ok()?;
        (length <= most).then(|| plain.into())
    }

    fn decoder(self, body: &[u8]) -> Box<dyn Read + '_> {
        match self {
            Self::Identity => Box::new(body),
            Self::Gzip => Box::new(MultiGzDecoder::new(body)),
            Self::Deflate => Box::new(ZlibDecoder::new(body)),
        }
    }

    /// Gives up beyond `limit`, so that a bomb costs no more than an honest body of that size.
    pub fn decode(
        self,
        body: &[u8],
        limit: usize,
        mut lease: Lease,
    ) -> Result<Option<Bytes>, Error> {
        let (mut decoder, mut plain) = (self.decoder(body), Vec::new());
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
