use std::time::Duration;

use crate::Time;

/// How fast two healthy clocks may drift apart: one part in this many.
const DRIFT: u32 = 1000;
/// Delays that differ by no more than this are taken to be the same.
const JITTER: Duration = Duration::from_millis(5);
/// A backlog clears, so a delay that stays the same for this long is a change in the clocks: a
/// machine that is suspended or migrated does not count the time that it was away.
const LASTING: Duration = Duration::from_millis(200);

/// Turns one peer's times into ours, with no need for synchronised clocks.
///
/// "You have 20 ms" would not do: a frozen server wakes to a socket full of such jobs, and all of
/// them look fresh. So jobs carry the frontend's clock, and the quickest recent delivery tells us
/// how the two clocks line up.
#[derive(Default)]
pub struct PeerClock {
    /// The peer's time and ours, at the quickest recent delivery.
    anchor: Option<(Time, Time)>,
    /// How late deliveries seem, and since when they have.
    lag: Option<(Duration, Time)>,
}

impl PeerClock {
    /// When something that the peer sent at `sent_at` would have arrived without any hold-up.
    pub fn prompt_arrival(&mut self, sent_at: Time, now: Time) -> Time {
        let expected = self.anchor.map_or(now, |(theirs, ours)| {
            let elapsed: Duration = sent_at - theirs;
            ours + elapsed + elapsed / DRIFT
        });
        let arrival = if self.has_lasted(now - expected, now) { now } else { expected.min(now) };
        self.anchor = Some((sent_at, arrival));
        arrival
    }

    fn has_lasted(&mut self, delay: Duration, now: Time) -> bool {
        let same = self.lag.filter(|&(lag, _)| lag.abs_diff(delay) <= JITTER);
        self.lag = (delay > JITTER).then_some(same.unwrap_or((delay, now)));
        self.lag.is_some_and(|(_, since)| now - since >= LASTING)
    }
}
