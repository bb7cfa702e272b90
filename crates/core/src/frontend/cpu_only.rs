//! The inputs that may have crashed an outside backend, and so run on servers' CPUs instead.
//!
//! Nobody can tell which of a backend's jobs ended it, so all of them are accused. By default the CPU
//! computes every answer anyway, so that costs a good input nothing, and one *flag* is enough.
//!
//! A server that only samples its backend's answers may have a far slower CPU. It gives its lost jobs
//! back, and each is a *strike*. It takes three to put an input on the CPU, at first only briefly, and
//! a backend's answer clears them.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::quarantine::CrashedInput;
use crate::{Fingerprint, Time};

/// Fewer strikes than this leave an input on the backends.
const TOO_MANY: u8 = 3;
/// A flag is worth this many strikes, and no answer clears so many.
const FLAG: u8 = 5;
/// Counted from an input's last strike or flag.
const MEMORY: Duration = Duration::from_secs(300);
const MOST_REMEMBERED: usize = 32_768;
/// Every frontend reads every other's list.
const MOST_SHARED: usize = 64;

/// What one frontend tells the others of an input: the strikes of its own jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StruckInput {
    input: Fingerprint,
    strikes: Strikes,
}

/// Frontends of release 0.5 share lost backends as blame: 3 for each, and 9 is a quarantine. A blame of 2
/// makes their jobs `cpu_only`. Both releases must add to one count, or each would lose four backends.
impl StruckInput {
    pub fn to_blame(self) -> CrashedInput {
        let count = u32::from(self.strikes.count());
        let blame = if count < FLAG.into() { (3 * count).min(8) } else { 2 };
        CrashedInput { input: self.input, blame, own: 0, hanging: 0 }
    }

    pub fn from_blame(CrashedInput { input, own, .. }: CrashedInput) -> Self {
        Self { input, strikes: Strikes { early: (own / 3).min(TOO_MANY.into()) as u8, late: 0 } }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Strikes {
    /// Of jobs that one outage may have taken together, and so in any number.
    early: u8,
    late: u8,
}

impl Strikes {
    fn count(self) -> u8 {
        self.early.min(TOO_MANY).saturating_add(self.late)
    }

    fn plus(self, more: Self) -> Self {
        Self {
            early: self.early.saturating_add(more.early),
            late: self.late.saturating_add(more.late),
        }
    }

    fn minus(self, less: Self) -> Self {
        Self {
            early: self.early.saturating_sub(less.early),
            late: self.late.saturating_sub(less.late),
        }
    }
}

#[derive(Default)]
pub struct CpuOnly {
    records: FxHashMap<Fingerprint, Record>,
    /// Each time that a record rose, the oldest first.
    rises: VecDeque<(Time, Fingerprint)>,
    /// The inputs of our own latest strikes and flags, the oldest first.
    latest: VecDeque<Fingerprint>,
    /// The other frontends' strikes, together.
    heard: FxHashMap<Fingerprint, Strikes>,
    shared: Vec<StruckInput>,
}

#[derive(Clone, Copy, Default)]
struct Record {
    all: Strikes,
    own: Strikes,
    first_at: Time,
    last_at: Time,
}

impl CpuOnly {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// How many inputs have a flag or a strike.
    pub fn count(&self) -> usize {
        self.records.len()
    }

    /// Whether a job with this input must stay off the backends.
    pub fn contains(&self, input: Fingerprint, now: Time) -> bool {
        let (strikes, last_at) = self.with_parity(input);
        let length = match strikes {
            ..TOO_MANY => Duration::ZERO,
            TOO_MANY => Duration::from_secs(1),
            FLAG.. => MEMORY,
            _ => Duration::from_secs(60),
        };
        now < last_at + length
    }

    /// Whether backends were lost under this input, and it is yet to be tried on another.
    pub fn is_in_doubt(&self, input: impl FnOnce() -> Fingerprint) -> bool {
        !self.is_empty() && (1..FLAG).contains(&self.with_parity(input()).0)
    }

    /// The strikes of an input's own jobs and of the parity queries that it was in, and the last's time.
    fn with_parity(&self, input: Fingerprint) -> (u8, Time) {
        let [own, parity] =
            [input, input.in_parity()].map(|it| self.records.get(&it).copied().unwrap_or_default());
        (own.all.plus(parity.all).count(), own.last_at.max(parity.last_at))
    }

    pub fn flag(&mut self, input: Fingerprint, now: Time) {
        self.accuse(input, Strikes { early: 0, late: FLAG }, now);
    }

    /// For a job that was sent at this time. It `may_be_an_outage` if that could have taken the same
    /// input's jobs at many frontends.
    pub fn strike(&mut self, input: Fingerprint, sent_at: Time, may_be_an_outage: bool, now: Time) {
        let is_late =
            !may_be_an_outage || self.records.get(&input).is_some_and(|it| sent_at >= it.first_at);
        self.accuse(input, Strikes { early: (!is_late).into(), late: is_late.into() }, now);
    }

    fn accuse(&mut self, input: Fingerprint, strikes: Strikes, now: Time) {
        let record = self.raise(input, strikes, now);
        record.own = record.own.plus(strikes);
        self.latest.retain(|it| *it != input);
        self.latest.push_back(input);
        self.latest.drain(..self.latest.len().saturating_sub(MOST_SHARED));
    }

    fn raise(&mut self, input: Fingerprint, by: Strikes, now: Time) -> &mut Record {
        self.rises.push_back((now, input));
        let record =
            self.records.entry(input).or_insert(Record { first_at: now, ..Record::default() });
        (record.all, record.last_at) = (record.all.plus(by), now);
        record
    }

    /// A backend has answered this input.
    pub fn clear(&mut self, input: Fingerprint) {
        if self.records.get(&input).is_some_and(|it| it.all.count() < FLAG) {
            self.records.remove(&input);
        }
    }

    /// Replaces what the other frontends have shared.
    pub fn hear(&mut self, inputs: impl Iterator<Item = StruckInput>, now: Time) {
        let mut heard = FxHashMap::<_, Strikes>::default();
        for StruckInput { input, strikes } in inputs {
            let sum = heard.entry(input).or_default();
            *sum = sum.plus(strikes);
        }
        let before = std::mem::take(&mut self.heard);
        for &input in heard.keys().chain(before.keys().filter(|it| !heard.contains_key(it))) {
            let [old, new] =
                [&before, &heard].map(|it| it.get(&input).copied().unwrap_or_default());
            if new.minus(old).count() > 0 {
                self.raise(input, new.minus(old), now);
            } else if new != old {
                // A backend has answered it at another frontend, or that one's list is full.
                self.clear(input);
            }
        }
        self.heard = heard;
    }

    /// Whether a [`review`](Self::review) would change nothing.
    pub fn is_settled(&self) -> bool {
        self.rises.is_empty()
    }

    /// What other frontends should know, as of the last review.
    pub fn to_share(&self) -> &[StruckInput] {
        &self.shared
    }

    /// Forgets the oldest, and draws up the list to share.
    pub fn review(&mut self, now: Time) {
        while let Some(&(at, input)) = self.rises.front()
            && (now - at >= MEMORY || self.rises.len() > MOST_REMEMBERED)
        {
            self.rises.pop_front();
            if self.records.get(&input).is_some_and(|it| it.last_at == at) {
                self.records.remove(&input);
            }
        }
        self.latest.retain(|it| self.records.get(it).is_some_and(|it| it.own.count() > 0));
        let entry = |&input| StruckInput { input, strikes: self.records[&input].own };
        self.shared = self.latest.iter().map(entry).collect();
    }
}
