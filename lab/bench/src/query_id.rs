use std::fmt;

use serde::{Deserialize, Serialize};

/// The `number`th attempt of the queries meant for the frontend `home`, wherever it was sent in the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueryId {
    pub home: u32,
    pub number: u32,
}

impl QueryId {
    /// The length of every request id, so that all requests share one template.
    pub const LENGTH: usize = 16;

    pub fn parse(id: &str) -> Option<Self> {
        let bits = u64::from_str_radix(id, 16).ok().filter(|_| id.len() == Self::LENGTH)?;
        Some(Self { home: (bits >> 32) as u32, number: bits as u32 })
    }
}

impl fmt::Display for QueryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}{:08x}", self.home, self.number)
    }
}
