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

/// All that sets one policy apart from another.
#[derive(Clone, Copy)]
pub struct Rules {
    pub name: &'static str,
    pub parity: Use,
    pub copies: Use,
    /// Whether it looks out for stalled servers, and sends their jobs again.
    pub resends: bool,
    /// Whether it ignores servers' load, waits for groups to fill, and takes the first answer.
    pub is_blind: bool,
}

/// Which queries get one kind of redundancy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Use {
    Never,
    /// Stragglers, if the planner finds it worth while.
    Sparingly,
    /// Any for which the planner does.
    AsPlanned,
    Always,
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

    pub(crate) fn rules(self) -> Rules {
        use Use::{Always, AsPlanned, Never, Sparingly};
        let (name, parity, copies, resends) = match self {
            Self::Auto => ("auto", AsPlanned, AsPlanned, true),
            Self::Coded => ("coded", Always, AsPlanned, true),
            Self::Parm => ("parm", Always, Never, false),
            Self::Plain => ("plain", Never, Never, false),
            Self::Hedge => ("hedge", Never, AsPlanned, false),
            Self::Resend => ("resend", Never, Sparingly, true),
            Self::Replicate => ("replicate", Never, Always, true),
        };
        Rules { name, parity, copies, resends, is_blind: self == Self::Parm }
    }

    pub fn name(self) -> &'static str {
        self.rules().name
    }

    /// Whether every query joins a group.
    pub fn always_codes(self) -> bool {
        self.rules().parity == Use::Always
    }

    /// The share of spare servers that it runs with, in a fleet that offers `spare`.
    pub fn spare(self, spare: f64) -> f64 {
        if self.rules().copies == Use::Always { 1.0 } else { spare }
    }
}

impl Rules {
    /// Whether it buys redundancy only where that pays, and so spares busy cores.
    pub fn is_thrifty(self) -> bool {
        self.is_budgeted() && self.parity != Use::Always
    }

    pub fn is_planned(&self) -> bool {
        matches!(self.copies, Use::Sparingly | Use::AsPlanned)
    }

    /// Whether it uses every size of parity query, and so must keep each of them timed.
    pub fn chooses_sizes(&self) -> bool {
        self.parity != Use::Never && self.is_planned()
    }

    /// The rivals that have nothing but redundancy are not held to a budget that would defeat them.
    pub fn is_budgeted(&self) -> bool {
        self.resends && self.copies != Use::Always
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
