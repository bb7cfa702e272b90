use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use super::latency::Schedule;
use super::plan::{Limits, Plan, Seat};

/// Under `resend` a copy is for stragglers: no more than this share of queries.
const STRAGGLERS: f32 = 0.16;

/// How a frontend spends the spare capacity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Policy {
    /// Parity coding, and whatever else serves the user best.
    #[default]
    Auto,
    /// `Auto` with parity always on, however fast the model.
    Coded,
    /// ParM as published: blind routing, full groups only, and the first answer wins.
    Parm,
    /// Load-aware routing with no redundancy.
    Plain,
    /// `Plain`, plus a second copy at the last moment that it can help.
    Hedge,
    /// `Auto` with parity off.
    Resend,
    /// Every query twice, on twice the servers.
    Replicate,
}

impl Policy {
    pub const ALL: [Self; 7] = [
        Self::Auto,
        Self::Coded,
        Self::Parm,
        Self::Plain,
        Self::Hedge,
        Self::Resend,
        Self::Replicate,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Auto => "auto",
            Self::Coded => "coded",
            Self::Parm => "parm",
            Self::Plain => "plain",
            Self::Hedge => "hedge",
            Self::Resend => "resend",
            Self::Replicate => "replicate",
        }
    }

    /// The share of spare servers that it runs with, in a fleet that offers `spare`.
    pub fn spare(self, spare: f64) -> f64 {
        if self == Self::Replicate { 1.0 } else { spare }
    }

    /// What its plans may not do, or `None` if it has only the standing plan. `k` is 1 for a query
    /// that takes no reconstruction.
    pub(super) fn limits(self, k: usize) -> Option<Limits> {
        let free = Limits { parity: k > 1, always_group: None, most_copied: 1.0, heartbeats: true };
        match self {
            Self::Auto => Some(free),
            Self::Coded => Some(Limits { always_group: Some(k), ..free }),
            Self::Resend => Some(Limits { parity: false, most_copied: STRAGGLERS, ..free }),
            Self::Hedge => Some(Limits { parity: false, heartbeats: false, ..free }),
            Self::Parm | Self::Plain | Self::Replicate => None,
        }
    }

    /// The plan that needs no odds, and so is also the one for a model that is still being timed.
    pub(super) fn standing_plan(self, k: usize, schedule: &Schedule) -> Plan {
        let Schedule { slack, timing, .. } = *schedule;
        let seat = |seal_after| {
            Some(Seat { join_after: Duration::ZERO, seal_after, members: k, trial: None })
        };
        let watched =
            |beats: u32| Plan { heartbeat: Some((slack / beats).max(timing.grace)), ..Plan::NONE };
        match self {
            Self::Auto if slack >= timing.nearly_all => watched(2),
            Self::Auto | Self::Coded if k > 1 => Plan { seat: seat(slack), ..watched(2) },
            Self::Auto | Self::Coded => Plan { copy_after: Some(slack), ..watched(2) },
            Self::Parm if k > 1 => Plan { seat: seat(Duration::MAX), ..Plan::NONE },
            Self::Parm | Self::Plain => Plan::NONE,
            Self::Hedge => Plan { copy_after: Some(slack), ..Plan::NONE },
            Self::Resend => watched(8),
            Self::Replicate => Plan { copy_after: Some(Duration::ZERO), ..watched(2) },
        }
    }

    /// The share of spare servers that it may keep busy. The rivals that copy every query are not
    /// held to a budget that would defeat them.
    pub(super) fn budget(self, spare: f64) -> f64 {
        if matches!(self, Self::Hedge | Self::Replicate | Self::Parm) { 1.0 } else { spare }
    }

    /// Whether it uses every size of parity query, and so must keep each of them timed.
    pub(super) fn chooses_sizes(self) -> bool {
        matches!(self, Self::Auto | Self::Coded)
    }

    /// Whether parity also covers the members that have been answered by the time it leaves.
    pub(super) fn codes_every_query(self) -> bool {
        matches!(self, Self::Coded | Self::Parm)
    }

    /// Whether it ignores servers' load, and so neither reroutes a job nor refuses one at admission.
    pub(super) fn is_blind(self) -> bool {
        self == Self::Parm
    }

    /// Whether a group waits until it is full, however long that takes.
    pub(super) fn fills_groups(self) -> bool {
        self == Self::Parm
    }

    /// Whether a reconstruction answers as soon as it can be made, though an exact output may come.
    pub(super) fn rebuilds_at_once(self) -> bool {
        self == Self::Parm
    }

    /// Whether it looks out for stalled servers, and sends their jobs again.
    pub(super) fn resends(self) -> bool {
        matches!(self, Self::Auto | Self::Coded | Self::Resend | Self::Replicate)
    }
}

impl fmt::Display for Policy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("there is no policy `{0}`; choose one of {names}", names = Policy::ALL.map(Policy::name).join(", "))]
pub struct UnknownPolicy(String);

impl FromStr for Policy {
    type Err = UnknownPolicy;

    fn from_str(name: &str) -> Result<Self, UnknownPolicy> {
        let found = Self::ALL.into_iter().find(|policy| policy.name() == name);
        found.ok_or_else(|| UnknownPolicy(name.to_owned()))
    }
}
