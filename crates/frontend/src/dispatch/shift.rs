//! Keeps the dispatch task from holding the edge's thread.
//!
//! A few batches, or the news of a short pause, are tens of milliseconds of its work. Meanwhile no
//! socket would be read and no timer would fire, so a request with a short `timeout` would be refused late.

use std::time::{Duration, Instant};

use tailcut_transport::gate::is_overloaded;
use tailcut_transport::runtime::cpu_time;
use tokio::task::yield_now;

const SHORTEST: Duration = Duration::from_micros(400);

/// The work between two breaks.
pub struct Shift {
    length: Duration,
    worked: Duration,
    counted_until: Instant,
}

impl Shift {
    pub fn new() -> Self {
        Self { length: SHORTEST, worked: Duration::ZERO, counted_until: Instant::now() }
    }

    /// The time until now was spent waiting.
    pub fn resume(&mut self) {
        self.counted_until = Instant::now();
    }

    /// Shifts grow as long as the others' work in a break usually is, so a flood cannot starve this task.
    pub async fn break_if_over(&mut self) {
        let now = Instant::now();
        self.worked += now - std::mem::replace(&mut self.counted_until, now);
        // In overload the gate keeps the work short, and breaks would be spent on reading what is refused.
        if self.worked > self.length && !is_overloaded() {
            let before = cpu_time();
            // The first polls the sockets and timers. The second waits for all that those set going.
            yield_now().await;
            yield_now().await;
            let length = (15 * self.length + cpu_time().saturating_sub(before)) / 16;
            *self = Self { length: length.max(SHORTEST), ..Self::new() };
        }
    }
}
