use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use super::latency::Schedule;
use crate::Time;

/// The most heartbeats that a frontend asks for, from all of its servers together.
const HEARTBEATS_PER_SECOND: u32 = 1000;

/// The redundancy that a query gets before any sign of trouble.
#[derive(Default)]
pub(super) struct Plan {
    /// A seat in a group.
    pub parity: bool,
    /// An exact copy, if it is still unanswered then.
    pub copy_at: Option<Time>,
}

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

    pub(super) fn plan(
        self,
        schedule: &Schedule,
        exact_only: bool,
        affordable: bool,
        now: Time,
    ) -> Plan {
        let copy_at = |at| Plan { parity: false, copy_at: Some(at) };
        let stragglers = schedule.few_are_left_at_last_call().then_some(schedule.last_call);
        // A query that is likely to run out of time would be a loss that its group cannot spare.
        let hopeless = schedule.slack.is_zero();
        match self {
            Self::Parm => Plan { parity: !exact_only, copy_at: None },
            Self::Plain => Plan::default(),
            _ if hopeless || !affordable => Plan::default(),
            Self::Auto | Self::Coded if exact_only => copy_at(schedule.last_call),
            // An exact answer is better than a rebuilt one, so parity is for when time is short.
            Self::Auto => Plan { parity: !schedule.has_time_to_ask_twice(), copy_at: stragglers },
            Self::Coded => Plan { parity: true, copy_at: stragglers },
            Self::Resend => Plan { parity: false, copy_at: stragglers },
            // With no other way to notice a stall, it does not wait longer than it must.
            Self::Hedge => copy_at(schedule.last_call.min(now + 2 * schedule.timing.overdue)),
            Self::Replicate => copy_at(now),
        }
    }

    /// How long a server that holds a job may stay silent.
    ///
    /// Heartbeats are most of a frontend's messages, so the more servers it has jobs on, the less
    /// often each is to send one. Parity covers what that lets through.
    pub(super) fn heartbeat(self, schedule: &Schedule, working: usize) -> Option<Duration> {
        let heartbeat = match self {
            // With nothing to fall back on, early warning is worth any number of messages.
            Self::Resend => schedule.slack / 8,
            _ if self.resends() => {
                let affordable = Duration::from_secs(1) * working as u32 / HEARTBEATS_PER_SECOND;
                affordable.max(schedule.slack / 2)
            }
            _ => return None,
        };
        Some(heartbeat.max(schedule.timing.grace))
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
