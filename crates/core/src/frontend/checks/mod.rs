//! Jobs that no client waits for, which show whether servers and reconstructions are right.

mod case;
mod idle;
mod pending;
mod rechecks;
mod reconstructions;
mod sides;
mod spot_checks;

pub use case::Case;
use rechecks::Rechecks;
use reconstructions::Reconstructions;
pub use reconstructions::Unchecked;
use spot_checks::SpotChecks;

use super::context::Context;
use super::servers::Flight;
use super::status;
use crate::protocol::LinkId;
use crate::{Code, Time};

pub struct Checks<C: Code> {
    pub spot: SpotChecks<C>,
    pub rechecks: Rechecks<C>,
    pub reconstructions: Reconstructions<C>,
}

impl<C: Code> Checks<C> {
    pub fn new(seed: u64) -> Self {
        Self {
            spot: SpotChecks::new(seed),
            rechecks: Rechecks::new(),
            reconstructions: Reconstructions::new(),
        }
    }

    /// Takes any job's output, unless its server is being kept out.
    pub fn job_done<T>(
        &mut self,
        cx: &mut Context<C, T>,
        (link, flight): (LinkId, &Flight),
        output: &C::Output,
        now: Time,
    ) {
        self.reconstructions.job_ended(cx, flight, Some(output), now);
        if let Some(case) = self.spot.compare(cx, (link, flight), output) {
            self.rechecks.begin(cx, case, now);
        }
        self.rechecks.count_vote(cx, (link, flight.job), output, now);
    }

    /// Takes the end of any other job, which `is_lost` if its server or its worker was.
    pub fn job_dropped<T>(
        &mut self,
        cx: &mut Context<C, T>,
        flight: &Flight,
        is_lost: bool,
        now: Time,
    ) {
        self.reconstructions.job_ended(cx, flight, None, now);
        self.spot.skip(flight, is_lost);
        self.rechecks.job_dropped(cx, flight.job, is_lost, now);
    }

    pub fn counts(&self) -> status::Checks {
        status::Checks { unsettled: self.rechecks.unsettled, ..self.spot.checks }
    }
}
