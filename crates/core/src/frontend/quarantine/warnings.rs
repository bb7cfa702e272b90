//! What frontends tell each other of inputs that have cost them servers.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::MOST_SERVERS;
use crate::{Digest, Time};

/// Losses at different frontends are weaker evidence: a popular input is in many places at once.
const MOST_IN_THE_FLEET: usize = 3;
/// Every frontend reads every other's list.
const MOST_SHARED: usize = 16;
/// After this long, an input that has not gone back for its trial may have it at another frontend.
const FRESH_FOR: Duration = Duration::from_secs(60);

/// One frontend's word on one input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspect {
    pub(super) sample: u64,
    pub(super) hash: [u8; 32],
    pub(super) finding: Finding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Finding {
    Poison,
    /// This many servers were lost with it, or have not ended it long after its deadline.
    Lost(usize),
}

#[derive(Default)]
pub struct Warnings {
    given: Vec<Suspect>,
    /// By sample.
    heard: FxHashMap<u64, Vec<Heard>>,
}

struct Heard {
    suspect: Suspect,
    since: Time,
    is_fresh: bool,
}

impl Warnings {
    /// Takes our suspects, newest first. Returns the list to share, if that has changed.
    pub fn give(&mut self, mut suspects: Vec<Suspect>) -> Option<Vec<Suspect>> {
        suspects.sort_by_key(|it| matches!(it.finding, Finding::Lost(..MOST_SERVERS)));
        suspects.truncate(MOST_SHARED);
        (suspects != self.given).then(|| {
            self.given.clone_from(&suspects);
            suspects
        })
    }

    /// Replaces what the other frontends suspect.
    pub fn hear(&mut self, suspects: Vec<Suspect>, now: Time) {
        let mut before = std::mem::take(&mut self.heard);
        for suspect in suspects {
            let sample = suspect.sample;
            let known = before.get_mut(&sample).and_then(|alike| {
                Some(alike.swap_remove(alike.iter().position(|it| it.suspect == suspect)?))
            });
            let heard = known.unwrap_or(Heard { suspect, since: now, is_fresh: true });
            self.heard.entry(sample).or_default().push(heard);
        }
    }

    /// The listener does this, since the frontend that gave a warning may have nothing to wake it.
    pub fn age(&mut self, sample: u64, now: Time) {
        for heard in self.heard.get_mut(&sample).into_iter().flatten() {
            heard.is_fresh = now < heard.since + FRESH_FOR;
        }
    }

    pub fn may_be_about(&self, sample: u64) -> bool {
        self.heard.contains_key(&sample)
    }

    pub fn say_poison(&self, sample: u64, hash: Digest) -> bool {
        self.about(sample, hash).any(|it| it.suspect.finding == Finding::Poison)
    }

    /// How many servers an unanswered input may reach here, where it has cost `lost_here`.
    pub fn allowance(&self, sample: u64, hash: Digest, lost_here: usize) -> usize {
        let (mut allowance, mut in_the_fleet) = (MOST_SERVERS, lost_here);
        for heard in self.about(sample, hash) {
            match (heard.suspect.finding, heard.is_fresh) {
                (Finding::Poison, _) | (Finding::Lost(MOST_SERVERS..), true) => return 0,
                (Finding::Lost(MOST_SERVERS..), false) => allowance = 1,
                (Finding::Lost(servers), true) => in_the_fleet += servers,
                (Finding::Lost(_), false) => {}
            }
        }
        if lost_here >= MOST_SERVERS || in_the_fleet >= MOST_IN_THE_FLEET { 0 } else { allowance }
    }

    fn about(&self, sample: u64, hash: Digest) -> impl Iterator<Item = &Heard> {
        self.heard.get(&sample).into_iter().flatten().filter(move |it| it.suspect.hash == hash.0)
    }
}
