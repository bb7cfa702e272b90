//! Frames on one byte stream.
//!
//! Each side opens with `tailcut` and a version byte. A frame is its message's length and CRC-32,
//! four little-endian bytes each, then the message. TCP's own checksum misses about one damaged
//! packet in 65,000, and a damaged tensor would be a wrong answer marked exact.

use std::io::{ErrorKind, Read, Write};

use bytes::Buf;

use crate::{Decode, Encode, LinkError};

pub const PROTOCOL_VERSION: u8 = 2;

/// What we keep for a peer that has stopped reading. It would only wake to expired work.
pub const MAX_BACKLOG_BYTES: usize = 32 << 20;

const MAGIC: &[u8] = b"tailcut";
const HEADER_BYTES: usize = 8;

/// One connection. After any error it must be dropped.
pub struct Link<S> {
    stream: S,
    greeted: bool,
    /// Received, but not yet a whole frame.
    inbox: Vec<u8>,
    outbox: Vec<u8>,
}

impl<S: Read + Write> Link<S> {
    pub fn new(stream: S) -> Self {
        let greeting = [MAGIC, &[PROTOCOL_VERSION]].concat();
        Self { stream, greeted: false, inbox: Vec::new(), outbox: greeting }
    }

    pub fn stream(&self) -> &S {
        &self.stream
    }

    /// Queues a message for the next [`flush`](Self::flush).
    pub fn send(&mut self, message: &impl Encode) -> Result<(), LinkError> {
        let start = self.outbox.len();
        if start > MAX_BACKLOG_BYTES {
            return Err(LinkError::Backlog);
        }
        self.outbox.extend([0; HEADER_BYTES]);
        message.encode(&mut self.outbox);
        let (header, body) = self.outbox[start..].split_at_mut(HEADER_BYTES);
        header[..4].copy_from_slice(&u32::try_from(body.len()).unwrap_or(u32::MAX).to_le_bytes());
        header[4..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        Ok(())
    }

    pub fn is_flushed(&self) -> bool {
        self.outbox.is_empty()
    }

    /// Writes as much as the stream takes, and keeps the rest.
    pub fn flush(&mut self) -> Result<(), LinkError> {
        while !self.outbox.is_empty() {
            match self.stream.write(&self.outbox) {
                Ok(0) => return Err(LinkError::Closed),
                Ok(written) => drop(self.outbox.drain(..written)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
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
        self.inbox.extend_from_slice(&scratch[..read]);
        if self.greeted || self.take_greeting()? {
            self.take_frames(deliver)?;
        }
        Ok(read)
    }

    fn take_greeting(&mut self) -> Result<bool, LinkError> {
        if self.inbox.iter().zip(MAGIC).any(|(got, expected)| got != expected) {
            return Err(LinkError::NotTailcut);
        }
        match self.inbox.get(MAGIC.len()) {
            None => {}
            Some(&PROTOCOL_VERSION) => {
                self.inbox.drain(..=MAGIC.len());
                self.greeted = true;
            }
            Some(&version) => return Err(LinkError::Version(version)),
        }
        Ok(self.greeted)
    }

    fn take_frames<M: Decode>(&mut self, mut deliver: impl FnMut(M)) -> Result<(), LinkError> {
        let mut rest = &self.inbox[..];
        while let Some((mut header, after)) = rest.split_at_checked(HEADER_BYTES) {
            let bytes = header.get_u32_le() as usize;
            if bytes > M::MAX_BYTES {
                return Err(LinkError::TooLarge { bytes, limit: M::MAX_BYTES });
            }
            let Some((body, after)) = after.split_at_checked(bytes) else { break };
            if header.get_u32_le() != crc32fast::hash(body) {
                return Err(LinkError::Checksum);
            }
            deliver(M::decode(body)?);
            rest = after;
        }
        let taken = self.inbox.len() - rest.len();
        self.inbox.drain(..taken);
        Ok(())
    }
}
