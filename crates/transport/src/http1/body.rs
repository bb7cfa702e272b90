//! A request's body: so many bytes, or chunks and then trailers (RFC 9112, section 7.1).

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use httparse::Status::Complete;
use hyper::body::{Frame, SizeHint};
use tokio::io::AsyncWrite;

use super::head::{Head, MOST_HEADERS, header_map};
use crate::memory::SMALL_BYTES;
use crate::socket::ClientIo;
use crate::stream::Stream;

const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
/// For a chunk's size with its extensions, and for all trailers.
const MOST_TEXT_BYTES: usize = 16 << 10;

/// How far a body has been read.
#[derive(Default)]
pub struct Progress {
    next: Next,
    /// What its client still waits to be told before it sends any.
    owed: Option<&'static [u8]>,
    /// The start of a line, or the trailers so far.
    text: Vec<u8>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Next {
    Bytes(u64),
    #[default]
    ChunkSize,
    Chunk(u64),
    ChunkEnd,
    Trailers,
}

pub struct Body<'a, S>(&'a Stream<S>, &'a mut Progress);

impl<'a, S> Body<'a, S> {
    pub fn new(stream: &'a Stream<S>, head: &Head, progress: &'a mut Progress) -> Self {
        progress.next = head.body_bytes.map_or(Next::ChunkSize, Next::Bytes);
        progress.owed = head.expects_continue.then_some(CONTINUE);
        Self(stream, progress)
    }
}

impl Progress {
    pub fn is_done(&self) -> bool {
        self.next == Next::Bytes(0)
    }

    /// Adds one more line to the text.
    fn poll_line(
        &mut self,
        stream: &Stream<impl ClientIo>,
        cx: &mut Context,
    ) -> Poll<io::Result<()>> {
        while self.text.len() < MOST_TEXT_BYTES {
            let mut bytes = ready!(stream.poll_take(cx))?;
            let end = memchr::memchr(b'\n', &bytes);
            self.text.extend(&bytes.split_to(end.map_or(bytes.len(), |end| end + 1)));
            stream.put_back(bytes);
            if end.is_some() {
                return Poll::Ready(Ok(()));
            }
        }
        Poll::Ready(Err(ErrorKind::InvalidData.into()))
    }

    /// Gives `None` if the line that was just added is malformed.
    fn take_line(&mut self) -> Option<Option<Frame<Bytes>>> {
        let line = self.text.strip_suffix(b"\r\n")?;
        self.next = match (self.next, httparse::parse_chunk_size(&self.text)) {
            (Next::ChunkEnd, _) if line.is_empty() => Next::ChunkSize,
            (Next::ChunkSize, Ok(Complete((_, size)))) if self.text[0].is_ascii_hexdigit() => {
                if size == 0 {
                    Next::Trailers
                } else {
                    Next::Chunk(size)
                }
            }
            (Next::Trailers, _) if matches!(line, [] | [.., b'\n']) => {
                let text = Bytes::from(std::mem::take(&mut self.text));
                let mut fields = [httparse::EMPTY_HEADER; MOST_HEADERS];
                let Complete((_, fields)) = httparse::parse_headers(&text, &mut fields).ok()?
                else {
                    return None;
                };
                let trailers = header_map(fields, &text)?;
                self.next = Next::Bytes(0);
                return Some(Some(Frame::trailers(trailers)));
            }
            (Next::Trailers, _) => return Some(None),
            _ => return None,
        };
        self.text.clear();
        Some(None)
    }
}

impl<S: ClientIo> hyper::body::Body for Body<'_, S> {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let Self(stream, progress) = self.get_mut();
        while !progress.is_done() {
            match (progress.owed, progress.next) {
                (Some([]), _) => {
                    ready!(Pin::new(&mut *stream).poll_flush(cx))?;
                    progress.owed = None;
                }
                (Some(owed), _) => {
                    let written = ready!(Pin::new(&mut *stream).poll_write(cx, owed))?;
                    progress.owed = Some(&owed[written..]);
                }
                (None, next @ (Next::Bytes(left) | Next::Chunk(left))) => {
                    let most = left.min(SMALL_BYTES as u64) as usize;
                    let bytes = ready!(stream.poll_up_to(cx, most))?;
                    progress.next = match (next, left - bytes.len() as u64) {
                        (Next::Bytes(_), left) => Next::Bytes(left),
                        (_, 0) => Next::ChunkEnd,
                        (_, left) => Next::Chunk(left),
                    };
                    return Poll::Ready(Some(Ok(Frame::data(bytes))));
                }
                (None, _) => {
                    ready!(progress.poll_line(stream, cx))?;
                    if let Some(last) = progress.take_line().ok_or(ErrorKind::InvalidData)? {
                        return Poll::Ready(Some(Ok(last)));
                    }
                }
            }
        }
        Poll::Ready(None)
    }

    fn is_end_stream(&self) -> bool {
        self.1.is_done()
    }

    fn size_hint(&self) -> SizeHint {
        if let Next::Bytes(left) = self.1.next {
            SizeHint::with_exact(left)
        } else {
            SizeHint::new()
        }
    }
}
