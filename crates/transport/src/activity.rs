//! Tells an idle connection from a stalled one, without setting a timer for each request.
//!
//! Hyper's own head timeout cannot: it also closes idle keep-alive connections, which breaks any
//! request that a client sends at that moment.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

/// What one connection has been doing.
#[derive(Default)]
pub struct Activity {
    started: AtomicU64,
    finished: AtomicU64,
    /// Bytes have come that belong to no request yet.
    head_begun: AtomicBool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Idle,
    ReadingHead,
    Busy,
}

/// Keeps its connection [`State::Busy`] until dropped.
pub struct Busy(Arc<Activity>);

impl Activity {
    pub fn start_request(self: &Arc<Self>) -> Busy {
        self.started.fetch_add(1, Relaxed);
        self.head_begun.store(false, Relaxed);
        Busy(self.clone())
    }

    /// For HTTP/1, where bytes that come between two requests are the start of the second.
    pub fn bytes_came(&self) {
        self.head_begun.fetch_or(self.state() == State::Idle, Relaxed);
    }

    pub fn state(&self) -> State {
        if self.started.load(Relaxed) > self.finished.load(Relaxed) {
            State::Busy
        } else if self.head_begun.load(Relaxed) {
            State::ReadingHead
        } else {
            State::Idle
        }
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.finished.fetch_add(1, Relaxed);
    }
}

/// Looks at a connection now and then, to see how long it has stood still.
pub struct Observer {
    seen: (State, u64),
    since: Instant,
}

impl Observer {
    pub fn new() -> Self {
        Self { seen: (State::Idle, 0), since: Instant::now() }
    }

    /// The state, and a lower bound on how long it has lasted.
    pub fn look(&mut self, activity: &Activity) -> (State, Duration) {
        let seen = (activity.state(), activity.started.load(Relaxed));
        if seen != self.seen {
            *self = Self { seen, since: Instant::now() };
        }
        (seen.0, self.since.elapsed())
    }
}
