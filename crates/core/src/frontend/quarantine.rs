//! The inputs that have crashed or hung the model, and those that it fails on.
//!
//! Only a server's report counts against an input, and never its silence. Two reports put the input
//! in quarantine for a minute, each later one does so again, and an exact answer clears them all.
//! A backend cannot say which of its inputs was at fault, and many may fail at once. So there it takes
//! three reports, and queries that were under way together count as one.
//!
//! Inputs are passed as functions, so that none is hashed while there is none to compare it with.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::servers::Flight;
use crate::protocol::{DropReason, JobId};
use crate::{Fingerprint, Time};

/// The blame that puts an input in quarantine.
const FULL_BLAME: u32 = 6;
const QUARANTINE: Duration = Duration::from_secs(60);
/// Counted from an input's last report.
const MEMORY: Duration = Duration::from_secs(300);
/// Every frontend reads every other's list.
const MOST_SHARED: usize = 32;
const MOST_CRASHED: usize = 4096;
/// At least this many of the latest are remembered.
const MOST_FAILED: usize = 32_768;

/// What one frontend tells the others of an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrashedInput {
    input: Fingerprint,
    blame: u32,
}

/// What a new query may not have, from the least to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Limit {
    None,
    NoParity,
    OneServer,
    Quarantined,
}

#[derive(Default)]
pub struct Quarantine {
    crashed: FxHashMap<Fingerprint, Record>,
    /// The newer and the older. Neither expires, since they refuse no exact answer.
    failed: [FxHashSet<Fingerprint>; 2],
    /// The most blame that another frontend gives each input.
    heard: FxHashMap<Fingerprint, u32>,
    shared: Vec<CrashedInput>,
    has_news: bool,
}

#[derive(Clone, Copy, Default)]
struct Record {
    blame: u32,
    /// The end of the minute that follows its last report.
    until: Time,
    /// The job of that report, unless we only heard of it from another frontend.
    job: Option<JobId>,
}

impl Record {
    fn is_quarantined(&self, now: Time) -> bool {
        self.blame >= FULL_BLAME && now < self.until
    }
}

impl Quarantine {
    pub fn is_empty(&self) -> bool {
        self.crashed.is_empty() && self.failed.iter().all(FxHashSet::is_empty)
    }

    pub fn limit(&self, input: impl FnOnce() -> Fingerprint, now: Time) -> Limit {
        if self.is_empty() {
            return Limit::None;
        }
        let input = input();
        match [input, input.in_parity()].map(|it| self.crashed.get(&it)) {
            [Some(record), _] if record.is_quarantined(now) => Limit::Quarantined,
            [Some(_), _] => Limit::OneServer,
            [_, Some(in_parity)] if in_parity.is_quarantined(now) => Limit::NoParity,
            _ if self.has_failed(|| input) => Limit::NoParity,
            _ => Limit::None,
        }
    }

    pub fn has_failed(&self, input: impl Fn() -> Fingerprint) -> bool {
        self.failed.iter().any(|failed| !failed.is_empty() && failed.contains(&input()))
    }

    /// How many inputs are being refused.
    pub fn count(&self, now: Time) -> usize {
        let records = self.crashed.iter().filter(|(input, _)| !input.is_in_parity());
        records.filter(|(_, record)| record.is_quarantined(now)).count()
    }

    /// Takes a server's word that a job with this input crashed, was lost or failed.
    pub fn report(&mut self, input: Fingerprint, why: DropReason, flight: &Flight, now: Time) {
        if why == DropReason::Failed {
            if self.failed[0].len() >= MOST_FAILED {
                self.failed[1] = std::mem::take(&mut self.failed[0]);
            }
            self.failed[0].extend(Some(input).filter(|it| !it.is_in_parity()));
            return;
        }
        let record = self.crashed.entry(input).or_default();
        let is_same_fault =
            flight.sent_at + QUARANTINE < record.until && record.job != Some(flight.job);
        if why == DropReason::Lost && is_same_fault {
            return;
        }
        let reports_needed = if why == DropReason::Crashed { 2 } else { 3 };
        let blame = record.blame.saturating_add(FULL_BLAME / reports_needed);
        *record = Record { blame, until: now + QUARANTINE, job: Some(flight.job) };
        self.has_news = true;
    }

    /// A job with this input has given an output.
    pub fn clear(&mut self, input: Fingerprint) {
        self.crashed.remove(&input);
        self.failed.iter_mut().for_each(|failed| _ = failed.remove(&input));
    }

    /// Replaces what the other frontends have shared. Each adds its own reports to the most that it
    /// has heard of, so reports add up however they are spread.
    pub fn hear(&mut self, inputs: impl Iterator<Item = CrashedInput>, now: Time) {
        let before = std::mem::take(&mut self.heard);
        for CrashedInput { input, blame } in inputs {
            let most = self.heard.entry(input).or_default();
            *most = blame.max(*most);
        }
        for (&input, &blame) in self.heard.iter().filter(|it| before.get(it.0) != Some(it.1)) {
            let record = self.crashed.entry(input).or_default();
            if blame > record.blame {
                *record = Record { blame, until: now + QUARANTINE, job: None };
            }
        }
        // The frontend that knew of it has had an answer, or has seen the minute out.
        for input in before.keys().filter(|it| !self.heard.contains_key(it)) {
            if let Some(record) = self.crashed.get_mut(input).filter(|it| it.job.is_none()) {
                record.until = record.until.min(now);
            }
        }
    }

    /// Whether a [`review`](Self::review) would change nothing for the other frontends.
    pub fn is_settled(&self) -> bool {
        !self.has_news && self.shared.is_empty()
    }

    /// What other frontends should know, as of the last review.
    pub fn to_share(&self) -> &[CrashedInput] {
        &self.shared
    }

    /// Forgets what no longer matters, and draws up the list to share.
    pub fn review(&mut self, now: Time) {
        self.crashed.retain(|_, record| now - record.until < MEMORY - QUARANTINE);
        let mut ranked = Vec::from_iter(self.crashed.iter().map(|(&input, &it)| (input, it)));
        ranked.sort_unstable_by_key(|(input, it)| {
            (Reverse((it.is_quarantined(now), it.until)), *input)
        });
        ranked.iter().skip(MOST_CRASHED).for_each(|(input, _)| _ = self.crashed.remove(input));
        let own = ranked.into_iter().filter(|(_, it)| it.job.is_some() && now < it.until);
        let shared = own.map(|(input, Record { blame, .. })| CrashedInput { input, blame });
        (self.shared, self.has_news) = (shared.take(MOST_SHARED).collect(), false);
    }
}
