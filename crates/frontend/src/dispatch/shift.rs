//! Keeps the dispatch task from holding the edge's thread.
//!
//! A few batches, or the news of a short pause, are tens of milliseconds of its work. Meanwhile no
//! socket would be read and no timer would fire, so a request with a short `timeout` would be refused late.

use std::time::{Duration, Instant};

use tailcut_transport::gate::is_overloaded;
use tailcut_transport::runtime::cpu_time;
use tokio::runtime::Handle;
use tokio::task::yield_now;

const SHORTEST: Duration = Duration::from_micros(400);

/// The work between two breaks.
pub struct Shift {
    length: Duration,
    worked: Duration,
    counted_until: Instant,
    /// How often the thread had gone to sleep when the task last resumed.
    parks: u64,
}

impl Shift {
    pub fn new() -> Self {
        Self { length: SHORTEST, worked: Duration::ZERO, counted_until: Instant::now(), parks: 0 }
    }

    /// The time until now was spent waiting. If the thread has slept, nobody else is owed a break.
    pub fn resume(&mut self) {
        let parks = Handle::current().metrics().worker_park_count(0);
        if std::mem::replace(&mut self.parks, parks) != parks {
            self.worked = Duration::ZERO;
        }
        self.counted_until = Instant::now();
    }

    /// Counts the work until now. A break for it comes before the next work, if the thread has not slept by then.
    pub fn pause(&mut self) {
        let now = Instant::now();
        self.worked += now - std::mem::replace(&mut self.counted_until, now);
    }

    /// Shifts grow as long as the others' work in a break usually is, so a flood cannot starve this task.
    pub async fn break_if_over(&mut self) {
        self.pause();
        // In overload the gate keeps the work short, and breaks would be spent on reading what is refused.
        if self.worked > self.length && !is_overloaded() {
            let before = cpu_time();
            // The first polls the sockets and timers. The second waits for all that those set going.
            yield_now().await;
            yield_now().await;
            let length = (15 * self.length + cpu_time().saturating_sub(before)) / 16;
            *self = Self { length: length.max(SHORTEST), parks: self.parks, ..Self::new() };
        }
    }
}
