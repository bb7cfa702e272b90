//! Tells an idle connection from a stalled one, without setting a timer for each request.
//!
//! Hyper's own head timeout cannot: it also closes idle keep-alive connections, which breaks any
//! request that a client sends at that moment.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// What one connection has been doing.
#[derive(Default)]
pub struct Activity {
    started: AtomicU64,
    finished: AtomicU64,
    /// Bytes have come that belong to no request yet.
    head_begun: AtomicBool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Idle,
    ReadingHead,
    Busy,
}

/// Keeps its connection [`State::Busy`] until dropped.
pub struct Busy(Arc<Activity>);

impl Activity {
    pub fn start_request(self: &Arc<Self>) -> Busy {
        self.started.fetch_add(1, Relaxed);
        self.head_begun.store(false, Relaxed);
        Busy(self.clone())
    }

    pub fn state(&self) -> State {
        if self.started.load(Relaxed) > self.finished.load(Relaxed) {
            State::Busy
        } else if self.head_begun.load(Relaxed) {
            State::ReadingHead
        } else {
            State::Idle
        }
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.finished.fetch_add(1, Relaxed);
    }
}

/// Looks at a connection now and then, to see how long it has stood still.
pub struct Observer {
    seen: (State, u64),
    since: Instant,
}

impl Observer {
    pub fn new() -> Self {
        Self { seen: (State::Idle, 0), since: Instant::now() }
    }

    /// The state, and a lower bound on how long it has lasted.
    pub fn look(&mut self, activity: &Activity) -> (State, Duration) {
        let seen = (activity.state(), activity.started.load(Relaxed));
        if seen != self.seen {
            *self = Self { seen, since: Instant::now() };
        }
        (seen.0, self.since.elapsed())
    }
}

/// An HTTP/1 socket that reports when the first bytes of a request's head arrive.
pub struct Watched<'a, S> {
    pub socket: &'a mut S,
    pub activity: &'a Activity,
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = ready!(Pin::new(&mut self.socket).poll_read(cx, buf));
        if self.activity.state() == State::Idle {
            self.activity.head_begun.store(true, Relaxed);
        }
        Poll::Ready(result)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, bufs)
    }

    /// Otherwise hyper copies each response into a buffer of its own, which no limit counts.
    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
