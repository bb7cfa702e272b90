//! Keeps patient requests from filling the buffers between a proxy and a frontend.
//!
//! Nothing can overtake bytes that have left, and a relay or a router on the way may hold megabytes of
//! them. So the proxy puts marks among patient bytes, which the frontend echoes as it reads them, and
//! lets only so many be under way as queue for a few milliseconds.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::task::Waker;
use std::time::{Duration, Instant};

/// A request is patient while it has this long left.
const PATIENT: Duration = Duration::from_secs(1);
const BETWEEN_MARKS: usize = 32 << 10;
const LEAST_WINDOW: usize = 2 * BETWEEN_MARKS;
/// By how much a mark's trip may exceed the quickest.
const QUEUE: Duration = Duration::from_millis(5);
/// The way is measured by so many trips with the least window, at first and whenever it is back at that.
const BARE_TRIPS: usize = 12;
/// A larger spread among those is rather a change of the way.
const MOST_JITTER: Duration = Duration::from_millis(25);

pub struct Pace(Mutex<State>);

struct State {
    window: usize,
    under_way: usize,
    unmarked: usize,
    /// When each left, the bytes between it and the one before, and all that were then under way.
    marks: VecDeque<(Instant, usize, usize)>,
    quickest: Duration,
    /// How much the `bare_trips` differed. A trip may take half as much again over the quickest.
    jitter: Duration,
    bare_trips: Vec<Duration>,
    writer: Option<Waker>,
}

impl Default for Pace {
    fn default() -> Self {
        let (under_way, unmarked, marks, quickest, jitter, bare_trips, writer) = Default::default();
        let window = LEAST_WINDOW;
        Self(Mutex::new(State {
            window,
            under_way,
            unmarked,
            marks,
            quickest,
            jitter,
            bare_trips,
            writer,
        }))
    }
}

impl Pace {
    pub(super) fn applies_to(due: Instant) -> bool {
        due > Instant::now() + PATIENT
    }

    /// The bytes that may leave now. If there are none, the `writer` is woken by the next echo.
    pub(super) fn room(&self, writer: &Waker) -> usize {
        let state = &mut *self.0.lock().unwrap();
        let room = state.window.saturating_sub(state.under_way);
        if room == 0 {
            state.writer = Some(writer.clone());
        }
        room
    }

    pub(super) fn spend(&self, bytes: usize) {
        let state = &mut *self.0.lock().unwrap();
        state.under_way += bytes;
        state.unmarked += bytes;
    }

    /// Whether a mark is due, which the caller must then write.
    pub(super) fn take_mark(&self, now: impl FnOnce() -> Instant) -> bool {
        let State { unmarked, marks, under_way, .. } = &mut *self.0.lock().unwrap();
        let is_due = *unmarked >= BETWEEN_MARKS;
        marks.extend(is_due.then(|| (now(), std::mem::take(unmarked), *under_way)));
        is_due
    }

    /// The oldest mark has come back.
    pub fn echoed(&self, now: Instant) {
        let state = &mut *self.0.lock().unwrap();
        let Some((left, bytes, ahead)) = state.marks.pop_front() else { return };
        let trip = now - left;
        state.quickest = state.quickest.min(trip);
        if state.bare_trips.len() < BARE_TRIPS {
            // So little was under way that this is the way's own time, which may have grown.
            if ahead <= LEAST_WINDOW + BETWEEN_MARKS {
                state.bare_trips.push(trip);
                state.bare_trips.sort();
                state.quickest = state.bare_trips[0];
                state.jitter =
                    MOST_JITTER.min(state.bare_trips[state.bare_trips.len() - 1] - state.quickest);
            }
        } else if trip > state.quickest + QUEUE.max(state.jitter * 3 / 2) {
            state.window = state.window.saturating_sub(bytes / 2).max(LEAST_WINDOW);
            if state.window == LEAST_WINDOW {
                state.bare_trips.clear();
            }
        } else if 2 * state.under_way >= state.window {
            state.window += bytes / 2;
        }
        state.under_way -= bytes;
        state.writer.take().into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps a way of this rate and round trip as full as it may for a while. Gives the share of the
    /// rate that the second half used, and the longest that bytes queued in it.
    fn fill(
        pace: &Pace,
        start: Instant,
        mbit_s: f64,
        (trip, jitter_ms): (Duration, u64),
    ) -> (f64, Duration) {
        let each = Duration::from_secs_f64(8e-6 * BETWEEN_MARKS as f64 / mbit_s);
        let (mut now, mut free_at, mut echoes) = (start, start, VecDeque::new());
        let (half, mut sent, mut longest) = (Duration::from_secs(3), 0, Duration::ZERO);
        let mut drawn = 0_u64;
        while now < start + 2 * half || !echoes.is_empty() {
            while now < start + 2 * half && pace.room(Waker::noop()) > 0 {
                pace.spend(BETWEEN_MARKS);
                assert!(pace.take_mark(|| now));
                if now >= start + half {
                    (sent, longest) = (sent + 1, longest.max(free_at - now));
                }
                free_at = free_at.max(now) + each;
                drawn = drawn.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                let jitter = Duration::from_micros((drawn >> 33) % (1000 * jitter_ms + 1));
                echoes.push_back((free_at + trip + jitter).max(*echoes.back().unwrap_or(&now)));
            }
            now = echoes.pop_front().unwrap();
            pace.echoed(now);
        }
        ((each * sent).div_duration_f64(half), longest)
    }

    #[test]
    fn patient_bytes_fill_any_way_and_leave_a_short_queue_even_as_it_changes() {
        let (pace, mut start) = (Pace::default(), Instant::now());
        for (mbit_s, trip_ms) in [(100.0, 0), (10_000.0, 1), (1000.0, 40), (100.0, 2)] {
            let (used, queue) = fill(&pace, start, mbit_s, (Duration::from_millis(trip_ms), 0));
            assert!(used > 0.8, "{used} of {mbit_s} Mbit/s");
            assert!(queue < Duration::from_millis(15 + trip_ms), "{queue:?} at {mbit_s} Mbit/s");
            start += Duration::from_secs(60);
        }
    }

    #[test]
    fn jitter_is_not_taken_for_a_queue() {
        for trip in [2, 40].map(Duration::from_millis) {
            let (used, _) = fill(&Pace::default(), Instant::now(), 1000.0, (trip, 20));
            assert!(used > 0.5, "{used} with a trip of {trip:?}");
        }
    }
}
