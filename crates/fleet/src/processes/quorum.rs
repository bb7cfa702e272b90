//! Whom a frontend must hear while it has no lease.

use serde::{Deserialize, Serialize};

use crate::records::Member;
use crate::records::layout::hash;

/// A frontend with more servers than this asks a sample of them.
const MOST_VOTERS: usize = 128;

/// The default asks for nothing but the server that answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Quorum {
    /// A server votes if these bits of its name's [`hash`] equal `sample`.
    mask: u32,
    sample: u32,
    pub(crate) votes: usize,
}

impl Quorum {
    /// A majority of these servers, or a little less if that spares the store a write.
    pub(crate) fn next(self, frontend: &str, servers: &[Member]) -> Self {
        let mask = servers.len().div_ceil(MOST_VOTERS).next_power_of_two() as u32 - 1;
        let same = Self { mask, sample: hash(frontend) & mask, ..self };
        let majority = same.voters(servers).count() / 2 + 1;
        let will_do = same == self && (self.votes..=self.votes * 17 / 16).contains(&majority);
        if will_do { self } else { Self { votes: majority, ..same } }
    }

    pub(crate) fn is_trivial(self) -> bool {
        self.votes <= 1
    }

    pub(crate) fn has_voter(self, hash_of_name: u32) -> bool {
        hash_of_name & self.mask == self.sample
    }

    pub(crate) fn voters(self, servers: &[Member]) -> impl Iterator<Item = &Member> {
        servers.iter().filter(move |it| self.has_voter(hash(&it.name)))
    }

    /// Whether the servers whose names have these hashes are enough.
    pub(crate) fn is_met_by(self, servers: impl Iterator<Item = u32>) -> bool {
        self.is_trivial() || servers.filter(|it| self.has_voter(*it)).nth(self.votes - 1).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_of_any_size_meets_its_quorum_and_a_quarter_of_it_does_not() {
        let all = Vec::from_iter((0..1500).map(|it| Member::server(&format!("s{it}"), "", "")));
        let first = |count: usize| all[..count].iter().map(|it| hash(&it.name));
        let mut quorum = Quorum::default();
        for size in [2, 3, 5, 100, 104, 129, 600, 1500, 600, 64, 2] {
            quorum = quorum.next("f", &all[..size]);
            assert!(quorum.is_met_by(first(size)) && !quorum.is_met_by(first(size / 4)), "{size}");
        }
    }
}
