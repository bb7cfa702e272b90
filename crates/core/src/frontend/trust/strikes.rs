//! Keeps one input from taking down server after server.
//!
//! An input that has had no answer may reach three servers, and each counts from when it takes a job.
//! A server that is lost with the job, or lets it go overdue, is a strike, and any answer clears
//! them all. While it has any, each query of it goes to one server only. With three it is in
//! quarantine: its repeats are refused for a while, and then one is let through. If that ends in a
//! strike too, the next wait is twice as long. Frontends add up each other's strikes and late jobs.
//!
//! An input that has just been answered is trusted, and has no such limit, until three servers have
//! been lost with it. Then it is one strike from quarantine.
//!
//! A good input is struck whenever it is on a server that fails for any other reason. That costs it
//! little, so nothing here tries to find out who was to blame.

mod review;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::answers::{Answers, FRESH_FOR};
use super::rechecks::Culprit;
use super::takers::{Held, Takers};
use crate::frontend::api::Tenant;
use crate::protocol::LinkId;
use crate::{Fingerprint, Time};

/// Both the servers that one query may reach, and the strikes that put its input in quarantine.
const STRIKES: usize = 3;
/// So an input that is sent all the time is let through four times in five minutes.
const FIRST_WAIT: Duration = Duration::from_secs(10);
const LONGEST_WAIT: Duration = Duration::from_secs(640);
/// While more inputs than this are put in quarantine together, the servers are more likely at fault.
/// So they are if the input has ever been answered.
const OUTAGE: usize = 4;
/// Then no wait is longer than this, so that all are over within a minute of the outage's end.
const LONGEST_WAIT_IN_AN_OUTAGE: Duration = Duration::from_secs(40);
/// Another frontend's late jobs count for no longer than this, since the store may have gone quiet.
const HEARSAY_FOR: Duration = Duration::from_secs(10);
/// Most strikes are for a short stall, and are cleared too soon to be worth a write to the store.
const SHARE_AFTER: Duration = Duration::from_millis(300);
/// Older strikes begin no wait at a frontend that only now hears of them.
const NEWS_FOR: Duration = Duration::from_millis(1500);
/// Every frontend reads every other's list.
const MOST_SHARED: usize = 32;
const MOST_REMEMBERED: usize = 4096;
/// Counted from the last strike, or from the end of its wait.
const MEMORY: Duration = Duration::from_secs(300);

/// What one frontend holds against one input. Nothing at all means that it has had an answer since
/// the others put the input in quarantine, so that their strikes are cleared too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspect {
    input: Fingerprint,
    strikes: u8,
    /// Whether the last was given just now. Old ones come onto a full list as others leave it.
    is_news: bool,
    /// Jobs that are late, and have had no strike yet.
    #[serde(default)]
    late: u8,
    /// In place of an input, a server that has been contradicted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    culprit: Option<Culprit>,
}

impl Suspect {
    fn blank(input: Fingerprint) -> Self {
        Self { input, strikes: 0, is_news: false, late: 0, culprit: None }
    }

    pub(crate) fn server(culprit: Culprit) -> Self {
        Self { culprit: Some(culprit), ..Self::blank(Fingerprint::new(0u8)) }
    }

    pub(crate) fn culprit(&self) -> Option<Culprit> {
        self.culprit
    }
}

/// Whether an input may reach one more server.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Leave {
    Go,
    /// Not until one of its jobs has ended.
    Wait,
    Refuse,
}

struct Strike {
    link: LinkId,
    given_at: Time,
    share_at: Time,
    /// If not, the server still has the job, and may yet answer.
    is_lost: bool,
}

impl Strike {
    fn is_for(&self, held: Held) -> bool {
        self.link == held.link && self.given_at >= held.sent_at
    }
}

pub struct Strikes {
    answers: Answers,
    /// The same for each tenant apart. Whether its copies wait must not show what others have sent.
    own_answers: Answers,
    records: FxHashMap<Fingerprint, Record>,
    takers: Takers,
    /// The late jobs among those, as of the last review.
    late: Vec<(Fingerprint, u8)>,
    shared: Vec<Suspect>,
    review_at: Option<Time>,
}

#[derive(Default)]
struct Record {
    /// The servers that owe us an answer to it.
    own: SmallVec<[Strike; STRIKES]>,
    /// The other frontends' strikes, and how many of those came before an answer that we saw.
    heard: usize,
    cleared: usize,
    /// Their late jobs, and when that number last changed.
    late: (usize, Time),
    /// Whether that answer ended a quarantine, which the others have yet to learn.
    has_left_quarantine: bool,
    /// The servers that were lost with it while it was trusted, and when they came to be too many.
    /// Frontends do not share these, or one outage would add up to a quarantine.
    lost_in_trust: SmallVec<[LinkId; STRIKES]>,
    distrusted_at: Option<Time>,
    struck_at: Time,
    quarantine: Option<Quarantine>,
}

#[derive(Clone, Copy)]
struct Quarantine {
    began: Time,
    wait: Duration,
}

impl Record {
    fn strikes(&self) -> usize {
        let for_lost_trust = if self.distrusted_at.is_some() { STRIKES - 1 } else { 0 };
        for_lost_trust + self.own.len() + self.heard - self.cleared
    }

    fn heard_late(&self, now: Time) -> usize {
        if now - self.late.1 < HEARSAY_FOR { self.late.0 } else { 0 }
    }

    fn quarantine(&self) -> Option<Quarantine> {
        self.quarantine.filter(|_| self.strikes() >= STRIKES)
    }

    fn clear(&mut self) {
        self.own.clear();
        self.lost_in_trust.clear();
        self.distrusted_at = None;
        (self.cleared, self.quarantine) = (self.heard, None);
    }

    fn matters(&self, now: Time) -> bool {
        let wait = self.quarantine().map_or(Duration::ZERO, |it| it.wait);
        let is_slight = self.own.is_empty() && self.distrusted_at.is_none();
        let memory = if is_slight { FRESH_FOR } else { wait + MEMORY };
        let has_own = !self.own.is_empty() || !self.lost_in_trust.is_empty();
        self.heard + self.late.0 > 0 || has_own && now < self.struck_at + memory
    }

    /// Lower for those that are more worth remembering and sharing.
    fn rank(&self) -> Reverse<(usize, Time)> {
        #[cfg(test)]
        tests::RANKED.set(tests::RANKED.get() + 1);
        Reverse((self.strikes(), self.struck_at))
    }
}

impl Strikes {
    pub fn new(secret: u64) -> Self {
        Self {
            answers: Answers::new(secret),
            own_answers: Answers::new(secret),
            records: FxHashMap::default(),
            takers: Takers::default(),
            late: Vec::new(),
            shared: Vec::new(),
            review_at: None,
        }
    }

    /// Whether a job that is sent `at` this time may be taken to be harmless.
    fn is_trusted(&self, input: Fingerprint, at: Time) -> bool {
        self.answers.is_fresh(input, at) && !self.is_distrusted(input, at)
    }

    /// The same, going only by the tenant's own answers.
    fn is_trusted_by(&self, tenant: Tenant, input: Fingerprint, at: Time) -> bool {
        self.own_answers.is_fresh(input.salted(tenant.0), at) && !self.is_distrusted(input, at)
    }

    fn is_distrusted(&self, input: Fingerprint, at: Time) -> bool {
        self.records.get(&input).and_then(|it| it.distrusted_at).is_some_and(|since| at >= since)
    }

    /// How many servers a new query of this input may reach.
    pub fn allowance(&self, input: Fingerprint, now: Time) -> usize {
        if self.has_any(input) && !self.is_trusted(input, now) { 1 } else { STRIKES }
    }

    pub fn leave(&self, input: Fingerprint, tenant: Tenant, now: Time) -> Leave {
        self.leave_among(STRIKES, input, tenant, now)
    }

    /// Whether a parity query may carry this member. Nobody's parity is worth a server, so one strike
    /// bars it. But its seat was promised, so copies that have come since do not.
    pub fn allows_parity(&self, member: Fingerprint, tenant: Tenant, now: Time) -> bool {
        let has_room = |input| self.leave_among(STRIKES + 1, input, tenant, now) == Leave::Go;
        !self.has_any(member) && has_room(member) && has_room(member.in_parity())
    }

    fn leave_among(&self, servers: usize, input: Fingerprint, tenant: Tenant, now: Time) -> Leave {
        if self.is_trusted_by(tenant, input, now) {
            return Leave::Go;
        }
        let record = self.records.get(&input).filter(|_| !self.is_trusted(input, now));
        let jobs = self.takers.count(input) + record.map_or(0, |it| it.heard_late(now));
        match record.and_then(Record::quarantine) {
            Some(Quarantine { began, wait }) if now < began + wait => Leave::Refuse,
            _ if jobs == 0 || jobs + record.map_or(0, Record::strikes) < servers => Leave::Go,
            _ => Leave::Wait,
        }
    }

    /// A server is sent this job, which should have ended by `due`.
    pub fn take(&mut self, held: Held, due: Time) {
        if !self.is_trusted_by(held.tenant, held.input, held.sent_at) {
            self.takers.add(held, due + SHARE_AFTER);
        }
    }

    pub fn has_any(&self, input: Fingerprint) -> bool {
        self.records.get(&input).is_some_and(|record| record.strikes() > 0)
    }

    /// Whether some server has taken it, and none has answered it since.
    pub fn is_unanswered(&self, input: Fingerprint) -> bool {
        self.takers.count(input) > 0 || self.has_any(input)
    }

    /// Whether a server that has been struck with it may yet answer.
    pub fn is_overdue(&self, input: Fingerprint) -> bool {
        self.records.get(&input).is_some_and(|record| record.own.iter().any(|it| !it.is_lost))
    }

    pub fn is_in_quarantine(&self, input: Fingerprint) -> bool {
        self.records.get(&input).and_then(Record::quarantine).is_some()
    }

    /// How many inputs are being refused.
    pub fn quarantined(&self, now: Time) -> usize {
        self.quarantines().filter(|it| now < it.began + it.wait).count()
    }

    /// The server has let this job go overdue, or has been lost with it. The jobs that it held
    /// together earn one strike between them, and so does all parity that it has yet to answer.
    pub fn strike(&mut self, held: Held, is_lost: bool, now: Time) {
        let late_at = self.takers.remove(held);
        // A job goes overdue once, so only an answer can have taken it off the list. That still
        // shows when the table of answers has forgotten it.
        let was_answered = !is_lost && late_at.is_none();
        if was_answered || self.is_trusted(held.input, held.sent_at) {
            if is_lost {
                self.lost_in_trust(held, now);
            }
            return;
        }
        let own = &mut self.records.entry(held.input).or_default().own;
        let is_owed =
            |it: &Strike| held.input.is_in_parity() && it.link == held.link && !it.is_lost;
        if let Some(strike) = own.iter_mut().find(|it| it.is_for(held) || is_owed(it)) {
            strike.is_lost |= is_lost;
        } else {
            let share_at = late_at.into_iter().fold(now + SHARE_AFTER, Time::min);
            own.push(Strike { link: held.link, given_at: now, share_at, is_lost });
            self.struck(held.input, now);
            self.review_at = Some(now);
        }
    }

    fn lost_in_trust(&mut self, held: Held, now: Time) {
        let record = self.records.entry(held.input).or_default();
        if record.distrusted_at.is_none() && !record.lost_in_trust.contains(&held.link) {
            record.lost_in_trust.push(held.link);
            record.distrusted_at = (record.lost_in_trust.len() == STRIKES).then_some(now);
            (record.struck_at, self.review_at) = (now, Some(now));
        }
    }

    /// No server is left, and they may have died in turn. An input that was answered just before
    /// keeps its one more try.
    pub fn excuse_trusted(&mut self, now: Time) {
        for (&input, record) in &mut self.records {
            if record.distrusted_at.is_some() && self.answers.is_fresh(input, now) {
                record.own.clear();
                (record.quarantine, self.review_at) = (None, Some(now));
            }
        }
    }

    /// The server has ended this job, and is none the worse.
    pub fn pardon(&mut self, held: Held, now: Time) {
        self.takers.remove(held);
        if let Some(record) = self.records.get_mut(&held.input) {
            record.own.retain(|strike| !strike.is_for(held));
            self.review_at = Some(now);
        }
    }

    /// The tenant's input has been answered.
    pub fn clear(&mut self, input: Fingerprint, tenant: Tenant, now: Time) {
        self.answers.add(input, now);
        self.own_answers.add(input.salted(tenant.0), now);
        self.takers.clear(input);
        let has_any = |it: &Record| it.strikes() + it.own.len() + it.lost_in_trust.len() > 0;
        if let Some(record) = self.records.get_mut(&input).filter(|it| has_any(it)) {
            record.has_left_quarantine |= record.strikes() >= STRIKES;
            record.clear();
            self.review_at = Some(now);
        }
    }

    /// Replaces what the other frontends have shared.
    pub fn hear(&mut self, suspects: Vec<Suspect>, now: Time) {
        let mut sums: FxHashMap<Fingerprint, (usize, bool, usize)> = FxHashMap::default();
        for &Suspect { input, strikes, is_news, late, .. } in &suspects {
            self.records.entry(input).or_default();
            let sum = sums.entry(input).or_default();
            *sum = (sum.0 + usize::from(strikes), sum.1 || is_news, sum.2 + usize::from(late));
        }
        for (input, record) in &mut self.records {
            record.heard = record.heard.min(sums.get(input).map_or(0, |sum| sum.0));
            record.cleared = record.cleared.min(record.heard);
            record.has_left_quarantine &= record.heard > 0;
            let late = sums.get(input).map_or(0, |sum| sum.2);
            if late != record.late.0 {
                record.late = (late, now);
            }
        }
        for (input, (sum, is_news, _)) in sums {
            for _ in self.records.entry(input).or_default().heard..sum {
                self.records.entry(input).or_default().heard += 1;
                if is_news {
                    self.struck(input, now);
                }
            }
        }
        for answered in suspects.iter().filter(|it| it.strikes == 0 && it.late == 0) {
            self.records.entry(answered.input).or_default().clear();
        }
        self.review_at = Some(now);
    }

    /// Begins or doubles the input's wait, if the strike that it has just had calls for that.
    fn struck(&mut self, input: Fingerprint, now: Time) {
        let record = self.records.get_mut(&input).expect("it has a strike");
        record.struck_at = now;
        let mut wait = match (record.strikes(), record.quarantine) {
            (..STRIKES, _) => return,
            (STRIKES, _) | (_, None) => FIRST_WAIT,
            // Strikes that come together are for the same fault, however many there are.
            (_, Some(last)) if now < last.began + last.wait / 2 => return,
            (_, Some(last)) => (2 * last.wait).min(LONGEST_WAIT),
        };
        let is_recent = |it: &Quarantine| now - it.began < 2 * LONGEST_WAIT_IN_AN_OUTAGE;
        let is_outage = || self.quarantines().filter(is_recent).count() > OUTAGE;
        if wait > LONGEST_WAIT_IN_AN_OUTAGE && (self.answers.last(input).is_some() || is_outage()) {
            wait = LONGEST_WAIT_IN_AN_OUTAGE;
        }
        let quarantine = Quarantine { began: now, wait };
        self.records.entry(input).or_default().quarantine = Some(quarantine);
    }

    fn quarantines(&self) -> impl Iterator<Item = Quarantine> {
        self.records.values().filter_map(Record::quarantine)
    }
}
