//! Moving a model's traffic from one version to another.
//!
//! ```text
//! start -> Loading -> Canary -> Promoting -> finished
//!             \_________\__________\______-> RollingBack -> rolled back
//! ```
//!
//! A rollout is only data in the model's record. `orders` holds what an operator can ask for, and
//! `advance` what follows from the nodes' reports. Both are pure, and their results are stored by
//! compare-and-swap, so whatever runs them can be killed at any point or run twice. `trial` says
//! whether a canary is worse than the version that it is to replace.

mod advance;
mod driver;
mod orders;
#[cfg(test)]
mod tests;
mod trial;

use serde::{Deserialize, Serialize};

pub use advance::{Count, Progress, advance};
pub use driver::Driver;
pub use trial::{Counts, Tally, Trial};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollout {
    pub to: String,
    pub phase: Phase,
    pub plan: Plan,
    /// The model's epoch when this began. A failure reported before then belongs to an earlier try.
    pub began: u64,
    /// How many servers there were at the start. Without it, a fleet whose leases have all lapsed
    /// would look like one in which every server is ready.
    pub servers: usize,
    /// This undoes the rollout before it.
    pub reverts: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Nodes fetch and warm the new version. No traffic moves.
    Loading,
    /// The new version takes [`Plan::canary_share`] of the queries.
    Canary,
    /// The new version takes every query, and frontends confirm that.
    Promoting,
    /// The old version takes every query again, and frontends confirm that.
    RollingBack { reason: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub canary_share: f64,
    /// How long the canary runs before promotion. `None` waits for an operator.
    pub hold_s: Option<u64>,
    /// How long loading may take before the rollout is given up.
    pub load_timeout_s: u64,
    /// The share of requests that the new version is also asked, only to compare its answers.
    /// Release 0.1 drops it, which leaves a canary that is held at 0%.
    #[serde(default)]
    pub mirror_share: f64,
    /// Do not roll back by itself, however much the canary misses.
    #[serde(default)]
    pub keep_if_worse: bool,
}

impl Plan {
    pub const DEFAULT: Self = Self {
        canary_share: 0.1,
        hold_s: Some(10),
        load_timeout_s: 300,
        mirror_share: 0.0,
        keep_if_worse: false,
    };
}

impl Rollout {
    /// Nothing more happens until an operator says so.
    pub fn is_held(&self) -> bool {
        self.phase == Phase::Canary && self.plan.hold_s.is_none()
    }
}
