//! Keeps one input from taking down server after server.
//!
//! An input gets a strike for each server that took it and has not answered, and any answer clears
//! them all. While it has any, each query of it goes to one server only. With three it is in
//! quarantine: its repeats are refused for a while, and then one is let
//! through. If that ends in a strike too, the next wait is twice as long. Frontends
//! add up each other's strikes.
//!
//! A good input is struck whenever it is on a server that fails for any other reason. That costs it
//! little, so nothing here tries to find out who was to blame.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::protocol::LinkId;
use crate::{Fingerprint, Time};

/// Both the servers that one query may reach, and the strikes that put its input in quarantine.
const STRIKES: usize = 3;
/// So an input that is sent all the time is let through four times in five minutes.
const FIRST_WAIT: Duration = Duration::from_secs(10);
const LONGEST_WAIT: Duration = Duration::from_secs(640);
/// While more inputs than this are put in quarantine together, the servers are more likely at fault.
const OUTAGE: usize = 4;
/// Then no wait is longer than this, so that all are over within a minute of the outage's end.
const LONGEST_WAIT_IN_AN_OUTAGE: Duration = Duration::from_secs(40);
/// After a wait, repeats are let through this far apart, until one has its answer or its strike.
const BETWEEN_TRIES: Duration = Duration::from_secs(1);
/// Most strikes are for a short stall, and are cleared too soon to be worth a write to the store.
const SHARE_AFTER: Duration = Duration::from_millis(300);
/// Older strikes begin no wait at a frontend that only now hears of them.
const NEWS_FOR: Duration = Duration::from_millis(1500);
/// Every frontend reads every other's list.
const MOST_SHARED: usize = 32;
const MOST_REMEMBERED: usize = 4096;
/// An input that was answered this lately is taken to be harmless, if it is among so many.
const ANSWERED_LATELY: (Duration, usize) = (Duration::from_secs(10), 4093);
/// Counted from the last strike, or from the end of its wait.
const MEMORY: Duration = Duration::from_secs(300);

/// The strikes that one frontend has given one input. None means that it has had an answer since the
/// others put the input in quarantine, so that theirs are cleared too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspect {
    input: Fingerprint,
    strikes: u8,
    /// Whether the last was given just now. Old ones come onto a full list as others leave it.
    is_news: bool,
}

/// An input in one job.
#[derive(Clone, Copy)]
pub struct Held {
    pub input: Fingerprint,
    pub link: LinkId,
    pub sent_at: Time,
}

impl Held {
    fn earned(&self, &(link, given_at): &(LinkId, Time)) -> bool {
        link == self.link && given_at >= self.sent_at
    }
}

pub struct Strikes {
    /// Each answer takes the place of whichever was there.
    answers: Vec<Option<(Fingerprint, Time)>>,
    records: FxHashMap<Fingerprint, Record>,
    shared: Vec<Suspect>,
    review_at: Option<Time>,
}

#[derive(Default)]
struct Record {
    /// The servers that owe us an answer to it, and since when.
    own: SmallVec<[(LinkId, Time); STRIKES]>,
    /// The other frontends' strikes, and how many of those came before an answer that we saw.
    heard: usize,
    cleared: usize,
    /// Whether that answer ended a quarantine, which the others have yet to learn.
    is_acquitted: bool,
    struck_at: Time,
    quarantine: Option<Quarantine>,
}

#[derive(Clone, Copy)]
struct Quarantine {
    began: Time,
    wait: Duration,
    next_try: Time,
}

impl Record {
    fn strikes(&self) -> usize {
        self.own.len() + self.heard - self.cleared
    }

    fn quarantine(&self) -> Option<Quarantine> {
        self.quarantine.filter(|_| self.strikes() >= STRIKES)
    }

    fn clear(&mut self) {
        self.own.clear();
        (self.cleared, self.quarantine) = (self.heard, None);
    }

    fn matters(&self, now: Time) -> bool {
        let wait = self.quarantine().map_or(Duration::ZERO, |it| it.wait);
        self.heard > 0 || !self.own.is_empty() && now < self.struck_at + wait + MEMORY
    }

    /// Lower for those that are more worth remembering and sharing.
    fn rank(&self) -> Reverse<(usize, Time)> {
        Reverse((self.strikes(), self.struck_at))
    }
}

impl Strikes {
    pub fn new() -> Self {
        let answers = vec![None; ANSWERED_LATELY.1];
        Self { answers, records: FxHashMap::default(), shared: Vec::new(), review_at: None }
    }

    fn was_answered_lately(&self, input: Fingerprint, at: Time) -> bool {
        let answer = self.answers[input.place_among(ANSWERED_LATELY.1)];
        answer.is_some_and(|(answered, then)| answered == input && at < then + ANSWERED_LATELY.0)
    }

    /// How many servers a new query of this input may reach. With none, it is to be refused.
    pub fn allowance(&mut self, input: Fingerprint, now: Time) -> usize {
        if !self.has_any(input) || self.was_answered_lately(input, now) {
            return STRIKES;
        }
        let record = self.records.get_mut(&input).expect("it has strikes");
        match record.quarantine() {
            None => 1,
            // Nobody has been waiting to send it again.
            Some(Quarantine { began, wait, .. }) if now > began + wait + FIRST_WAIT => 1,
            Some(quarantine) if now < quarantine.next_try => 0,
            Some(quarantine) => {
                record.quarantine =
                    Some(Quarantine { next_try: now + BETWEEN_TRIES, ..quarantine });
                1
            }
        }
    }

    pub fn has_any(&self, input: Fingerprint) -> bool {
        self.records.get(&input).is_some_and(|record| record.strikes() > 0)
    }

    pub fn is_in_quarantine(&self, input: Fingerprint) -> bool {
        self.records.get(&input).and_then(Record::quarantine).is_some()
    }

    /// How many inputs are being refused.
    pub fn quarantined(&self, now: Time) -> usize {
        self.quarantines().filter(|it| now < it.next_try).count()
    }

    /// The server has let this job go overdue, or has been lost with it. The jobs that it held
    /// together earn one strike between them.
    pub fn strike(&mut self, held: Held, now: Time) {
        if self.was_answered_lately(held.input, held.sent_at) {
            return;
        }
        let own = &mut self.records.entry(held.input).or_default().own;
        if !own.iter().any(|strike| held.earned(strike)) {
            own.push((held.link, now));
            self.struck(held.input, now);
            self.review_at = Some(now);
        }
    }

    /// The server has ended this job, and is none the worse.
    pub fn pardon(&mut self, held: Held, now: Time) {
        if let Some(record) = self.records.get_mut(&held.input) {
            record.own.retain(|strike| !held.earned(strike));
            self.review_at = Some(now);
        }
    }

    /// The input has been answered.
    pub fn clear(&mut self, input: Fingerprint, now: Time) {
        self.answers[input.place_among(ANSWERED_LATELY.1)] = Some((input, now));
        if let Some(record) = self.records.get_mut(&input).filter(|it| it.strikes() > 0) {
            record.is_acquitted |= record.strikes() >= STRIKES;
            record.clear();
            self.review_at = Some(now);
        }
    }

    /// Replaces what the other frontends have shared.
    pub fn hear(&mut self, suspects: Vec<Suspect>, now: Time) {
        let mut sums: FxHashMap<Fingerprint, (usize, bool)> = FxHashMap::default();
        for &Suspect { input, strikes, is_news } in &suspects {
            let sum = sums.entry(input).or_default();
            *sum = (sum.0 + usize::from(strikes), sum.1 || is_news);
        }
        for (input, record) in &mut self.records {
            record.heard = record.heard.min(sums.get(input).map_or(0, |sum| sum.0));
            record.cleared = record.cleared.min(record.heard);
            record.is_acquitted &= record.heard > 0;
        }
        for (input, (sum, is_news)) in sums {
            for _ in self.records.entry(input).or_default().heard..sum {
                self.records.entry(input).or_default().heard += 1;
                if is_news {
                    self.struck(input, now);
                }
            }
        }
        for answered in suspects.iter().filter(|suspect| suspect.strikes == 0) {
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
        if wait > LONGEST_WAIT_IN_AN_OUTAGE && self.quarantines().filter(is_recent).count() > OUTAGE
        {
            wait = LONGEST_WAIT_IN_AN_OUTAGE;
        }
        let quarantine = Quarantine { began: now, wait, next_try: now + wait };
        self.records.entry(input).or_default().quarantine = Some(quarantine);
    }

    fn quarantines(&self) -> impl Iterator<Item = Quarantine> {
        self.records.values().filter_map(Record::quarantine)
    }

    /// Whether a [`review`](Self::review) is still to come, though nothing more should happen.
    pub fn is_settled(&self) -> bool {
        self.review_at.is_none()
    }

    /// Forgets what no longer matters. Returns the list to share, if that has changed.
    pub fn review(&mut self, now: Time) -> Option<Vec<Suspect>> {
        self.review_at.take_if(|at| *at <= now)?;
        self.records.retain(|_, record| record.matters(now));
        let mut ours = Vec::from_iter(self.records.iter().filter(|(_, it)| !it.own.is_empty()));
        ours.sort_unstable_by_key(|&(&input, record)| (record.rank(), input));

        let is_acquitted = |it: &Record| it.is_acquitted && it.heard > 0 && it.own.is_empty();
        let acquitted =
            self.records.iter().filter(|(_, record)| is_acquitted(record)).take(MOST_SHARED / 2);
        let mut suspects = Vec::from_iter(acquitted.map(|(&input, _)| Suspect {
            input,
            strikes: 0,
            is_news: false,
        }));
        for &(&input, record) in &ours {
            let delay = if record.quarantine().is_some() { Duration::ZERO } else { SHARE_AFTER };
            let due = record.own.iter().map(|&(_, since)| since + delay);
            self.review_at = due.clone().filter(|&at| at > now).chain(self.review_at).min();
            let strikes = due.filter(|&at| at <= now).count().try_into().unwrap_or(u8::MAX);
            if strikes > 0 && suspects.len() < MOST_SHARED {
                let news_until = record.own.iter().map(|&(_, since)| since + NEWS_FOR).max();
                let news_until = news_until.filter(|&until| until > now);
                self.review_at = news_until.into_iter().chain(self.review_at).min();
                let is_news = news_until.is_some();
                suspects.push(Suspect { input, strikes, is_news });
            }
        }
        for input in Vec::from_iter(ours.iter().skip(MOST_REMEMBERED).map(|&(&input, _)| input)) {
            self.records.remove(&input);
        }
        (suspects != self.shared).then(|| {
            self.shared.clone_from(&suspects);
            suspects
        })
    }
}
