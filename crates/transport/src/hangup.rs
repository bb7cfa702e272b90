//! An HTTP/1 socket that gives hyper no more than one request, and that notices when its client has
//! gone while it waits for a response.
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
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::line::{Line, Unsent};
use crate::memory::{Lease, SMALL_BYTES};

const RESPONSE_START: &[u8] = b"HTTP/1.";
/// All of a small request, so that it takes no second read.
const PEEK_BYTES: usize = 4 << 10;
const DISCARDED_AT_ONCE: usize = 64 << 10;
/// A head is counted once it has outgrown this, the buffer that hyper starts with.
const USUAL_HEAD_BYTES: usize = 8 << 10;

/// A socket that hyper and [`gone`](Self::gone) share, within one task.
pub struct SharedSocket<S>(Mutex<State<S>>);

/// How far hyper may read.
#[derive(Clone, Copy)]
pub enum Wanted {
    /// As `Lines`, of a head of which so many bytes have been read.
    Head(usize),
    /// To the next empty line in each read. A head ends with one, and so does a body in chunks.
    Lines,
    Bytes(u64),
    Everything,
}

struct State<S> {
    socket: S,
    line: Arc<Line>,
    wanted: Wanted,
    /// What is left of the socket's last read. There is no other read until this has been used.
    read_early: Bytes,
    /// How much of the next response has been sent.
    sent_early: usize,
    /// Hyper holds bytes that the socket would not take.
    backed_up: Option<Unsent>,
    is_shut: bool,
    /// For the current request's head, if that is long.
    head: Option<Lease>,
    head_found_no_room: bool,
    skipped: Option<Instant>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> SharedSocket<S> {
    pub(crate) fn new(socket: S, line: Arc<Line>) -> Self {
        let (wanted, (read_early, sent_early, backed_up, is_shut)) =
            (Wanted::Lines, Default::default());
        let (head, head_found_no_room) = (None, false);
        Self(Mutex::new(State {
            socket,
            line,
            wanted,
            read_early,
            sent_early,
            backed_up,
            is_shut,
            head,
            head_found_no_room,
            skipped: None,
        }))
    }

    /// The first byte of the next request, which hyper will read again, if there is one.
    pub async fn peek(&self) -> Option<u8> {
        poll_fn(|cx| self.0.lock().unwrap().poll_peek(cx)).await
    }

    /// What has been read, and not yet given to hyper.
    pub fn read_early(&self) -> Bytes {
        self.0.lock().unwrap().read_early.clone()
    }

    /// Throws away the next so many bytes, which belong to a request that hyper need not see.
    pub async fn discard(&self, bytes: usize) -> io::Result<()> {
        let mut left = {
            let early = &mut self.0.lock().unwrap().read_early;
            bytes - early.split_to(bytes.min(early.len())).len()
        };
        poll_fn(|cx| {
            let (socket, enough) =
                (&mut self.0.lock().unwrap().socket, left.saturating_sub(SMALL_BYTES));
            while left > enough {
                let mut scrap = [MaybeUninit::uninit(); DISCARDED_AT_ONCE];
                let mut scrap = ReadBuf::uninit(&mut scrap[..left.min(DISCARDED_AT_ONCE)]);
                ready!(Pin::new(&mut *socket).poll_read(cx, &mut scrap))?;
                if scrap.filled().is_empty() {
                    return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
                }
                left -= scrap.filled().len();
            }
            if left == 0 {
                return Poll::Ready(Ok(()));
            }
            // A fast uploader must not keep the thread from other queries.
            cx.waker().wake_by_ref();
            Poll::Pending
        })
        .await
    }

    pub fn want(&self, wanted: Wanted) {
        self.0.lock().unwrap().wanted = wanted;
    }

    /// Hyper has let go of a request.
    pub fn forget_head(&self) {
        self.0.lock().unwrap().head = None;
    }

    pub fn head_found_no_room(&self) -> bool {
        self.0.lock().unwrap().head_found_no_room
    }

    /// Whether anything has been read behind a body of this `length`.
    pub fn has_more_than(&self, length: u64) -> bool {
        self.0.lock().unwrap().read_early.len() as u64 > length
    }

    /// The earliest time at which line ends can have come that were skipped since the last call.
    pub fn take_skipped(&self) -> Option<Instant> {
        self.0.lock().unwrap().skipped.take()
    }

    pub fn is_backed_up(&self) -> bool {
        self.0.lock().unwrap().is_backed_up()
    }

    /// Ends once the client has gone. Poll it only between a request's last byte and its response.
    pub async fn gone(&self) {
        if self.peek().await.is_none() {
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

fn ends_line(byte: &u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}

impl Wanted {
    /// How many of `bytes` hyper gets.
    fn take(&mut self, bytes: &[u8]) -> usize {
        match self {
            Self::Everything => bytes.len(),
            Self::Bytes(left) => {
                let length = (*left).min(bytes.len() as u64);
                *left -= length;
                length as usize
            }
            Self::Head(_) | Self::Lines => {
                // The line before may have ended in an earlier read.
                let is_empty = |&end: &usize| {
                    matches!(bytes[..end], [] | [b'\r'] | [.., b'\n'] | [.., b'\n', b'\r'])
                };
                memchr::memchr_iter(b'\n', bytes).find(is_empty).map_or(bytes.len(), |end| end + 1)
            }
        }
    }
}

impl<S> State<S> {
    fn is_backed_up(&self) -> bool {
        self.backed_up.is_some() || self.is_shut
    }

    /// Fails if these `bytes` belong to a long head, and there is no room for it.
    fn note_read(&mut self, bytes: usize) -> io::Result<()> {
        self.line.bytes_came();
        let Wanted::Head(length) = &mut self.wanted else { return Ok(()) };
        *length += bytes;
        if *length > USUAL_HEAD_BYTES {
            self.head_found_no_room = self.line.count_head(&mut self.head, *length).is_err();
        }
        if self.head_found_no_room { Err(io::ErrorKind::OutOfMemory.into()) } else { Ok(()) }
    }

    fn note_write<T>(&mut self, written: Poll<T>) -> Poll<T> {
        if written.is_ready() {
            self.backed_up = None;
        } else if self.backed_up.is_none() {
            self.backed_up = Some(self.line.unsent());
        }
        written
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> State<S> {
    fn poll_peek(&mut self, cx: &mut Context<'_>) -> Poll<Option<u8>> {
        loop {
            // Some clients end a body with a line's end, which is no part of any request.
            if let ends @ 1.. = self.read_early.iter().take_while(|it| ends_line(it)).count() {
                self.read_early.advance(ends);
                self.skipped.get_or_insert(self.line.intake.last().earliest);
            }
            if let Some(&first) = self.read_early.first() {
                return Poll::Ready(Some(first));
            }
            let mut bytes = [MaybeUninit::uninit(); PEEK_BYTES];
            let mut buffer = ReadBuf::uninit(&mut bytes);
            _ = ready!(Pin::new(&mut self.socket).poll_read(cx, &mut buffer));
            if buffer.filled().is_empty() {
                return Poll::Ready(None);
            }
            self.read_early = Bytes::copy_from_slice(buffer.filled());
        }
    }

    /// Sends one more byte. It never finishes once there are no more to send.
    fn poll_send_early(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let next = RESPONSE_START.get(self.sent_early..=self.sent_early);
        let Some(next) = next.filter(|_| !self.is_backed_up()) else { return Poll::Pending };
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
        let start = buf.filled().len();
        if let Wanted::Bytes(0) = state.wanted {
            // Nobody need wake hyper, which is dropped once it has written its response.
            return Poll::Pending;
        } else if state.read_early.is_empty() {
            ready!(Pin::new(&mut state.socket).poll_read(cx, buf))?;
            let end = start + state.wanted.take(&buf.filled()[start..]);
            state.read_early = Bytes::copy_from_slice(&buf.filled()[end..]);
            buf.set_filled(end);
        } else {
            let fitting = state.read_early.len().min(buf.remaining());
            let length = state.wanted.take(&state.read_early[..fitting]);
            buf.put_slice(&state.read_early.split_to(length));
        }
        Poll::Ready(state.note_read(buf.filled().len() - start))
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
        state.note_write(written)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock().unwrap();
        let flushed = Pin::new(&mut state.socket).poll_flush(cx);
        state.note_write(flushed)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock().unwrap();
        state.is_shut = true;
        let shut = Pin::new(&mut state.socket).poll_shutdown(cx);
        state.note_write(shut)
    }
}
