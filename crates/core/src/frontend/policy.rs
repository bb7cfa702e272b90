use std::fmt;
use std::str::FromStr;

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
