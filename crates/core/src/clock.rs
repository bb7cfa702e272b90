use std::time::Duration;

use crate::Time;

/// How fast two healthy clocks may drift apart: one part in this many.
const DRIFT: u32 = 1000;
/// Delays that differ by no more than this are taken to be the same.
const JITTER: Duration = Duration::from_millis(5);
/// So are those that differ by one part in this many. A backlog clears far sooner than that.
const ALIKE: u32 = 32;
/// An uneven network only ever adds to a delay, so this many that are later still change nothing.
const STRAGGLERS: u32 = 8;
/// A backlog clears, so a delay that stays the same for this long is a change in the clocks: a
/// machine that is suspended or migrated does not count the time that it was away.
const LASTING: Duration = Duration::from_millis(200);
/// After this long with no word, the peer's machine may have been away, and there is no backlog to spot.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(20);

/// Turns one peer's times into ours, with no need for synchronised clocks.
///
/// "You have 20 ms" would not do: a frozen server wakes to a socket full of such jobs, and all of
/// them look fresh. So jobs carry the frontend's clock, and the quickest recent delivery tells us
/// how the two clocks line up.
#[derive(Default)]
pub struct PeerClock {
    /// The peer's time and ours, at the quickest recent delivery.
    anchor: Option<(Time, Time)>,
    lag: Option<Lag>,
}

/// How late deliveries seem, and since when they have.
#[derive(Clone, Copy)]
struct Lag {
    delay: Duration,
    since: Time,
    /// How many in a row have been later still.
    stragglers: u32,
}

impl PeerClock {
    /// When something that the peer sent at `sent_at` would have arrived without any hold-up.
    pub fn prompt_arrival(&mut self, sent_at: Time, now: Time) -> Time {
        let anchor = self.anchor.filter(|&(theirs, _)| sent_at - theirs < FORGOTTEN_AFTER);
        let expected = anchor.map_or(now, |(theirs, ours)| {
            let elapsed: Duration = sent_at - theirs;
            ours + elapsed + elapsed / DRIFT
        });
        let arrival = if self.has_lasted(now - expected, now) { now } else { expected.min(now) };
        self.anchor = Some((sent_at, arrival));
        arrival
    }

    fn has_lasted(&mut self, delay: Duration, now: Time) -> bool {
        if let Some(lag) = self.lag.as_mut().filter(|_| delay > JITTER) {
            // The drift that has been forgiven meanwhile must not pass for a change.
            let leeway = JITTER + lag.delay / ALIKE + 2 * (now - lag.since) / DRIFT;
            if lag.delay.abs_diff(delay) <= leeway {
                lag.stragglers = 0;
                return now - lag.since >= LASTING;
            } else if (lag.delay..2 * lag.delay).contains(&delay) && lag.stragglers < STRAGGLERS {
                lag.stragglers += 1;
                return false;
            }
        }
        self.lag = (delay > JITTER).then_some(Lag { delay, since: now, stragglers: 0 });
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many messages seem late once the peer's clock has lost 5 s, if one comes every `gap_s`.
    fn late_after_a_suspension(gap_s: u64) -> usize {
        let (mut clock, lost) = (PeerClock::default(), Duration::from_secs(5));
        clock.prompt_arrival(Time::ZERO, Time::ZERO);
        let sent = (1..20).map(|turn| Time::ZERO + Duration::from_secs(turn * gap_s));
        sent.filter(|&at| clock.prompt_arrival(at, at + lost) < at + lost).count()
    }

    #[test]
    fn a_backlog_that_takes_long_to_read_is_still_seen_to_be_late() {
        let (mut clock, ms) = (PeerClock::default(), Duration::from_millis);
        clock.prompt_arrival(Time::ZERO, Time::ZERO);
        // After a freeze of 2 s, it is read at twice the pace at which it was sent.
        for turn in 1..1900 {
            let (sent_at, now) = (Time::ZERO + ms(2 * turn), Time::ZERO + ms(2000 + turn));
            assert!(clock.prompt_arrival(sent_at, now) < sent_at + ms(10));
        }
    }

    /// A wide network, or a busy frontend, delays each message by its own amount.
    #[test]
    fn so_is_one_whose_messages_take_uneven_times() {
        for gap_ms in [2, 20, 200, 2000] {
            let (mut clock, lost) = (PeerClock::default(), Duration::from_secs(5));
            clock.prompt_arrival(Time::ZERO, Time::ZERO);
            let mut now = Time::ZERO;
            let is_late = |turn: u64| {
                let sent_at = Time::ZERO + Duration::from_millis(turn * gap_ms);
                now = now.max(sent_at + lost + Duration::from_millis(turn % 2 * 12));
                clock.prompt_arrival(sent_at, now) + lost / 2 < now
            };
            let late = (1..20_000 / gap_ms).map(is_late).filter(|&it| it).count() as u64;
            assert!(
                late * gap_ms <= 6000,
                "one each {gap_ms} ms was late for {} ms",
                late * gap_ms
            );
        }
    }

    #[test]
    fn so_is_one_that_lost_little_more_time_than_they_vary_by() {
        let (mut clock, ms) = (PeerClock::default(), Duration::from_millis);
        clock.prompt_arrival(Time::ZERO, Time::ZERO);
        let is_late = |&turn: &u64| {
            let sent_at = Time::ZERO + ms(20 * turn);
            let now = sent_at + ms(100 + turn % 2 * 12);
            clock.prompt_arrival(sent_at, now) + ms(30) < now
        };
        assert!((1..1000).filter(is_late).count() < 20);
    }

    #[test]
    fn a_backlog_that_keeps_growing_is_not_forgiven() {
        let (mut clock, ms) = (PeerClock::default(), Duration::from_millis);
        for turn in 0..2000 {
            let (sent_at, now) = (Time::ZERO + ms(2 * turn), Time::ZERO + ms(3 * turn));
            assert!(clock.prompt_arrival(sent_at, now) < sent_at + ms(10));
        }
    }

    #[test]
    fn a_peer_that_was_suspended_is_soon_believed_again_however_little_it_sends() {
        assert_eq!([1, 12, 19, 60].map(late_after_a_suspension), [1, 1, 1, 0]);
    }
}
