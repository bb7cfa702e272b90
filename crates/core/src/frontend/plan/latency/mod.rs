//! How long each kind of a version's jobs takes, learned from its answers.
//!
//! A short window of samples steers the median, so that it follows a model whose speed drifts. A long
//! one gives the [`Shape`] around it. Parity queries are timed as multiples of a query, since some
//! sizes run too rarely to follow the drift by themselves.

mod gauge;
mod runs;
mod schedule;
mod shape;
mod widths;

use std::time::Duration;

use gauge::{Gauge, Unit, Window};
use runs::Runs;
pub use schedule::{Schedule, Timing};
use shape::Shape;
pub use widths::Width;

use super::tuning::QUIET;
use crate::{ParitySize, Role, SMALLER, Scaling, SizeId};

/// The samples that a median is taken from.
const WINDOW: usize = 64;
/// A version is timed after this many samples.
const ENOUGH: u64 = 16;
/// For hurried queries on busy servers this many will do, since the lower of two is no accident.
const FEWEST: u64 = 2;
/// A size that seemed to save no time gets another try after so many queries, until it has had so many.
const RETRY_AFTER: u64 = 256;
const RETRIES: u64 = 4;
/// Samples [age](gauge) in periods of so many reviews, which is 2.5 s.
const PERIOD: usize = 25;
/// A deadline says little about the model, and no query should be refused on so weak a guess. Until
/// we have measured, every queue is taken to be short.
const GUESSED_TURN: Duration = Duration::from_micros(1);
/// What we allow for the scheduler and the network on top of what has been measured.
const LEAST_GRACE: Duration = Duration::from_millis(2);
/// Each answer adds this to the quickest trip, so that a longer way does not pass for a queue for ever.
const TRIP_AGEING: Duration = Duration::from_nanos(500);

/// One job's times.
#[derive(Clone, Copy)]
pub struct Sample {
    /// From sending it to holding its output.
    pub total: Duration,
    pub queued: Duration,
    pub ran: Duration,
}

impl Sample {
    pub fn service(&self) -> Duration {
        self.total.saturating_sub(self.queued)
    }
}

/// One size's times, as multiples of a query's median without queueing.
struct Size {
    /// What its bundle expects.
    expected: f32,
    service: Gauge,
    /// How many queries had been timed when it last was.
    timed_at: u64,
}

pub struct Latency {
    /// Queries' times in seconds, without their queueing and with it.
    service: Gauge,
    response: Gauge,
    /// Their runs with the quickest trip. A server knows how late a job has come, so what it is told
    /// must not allow for that again.
    started: Gauge,
    network: Window,
    timing: Option<Timing>,
    best_median: Option<Duration>,
    runs: Runs,
    quickest_trip: Option<Duration>,
    sizes: Vec<Size>,
    /// Of the model, and of the parity model.
    scalings: [Scaling; 2],
    /// The recent share of its servers' lanes that are in use.
    pub busy: f32,
    /// Since the last period ended.
    reviews: usize,
}

/// The chance that one kind of job is unfinished some time after it was sent, on a healthy server.
#[derive(Clone, Copy)]
pub struct Curve<'a> {
    /// In seconds. A query's includes its queueing.
    pub median: f32,
    /// Every kind has their shape.
    queries: &'a Gauge,
}

impl Curve<'_> {
    pub fn unfinished(&self, seconds: f32) -> f32 {
        if seconds > 0.0 {
            self.queries.beyond(Shape::place_of(seconds / self.median))
        } else {
            1.0
        }
    }

    /// The time by which only this share is unfinished.
    pub fn time_leaving(&self, share: f32) -> f32 {
        self.median * Shape::ratio_where(share, |place| self.queries.beyond(place))
    }
}

impl Latency {
    pub fn new(sizes: &[ParitySize]) -> Self {
        Self {
            service: Gauge::default(),
            response: Gauge::default(),
            started: Gauge::default(),
            network: Window::default(),
            timing: None,
            best_median: None,
            runs: Runs::default(),
            quickest_trip: None,
            scalings: Default::default(),
            busy: 0.0,
            reviews: 0,
            sizes: sizes
                .iter()
                .map(|size| Size { expected: size.time, service: Gauge::default(), timed_at: 0 })
                .collect(),
        }
    }

    pub fn record(&mut self, role: Role, sample: Sample) {
        if let Role::Parity(size) = role {
            if self.timing.is_some() {
                let time = sample.service().as_secs_f32() / self.service.median;
                self.sizes[size.index()].service.record(time);
                self.sizes[size.index()].timed_at = self.service.samples;
            }
            return;
        }
        let trip = sample.service().saturating_sub(sample.ran);
        self.network.push(trip.as_secs_f32());
        self.started.record((sample.ran + self.quickest_trip.unwrap_or(trip)).as_secs_f32());
        self.response.record(sample.total.as_secs_f32());
        if self.service.record(sample.service().as_secs_f32()) && self.service.samples >= ENOUGH {
            let timing = self.fit();
            self.best_median = self.best_median.into_iter().chain([timing.median]).min();
            self.timing = Some(timing);
        }
    }

    /// An idle frontend has `missed` some.
    pub fn review(&mut self, missed: usize) {
        self.reviews += 1 + missed;
        // After two periods with no samples, nothing more is forgotten.
        for _ in 0..(self.reviews / PERIOD).min(2) {
            let seconds = Unit::Seconds { noise: LEAST_GRACE.as_secs_f32() };
            for gauge in [&mut self.service, &mut self.response, &mut self.started] {
                gauge.end_period(seconds);
            }
            self.network.end_period(seconds);
            for Size { expected, service, .. } in &mut self.sizes {
                service.end_period(Unit::Ratio { expected: *expected });
            }
            self.timing = self.timing.map(|_| self.fit());
        }
        self.reviews %= PERIOD;
    }

    /// Goes by the first few samples, if so large a share of the lanes is `busy` that a guess does harm.
    /// A query that is planned by one then misses several times as often as others (journal 4560).
    pub fn fit_early(&mut self, busy: impl FnOnce() -> f32) {
        if (FEWEST..ENOUGH).contains(&self.service.samples) && busy() > QUIET {
            self.timing = Some(self.fit());
        }
    }

    /// A size that seemed to save no time, against its bundle's word. It is never chosen, so one job on
    /// cold caches would rule it out for long.
    pub fn size_to_retry(&mut self) -> Option<SizeId> {
        let is_due = |size: &Size| {
            (size.expected..=size.service.median).contains(&SMALLER)
                && size.service.samples < RETRIES
                && self.service.samples >= size.timed_at + RETRY_AFTER
        };
        let at = self.sizes.iter().position(is_due)?;
        self.sizes[at].timed_at = self.service.samples;
        Some(SizeId(at as u8))
    }

    fn fit(&self) -> Timing {
        let network = |share| Duration::from_secs_f32(self.network.quantile(share));
        let median = self.service.median;
        let curve = Curve { median, queries: &self.service };
        let leaving = |share| Duration::from_secs_f32(curve.time_leaving(share));
        let median = Duration::from_micros((median * 1e6).round() as u64).max(GUESSED_TURN);
        Timing {
            measured: true,
            quick: self.needed_from_start(0.99, 1),
            median,
            nearly_all: leaving(0.005),
            // Not from deeper in the tail, where the slow servers that we must recognise would be.
            overdue: median + 2 * leaving(0.05).saturating_sub(median).max(median / 20),
            turn: median,
            width: Width::default(),
            round_trip: network(0.5),
            // Not the jitter alone: a network is slow when it is busy, and quicker heartbeats and
            // false alarms would make it busier.
            grace: LEAST_GRACE + 2 * network(0.9),
        }
    }

    /// The time that a query must have left as it starts on so many lanes, to be late with this `chance`.
    pub fn needed_from_start(&self, chance: f32, lanes: u8) -> Duration {
        let median = self.started.median * self.time_share(Role::Model, lanes);
        Duration::from_secs_f32(Curve { median, queries: &self.started }.time_leaving(chance))
    }

    /// On so many lanes.
    pub fn best_median(&self, lanes: u8) -> Option<Duration> {
        Some(self.best_median?.mul_f32(self.time_share(Role::Model, lanes)))
    }

    /// The run and the quickest trip hold even if a stall or a short pause of ours has spoilt the sample.
    pub fn note(&mut self, sample: Sample) {
        let trip = sample.service().saturating_sub(sample.ran);
        self.runs.push(sample.ran);
        self.quickest_trip = Some(self.quickest_trip.map_or(trip, |it| trip.min(it + TRIP_AGEING)));
    }

    pub fn median_run(&self) -> Option<Duration> {
        self.runs.median()
    }

    /// Whether enough has been seen to tell one plan's odds from another's.
    pub fn knows_its_shape(&self) -> bool {
        self.service.samples >= WINDOW as u64
    }

    /// On one lane. `None` until there are enough samples.
    pub fn measured(&self, role: Role) -> Option<Timing> {
        let query = self.timing?;
        let Role::Parity(size) = role else { return Some(query) };
        let scaled = |time: Duration| time.mul_f32(self.cost(role));
        let is_known = self.sizes[size.index()].service.samples > 0;
        Some(Timing {
            quick: scaled(query.quick),
            median: scaled(query.median),
            nearly_all: scaled(query.nearly_all),
            // The bundle's word for it may come from other hardware, which is no fault of a server's.
            overdue: if is_known { scaled(query.overdue) } else { 2 * query.overdue },
            ..query
        })
    }

    /// The same on so many lanes.
    pub fn measured_on(&self, lanes: u8, role: Role) -> Option<Timing> {
        let timing = Timing { width: self.width(role, lanes), ..self.measured(role)? };
        if timing.width.lanes == 1 {
            return Some(timing);
        }
        let (Timing { quick, median, nearly_all, overdue, turn, .. }, share) =
            (timing, self.time_share(role, lanes));
        let [quick, median, nearly_all, overdue, turn] =
            [quick, median, nearly_all, overdue, turn].map(|it| it.mul_f32(share));
        Some(Timing { quick, median, nearly_all, overdue, turn, ..timing })
    }

    /// On the lanes that so much time calls for.
    pub fn timing(&self, role: Role, allowed: Duration) -> Timing {
        self.timing_on(self.lanes_for(allowed), role, allowed)
    }

    /// Until there are enough samples, we guess that any job takes half of the time allowed. The
    /// first few do show how late is too late to start one, and how far away the servers are. Without
    /// that, every job on a slow network would seem to stall, and so none would ever be timed.
    pub fn timing_on(&self, lanes: u8, role: Role, allowed: Duration) -> Timing {
        let (scaling, times) = (self.scalings[0], self.service.window.values());
        let quickest = || times.map(|it| it / scaling.speedup(scaling.widest())).reduce(f32::min);
        let round_trip = self.quickest_trip.unwrap_or_default().min(allowed / 8);
        self.measured_on(lanes, role).unwrap_or_else(|| Timing {
            measured: false,
            quick: quickest().map_or(allowed.mul_f32(0.41), |it| Duration::from_secs_f32(0.9 * it)),
            median: allowed / 2,
            nearly_all: allowed.mul_f32(0.74),
            overdue: allowed.mul_f32(0.83),
            turn: GUESSED_TURN,
            width: Width::default(),
            round_trip,
            grace: LEAST_GRACE,
        })
    }

    /// A parity query's time over a query's. A size that has never run here takes what its bundle
    /// says, but no less than a smaller one did.
    pub fn cost(&self, role: Role) -> f32 {
        let Role::Parity(size) = role else { return 1.0 };
        let Size { expected, service, .. } = &self.sizes[size.index()];
        if service.samples > 0 {
            return service.median;
        }
        let smaller = self.sizes.iter().filter(|other| other.expected <= *expected);
        smaller.map(|other| other.service.median).fold(*expected, f32::max)
    }

    /// On so many lanes. `None` until there are enough samples.
    pub fn curve(&self, role: Role, lanes: u8) -> Option<Curve<'_>> {
        let alone = match role {
            Role::Model => self.response.median,
            Role::Parity(_) => self.cost(role) * self.service.median,
        };
        let median = alone * self.time_share(role, lanes);
        self.timing.map(|_| Curve { median, queries: &self.response })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL: Role = Role::Parity(SizeId(0));

    fn latency() -> Latency {
        Latency::new(&[0.3, 1.2].map(|time| ParitySize { members: 1, time, agreement: 0.9 }))
    }

    fn record(latency: &mut Latency, role: Role, times_ms: impl IntoIterator<Item = f32>) {
        for total in times_ms.into_iter().map(|ms| Duration::from_secs_f32(ms / 1e3)) {
            latency.record(role, Sample { total, queued: Duration::ZERO, ran: total });
        }
    }

    fn median_ms(latency: &Latency, role: Role) -> u32 {
        (latency.curve(role, 1).unwrap().median * 1e3).round() as u32
    }

    #[test]
    fn a_model_with_two_speeds_is_seen_as_it_is() {
        let mut latency = latency();
        record(
            &mut latency,
            Role::Model,
            (0..5000).map(|n| if n % 50 == 49 { 64.0 } else { 32.0 }),
        );
        let curve = latency.curve(Role::Model, 1).unwrap();
        for (ms, share) in [(30.0, 1.0), (35.0, 0.02), (60.0, 0.02), (70.0, 0.0)] {
            assert!((curve.unfinished(ms / 1e3) - share).abs() < 0.002, "at {ms} ms");
        }
    }

    #[test]
    fn drift_moves_every_kind_of_job_and_leaves_the_shape_alone() {
        let mut latency = latency();
        record(&mut latency, Role::Model, [10.0; 100]);
        record(&mut latency, SMALL, [5.0]);
        record(&mut latency, Role::Model, (0..4000).map(|n| 10.0 + n as f32 / 400.0));
        assert_eq!((median_ms(&latency, Role::Model), median_ms(&latency, SMALL)), (20, 10));
        assert!(latency.curve(Role::Model, 1).unwrap().unfinished(0.021) < 0.002);
    }

    #[test]
    fn a_slow_network_is_given_more_grace_however_steady_it_has_been() {
        let (mut latency, ms) = (latency(), Duration::from_millis);
        for _ in 0..100 {
            latency.record(Role::Model, Sample { total: ms(36), queued: ms(0), ran: ms(32) });
        }
        assert!(latency.measured(Role::Model).unwrap().grace > ms(8));
    }

    #[test]
    fn a_change_of_speed_is_followed_at_once() {
        let mut latency = latency();
        record(&mut latency, Role::Model, [10.0; 5000].into_iter().chain([20.0; 64]));
        assert_eq!(median_ms(&latency, Role::Model), 20);
    }

    #[test]
    fn hardware_on_which_a_small_job_is_no_quicker_is_found_out_by_one_job() {
        let mut latency = latency();
        record(&mut latency, Role::Model, [20.0; 100]);
        assert_eq!(median_ms(&latency, SMALL), 6);
        record(&mut latency, SMALL, [30.0]);
        assert_eq!(median_ms(&latency, Role::Parity(SizeId(1))), 30);
    }

    #[test]
    fn one_slow_job_does_not_rule_a_size_out_for_good() {
        let mut latency = latency();
        record(&mut latency, Role::Model, [20.0; 100]);
        record(&mut latency, SMALL, [30.0]);
        for size in [None, SMALL.size()] {
            record(&mut latency, Role::Model, [20.0; 200]);
            assert_eq!((latency.size_to_retry(), median_ms(&latency, SMALL)), (size, 30));
        }
        record(&mut latency, SMALL, [6.0]);
        assert_eq!(median_ms(&latency, SMALL), 6);
    }

    #[test]
    fn two_answers_can_time_a_version_and_cold_ones_are_soon_outweighed() {
        let mut latency = latency();
        let medians = [200.0, 150.0, 20.0, 20.0].map(|ms| {
            record(&mut latency, Role::Model, [ms]);
            latency.fit_early(|| 0.9);
            latency.measured(Role::Model).map(|_| median_ms(&latency, Role::Model))
        });
        assert_eq!(medians, [None, Some(150), Some(150), Some(20)]);
        assert_eq!(latency.best_median(1), None);
    }

    #[test]
    fn one_lucky_run_does_not_pass_for_a_versions_pace() {
        let mut latency = Latency::new(&[]);
        for ms in [500, 60, 900, 500] {
            let ran = Duration::from_millis(ms);
            latency.note(Sample { total: ran, queued: Duration::ZERO, ran });
        }
        assert_eq!(latency.median_run(), Some(Duration::from_millis(500)));
    }
}
