//! What a gRPC connection's next bytes say of their calls' time, for a small part of what it costs to
//! read them properly. Bytes that mislead us harm only their own sender.

use std::task::Context;
use std::time::{Duration, Instant};

use bytes::Buf;
use memchr::memmem;

use crate::connection::{Connection, State};
use crate::socket::ClientIo;
use crate::stream::{BUFFER_BYTES, Stream};
use crate::triage::PeekedTimeout;
use crate::{MAX_TIMEOUT, grpc};

pub(super) const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// The name `grpc-timeout`, plain and in HPACK's Huffman code.
const CALL_TIMEOUT: [&[u8]; 2] = [b"grpc-timeout", b"\x9a\xca\xc8\xb2\x4d\x49\x4f\x6a\x7f"];
/// That code's digits and units (RFC 7541, appendix B): their length in bits, the first code, and what it
/// and the next ones stand for.
const HUFFMAN: [(u32, u64, &str); 7] = [
    (5, 0x00, "012"),
    (6, 0x19, "3456789"),
    (6, 0x29, "mn"),
    (6, 0x2d, "u"),
    (7, 0x63, "H"),
    (7, 0x68, "M"),
    (7, 0x6e, "S"),
];

/// What these frames say of their calls. Earlier ones that had no `grpc-timeout` had `plain_headers`.
pub(crate) fn peek(bytes: &[u8], plain_headers: usize) -> PeekedTimeout {
    let (timeout, is_sure) = timeout_of_calls(bytes, plain_headers);
    PeekedTimeout { timeout, is_sure, is_long: bytes.len() == BUFFER_BYTES }
}

/// How long a connection can wait, after a pause that began at `paused`.
pub(crate) fn can_wait(
    stream: &Stream<impl ClientIo>,
    connection: &Connection,
    cx: &mut Context,
    paused: Instant,
) -> Duration {
    let (owed, bytes) = (connection.time_left_at(paused), stream.read_ahead(cx));
    if bytes.is_empty() {
        return owed.unwrap_or(MAX_TIMEOUT);
    }
    let State { plain_headers, is_shared, .. } = *connection.state();
    let shown = peek(&bytes, plain_headers);
    let is_sure = shown.is_sure && owed.is_none() && !is_shared;
    let time = PeekedTimeout { is_sure, ..shown }.can_wait(connection.gate.deadline());
    time.min(owed.unwrap_or(time))
}

/// The shortest `timeout` that shows in these frames, and whether they can hide no other.
fn timeout_of_calls(mut bytes: &[u8], plain_headers: usize) -> (Option<Duration>, bool) {
    const DATA: u8 = 0;
    const HEADERS: u8 = 1;

    let is_first = bytes.starts_with(HTTP2_PREFACE);
    bytes.advance(if is_first { HTTP2_PREFACE.len() } else { 0 });
    let (mut heads, mut timeouts) = (Vec::new(), Vec::new());
    while bytes.len() >= 9 {
        let (length, kind) = (bytes.get_uint(3) as usize, bytes.get_u8());
        bytes.advance(5);
        let frame;
        (frame, bytes) = bytes.split_at(length.min(bytes.len()));
        match kind {
            HEADERS => heads.push(frame),
            DATA => timeouts.push(grpc::timeout_in(frame)),
            _ => {}
        }
    }
    let is_sure = match (&heads[..], timeouts.first()) {
        ([head], Some(Some(_))) if is_first => {
            let after = |name: &&[u8]| Some(&head[memmem::find(head, name)? + name.len()..]);
            let named = CALL_TIMEOUT.iter().find_map(after).map(call_timeout);
            timeouts.push(named);
            named != Some(None)
        }
        // Only `h2` remembers what later headers stand for, but we can see that there is one more.
        ([head], Some(Some(_))) => count_headers(head) == Some(plain_headers),
        _ => false,
    };
    (timeouts.into_iter().flatten().flatten().min(), is_sure)
}

/// The header's value, from the HPACK string that these bytes begin with.
fn call_timeout(string: &[u8]) -> Option<Duration> {
    let (&first, rest) = string.split_first()?;
    let value = rest.get(..usize::from(first & 0x7f))?;
    if first < 0x80 {
        return grpc::parse_timeout(str::from_utf8(value).ok()?);
    }
    let mut bits = [0xff; 8];
    bits.get_mut(..value.len())?.copy_from_slice(value);
    let (mut bits, mut text) = (u64::from_be_bytes(bits), String::new());
    while text.len() < 9 && !text.ends_with(char::is_alphabetic) {
        let (length, next) = HUFFMAN.iter().find_map(|&(length, first, meanings)| {
            let index = (bits >> (u64::BITS - length)).checked_sub(first)?;
            Some((length, meanings.chars().nth(index as usize)?))
        })?;
        text.push(next);
        bits <<= length;
    }
    grpc::parse_timeout(&text)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn first_call(head: &[u8]) -> (Option<Duration>, bool) {
        let frame = |kind, it: &[u8]| [&[0, 0, it.len() as u8, kind, 0, 0, 0, 0, 1], it].concat();
        let message = b"\0\0\0\0\x03\x0a\x01m";
        timeout_of_calls(&[HTTP2_PREFACE, &frame(1, head), &frame(0, message)].concat(), 0)
    }

    #[test]
    fn the_deadline_of_a_connections_first_call_shows_at_a_glance() {
        let [plain, coded] = CALL_TIMEOUT;
        for (name, value, microseconds) in [
            (plain, &b"\x055000u"[..], 5000),
            (coded, b"\x84\x6c\x00\x05\xbf", 5000),
            (coded, b"\x87\x08\x99\x69\xc7\x5e\x7e\xdf", 12_346_789),
            (coded, b"\x83\x70\x14\xff", 60_000),
            (coded, b"\x84\x64\x00\x05\x5f", 3),
            (coded, b"\x82\x16\xef", 2_000_000),
            (coded, b"\x82\x0e\x8f", 60_000_000),
            (coded, b"\x82\x0e\x3f", 3_600_000_000),
        ] {
            let timeout = Duration::from_micros(microseconds);
            assert_eq!(first_call(&[name, value].concat()), (Some(timeout), true));
        }
        assert_eq!(first_call(b"other headers"), (None, true));
        for odd in [&b""[..], b"\x85\0", b"\x82\xff\xff", b"\x88\0\0\0\0\0\0\0\0"] {
            assert_eq!(first_call(&[coded, odd].concat()), (None, false));
        }
    }
}
