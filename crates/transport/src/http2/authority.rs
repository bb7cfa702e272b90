//! For a target such as `unix:PATH` or `ipv4:A,B`, gRPC's C library sends an `:authority` with percent
//! escapes. That is valid, but `h2` resets the stream, and has no setting for it. So such a value is made
//! plain as it is read. It keeps its length, and so its place in HPACK's table.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::peek::HTTP2_PREFACE;

const NAME: &[u8] = b":authority";
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const PADDED_OR_PRIORITY: u8 = 0x28;

/// A client's connection. One that does not speak HTTP/2 is left as it is.
pub struct PlainAuthority<T> {
    socket: T,
    frames: Frames,
    field: Field,
}

enum Frames {
    Preface { seen: usize },
    Head { bytes: [u8; 9], seen: usize },
    Payload { left: usize, has_fields: bool },
    OtherProtocol,
}

/// The part of a header field that comes next (RFC 7541, section 6).
#[derive(Clone, Copy)]
enum Field {
    Start,
    Index {
        has_value: bool,
    },
    Length(Text),
    LongLength {
        text: Text,
        sum: usize,
        shift: u32,
    },
    Bytes {
        text: Text,
        left: usize,
    },
    /// That library sends no such block.
    Skipped,
}

#[derive(Clone, Copy, PartialEq)]
enum Text {
    /// So many bytes of it have come, and they are those of [`NAME`].
    Name(usize),
    OtherName,
    Authority,
    EscapedAuthority,
    OtherValue,
}

impl Field {
    fn read(self, byte: &mut u8) -> Self {
        let (is_high, low) = (*byte >= 0x80, usize::from(*byte & 0x7f));
        match self {
            Self::Start => match *byte {
                0xff | 0x3f => Self::Index { has_value: false },
                0x80.. | 0x20..0x40 => Self::Start,
                0x7f | 0x1f | 0x0f => Self::Index { has_value: true },
                0x40 | 0x10 | 0x00 => Self::Length(Text::Name(0)),
                0x41 | 0x11 | 0x01 => Self::Length(Text::Authority),
                _ => Self::Length(Text::OtherValue),
            },
            Self::Index { .. } if is_high => self,
            Self::Index { has_value: true } => Self::Length(Text::OtherValue),
            Self::Index { has_value: false } => Self::Start,
            Self::Length(text) => {
                // The high bit stands for Huffman's code.
                let text = if is_high { text.other() } else { text };
                if low == 0x7f {
                    Self::LongLength { text, sum: low, shift: 0 }
                } else {
                    text.with(low)
                }
            }
            Self::LongLength { shift: 22.., .. } | Self::Skipped => Self::Skipped,
            Self::LongLength { text, sum, shift } if is_high => {
                Self::LongLength { text, sum: sum + (low << shift), shift: shift + 7 }
            }
            Self::LongLength { text, sum, shift } => text.with(sum + (low << shift)),
            Self::Bytes { text, left } => text.read(byte).with(left - 1),
        }
    }
}

impl Text {
    fn other(self) -> Self {
        if matches!(self, Self::Name(_) | Self::OtherName) {
            Self::OtherName
        } else {
            Self::OtherValue
        }
    }

    fn read(self, byte: &mut u8) -> Self {
        match self {
            Self::Name(seen) if NAME.get(seen) == Some(byte) => Self::Name(seen + 1),
            Self::Authority if !matches!(byte, b'%' | b',') => self,
            Self::Authority | Self::EscapedAuthority => {
                *byte = if byte.is_ascii_alphanumeric() { *byte } else { b'-' };
                Self::EscapedAuthority
            }
            _ => self.other(),
        }
    }

    fn with(self, left: usize) -> Field {
        match self {
            _ if left > 0 => Field::Bytes { text: self, left },
            Self::Name(seen) if seen == NAME.len() => Field::Length(Self::Authority),
            Self::Name(_) | Self::OtherName => Field::Length(Self::OtherValue),
            _ => Field::Start,
        }
    }
}

impl<T> PlainAuthority<T> {
    pub fn new(socket: T) -> Self {
        Self { socket, frames: Frames::Preface { seen: 0 }, field: Field::Start }
    }

    fn follow(&mut self, mut unseen: &mut [u8]) {
        while let Some(&first) = unseen.first() {
            let mut taken = 1;
            self.frames = match self.frames {
                Frames::Preface { seen } if first != HTTP2_PREFACE[seen] => Frames::OtherProtocol,
                Frames::Preface { seen } if seen + 1 < HTTP2_PREFACE.len() => {
                    Frames::Preface { seen: seen + 1 }
                }
                Frames::Preface { .. } => Frames::Head { bytes: [0; 9], seen: 0 },
                Frames::Head { bytes: [a, b, c, kind, flags, ..], seen: 8 } => {
                    if kind == HEADERS {
                        let is_bare = flags & PADDED_OR_PRIORITY == 0;
                        self.field = if is_bare { Field::Start } else { Field::Skipped };
                    }
                    let left = u32::from_be_bytes([0, a, b, c]) as usize;
                    Frames::Payload { left, has_fields: matches!(kind, HEADERS | CONTINUATION) }
                }
                Frames::Head { mut bytes, seen } => {
                    bytes[seen] = first;
                    Frames::Head { bytes, seen: seen + 1 }
                }
                Frames::Payload { left, has_fields } => {
                    taken = left.min(unseen.len());
                    if has_fields {
                        self.field = unseen[..taken].iter_mut().fold(self.field, Field::read);
                    }
                    match left - taken {
                        0 => Frames::Head { bytes: [0; 9], seen: 0 },
                        left => Frames::Payload { left, has_fields },
                    }
                }
                Frames::OtherProtocol => return,
            };
            unseen = &mut unseen[taken..];
        }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for PlainAuthority<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.follow(&mut buffer.filled_mut()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for PlainAuthority<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_escaped_authority_changes_however_the_bytes_are_split() {
        let frame = |kind, it: &[u8]| [&[0, 0, it.len() as u8, kind, 0, 0, 0, 0, 1], it].concat();
        let call = |authority: &[u8]| {
            let others = [&b"\x83\x40\x01x\x7f\x03"[..], &[b'%'; 130], b"\x41\x03a:1"].concat();
            let fields = [&others, &b"\x40\x0a:authority\x07"[..], authority, b"\x0f\x10\x01%"];
            let data = frame(0, b"\x41\x01%");
            [HTTP2_PREFACE, &frame(4, b""), &frame(HEADERS, &fields.concat()), &data].concat()
        };
        for size in 1..300 {
            let (mut bytes, mut reader) = (call(b"a%2Cb:2"), PlainAuthority::new(()));
            bytes.chunks_mut(size).for_each(|piece| reader.follow(piece));
            assert_eq!(bytes, call(b"a-2Cb-2"));
        }
    }
}
