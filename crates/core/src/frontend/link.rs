//! One connection to a server, and what its traffic has told us.

use std::time::Duration;

use super::{LinkId, ServerInfo};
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
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Connecting { give_up_at: Time },
    Up,
    Down { retry_at: Time },
}

/// A job that a server has not yet ended. It can outlive its task.
pub struct Flight {
    pub job: JobId,
    pub bundle: Digest,
    pub role: Role,
    pub sent_at: Time,
    /// When its output stops being of use.
    pub expires: Time,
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
        }
    }

    pub fn serves(&self, bundle: Digest) -> bool {
        self.state == State::Up && self.bundles.contains(&bundle)
    }

    /// Whether the server is known to be of no use for now, so that another should stand in.
    pub fn is_out(&self) -> bool {
        if self.state == State::Up { self.bundles.is_empty() } else { self.failures > 0 }
    }

    pub fn carries(&self, job: JobId) -> bool {
        self.flights.iter().any(|flight| flight.job == job)
    }

    pub fn land(&mut self, job: JobId) -> Option<Flight> {
        let index = self.flights.iter().position(|flight| flight.job == job)?;
        Some(self.flights.remove(index))
    }

    /// Jobs per lane at the server if we sent one more. Above 1, that job would queue.
    ///
    /// Other frontends' jobs fade from an idle link's estimate, so that a server that was once full
    /// is tried again. They must not fade while it owes us answers: it would look emptiest when frozen.
    pub fn fullness(&self, service: Duration, now: Time) -> f32 {
        let age = (now - self.last_heard).div_duration_f32(4 * service);
        let still_there = if self.flights.is_empty() { (1.0 - age).max(0.0) } else { 1.0 };
        let others = f32::from(self.load.others) * still_there;
        (others + self.flights.len() as f32 + 1.0) / f32::from(self.lanes)
    }
}
