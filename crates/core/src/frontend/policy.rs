use std::fmt;
use std::str::FromStr;

/// How a frontend spends the spare capacity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Policy {
    /// Parity coding, and whatever else serves the user best.
    #[default]
    Auto,
    /// ParM as published: blind routing, full groups only, and the first answer wins.
    Parm,
    /// Load-aware routing with no redundancy.
    Plain,
}

impl Policy {
    pub const ALL: [Self; 3] = [Self::Auto, Self::Parm, Self::Plain];

    pub fn name(self) -> &'static str {
        match self {
            Self::Auto => "auto",
            Self::Parm => "parm",
            Self::Plain => "plain",
        }
    }

    /// How many servers run, for traffic that was sized for `servers`.
    pub fn server_count(self, servers: usize, spare: f64) -> usize {
        // The nudge keeps 30 * 0.1 = 3.0000000000000004 from rounding up to 4.
        servers + (servers as f64 * spare - 1e-9).ceil().max(0.0) as usize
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
