//! What a connection's next bytes say of their request's time, for a small part of what it costs to
//! read the request properly. Bytes that mislead us harm only their own sender.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use memchr::memmem;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::arrival::Arrival;
use crate::line::Line;
use crate::sketch::Sketch;
use crate::triage::HASTY;
use crate::{Io, MAX_TIMEOUT, Protocol, grpc};

/// All of a small request in JSON, whose `timeout` may come last.
const GLANCE_BYTES: usize = 8 << 10;
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// The name `grpc-timeout`, plain and as far as HPACK's Huffman code of it fills whole bytes.
const CALL_TIMEOUT: [&[u8]; 2] = [b"grpc-timeout", b"\x9a\xca\xc8\xb2\x4d\x49\x4f\x6a"];

/// A socket, and what has been read from it for a glance.
pub(crate) struct Glanced<T> {
    state: Mutex<State<T>>,
    line: Arc<Line>,
    protocol: Protocol,
}

struct State<T> {
    socket: T,
    ahead: Option<(Bytes, Arrival)>,
}

impl<T: Io> Glanced<T> {
    pub fn new(socket: T, line: Arc<Line>, protocol: Protocol) -> Self {
        Self { state: Mutex::new(State { socket, ahead: None }), line, protocol }
    }

    /// How long the connection can wait, after a pause that began at `paused`.
    pub fn can_wait(&self, cx: &mut Context, paused: Instant) -> Duration {
        let line = &self.line;
        let owed = line.is_busy().then(|| line.time_left_at(paused).unwrap_or(HASTY));
        let Some(bytes) = self.glance(cx) else { return owed.unwrap_or(MAX_TIMEOUT) };
        let (timeout, is_sure) = match self.protocol {
            Protocol::Http => {
                let shown = Sketch::of(&bytes).and_then(|it| it.timeout());
                (shown.flatten(), shown.is_some())
            }
            Protocol::Grpc => timeout_of_calls(bytes.clone(), line.plain_headers.load(Relaxed)),
        };
        let timeout = timeout.unwrap_or_else(|| line.gate.deadline());
        if is_sure && owed.is_none() && !line.is_shared() {
            return timeout;
        }
        // It must be read to find out, and short ones are read first.
        let unknown = HASTY + Duration::from_nanos((bytes.len() == GLANCE_BYTES).into());
        unknown.min(timeout).min(owed.unwrap_or(unknown))
    }

    fn glance(&self, cx: &mut Context) -> Option<Bytes> {
        let State { socket, ahead } = &mut *self.state.lock().unwrap();
        if ahead.is_none() {
            let mut bytes = [MaybeUninit::uninit(); GLANCE_BYTES];
            let mut buffer = ReadBuf::uninit(&mut bytes);
            // A connection that has failed will fail again.
            let arrival =
                self.line.intake.aside(|| _ = Pin::new(socket).poll_read(cx, &mut buffer));
            let bytes = Bytes::copy_from_slice(buffer.filled());
            *ahead = (!bytes.is_empty()).then_some((bytes, arrival));
        }
        ahead.as_ref().map(|(bytes, _)| bytes.clone())
    }
}

/// The shortest `timeout` that shows in these frames, and whether they can hide no other. Earlier
/// calls that had no `grpc-timeout` had `plain_headers`.
fn timeout_of_calls(mut bytes: Bytes, plain_headers: usize) -> (Option<Duration>, bool) {
    const DATA: u8 = 0;
    const HEADERS: u8 = 1;

    let is_first = bytes.starts_with(HTTP2_PREFACE);
    bytes.advance(if is_first { HTTP2_PREFACE.len() } else { 0 });
    let (mut heads, mut timeouts) = (Vec::new(), Vec::new());
    while bytes.len() >= 9 {
        let (length, kind) = (bytes.get_uint(3) as usize, bytes.get_u8());
        bytes.advance(5);
        let frame = bytes.split_to(length.min(bytes.len()));
        match kind {
            HEADERS => heads.push(frame),
            DATA => timeouts.push(grpc::timeout_in(&frame)),
            _ => {}
        }
    }
    let is_sure = match (&heads[..], timeouts.first()) {
        ([head], Some(Some(_))) if is_first => {
            CALL_TIMEOUT.iter().all(|name| memmem::find(head, name).is_none())
        }
        // Only hyper remembers what later headers stand for, but we can see that there is one more.
        ([head], Some(Some(_))) => count_headers(head) == Some(plain_headers),
        _ => false,
    };
    (timeouts.into_iter().flatten().flatten().min(), is_sure)
}

/// How many headers an HPACK block has (RFC 7541, section 6).
fn count_headers(mut block: &[u8]) -> Option<usize> {
    fn integer(block: &mut &[u8], mask: u8) -> Option<usize> {
        let start = block.try_get_u8().ok()? & mask;
        let rest = if start == mask { prost::decode_length_delimiter(block).ok()? } else { 0 };
        rest.checked_add(start.into())
    }
    let mut count = 0;
    while let Some(&first) = block.first() {
        let index = integer(&mut block, [0x0f, 0x3f, 0x7f, 0x7f][usize::from(first >> 6)])?;
        // Its value is spelt out unless it is all in the table, and its name if that has no index.
        for _ in 0..usize::from(first < 0x80) + usize::from(index == 0) {
            let length = integer(&mut block, 0x7f)?;
            block = block.get(length..)?;
        }
        count += 1;
    }
    Some(count)
}

impl<T: Io> AsyncRead for &Glanced<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        buf: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let State { socket, ahead } = &mut *self.state.lock().unwrap();
        let Some((bytes, arrival)) = ahead else { return Pin::new(socket).poll_read(cx, buf) };
        buf.put_slice(&bytes.split_to(bytes.len().min(buf.remaining())));
        // Newer bytes must not share a turn with these.
        self.line.intake.note(*arrival, usize::MAX);
        ahead.take_if(|(bytes, _)| bytes.is_empty());
        Poll::Ready(Ok(()))
    }
}

impl<T: Io> AsyncWrite for &Glanced<T> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        bufs: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.state.lock().unwrap().socket).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.state.lock().unwrap().socket.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.state.lock().unwrap().socket).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.state.lock().unwrap().socket).poll_shutdown(cx)
    }
}
