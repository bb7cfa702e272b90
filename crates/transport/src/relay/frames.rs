//! Frames on one connection, of which an urgent one may interrupt a long one.
//!
//! A frame is two lengths of four little-endian bytes, two CRC-32s, a head in postcard's encoding,
//! and a body. One CRC is the body's, and one that of all else. TCP's own checksum is weak, and a
//! damaged tensor would be a wrong answer marked exact.
//!
//! A body that is longer than a piece travels in pieces. Until it has ended, a marker byte says what
//! comes next: a piece, another frame, or that it was abandoned. A frame that interrupts a body
//! ends before that goes on, so both ends keep a stack, and a piece needs no address.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};
use crc32fast::Hasher;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::mpsc::UnboundedReceiver;

use super::{Pace, malformed};

/// Room for a request's head and the receipt of a large batch.
const MOST_HEAD_BYTES: usize = 256 << 10;
const PREFIX_BYTES: usize = 16;
const PIECE_BYTES: usize = 16 << 10;
/// For one read or write.
const MOST_PIECES: usize = 16;
const MOST_UNFINISHED: usize = 16;
/// Each byte of a body puts its turn off by this, so that a short one overtakes a long one that is due a little sooner.
const DELAY_PER_BYTE: Duration = Duration::from_micros(1);

const PIECE: u8 = 0;
const FRAME: u8 = 1;
const ABANDONED: u8 = 2;

/// What comes before a frame's head.
pub fn prefix(head: &[u8], body: &[u8]) -> [u8; PREFIX_BYTES] {
    let start = [head.len() as u32, body.len() as u32, crc32fast::hash(body)].map(u32::to_le_bytes);
    let (start, mut prefix) = (start.as_flattened(), [0; PREFIX_BYTES]);
    prefix[..12].copy_from_slice(start);
    prefix[12..].copy_from_slice(&head_checksum(start, head).to_le_bytes());
    prefix
}

/// Of the `start` of a frame, which is its lengths and its body's checksum, and of its head.
fn head_checksum(start: &[u8], head: &[u8]) -> u32 {
    let mut hasher = Hasher::new();
    hasher.update(start);
    hasher.update(head);
    hasher.finalize()
}

fn damaged() -> io::Error {
    malformed("a frame was damaged on the way")
}

pub enum Part<H> {
    /// With the length of its body, which is unfinished unless that is 0.
    Head(H, usize),
    /// More of the latest unfinished body, and how much is left of that. The last piece of a damaged
    /// body is an error, so nobody ever has all of it.
    Piece(Bytes, usize),
    /// No more will come of the latest unfinished body.
    Abandoned,
}

pub struct Reader<R> {
    socket: R,
    /// Release 0.5 sends none, and interrupts no frame.
    has_markers: bool,
    buffer: BytesMut,
    unfinished: Vec<Incoming>,
}

struct Incoming {
    is_long: bool,
    left: usize,
    /// Its checksum so far, and what that must come to.
    checksum: (Hasher, u32),
}

impl<R: AsyncRead + Unpin> Reader<R> {
    pub fn new(socket: R, has_markers: bool) -> Self {
        Self { socket, has_markers, buffer: BytesMut::new(), unfinished: Vec::new() }
    }

    /// Ends at once unless we are between frames, and then when the next one begins.
    pub async fn wait(&mut self) -> io::Result<()> {
        if !self.unfinished.is_empty() {
            return Ok(());
        } else if self.buffer.is_empty() && self.buffer.try_reclaim(2 * PIECE_BYTES) {
            // One long frame must not cost its memory for as long as the connection lasts.
            self.buffer = BytesMut::new();
        }
        self.fill(1).await
    }

    pub async fn next<H: DeserializeOwned>(&mut self) -> io::Result<Part<H>> {
        self.wait().await?;
        let marker = match self.unfinished.last() {
            None => FRAME,
            Some(body) if body.is_long && self.has_markers => {
                self.fill(1).await?;
                self.buffer.get_u8()
            }
            Some(_) => PIECE,
        };
        match marker {
            PIECE => self.piece().await,
            FRAME if self.unfinished.len() < MOST_UNFINISHED => self.head().await,
            ABANDONED => self.unfinished.pop().map(|_| Part::Abandoned).ok_or_else(damaged),
            _ => Err(damaged()),
        }
    }

    async fn head<H: DeserializeOwned>(&mut self) -> io::Result<Part<H>> {
        self.fill(PREFIX_BYTES).await?;
        let length = (&self.buffer[..]).get_u32_le() as usize;
        if length > MOST_HEAD_BYTES {
            return Err(malformed("a frame's head is too long"));
        }
        self.fill(PREFIX_BYTES + length).await?;
        let (prefix, head) = self.buffer[..PREFIX_BYTES + length].split_at(PREFIX_BYTES);
        let number = |place: usize| (&prefix[4 * place..]).get_u32_le();
        if number(3) != head_checksum(&prefix[..12], head) {
            return Err(damaged());
        }
        let (head, left) = (postcard::from_bytes(head).map_err(malformed)?, number(1) as usize);
        let checksum = (Hasher::new(), number(2));
        self.unfinished.extend((left > 0).then_some(Incoming {
            is_long: left > PIECE_BYTES,
            left,
            checksum,
        }));
        self.buffer.advance(PREFIX_BYTES + length);
        Ok(Part::Head(head, left))
    }

    async fn piece<H>(&mut self) -> io::Result<Part<H>> {
        let length = self.unfinished.last().map_or(0, |it| it.left.min(PIECE_BYTES));
        self.fill(length).await?;
        let Incoming { is_long, left, checksum: (hasher, right) } =
            self.unfinished.last_mut().expect("a piece belongs to one");
        let piece = self.buffer.split_to(length).freeze();
        hasher.update(&piece);
        *left -= length;
        if *left == 0 && hasher.clone().finalize() != *right {
            return Err(damaged());
        }
        // A whole body is kept as it is, and must not keep the buffer alive.
        let part =
            Part::Piece(if *is_long { piece } else { Bytes::copy_from_slice(&piece) }, *left);
        self.unfinished.pop_if(|it| it.left == 0);
        Ok(part)
    }

    async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        while self.buffer.len() < bytes {
            let left = self.unfinished.last().map_or(0, |it| it.left);
            if self.buffer.capacity() < bytes.max(PIECE_BYTES / 16) {
                let expected = left.min(MOST_PIECES * PIECE_BYTES) + PIECE_BYTES / 4;
                self.buffer.reserve(expected.max(bytes));
            }
            if self.socket.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}

/// What becomes a frame when its turn comes.
pub trait Message {
    type Head: Serialize;

    /// Its request's deadline and the length of its body. One that has none goes before all that do.
    fn due(&self) -> Option<(Instant, usize)>;

    /// `None` if it is no longer wanted.
    fn frame(&self) -> Option<(Self::Head, Bytes)>;

    /// A body that has begun is abandoned once this is false.
    fn is_wanted(&self) -> bool {
        true
    }
}

/// Writes the messages, earliest deadline first, until there are no senders. `before_body` is told the
/// length of each body that comes. A `pace` comes with the head of its marks.
pub async fn write_all<M: Message>(
    mut socket: impl AsyncWrite + Unpin,
    has_markers: bool,
    pace: Option<(&Pace, M::Head)>,
    mut messages: UnboundedReceiver<M>,
    before_body: impl Fn(usize),
) -> io::Result<()> {
    let (waiting, unfinished, owed) = Default::default();
    let (mut writer, mut count) = (Writer { has_markers, pace, waiting, unfinished, owed }, 0);
    poll_fn(|cx| {
        let is_closed = loop {
            let Poll::Ready(next) = messages.poll_recv(cx) else { break false };
            let Some(message) = next else { break true };
            let due = message.due().inspect(|&(_, bytes)| before_body(bytes));
            let due = due.map(|(due, bytes)| due + DELAY_PER_BYTE * bytes as u32);
            count += 1;
            writer.waiting.insert((due, count), message);
        };
        while ready!(writer.poll_write(Pin::new(&mut socket), cx))? {}
        ready!(Pin::new(&mut socket).poll_flush(cx))?;
        if is_closed { Poll::Ready(Ok(())) } else { Poll::Pending }
    })
    .await
}

type Turn = (Option<Instant>, u64);

struct Writer<'a, M: Message> {
    has_markers: bool,
    pace: Option<(&'a Pace, M::Head)>,
    waiting: BTreeMap<Turn, M>,
    /// Each with what is left of its body.
    unfinished: Vec<(Turn, M, Bytes)>,
    /// Heads, short bodies or the rest of a piece, which nothing may interrupt.
    owed: Vec<u8>,
}

impl<'a, M: Message> Writer<'a, M> {
    fn pace_of(&self, message: &M) -> Option<&'a Pace> {
        let (pace, _) = self.pace.as_ref()?;
        Pace::applies_to(message.due()?.0).then_some(pace)
    }

    /// Returns whether there was anything to write.
    fn poll_write(
        &mut self,
        socket: Pin<&mut impl AsyncWrite>,
        cx: &mut Context,
    ) -> Poll<io::Result<bool>> {
        if self.owed.is_empty() {
            self.begin_frames(cx.waker())?;
        }
        let marker = &[PIECE][..self.has_markers.into()];
        let pace = self.unfinished.last().and_then(|(_, message, _)| self.pace_of(message));
        let room = pace.map_or(usize::MAX, |it| it.room(cx.waker()));
        let is_interrupted = self.is_next_more_urgent() || self.is_abandoned() || room == 0;
        let (mut nothing, owed) = (Bytes::new(), &mut self.owed);
        let latest = self.unfinished.last_mut().filter(|_| !is_interrupted);
        let body = latest.map_or(&mut nothing, |(_, _, body)| body);
        if owed.is_empty() && body.is_empty() {
            return Poll::Ready(Ok(false));
        }
        let most = room.div_ceil(PIECE_BYTES).min(MOST_PIECES);
        let pieces = body.chunks(PIECE_BYTES).take(most).flat_map(|piece| [marker, piece]);
        let slices = Vec::from_iter([&owed[..]].into_iter().chain(pieces).map(IoSlice::new));
        let mut written = ready!(socket.poll_write_vectored(cx, &slices))?;
        if written == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        written -= owed.drain(..written.min(owed.len())).len();
        while written > 0 {
            let piece = body.split_to(body.len().min(PIECE_BYTES));
            let sent = piece.len().min(written - marker.len());
            owed.extend(&piece[sent..]);
            pace.inspect(|it| it.spend(piece.len()));
            written -= marker.len() + sent;
        }
        self.unfinished.pop_if(|(_, _, body)| body.is_empty());
        Poll::Ready(Ok(true))
    }

    fn is_abandoned(&self) -> bool {
        self.has_markers && self.unfinished.last().is_some_and(|(_, it, _)| !it.is_wanted())
    }

    /// Whether a message waits that may go before the rest of the latest unfinished body.
    fn is_next_more_urgent(&self) -> bool {
        let Some(turn) = self.waiting.keys().next() else { return false };
        // The last place is kept for pings and their answers.
        let has_room = self.unfinished.len() + usize::from(turn.0.is_some()) < MOST_UNFINISHED;
        self.unfinished.last().is_none_or(|it| self.has_markers && *turn < it.0 && has_room)
    }

    fn begin_frames(&mut self, writer: &Waker) -> io::Result<()> {
        while self.owed.len() < PIECE_BYTES {
            if let Some((_, mark)) = self.pace.as_ref().filter(|it| it.0.take_mark(Instant::now)) {
                self.owed.extend((!self.unfinished.is_empty()).then_some(FRAME));
                put_head(&mut self.owed, mark, &[])?;
            }
            if self.is_abandoned() {
                self.unfinished.pop();
                self.owed.push(ABANDONED);
                continue;
            } else if !self.is_next_more_urgent() {
                break;
            }
            let pace = self.waiting.values().next().and_then(|it| self.pace_of(it));
            if pace.is_some_and(|it| it.room(writer) == 0) {
                break;
            }
            let (turn, message) = self.waiting.pop_first().expect("it was just seen");
            let Some((head, body)) = message.frame() else { continue };
            self.owed.extend((!self.unfinished.is_empty()).then_some(FRAME));
            put_head(&mut self.owed, head, &body)?;
            match body.len() {
                ..=PIECE_BYTES => {
                    self.owed.extend(&body);
                    pace.inspect(|it| it.spend(body.len()));
                }
                _ => self.unfinished.push((turn, message, body)),
            }
        }
        Ok(())
    }
}

fn put_head(out: &mut Vec<u8>, head: impl Serialize, body: &[u8]) -> io::Result<()> {
    let start = out.len();
    out.resize(start + PREFIX_BYTES, 0);
    postcard::to_io(&head, &mut *out).map_err(malformed)?;
    let (blank, head) = out[start..].split_at_mut(PREFIX_BYTES);
    blank.copy_from_slice(&prefix(head, body));
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Weak};

    use futures::FutureExt;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;

    struct Numbered(u64, Instant, Weak<Bytes>);

    impl Message for Numbered {
        type Head = u64;

        fn due(&self) -> Option<(Instant, usize)> {
            Some((self.1, self.2.upgrade()?.len()))
        }

        fn frame(&self) -> Option<(u64, Bytes)> {
            Some((self.0, (*self.2.upgrade()?).clone()))
        }

        fn is_wanted(&self) -> bool {
            self.due().is_some()
        }
    }

    fn body(number: u64, bytes: usize) -> Bytes {
        (0..bytes as u64).map(|at| (at * at / 7 + number) as u8).collect()
    }

    #[derive(Clone, Copy)]
    struct Step {
        bytes: usize,
        due_s: u64,
        /// The socket then takes so many bytes.
        room: usize,
        /// The message is then no longer wanted.
        is_given_up: bool,
    }

    fn step(bytes: usize, due_s: u64) -> Step {
        Step { bytes, due_s, room: 20_000, is_given_up: false }
    }

    fn write(steps: &[Step], has_markers: bool) -> Vec<u8> {
        let ((near, mut far), (outbox, messages)) = (tokio::io::duplex(999), unbounded_channel());
        let (mut writing, now) =
            (Box::pin(write_all(near, has_markers, None, messages, |_| ()).fuse()), Instant::now());
        let (mut written, mut wanted) = (Vec::new(), Vec::new());
        let mut carry = |room: usize| {
            let end = written.len().saturating_add(room);
            while written.len() < end {
                (&mut writing).now_or_never().transpose().unwrap();
                let Some(Ok(1..)) = far.read_buf(&mut written).now_or_never() else { break };
            }
        };
        for (number, step) in (0..).zip(steps) {
            let (body, due) = (Arc::new(body(number, step.bytes)), Duration::from_secs(step.due_s));
            outbox.send(Numbered(number, now + due, Arc::downgrade(&body))).unwrap();
            carry(step.room);
            wanted.extend((!step.is_given_up).then_some(body));
        }
        carry(usize::MAX);
        written
    }

    /// The frames' numbers, in the order in which they ended. Each body must be its own.
    fn read(bytes: &[u8], has_markers: bool) -> Vec<u64> {
        let mut reader = Reader::new(bytes, has_markers);
        let (mut unfinished, mut ended) = (Vec::new(), Vec::new());
        while let Ok(part) = reader.next().now_or_never().unwrap() {
            match part {
                Part::Head(number, 0) => ended.push(number),
                Part::Head(number, _) => unfinished.push((number, Vec::new())),
                Part::Piece(piece, left) => {
                    unfinished.last_mut().unwrap().1.extend(piece);
                    if let Some((number, whole)) = unfinished.pop_if(|_| left == 0) {
                        assert!(whole == body(number, whole.len()));
                        ended.push(number);
                    }
                }
                Part::Abandoned => _ = unfinished.pop().unwrap(),
            }
        }
        ended
    }

    #[test]
    fn a_frame_interrupts_those_that_are_due_later_or_far_longer() {
        let steps = [
            step(200_000, 30),
            step(900_000, 1),
            step(100_000, 1),
            step(100_000, 1),
            step(9, 1),
            step(9, 60),
        ];
        assert_eq!(read(&write(&steps, true), true), [4, 2, 3, 1, 0, 5]);
    }

    #[test]
    fn a_peer_without_markers_gets_whole_frames() {
        let (long, short) = (body(0, 200_000), body(1, 9));
        let frames = [&prefix(&[0], &long)[..], &[0], &long, &prefix(&[1], &short), &[1], &short];
        let steps = [Step { is_given_up: true, ..step(long.len(), 30) }, step(short.len(), 1)];
        assert!(write(&steps, false) == frames.concat());
        assert_eq!(read(&frames.concat(), false), [0, 1]);
    }

    #[test]
    fn the_rest_of_a_body_that_is_no_longer_wanted_is_not_sent() {
        let written = write(&[Step { is_given_up: true, ..step(900_000, 1) }, step(9, 60)], true);
        assert!(written.len() < 40_000);
        assert_eq!(read(&written, true), [1]);
    }

    #[test]
    fn every_wanted_frame_comes_whole_however_they_interrupt_each_other() {
        for seed in 0..40 {
            let mut rng = StdRng::seed_from_u64(seed);
            let steps = Vec::from_iter((0..40).map(|number| {
                Step {
                    bytes: (rng.random_range(0..6) * PIECE_BYTES + rng.random_range(0..3))
                        .saturating_sub(1),
                    due_s: if seed % 2 == 0 { 40 - number } else { rng.random_range(0..4) },
                    room: rng.random_range(0..2 * PIECE_BYTES),
                    is_given_up: rng.random_bool(0.2),
                }
            }));
            let has_markers = seed % 5 > 0;
            let mut ended = read(&write(&steps, has_markers), has_markers);
            let is_wanted = |number: &u64| !steps[*number as usize].is_given_up;
            ended.retain(is_wanted);
            ended.sort_unstable();
            assert_eq!(ended, Vec::from_iter((0..40).filter(is_wanted)), "seed {seed}");
        }
    }

    #[test]
    fn no_flipped_bit_of_a_frame_goes_unseen() {
        for bytes in [0, 3, PIECE_BYTES + 1] {
            let mut frame = write(&[step(bytes, 1)], true);
            assert_eq!(read(&frame, true), [0]);
            let bits = 8 * frame.len();
            for bit in (0..bits).filter(|bit| !(400..bits - 40).contains(bit) || bit % 97 == 0) {
                frame[bit / 8] ^= 1 << (bit % 8);
                assert!(read(&frame, true).is_empty(), "bit {bit}");
                frame[bit / 8] ^= 1 << (bit % 8);
            }
        }
    }
}
