//! One connection to a server, and the jobs in flight on it.

use std::time::Duration;

use super::ServerInfo;
use super::health::Condition;
use crate::frontend::{Health, LinkId};
use crate::protocol::{JobId, Load};
use crate::{Digest, Role, Time};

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
    pub bundles: Vec<Digest>,
    pub flights: Vec<Flight>,
    pub load: Load,
    pub last_heard: Time,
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
    pub sent_at: Time,
    /// When its output stops being of use.
    pub expires: Time,
    pub watch: Option<Watch>,
    /// We no longer count on it, though its output is welcome if it comes.
    pub written_off: bool,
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
            bundles: Vec::new(),
            flights: Vec::new(),
            load: Load::default(),
            last_heard: now,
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

    pub fn flight(&self, job: JobId) -> Option<&Flight> {
        self.flights.iter().find(|flight| flight.job == job)
    }

    pub fn land(&mut self, job: JobId) -> Option<Flight> {
        let index = self.flights.iter().position(|flight| flight.job == job)?;
        Some(self.flights.remove(index))
    }

    /// When it will have been silent for too long, and when a job on it will be overdue.
    pub fn alarms(&self) -> Option<(Time, Time)> {
        let alarms =
            self.flights.iter().filter(|flight| !flight.written_off).filter_map(|flight| {
                let watch = flight.watch?;
                Some((
                    flight.sent_at.max(self.last_heard) + watch.longest_silence,
                    watch.overdue_at,
                ))
            });
        alarms.reduce(|a, b| (a.0.min(b.0), a.1.min(b.1)))
    }

    /// Jobs per lane at the server if we sent one more. Above 1, that job would queue.
    ///
    /// Other frontends' jobs fade from an idle link's estimate, so that a server that was once full
    /// is tried again. They must not fade while it owes us answers: it would look emptiest when frozen.
    pub fn fullness(&self, service: Duration, now: Time) -> f32 {
        let mut others = f32::from(self.load.others);
        if self.flights.is_empty() {
            others *= (1.0 - (now - self.last_heard).div_duration_f32(4 * service)).max(0.0);
        }
        (others + self.flights.len() as f32 + 1.0) / f32::from(self.lanes)
    }
}
