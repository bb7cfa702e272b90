//! Jobs on several lanes. All times are learned as if on one, and scaled to the width that is planned.

use std::time::Duration;

use super::{Latency, Sample, Timing};
use crate::protocol::Sharing;
use crate::{Role, Scaling};

/// A job may borrow lanes once it has less time left than so many runs on one lane would take.
const SHORT_OF_TIME: f32 = 1.5;

/// The lanes that a job holds.
#[derive(Clone, Copy, Debug)]
pub struct Width {
    pub lanes: u8,
    scaling: Scaling,
}

impl Default for Width {
    fn default() -> Self {
        Self { lanes: 1, scaling: Scaling::default() }
    }
}

impl Width {
    /// How much longer a job that `takes` so long will be on a server that gives it at most `widest` lanes.
    pub fn loss(self, takes: Duration, widest: u8) -> Duration {
        if widest >= self.lanes {
            return Duration::ZERO;
        }
        let slowdown = self.scaling.speedup(self.lanes) / self.scaling.speedup(widest);
        takes.mul_f32(slowdown).saturating_sub(takes)
    }
}

impl Latency {
    fn scaling(&self, role: Role) -> Scaling {
        self.scalings[usize::from(role.is_parity())]
    }

    /// The lanes for a query that is `allowed` so long. Until it is timed, it only borrows.
    pub fn lanes_for(&self, allowed: Duration) -> u8 {
        self.timing
            .map_or(1, |it| self.scaling(Role::Model).width_for(it.median, allowed, self.busy))
    }

    pub(super) fn width(&self, role: Role, lanes: u8) -> Width {
        let scaling = self.scaling(role);
        Width { lanes: lanes.min(scaling.widest()), scaling }
    }

    /// The share of its time on one lane that a job takes on so many. The round trip stays as long.
    pub(super) fn time_share(&self, role: Role, lanes: u8) -> f32 {
        let Width { lanes, scaling } = self.width(role, lanes);
        let Some(timing) = self.measured(role).filter(|_| lanes > 1) else { return 1.0 };
        let fixed = timing.round_trip.div_duration_f32(timing.median).min(1.0);
        fixed + (1.0 - fixed) / scaling.speedup(lanes)
    }

    /// What a job that was planned on so many `lanes` would have come to on one.
    pub fn on_one_lane(&self, role: Role, job: Sample, sharing: Sharing, lanes: u8) -> Sample {
        let scaling = self.scaling(role);
        // A wait is as long at any width, so it must come out the same once it is scaled back.
        let queued = job.queued + job.queued.mul_f32(scaling.speedup(lanes) - 1.0);
        let ran = scaling.on_one_lane(job.ran, sharing);
        Sample { total: job.total + (ran - job.ran) + (queued - job.queued), queued, ran }
    }

    pub fn learn_sharing(&mut self, role: Role, sharing: Sharing) {
        self.scalings[usize::from(role.is_parity())].learn(sharing);
    }
}

impl Timing {
    /// A job with less time left than this may borrow lanes.
    pub fn short_of_time(&self) -> Duration {
        self.median.mul_f32(self.width.scaling.speedup(self.width.lanes) * SHORT_OF_TIME)
    }
}
