//! The file as a decoder gets it, and what the decoder leaves unread.

use std::borrow::Cow;
use std::ops::Range;

use zune_jpeg::zune_core::bytestream::{ZByteIoError, ZByteReaderTrait, ZCursor, ZSeekFrom};

use super::scans::{Scan, next_marker};
use crate::file::END_OF_IMAGE;

pub const END: [u8; 2] = [0xFF, END_OF_IMAGE];
/// The decoder fetches up to eight bytes more than it needs, and each may take two in the file.
pub const READ_AHEAD: usize = 16;
/// Ones, as a scan has them. No code consists of ones alone, so a decoder that needs them fails.
const GUARD: &[u8] = [[0xFF, 0]; 1024].as_flattened();

/// The image's scans and an end marker, without whatever else follows them in the file.
pub struct Input<'a> {
    pub bytes: Cow<'a, [u8]>,
    /// Where each [`GUARD`] starts in those bytes.
    guards: Vec<usize>,
}

impl<'a> Input<'a> {
    /// Guards are for a decoder that would take a scan's early end for blank blocks.
    pub fn new(file: &'a [u8], scans: &[Scan], with_guards: bool) -> Self {
        let end = scans.last().map_or(0, |scan| scan.data.end);
        if !with_guards && file[end..].starts_with(&END) {
            return Self { bytes: file[..end + END.len()].into(), guards: Vec::new() };
        }
        let mut bytes = Vec::with_capacity(end + scans.len() * GUARD.len() + END.len());
        let (mut from, mut guards) = (0, Vec::new());
        for scan in scans {
            bytes.extend_from_slice(&file[from..scan.data.end]);
            from = scan.data.end;
            if with_guards {
                guards.push(bytes.len());
                bytes.extend_from_slice(GUARD);
            }
        }
        bytes.extend(END);
        Self { bytes: bytes.into(), guards }
    }

    /// Where what a [`Reader`] skipped is in the file. `None` if a scan ran on into its guard.
    pub fn in_file(&self, mut skipped: Vec<Range<usize>>) -> Option<Vec<Range<usize>>> {
        for &guard in &self.guards {
            let range = skipped.get(skipped.partition_point(|range| range.end <= guard))?;
            if range.start > guard + READ_AHEAD {
                return None;
            }
        }
        let in_file = |at: usize| {
            let guarded = self.guards.iter().map(|&it| at.saturating_sub(it).min(GUARD.len()));
            at - guarded.sum::<usize>()
        };
        skipped.iter_mut().for_each(|range| *range = in_file(range.start)..in_file(range.end));
        Some(skipped)
    }
}

/// Notes the bytes that the decoder skips on its way to a marker, once it has all the blocks that
/// come before that. It asks whether the file has ended only then.
pub struct Reader<'a> {
    bytes: &'a [u8],
    cursor: ZCursor<&'a [u8]>,
    skipped: &'a mut Vec<Range<usize>>,
    searched_to: usize,
}

impl<'a> Reader<'a> {
    pub fn new(input: &'a Input, skipped: &'a mut Vec<Range<usize>>) -> Self {
        Self { bytes: &input.bytes, cursor: ZCursor::new(&input.bytes), skipped, searched_to: 0 }
    }
}

impl ZByteReaderTrait for Reader<'_> {
    fn is_eof(&mut self) -> Result<bool, ZByteIoError> {
        let at = self.cursor.z_position()? as usize;
        if at > self.searched_to {
            self.searched_to = next_marker(self.bytes, at).map_or(self.bytes.len(), |it| it.0);
            let range = at..self.searched_to;
            self.skipped.extend((range.len() > READ_AHEAD).then_some(range));
        }
        self.cursor.is_eof()
    }

    #[inline(always)]
    fn read_byte_no_error(&mut self) -> u8 {
        self.cursor.read_byte_no_error()
    }

    #[inline(always)]
    fn read_exact_bytes(&mut self, buffer: &mut [u8]) -> Result<(), ZByteIoError> {
        self.cursor.read_exact_bytes(buffer)
    }

    #[inline(always)]
    fn read_bytes(&mut self, buffer: &mut [u8]) -> Result<usize, ZByteIoError> {
        self.cursor.read_bytes(buffer)
    }

    fn peek_bytes(&mut self, buffer: &mut [u8]) -> Result<usize, ZByteIoError> {
        self.cursor.peek_bytes(buffer)
    }

    fn peek_exact_bytes(&mut self, buffer: &mut [u8]) -> Result<(), ZByteIoError> {
        self.cursor.peek_exact_bytes(buffer)
    }

    #[inline(always)]
    fn z_seek(&mut self, from: ZSeekFrom) -> Result<u64, ZByteIoError> {
        self.cursor.z_seek(from)
    }

    fn z_position(&mut self) -> Result<u64, ZByteIoError> {
        self.cursor.z_position()
    }

    fn read_remaining(&mut self, sink: &mut Vec<u8>) -> Result<usize, ZByteIoError> {
        self.cursor.read_remaining(sink)
    }
}
