//! When the bytes of a connection reached this machine.
//!
//! A process that is frozen, or behind, reads a request long after it came. If its deadline counted
//! from then, it would be answered late where it should have been refused.
//!
//! The kernel stamps packets, but it joins those that wait and keeps only the last one's stamp, and a
//! Unix socket has none. So we also note the moments at which we knew how much had come. Whatever
//! lies beyond that came later.
//!
//! That takes a [`Ticker`]. A small request that is alone on a TCP connection has its own stamp. A large
//! one may not, because TCP holds its last packets back while nobody reads the first.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::sys::Received;
use crate::ticker::Ticker;

/// A longer time without a look at a socket is a pause of ours, and not the gap between two ticks.
const PAUSE: Duration = Duration::from_millis(3);
/// TCP sends this much without waiting for the receiver.
const ONE_FLIGHT_BYTES: u64 = 12 << 10;
/// A receiver that is not reading delays its acknowledgement by 40 ms, to within the kernel's tick.
const SHORTEST_HOLD: Duration = Duration::from_millis(30);

thread_local! {
    /// Since when the task that is running was [kept away](DeferredPoll) from its socket.
    static AWAY_SINCE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// A connection is made to wait though it was woken, so the [`Ticker`] proves nothing about its bytes.
#[derive(Default)]
pub(crate) struct DeferredPoll(Option<Instant>);

impl DeferredPoll {
    pub fn begin(&mut self) {
        self.0.get_or_insert_with(|| Ticker::shared().last());
    }

    pub fn end<T>(&mut self, poll: impl FnOnce() -> T) -> T {
        let Some(since) = self.0.take() else { return poll() };
        let outer = AWAY_SINCE.get();
        AWAY_SINCE.set(Some(outer.map_or(since, |it| it.min(since))));
        let outcome = poll();
        AWAY_SINCE.set(outer);
        outcome
    }
}

/// The bounds on when some bytes came.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub earliest: Instant,
    pub latest: Instant,
    /// Whether `latest` is when the last of them came, and not merely when they were read.
    pub is_stamped: bool,
    /// Since when our absence may have kept the last of them from coming.
    pub held_since: Option<Instant>,
}

impl Arrival {
    pub fn at(time: Instant) -> Self {
        Self { earliest: time, latest: time, is_stamped: true, held_since: None }
    }

    /// For a request with none behind it, whose stamp is therefore its own.
    pub fn of_last(self) -> Self {
        let earliest = self.held_since.unwrap_or(self.latest);
        if self.is_stamped { Self { earliest, ..self } } else { self }
    }

    pub fn doubt(self) -> Duration {
        self.latest - self.earliest
    }
}

/// What is known of when the unread bytes of one socket came.
pub(crate) struct ArrivalLog {
    read: u64,
    /// At each of these times, only so many bytes had come. The first is about the next to be read.
    marks: VecDeque<(u64, Instant)>,
    /// Since then, bytes would have woken a task that reads them.
    awaited_since: Option<Instant>,
    /// The last wait was on another thread, so only a late read can show a pause in it.
    was_unwatched: bool,
    /// The stamp of the last bytes that ended such a wait, and were read at once.
    awake_at: Instant,
    ticker: Arc<Ticker>,
}

impl ArrivalLog {
    pub fn new(opened: Instant) -> Self {
        let (marks, ticker) = ([(0, opened)].into(), Ticker::shared());
        Self { read: 0, marks, awaited_since: None, was_unwatched: false, awake_at: opened, ticker }
    }

    /// No unread byte came before this.
    pub fn unseen_since(&self) -> Instant {
        self.marks[0].1
    }

    pub fn await_bytes(&mut self) {
        self.awaited_since.get_or_insert_with(Instant::now);
    }

    pub fn forget_awaiting(&mut self) {
        (self.awaited_since, self.was_unwatched) = (None, true);
    }

    pub fn stop_awaiting(&mut self) {
        let heard = AWAY_SINCE.get().unwrap_or_else(|| self.ticker.last());
        let Some(since) = self.awaited_since.take() else { return };
        self.was_unwatched = false;
        if since < heard {
            self.mark(0, heard);
        }
    }

    /// At `time`, no more than `waiting` bytes were unread.
    pub fn mark(&mut self, waiting: u64, time: Instant) {
        let end = self.read + waiting;
        while self.marks.back().is_some_and(|&(last, _)| last >= end) {
            self.marks.pop_back();
        }
        self.marks.push_back((end, time));
        self.forget_passed();
    }

    fn forget_passed(&mut self) {
        while self.marks.get(1).is_some_and(|&(start, _)| start <= self.read) {
            self.marks.pop_front();
        }
    }

    /// How much may be read at once, so that bytes which came after a pause do not count from its start.
    pub fn of_one_age(&self) -> usize {
        let newer = self.marks.iter().find(|&&(_, time)| time - self.marks[0].1 > 2 * PAUSE);
        newer.map_or(usize::MAX, |&(start, _)| (start - self.read) as usize)
    }

    /// Takes note of a read, with what the kernel said of it.
    pub fn take(&mut self, bytes: usize, &Received { stamp, unread }: &Received) -> Arrival {
        let (unseen_since, latest) = (self.unseen_since(), stamp.unwrap_or_else(Instant::now));
        self.read += bytes as u64;
        self.forget_passed();
        let earliest = if latest - unseen_since > PAUSE { unseen_since } else { latest };
        if std::mem::take(&mut self.was_unwatched) && latest.elapsed() <= PAUSE {
            self.awake_at = latest;
        }
        let is_large = bytes as u64 + unread.unwrap_or(0) > ONE_FLIGHT_BYTES;
        let away_since = unseen_since.max(self.awake_at);
        let held_since = (is_large && latest - away_since > SHORTEST_HOLD).then_some(away_since);
        Arrival { earliest, latest, is_stamped: stamp.is_some(), held_since }
    }
}
