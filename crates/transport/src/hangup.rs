//! An HTTP/1 socket that can be looked into before hyper reads it, and that notices when its client
//! has gone while it waits for a response.
//!
//! A client that has closed its socket looks just like one that has only finished sending, as `nc`
//! does, and the second must still get its response. Only a write tells them apart. Every response
//! starts with the same few bytes, so those can be sent early.

use std::future::{pending, poll_fn};
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::origin::Line;

const RESPONSE_START: &[u8] = b"HTTP/1.";
/// All of a small request, so that it takes no second read.
const PEEK_BYTES: usize = 4 << 10;

/// A socket that hyper and [`gone`](Self::gone) share, within one task.
pub struct SharedSocket<S>(Mutex<State<S>>);

struct State<S> {
    socket: S,
    line: Arc<Line>,
    /// The start of the next request.
    read_early: Bytes,
    /// How much of the next response has been sent.
    sent_early: usize,
    /// Whether hyper still holds part of an earlier response.
    is_backed_up: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> SharedSocket<S> {
    pub(crate) fn new(socket: S, line: Arc<Line>) -> Self {
        let (read_early, sent_early, is_backed_up) = Default::default();
        Self(Mutex::new(State { socket, line, read_early, sent_early, is_backed_up }))
    }

    /// The start of the next request, which hyper will read again. It is empty if there is none.
    pub async fn peek(&self) -> Bytes {
        poll_fn(|cx| self.0.lock().unwrap().poll_peek(cx)).await
    }

    /// Gives back what hyper has read and not used.
    pub fn unread(&self, bytes: &[u8]) {
        let state = &mut *self.0.lock().unwrap();
        state.read_early = [bytes, &state.read_early].concat().into();
    }

    pub fn is_backed_up(&self) -> bool {
        self.0.lock().unwrap().is_backed_up
    }

    /// Ends once the client has gone. Poll it only between a request's last byte and its response.
    pub async fn gone(&self) {
        if self.peek().await.is_empty() {
            // A closed socket answers one write with a reset, which makes a later one fail.
            let mut pause = Duration::from_micros(500);
            while poll_fn(|cx| self.0.lock().unwrap().poll_send_early(cx)).await.is_ok() {
                Box::pin(tokio::time::sleep(pause)).await;
                pause *= 4;
            }
            return;
        }
        pending().await
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> State<S> {
    fn poll_peek(&mut self, cx: &mut Context<'_>) -> Poll<Bytes> {
        if self.read_early.is_empty() {
            let mut bytes = [MaybeUninit::uninit(); PEEK_BYTES];
            let mut buffer = ReadBuf::uninit(&mut bytes);
            _ = ready!(Pin::new(&mut self.socket).poll_read(cx, &mut buffer));
            self.read_early = Bytes::copy_from_slice(buffer.filled());
        }
        Poll::Ready(self.read_early.clone())
    }

    /// Sends one more byte. It never finishes once there are no more to send.
    fn poll_send_early(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let next = RESPONSE_START.get(self.sent_early..=self.sent_early);
        let Some(next) = next.filter(|_| !self.is_backed_up) else { return Poll::Pending };
        self.sent_early += ready!(Pin::new(&mut self.socket).poll_write(cx, next))?;
        Pin::new(&mut self.socket).poll_flush(cx)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for &SharedSocket<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock().unwrap();
        match state.read_early.len().min(buf.remaining()) {
            0 => ready!(Pin::new(&mut state.socket).poll_read(cx, buf))?,
            length => buf.put_slice(&state.read_early.split_to(length)),
        }
        state.line.bytes_came();
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for &SharedSocket<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(buf)])
    }

    /// Otherwise hyper copies each response into a buffer of its own, which no limit counts.
    fn is_write_vectored(&self) -> bool {
        self.0.lock().unwrap().socket.is_write_vectored()
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.0.lock().unwrap();
        if let sent @ 1.. = state.sent_early.min(bufs.iter().map(|buf| buf.len()).sum()) {
            state.sent_early -= sent;
            return Poll::Ready(Ok(sent));
        }
        let written = Pin::new(&mut state.socket).poll_write_vectored(cx, bufs);
        state.is_backed_up = written.is_pending();
        written
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock().unwrap();
        let flushed = Pin::new(&mut state.socket).poll_flush(cx);
        state.is_backed_up = flushed.is_pending();
        flushed
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock().unwrap();
        state.is_backed_up = true;
        Pin::new(&mut state.socket).poll_shutdown(cx)
    }
}
