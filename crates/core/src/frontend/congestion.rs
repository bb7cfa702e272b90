//! Keeps a frontend from sending more bytes than its network carries.
//!
//! A job that queues in a socket cannot be taken back or overtaken, and makes all later ones late. So
//! we learn the rate of the way to the servers from the jobs that queued on it, and follow that queue:
//! what the last jobs to come back found, and the bytes sent since. A job waits at the frontend while
//! the queue is long. Where no queue has lately stood, no rate is known and nothing waits.
//!
//! A way that has just become longer looks like a queue too. So the rate holds only while jobs keep
//! showing it, and not once a job has beaten it.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// Of the jobs that leave within this long, only the quickest counts. Chance delays some jobs, and a
/// queue delays them all.
const SLOT: Duration = Duration::from_millis(4);
const SLOTS: usize = 128;
/// A trip is forgotten so long after it came back. Slow ones are few, so they are kept for so many times
/// their own length more, up to the last figure.
const MEMORY: (Duration, u32, Duration) = (Duration::from_secs(2), 4, Duration::from_secs(4));
/// A link may let a burst through, but a job that beats its rate by this much has disproved it.
const DISPROOF: Duration = Duration::from_millis(60);
/// A queue stands once so many jobs in a row have each found at least the first, and the second in all.
const JOBS_IN_A_ROW: usize = 3;
const STANDING: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(60));
/// Twice the jitter is no part of a queue. Each slot moves it by this much.
const JITTER_STEP: Duration = Duration::from_micros(50);
const MOST_JITTER: Duration = Duration::from_millis(5);
/// The rate comes from the latest so many that found one.
const JOBS_FOR_RATE: usize = 32;
/// The queue is reckoned from whichever of the last so many makes it shortest.
const JOBS_FOR_QUEUE: usize = 3;
/// A job may join a queue this long, which keeps the link busy and its rate known.
const ALLOWED_QUEUE: Duration = Duration::from_millis(8);
/// This often a job waits for the queue to empty, or the quickest trip would come to include it.
const DRAIN_EVERY: Duration = Duration::from_millis(250);
/// Each slot adds this to the least distance, since the way may have become longer.
const AGEING: Duration = Duration::from_micros(2);
/// The network stays full if jobs have had to wait for the first, with no break as long as the second.
const LASTING: (Duration, Duration) = (Duration::from_millis(250), Duration::from_millis(20));

#[derive(Default)]
pub struct Congestion {
    bytes_sent: u64,
    /// In the order of sending.
    trips: VecDeque<Trip>,
    /// The least that a trip has ever taken besides its bytes' time, and how much more that is in `trips`.
    least_distance: Option<Duration>,
    creep: Duration,
    /// While no queue stood, an eighth of the trips took no more than this beyond the quickest.
    jitter: Duration,
    seconds_per_byte: f64,
    /// When all that has been sent will have left.
    empty_at: Time,
    drained_at: Time,
    /// The first and the last time that jobs lately found no room.
    full: Option<(Time, Time)>,
}

/// A job's own, and all that had been sent with them.
#[derive(Clone, Copy, Default)]
pub struct Bytes {
    own: u64,
    so_far: u64,
}

#[derive(Clone, Copy)]
pub struct Trip {
    pub sent_at: Time,
    pub bytes: Bytes,
    /// There and back, without its time at its server.
    pub took: Duration,
    pub back_at: Time,
}

impl Trip {
    fn slot(&self) -> u128 {
        (self.sent_at - Time::ZERO).as_nanos() / SLOT.as_nanos()
    }

    fn end(&self) -> Time {
        self.sent_at + self.took
    }

    fn is_old(&self, now: Time) -> bool {
        now > self.back_at + MEMORY.0 + MEMORY.2.min(MEMORY.1 * self.took)
    }
}

impl Congestion {
    pub fn send(&mut self, bytes: usize, now: Time) -> Bytes {
        if now >= self.empty_at + self.creep {
            self.drained_at = now;
        }
        self.empty_at = self.empty_at.max(now) + self.time_for(bytes as u64);
        self.bytes_sent += bytes as u64;
        Bytes { own: bytes as u64, so_far: self.bytes_sent }
    }

    /// A job has come back.
    pub fn record(&mut self, trip: Trip) {
        if self.time_for(trip.bytes.own) > trip.took + DISPROOF {
            self.trips.clear();
        }
        match self.trips.binary_search_by_key(&trip.slot(), Trip::slot) {
            Ok(at) if self.trips[at].took <= trip.took => return,
            Ok(at) => self.trips[at] = trip,
            Err(at) => self.trips.insert(at, trip),
        }
        if self.trips.len() > SLOTS {
            self.trips.pop_front();
        }
        if self.seconds_per_byte == 0.0 {
            self.jitter = match trip.took > self.quickest() + self.jitter {
                true => (self.jitter + JITTER_STEP).min(MOST_JITTER),
                false => self.jitter.saturating_sub(7 * JITTER_STEP),
            };
        }
        self.estimate();
    }

    /// Call this often. While every query is refused no job comes back, and only this ends that.
    pub fn forget_old_trips(&mut self, now: Time) {
        let before = self.trips.len();
        self.trips.retain(|it| !it.is_old(now));
        if self.trips.is_empty() {
            *self = Self { bytes_sent: self.bytes_sent, full: self.full, ..Self::default() };
        } else if self.trips.len() < before {
            self.estimate();
        }
    }

    fn quickest(&self) -> Duration {
        self.trips.iter().map(|it| it.took).min().unwrap_or_default()
    }

    fn estimate(&mut self) {
        self.seconds_per_byte = self.pace_of_queues(self.quickest() + 2 * self.jitter);
        let but_for_bytes = |it: &Trip| it.took.saturating_sub(self.time_for(it.bytes.own));
        let distance = self.trips.iter().map(but_for_bytes).min().unwrap_or_default();
        let least = self.least_distance.map_or(distance, |it| distance.min(it + AGEING));
        (self.least_distance, self.creep) = (Some(least), distance - least);
        let empty_after =
            |it: &Trip| it.end() - distance + self.time_for(self.bytes_sent - it.bytes.so_far);
        let latest = self.trips.iter().rev().take(JOBS_FOR_QUEUE);
        self.empty_at = latest.map(empty_after).min().unwrap_or_default();
    }

    /// The seconds that a byte took while a queue stood, or 0. A trip with no queue takes `unqueued`.
    /// The way is at least as quick as it has been since the last queue.
    fn pace_of_queues(&self, unqueued: Duration) -> f64 {
        let mut trips = self.trips.iter().rev();
        let Some(mut later) = trips.next() else { return 0.0 };
        let (mut uncounted, mut in_a_row, mut found_in_all) = (later, 0, Duration::ZERO);
        let (mut counted, mut time, mut bytes) = (0, Duration::ZERO, 0);
        let (newest, mut pace_since) = (later, f64::INFINITY);
        for trip in trips {
            // One that was overtaken was held up by its own server or connection.
            if trip.end() > later.end() {
                continue;
            }
            let found = trip.took.min(later.took).saturating_sub(unqueued);
            if found <= STANDING.0 || trip.end() < later.sent_at {
                (uncounted, in_a_row, found_in_all) = (trip, 0, Duration::ZERO);
            } else {
                (in_a_row, found_in_all) = (in_a_row + 1, found_in_all + found);
            }
            if counted == 0 {
                let time = (newest.end() - trip.end()) + ALLOWED_QUEUE;
                let bytes = newest.bytes.so_far - trip.bytes.so_far;
                pace_since = pace_since.min(time.as_secs_f64() / bytes as f64);
            }
            if in_a_row >= JOBS_IN_A_ROW && found_in_all > STANDING.1 && counted < JOBS_FOR_RATE {
                time += uncounted.end() - trip.end();
                bytes += uncounted.bytes.so_far - trip.bytes.so_far;
                (counted, uncounted) = (counted + 1, trip);
            }
            later = trip;
        }
        if bytes > 0 { pace_since.min(time.as_secs_f64() / bytes as f64) } else { 0.0 }
    }

    fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(self.seconds_per_byte * bytes as f64)
    }

    /// How long a job would queue in the network.
    pub fn queue(&self, now: Time) -> Duration {
        self.empty_at - now
    }

    /// How long a job would take there and back.
    pub fn trip(&self, bytes: usize, now: Time) -> Duration {
        self.queue(now) + self.least_distance.unwrap_or_default() + self.time_for(bytes as u64)
    }

    /// When there will be room for a job, if there is none now.
    pub fn room_at(&mut self, now: Time) -> Option<Time> {
        let must_drain = now > self.drained_at + DRAIN_EVERY;
        let at = if must_drain {
            self.empty_at + self.creep
        } else {
            self.empty_at - ALLOWED_QUEUE - 2 * self.jitter
        };
        if now >= at || self.seconds_per_byte == 0.0 {
            return None;
        }
        let since = self.full.filter(|&(_, last)| now <= last + LASTING.1).map_or(now, |it| it.0);
        self.full = Some((since, now));
        Some(at)
    }

    pub fn was_full_since(&self, then: Time) -> bool {
        self.full.is_some_and(|(_, last)| last >= then)
    }

    /// Whether it has been full for longer than a burst, when it last was.
    pub fn stays_full(&self) -> bool {
        self.full.is_some_and(|(first, last)| last - first > LASTING.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: usize = 100_000;

    /// Offers a job every 2 ms for 4 s. Each comes back 20 ms after its trip, which `took` gives.
    /// Returns the trips of those that found room, each with its turn.
    fn play(took: impl FnMut(u64, Time) -> Duration) -> Vec<(u64, Duration)> {
        play_after(Congestion::default(), took)
    }

    fn play_after(
        mut congestion: Congestion,
        mut took: impl FnMut(u64, Time) -> Duration,
    ) -> Vec<(u64, Duration)> {
        let ms = Duration::from_millis;
        let (mut on_the_way, mut sent) = (Vec::<Trip>::new(), Vec::new());
        for turn in 0..2000 {
            let now = Time::ZERO + ms(1000 + 2 * turn);
            for trip in on_the_way.extract_if(.., |it| it.end() + ms(20) <= now) {
                congestion.record(trip);
            }
            if congestion.room_at(now).is_none() {
                let (bytes, took) = (congestion.send(BYTES, now), took(turn, now));
                on_the_way.push(Trip { sent_at: now, bytes, took, back_at: now + took });
                sent.push((turn, took));
            }
        }
        sent
    }

    #[test]
    fn a_full_link_stays_busy_with_a_short_queue_and_is_used_in_full_once_it_is_quicker() {
        let mut free_at = Time::ZERO;
        let sent = play(|turn, now| {
            free_at = free_at.max(now) + Duration::from_millis(if turn < 1000 { 5 } else { 1 });
            free_at - now
        });
        let during =
            |turns: std::ops::Range<u64>| sent.iter().filter(move |it| turns.contains(&it.0));
        assert!(during(200..1000).count() >= 310, "it carries 320");
        let longest = during(200..1000).max_by_key(|it| it.1).unwrap();
        assert!(longest.1 <= Duration::from_millis(15), "{longest:?}");

        assert_eq!(during(1500..2000).count(), 500);
    }

    #[test]
    fn a_rate_from_a_brief_trickle_soon_stops_holding_jobs_back() {
        let (mut congestion, ms) = (Congestion::default(), Duration::from_millis);
        for turn in 0..50 {
            let (sent_at, took) =
                (Time::ZERO + ms(12 * turn + 380), ms(if turn < 42 { 2 } else { 30 }));
            let bytes = congestion.send(BYTES, sent_at);
            congestion.record(Trip { sent_at, bytes, took, back_at: sent_at + took });
        }
        assert!(congestion.time_for(BYTES as u64) > ms(10));
        let held_back = 2000 - play_after(congestion, |_, _| ms(2)).len();
        assert!(held_back < 50, "{held_back}");
    }

    #[test]
    fn no_job_waits_for_jitter_loss_a_stalled_server_or_a_pause() {
        let jitter = |turn: u64| turn * turn * 7919 % 11;
        let loss = |turn: u64| if turn % 7 < 2 { 30 } else { 0 };
        let stalled_server =
            |turn: u64| if turn.is_multiple_of(3) { 400 - 2 * (turn % 200) } else { 0 };
        let pause = |turn: u64| 100_u64.saturating_sub(2 * (turn % 200));
        let troubles: [fn(u64) -> u64; 4] = [jitter, loss, stalled_server, pause];
        for (number, extra_ms) in troubles.into_iter().enumerate() {
            let sent = play(|turn, _| Duration::from_millis(4 + extra_ms(turn)));
            assert_eq!(sent.len(), 2000, "trouble {number}");
        }
    }

    /// Small jobs were delayed for a moment, and then a large one has left.
    fn misled() -> (Congestion, Trip) {
        let (mut congestion, ms) = (Congestion::default(), Duration::from_millis);
        let mut now = Time::ZERO;
        for turn in 0..40 {
            now = now + ms(40);
            let (bytes, took) = (congestion.send(800, now), ms(if turn < 30 { 1 } else { 150 }));
            congestion.record(Trip { sent_at: now, bytes, took, back_at: now + took });
        }
        now = now + ms(200);
        let bytes = congestion.send(10 * BYTES, now);
        assert!(congestion.queue(now) > Duration::from_secs(10));
        (congestion, Trip { sent_at: now, bytes, took: ms(2), back_at: now + ms(2) })
    }

    #[test]
    fn a_rate_goes_once_a_job_has_beaten_it() {
        let (mut congestion, trip) = misled();
        congestion.record(trip);
        congestion.send(10 * BYTES, trip.back_at);
        assert_eq!(congestion.room_at(trip.back_at), None);
    }

    #[test]
    fn a_rate_goes_though_no_job_comes_back() {
        let (mut congestion, trip) = misled();
        let later = trip.sent_at + Duration::from_secs(3);
        congestion.forget_old_trips(later);
        assert_eq!(congestion.queue(later), Duration::ZERO);
    }

    #[test]
    fn a_way_that_has_become_longer_soon_stops_passing_for_a_queue() {
        let sent = play(|turn, _| Duration::from_millis(if turn < 500 { 2 } else { 22 }));
        assert_eq!(sent.iter().filter(|it| it.0 >= 1100).count(), 900);
    }
}
