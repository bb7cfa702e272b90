//! Congestion control. A network that is sent more than it carries makes every query late, and each
//! late one adds a cancellation. So once that happens, only a window of jobs may be in flight.

use std::time::Duration;

use crate::Time;
use crate::protocol::LinkId;

/// The network is full if no job has come back in time for this long, though several servers' keep coming.
const LASTING: Duration = Duration::from_millis(150);
const ENOUGH: u32 = 16;
/// A server that wakes gives back all of its jobs at once, and those count as one.
const BURST: Duration = Duration::from_millis(1);
/// The window goes once it has shed nothing for this long, or no job has come back.
const CALM: Duration = Duration::from_secs(1);
/// Shares of the time that a job could spare. The window grows by half in a round of trips that are
/// below the first, and shrinks by an eighth in a round above the second. Between them it grows slowly.
const SHORT_TRIP: f32 = 0.25;
const LONG_TRIP: f32 = 0.75;
const LEAST_JOBS: f32 = 4.0;
const HARMLESS_GROWTH: f32 = 0.25;

#[derive(Default)]
pub struct Congestion {
    last_back: Time,
    late: Option<Late>,
    window: Option<Window>,
}

/// The jobs that have come back late in a row.
struct Late {
    since: Time,
    first_trip: Duration,
    count: u32,
    link: LinkId,
}

struct Window {
    jobs: f32,
    /// What the jobs that were late had. A query with far more time can wait for the network.
    allowed: Duration,
    needed_at: Time,
}

impl Congestion {
    /// A job that was `allowed` so long, and could `spare` so much of that, was on its way for `trip`.
    pub fn record(&mut self, link: LinkId, [allowed, spare, trip]: [Duration; 3], now: Time) {
        let gap = now - std::mem::replace(&mut self.last_back, now);
        if let Some(Window { jobs, .. }) = &mut self.window {
            let change = match trip.div_duration_f32(spare.max(allowed / 4)) {
                ..SHORT_TRIP => 0.5,
                SHORT_TRIP..LONG_TRIP => 1.0 / jobs.min(32.0),
                _ => -0.125,
            };
            *jobs = LEAST_JOBS.max(*jobs + change);
        }
        if trip <= allowed || gap > CALM {
            self.late = None;
            return;
        }
        // A pause leaves a queue too, but that begins with a silence, and then only shrinks.
        self.late.take_if(|_| gap > trip / 2);
        let late = self.late.get_or_insert(Late { since: now, first_trip: trip, count: 0, link });
        late.count += u32::from(std::mem::replace(&mut late.link, link) != link && gap >= BURST);
        if late.count >= ENOUGH && now - late.since >= LASTING && trip >= late.first_trip {
            self.window = Some(Window { jobs: LEAST_JOBS, allowed, needed_at: now });
        }
    }

    /// A job has come back from a queue that did it no harm, and may be of others' making.
    pub fn widen(&mut self, now: Time) {
        (self.last_back, self.late) = (now, None);
        self.window.iter_mut().for_each(|it| it.jobs += HARMLESS_GROWTH);
    }

    pub fn is_full(&self) -> bool {
        self.window.is_some()
    }

    /// Whether to refuse a query that is `allowed` so long.
    pub fn sheds(&mut self, allowed: Duration, jobs: impl FnOnce() -> usize, now: Time) -> bool {
        self.window.take_if(|it| now - it.needed_at.min(self.last_back) > CALM);
        let Some(window) = &mut self.window else { return false };
        let is_shed = allowed <= 4 * window.allowed && jobs() as f32 >= window.jobs;
        if is_shed {
            window.needed_at = now;
        }
        is_shed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALLOWED: Duration = Duration::from_millis(60);

    /// A hundred late jobs come back from so many `servers`, `gap_us` apart.
    fn after_late_jobs(servers: u64, gap_us: u64) -> (Congestion, Time) {
        let (mut congestion, mut now) = (Congestion::default(), Time::ZERO);
        for job in 0..100 {
            now = now + Duration::from_micros(gap_us);
            congestion.record(LinkId(job % servers), [ALLOWED, ALLOWED, 2 * ALLOWED], now);
        }
        (congestion, now)
    }

    #[test]
    fn neither_a_pause_nor_one_slow_server_passes_for_a_full_network() {
        let is_full = |(servers, gap_us)| after_late_jobs(servers, gap_us).0.is_full();
        assert_eq!([(9, 50), (1, 5000), (9, 5000)].map(is_full), [false, false, true]);
    }

    #[test]
    fn nor_do_pauses_whose_queues_take_long_to_drain() {
        let (mut congestion, mut now, ms) =
            (Congestion::default(), Time::ZERO, Duration::from_millis);
        for pause in [60, 100, 80] {
            now = now + ms(pause);
            for job in 0..100 {
                now = now + ms(2);
                congestion.record(LinkId(job), [ms(8), ms(8), ms(pause - job / 2)], now);
            }
        }
        assert!(!congestion.is_full());
    }

    #[test]
    fn a_patient_query_is_not_shed_and_the_window_opens_once_trips_are_short() {
        let (mut congestion, now) = after_late_jobs(9, 5000);
        assert!(congestion.sheds(ALLOWED, || 400, now));
        assert!(!congestion.sheds(10 * ALLOWED, || 400, now));
        (0..1000).for_each(|_| congestion.record(LinkId(0), [ALLOWED, ALLOWED, BURST], now));
        assert!(!congestion.sheds(ALLOWED, || 400, now));
    }
}
