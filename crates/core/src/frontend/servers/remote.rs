//! What we know of the way to a server in another zone.

use std::time::Duration;

use crate::Time;

#[derive(Default)]
pub struct Remote {
    pub round_trip: Duration,
    pub pinged_at: Option<Time>,
}

impl Remote {
    pub fn heard(&mut self, now: Time) {
        let Some(took) = self.pinged_at.take().map(|at| now - at) else { return };
        // Any much slower, and it was a pause at either end.
        let usual = if self.round_trip.is_zero() { took } else { self.round_trip };
        self.round_trip = (usual + took.min(usual * 3 / 2)) / 2;
    }
}
