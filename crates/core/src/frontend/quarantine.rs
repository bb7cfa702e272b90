//! The inputs that have crashed or hung the model, and those that it fails on.
//!
//! Only a server's word counts against an input, and never its silence. Two reports of a crash put the
//! input in quarantine for a minute, each later one does so again, and an exact answer clears them all.
//! A backend cannot say which of its inputs was at fault, so its reports count half. Three of those
//! begin a short quarantine, after which a good input has one more job to clear itself.
//!
//! Inputs are passed as functions, so that none is hashed while there is none to compare it with.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::servers::Flight;
use crate::protocol::{DropReason, JobId, LinkId};
use crate::{Fingerprint, Time};

/// The blame for a lost backend, for one that hung first, and for a worker's crash or hang.
const LOSS: u32 = 3;
const HANG: u32 = LOSS + 1;
const CRASH: u32 = 2 * LOSS;
/// For a backend's error that no control backs up. Only the first two count.
const DOUBT: u32 = LOSS - 1;
/// This puts an input in a short quarantine, and any more in a full one.
const FULL_BLAME: u32 = 3 * LOSS;
const SHORT_QUARANTINE: Duration = Duration::from_secs(3);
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
/// At least this many of the latest are remembered.
const MOST_FAILED: usize = 32_768;

/// What one frontend tells the others of an input. Nothing at all means that it has had an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrashedInput {
    input: Fingerprint,
    blame: u32,
    /// The part of that which is for its own jobs.
    own: u32,
    /// Its jobs that servers still hold, long after they were due.
    hanging: u32,
}

/// A server's word that a job crashed, was lost or failed.
pub struct Report<'a> {
    pub why: DropReason,
    pub link: LinkId,
    pub flight: &'a Flight,
    /// Whether its input was held to a few jobs. Otherwise one outage can bring any number of reports.
    pub is_one_of_few: bool,
    /// Whether the model had lately answered its input, when its query came.
    pub was_answered: bool,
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
    hanging: BTreeMap<Fingerprint, u32>,
    heard: FxHashMap<Fingerprint, Heard>,
    /// Those that we have had an answer for, and another frontend still blames.
    answered: BTreeSet<Fingerprint>,
    shared: Vec<CrashedInput>,
    has_news: bool,
}

#[derive(Clone, Copy, Default)]
struct Record {
    blame: u32,
    own: u32,
    reported_at: Time,
    /// The end of the minute that its last report began.
    until: Time,
    /// The job of that report, unless we only heard of it from another frontend.
    job: Option<(LinkId, JobId)>,
}

/// What the other frontends say of an input, together.
#[derive(Clone, Copy, Default)]
struct Heard {
    /// The most that any gives it, and the sum of their own parts.
    blame: u32,
    sum: u32,
    hanging: u32,
    hanging_until: Time,
    is_answered: bool,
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
            [Some(_), _] if self.is_quarantined(input, now) => Limit::Quarantined,
            [Some(_), _] => Limit::OneServer,
            [_, Some(it)] if it.blame >= FULL_BLAME && now < it.until => Limit::NoParity,
            _ if self.has_failed(|| input) => Limit::NoParity,
            _ => Limit::None,
        }
    }

    /// Once the model itself has been harmed, the parity model's reports count too.
    fn blame(&self, input: Fingerprint) -> u32 {
        if self.crashed.contains_key(&input) { self.all_blame(input) } else { 0 }
    }

    /// In the model and the parity model together, whichever has been harmed.
    fn all_blame(&self, input: Fingerprint) -> u32 {
        let records = [input, input.in_parity()].into_iter().filter_map(|it| self.crashed.get(&it));
        records.fold(0, |sum, it| sum.saturating_add(it.blame))
    }

    /// How many lost backends all of its reports come to.
    pub fn losses(&self, input: impl FnOnce() -> Fingerprint) -> usize {
        if self.crashed.is_empty() { 0 } else { (self.all_blame(input()) / LOSS) as usize }
    }

    fn is_quarantined(&self, input: Fingerprint, now: Time) -> bool {
        let blame = self.blame(input);
        let length = if blame > FULL_BLAME { QUARANTINE } else { SHORT_QUARANTINE };
        let record = self.crashed.get(&input).filter(|_| !input.is_in_parity());
        blame >= FULL_BLAME && record.is_some_and(|it| now < it.until.min(it.reported_at + length))
    }

    /// Whether it has been reported, or a job of it hangs.
    pub fn suspects(&self, input: impl Fn() -> Fingerprint) -> bool {
        !self.crashed.is_empty() && self.crashed.contains_key(&input())
            || !self.hanging.is_empty() && self.hanging.contains_key(&input())
            || !self.heard.is_empty() && self.heard.contains_key(&input())
    }

    /// Whether it would escape a quarantine, were our `jobs` of it and those that hang elsewhere all lost.
    /// Unless it `was_answered` lately, what harmed the parity model is expected to harm the model.
    pub fn allows_one_more(
        &self,
        input: Fingerprint,
        was_answered: bool,
        jobs: usize,
        now: Time,
    ) -> bool {
        let blame = if was_answered { self.blame(input) } else { self.all_blame(input) };
        let elsewhere = self.heard.get(&input).filter(|it| now < it.hanging_until);
        let jobs = jobs + elsewhere.map_or(0, |it| it.hanging as usize);
        jobs == 0 || jobs * (LOSS as usize) < FULL_BLAME.saturating_sub(blame) as usize
    }

    /// Replaces the counts of our own jobs that hang.
    pub fn set_hanging(&mut self, hanging: BTreeMap<Fingerprint, u32>) {
        self.hanging = hanging;
    }

    pub fn has_failed(&self, input: impl Fn() -> Fingerprint) -> bool {
        self.failed.iter().any(|failed| !failed.is_empty() && failed.contains(&input()))
    }

    /// See [`Job::is_suspect`](crate::protocol::Job::is_suspect). Every job in a backend that dies
    /// has one loss, and its rescue must not be slowed.
    pub fn needs_a_control(&self, input: Fingerprint) -> bool {
        self.has_failed(|| input) || !matches!(self.blame(input), 0 | LOSS)
    }

    /// How many inputs are being refused.
    pub fn count(&self, now: Time) -> usize {
        self.crashed.keys().filter(|&&input| self.is_quarantined(input, now)).count()
    }

    pub fn report(&mut self, input: Fingerprint, report: &Report, now: Time) {
        let Report { why, link, flight, is_one_of_few, was_answered } = *report;
        if why == DropReason::Failed {
            if self.failed[0].len() >= MOST_FAILED {
                self.failed[1] = std::mem::take(&mut self.failed[0]);
            }
            self.failed[0].extend(Some(input).filter(|it| !it.is_in_parity()));
            return;
        }
        let record = self.crashed.entry(input).or_default();
        // Backends that pause hang every input. Jobs that follow a report have a control, and count in full.
        let may_be_a_pause = why == DropReason::Lost
            && was_answered
            && now >= flight.hangs_at
            && (record.blame == 0 || flight.sent_at < record.reported_at);
        let why = if may_be_a_pause { DropReason::Faulty } else { why };
        // Queries that were under way together may have met the same fault.
        let is_same_fault = flight.sent_at < record.reported_at
            && record.job.is_none_or(|(_, job)| job != flight.job)
            && (!is_one_of_few || record.job.is_some_and(|(at, _)| at == link));
        if why == DropReason::Lost && is_same_fault
            || why == DropReason::Faulty && record.blame > DOUBT
        {
            return;
        }
        let more = match why {
            DropReason::Crashed => CRASH,
            DropReason::Faulty => DOUBT,
            _ if now >= flight.hangs_at => HANG,
            _ => LOSS,
        };
        let blame = record.blame.saturating_add(more);
        // Frontends' own parts are summed, and no number of doubts may quarantine an input.
        let own = record.own.saturating_add(if why == DropReason::Faulty { 0 } else { more });
        let until = now + (QUARANTINE - (now - flight.sent_at).min(MOST_SERVED));
        *record = Record { blame, own, reported_at: now, until, job: Some((link, flight.job)) };
        self.answered.remove(&input);
        self.has_news = true;
    }

    /// A job with this input has given an output.
    pub fn clear(&mut self, input: Fingerprint) {
        if self.crashed.remove(&input).is_some() && self.heard.contains_key(&input) {
            self.has_news |= self.answered.insert(input);
        }
        self.failed.iter_mut().for_each(|failed| _ = failed.remove(&input));
    }

    /// Replaces what the other frontends have shared. Each adds its own reports to the most that it
    /// has heard of, and those that crossed in the store are summed here.
    pub fn hear(&mut self, inputs: impl Iterator<Item = CrashedInput>, now: Time) {
        let before = std::mem::take(&mut self.heard);
        for CrashedInput { input, blame, own, hanging } in inputs {
            let all = self.heard.entry(input).or_default();
            (all.blame, all.hanging) = (all.blame.max(blame), all.hanging.saturating_add(hanging));
            all.sum = all.sum.saturating_add(own);
            all.is_answered |= (blame, hanging) == (0, 0);
        }
        for (input, new) in &mut self.heard {
            let old = before.get(input).copied().unwrap_or_default();
            new.hanging_until =
                if new.hanging > old.hanging { now + HEARSAY } else { old.hanging_until };
            let ours = self.crashed.get(input).copied().unwrap_or_default();
            let blame = new.blame.max(new.sum.saturating_add(ours.own));
            if new.is_answered && !old.is_answered {
                self.crashed.remove(input);
            } else if (new.blame > old.blame || new.sum > old.sum) && blame > ours.blame {
                // Ours stays on our list only if it crossed theirs, and so is not in their count.
                let job = ours.job.filter(|_| blame > new.blame && now < ours.until);
                let until = if job.is_some() { ours.until } else { now + QUARANTINE };
                self.crashed.insert(*input, Record { blame, reported_at: now, until, job, ..ours });
            }
        }
        // The frontend that knew of it has had an answer, or has seen the minute out.
        let is_blamed = |heard: Option<&Heard>| heard.is_some_and(|it| it.blame > 0);
        for (input, _) in
            before.iter().filter(|it| it.1.blame > 0 && !is_blamed(self.heard.get(it.0)))
        {
            if let Some(record) = self.crashed.get_mut(input).filter(|it| it.job.is_none()) {
                record.until = record.until.min(now);
            }
        }
        self.answered.retain(|input| is_blamed(self.heard.get(input)));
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
            (Reverse((it.blame >= FULL_BLAME && now < it.until, it.until)), *input)
        });
        ranked.iter().skip(MOST_CRASHED).for_each(|(input, _)| _ = self.crashed.remove(input));
        let own = ranked.into_iter().filter(|(_, it)| it.job.is_some() && now < it.until);
        let blameless = |(&input, &hanging)| CrashedInput { input, blame: 0, own: 0, hanging };
        let brief = self.answered.iter().map(|it| (it, &0)).chain(&self.hanging).map(blameless);
        let own = own.map(|(input, Record { blame, own, .. })| CrashedInput {
            input,
            blame,
            own,
            hanging: 0,
        });
        let shared = brief.take(MOST_SHARED / 2).chain(own);
        (self.shared, self.has_news) = (shared.take(MOST_SHARED).collect(), false);
    }
}
