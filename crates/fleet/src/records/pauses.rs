//! What a rollout remembers of its canary's pauses.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Losing this only starts the judging afresh, so a release that does not know it may drop it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Pauses {
    pub stage: Stage,
    /// Rises each time that the nodes are to start their [`Period`](super::Period)s afresh.
    pub round: u32,
    /// Set from the first pause until the canary is cleared.
    pub suspicion: Option<Suspicion>,
    /// The last pause had backends crash or hang too, so they bring no other while it is excused.
    pub loses_backends: bool,
    /// Its promotion was due when this round began, so an excuse is fresh enough for that.
    pub was_due: bool,
    /// How often it has been cleared.
    pub cleared: u32,
    /// The seconds of its [hold](super::Plan::hold_s) that it had run before this stage.
    pub ran_s: u64,
    /// It has earned its promotion, unless the nodes' latest counts say otherwise.
    pub is_closing: bool,
    /// It is held only because nothing showed it to be harmless.
    pub is_unproven: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The canary has its traffic, and trouble pauses it.
    #[default]
    Watching,
    /// It has no traffic, but the harm that it did may last.
    Draining,
    /// It has no traffic, and any trouble is not its doing.
    Paused,
    /// It has its traffic. The trouble outlasted a pause, so for a while misses bring no other.
    Excused,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Suspicion {
    /// The pauses with which the trouble stopped.
    pub stops: u32,
    /// The logarithm of the odds against their being chance.
    pub evidence: f32,
    /// The backends that crashed or hung while it had traffic.
    pub lost_backends: u64,
}

impl Pauses {
    /// For how long the canary has had its traffic, if this stage has `lasted` so long.
    pub(crate) fn ran(&self, lasted: Duration) -> Duration {
        Duration::from_secs(self.ran_s)
            + if self.stage.is_pause() { Duration::ZERO } else { lasted }
    }

    pub(super) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Stage {
    pub fn is_pause(self) -> bool {
        matches!(self, Self::Draining | Self::Paused)
    }
}
