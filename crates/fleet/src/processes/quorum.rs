//! Whom a frontend must hear while it has no lease.

use serde::{Deserialize, Serialize};

use crate::records::Member;
use crate::records::layout::hash;

/// A frontend with more servers than this asks a sample of them first.
const MOST_SAMPLED: usize = 128;

/// More than half of the servers. The default asks for nothing but the server that answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Quorum {
    #[serde(flatten)]
    majority: Poll,
    /// Four fifths of a sample will do too, so that in most outages no frontend calls every server.
    /// Half of a fleet has so much of a sample less than once in a million.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    shortcut: Option<Poll>,
}

/// So many votes from some of the servers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Poll {
    /// A server votes if these bits of its name's [`hash`] equal `sample`.
    mask: u32,
    sample: u32,
    votes: usize,
}

impl Poll {
    /// It takes what is `needed` of its voters, or a little more if that spares the store a write.
    fn next(
        self,
        (mask, sample): (u32, u32),
        servers: &[Member],
        needed: fn(usize) -> usize,
    ) -> Self {
        let same = Self { mask, sample, ..self };
        let least = needed(servers.iter().filter(|it| same.has_voter(hash(&it.name))).count());
        let will_do = same == self && (least..=least + least / 16).contains(&self.votes);
        if will_do { self } else { Self { votes: least + least / 32, ..same } }
    }

    fn has_voter(self, hash_of_name: u32) -> bool {
        hash_of_name & self.mask == self.sample
    }

    fn is_met_by(self, servers: impl Iterator<Item = u32>) -> bool {
        servers.filter(|it| self.has_voter(*it)).take(self.votes).count() == self.votes
    }
}

impl Quorum {
    pub(crate) fn next(self, frontend: &str, servers: &[Member]) -> Self {
        let mask = servers.len().div_ceil(MOST_SAMPLED).next_power_of_two() as u32 - 1;
        let (sample, last) = ((mask, hash(frontend) & mask), self.shortcut.unwrap_or_default());
        Self {
            majority: self.majority.next((0, 0), servers, |all| all / 2 + 1),
            shortcut: (mask > 0).then(|| last.next(sample, servers, |all| all * 4 / 5 + 1)),
        }
    }

    pub(crate) fn is_trivial(self) -> bool {
        self.majority.votes <= 1
    }

    /// The others are asked only if these are not enough.
    pub(crate) fn asks_first(self, server: &Member) -> bool {
        self.shortcut.is_none_or(|it| it.has_voter(hash(&server.name)))
    }

    /// Whether the servers whose names have these hashes are enough.
    pub(crate) fn is_met_by(self, servers: impl Iterator<Item = u32> + Clone) -> bool {
        self.is_trivial()
            || self.shortcut.is_some_and(|it| it.is_met_by(servers.clone()))
            || self.majority.is_met_by(servers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fleet() -> Vec<Member> {
        Vec::from_iter((0..1500).map(|it| Member::server(&format!("s{it}"), "", "")))
    }

    #[test]
    fn a_little_over_half_of_any_fleet_is_a_quorum_and_half_is_none() {
        let all = fleet();
        let hashes = Vec::from_iter(all.iter().map(|it| hash(&it.name)));
        for frontend in (0..16).map(|it| format!("f{it}")) {
            let mut quorum = Quorum::default();
            for size in (2..200).chain([600, 1500, 600, 64, 2]) {
                quorum = quorum.next(&frontend, &all[..size]);
                let is_met_by = |count| quorum.is_met_by(hashes[..count].iter().copied());
                assert!(is_met_by(size * 17 / 32 + 2) && is_met_by(size), "{size}");
                assert!(!is_met_by(size / 2), "{size}");
                assert!(!quorum.is_met_by(hashes[1..size].iter().copied().step_by(2)), "{size}");
            }
        }
    }

    #[test]
    fn a_small_sample_is_enough_while_nearly_all_servers_answer() {
        let all = fleet();
        let quorum = Quorum::default().next("f", &all);
        let first = Vec::from_iter(all.iter().filter(|it| quorum.asks_first(it)));
        assert!(first.len() <= MOST_SAMPLED);
        assert!(quorum.is_met_by(first[first.len() / 8..].iter().map(|it| hash(&it.name))));
    }

    #[test]
    fn release_0_6_and_this_one_read_each_others_quorums() {
        let theirs: Quorum = serde_json::from_str(r#"{"mask":1,"sample":1,"votes":2}"#).unwrap();
        assert!(theirs.is_met_by([1, 3].into_iter()) && !theirs.is_met_by([1, 2].into_iter()));
        let ours = serde_json::to_string(&Quorum::default().next("f", &fleet())).unwrap();
        let read: Poll = serde_json::from_str(&ours).unwrap();
        assert!(read.mask == 0 && read.votes > 750);
    }
}
