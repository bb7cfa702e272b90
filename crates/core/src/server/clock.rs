use std::time::Duration;

use crate::Time;

/// How fast two healthy clocks may drift apart: one part in this many.
const DRIFT: u32 = 1000;

/// Turns one frontend's times into ours, with no need for synchronised clocks.
///
/// "You have 20 ms" would not do: a frozen server wakes to a socket full of such jobs, and all of
/// them look fresh. So jobs carry the frontend's clock, and the quickest recent delivery tells us
/// how the two clocks line up.
#[derive(Default)]
pub struct PeerClock {
    /// The peer's time and ours, at the quickest recent delivery.
    anchor: Option<(Time, Time)>,
}

impl PeerClock {
    /// When something that the peer sent at `sent_at` would have arrived without any hold-up.
    pub fn prompt_arrival(&mut self, sent_at: Time, now: Time) -> Time {
        let expected = self.anchor.map_or(now, |(theirs, ours)| {
            let elapsed: Duration = sent_at - theirs;
            ours + elapsed + elapsed / DRIFT
        });
        let arrival = expected.min(now);
        self.anchor = Some((sent_at, arrival));
        arrival
    }
}
