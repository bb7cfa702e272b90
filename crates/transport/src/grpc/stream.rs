//! `ModelStreamInfer`: many requests in one call, each with its own deadline and its own outcome.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use bytes::{Buf, Bytes, BytesMut};
use futures::stream::{FuturesOrdered, FuturesUnordered};
use futures::{FutureExt, StreamExt, stream};
use hyper::body::Frame;
use hyper::header::HeaderValue;
use prost::Message;
use tailcut_core::frontend::Refusal;
use tokio::sync::mpsc;
use tokio::time::{timeout, timeout_at};

use super::proto::infer_parameter::Choice;
use super::proto::{InferParameter, ModelInferResponse, ModelStreamInferResponse};
use super::{PREFIX_BYTES, RequestBody, Response, ending, frame, peek, respond};
use crate::body::too_large;
use crate::error::{Error, Reason};
use crate::memory::{Lease, Memory, SMALL_BYTES};
use crate::{Limits, Origin};

pub const METHOD: &str = "ModelStreamInfer";
/// Beyond this many requests without a response, the next is left unread.
const AT_ONCE: usize = 1024;

/// As in Triton, a request's failure is a message, and the stream goes on.
pub fn response(id: String, outcome: Result<ModelInferResponse, impl ToString>) -> Frame<Bytes> {
    let (mut response, error_message) = match outcome {
        Ok(response) => (response, String::new()),
        Err(error) => (ModelInferResponse { id, ..Default::default() }, error.to_string()),
    };
    let yes = InferParameter { choice: Some(Choice::BoolParam(true)) };
    response.parameters.insert("triton_final_response".into(), yes);
    frame(&ModelStreamInferResponse { error_message, infer_response: Some(response) })
}

/// The reason in a [`response`], if it is a failure.
pub fn reason_in(framed: &[u8]) -> Option<HeaderValue> {
    // Only a failure begins with its first field, so no answer is decoded.
    let failure = framed.get(PREFIX_BYTES..).filter(|it| it.starts_with(&[1 << 3 | 2]))?;
    ModelStreamInferResponse::decode(failure).ok()?.error_message.split(':').next()?.parse().ok()
}

/// The `id` of a message that still has its prefix. That of a compressed one cannot be seen.
pub fn id_of(framed: &Bytes) -> String {
    peek(&framed.slice(PREFIX_BYTES..)).id
}

/// Calls `answer` with each message and its prefix, and `failed` if the stream as a whole does.
pub fn serve<F: Future<Output = Frame<Bytes>> + Send>(
    reader: Reader<impl RequestBody>,
    answer: impl Fn(Bytes, Origin) -> F + Send + 'static,
    failed: impl FnOnce(&Error) + Send + 'static,
) -> Response {
    let (sender, mut responses) = mpsc::channel(16);
    // On a task of its own, since hyper stops polling the body of a client that does not read.
    let serving = tokio::spawn(async { run(reader, answer, sender).await.inspect_err(failed) });
    let last = serving.map(|outcome| {
        let advice = "the stream has failed; open another";
        let panicked = |_| Err(Error::new(Reason::Refused(Refusal::Unavailable), advice));
        ending(outcome.unwrap_or_else(panicked).as_ref().copied())
    });
    respond(stream::poll_fn(move |cx| responses.poll_recv(cx)).chain(last.into_stream()))
}

/// However the stream ends, the requests that were read get their responses first.
async fn run<F: Future<Output = Frame<Bytes>>>(
    reader: Reader<impl RequestBody>,
    answer: impl Fn(Bytes, Origin) -> F,
    client: mpsc::Sender<Frame<Bytes>>,
) -> Result<(), Error> {
    // The reader goes at the end of its input, when the connection must not look idle yet.
    let (origin, patience) =
        (reader.origin.of_message(Instant::now()), reader.limits.read_timeout());
    let (mut stop, mut ending) = (pin!(origin.stopping()), None);
    let mut messages = pin!(stream::try_unfold(reader, Reader::next));
    // A response with an `id` leaves at once, so that a straggler holds up nobody. A client can tell
    // the others apart only by their order, so they keep it.
    let (mut named, mut nameless) = (FuturesUnordered::new(), FuturesOrdered::new());

    while ending.is_none() || named.len() + nameless.len() > 0 {
        let is_reading = ending.is_none() && named.len() + nameless.len() < AT_ONCE;
        let response = tokio::select! {
            biased;
            () = client.closed() => break,
            Some(response) = nameless.next() => response,
            Some(response) = named.next() => response,
            () = &mut stop, if ending.is_none() => {
                let advice = "this process is stopping; open another stream, and send again \
                              whatever has had no response";
                ending = Some(Err(Error::new(Reason::Refused(Refusal::Unavailable), advice)));
                continue;
            }
            message = messages.next(), if is_reading => {
                match message {
                    Some(Ok((it, origin))) if id_of(&it).is_empty() => nameless.push_back(answer(it, origin)),
                    Some(Ok((it, origin))) => named.push(answer(it, origin)),
                    Some(Err(error)) => ending = Some(Err(error)),
                    None => ending = Some(Ok(())),
                }
                continue;
            }
        };
        if timeout(patience, client.send(response)).await.is_err() {
            let advice = "the stream's responses were left unread; read them as they come";
            return Err(Error::new(Reason::Stalled, advice));
        }
    }
    ending.unwrap_or(Ok(()))
}

/// Cuts a body into messages, each within the bounds of size, time and memory that a body has.
pub struct Reader<B> {
    body: Pin<Box<B>>,
    origin: Origin,
    limits: Limits,
    memory: Arc<Memory>,
    /// Taken from the body, and not yet part of a message.
    buffer: BytesMut,
    lease: Lease,
    /// When the bytes came that were last taken, and when there were no more to take.
    arrived: Instant,
    emptied: Instant,
    has_ended: bool,
}

impl<B: RequestBody> Reader<B> {
    pub fn new(body: B, origin: Origin, limits: Limits, memory: Arc<Memory>) -> Self {
        let (body, buffer, lease) = (Box::pin(body), BytesMut::new(), memory.lease());
        let (arrived, emptied) = (origin.arrived, origin.arrived);
        Self { body, origin, limits, memory, buffer, lease, arrived, emptied, has_ended: false }
    }

    /// A message with its prefix, once it has its turn. The wait for its first byte has no limit.
    async fn next(mut self) -> Result<Option<((Bytes, Origin), Self)>, Error> {
        if self.buffer.is_empty() && !self.fill().await? {
            return Ok(None);
        }
        let (arrived, until) = (self.arrived, Instant::now() + self.limits.read_timeout());
        let message = timeout_at(until.into(), self.message()).await.map_err(|_| {
            Error::new(Reason::Stalled, "a message stopped arriving; send each without pausing")
        })??;
        let mut origin = self.origin.of_message(arrived);
        origin.take_turn().await;
        Ok(Some(((message, origin), self)))
    }

    fn next_length(&self) -> usize {
        PREFIX_BYTES + self.buffer.get(1..PREFIX_BYTES).map_or(0, |mut it| it.get_u32()) as usize
    }

    async fn message(&mut self) -> Result<Bytes, Error> {
        let limit = self.limits.max_body_bytes();
        loop {
            let length = self.next_length();
            if length > limit {
                return Err(too_large("a message is", limit));
            } else if length <= self.buffer.len() {
                // A slice keeps all of its buffer alive, and only the slice would be counted.
                let (message, is_large) = (self.buffer.split_to(length), length > SMALL_BYTES);
                let message = if is_large { message.freeze() } else { message.to_vec().into() };
                if is_large || self.buffer.len() < self.next_length() {
                    self.buffer = BytesMut::from(&self.buffer[..]);
                }
                self.lease = self.memory.lease();
                self.lease.grow_to(self.buffer.len())?;
                return self.memory.hold(message);
            } else if !self.fill().await? {
                return Err(Error::bad_input("the stream ends within a message; send all of it"));
            } else if self.buffer.len() > SMALL_BYTES {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Takes all that has come, and returns whether there was anything. What we had to wait for has
    /// just been read from the socket. Of what waited for us, we know only that it came since the
    /// last time.
    async fn fill(&mut self) -> Result<bool, Error> {
        let (before, mut has_waited) = (self.buffer.len(), false);
        poll_fn(|cx| {
            while !self.has_ended {
                match self.body.as_mut().poll_frame(cx) {
                    Poll::Ready(Some(Ok(it))) => self.buffer.extend(it.into_data()),
                    Poll::Ready(Some(Err(_))) => return Poll::Ready(Err(Error::gone())),
                    Poll::Ready(None) => self.has_ended = true,
                    Poll::Pending if self.buffer.len() > before => break,
                    Poll::Pending => {
                        has_waited = true;
                        return Poll::Pending;
                    }
                }
            }
            Poll::Ready(Ok(()))
        })
        .await?;
        self.arrived = if has_waited { self.origin.last_read() } else { self.emptied };
        self.emptied = self.origin.last_read();
        self.lease.grow_to(self.buffer.len())?;
        Ok(self.buffer.len() > before)
    }
}
