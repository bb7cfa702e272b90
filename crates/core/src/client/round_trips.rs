//! How long pings take: the part of a silence that is only the network.

use std::collections::VecDeque;
use std::time::Duration;

const WINDOW: usize = 32;

/// Over all frontends, as they mostly share the client's path, and each is seldom pinged.
#[derive(Default)]
pub struct RoundTrips {
    recent: VecDeque<Duration>,
    slow: Duration,
}

impl RoundTrips {
    pub fn record(&mut self, took: Duration) {
        if self.recent.len() == WINDOW {
            self.recent.pop_front();
        }
        self.recent.push_back(took);
        // Those not yet measured count as instant, so that a first stall decides nothing.
        let mut sorted = [Duration::ZERO; WINDOW];
        sorted.iter_mut().zip(&self.recent).for_each(|(place, &took)| *place = took);
        self.slow = *sorted.select_nth_unstable(WINDOW * 3 / 4).1;
    }

    /// Three in four are quicker. The slowest are the very stalls that we must recognise.
    pub fn slow(&self) -> Duration {
        self.slow
    }
}
