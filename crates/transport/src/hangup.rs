//! Notices that an HTTP/1 client has gone while it waits for a response.
//!
//! A client that has closed its socket looks just like one that has only finished sending, as `nc`
//! does, and the second must still get its response. Only a write tells them apart. Every response
//! starts with the same few bytes, so those can be sent early.

use std::future::{pending, poll_fn};
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::activity::Activity;

const RESPONSE_START: &[u8] = b"HTTP/1.";

/// A socket that hyper and [`gone`](Self::gone) share, within one task.
pub struct SharedSocket<S>(Mutex<State<S>>);

struct State<S> {
    socket: S,
    activity: Arc<Activity>,
    /// The first byte of a pipelined request.
    read_early: Option<u8>,
    /// How much of the next response has been sent.
    sent_early: usize,
    /// Whether hyper still holds part of an earlier response.
    is_backed_up: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> SharedSocket<S> {
    pub fn new(socket: S, activity: Arc<Activity>) -> Self {
        let state =
            State { socket, activity, read_early: None, sent_early: 0, is_backed_up: false };
        Self(Mutex::new(state))
    }

    /// Ends once the client has gone. Poll it only between a request's last byte and its response.
    pub async fn gone(&self) {
        if poll_fn(|cx| self.0.lock().unwrap().poll_end_of_input(cx)).await {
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
    /// False if another request comes first.
    fn poll_end_of_input(&mut self, cx: &mut Context<'_>) -> Poll<bool> {
        if self.read_early.is_none() {
            let mut byte = [0];
            let mut buffer = ReadBuf::new(&mut byte);
            _ = ready!(Pin::new(&mut self.socket).poll_read(cx, &mut buffer));
            self.read_early = buffer.filled().first().copied();
        }
        Poll::Ready(self.read_early.is_none())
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
        match state.read_early.take() {
            Some(byte) => buf.put_slice(&[byte]),
            None => ready!(Pin::new(&mut state.socket).poll_read(cx, buf))?,
        }
        state.activity.bytes_came();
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
        Pin::new(&mut self.0.lock().unwrap().socket).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().unwrap().socket).poll_shutdown(cx)
    }
}
