//! One connection to a server, and the jobs in flight on it.

use std::time::Duration;

use smallvec::SmallVec;

use super::ServerInfo;
use super::health::Condition;
use super::queue::Queue;
use crate::frontend::{Health, LinkId};
use crate::protocol::{Job, JobId, Load};
use crate::{Digest, Role, Time};

/// A server's report that is older than this means that it has been too quiet to matter.
const REPORT_LIFE: Duration = Duration::from_secs(1);
/// A silence this long, while jobs are in flight, is a pause at one end or the other.
const LONG_PAUSE: Duration = Duration::from_millis(1500);
/// How long other frontends' jobs are taken to stay on a server that we no longer hear from.
const TURNS_TO_FADE: u32 = 8;
/// Each job in a batch delays each of the others. A newcomer counts its own loss, and half of theirs.
const BATCH_TOLL: f32 = 1.5;

pub struct Link {
    pub id: LinkId,
    pub server: ServerInfo,
    /// A number for the server's rack, which is cheaper to compare than its name.
    pub rack: u32,
    pub state: State,
    /// An unwanted link takes no new jobs, and closes once its last one ends.
    pub wanted: bool,
    /// Connections that failed since the last one that served a job.
    pub failures: u32,
    pub lanes: u16,
    pub bundles: SmallVec<[Digest; 2]>,
    flights: Vec<Flight>,
    load: Load,
    last_heard: Time,
    resumed_at: Option<Time>,
    queue: Queue,
    // What its flights come to. Every query reads these for every link.
    alarm: Option<Time>,
    has_overdue_job: bool,
    pub condition: Condition,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Connecting { give_up_at: Time },
    Up,
    Down { retry_at: Time },
}

/// Where a job runs.
#[derive(Clone, Copy)]
pub struct Place {
    pub link: LinkId,
    pub rack: u32,
}

/// A job that a server has not yet ended. It can outlive its task.
pub struct Flight {
    pub job: JobId,
    pub bundle: Digest,
    pub role: Role,
    /// Whether it is redundant work.
    pub extra: bool,
    pub sent_at: Time,
    /// When its output stops being of use.
    pub expires: Time,
    pub watch: Option<Watch>,
    /// We no longer count on it, though its output is welcome if it comes.
    pub written_off: bool,
    /// Its server fell silent, so its time says nothing about the model.
    pub stalled: bool,
    /// Its server was under suspicion already when it was sent.
    pub to_suspect: bool,
}

impl Flight {
    pub fn of<I>(job: &Job<I>, expires: Time, watch: Option<Watch>) -> Self {
        Self {
            job: job.id,
            bundle: job.bundle,
            role: job.role,
            extra: job.extra,
            sent_at: job.sent_at,
            expires,
            watch,
            written_off: false,
            stalled: false,
            to_suspect: false,
        }
    }
}

/// The signs that a job is in trouble.
#[derive(Clone, Copy)]
pub struct Watch {
    pub longest_silence: Duration,
    pub overdue_at: Time,
}

impl Link {
    pub fn new(id: LinkId, server: ServerInfo, rack: u32, now: Time) -> Self {
        Self {
            id,
            server,
            rack,
            state: State::Down { retry_at: now },
            wanted: true,
            failures: 0,
            lanes: 1,
            bundles: SmallVec::new(),
            flights: Vec::new(),
            load: Load::default(),
            last_heard: now,
            resumed_at: None,
            queue: Queue::default(),
            alarm: None,
            has_overdue_job: false,
            condition: Condition::default(),
        }
    }

    pub fn place(&self) -> Place {
        Place { link: self.id, rack: self.rack }
    }

    pub fn serves(&self, bundle: Digest) -> bool {
        self.state == State::Up && self.bundles.contains(&bundle)
    }

    pub fn health(&self) -> Health {
        match self.state {
            State::Up if self.condition.is_silent() => Health::Silent,
            State::Up if self.condition.is_suspect() => Health::Slow,
            State::Up if !self.bundles.is_empty() => Health::Healthy,
            _ => Health::Out,
        }
    }

    /// Whether the server is known to be of no use for now, so that another should stand in.
    pub fn is_out(&self) -> bool {
        if self.state == State::Up { self.bundles.is_empty() } else { self.failures > 0 }
    }

    pub fn flights(&self) -> &[Flight] {
        &self.flights
    }

    pub fn flight(&self, job: JobId) -> Option<&Flight> {
        self.flights.iter().find(|flight| flight.job == job)
    }

    /// A job on a server that is under suspicion is never counted on.
    pub fn launch(&mut self, flight: Flight, turn: Duration) {
        if self.runs_batches() {
            self.queue.add_to_batch(self.lanes, turn, flight.sent_at);
        } else {
            self.queue.add_to_lane(self.lanes, turn, flight.sent_at);
        }
        let is_suspect = self.condition.is_suspect();
        self.flights.push(Flight { written_off: is_suspect, to_suspect: is_suspect, ..flight });
        self.sum_up_flights();
    }

    pub fn land(&mut self, job: JobId) -> Option<Flight> {
        let flight = self.flights.remove(self.flights.iter().position(|it| it.job == job)?);
        self.sum_up_flights();
        Some(flight)
    }

    pub fn lose_flights(&mut self) -> Vec<Flight> {
        (self.alarm, self.has_overdue_job) = (None, false);
        std::mem::take(&mut self.flights)
    }

    pub fn heard(&mut self, load: Load, now: Time) {
        if self.flights.first().is_some_and(|it| now - it.sent_at.max(self.last_heard) > LONG_PAUSE)
        {
            self.resumed_at = Some(now);
        }
        (self.last_heard, self.load) = (now, load);
        if let Some(opening) = load.opening {
            self.queue = Queue::reported(opening, self.lanes, now);
        }
        self.condition.spoke();
        self.sum_up_flights();
    }

    pub fn last_heard(&self) -> Time {
        self.last_heard
    }

    /// When the last long pause ended.
    pub fn resumed_at(&self) -> Option<Time> {
        self.resumed_at
    }

    pub fn says_it_holds_ours(&self) -> bool {
        self.load.holds_yours
    }

    pub fn recent_load(&self, now: Time) -> Option<Load> {
        (now - self.last_heard < REPORT_LIFE).then_some(self.load)
    }

    pub fn has_overdue_job(&self) -> bool {
        self.has_overdue_job
    }

    pub fn runs_batches(&self) -> bool {
        self.load.opening.is_some_and(|opening| opening.is_batch)
    }

    /// The recent mean size of its batches, or 0 if it runs none.
    pub fn batch_rows(&self, now: Time) -> f32 {
        let load = self.recent_load(now).filter(|_| self.runs_batches());
        load.map_or(0.0, |load| f32::from(load.busy_percent) / 100.0 * f32::from(self.lanes))
    }

    pub fn alarm(&self) -> Option<Time> {
        self.alarm
    }

    fn sum_up_flights(&mut self) {
        self.has_overdue_job = self.flights.iter().any(|flight| flight.written_off);
        self.alarm = self.alarms().map(|(silent_at, overdue_at)| silent_at.min(overdue_at)).min();
    }

    /// For each job that is watched: when its server will have been silent for too long, and when it
    /// will be overdue.
    fn alarms(&self) -> impl Iterator<Item = (Time, Time)> {
        self.flights.iter().filter(|flight| !flight.written_off).filter_map(|flight| {
            let Watch { longest_silence, overdue_at } = flight.watch?;
            Some((flight.sent_at.max(self.last_heard) + longest_silence, overdue_at))
        })
    }

    /// Writes off the jobs that are overdue, and adds them to `in_trouble`. If the server itself is
    /// now a suspect that is all of them, as most still have time to be saved.
    pub fn check_alarm(&mut self, now: Time, in_trouble: &mut Vec<JobId>) {
        if self.alarms().any(|(silent_at, _)| now >= silent_at) {
            self.condition.missed_heartbeat();
            self.flights.iter_mut().for_each(|flight| flight.stalled = true);
        } else {
            let mut overdue = self.alarms().filter(|&(_, overdue_at)| now >= overdue_at).count();
            // The jobs of one batch have the same luck.
            if self.runs_batches() {
                overdue = overdue.min(usize::from(!self.has_overdue_job()));
            }
            for _ in 0..overdue {
                self.condition.let_job_go_overdue(now);
            }
        }
        for flight in self.flights.iter_mut().filter(|flight| !flight.written_off) {
            if self.condition.is_suspect() || flight.watch.is_some_and(|it| now >= it.overdue_at) {
                flight.written_off = true;
                in_trouble.push(flight.job);
            }
        }
        self.sum_up_flights();
    }

    /// The share of its lanes that jobs hold or wait for.
    ///
    /// Other frontends' jobs fade from an idle link's estimate, so that a server that was once full
    /// is tried again. They must not fade while it owes us answers: it would look emptiest when frozen.
    pub fn fullness(&self, turn: Duration, now: Time) -> f32 {
        let mut others = f32::from(self.load.others);
        if self.flights.is_empty() {
            others *=
                (1.0 - (now - self.last_heard).div_duration_f32(TURNS_TO_FADE * turn)).max(0.0);
        }
        (others + self.flights.len() as f32) / f32::from(self.lanes)
    }

    /// What one more job would lose, and cost the others, by making the next batch larger.
    pub fn batch_toll(&self, turn: Duration, now: Time) -> Duration {
        if !self.runs_batches() {
            return Duration::ZERO;
        }
        let crowding = f32::from(self.load.crowding_percent.max(0)) / 100.0;
        let booked = f32::from(self.queue.at(self.lanes, turn, now).booked());
        turn.mul_f32(BATCH_TOLL * booked * crowding / self.batch_rows(now).max(1.0))
    }

    /// How long one more job would queue, or `None` if we have lost track of its batches.
    pub fn wait(&self, fullness: f32, turn: Duration, now: Time) -> Option<Duration> {
        if self.runs_batches() {
            // Some batch ends every turn, so a longer silence means that this one is not ending.
            let owed =
                self.flights.first().map_or(now, |oldest| oldest.sent_at.max(self.last_heard));
            if now > owed + turn {
                return Some((now - owed) / 2);
            }
            let opens = self.queue.at(self.lanes, turn, now).opens();
            return (now <= opens + turn / 10).then(|| opens - now);
        }
        let excess = fullness + 1.0 / f32::from(self.lanes) - 1.0;
        if excess < 1e-3 {
            return Some(Duration::ZERO);
        }
        if self.load.opening.is_none() {
            return Some(turn.mul_f32(excess));
        }
        // If a lane should have come free and we have not heard so, it is not about to.
        let opens = self.queue.opens();
        Some((opens - now).max((now - opens).min(turn.mul_f32(excess))))
    }
}
