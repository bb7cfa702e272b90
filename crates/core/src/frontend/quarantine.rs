//! The inputs that have crashed or hung the model, and those that it fails on.
//!
//! Only a server's word counts against an input, and never its silence. Two reports of a crash put the
//! input in quarantine for a minute, each later one does so again, and an exact answer clears them all.
//! A backend's crash is no such report: see [`cpu_only`](super::cpu_only).
//!
//! Inputs are passed as functions, so that none is hashed while there is none to compare it with.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::rumours::Recent;
use crate::{Fingerprint, Time};

/// This many put an input in quarantine.
pub const MOST_CRASHES: u32 = 2;
/// No more than this run one query, or one input's copies, since that input may be harmful.
pub const MOST_JOBS: usize = 3;
/// The store counts in sixths of a crash.
const BLAME_PER_CRASH: u32 = 6;
const QUARANTINE: Duration = Duration::from_secs(60);
/// The minute counts from the job's sending, so that it is over a minute after the fault is. A slow
/// model's hang must leave most of it, though.
const MOST_SERVED: Duration = Duration::from_secs(10);
/// Counted from an input's last report.
const MEMORY: Duration = Duration::from_secs(300);
/// Another frontend's hanging jobs count for no longer than this, since the store may have gone quiet.
const HEARSAY: Duration = Duration::from_secs(10);
/// Every frontend reads every other's list.
const MOST_SHARED: usize = 32;
const MOST_CRASHED: usize = 4096;

/// What one frontend tells the others of an input. Nothing at all means that it has had an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrashedInput {
    pub(super) input: Fingerprint,
    pub(super) blame: u32,
    /// The part of that which is for its own jobs.
    pub(super) own: u32,
    /// Its jobs that servers still hold, long after they were due.
    pub(super) hanging: u32,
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
    /// These do not expire, since they refuse no exact answer.
    failed: Recent,
    /// Those that our own jobs have failed on since the last review, and before it.
    failed_here: Vec<Fingerprint>,
    failures_to_tell: Vec<Fingerprint>,
    hanging: BTreeMap<Fingerprint, u32>,
    heard: FxHashMap<Fingerprint, Heard>,
    /// The inputs that we have had an answer for, and another frontend still blames.
    answered: BTreeSet<Fingerprint>,
    shared: Vec<CrashedInput>,
    has_news: bool,
}

#[derive(Clone, Copy, Default)]
struct Record {
    crashes: u32,
    /// The crashes of our own jobs.
    own: u32,
    /// The end of the minute that its last report began.
    until: Time,
    /// Whether that report was of our own job.
    is_ours: bool,
    /// Whether a CPU has answered it since, in a backend's place.
    ran_on_a_cpu: bool,
}

impl Record {
    fn is_barred(&self, now: Time) -> bool {
        self.crashes >= MOST_CRASHES && now < self.until
    }
}

/// What the other frontends say of an input, together.
#[derive(Clone, Copy, Default)]
struct Heard {
    /// The most that any gives it, and the sum of their own parts.
    crashes: u32,
    sum: u32,
    hanging: u32,
    hanging_until: Time,
    is_answered: bool,
}

impl Quarantine {
    pub fn is_empty(&self) -> bool {
        self.crashed.is_empty() && self.failed.is_empty()
    }

    pub fn limit(&self, input: impl FnOnce() -> Fingerprint, now: Time) -> Limit {
        if self.is_empty() {
            return Limit::None;
        }
        let input = input();
        match [input, input.in_parity()].map(|it| self.crashed.get(&it)) {
            [Some(_), _] if self.is_quarantined(input, now) => Limit::Quarantined,
            [Some(_), _] => Limit::OneServer,
            [_, Some(it)] if it.is_barred(now) => Limit::NoParity,
            _ if self.has_failed(|| input) => Limit::NoParity,
            _ => Limit::None,
        }
    }

    /// In the model and the parity model together.
    fn crashes(&self, input: Fingerprint) -> u32 {
        let records = [input, input.in_parity()].into_iter().filter_map(|it| self.crashed.get(&it));
        records.fold(0, |sum, it| sum.saturating_add(it.crashes))
    }

    /// Once the model itself has crashed, the parity model's crashes count too.
    fn is_quarantined(&self, input: Fingerprint, now: Time) -> bool {
        let record = self.crashed.get(&input).filter(|_| !input.is_in_parity());
        record.is_some_and(|it| Record { crashes: self.crashes(input), ..*it }.is_barred(now))
    }

    /// Whether it has been reported, or a job of it hangs.
    pub fn suspects(&self, input: impl Fn() -> Fingerprint) -> bool {
        !self.crashed.is_empty() && self.crashed.contains_key(&input())
            || !self.hanging.is_empty() && self.hanging.contains_key(&input())
            || !self.heard.is_empty() && self.heard.contains_key(&input())
    }

    /// How many jobs it may have. Unless it `was_answered` lately, what crashed the
    /// parity model is expected to crash the model too.
    pub fn jobs_allowed(&self, input: Fingerprint, was_answered: bool) -> usize {
        let was_chance = |it: &Record| it.ran_on_a_cpu && self.crashes(input) < MOST_CRASHES;
        let is_excused = self.crashed.get(&input).map_or(was_answered, was_chance);
        if is_excused || self.crashes(input) == 0 { MOST_JOBS } else { 1 }
    }

    /// How many of its jobs hang at other frontends.
    pub fn hanging_elsewhere(&self, input: Fingerprint, now: Time) -> usize {
        self.heard
            .get(&input)
            .filter(|it| now < it.hanging_until)
            .map_or(0, |it| it.hanging as usize)
    }

    /// Replaces the counts of our own jobs that hang.
    pub fn set_hanging(&mut self, hanging: BTreeMap<Fingerprint, u32>) {
        self.hanging = hanging;
    }

    pub fn has_failed(&self, input: impl Fn() -> Fingerprint) -> bool {
        !self.failed.is_empty() && self.failed.contains(input())
    }

    /// How many inputs are being refused.
    pub fn count(&self, now: Time) -> usize {
        self.crashed.keys().filter(|&&input| self.is_quarantined(input, now)).count()
    }

    pub fn report_failure(&mut self, input: Fingerprint) {
        if !input.is_in_parity() {
            self.failed.insert(input);
            self.failed_here.push(input);
        }
    }

    pub fn hear_failures(&mut self, inputs: Vec<Fingerprint>) {
        inputs.into_iter().for_each(|input| self.failed.insert(input));
    }

    pub fn take_failures(&mut self) -> Vec<Fingerprint> {
        std::mem::take(&mut self.failures_to_tell)
    }

    /// For a job that was sent at this time.
    pub fn report_crashes(&mut self, input: Fingerprint, count: u32, sent_at: Time, now: Time) {
        let record = self.crashed.entry(input).or_default();
        *record = Record {
            crashes: record.crashes.saturating_add(count),
            own: record.own.saturating_add(count),
            until: now + (QUARANTINE - (now - sent_at).min(MOST_SERVED)),
            is_ours: true,
            ran_on_a_cpu: false,
        };
        self.answered.remove(&input);
        self.has_news = true;
    }

    /// A job with this input has given an output.
    pub fn clear(&mut self, input: Fingerprint) {
        if self.crashed.remove(&input).is_some() && self.heard.contains_key(&input) {
            self.has_news |= self.answered.insert(input);
        }
        self.failed.remove(input);
    }

    /// A CPU has answered it in a backend's place. That makes one crash chance, but clears none, since a
    /// server of release 0.5 reports its backend's crashes as its own.
    pub fn note_cpu_answer(&mut self, input: Fingerprint) {
        self.crashed.entry(input).and_modify(|it| it.ran_on_a_cpu = true);
    }

    /// Replaces what the other frontends have shared. Each adds its own reports to the most that it
    /// has heard of, and those that crossed in the store are summed here.
    pub fn hear(&mut self, inputs: impl Iterator<Item = CrashedInput>, now: Time) {
        let before = std::mem::take(&mut self.heard);
        for CrashedInput { input, blame, own, hanging } in inputs {
            let all = self.heard.entry(input).or_default();
            all.crashes = all.crashes.max(blame / BLAME_PER_CRASH);
            all.sum = all.sum.saturating_add(own / BLAME_PER_CRASH);
            all.hanging = all.hanging.saturating_add(hanging);
            all.is_answered |= (blame, hanging) == (0, 0);
        }
        for (input, new) in &mut self.heard {
            let old = before.get(input).copied().unwrap_or_default();
            new.hanging_until =
                if new.hanging > old.hanging { now + HEARSAY } else { old.hanging_until };
            let ours = self.crashed.get(input).copied().unwrap_or_default();
            let crashes = new.crashes.max(new.sum.saturating_add(ours.own));
            if new.is_answered && !old.is_answered {
                self.crashed.remove(input);
            } else if (new.crashes > old.crashes || new.sum > old.sum) && crashes > ours.crashes {
                // Ours stays on our list only if it crossed theirs, and so is not in their count.
                let is_ours = ours.is_ours && crashes > new.crashes && now < ours.until;
                let until = if is_ours { ours.until } else { now + QUARANTINE };
                self.crashed.insert(*input, Record { crashes, until, is_ours, ..ours });
            }
        }
        // The frontend that knew of it has had an answer, or has seen the minute out.
        let is_blamed = |heard: Option<&Heard>| heard.is_some_and(|it| it.crashes > 0);
        for (input, _) in
            before.iter().filter(|it| it.1.crashes > 0 && !is_blamed(self.heard.get(it.0)))
        {
            if let Some(record) = self.crashed.get_mut(input).filter(|it| !it.is_ours) {
                record.until = record.until.min(now);
            }
        }
        self.answered.retain(|input| is_blamed(self.heard.get(input)));
    }

    /// Whether a [`review`](Self::review) would change nothing for the other frontends.
    pub fn is_settled(&self) -> bool {
        !self.has_news && self.shared.is_empty() && self.failed_here.is_empty()
    }

    /// What other frontends should know, as of the last review.
    pub fn to_share(&self) -> &[CrashedInput] {
        &self.shared
    }

    /// Forgets what no longer matters, and draws up the list to share.
    pub fn review(&mut self, now: Time) {
        // One that another server has answered meanwhile was the first server's fault.
        self.failures_to_tell
            .extend(self.failed_here.drain(..).filter(|&it| self.failed.contains(it)));
        self.crashed.retain(|_, record| now - record.until < MEMORY - QUARANTINE);
        let mut ranked = Vec::from_iter(self.crashed.iter().map(|(&input, &it)| (input, it)));
        ranked.sort_unstable_by_key(|(input, it)| (Reverse((it.is_barred(now), it.until)), *input));
        ranked.iter().skip(MOST_CRASHED).for_each(|(input, _)| _ = self.crashed.remove(input));
        let own = ranked.into_iter().filter(|(_, it)| it.is_ours && now < it.until);
        let blameless = |(&input, &hanging)| CrashedInput { input, blame: 0, own: 0, hanging };
        let brief = self.answered.iter().map(|it| (it, &0)).chain(&self.hanging).map(blameless);
        let own = own.map(|(input, Record { crashes, own, .. })| CrashedInput {
            input,
            blame: crashes.saturating_mul(BLAME_PER_CRASH),
            own: own.saturating_mul(BLAME_PER_CRASH),
            hanging: 0,
        });
        let shared = brief.take(MOST_SHARED / 2).chain(own);
        (self.shared, self.has_news) = (shared.take(MOST_SHARED).collect(), false);
    }
}
