//! `ModelStreamInfer`: many requests in one call, each with its own deadline and its own outcome.

use std::collections::{BTreeMap, VecDeque};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Instant;

use bytes::{Buf, Bytes};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use http_body_util::BodyExt;
use hyper::HeaderMap;
use tailcut_core::frontend::Refusal;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep_until, timeout_at};

use super::proto::infer_parameter::Choice;
use super::proto::{InferParameter, ModelInferResponse, ModelStreamInferResponse};
use super::{RequestBody, Response, describe, infer, many, unpack};
use crate::edge::activity::Busy;
use crate::edge::body::too_large;
use crate::edge::error::{Error, Reason};
use crate::edge::memory::{Memory, SMALL_BYTES};
use crate::edge::relay::ProxyCall;
use crate::edge::{Caller, Edge};

pub const METHOD: &str = "ModelStreamInfer";
/// Beyond this many requests without a response, the next is left unread.
const AT_ONCE: usize = 1024;
/// A flag for compression, and the message's length.
const PREFIX_BYTES: usize = 5;

/// What a stream needs of its connection, which it finds among the request's extensions.
#[derive(Clone)]
pub struct StreamContext {
    /// Keeps the connection from looking idle, and so a drain from cutting it short.
    pub _busy: Arc<Busy>,
    pub stopping: watch::Receiver<bool>,
}

pub fn answer(edge: Arc<Edge>, request: hyper::Request<impl RequestBody>) -> Response {
    let (sender, mut responses) = mpsc::channel(16);
    // On a task of its own, since hyper stops polling the body of a client that does not read.
    let serving = tokio::spawn(ProxyCall::keep(async move {
        let ending = serve(&edge, request, sender).await;
        ending.inspect_err(|error| edge.dispatcher.meter.count_error(error.reason.word()))
    }));
    let failure = serving.into_stream().filter_map(async |ending| match ending {
        Ok(ending) => ending.err().map(|error| Err(describe(&error))),
        Err(_) => Some(Err(tonic::Status::internal("the stream has failed; open another"))),
    });
    many(stream::poll_fn(move |context| responses.poll_recv(context)).map(Ok).chain(failure))
}

/// However the stream ends, the requests that were read get their responses first.
async fn serve(
    edge: &Edge,
    request: hyper::Request<impl RequestBody>,
    client: mpsc::Sender<ModelStreamInferResponse>,
) -> Result<(), Error> {
    let (mut head, body) = request.into_parts();
    let mut context = head.extensions.remove::<StreamContext>();
    let mut stop = pin!(async {
        let Some(StreamContext { stopping, .. }) = &mut context else {
            return std::future::pending().await;
        };
        _ = stopping.wait_for(|&stopping| stopping).await;
    });
    let memory = edge.memory_of(edge.access.tenant(&head.headers)?);
    let reader = Reader { edge, memory, body: Box::pin(body), chunk: Bytes::new() };
    let mut messages = pin!(stream::try_unfold(reader, Reader::next).enumerate());
    let (mut running, mut outbox, mut ending) = (FuturesUnordered::new(), Outbox::new(), None);

    while ending.is_none() || running.len() + outbox.len() > 0 {
        let is_reading = ending.is_none() && running.len() + outbox.len() < AT_ONCE;
        let give_up = outbox.moved_at + edge.settings.read_timeout();
        tokio::select! {
            biased;
            () = client.closed() => break,
            Ok(place) = client.reserve(), if outbox.has_ready() => place.send(outbox.pop()),
            Some((turn, response)) = running.next() => outbox.push(turn, response),
            () = &mut stop, if ending.is_none() => {
                let advice = "this frontend is stopping; open another stream, and send again \
                              whatever has had no response";
                ending = Some(Err(Error::new(Reason::Refused(Refusal::Unavailable), advice)));
            }
            message = messages.next(), if is_reading => match message {
                Some((turn, Ok((message, arrived)))) => {
                    let response = respond(edge, &head.headers, message, arrived);
                    running.push(response.map(move |response| (turn, response)));
                }
                Some((_, Err(error))) => ending = Some(Err(error)),
                None => ending = Some(Ok(())),
            },
            () = sleep_until(give_up.into()), if outbox.has_ready() => {
                let advice = "the stream's responses were left unread; read them as they come";
                return Err(Error::new(Reason::Stalled, advice));
            }
        }
    }
    ending.unwrap_or(Ok(()))
}

/// As in Triton, a request's failure is a message, and the stream goes on.
async fn respond(
    edge: &Edge,
    headers: &HeaderMap,
    framed: Bytes,
    arrived: Instant,
) -> ModelStreamInferResponse {
    let mut id = infer::peek(&framed.slice(PREFIX_BYTES..)).id;
    let outcome = async {
        // The token may have been withdrawn since the stream began.
        let caller = Caller::new(edge.access.tenant(headers)?, arrived);
        // The call's own deadline is for the whole stream, so it is no request's `timeout`.
        let call = unpack(edge, headers, framed, caller, None).await?;
        id = infer::peek(&call.message).id;
        infer::answer(edge, headers, call, infer::response).await
    };
    let (mut response, error_message) = match outcome.await {
        Ok(response) => (response, String::new()),
        Err(error) => {
            edge.dispatcher.meter.count_error(error.reason.word());
            (ModelInferResponse { id, ..Default::default() }, error.to_string())
        }
    };
    let yes = InferParameter { choice: Some(Choice::BoolParam(true)) };
    response.parameters.insert("triton_final_response".into(), yes);
    ModelStreamInferResponse { error_message, infer_response: Some(response) }
}

/// Responses on their way out. One with an `id` leaves at once, so that a straggler holds up nobody.
/// A client can tell the others apart only by their order, so they wait their turn.
struct Outbox {
    ready: VecDeque<ModelStreamInferResponse>,
    /// By turn. `None` marks one that has gone ahead.
    early: BTreeMap<usize, Option<ModelStreamInferResponse>>,
    held: usize,
    next_turn: usize,
    moved_at: Instant,
}

impl Outbox {
    fn new() -> Self {
        let (ready, early) = Default::default();
        Self { ready, early, held: 0, next_turn: 0, moved_at: Instant::now() }
    }

    fn len(&self) -> usize {
        self.held
    }

    fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    fn push(&mut self, turn: usize, response: ModelStreamInferResponse) {
        if self.ready.is_empty() {
            self.moved_at = Instant::now();
        }
        self.held += 1;
        if response.infer_response.as_ref().is_some_and(|it| it.id.is_empty()) {
            self.early.insert(turn, Some(response));
        } else {
            self.early.insert(turn, None);
            self.ready.push_back(response);
        }
        while let Some(response) = self.early.remove(&self.next_turn) {
            self.ready.extend(response);
            self.next_turn += 1;
        }
    }

    fn pop(&mut self) -> ModelStreamInferResponse {
        (self.held, self.moved_at) = (self.held - 1, Instant::now());
        self.ready.pop_front().expect("one was ready")
    }
}

/// Cuts a body into messages, each within the bounds of size, time and memory that a body has.
struct Reader<'a, B> {
    edge: &'a Edge,
    memory: &'a Arc<Memory>,
    body: Pin<Box<B>>,
    /// Read from the body, and not yet part of a message.
    chunk: Bytes,
}

impl<B: RequestBody> Reader<'_, B> {
    /// A message with its prefix, and when it began to arrive. The wait for that has no limit.
    async fn next(mut self) -> Result<Option<((Bytes, Instant), Self)>, Error> {
        if !self.fill().await? {
            return Ok(None);
        }
        let arrived = Instant::now();
        let until = arrived + self.edge.settings.read_timeout();
        let message = timeout_at(until.into(), self.message()).await.map_err(|_| {
            Error::new(Reason::Stalled, "a message stopped arriving; send each without pausing")
        })??;
        Ok(Some(((message, arrived), self)))
    }

    async fn message(&mut self) -> Result<Bytes, Error> {
        let (mut lease, limit) = (self.memory.lease(), self.edge.settings.max_body_bytes());
        let (mut message, mut length) = (Vec::new(), PREFIX_BYTES);
        while message.len() < length {
            if !self.fill().await? {
                return Err(Error::bad_input("the stream ends within a message; send all of it"));
            }
            message.extend_from_slice(
                &self.chunk.split_to(self.chunk.len().min(length - message.len())),
            );
            if message.len() == PREFIX_BYTES {
                length += (&message[1..]).get_u32() as usize;
            }
            if length > limit {
                return Err(too_large("a message is", limit));
            }
            lease.grow_to(message.len())?;
            if message.len() > SMALL_BYTES {
                tokio::task::yield_now().await;
            }
        }
        lease.attach(message.into())
    }

    /// Whether there is more to read.
    async fn fill(&mut self) -> Result<bool, Error> {
        while self.chunk.is_empty() {
            let Some(frame) = self.body.frame().await else { return Ok(false) };
            let frame =
                frame.map_err(|_| Error::new(Reason::Gone, "the client reset its stream"))?;
            self.chunk = frame.into_data().unwrap_or_default();
        }
        Ok(true)
    }
}
