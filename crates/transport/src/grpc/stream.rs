//! `ModelStreamInfer`: many requests in one call, each with its own deadline and its own outcome.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Fuse, FusedFuture};
use futures::stream::{FuturesOrdered, FuturesUnordered};
use futures::{FutureExt, StreamExt, stream};
use hyper::body::Frame;
use hyper::header::HeaderValue;
use prost::Message;
use tokio::sync::{Notify, mpsc};
use tokio::time::timeout;

use super::proto::infer_parameter::Choice;
use super::proto::{InferParameter, ModelInferResponse, ModelStreamInferResponse};
pub use super::reader::{Reader, Received};
use super::{PREFIX_BYTES, RequestBody, Response, ending, framed, respond};
use crate::connection::SpareCall;
use crate::error::{Error, Reason};
use crate::shortage::Shortages;
use crate::timeout::within;
use crate::{Connection, Due, charged};

pub const METHOD: &str = "ModelStreamInfer";
/// Beyond this many requests without a response, the next is left unread.
const AT_ONCE: usize = 1024;
/// The stream stands still once so many responses wait for its connection's task. On a busy thread
/// that task's turn is milliseconds away, and refusals would fall behind the messages.
const FINISHED_AT_ONCE: usize = 256;
/// While any wait, it also does once they and those to come would take one part in this many of the memory.
const MEMORY_PARTS: usize = 5;
/// That does not hold once its client has taken none for this long. It may read only when it has sent all.
const PAUSE: Duration = Duration::from_millis(500);

/// As in Triton, a request's failure is a message, and the stream goes on.
pub fn response(id: String, outcome: Result<ModelInferResponse, impl ToString>) -> Bytes {
    let (mut response, error_message) = match outcome {
        Ok(response) => (response, String::new()),
        Err(error) => (ModelInferResponse { id, ..Default::default() }, error.to_string()),
    };
    let yes = InferParameter { choice: Some(Choice::BoolParam(true)) };
    response.parameters.insert("triton_final_response".into(), yes);
    framed(&ModelStreamInferResponse { error_message, infer_response: Some(response) })
}

/// The reason in a [`response`], if it is a failure.
pub fn reason_in(framed: &[u8]) -> Option<HeaderValue> {
    // Only a failure begins with its first field, so no answer is decoded.
    let failure = framed.get(PREFIX_BYTES..).filter(|it| it.starts_with(&[1 << 3 | 2]))?;
    ModelStreamInferResponse::decode(failure).ok()?.error_message.split(':').next()?.parse().ok()
}

/// A response on its way to the client.
struct Finished {
    id: String,
    due: Due,
    frame: Frame<Bytes>,
    _call: Option<SpareCall>,
}

impl Finished {
    /// It may have waited behind others, so it is held to its deadline as it leaves.
    fn leave(self) -> Frame<Bytes> {
        match self.due.check_before_write() {
            Err(late) if self.frame.data_ref().is_some_and(|it| reason_in(it).is_none()) => {
                Frame::data(response(self.id, Err(late)))
            }
            _ => self.frame,
        }
    }
}

/// Calls `answer` with each message, and `failed` if the stream as a whole does. It reads no more
/// once `forbidden` ends.
pub fn serve<F: Future<Output = Frame<Bytes>> + Send>(
    reader: Reader<impl RequestBody>,
    answer: impl Fn(Received) -> F + Send + 'static,
    forbidden: impl Future<Output = Error> + Send + 'static,
    failed: impl FnOnce(&Error) + Send + 'static,
) -> Response {
    let (sender, mut responses) = mpsc::channel(FINISHED_AT_ONCE);
    let taken = Arc::new(Notify::new());
    let on_taken = taken.clone();
    // On a task of its own, since the body is not polled while its client does not read.
    let serving = async { run(reader, answer, forbidden, sender, taken).await.inspect_err(failed) };
    let last = tokio::spawn(charged(serving)).map(|outcome| {
        let advice = "the stream has failed; open another";
        let panicked = |_| Err(Error::unavailable(advice));
        ending(outcome.unwrap_or_else(panicked).as_ref().copied())
    });
    let responses = stream::poll_fn(move |cx| responses.poll_recv(cx)).map(Finished::leave);
    respond(responses.inspect(move |_| on_taken.notify_one()).chain(last.into_stream()))
}

/// However the stream ends, the requests that were read get their responses first.
async fn run<F: Future<Output = Frame<Bytes>>>(
    reader: Reader<impl RequestBody>,
    answer: impl Fn(Received) -> F,
    forbidden: impl Future<Output = Error>,
    client: mpsc::Sender<Finished>,
    taken: Arc<Notify>,
) -> Result<(), Error> {
    let (patience, mut forbidden, mut ending) = (reader.patience(), pin!(forbidden), None);
    let (most_bytes, mut response_bytes) = (reader.memory().limit() / MEMORY_PARTS, 0);
    let mut messages = pin!(stream::try_unfold(reader, Reader::next));
    let answer = move |message: Received, _call| {
        let (id, due) = (message.id.clone(), message.origin.due.clone());
        answer(message).map(|frame| Finished { id, due, frame, _call })
    };
    // A response with an `id` leaves at once, so that a straggler holds up nobody. A client can tell
    // the others apart only by their order, so they keep it.
    let (mut named, mut nameless) = (FuturesUnordered::new(), FuturesOrdered::new());
    // Each request counts as an open call. If there is no room for one, the next waits for it to end.
    let (mut at_once, mut has_paused) = (AT_ONCE, false);
    // While its client does not read, neither does the stream, but the requests under way go on.
    let (mut finished, mut sending) = (VecDeque::new(), pin!(Fuse::terminated()));

    loop {
        if sending.is_terminated()
            && let Some(response) = finished.pop_front()
        {
            sending.set(send(&client, response, patience).fuse());
        }
        let (under_way, is_sending) = (named.len() + nameless.len(), !sending.is_terminated());
        if ending.is_some() && under_way == 0 && !is_sending {
            break;
        }
        let unsent = client.max_capacity() - client.capacity();
        let holds_enough =
            !has_paused && unsent > 0 && (unsent + under_way) * response_bytes > most_bytes;
        let is_reading = ending.is_none() && under_way < at_once && !is_sending && !holds_enough;
        let response = tokio::select! {
            biased;
            () = client.closed() => break,
            sent = &mut sending, if is_sending => {
                sent?;
                continue;
            }
            Some(response) = nameless.next() => response,
            Some(response) = named.next() => response,
            took = async { timeout(PAUSE, taken.notified()).await }, if holds_enough => {
                has_paused = took.is_err();
                continue;
            }
            () = taken.notified(), if has_paused => {
                has_paused = false;
                continue;
            }
            error = &mut forbidden, if ending.is_none() => {
                ending = Some(Err(error));
                continue;
            }
            message = messages.next(), if is_reading => {
                match message {
                    Some(Ok(it)) => {
                        let call = it.origin.connection.as_deref().and_then(spare_call);
                        at_once = if call.is_some() { AT_ONCE } else { 1 };
                        if it.id.is_empty() {
                            nameless.push_back(answer(it, call));
                        } else {
                            named.push(answer(it, call));
                        }
                    }
                    Some(Err(error)) => ending = Some(Err(error)),
                    None => ending = Some(Ok(())),
                }
                continue;
            }
        };
        let bytes = response.frame.data_ref().map_or(0, Bytes::len);
        response_bytes = bytes.max(response_bytes - response_bytes / 64);
        finished.push_back(response);
    }
    ending.unwrap_or(Ok(()))
}

/// Waits for the client to read, until it has been `patience` about that in a [shortage](crate::shortage).
async fn send(
    client: &mpsc::Sender<Finished>,
    response: Finished,
    patience: Duration,
) -> Result<(), Error> {
    let (mut sending, mut shortages) = (pin!(client.send(response)), Shortages::from_now());
    while within(patience, &mut sending).await.is_none() {
        if shortages.take() {
            let advice = "the stream's responses were left unread; read them as they come";
            return Err(Error::new(Reason::Stalled, advice));
        }
    }
    Ok(())
}

fn spare_call(connection: &Connection) -> Option<SpareCall> {
    connection.charge.has_room_to_spare().then(|| connection.spare_call())?
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use clap::{Args, Command, FromArgMatches};
    use futures::future::{pending, ready};
    use http_body_util::{BodyExt, Full};
    use hyper::HeaderMap;

    use super::*;
    use crate::memory::Memory;
    use crate::{Limits, Origin};

    fn reader_of(messages: usize) -> Reader<Full<Bytes>> {
        let flags = Limits::augment_args(Command::new("test")).get_matches_from(["test"]);
        let (limits, memory) = (Limits::from_arg_matches(&flags).unwrap(), Memory::new(1 << 20));
        let body = Full::new(Bytes::from(vec![0; messages * PREFIX_BYTES]));
        Reader::new(
            &HeaderMap::new(),
            body,
            Origin::relayed(Instant::now(), Default::default()),
            limits,
            move || memory.clone(),
        )
    }

    #[tokio::test]
    async fn unread_responses_take_a_part_of_the_memory_until_their_client_seems_only_to_write() {
        let ((ends, mut ended), began) = (mpsc::unbounded_channel(), Instant::now());
        let answer = move |_| {
            _ = ends.send(began.elapsed());
            ready(Frame::data(vec![0; 32 << 10].into()))
        };
        let _unread = serve(reader_of(100), answer, pending(), |_| {});
        for count in 0..100 {
            let after = timeout(100 * PAUSE, ended.recv()).await.unwrap().unwrap();
            assert!(count < 10 || after >= PAUSE);
        }
    }

    #[tokio::test]
    async fn a_crowd_of_refusals_needs_only_one_turn_of_their_connection() {
        const MESSAGES: usize = 100;
        let reader = reader_of(MESSAGES);
        let refuse = |it: Received| ready(Frame::data(response(it.id, Err("no"))));
        let mut body = serve(reader, refuse, pending(), |_| {}).into_body();
        for _ in 0..10 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        assert!((0..MESSAGES).all(|_| body.frame().now_or_never().is_some()));
    }
}
