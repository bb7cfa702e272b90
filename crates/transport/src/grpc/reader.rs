//! The messages of a stream, and when each of them came.

use std::future::{pending, poll_fn};
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};
use futures::task::AtomicWaker;
use hyper::HeaderMap;

use super::{PREFIX_BYTES, RequestBody, peek_start, timeout_in};
use crate::body::{Encoding, too_large};
use crate::connection::Connection;
use crate::error::Error;
use crate::memory::{Lease, Memory, SMALL_BYTES};
use crate::socket::arrival::Arrival;
use crate::timeout::within;
use crate::triage::HASTY;
use crate::{Limits, Origin};

/// The start of a message, which has its `id`, is kept even if the memory is full.
const UNCOUNTED_BYTES: usize = 16 << 10;

pub struct Received {
    /// The message with its prefix, unless there was no room for it.
    pub framed: Result<Bytes, Error>,
    pub id: String,
    pub origin: Origin,
}

/// Cuts a body into messages, each within the bounds of size, time and memory that a body has.
pub struct Reader<B> {
    body: Pin<Box<B>>,
    /// Of those messages that are compressed.
    encoding: Encoding,
    waker: Arc<ArrivalWaker>,
    limits: Limits,
    /// It is asked for each message, since a proxy may learn only later whose the stream is.
    memory: Box<dyn Fn() -> Arc<Memory> + Send + Sync>,
    /// Taken from the body, and not yet part of a message.
    buffer: BytesMut,
    lease: Lease,
    /// Of the bytes that were last taken.
    arrival: Arrival,
    has_ended: bool,
}

/// `h2` wakes us as it puts bytes in the body, while the connection's last read is still theirs.
/// By the time that we take them, there may have been many more.
struct ArrivalWaker {
    /// `None` if the stream came by a relay.
    connection: Option<Arc<Connection>>,
    /// The earliest arrival of what has come since the body was last empty.
    first_arrival: Mutex<Option<Instant>>,
    task: AtomicWaker,
}

impl Wake for ArrivalWaker {
    fn wake(self: Arc<Self>) {
        if let Some(connection) = &self.connection {
            self.first_arrival
                .lock()
                .unwrap()
                .get_or_insert_with(|| connection.reads.last().earliest);
        }
        self.task.wake();
    }
}

impl<B: RequestBody> Reader<B> {
    pub fn new(
        headers: &HeaderMap,
        body: B,
        origin: Origin,
        limits: Limits,
        memory: impl Fn() -> Arc<Memory> + Send + Sync + 'static,
    ) -> Self {
        origin.connection.as_ref().inspect(|it| it.state().is_shared = true);
        let (connection, first_arrival) = (origin.connection, Mutex::new(Some(origin.arrived)));
        Self {
            body: Box::pin(body),
            encoding: Encoding::from_header(headers.get("grpc-encoding"))
                .unwrap_or(Encoding::Identity),
            waker: Arc::new(ArrivalWaker { connection, first_arrival, task: AtomicWaker::new() }),
            limits,
            buffer: BytesMut::new(),
            lease: memory().lease(),
            memory: Box::new(memory),
            arrival: Arrival::at(origin.arrived),
            has_ended: false,
        }
    }

    pub(super) fn memory(&self) -> Arc<Memory> {
        (self.memory)()
    }

    pub(super) fn patience(&self) -> Duration {
        self.limits.read_timeout()
    }

    /// A message, once it has its turn. The wait for its first byte has no limit. When the connection
    /// is to close, those that had come by then are still read.
    pub(super) async fn next(mut self) -> Result<Option<(Received, Self)>, Error> {
        let connection = self.waker.connection.clone();
        let closing = async {
            let Some(connection) = &connection else { return pending().await };
            connection.closing.wait().await;
        };
        if self.buffer.is_empty() {
            tokio::select! {
                biased;
                has_more = self.fill() => if !has_more? { return Ok(None) },
                () = closing => return Err(closed()),
            }
        }
        let closing_since = connection.as_ref().and_then(|it| it.closing.get().copied());
        if closing_since.is_some_and(|since| since < self.arrival.earliest) {
            return Err(closed());
        }
        let mut origin = Origin::new(connection.as_ref(), self.arrival);
        let (id, framed) = {
            let (patience, mut message) = (self.patience(), pin!(self.message()));
            loop {
                match within(patience, &mut message).await {
                    Some(message) => break message?,
                    None if origin.is_held_up() => {}
                    None => {
                        let advice = "a message stopped arriving; send each without pausing";
                        return Err(origin.stalled(advice));
                    }
                }
            }
        };
        let timeout = || timeout_in(framed.as_ref().ok()?).flatten();
        // A stream waits for one turn at a time, so its backlog would be refused at one message a round.
        let waited = origin.arrived.elapsed();
        if waited < HASTY || timeout().is_none_or(|it| waited < it) {
            origin.take_turn(timeout).await;
        }
        Ok(Some((Received { id, framed, origin }, self)))
    }

    /// Encoders put the `id` before the tensors, so the start of a compressed message will do.
    fn id_of(&self, framed: &Bytes) -> String {
        peek_start(framed, self.encoding).id
    }

    fn next_length(&self) -> usize {
        PREFIX_BYTES + self.buffer.get(1..PREFIX_BYTES).map_or(0, |mut it| it.get_u32()) as usize
    }

    /// The next message and its `id`. One that finds no room is skipped, and costs the others nothing.
    async fn message(&mut self) -> Result<(String, Result<Bytes, Error>), Error> {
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
                self.lease = self.memory().lease();
                // What follows it still counts in the connection's window.
                return Ok((self.id_of(&message), self.memory().hold(message)));
            } else if let Err(no_room) = self.count_buffer() {
                let start = std::mem::take(&mut self.buffer).freeze();
                let (id, left) = (self.id_of(&start), length - start.len());
                drop(start);
                self.lease = self.memory().lease();
                self.skip(left).await?;
                return Ok((id, Err(no_room)));
            }
            self.fill_within_message().await?;
        }
    }

    fn count_buffer(&mut self) -> Result<(), Error> {
        let counted = self.lease.grow_to(self.buffer.len());
        if self.buffer.len() <= UNCOUNTED_BYTES { Ok(()) } else { counted }
    }

    async fn skip(&mut self, mut bytes: usize) -> Result<(), Error> {
        while bytes > self.buffer.len() {
            bytes -= std::mem::take(&mut self.buffer).len();
            self.fill_within_message().await?;
        }
        self.buffer = BytesMut::from(&self.buffer[bytes..]);
        Ok(())
    }

    async fn fill_within_message(&mut self) -> Result<(), Error> {
        // A gRPC connection takes turns by itself, and a relay does not.
        if self.waker.connection.is_none() && self.buffer.len() > SMALL_BYTES {
            tokio::task::yield_now().await;
        }
        let cut_short = || Error::bad_input("the stream ends within a message; send all of it");
        self.fill().await?.then_some(()).ok_or_else(cut_short)
    }

    /// Takes all that has come, and returns whether there was anything.
    async fn fill(&mut self) -> Result<bool, Error> {
        let (before, waker) = (self.buffer.len(), Waker::from(self.waker.clone()));
        poll_fn(|cx| {
            self.waker.task.register(cx.waker());
            let mut was_pending = false;
            while !self.has_ended {
                let frame = self.body.as_mut().poll_frame(&mut Context::from_waker(&waker));
                let has_asked_again = std::mem::replace(&mut was_pending, frame.is_pending());
                match frame {
                    Poll::Ready(Some(Ok(it))) => self.buffer.extend(it.into_data()),
                    Poll::Ready(Some(Err(_))) => return Poll::Ready(Err(Error::gone())),
                    Poll::Ready(None) => self.has_ended = true,
                    // Asking again opens the window for the rest of the message.
                    Poll::Pending if !has_asked_again && self.buffer.len() < self.next_length() => {
                    }
                    Poll::Pending if self.buffer.len() > before => break,
                    Poll::Pending => {
                        *self.waker.first_arrival.lock().unwrap() = None;
                        return Poll::Pending;
                    }
                }
            }
            Poll::Ready(Ok(()))
        })
        .await?;
        if let Some(connection) = &self.waker.connection {
            let first_arrival = self.waker.first_arrival.lock().unwrap().take();
            let earliest = first_arrival.unwrap_or(self.arrival.earliest);
            self.arrival = Arrival { earliest, ..connection.reads.last() };
        }
        Ok(self.buffer.len() > before)
    }
}

fn closed() -> Error {
    let advice = "this process is stopping, or short of connections; open another stream, and send \
                  again whatever has had no response";
    Error::unavailable(advice)
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};
    use futures::FutureExt;
    use http_body_util::Full;
    use tokio::sync::Semaphore;

    use super::*;
    use crate::Protocol;
    use crate::connection::Pools;
    use crate::gate::Gate;
    use crate::grpc::proto::infer_parameter::Choice;
    use crate::grpc::proto::{InferParameter, ModelInferRequest};
    use crate::memory::budget::Budget;
    use crate::socket::reads::ReadState;

    const BACKLOG: usize = 100;

    /// How many messages pass a gate that has no turns left, if they came a second ago.
    fn passed_at_once(timeout_us: i64) -> usize {
        let (memory, gate) = (Memory::new(1 << 20), Gate::new(Duration::from_secs(60)));
        while gate.try_turn(Instant::now()).is_some() {}
        let charge = Budget::new(256 << 20, memory.clone()).open(Protocol::Grpc, Some(1)).unwrap();
        let (reads, pools) =
            (ReadState::new(Default::default()), Pools::new(&Semaphore::new(1).into()));
        let connection = Arc::new(Connection::new(reads.into(), gate.into(), pools, charge));
        let origin =
            Origin::new(Some(&connection), Arrival::at(Instant::now() - Duration::from_secs(1)));

        let mut message = ModelInferRequest::default();
        let timeout = InferParameter { choice: Some(Choice::Int64Param(timeout_us)) };
        message.parameters.insert("timeout".into(), timeout);
        let body = Full::new(Bytes::from(crate::grpc::framed(&message).repeat(BACKLOG)));
        let flags = Limits::augment_args(Command::new("test")).get_matches_from(["test"]);
        let limits = Limits::from_arg_matches(&flags).unwrap();
        let mut reader =
            Reader::new(&HeaderMap::new(), body, origin, limits, move || memory.clone());
        let mut passed = 0;
        while let Some(Ok(Some((_, rest)))) = reader.next().now_or_never() {
            (passed, reader) = (passed + 1, rest);
        }
        passed
    }

    #[tokio::test]
    async fn only_messages_whose_time_is_up_take_no_turn_at_the_gate() {
        assert_eq!([5000, 60_000_000].map(passed_at_once), [BACKLOG, 0]);
    }
}
