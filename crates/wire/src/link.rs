//! Frames on one byte stream.
//!
//! Each side opens with a [greeting](crate::greeting). A frame is its message's length and CRC-32,
//! four little-endian bytes each, then the message. TCP's own checksum misses about one damaged
//! packet in 65,000, and a damaged tensor would be a wrong answer marked exact.

use std::collections::VecDeque;
use std::io::{ErrorKind, IoSlice, Read, Write};

use bytes::{Buf, Bytes};
use tailcut_core::Time;
use tailcut_core::protocol::Version;

use crate::greeting::{GREETING_BYTES, choose, greeting, offer, read_greeting, read_offer};
use crate::{Decode, Encode, LinkError};

/// What we keep for a peer that has stopped reading. It would only wake to expired work.
pub const MAX_BACKLOG_BYTES: usize = 32 << 20;

const HEADER_BYTES: usize = 8;
const PIECES_PER_WRITE: usize = 32;

/// One connection. After any error it must be dropped.
pub struct Link<S> {
    stream: S,
    stage: Stage,
    /// Received, but not yet a whole frame.
    inbox: Vec<u8>,
    /// What is to be written: these pieces, and then the outbox.
    pieces: VecDeque<Bytes>,
    outbox: Vec<u8>,
    pub(crate) tuned_at: Time,
}

#[derive(Clone, Copy)]
enum Stage {
    Accepted,
    Dialled,
    /// We have greeted with this version, and not yet heard whether the peer speaks it.
    Proposed(Version),
    Agreed(Version),
}

impl<S: Read + Write> Link<S> {
    /// A server's end.
    pub fn accepted(stream: S) -> Self {
        let mut link = Self::opening(stream, Stage::Accepted, greeting(Version::OLDEST));
        link.frame(Bytes::new(), |out| out.extend(offer(Version::NEWEST)));
        link
    }

    /// A frontend's end.
    pub fn dialled(stream: S) -> Self {
        Self::opening(stream, Stage::Dialled, Vec::new())
    }

    /// Either end, for a tool that speaks only the newest version and so can send at once.
    pub fn new(stream: S) -> Self {
        Self::opening(stream, Stage::Proposed(Version::NEWEST), greeting(Version::NEWEST))
    }

    fn opening(stream: S, stage: Stage, outbox: Vec<u8>) -> Self {
        Self {
            stream,
            stage,
            inbox: Vec::new(),
            pieces: VecDeque::new(),
            outbox,
            tuned_at: Time::ZERO,
        }
    }

    pub fn stream(&self) -> &S {
        &self.stream
    }

    /// Nothing can be sent until there is one.
    pub fn version(&self) -> Option<Version> {
        match self.stage {
            Stage::Accepted | Stage::Dialled => None,
            Stage::Proposed(version) | Stage::Agreed(version) => Some(version),
        }
    }

    /// Queues a message for the next [`flush`](Self::flush).
    pub fn send(&mut self, message: &impl Encode) -> Result<(), LinkError> {
        self.send_with(message, Bytes::new())
    }

    /// Queues a message whose last field takes the rest of the frame. `tail` is added to that without a copy.
    pub fn send_with(&mut self, message: &impl Encode, tail: Bytes) -> Result<(), LinkError> {
        let version = self.version().ok_or(LinkError::NotGreeted)?;
        if self.unflushed_bytes() > MAX_BACKLOG_BYTES {
            return Err(LinkError::Backlog(MAX_BACKLOG_BYTES));
        }
        if version >= message.since() {
            self.frame(tail, |out| message.encode(version, out));
        }
        Ok(())
    }

    fn frame(&mut self, tail: Bytes, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.outbox.len();
        self.outbox.extend([0; HEADER_BYTES]);
        write(&mut self.outbox);
        let (header, body) = self.outbox[start..].split_at_mut(HEADER_BYTES);
        let (length, mut crc) = (body.len() + tail.len(), crc32fast::Hasher::new());
        [body, &tail[..]].iter().for_each(|part| crc.update(part));
        header[..4].copy_from_slice(&u32::try_from(length).unwrap_or(u32::MAX).to_le_bytes());
        header[4..].copy_from_slice(&crc.finalize().to_le_bytes());
        if !tail.is_empty() {
            self.pieces.extend([std::mem::take(&mut self.outbox).into(), tail]);
        }
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum::<usize>() + self.outbox.len()
    }

    pub fn is_flushed(&self) -> bool {
        self.pieces.is_empty() && self.outbox.is_empty()
    }

    /// Writes as much as the stream takes, and keeps the rest.
    pub fn flush(&mut self) -> Result<(), LinkError> {
        let mut rest = &self.outbox[..];
        while !(self.pieces.is_empty() && rest.is_empty()) {
            let written = if self.pieces.is_empty() {
                self.stream.write(rest)
            } else {
                let all = self.pieces.iter().map(|it| &it[..]).chain([rest]).map(IoSlice::new);
                self.stream.write_vectored(&Vec::from_iter(all.take(PIECES_PER_WRITE)))
            };
            let mut written = match written {
                Ok(0) => return Err(LinkError::Closed),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => 0,
                written => written?,
            };
            while let Some(piece) = self.pieces.pop_front_if(|it| it.len() <= written) {
                written -= piece.len();
            }
            match self.pieces.front_mut() {
                Some(piece) => piece.advance(written),
                None => rest.advance(written),
            }
        }
        // Only once, since TLS takes little at each write and this moves all the rest.
        self.outbox.drain(..self.outbox.len() - rest.len());
        Ok(())
    }

    /// Reads once, through `scratch`, and delivers the messages which that completes. Returns how
    /// many bytes it read: 0 if none were waiting.
    pub fn receive<M: Decode>(
        &mut self,
        scratch: &mut [u8],
        deliver: impl FnMut(M),
    ) -> Result<usize, LinkError> {
        let read = loop {
            match self.stream.read(scratch) {
                Ok(0) => return Err(LinkError::Closed),
                Ok(read) => break read,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        };
        if let (Stage::Agreed(version), []) = (self.stage, &self.inbox[..]) {
            let taken = take_frames(&scratch[..read], version, deliver)?;
            self.inbox.extend_from_slice(&scratch[taken..read]);
            return Ok(read);
        }
        self.inbox.extend_from_slice(&scratch[..read]);
        if let Some(version) = self.agree::<M>()? {
            self.inbox.drain(..take_frames(&self.inbox, version, deliver)?);
        }
        Ok(read)
    }

    /// The link's version, once the peer has said enough to settle it.
    fn agree<M: Decode>(&mut self) -> Result<Option<Version>, LinkError> {
        let ours = match self.stage {
            Stage::Agreed(version) => return Ok(Some(version)),
            Stage::Proposed(version) => version..=version,
            Stage::Accepted | Stage::Dialled => Version::OLDEST..=Version::NEWEST,
        };
        let Some(greeted) = read_greeting(&self.inbox)? else { return Ok(None) };
        let (mut newest, mut rest) = (greeted, &self.inbox[GREETING_BYTES..]);
        // A frontend makes no offer, and may have nothing to say for hours.
        if !matches!(self.stage, Stage::Accepted) {
            let Some((frame, after)) = split_frame(rest, M::MAX_BYTES)? else { return Ok(None) };
            if let Some(offered) = read_offer(frame) {
                (newest, rest) = (offered, after);
            }
        }
        let version = choose(ours, greeted..=newest)?;
        self.inbox.drain(..self.inbox.len() - rest.len());
        if let Stage::Dialled = self.stage {
            self.outbox.extend(greeting(version));
        }
        self.stage = Stage::Agreed(version);
        Ok(Some(version))
    }
}

/// Delivers the messages of all whole frames, and returns how many bytes those took.
fn take_frames<M: Decode>(
    received: &[u8],
    version: Version,
    mut deliver: impl FnMut(M),
) -> Result<usize, LinkError> {
    let mut rest = received;
    while let Some((frame, after)) = split_frame(rest, M::MAX_BYTES)? {
        deliver(M::decode(version, frame)?);
        rest = after;
    }
    Ok(received.len() - rest.len())
}

/// A frame's message, and the bytes after it.
type Split<'a> = (&'a [u8], &'a [u8]);

fn split_frame(received: &[u8], limit: usize) -> Result<Option<Split<'_>>, LinkError> {
    let Some((mut header, after)) = received.split_at_checked(HEADER_BYTES) else {
        return Ok(None);
    };
    let bytes = header.get_u32_le() as usize;
    if bytes > limit {
        return Err(LinkError::TooLarge { bytes, limit });
    }
    match after.split_at_checked(bytes) {
        Some((body, _)) if header.get_u32_le() != crc32fast::hash(body) => Err(LinkError::Checksum),
        split => Ok(split),
    }
}
