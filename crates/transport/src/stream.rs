//! A connection's bytes. It holds no buffer while it is idle.

use std::future::{pending, poll_fn};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};

use crate::connection::{Activity, Connection, Guard};
use crate::socket::ClientIo;
use crate::socket::arrival::Arrival;

/// Every response starts with this.
const RESPONSE_START: &[u8] = b"HTTP/1.";
/// All of a small request in JSON, whose `timeout` may come last.
pub const BUFFER_BYTES: usize = 8 << 10;

/// A request's body and [`gone`](Self::gone) share it, within one task.
pub(crate) struct Stream<S>(Mutex<State<S>>);

struct State<S> {
    socket: S,
    connection: Arc<Connection>,
    /// What is left of the socket's last read.
    buffer: Bytes,
    /// How much of the next response has been sent.
    sent_early: usize,
    /// The socket would not take the last write.
    backed_up: Option<Guard>,
    /// When the buffer's bytes came, if they were only [read ahead](Stream::read_ahead).
    ahead: Option<Box<Arrival>>,
    skipped: Option<Instant>,
}

impl<S: ClientIo> Stream<S> {
    pub fn new(socket: S, connection: Arc<Connection>) -> Self {
        let (buffer, sent_early, backed_up, ahead, skipped) = Default::default();
        Self(Mutex::new(State {
            socket,
            connection,
            buffer,
            sent_early,
            backed_up,
            ahead,
            skipped,
        }))
    }

    /// The first byte of the next request, if there is one. It is left in the buffer.
    pub fn poll_peek(&self, cx: &mut Context) -> Poll<Option<u8>> {
        let state = &mut *self.0.lock().unwrap();
        loop {
            // Some clients end a body with a line's end, which is no part of any request.
            if let ends @ 1.. = state.buffer.iter().take_while(|it| b"\r\n".contains(it)).count() {
                drop(state.buffer.split_to(ends));
                state.skipped.get_or_insert(state.connection.reads.last().earliest);
            }
            if let Some(&first) = state.buffer.first() {
                return Poll::Ready(Some(first));
            } else if ready!(state.poll_fill(cx)).is_err() {
                return Poll::Ready(None);
            }
        }
    }

    /// The next bytes and when they came, which it leaves with the kernel if it can. A crowd of requests
    /// that wait for their turns then holds no memory of ours.
    pub fn poll_look(&self, cx: &mut Context) -> Poll<io::Result<(Bytes, Arrival)>> {
        let state = &mut *self.0.lock().unwrap();
        if state.buffer.is_empty() {
            if let Some(socket) = state.socket.plain() {
                let mut bytes = [MaybeUninit::uninit(); BUFFER_BYTES];
                let mut seen = ReadBuf::uninit(&mut bytes);
                let arrival = ready!(socket.poll_peek(cx, &mut seen))?;
                return Poll::Ready(Ok((Bytes::copy_from_slice(seen.filled()), arrival)));
            }
            ready!(state.poll_fill(cx))?;
        }
        Poll::Ready(Ok((state.buffer.clone(), state.connection.reads.last())))
    }

    /// The next bytes, if any have come. They do not count as read until they are taken.
    pub fn read_ahead(&self, cx: &mut Context) -> Bytes {
        let state = &mut *self.0.lock().unwrap();
        if state.buffer.is_empty() {
            // A connection that has failed will fail again.
            let arrival = state.connection.reads.clone().aside(|| _ = state.poll_fill(cx));
            state.ahead = Some(arrival.into());
        }
        state.buffer.clone()
    }

    pub fn fd(&self) -> Arc<AsyncFd<OwnedFd>> {
        self.0.lock().unwrap().socket.fd().clone()
    }

    /// What has been read, and not yet taken.
    pub fn buffer(&self) -> Bytes {
        self.0.lock().unwrap().buffer.clone()
    }

    /// Takes so many bytes from the buffer.
    pub fn consume(&self, length: usize) {
        drop(self.0.lock().unwrap().buffer.split_to(length));
    }

    /// Takes all that is in the buffer, which it first fills if it is empty.
    pub fn poll_take(&self, cx: &mut Context) -> Poll<io::Result<Bytes>> {
        let state = &mut *self.0.lock().unwrap();
        if state.buffer.is_empty() {
            ready!(state.poll_fill(cx))?;
        }
        Poll::Ready(Ok(std::mem::take(&mut state.buffer)))
    }

    /// Puts back the end of what was just taken.
    pub fn put_back(&self, rest: Bytes) {
        self.0.lock().unwrap().buffer = if rest.is_empty() { Bytes::new() } else { rest };
    }

    /// Takes at least one byte and at most `length`: all of them in one piece, if they have come.
    /// A stranger's pieces are small, since a proxy keeps the first while it checks the token.
    pub fn poll_up_to(&self, cx: &mut Context, length: usize) -> Poll<io::Result<Bytes>> {
        let state = &mut *self.0.lock().unwrap();
        let is_too_long = length > BUFFER_BYTES && !state.connection.is_authorized();
        let length = if is_too_long { BUFFER_BYTES } else { length };
        if state.buffer.is_empty() && length < BUFFER_BYTES {
            ready!(state.poll_fill(cx))?;
        }
        if state.buffer.len() >= length {
            return Poll::Ready(Ok(state.buffer.split_to(length)));
        }
        let mut bytes = Vec::with_capacity(length);
        bytes.put(std::mem::take(&mut state.buffer));
        while let missing @ 1.. = length - bytes.len() {
            let read = pin!(state.socket.read_buf(&mut (&mut bytes).limit(missing))).poll(cx);
            match read {
                Poll::Ready(Ok(read @ 1..)) => state.note_read(read),
                // The end or an error will show again.
                _ if !bytes.is_empty() => break,
                Poll::Ready(_) => return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
                Poll::Pending => return Poll::Pending,
            }
        }
        Poll::Ready(Ok(bytes.into()))
    }

    /// The earliest time at which line ends can have come that were skipped since the last call.
    pub fn take_skipped(&self) -> Option<Instant> {
        self.0.lock().unwrap().skipped.take()
    }

    /// Writes a response, or nothing if it is too late to begin by the `deadline`: that is `TimedOut`.
    /// Tokio's budget must not put the write off, since the clock has been looked at.
    pub async fn respond(
        mut self: &Self,
        head: &[u8],
        body: &[u8],
        deadline: Option<Instant>,
    ) -> io::Result<()> {
        let head = &head[self.0.lock().unwrap().sent_early..];
        let begin = |cx: &mut Context| {
            let state = &mut *self.0.lock().unwrap();
            let written =
                state.socket.poll_write_by(cx, &[head, body].map(io::IoSlice::new), deadline)?;
            state.sent_early = 0;
            Poll::Ready(io::Result::Ok(if let Poll::Ready(bytes) = written { bytes } else { 0 }))
        };
        let mut rest = Buf::chain(head, body);
        rest.advance(tokio::task::unconstrained(poll_fn(begin)).await?);
        let write = async {
            self.write_all_buf(&mut rest).await?;
            self.flush().await
        };
        tokio::task::unconstrained(write).await
    }

    /// Ends once the client has gone. Poll it only between a request's last byte and its response.
    ///
    /// A client that has closed its socket looks just like one that has only finished sending, as
    /// `nc` does, and the second must still get its response. Only a write tells them apart: a closed
    /// socket answers one with a reset, which makes a later one fail.
    pub async fn gone(&self) {
        if poll_fn(|cx| self.poll_peek(cx)).await.is_some() {
            return pending().await;
        }
        let mut pause = Duration::from_micros(500);
        while poll_fn(|cx| self.0.lock().unwrap().poll_send_early(cx)).await.is_ok() {
            Box::pin(tokio::time::sleep(pause)).await;
            pause *= 4;
        }
    }
}

impl<S: ClientIo> State<S> {
    /// Reads into the empty buffer. The input's end is an error.
    fn poll_fill(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let mut bytes = [MaybeUninit::uninit(); BUFFER_BYTES];
        let mut read = ReadBuf::uninit(&mut bytes);
        ready!(Pin::new(&mut self.socket).poll_read(cx, &mut read))?;
        if read.filled().is_empty() {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        self.note_read(read.filled().len());
        self.buffer = Bytes::copy_from_slice(read.filled());
        Poll::Ready(Ok(()))
    }

    fn note_read(&self, bytes: usize) {
        self.connection.reads.with_records(|records| records.gave(bytes));
    }

    /// Sends one more byte. It never finishes once there are no more to send.
    fn poll_send_early(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let Some(next) = RESPONSE_START.get(self.sent_early..=self.sent_early) else {
            return Poll::Pending;
        };
        self.sent_early += ready!(Pin::new(&mut self.socket).poll_write(cx, next))?;
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn note_write<T>(&mut self, written: Poll<T>) -> Poll<T> {
        if written.is_ready() {
            self.backed_up = None;
        } else if self.backed_up.is_none() {
            self.backed_up = Some(self.connection.begin(Activity::Unsent));
        }
        written
    }
}

impl<S: ClientIo> AsyncRead for &Stream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        buf: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let State { socket, buffer, ahead, connection, .. } = &mut *self.0.lock().unwrap();
        if buffer.is_empty() {
            return Pin::new(socket).poll_read(cx, buf);
        }
        let length = buffer.len().min(buf.remaining());
        ahead.as_deref().inspect(|&&arrival| connection.reads.note(arrival, length, true));
        buf.put_slice(&buffer.split_to(length));
        Poll::Ready(Ok(()))
    }
}

impl<S: ClientIo> AsyncWrite for &Stream<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(buf)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        bufs: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.0.lock().unwrap();
        let written = Pin::new(&mut state.socket).poll_write_vectored(cx, bufs);
        state.note_write(written)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock().unwrap();
        let flushed = Pin::new(&mut state.socket).poll_flush(cx);
        state.note_write(flushed)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().unwrap().socket).poll_shutdown(cx)
    }
}
