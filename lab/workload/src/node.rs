//! One process of a fleet, as a fault names it.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Node {
    Server(usize),
    Frontend(usize),
    Control(usize),
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(index) => write!(f, "server-{index}"),
            Self::Frontend(index) => write!(f, "frontend-{index}"),
            Self::Control(index) => write!(f, "control-{index}"),
        }
    }
}
